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
	// drainLimit is how long a pipe that never runs dry is read after the end has been asked for.
	drainLimit = time.Second
	// dryPolls is how many polls in a row show that a pipe is empty. One may have passed while the process was held up.
	dryPolls = 2

	doubtUndrained = "the command was stopped while its input was still being written"
)

// Pipe gives the lines of a reader. It is not safe for concurrent use.
type Pipe struct {
	ctx    context.Context
	pieces chan piece
	// text is the last chunk's, which is given bytes long, and then an unfinished line.
	text  []byte
	given int
	err   error
	// called is when Next last waited, and since is when the pipe was last up to date.
	called, since, behindUntil time.Time
	writer                     writer
	// drainUntil is set once ctx has ended, and dry counts the polls since then that found nothing.
	drainUntil time.Time
	dry        int
	// ended is closed when nothing more will be taken.
	ended chan struct{}
}

type piece struct {
	text []byte
	err  error
}

// NewPipe starts reading. A read that is waiting at the end is left to do so.
func NewPipe(ctx context.Context, input io.Reader) *Pipe {
	now := time.Now()
	p := &Pipe{ctx: ctx, ended: make(chan struct{}), pieces: make(chan piece), called: now, since: now, writer: writer{heard: now}}
	go func() {
		input, buffers := asUTF8(input), [2][MaxLine]byte{}
		for i, err := 0, error(nil); err == nil; i++ {
			var n int
			n, err = input.Read(buffers[i%2][:])
			select {
			case p.pieces <- piece{buffers[i%2][:n], err}:
			case <-p.ended:
				return
			}
		}
	}()
	return p
}

// Next returns a chunk, or io.EOF once the input has ended. Once ctx has, it gives what the pipe still holds, and then io.EOF.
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
	return Chunk{Text: text, Since: p.since, Doubt: p.drain(dry), Held: p.writer.holds(int64(arrived), text, p.since)}, nil
}

// drain ends a pipe whose ctx has ended once it has run dry, or has had its time. It returns why lines may then be missed.
func (p *Pipe) drain(dry bool) (doubt string) {
	if p.ctx.Err() == nil || p.err != nil {
		return ""
	}
	if p.drainUntil.IsZero() {
		p.drainUntil = p.called.Add(drainLimit)
	}
	p.dry++
	if !dry {
		p.dry = 0
	}
	switch {
	case p.dry == dryPolls && p.given == len(p.text):
	case p.dry == dryPolls, !dry && p.called.After(p.drainUntil):
		doubt = doubtUndrained
	default:
		return ""
	}
	p.err = io.EOF
	close(p.ended)
	return doubt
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
