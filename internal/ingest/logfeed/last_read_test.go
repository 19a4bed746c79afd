package logfeed

import (
	"context"
	"io"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/follow"
)

// oldChunks gives so many lines of long ago, then an empty chunk, and then the end.
type oldChunks struct{ left int }

func (o *oldChunks) Next() (follow.Chunk, error) {
	switch o.left--; {
	case o.left >= 0:
		return follow.Chunk{Text: []byte("a line\n")}, nil
	case o.left == -1:
		return follow.Chunk{}, nil
	}
	return follow.Chunk{}, io.EOF
}

func TestAStopAtTheEndOfABacklogLeavesNothingForLater(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for _, chunks := range []int{0, 100} {
		s, source := &Stream{epochs: clock.Epochs{Length: time.Second}, log: new(follow.Log)}, &oldChunks{chunks}
		s.custody.sequence = 1
		for err := error(nil); err == nil; {
			_, err = s.next(stopped, source)
		}
		if (s.left != nil) != (chunks > 0) || source.left < chunks-2 {
			t.Errorf("of %d chunks it leaves %d, and says %v", chunks, source.left, s.left)
		}
	}
}
