package summary

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync/atomic"
)

// Ref names one series, and has been checked. An input that keeps it pays for the series' name and labels once, and not with each write.
// It is safe for concurrent use. Its fields must not change once it is used.
type Ref struct {
	Key
	Labels Labels
	// Input is as a Batch's.
	Input Input

	// cell is where the series was last found in a tally. It is only a hint, so no fold or close has to reset it.
	cell atomic.Int32
	// lastUnder is the last result of under.
	lastUnder atomic.Pointer[refUnder]
}

type refUnder struct {
	Ref
	other Labels
}

// NewRef returns a series' Ref, or the error that a write to the series would get. It keeps no part of the key.
func NewRef(key Key, labels Labels) (*Ref, error) {
	if err := cmp.Or(key.check(), labels.checkLength()); err != nil {
		return nil, err
	}
	return &Ref{Key: Key{key.Kind, key.sharedName()}, Labels: labels}, nil
}

// recentNames lets the series of a metric share its name, which so stays in the processor's cache.
var recentNames [256]atomic.Pointer[string]

func (k Key) sharedName() string {
	recent := &recentNames[uint8(k.hash())]
	name := recent.Load()
	if name == nil || *name != k.Name {
		name = new(strings.Clone(k.Name))
		recent.Store(name)
	}
	return *name
}

// Size is about how many bytes the Ref takes.
func (r *Ref) Size() int { return 64 + len(r.Name) + len(r.Labels.text) }

// under is Labels.Under.
func (r *Ref) under(other Labels) (*Ref, error) {
	if last := r.lastUnder.Load(); last != nil && last.other == other {
		return &last.Ref, nil
	}
	labels, err := r.Labels.Under(other)
	if err == nil {
		err = labels.checkLength()
	}
	if err != nil {
		return nil, err
	}
	next := &refUnder{Ref{Key: r.Key, Labels: labels, Input: r.Input}, other}
	r.lastUnder.Store(next)
	return &next.Ref, nil
}

// The next methods add a reading of any series to a batch, whatever its Labels are. Readings are taken in the order of
// these calls, and before those of the batch's maps. With an error, which is a *RefusedError, they add nothing.

// Count adds to a counter.
func (b *Batch) Count(r *Ref, n uint64) error {
	if b.addsToEarlier(r, n) {
		return nil
	}
	w := b.begin(r)
	w.amount = n
	return b.end(Counter, w.checkRoom(0))
}

// addsToEarlier finds most counters that a large batch has already, so that a busy one is logged once. Otherwise it notes that the next write is the counter's.
func (b *Batch) addsToEarlier(r *Ref, n uint64) bool {
	const large = 64
	if len(b.prepared) < large || b.Late {
		return false
	}
	if b.counted == nil {
		b.counted = new([1024]int32)
	}
	at := &b.counted[int(r.cell.Load())%len(b.counted)]
	if w := &b.prepared[min(int(*at), len(b.prepared)-1)]; w.ref == r && w.Kind == Counter && n <= math.MaxInt64-w.amount {
		w.amount += n
		return true
	}
	*at = int32(len(b.prepared))
	return false
}

// Set gives a gauge its reading.
func (b *Batch) Set(r *Ref, v float64) error {
	b.begin(r).gauge = v
	return b.end(Gauge, checkValue(r.Key, v))
}

// Withdraw takes back a gauge's reading, until that is set again.
func (b *Batch) Withdraw(r *Ref) error {
	b.begin(r).effect = withdraws
	return b.end(Gauge, nil)
}

// Observe adds to a distribution. The lists must not change until the batch has been taken.
func (b *Batch) Observe(r *Ref, values []float64, weighted []Observation) error {
	if len(values)+len(weighted) == 0 {
		return nil
	}
	return b.end(Distribution, b.begin(r).observe(values, weighted))
}

// AddBuckets adds to a histogram.
func (b *Batch) AddBuckets(r *Ref, h Bucketed) error {
	return b.end(Histogram, b.begin(r).addBuckets(h))
}

// Include adds to a set.
func (b *Batch) Include(r *Ref, members []string) error {
	return b.end(Set, b.begin(r).include(members))
}

// Grow makes room for so many more readings.
func (b *Batch) Grow(n int) { b.prepared = slices.Grow(b.prepared, n) }

// Reset empties the batch, and keeps the memory of what those methods added.
func (b *Batch) Reset() {
	clear(b.prepared)
	*b = Batch{prepared: b.prepared[:0], counted: b.counted}
}

func (b *Batch) begin(r *Ref) *write {
	b.prepared = append(b.prepared, write{Key: r.Key, ref: r})
	return &b.prepared[len(b.prepared)-1]
}

// end keeps the write that begin added, unless it has a fault or is of another kind.
func (b *Batch) end(kind Kind, fault error) error {
	last := len(b.prepared) - 1
	w := &b.prepared[last]
	if w.Kind != kind {
		fault = refuse(w.Key, ErrValue, "it cannot take the reading of a %s", kind)
	}
	if fault != nil {
		*w, b.prepared = write{}, b.prepared[:last]
	} else if b.Late {
		w.Kind = kind.late()
	}
	return fault
}
