package prom

import (
	"math"
	"sync"
	"time"

	"peerstat/api"
)

const (
	// finalAfter is how many epoch lengths after its close an answer is final.
	finalAfter = 1.5
	// scrapeGap is how long before its end a process is taken to have been scraped for the last time.
	scrapeGap = time.Minute
	// noEpoch is later than any.
	noEpoch = math.MaxInt64
)

// course says which epochs the totals are to hold, and which they answer for.
type course struct {
	started time.Time // the process

	mu sync.Mutex
	// predecessor is when an earlier process is last known to have run, or zero.
	predecessor time.Time
	// first is the first epoch to add: no earlier process can have added it. It is fixed once an answer bears out the clock.
	first int64
	fixed bool
	// owed is the first epoch that counts as omitted unless it is added. Those before first may have reached no scraper.
	// With no sign of a predecessor the fleet may be new, so it is the first of the last scrapeGap that has an answer, or may have one at a peer.
	owed int64
	// isFleetOlder is set once an epoch that opened before the process started has an answer.
	isFleetOlder bool
}

// reach is the epochs that a catch-up looks at: from oldest to last. It adds those from first on.
type reach struct{ oldest, first, last int64 }

// endingAfter returns the first epoch whose deadline is less than some time ago.
func endingAfter(latest api.Answer, ago time.Duration) int64 {
	return latest.Epoch + int64(math.Floor((latest.AgeSeconds-ago.Seconds())/latest.EpochSeconds-finalAfter)) + 1
}

// reach takes the source's newest answer, which dates the epochs even if it has no figures.
func (c *course) reach(latest api.Answer) reach {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.fixed {
		c.first = endingAfter(latest, time.Since(c.started))
		if !c.predecessor.IsZero() {
			c.owed = min(c.first, endingAfter(latest, min(time.Since(c.predecessor)+scrapeGap, kept)))
		}
	}
	if last := endingAfter(latest, 0) - 1; c.first > last+1 && latest.Status != api.NotConverged { // The fleet's clocks have gone back.
		c.first, c.owed = endingAfter(latest, time.Since(c.started)), noEpoch
	}
	oldest := c.first
	if c.predecessor.IsZero() {
		oldest -= int64(math.Ceil(scrapeGap.Seconds() / latest.EpochSeconds))
	}
	return reach{max(oldest, endingAfter(latest, kept)), c.first, endingAfter(latest, 0) - 1}
}

// answered notes an epoch within reach that has a final answer.
func (c *course) answered(epoch int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fixed, c.owed, c.isFleetOlder = true, min(c.owed, epoch), c.isFleetOlder || epoch <= c.first+1
}

// lacks notes an epoch within reach that has ended, and whose answer the node has yet to get from its peers.
func (c *course) lacks(epoch int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isFleetOlder {
		c.owed = min(c.owed, epoch)
	}
}

// omitted returns how many of the epochs that are owed are not in an extent.
func (c *course) omitted(e extent) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed > e.last {
		return 0
	}
	return max(e.last+1-c.owed-int64(e.epochs-e.renumbered), 0)
}
