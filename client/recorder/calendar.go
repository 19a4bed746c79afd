package recorder

import (
	"cmp"
	"sync/atomic"
	"time"

	"peerstat/api"
)

const (
	flushEvery = time.Second
	// lead is how long before a close the epoch's last batch leaves. Later readings count in the next epoch.
	lead = 250 * time.Millisecond
	// usualEpoch is assumed until the agent has replied.
	usualEpoch = 10 * time.Second
)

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
	length := c.length()
	untilLast := length - time.Duration(previous.Add(lead).UnixNano())%length
	// The millisecond keeps a slewed clock from ending the wait just short of the time.
	return previous.Add(min(flushEvery, untilLast) + time.Millisecond)
}

// dateOf returns a time in the batch's epoch.
func dateOf(b *batch) time.Time { return b.from.Add(min(lead, b.to.Sub(b.from))) }

// endsEpoch reports whether no later batch is needed to make this one's epoch whole.
func (c *calendar) endsEpoch(b *batch) bool { return c.epochAt(b.to.Add(lead)) > c.epochAt(dateOf(b)) }
