package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	streamMaxLine = 64 << 10
	// streamNamedLines is how many bad lines are named before only one a minute is.
	streamNamedLines = 5
)

// read queues each line's number, until the input or ctx ends.
func (s *numberStream) read(ctx context.Context, input io.Reader, queue chan<- float64) error {
	lines := bufio.NewReaderSize(&lineFeeds{text: asUTF8(input)}, streamMaxLine)
	for number := 1; ctx.Err() == nil; number++ {
		line, err := lines.ReadSlice('\n')
		for errors.Is(err, bufio.ErrBufferFull) {
			if line != nil {
				s.skip(number, fmt.Errorf("it is longer than %d KiB", streamMaxLine>>10))
			}
			line = nil
			_, err = lines.ReadSlice('\n')
		}
		if v, found, bad := s.parse(line); bad != nil {
			s.skip(number, bad)
		} else if found {
			queue <- v
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// asUTF8 obeys and removes a byte order mark.
func asUTF8(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	// The decoder waits for three bytes, and would hold back a first line of one digit.
	if first, _ := buffered.Peek(1); len(first) == 1 && first[0] >= utf8.RuneSelf {
		return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
	}
	return buffered
}

// lineFeeds reads text with each CR or CRLF turned into LF. It never waits to see what follows a CR.
type lineFeeds struct {
	text    io.Reader
	afterCR bool
}

func (l *lineFeeds) Read(p []byte) (int, error) {
	n, err := l.text.Read(p)
	kept := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			kept = append(kept, '\n')
		} else if b != '\n' || !l.afterCR {
			kept = append(kept, b)
		}
		l.afterCR = b == '\r'
	}
	return len(kept), err
}

// parse finds no number, and no fault, in an empty line or in the dash that logs write for no value.
func (s *numberStream) parse(line []byte) (v float64, found bool, err error) {
	text := string(bytes.TrimSpace(line))
	if s.field != 0 && text != "" {
		words := strings.Fields(text)
		i := s.field - 1
		if s.field < 0 {
			i = len(words) + s.field
		}
		if i < 0 || i >= len(words) {
			return 0, false, fmt.Errorf("it has %s, too few for --field %d", countOf(len(words), "word"), s.field)
		}
		text = words[i]
	}
	if n := len(text); n >= 2 && text[0] == '"' && text[n-1] == '"' {
		text = text[1 : n-1]
	}
	if text == "" || text == "-" {
		return 0, false, nil
	}
	if v, err = parseNumber(text); err != nil && strings.ContainsAny(text, " \t") {
		return 0, false, fmt.Errorf("%w; give one number a line, or choose a word with --field", err)
	}
	if v *= s.scale; math.IsInf(v, 0) {
		return 0, false, fmt.Errorf("%.40q is too large once scaled", text)
	}
	return v, err == nil, err
}

func (s *numberStream) skip(line int, cause error) {
	s.mu.Lock()
	s.skipped++
	name := s.skipped <= streamNamedLines || time.Since(s.named) >= time.Minute
	if name {
		s.named = time.Now()
	}
	s.mu.Unlock()
	if name {
		s.warnf("skipped line %d: %v", line, cause)
	}
}
