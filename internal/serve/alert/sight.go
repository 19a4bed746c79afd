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

// lost is a state.Side's Lost.
//
// Totals have no names. But the missing nodes are the same ones while the counted processes are, and so are those of a
// region that has no node present. Of those who were missing from the first, only such are not lost.
// A node whose answers do not reach back that far knows of none who were. Those that are no longer expected are not lost.
func (all answers) lost(counted, lacking int64) (most int) {
	var always map[string]int
	var before *total.Total
	expected := map[string]int{}
	for _, r := range regionsOf(all[len(all)-1]) {
		expected[r.Name] = r.Expected
	}
	for _, a := range all.from(counted) {
		still := map[string]int{}
		isUnchanged := before != nil && ident.SameProcesses(before.Fingerprint, before.Epoch, a.Total.Fingerprint, a.Epoch)
		lost, retired := a.Expected-a.Total.Counted, 0
		for _, r := range regionsOf(a) {
			n := max(r.Expected-r.Present(), 0)
			if a.Epoch <= counted {
				still[r.Name] = n
			} else if isUnchanged || r.Present() == 0 {
				still[r.Name] = min(max(always[r.Name]-r.Idle, 0), n)
			}
			going := r.Stopping + r.Leaving // They are counted, but for only a part of the epoch.
			lost, retired = lost+going-still[r.Name], retired+max(min(r.Expected-expected[r.Name], n+going-still[r.Name]), 0)
		}
		lost -= min(retired, max(a.Expected-all[len(all)-1].Expected, 0)) // A wide fleet's region may only have left the list.
		if before, always = a.Total, still; a.Epoch >= lacking {
			most = max(most, lost)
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
