package prom

import (
	"cmp"
	"maps"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// patience is how long a scrape waits for figures that must be fetched: half of Prometheus's default timeout.
	patience = 5 * time.Second
	// maxScrapers is how many pairs of a connection and a page are remembered.
	maxScrapers = 1024
	// longestInterval is the longest between scrapes with which Prometheus still graphs a series well.
	longestInterval = 2 * time.Minute
	// goneAfter is how long a silent scraper keeps a new counter at zero for the others.
	goneAfter = longestInterval + patience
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
	// previous is the time after which a counter must have begun to be shown as zero. It is zero if the client is no Prometheus.
	at, previous time.Time
}

// counter returns what to show for a counter that began at born. PromQL's increase misses all that a series
// holds in its first sample, which may be the whole of an outage, and counts it twice if a zero follows a value.
// Neither an address nor a connection is sure to be one Prometheus, so all get a zero until each has had one,
// and none gets it once any has had the value.
func (s scrape) counter(value float64, born time.Time) float64 {
	if !s.previous.IsZero() && born.After(s.previous) {
		return 0
	}
	return value
}

// await keeps the counters at zero that began after a scrape, if there was one.
func (s *scrape) await(scraped time.Time) {
	if !scraped.IsZero() && (s.previous.IsZero() || scraped.Before(s.previous)) {
		s.previous = scraped
	}
}

// scraper is a connection that scrapes a page: 24 bits of the page's hash, 24 of the host's, and the port.
type scraper uint64

func scraperOf(r *http.Request) scraper {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // Those without one pass for one scraper.
	page, host := xxhash.Sum64String(r.URL.RequestURI())>>40, xxhash.Sum64String(from.Addr().String())>>40
	return scraper(page<<40 | host<<16 | uint64(from.Port()))
}

func (s scraper) samePage(other scraper) bool        { return s>>40 == other>>40 }
func (s scraper) samePageAndHost(other scraper) bool { return s>>16 == other>>16 }

// successor stands for the connection that will take the place of one whose scrape has failed.
func (s scraper) successor() scraper { return s >> 16 << 16 }

// visit is what is remembered of a scraper.
type visit struct {
	// scraped is when its last whole scrape began, or zero.
	scraped time.Time
	// shown is a time such that some Prometheus may have the value of each of the page's counters that began by then.
	shown time.Time
}

// scrapers remembers when each last scraped.
type scrapers struct {
	started time.Time // the process
	mu      sync.Mutex
	last    map[scraper]visit
	// frozen is set once they are saved. No page may then show a value that the next process would hold at zero.
	frozen bool
}

// begin starts a scrape, which end must follow once the page is flushed.
func (ss *scrapers) begin(r *http.Request) scrape {
	s := scrape{at: time.Now()}
	if _, byPrometheus := timeoutOf(r); !byPrometheus {
		return s
	}
	this := scraperOf(r)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	var own, shown time.Time // own is the host's last scrape, however long ago
	for other, v := range ss.last {
		if !this.samePage(other) {
			continue
		}
		shown = later(shown, v.shown)
		if this.samePageAndHost(other) {
			own = later(own, v.scraped)
		}
		if s.at.Sub(v.scraped) <= goneAfter {
			s.await(v.scraped)
		}
	}
	if ss.frozen {
		s.previous = shown
		return s
	}
	if own.IsZero() && s.at.Sub(ss.started) < longestInterval {
		own = ss.started // It may have been scraping an earlier process, and must see each counter start again.
	}
	s.await(own)
	// Whoever has had a value may be this Prometheus, at another address.
	s.previous = later(cmp.Or(s.previous, s.at), shown)
	ss.note(this, s)
	return s
}

// note makes a scraper known if there is room, and notes what its page is about to show.
func (ss *scrapers) note(this scraper, s scrape) {
	if len(ss.last) == maxScrapers {
		maps.DeleteFunc(ss.last, func(_ scraper, v visit) bool { return s.at.Sub(v.scraped) > followFor })
	}
	if _, known := ss.last[this]; !known {
		inherited := ss.last[this.successor()]
		delete(ss.last, this.successor())
		if len(ss.last) < maxScrapers {
			ss.last[this] = inherited
		}
	}
	for other, v := range ss.last {
		if this.samePage(other) {
			ss.last[other] = visit{v.scraped, s.previous}
		}
	}
}

// end takes the error of making or writing the page. After a scrape that fails, Prometheus may close its connection, and is still owed its zeros.
func (ss *scrapers) end(r *http.Request, s scrape, err error) {
	this := scraperOf(r)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	v, known := ss.last[this]
	if _, byPrometheus := timeoutOf(r); !byPrometheus || !known {
		return
	}
	if err == nil && r.Context().Err() == nil {
		ss.last[this] = visit{s.at, v.shown}
		return
	}
	delete(ss.last, this)
	ss.last[this.successor()] = v
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
