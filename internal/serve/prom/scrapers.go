package prom

import (
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// patience is how long a scrape waits for figures that must be fetched: half of Prometheus's default timeout.
	patience = 5 * time.Second
	// maxScrapers is how many pairs of a Prometheus and a page are remembered.
	maxScrapers = 1024
	// longestInterval is the longest between scrapes with which Prometheus still graphs a series well.
	longestInterval = 2 * time.Minute
)

// timeoutOf returns the timeout that Prometheus, and what stands in for it, sends with a scrape.
func timeoutOf(r *http.Request) (timeout time.Duration, byPrometheus bool) {
	seconds, err := strconv.ParseFloat(r.Header.Get("X-Prometheus-Scrape-Timeout-Seconds"), 64)
	if err != nil || !(seconds > 0) {
		return 0, false
	}
	return time.Duration(min(seconds, kept.Seconds()) * float64(time.Second)), true
}

// A scrape is one request for a page.
type scrape struct {
	// previous is when the same Prometheus last scraped the same page, or zero.
	at, previous time.Time
}

// counter returns what to show for a counter that began at born. PromQL's increase misses
// all that a series holds in its first sample, which may be the whole of an outage. So a
// Prometheus that is already scraping gets a zero first, and the value a scrape later.
func (s scrape) counter(value float64, born time.Time) float64 {
	if !s.previous.IsZero() && born.After(s.previous) {
		return 0
	}
	return value
}

// scrapers remembers when each Prometheus last scraped each page.
type scrapers struct {
	started time.Time // the process
	mu      sync.Mutex
	last    map[uint64]time.Time
}

func (ss *scrapers) begin(r *http.Request) scrape {
	s := scrape{at: time.Now()}
	if _, byPrometheus := timeoutOf(r); !byPrometheus {
		return s
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	key := xxhash.Sum64String(host + " " + r.URL.RequestURI())
	ss.mu.Lock()
	defer ss.mu.Unlock()
	previous, known := ss.last[key]
	s.previous = previous
	if !known && s.at.Sub(ss.started) < longestInterval {
		s.previous = ss.started // It may have been scraping an earlier process, and must see each counter start again.
	}
	if len(ss.last) == maxScrapers {
		maps.DeleteFunc(ss.last, func(_ uint64, at time.Time) bool { return s.at.Sub(at) > followFor })
	}
	if len(ss.last) < maxScrapers || known {
		ss.last[key] = s.at
	}
	return s
}
