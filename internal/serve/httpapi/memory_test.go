package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/host/budget"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

// fill claims all the shared memory, as work of that purpose would.
func (s served) fill(purpose budget.Purpose) *budget.Claim {
	claim := s.view.Memory.For(purpose)
	testtool.Must(s.t, claim.Grow(s.t.Context(), render.SharedBytes))
	return claim
}

// post returns the status of a write of so many bytes.
func (s served) post(bytes int) int {
	reply, err := http.Post("http://"+s.Addr()+"/v1/readings", "", strings.NewReader("{}"+strings.Repeat(" ", bytes)))
	testtool.Must(s.t, err)
	reply.Body.Close()
	return reply.StatusCode
}

// feed waits until so many epochs with a reading are final, and returns the last.
func (s served) feed(epochs int64) (last int64) {
	var first int64
	testtool.Eventually(s.t, func() (bool, string) {
		receipt, err := s.agent.Record(nil, &summary.Batch{Gauges: map[string]float64{"g": 1}})
		first = receipt.Epoch
		return receipt.Counted, fmt.Sprint(receipt, err)
	})
	last = first + epochs - 1
	testtool.Eventually(s.t, func() (bool, string) { return s.agent.Answer(last).Final, "the epoch is not final" })
	return last
}

func TestLargeReadsAreRefusedWhileTheSharedMemoryIsFull(t *testing.T) {
	t.Parallel()
	s := serve(t)
	epoch := s.feed(1)
	window := fmt.Sprintf("/v1/answer?window=1m&epoch=%d", epoch)
	streams, full := s.fill(budget.Staying), s.fill(budget.Reading)
	var readers sync.WaitGroup
	for path, want := range map[string]int{
		window: 429, "/v1/watch": 429, "/v1/answer?epoch=9999999999&wait=1h": 429,
		"/v1/answer": 200, "/v1/status": 200,
	} {
		readers.Go(func() {
			if got := s.get(path).StatusCode; got != want {
				t.Errorf("%s gets %d", path, got)
			}
		})
	}
	if got := s.post(1 << 20); got != 200 {
		t.Errorf("a large write gets %d", got)
	}
	readers.Wait()
	full.Release()
	if got := s.get(window).StatusCode; got != 200 {
		t.Errorf("beside streams alone the window gets %d", got)
	}
	streams.Release()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if s.view.Memory.For(budget.Reading).Grow(ctx, render.SharedBytes) != nil {
		t.Error("some memory stays claimed")
	}
}

func TestLargeWritesAreRefusedWhileOthersFillTheSharedMemory(t *testing.T) {
	t.Parallel()
	s := serve(t)
	full := s.fill(budget.Writing)
	if small, large := s.post(100), s.post(2<<20); small != 200 || large != 429 {
		t.Errorf("a small write gets %d, and a large one %d", small, large)
	}
	full.Release()
	if got := s.post(2 << 20); got != 200 {
		t.Errorf("afterwards a large write gets %d", got)
	}
}

// flushes notes how many answers had been written at each flush, and how many in all.
type flushes struct {
	http.ResponseWriter
	written int
	at      []int
}

func (f *flushes) Write(p []byte) (int, error) {
	f.written += strings.Count(string(p), `"age_seconds"`)
	return f.ResponseWriter.Write(p)
}

func (f *flushes) Flush() { f.at = append(f.at, f.written) }

func TestAHistorySendsEachAnswerBeforeItWaitsForTheNext(t *testing.T) {
	t.Parallel()
	s := serve(t)
	seen := make(chan *flushes, 1)
	s.Mux.HandleFunc("GET /noted", func(w http.ResponseWriter, r *http.Request) {
		f := &flushes{ResponseWriter: w}
		s.history(f, r)
		seen <- f
	})
	s.feed(3)
	_, _ = bufio.NewReader(s.get("/noted").Body).ReadString('\n') // which is all of it
	if f := <-seen; f.written < 2 || len(f.at) < 2 || f.at[0] != 1 {
		t.Errorf("of %d answers, these numbers were flushed: %v", f.written, f.at)
	}
}
