package scrape

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAllPagesTogetherHaveACeilingAndTheSameOnesCountInEachEpoch(t *testing.T) {
	var total atomic.Int64
	var urls []string
	for range 5 {
		urls = append(urls, serve(t, func(w http.ResponseWriter, _ *http.Request) {
			for series := range 10 {
				fmt.Fprintf(w, "n{a=\"%d\"} %d\n", series, total.Load())
			}
		}))
	}
	r := rigOf(t, Config{URLs: urls, Counters: []string{"n"}})
	r.scraper.room = 39 * seriesBuckets
	r.scraper.renewRoom()
	for epoch := range 10 {
		total.Add(1)
		if got := r.step(""); epoch > 0 && got != "counter n=30 incomplete" {
			t.Errorf("epoch %d has %q, want three pages' growth and a flag", epoch, got)
		}
	}
	if problem := r.sink.Problems()[codeFailed]; !strings.Contains(problem, "all pages together") {
		t.Errorf("the problem is %q", problem)
	}
}
