package main

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

func TestMemoryIsGivenBackAfterABurst(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1, "--epoch", "1h").nodes[0]
	held := func() float64 {
		_, page := p.do("GET", "/metrics", "")
		bytes, err := strconv.ParseFloat(regexp.MustCompile(`\npeerstat_memory_bytes (\S+)`).FindStringSubmatch(page)[1], 64)
		testtool.Must(t, err)
		return bytes / 1e6
	}
	before := held()
	body := `{"distributions":{"d":[` + strings.Repeat("41.75,", 500_000) + `1]}}`
	for range 10 {
		if code, text := p.do("POST", "/v1/readings", body); code != 200 {
			t.Fatal(code, text)
		}
	}
	// Asking makes garbage too, so asking often would bring on a collection by itself.
	for end := time.Now().Add(patience); held() > before+6; time.Sleep(2 * time.Second) {
		if time.Now().After(end) {
			t.Fatalf("the agent holds %.1f MB, and held %.1f before the burst", held(), before)
		}
	}
}
