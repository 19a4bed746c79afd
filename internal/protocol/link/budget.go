package link

import "time"

// rate is one datagram every so often, of which a burst can be saved up.
type rate struct {
	every time.Duration
	burst int
}

// share returns the rate for a sender that leaves part of the burst to others.
func (r rate) share(parts, of int) rate { return rate{r.every, r.burst * parts / of} }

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

// rates are those of a Budget on a host that has CPU to spare, and on one that has not.
type rates struct{ usual, starved rate }

// Budget is a token bucket whose rate may change. The zero value is full.
type Budget struct {
	// Sole is set for a link of a tree that has no standbys. On a starved host it gets the budget of two.
	Sole bool
	bucket
	// every is that of the rate at which the bucket was last filling.
	every time.Duration
}

// fillAt changes the budget's rate. What it has spent stays spent, up to the new burst.
func (b *Budget) fillAt(r rate, now time.Duration) {
	if owed := time.Duration(b.bucket) - now; owed > 0 && b.every != r.every {
		spent := min(float64(owed)/float64(b.every), float64(r.burst))
		b.bucket = bucket(now + time.Duration(spent*float64(r.every)))
	}
	b.every = r.every
}
