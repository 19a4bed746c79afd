package follow

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// heldUp is a gap between two calls after which a pipe's writer may have a backlog as well.
	heldUp = 500 * time.Millisecond
	// catchUp is the longest that such a backlog is taken to last, if the pipe never runs dry.
	catchUp = 250 * time.Millisecond
)

// Pipe gives the lines of a reader. It is not safe for concurrent use.
type Pipe struct {
	done   <-chan struct{}
	pieces chan piece
	// text is the last chunk's, which is given bytes long, and then an unfinished line.
	text  []byte
	given int
	err   error
	// called is when Next last waited, and since is when the pipe was last up to date.
	called, since, behindUntil time.Time
	writer                     writer
}

type piece struct {
	text []byte
	err  error
}

// NewPipe starts reading. A read that is waiting when ctx ends is left to do so.
func NewPipe(ctx context.Context, input io.Reader) *Pipe {
	now := time.Now()
	p := &Pipe{done: ctx.Done(), pieces: make(chan piece), called: now, since: now, writer: writer{heard: now}}
	go func() {
		input, buffers := asUTF8(input), [2][MaxLine]byte{}
		for i, err := 0, error(nil); err == nil; i++ {
			var n int
			n, err = input.Read(buffers[i%2][:])
			select {
			case p.pieces <- piece{buffers[i%2][:n], err}:
			case <-p.done:
				return
			}
		}
	}()
	return p
}

// Next returns a chunk, or io.EOF once the input or ctx has ended.
func (p *Pipe) Next() (Chunk, error) {
	if p.err != nil {
		return Chunk{}, p.err
	}
	p.text = p.text[:copy(p.text, p.text[p.given:])]
	dry, unfinished := false, len(p.text)
	select {
	case got := <-p.pieces:
		p.text, p.err = append(p.text, got.text...), got.err
	case <-time.After(poll):
		dry = true
	case <-p.done:
		return Chunk{}, io.EOF
	}
	now, arrived := time.Now(), len(p.text)-unfinished
	if now.Sub(p.called) > heldUp {
		p.behindUntil = now.Add(catchUp)
	} else if dry || now.After(p.behindUntil) {
		p.since, p.behindUntil = p.called, time.Time{}
	}
	p.called = now
	if errors.Is(p.err, io.EOF) {
		p.text = append(p.text, '\n')
	}
	p.given = len(wholeLines(p.text))
	text := p.text[:p.given]
	return Chunk{Text: text, Since: p.since, Held: p.writer.holds(int64(arrived), text, p.since)}, nil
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
