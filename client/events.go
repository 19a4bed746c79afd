package client

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
)

// maxEvent is the largest event that is read, in bytes.
const maxEvent = 32 << 20

// events reads Server-Sent Events as the HTML standard defines them. An agent writes
// only the plainest form, but a proxy may write the same events in another.
type events struct {
	lines *bufio.Scanner
	// alive is called for each line, comments included.
	alive func()
	begun bool
}

func newEvents(stream io.Reader, alive func()) *events {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEvent)
	// A line is complete at its CR, so the LF that may follow is skipped with the next line.
	afterCR := false
	lines.Split(func(data []byte, _ bool) (int, []byte, error) {
		start := 0
		if afterCR && len(data) > 0 && data[0] == '\n' {
			start = 1
		}
		length := bytes.IndexAny(data[start:], "\r\n")
		if length < 0 {
			return 0, nil, nil
		}
		end := start + length
		afterCR = data[end] == '\r'
		return end + 1, data[start:end], nil
	})
	return &events{lines: lines, alive: alive}
}

// next returns the data of the next event of the default type that has any.
// At the stream's end it returns io.EOF, and discards an event that is not complete.
func (e *events) next() ([]byte, error) {
	var data []byte
	named := false
	for e.lines.Scan() {
		e.alive()
		line := e.lines.Bytes()
		if !e.begun {
			line, e.begun = bytes.TrimPrefix(line, []byte("\ufeff")), true
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case len(line) == 0 && !named && len(data) > 1:
			return data[:len(data)-1], nil
		case len(line) == 0:
			data, named = data[:0], false
		case string(field) == "event":
			named = len(value) > 0 && string(value) != "message"
		case string(field) == "data":
			data = append(append(data, value...), '\n')
			if len(data) > maxEvent {
				return nil, fmt.Errorf("an event is larger than %d MiB", maxEvent>>20)
			}
		}
	}
	if err := e.lines.Err(); err != nil {
		return nil, err
	}
	return nil, io.EOF
}
