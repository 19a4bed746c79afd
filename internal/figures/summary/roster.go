package summary

import (
	"cmp"
	"slices"
	"time"
)

// Roster is the metrics that are established on one node: those that it has reported
// lately. They always find room in its Readings, and outrank new names in a merge, so
// stray names cannot push them out. The zero value is empty.
type Roster struct {
	// Fleet returns the names of the last answer, which also always find room. It may be nil.
	Fleet func() Names
	// Epoch, if not zero, is the length of one. It bounds how many labels the node keeps exact.
	Epoch time.Duration

	entries []rosterEntry // sorted by key
}

type rosterEntry struct {
	Key
	first, last int64 // epochs in which it was reported
	series      int   // that a gauge had in the last
	// incomplete is set if that gauge lacked some then.
	incomplete bool
}

// A name that was reported in one epoch only may be a stray, so it is soon forgotten.
const strayEpochs, quietEpochs = 6, 360

func (e rosterEntry) recurred() bool { return e.first != e.last }

func (r *Roster) find(key Key) (int, bool) {
	return slices.BinarySearchFunc(r.entries, key, func(e rosterEntry, k Key) int { return e.compare(k) })
}

func (r *Roster) has(key Key) bool {
	if r == nil {
		return false
	}
	_, found := r.find(key)
	return found
}

// note takes the node's summary of an epoch that has closed. Of more names than a kind's
// NodeLimit, the roster keeps those that have recurred, and then the oldest.
func (r *Roster) note(own *Summary) {
	now := own.Epoch
	var fresh []rosterEntry
	for i := range own.Metrics {
		key := own.Metrics[i].Key
		if at, found := r.find(key); found {
			r.entries[at].last = now
		} else if !key.Kind.IsLate() {
			fresh = append(fresh, rosterEntry{Key: key, first: now, last: now})
		}
	}
	r.entries = slices.DeleteFunc(r.entries, func(e rosterEntry) bool {
		age := max(now-e.last, e.last-now) // the clock may have been stepped
		return age > quietEpochs || age > strayEpochs && !e.recurred()
	})
	if fresh == nil {
		return
	}
	r.entries = append(r.entries, fresh...)
	slices.SortStableFunc(r.entries, func(a, b rosterEntry) int {
		return cmp.Or(oneIf(b.recurred())-oneIf(a.recurred()), cmp.Compare(a.first, b.first))
	})
	var held [knownKinds]int
	r.entries = slices.DeleteFunc(r.entries, func(e rosterEntry) bool {
		held[e.Kind]++
		return held[e.Kind] > e.Kind.NodeLimit()
	})
	slices.SortFunc(r.entries, func(a, b rosterEntry) int { return a.compare(b.Key) })
}
