package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// slowTree plays an epoch before which all links break but those of a tree, which turn 250 ms slower. Its halves meet at two seeds.
func slowTree(t *testing.T, seed uint64) {
	const nodes = 21
	below := map[int][]int{0: {1, 2, 16, 19}, 1: {13, 17, 18, 20}, 18: {12, 15}, 2: {4, 7, 9, 10, 11, 14}, 9: {3, 6}, 11: {5, 8}}
	st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 2}, 7, 7, 7)}
	during := st.span(-3*time.Second, time.Hour)
	for m := range nodes {
		st.Nodes[m].Region, st.Nodes[m].Place = m%3, m%3
		apart := slices.DeleteFunc(span(0, nodes), func(other int) bool {
			return other == m || slices.Contains(below[m], other) || slices.Contains(below[other], m)
		})
		st.impair(scenario.LinkFault{During: during, From: scenario.Nodes(m), To: scenario.Nodes(apart...), Loss: 1})
	}
	st.impair(scenario.LinkFault{During: during, From: scenario.Everyone(), To: scenario.Everyone(), Delay: 250 * ms})
	play(t, st.Scenario)
}

func TestBothHalvesOfASlowTreeAreCounted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const firstShort = 5005 // Few fleets end short, so the search begins at one that does.
	known.Bug(t, "Two halves that share one slow link can meet too late", `promise 3.* omits`, untilOneFails(300, func(t *testing.T, seed uint64) {
		slowTree(t, firstShort+seed)
	}))
}
