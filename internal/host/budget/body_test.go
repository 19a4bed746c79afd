package budget_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"peerstat/internal/host/budget"
)

func TestABodyThatStallsTakesOnlyTheMemoryOfWhatCame(t *testing.T) {
	const stated, sent = 8 << 20, 100_000
	var body bytes.Buffer
	err := budget.ReadRest(&body, io.MultiReader(bytes.NewReader(make([]byte, sent)), iotest.ErrReader(io.ErrUnexpectedEOF)), stated, 2*stated)
	if !errors.Is(err, io.ErrUnexpectedEOF) || body.Cap() > 3*sent {
		t.Errorf("%d bytes took %d, and ended with %v", body.Len(), body.Cap(), err)
	}
}

func TestABodyIsReadWholeUpToItsLimit(t *testing.T) {
	text := strings.Repeat("0123456789", 1000)
	for _, stated := range []int64{-1, 10_000} {
		for _, begun := range []int{0, 100, 2000} {
			for _, limit := range []int{5000, 10_000, 20_000} {
				body := bytes.NewBufferString(text[:begun])
				if err := budget.ReadRest(body, strings.NewReader(text[begun:]), stated, int64(limit)); err != nil || body.String() != text[:min(limit, len(text))] {
					t.Errorf("stated %d, begun %d, limit %d: got %d bytes and %v", stated, begun, limit, body.Len(), err)
				}
			}
		}
	}
}
