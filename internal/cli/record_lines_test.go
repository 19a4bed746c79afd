package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

func TestEveryLineEndingGivesTheSameNumbersAndLineNumbers(t *testing.T) {
	const lines = follow.MaxLine // together far longer than one line may be
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		text := strings.Repeat("7"+ending, lines) + ending + "seven" + ending
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			var splitter lineSplitter
			sevens, others := 0, ""
			pipe := follow.NewPipe(t.Context(), input)
			for chunk, err := pipe.Next(); err == nil; chunk, err = pipe.Next() {
				for line, err := range splitter.lines(chunk.Text) {
					if string(line) == "7" && err == nil {
						sevens++
					} else {
						others += fmt.Sprintf("%d: %s", splitter.number, line)
					}
				}
			}
			if sevens != lines || others != "65538: seven" {
				t.Errorf("%q: %d numbers, and %q", ending, sevens, others)
			}
		}
	}
}

func TestALineThatEndsInACarriageReturnIsNotHeldBack(t *testing.T) {
	input, log := io.Pipe()
	defer log.Close()
	pipe := follow.NewPipe(t.Context(), input)
	_, _ = io.WriteString(log, "7\r")
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		chunk, err := pipe.Next()
		testtool.Must(t, err)
		if string(chunk.Text) == "7\r" {
			return
		}
	}
	t.Error("the number waits for more input")
}

func TestLinesAreGatheredByTheirLabels(t *testing.T) {
	var r logReader
	testtool.Must(t, r.flags().Parse(strings.Fields("--field ms --count-lines n --label-field route=path,status")))
	testtool.Must(t, r.configure([]string{"ms"}, map[string]string{"app": "shop"}))
	testtool.Must(t, r.add([]byte(`{"msg":"started"}`)))
	if r.misspelt() == nil {
		t.Error("no line has had the key, and that goes unsaid")
	}
	for _, line := range []string{`{"path":"/a?x=1","status":200,"ms":1}`, `path=/a status=200 ms=2`, `{"path":"/a","status":499}`, `  at main.go:1`} {
		testtool.Must(t, r.add([]byte(line)))
	}
	writes, numbers := r.take()
	var got []string
	for _, w := range writes {
		got = append(got, fmt.Sprint(w.Labels, w.Counters, w.Distributions))
	}
	slices.Sort(got)
	want := []string{"map[app:shop route:/a status:200] map[n:2] map[ms:[1 2]]", "map[app:shop route:/a status:499] map[n:1] map[]"}
	if !slices.Equal(got, want) || numbers != 2 || r.misspelt() != nil {
		t.Errorf("%d numbers in %q", numbers, got)
	}
}

func TestAnEpochsNumberGivesItsLength(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 1001 * time.Millisecond, 10 * time.Second, 19 * time.Minute, 1201 * time.Second, time.Hour} {
		for now := time.Unix(1_700_000_000, 0); now.Year() < 2100; now = now.Add(1009*time.Hour + 7919*time.Millisecond) {
			if got := epochsWith(now.UnixNano()/int64(length), now).Length; got != length {
				t.Fatalf("at %v, got %v for %v", now, got, length)
			}
		}
	}
}
