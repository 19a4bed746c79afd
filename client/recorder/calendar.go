package recorder

import (
	"cmp"
	"sync/atomic"
	"time"

	"peerstat/api"
)

const (
	flushEvery = time.Second
	// lead is how long before a close the batch that ends the epoch leaves, with its gauges and its promise.
	lead = 250 * time.Millisecond
	// usualEpoch is assumed until the agent has replied.
	usualEpoch = 10 * time.Second
)

// tailLeads are how long before a close the readings since then leave.
var tailLeads = [...]time.Duration{80 * time.Millisecond, 25 * time.Millisecond, 6 * time.Millisecond}

// calendar says when to flush, and to which epoch a batch belongs.
type calendar struct {
	learnt atomic.Int64
	// changed is signalled when the epochs' length turns out to be another.
	changed chan struct{}
}

// learn takes note of the agent's open epoch, and reports whether that shows another length.
func (c *calendar) learn(open int64) (changed bool) {
	length := api.EpochLength(open, time.Now())
	if changed = length != c.length(); changed {
		c.learnt.Store(int64(length))
		signal(c.changed)
	}
	return changed
}

func (c *calendar) length() time.Duration { return cmp.Or(time.Duration(c.learnt.Load()), usualEpoch) }

func (c *calendar) epochAt(t time.Time) int64 { return t.UnixNano() / int64(c.length()) }

func (c *calendar) nextFlush(previous time.Time) time.Time {
	untilLast := c.closeOf(previous.Add(lead)).Sub(previous) - lead
	// The millisecond keeps a slewed clock from ending the wait just short of the time.
	return previous.Add(min(flushEvery, untilLast) + time.Millisecond)
}

// nextFlushOrTail is nextFlush, unless a tail is due before that.
func (c *calendar) nextFlushOrTail(previous time.Time) time.Time {
	closes := c.closeOf(previous)
	for _, tailLead := range tailLeads {
		if left := closes.Sub(previous); left <= lead && left > tailLead {
			return closes.Add(-tailLead)
		}
	}
	return c.nextFlush(previous)
}

// closeOf returns the close of a time's epoch.
func (c *calendar) closeOf(t time.Time) time.Time {
	length := c.length()
	return t.Add(length - time.Duration(t.UnixNano())%length)
}

// isTail reports whether a batch lies between the one that ended its epoch and the close.
func (c *calendar) isTail(b *batch) bool {
	closes := c.closeOf(b.from)
	return closes.Sub(b.from) <= lead && b.to.Before(closes)
}

// endsMinute reports whether the epoch after a batch's opens in another minute, and so belongs to that.
func (c *calendar) endsMinute(b *batch) bool {
	closes := c.closeOf(dateOf(b))
	return closes.Truncate(time.Minute).After(closes.Add(-c.length()))
}

// dateOf returns a time in the batch's epoch.
func dateOf(b *batch) time.Time { return b.from.Add(min(lead, b.to.Sub(b.from))) }

// endsEpoch reports whether no later batch is needed to make this one's epoch whole.
func (c *calendar) endsEpoch(b *batch) bool { return c.epochAt(b.to.Add(lead)) > c.epochAt(dateOf(b)) }
