package faults

import (
	"reflect"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
)

// The random schedules excuse a count that is too high if no node in reach has a region's names, or a process awaits a namesake.
// They prove both from the nodes' own state.

// copiesOn returns the copies of roster shards that a node holds. No reply shows them.
func (f *fleet) copiesOn(m int) (copies reflect.Value) {
	f.With(m, func(n *node.Node, _ clock.Time) {
		copies = reflect.ValueOf(n).Elem().FieldByName("members").Elem().FieldByName("shards")
	})
	return copies
}

// knownSince returns the keys that any of some machines has, each with the earliest time at which it is known to have run.
func (f *fleet) knownSince(machines []int) map[roll.Key]time.Duration {
	known := map[roll.Key]time.Duration{}
	for _, m := range machines {
		for _, held := range f.copiesOn(m).Seq2() {
			entries := held.Elem().FieldByName("entries")
			keyField, _ := entries.Type().Elem().FieldByName("key")
			sinceField, _ := entries.Type().Elem().FieldByName("since")
			for _, e := range entries.Seq2() {
				key, since := roll.Key(e.FieldByIndex(keyField.Index).Uint()), time.Duration(e.FieldByIndex(sinceField.Index).Int())-f.Open(f.s.Base())
				if earlier, found := known[key]; !found || since < earlier {
					known[key] = since
				}
			}
		}
	}
	return known
}

func (f *truth) sideOf(m int) int {
	if slices.Contains(f.cut, m) {
		return 1
	}
	return 0
}

// noteLostNames finds those that the fleet has surely counted, and that a side has no record of.
func (f *truth) noteLostNames() {
	var sides [2][]int
	for m := range f.on {
		if f.Running(m) && f.since[m] <= f.Now() {
			sides[f.sideOf(m)] = append(sides[f.sideOf(m)], m)
		}
	}
	now := f.At(f.Now())
	for side, machines := range sides {
		known := f.knownSince(machines)
		for _, o := range f.names {
			since, found := known[roll.KeyOf(ident.Of(f.s.Regions[o.region], o.name), true)]
			if len(machines) > 0 && o.firstSure <= now && (!found || o.restarted > 0 && since >= f.Open(o.restarted-1)) {
				o.lostIn[side] = now
			}
		}
	}
}

// excused returns how many nodes a machine's answer may expect in a region, if it says that names are lacking and they are.
// The count cannot fall then, and a node that has restarted unknown has a second place.
func (f *truth) excused(m int, a node.Answer, region int) int {
	isLost := func(o *named) bool {
		return o.lostIn[f.sideOf(m)] >= f.judged || f.judged <= f.healed && max(o.lostIn[0], o.lostIn[1]) >= f.judged
	}
	c := total.CountIn(a.Total.Census(), f.s.Regions[region])
	if c.Lacking == 0 || f.count(region, isLost) == 0 {
		return 0
	}
	return f.ever(region) + min(c.Added, f.count(region, func(o *named) bool { return isLost(o) && o.restarted > 0 }))
}

// awaitsNamesake reports whether a process cannot know that an earlier one of its name has ended, and says so. The name does not end with it.
func (f *truth) awaitsNamesake(m int) (awaits bool) {
	f.With(m, func(n *node.Node, _ clock.Time) {
		awaits = (*own.Book)(reflect.ValueOf(n).Elem().FieldByName("book").UnsafePointer()).Awaits()
	})
	return awaits && f.on[m].isReused
}
