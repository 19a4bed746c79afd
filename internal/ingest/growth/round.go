package growth

import (
	"container/heap"
	"maps"
	"slices"

	"peerstat/internal/figures/summary"
)

const (
	// dust is the error that sums of decimal fractions may have as floats.
	dust = 1e-6
	// maxCarried bounds the series whose fractions are carried. Past it, only those of the latest write are.
	maxCarried = 50_000
)

// Rounder makes whole numbers of growth, and carries what is left of each counter and each series to later writes.
type Rounder struct {
	scales   Scales
	counters map[string]*carry
	series   int
}

// carry is what one counter is owed.
type carry struct {
	total  float64
	claims map[summary.Labels]*claim
	queue  queue
	// forgot is set from when its series have lost their fractions until a write has said so.
	forgot bool
}

// claim is what one series is owed, which is negative if it is ahead.
type claim struct {
	labels summary.Labels
	owed   float64
	place  int
}

// NewRounder returns a rounder that applies the scales.
func NewRounder(scales Scales) *Rounder {
	return &Rounder{scales: scales, counters: map[string]*carry{}}
}

// share returns the series of one counter that gain 1, given some series' new fractions. They are as many as all its
// fractions so far add up to, and those that are owed most, in this write or not. So neither a series nor the total drifts.
// It also reports whether some series may have, for lack of room.
func (r *Rounder) share(name string, fractions map[summary.Labels]float64) (gainers []summary.Labels, forgot bool) {
	if len(fractions) == 0 {
		return nil, false
	}
	c := r.carryOf(name)
	for _, labels := range slices.SortedFunc(maps.Keys(fractions), summary.Labels.Compare) {
		c.owe(r.claimOf(c, labels), fractions[labels])
	}
	for c.total+dust >= 1 {
		gainers = append(gainers, c.queue[0].labels)
		c.owe(c.queue[0], -1)
	}
	if r.series > maxCarried {
		r.keepOnly(name, fractions)
	}
	forgot, c.forgot = c.forgot, false
	return gainers, forgot
}

func (r *Rounder) carryOf(name string) *carry {
	if r.counters[name] == nil {
		r.counters[name] = &carry{claims: map[summary.Labels]*claim{}}
	}
	return r.counters[name]
}

func (r *Rounder) claimOf(c *carry, labels summary.Labels) *claim {
	if c.claims[labels] == nil {
		c.claims[labels] = &claim{labels: labels}
		heap.Push(&c.queue, c.claims[labels])
		r.series++
	}
	return c.claims[labels]
}

func (c *carry) owe(to *claim, amount float64) {
	c.total, to.owed = c.total+amount, to.owed+amount
	heap.Fix(&c.queue, to.place)
}

// keepOnly forgets all but some series of one counter. The counters' totals stay, unless they are too many themselves.
func (r *Rounder) keepOnly(name string, series map[summary.Labels]float64) {
	c := r.counters[name]
	kept := slices.DeleteFunc(slices.Clone(c.queue), func(one *claim) bool {
		_, ok := series[one.labels]
		return !ok
	})
	for _, other := range r.counters {
		other.forgot = other.forgot || len(other.queue) > 0 && (other != c || len(kept) < len(c.queue))
	}
	if len(r.counters) > maxCarried/2 {
		r.counters = map[string]*carry{name: c}
	}
	r.ForgetSeries()
	for _, one := range kept {
		c.claims[one.labels] = one
		heap.Push(&c.queue, one)
	}
	r.series = len(kept)
}

// ForgetSeries keeps only what each counter is owed as a whole.
func (r *Rounder) ForgetSeries() {
	r.series = 0
	for _, c := range r.counters {
		c.claims, c.queue = map[summary.Labels]*claim{}, nil
	}
}

// queue is a heap whose first claim is the one that is owed most.
type queue []*claim

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool { return (*q)[i].owed > (*q)[j].owed }

func (q *queue) Swap(i, j int) {
	all := *q
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (q *queue) Push(x any) {
	c := x.(*claim)
	c.place, *q = len(*q), append(*q, c)
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
