package summary

import (
	"encoding/binary"
	"slices"
	"sort"

	"peerstat/internal/base/wire"
)

// counts is a struct of numbers of nodes.
type counts[T any] interface {
	*T
	fields() []*int
}

// timeline has some counts for each epoch of a period, as runs of equal ones, so its size follows how often they change.
// Neighbouring runs differ, the last is not zero, and the epochs after it have zeros. It is immutable once it is in a period.
type timeline[T comparable] []stretch[T]

// stretch is a run of epochs that ends before the period's end-th.
type stretch[T comparable] struct {
	counts T
	end    int
}

// timelineOf takes the counts of each epoch.
func timelineOf[T comparable](epochs ...T) (t timeline[T]) {
	for i, c := range epochs {
		t = t.extended(c, i+1)
	}
	return t.trimmed()
}

// extended gives the epochs up to a later end some counts. Call trimmed after the last.
func (t timeline[T]) extended(c T, end int) timeline[T] {
	if n := len(t); n > 0 && t[n-1].counts == c {
		t[n-1].end = end
		return t
	}
	return append(t, stretch[T]{c, end})
}

func (t timeline[T]) trimmed() timeline[T] {
	var zero T
	if n := len(t); n > 0 && t[n-1].counts == zero {
		return t[:n-1]
	}
	return t
}

// at returns the counts of the period's nth epoch, and zeros outside it.
func (t timeline[T]) at(nth int) (c T) {
	if i := sort.Search(len(t), func(i int) bool { return t[i].end > nth }); nth >= 0 && i < len(t) {
		return t[i].counts
	}
	return c
}

// each returns the counts of each of so many epochs.
func (t timeline[T]) each(epochs int) []T {
	all, nth := make([]T, epochs), 0
	for _, s := range t {
		for ; nth < s.end; nth++ {
			all[nth] = s.counts
		}
	}
	return all
}

// cut returns the timeline of the epochs from the from-th up to the to-th.
func (t timeline[T]) cut(from, to int) (part timeline[T]) {
	for _, s := range t {
		if s.end > from {
			part = part.extended(s.counts, min(s.end, to)-from)
		}
		if s.end >= to {
			break
		}
	}
	return part.trimmed()
}

// addReporters returns, in room, the sum of a timeline and one that begins so many epochs later.
func addReporters(room, t, more timeline[reporters], later int) timeline[reporters] {
	sum := room[:0]
	for done := 0; len(t)+len(more) > 0; {
		next := stretch[reporters]{end: 2 * MaxPeriod}
		if len(t) > 0 {
			next = t[0]
		}
		if len(more) > 0 && done < later {
			next.end = min(next.end, later)
		} else if len(more) > 0 {
			next = stretch[reporters]{next.counts.plus(more[0].counts), min(next.end, later+more[0].end)}
		}
		sum, done = sum.extended(next.counts, next.end), next.end
		if len(t) > 0 && t[0].end == done {
			t = t[1:]
		}
		if len(more) > 0 && later+more[0].end == done {
			more = more[1:]
		}
	}
	return sum
}

// appendCounts writes the runs of so many epochs: each run's length, a mask of the fields that differ from the run before, and those differences.
func appendCounts[T comparable, P counts[T]](b []byte, t timeline[T], epochs int) []byte {
	if len(t) == 0 || t[len(t)-1].end < epochs {
		t = append(slices.Clip(t), stretch[T]{end: epochs})
	}
	var last stretch[T]
	for i := range t {
		var changes []byte
		mask, before := 0, P(&last.counts).fields()
		for j, n := range P(&t[i].counts).fields() {
			if *n != *before[j] {
				mask, changes = mask|1<<j, binary.AppendVarint(changes, int64(*n-*before[j]))
			}
		}
		b, last = append(wire.AppendInt(wire.AppendInt(b, t[i].end-last.end-1), mask), changes...), t[i]
	}
	return b
}

func readCounts[T comparable, P counts[T]](r *wire.Reader, epochs int) (t timeline[T]) {
	var last T
	for fields, end := P(&last).fields(), 0; end < epochs && r.Err() == nil; t = t.extended(last, end) {
		end += 1 + r.Int(epochs-end-1)
		for i, mask := 0, r.Uvarint(); mask != 0; i, mask = i+1, mask>>1 {
			if mask&1 == 0 {
				continue
			}
			if change := r.Varint(); i < len(fields) { // Any other is a later version's.
				if *fields[i] += int(change); *fields[i] < 0 || *fields[i] > MaxNodes {
					r.Fail("too many nodes")
				}
			}
		}
	}
	return t.trimmed()
}
