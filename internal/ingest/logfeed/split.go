package logfeed

import (
	"bytes"
	"iter"

	"peerstat/internal/ingest/follow"
	"peerstat/internal/ingest/logline"
)

// lineSplitter numbers the lines of successive chunks. A line ends in LF, CRLF or CR.
type lineSplitter struct {
	number int
	// unread is how many of the chunk's bytes come after the line that was yielded last, and from is the same with that line.
	unread, from    int
	afterCR, inLong bool
}

// lineEnd is bytes.IndexAny for CR and LF, and many times as fast. It goes by pieces, since a log may lack either.
func lineEnd(text []byte) int {
	const piece = 512
	for start := 0; start < len(text); start += piece {
		line, _, hasLF := bytes.Cut(text[start:min(start+piece, len(text))], []byte{'\n'})
		if line, _, hasCR := bytes.Cut(line, []byte{'\r'}); hasCR || hasLF {
			return start + len(line)
		}
	}
	return -1
}

// lines yields those of a chunk that are not empty, or once for a line that is too long an error.
func (s *lineSplitter) lines(chunk []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for len(chunk) > 0 {
			if s.afterCR && chunk[0] == '\n' {
				chunk, s.afterCR = chunk[1:], false
				continue
			}
			end := lineEnd(chunk)
			line, continued := chunk, s.inLong
			s.from = len(chunk)
			s.inLong, s.afterCR = end < 0, end >= 0 && chunk[end] == '\r'
			if end < 0 {
				chunk = nil
			} else {
				line, chunk = chunk[:end], chunk[end+1:]
			}
			if s.unread = len(chunk); continued {
				continue
			}
			var err error
			s.number++
			if s.inLong || len(line) > follow.MaxLine {
				err = logline.ErrLongLine
			}
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
			if (len(line) > 0 || err != nil) && !yield(line, err) {
				return
			}
		}
		s.unread = 0
	}
}
