package summary

// Late growth counts in the epoch in which it comes. This file says how long before that it grew, so that a rate takes only its range's share.

import (
	"encoding/binary"
	"math"
	"math/bits"

	"peerstat/internal/base/wire"
)

// Age says that growth is spread evenly over the epochs from Most to Least before the open one.
type Age struct{ Least, Most int }

const (
	// agesTag comes before the encoded ages of a summary's metrics.
	agesTag = 3
	// The first exactAges ages have a bucket each. Each later doubling has four, up to maxAge.
	exactAges, ageBuckets, maxAge = 8, 32, 511
)

// Ages is a histogram of a late metric's amount by its age in epochs. It is of all the metric's series together. Nil is empty.
type Ages [ageBuckets]uint64

func ageBucket(age int) int {
	shift := max(bits.Len(uint(age))-3, 0)
	return 4*shift + age>>shift
}

// bucketAges returns a bucket's lowest age, and how many it has.
func bucketAges(bucket int) (least, width int) {
	if bucket < exactAges {
		return bucket, 1
	}
	shift := bucket/4 - 1
	return (4 + bucket%4) << shift, 1 << shift
}

func (a *Ages) addTo(bucket int, amount uint64) {
	a[bucket] += min(amount, math.MaxUint64-a[bucket])
}

func (a *Ages) add(amount uint64, age Age) {
	least := min(max(age.Least, 0), maxAge)
	for most := min(max(age.Most, least), maxAge); most >= least; most-- {
		share := amount / uint64(most-least+1)
		a.addTo(ageBucket(most), share)
		amount -= share
	}
}

// Plus returns the sum of two histograms, and changes neither.
func (a *Ages) Plus(other *Ages) *Ages {
	if a == nil {
		return other
	}
	if other == nil {
		return a
	}
	sum := *a
	for i, amount := range other {
		sum.addTo(i, amount)
	}
	return &sum
}

// OlderThan returns how much of some growth with these ages is over an age.
func (a *Ages) OlderThan(age int64, growth float64) float64 {
	if a == nil {
		return 0
	}
	var older, all float64
	for i, amount := range a {
		least, width := bucketAges(i)
		older += float64(amount) * float64(min(max(int64(least+width-1)-age, 0), int64(width))) / float64(width)
		all += float64(amount)
	}
	return growth * older / max(all, 1)
}

// Ages returns those of a late metric. The caller must not change them.
func (m *Metric) Ages() *Ages { return m.ages }

// noteAge is told of each write that a tally takes.
func (t *tally) noteAge(w *write, b *Batch) {
	if !w.Kind.IsLate() || w.amount == 0 {
		return
	}
	if t.ages == nil {
		t.ages = new(Ages)
	}
	t.ages.add(w.amount, b.Age)
}

// append appends the buckets up to the last that is not empty.
func (a *Ages) append(b []byte) []byte {
	used := a[:]
	for len(used) > 0 && used[len(used)-1] == 0 {
		used = used[:len(used)-1]
	}
	b = wire.AppendInt(b, len(used))
	for _, amount := range used {
		b = binary.AppendUvarint(b, amount)
	}
	return b
}

// size returns the bytes that the ages add to an encoded summary, at most.
func (a *Ages) size() int {
	const framing = 8
	if a == nil {
		return 0
	}
	var room [1 + ageBuckets*binary.MaxVarintLen64]byte
	return framing + len(a.append(room[:0]))
}

func (s *Summary) appendAges(b []byte) []byte {
	var entries []byte
	for i := range s.Metrics {
		if ages := s.Metrics[i].ages; ages != nil {
			entries = ages.append(wire.AppendInt(entries, i))
		}
	}
	if entries == nil {
		return b
	}
	return wire.AppendBytes(append(b, agesTag), entries)
}

func (s *Summary) readAges(r *wire.Reader) {
	entries := wire.NewReader(r.Bytes(r.Len()))
	for entries.Len() > 0 && entries.Err() == nil {
		at, ages := entries.Int(len(s.Metrics)), new(Ages)
		for i := range entries.Int(ageBuckets) {
			ages[i] = entries.Uvarint()
		}
		if at == len(s.Metrics) || !s.Metrics[at].Kind.IsLate() {
			entries.Fail("no such late metric")
			break
		}
		s.Metrics[at].ages = ages
	}
	if entries.Err() != nil {
		r.Fail("bad ages of late growth")
	}
}
