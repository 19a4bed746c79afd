package link

import "time"

// rate is one datagram every so often, of which a burst can be saved up.
type rate struct {
	every time.Duration
	burst int
}

// share returns the rate for a sender that leaves part of the burst to others.
func (r rate) share(parts, of int) rate { return rate{r.every, r.burst * parts / of} }

func (r rate) times(n int) rate { return rate{r.every / time.Duration(n), r.burst * n} }

// bucket is the time at which a rate's burst will have been saved up again. The zero value is full.
type bucket time.Duration

// freeAt returns when the bucket next holds a datagram.
func (b bucket) freeAt(r rate) time.Duration {
	return time.Duration(b) - time.Duration(r.burst-1)*r.every
}

func (b *bucket) take(r rate, now time.Duration) bool {
	if b.freeAt(r) > now {
		return false
	}
	*b = bucket(max(time.Duration(*b), now) + r.every)
	return true
}

// rates are those of a Budget on a host that has CPU to spare, on one that runs short of it at times, and on one that is saturated.
type rates struct{ usual, busy, starved rate }

// Budget is a token bucket whose rate may change. The zero value is full.
type Budget struct {
	// Sole is set for a link of a tree that has no standbys.
	Sole bool
	// Nodes is how many nodes' readings cross the link.
	Nodes int
	bucket
	// every is that of the rate at which the bucket was last filling.
	every time.Duration
}

// A link that carries over trunkAbove nodes, which is more than a cell, has the most weight.
const trunkAbove, maxWeight = 32, 4

// weight returns how many times a leaf's budget the link gets on a starved host. Few links carry
// many nodes. Those pass on all their latecomers, and a wait for a token there holds up the whole fleet.
func (b *Budget) weight() int {
	weight := min(max(b.Nodes, 1), 2)
	if b.Sole {
		weight += 2
	}
	if b.Nodes > trunkAbove {
		weight = maxWeight
	}
	return weight
}

// fillAt changes the budget's rate. What it has spent stays spent, up to the new burst.
func (b *Budget) fillAt(r rate, now time.Duration) {
	if owed := time.Duration(b.bucket) - now; owed > 0 && b.every != r.every {
		spent := min(float64(owed)/float64(b.every), float64(r.burst))
		b.bucket = bucket(now + time.Duration(spent*float64(r.every)))
	}
	b.every = r.every
}
