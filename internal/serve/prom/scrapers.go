package prom

import (
	"encoding/binary"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/agent/local"
)

const (
	// patience is how long a scrape waits for figures that must be fetched: half of Prometheus's default timeout.
	patience = 5 * time.Second
	// maxScrapers is how many pairs of a connection and a page are remembered.
	maxScrapers = 1024
	// longestInterval is the longest between scrapes with which Prometheus still graphs a series well.
	longestInterval = 2 * time.Minute
	// goneAfter is the longest that a Prometheus is waited for.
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

// A scrape is one request for a page. It is zero if the client is no Prometheus.
type scrape struct {
	at moment
	// received is a moment from which on each Prometheus has received a page, or is not waited for.
	received moment
	// moved is set on a new connection, whose Prometheus may have had the same series from another page.
	moved bool
	// stranger is set if that Prometheus seems never to have had the page. What is on it already is no news.
	stranger bool
}

func (s scrape) byPrometheus() bool { return s.at != never }

// A scraper is a connection that scrapes a page. Prometheus closes it when a scrape fails, so each request shows that the page before arrived.
type scraper struct {
	page, host uint64
	closed     *atomic.Bool
	// sent is its last scrape, and received the one before.
	sent, received moment
	// replaces is how many closed connections of its host it may yet stand for.
	replaces int
	beat
}

// scrapers knows how far the Prometheus servers have got. Neither an address nor a connection is sure to be a server
// of its own, and several pages may have one series, so all move on together.
type scrapers struct {
	began   time.Time
	started time.Time // the counters

	mu sync.Mutex
	// known has the oldest scrape first.
	known          []scraper
	last, received moment
	// frozen is set once they are saved. No page may then show a total that the next process would hold back.
	frozen bool
	// checkpoints, if not nil, takes what a process that follows a crash needs. checkpointed is what the last one said.
	checkpoints  local.Checkpoints
	checkpointed [][2]uint64
}

func newScrapers(started time.Time) *scrapers {
	return &scrapers{began: time.Now(), started: started, last: lastProcess}
}

// serve calls show with a request's scrape, and returns that. No other is made meanwhile, so a later one has all that this one has.
func (ss *scrapers) serve(r *http.Request, page string, show func(scrape)) scrape {
	if _, byPrometheus := timeoutOf(r); !byPrometheus {
		show(scrape{})
		return scrape{}
	}
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // Those without one pass for one host.
	this := scraper{page: xxhash.Sum64String(page), host: xxhash.Sum64String(from.Addr().String()), closed: local.ConnectionClosed(r)}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.last = max(ss.last+1, moment(time.Since(ss.began)))
	this.sent = ss.last
	s := scrape{at: ss.last, stranger: ss.isStranger(this)}
	s.moved = ss.note(this, r.Context().Err() == nil)
	ss.renewCheckpoint()
	if !ss.frozen {
		ss.received = max(ss.received, ss.slowest())
	}
	s.received = ss.received
	show(s)
	return s
}

// awaited reports whether a scraper may still come back.
func (ss *scrapers) awaited(other scraper) bool { return ss.last-other.sent <= moment(goneAfter) }

// isStranger is false just after a start, when any Prometheus may have been scraping an earlier process.
func (ss *scrapers) isStranger(this scraper) bool {
	return time.Since(ss.started) >= longestInterval && !slices.ContainsFunc(ss.known, func(other scraper) bool {
		return other.page == this.page && (other.host == this.host || ss.awaited(other))
	})
}

// setBeat goes on with the beat of a scrape's host, unless that has kept a connection open or has given the scrape up.
func (ss *scrapers) setBeat(this *scraper, awaitsPage bool) {
	var own []scraper
	for _, other := range ss.known {
		if other.page == this.page && other.host == this.host {
			own = append(own, other)
		}
	}
	switch {
	case !awaitsPage, len(own) > 1, len(own) == 1 && (own[0].closed == this.closed || !own[0].closed.Load()):
		this.beat = offBeat(this.sent)
	case len(own) == 1:
		this.follow(own[0])
	}
}

// note records a scrape, and reports whether its connection is new.
func (ss *scrapers) note(this scraper, awaitsPage bool) (isNew bool) {
	ss.setBeat(&this, awaitsPage)
	i := slices.IndexFunc(ss.known, func(other scraper) bool { return other.page == this.page && other.closed == this.closed })
	isNew, this.replaces = i < 0, 1
	if !isNew {
		this.received, this.replaces = ss.known[i].sent, ss.known[i].replaces
		ss.known = slices.Delete(ss.known, i, i+1)
	}
	left := func(other scraper) bool {
		return other.page == this.page && other.host == this.host && other.closed.Load()
	}
	for i, other := range ss.known {
		if left(other) {
			this.replaces, ss.known[i].replaces = this.replaces+other.replaces, 0
		}
	}
	ss.known = slices.DeleteFunc(ss.known, func(other scraper) bool {
		replaced := left(other) && this.replaces > 0
		if replaced {
			this.replaces--
		}
		return replaced
	})
	if !isNew { // An agent that was held up may see the new connection before the old one's end, but not two scrapes before.
		this.replaces = 0
	}
	ss.known = append(ss.known[max(len(ss.known)+1-maxScrapers, 0):], this)
	return isNew
}

// slowest returns how far all have got who are still waited for.
func (ss *scrapers) slowest() moment {
	all := ss.last
	for _, other := range ss.known {
		if ss.awaited(other) {
			all = min(all, other.received)
		}
	}
	return max(all, ss.last-moment(goneAfter))
}

// renewCheckpoint lists the hosts and pages that have lately scraped this process, if they have changed.
func (ss *scrapers) renewCheckpoint() {
	var heard [][2]uint64
	for _, one := range ss.known {
		if one.sent > lastProcess && ss.awaited(one) {
			heard = append(heard, [2]uint64{one.page, one.host})
		}
	}
	slices.SortFunc(heard, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	if ss.checkpoints != nil && !slices.Equal(heard, ss.checkpointed) {
		checkpoint, _ := binary.Append(nil, binary.BigEndian, heard) // Numbers cannot fail.
		ss.checkpoints.Put(checkpoint)
		ss.checkpointed = heard
	}
}

// recall waits for those in an earlier process's checkpoint, which may be of any age.
func (ss *scrapers) recall(checkpoint []byte) {
	const size = 16
	for pair := range slices.Chunk(checkpoint[:min(len(checkpoint)/size, maxScrapers)*size], size) {
		page, host := binary.BigEndian.Uint64(pair), binary.BigEndian.Uint64(pair[size/2:])
		ss.known = append(ss.known, scraper{page: page, host: host, closed: closedConnection(), beat: offBeat(never)})
	}
}

func closedConnection() *atomic.Bool {
	closed := new(atomic.Bool)
	closed.Store(true)
	return closed
}
