package cli

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestEveryLineEndingGivesTheSameNumbersAndLineNumbers(t *testing.T) {
	const lines = streamMaxLine // together far longer than one line may be
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		text := strings.Repeat("7"+ending, lines) + ending + "seven" + ending
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			var warnings strings.Builder
			s, queue := numberStream{scale: 1, warnings: &warnings}, make(chan float64, 2*lines)
			err := s.read(t.Context(), input, queue)
			if want := "peerstat: skipped line 65538: \"seven\" is not a finite number\n"; err != nil || len(queue) != lines || warnings.String() != want {
				t.Errorf("%q: %d numbers, error %v, warnings %q", ending, len(queue), err, &warnings)
			}
		}
	}
}

func TestALineThatEndsInACarriageReturnIsNotHeldBack(t *testing.T) {
	input, log := io.Pipe()
	defer log.Close()
	s, queue := numberStream{scale: 1, warnings: io.Discard}, make(chan float64)
	go func() { _ = s.read(t.Context(), input, queue) }()
	_, _ = io.WriteString(log, "7\r")
	select {
	case v := <-queue:
		if v != 7 {
			t.Errorf("got %v", v)
		}
	case <-time.After(10 * time.Second):
		t.Error("the number waits for more input")
	}
}
