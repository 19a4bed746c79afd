package alert

// This file works out from a side's answers whether the nodes that raised an alert may be out of sight.

import (
	"slices"

	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
)

// answers are some of a node's that have a total, in order.
type answers []agent.Answer

// answersUpTo ends with the newest, which the history lacks until it is final.
func (s *sender) answersUpTo(newest agent.Answer) answers {
	all := slices.DeleteFunc(append(s.Node.History(0), s.Node.Answer(newest.Epoch-1)), func(a agent.Answer) bool {
		return a.Total == nil || a.Epoch >= newest.Epoch
	})
	return append(slices.CompactFunc(all, func(a, b agent.Answer) bool { return a.Epoch == b.Epoch }), newest)
}

// from begins with the last answer up to an epoch, or else the first.
func (all answers) from(epoch int64) answers {
	for len(all) > 1 && all[1].Epoch <= epoch {
		all = all[1:]
	}
	return all
}

func hasMajority(a agent.Answer) bool {
	return total.Majority(a.Total.Counted+a.Total.Idle, a.Expected)
}

// anyStopping reports whether an answer counts a node for what it handed over as it stopped. That is without its lot.
func anyStopping(a agent.Answer) bool {
	return slices.ContainsFunc(a.Total.Regions(), func(r total.Region) bool { return r.Stopping > 0 })
}

// sight is a state.Side's Sight.
func (all answers) sight(epoch int64) uint32 {
	if a := all.from(epoch)[0]; a.Epoch == epoch {
		return uint32(a.Total.Fingerprint >> 32)
	}
	return 0
}

// missingSince returns by region how many nodes every answer from an epoch on has lacked. A node whose answers do not reach back that far knows of none.
//
// Totals have no names. But the missing nodes are the same ones while the counted processes are, and so are those of a region that has no node present.
func (all answers) missingSince(epoch int64) (always map[string]int) {
	var before *total.Total
	for _, a := range all.from(epoch) {
		still := map[string]int{}
		isUnchanged := before != nil && ident.SameProcesses(before.Fingerprint, before.Epoch, a.Total.Fingerprint, a.Epoch)
		for _, r := range regionsOf(a) {
			if a.Epoch <= epoch {
				still[r.Name] = absentFrom(r)
			} else if isUnchanged || r.Present() == 0 {
				still[r.Name] = min(max(always[r.Name]-r.Idle, 0), absentFrom(r))
			}
		}
		before, always = a.Total, still
	}
	return always
}

func absentFrom(r total.Region) int { return max(r.Expected-r.Present(), 0) }

// lost is a state.Side's Lost. Those that are no longer expected are not lost.
func (all answers) lost(counted, lacking int64) (most int) {
	always, newest, expected := all.missingSince(counted), all[len(all)-1], map[string]int{}
	for _, r := range regionsOf(newest) {
		expected[r.Name] = r.Expected
	}
	for _, a := range all.from(lacking) {
		lost, retired := a.Expected-a.Total.Counted, 0
		for _, r := range regionsOf(a) {
			going := r.Stopping + r.Leaving // They are counted, but for only a part of the epoch.
			lost, retired = lost+going-always[r.Name], retired+max(min(r.Expected-expected[r.Name], absentFrom(r)+going-always[r.Name]), 0)
		}
		if a.Epoch >= lacking {
			most = max(most, lost-min(retired, max(a.Expected-newest.Expected, 0))) // A wide fleet's region may only have left the list.
		}
	}
	return most
}

// regionsOf ends with the nodes that an answer expects in no region.
func regionsOf(a agent.Answer) []total.Region {
	regions, unlisted := a.Total.Regions(), total.Region{Expected: a.Expected}
	for _, r := range regions {
		unlisted.Expected -= r.Expected
	}
	return append(regions, unlisted)
}

// losses returns lost as a function that works out each result once.
func (all answers) losses() func(counted, lacking int64) int {
	known := map[[2]int64]int{}
	return func(counted, lacking int64) int {
		key := [2]int64{counted, lacking}
		if _, has := known[key]; !has {
			known[key] = all.lost(counted, lacking)
		}
		return known[key]
	}
}
