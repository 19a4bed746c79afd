package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// startWithASmallRosterShard returns the writers of one region whose roster is sharded, and the machines of a roster shard that has 70% of the mean.
// Among the 640 shards of 100,000 nodes, one as a rule has under 75%.
func startWithASmallRosterShard(t *testing.T) (w *writers, shard []int) {
	const nodes = 1040
	s, depth := inRegions(t, lossy, nodes), roster.ShardDepth(nodes)
	small := ident.Of(s.RegionName(nodes-1), s.Nodes[nodes-1].Name).Prefix(depth)
	for m := nodes - 1; m >= 0; m-- {
		for len(shard) == nodes>>depth*7/10 && small.Has(ident.Of(s.RegionName(m), s.Nodes[m].Name)) {
			s.Nodes[m].Name += "x"
		}
		if small.Has(ident.Of(s.RegionName(m), s.Nodes[m].Name)) {
			shard = append(shard, m)
		}
	}
	w = &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, NoContacts: true, Cores: 2}), map[int64]int{}}
	w.until(w.midway(1))
	return w, shard
}

func TestALargeRegionWithASmallRosterShardTurnsFinalUnlessANodeIsCutOff(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w, shard := startWithASmallRosterShard(t)
	calm := w.writeFor(2 * time.Minute)
	heal := w.Cut(scenario.Nodes(shard[0]))
	cut := w.writeFor(time.Minute)
	w.writeFor(2 * time.Minute)
	w.expectFinal(calm, 2*time.Minute, 0)
	if r, lacks := w.read(cut, time.Minute); r.Final || lacks == 0 || r.Window.Debts.Count() != 1 {
		t.Errorf("a node is cut off, and the minute lacks %d writes and waits for %+v (final: %v)", lacks, r.Window.Debts, r.Final)
	}
	heal()
	w.expectFinal(w.writeFor(2*time.Minute)-2*time.Minute, 4*time.Minute, 0)
}

// Where 2% of 100,000 nodes crash in each epoch, some always have several crashes in a row.
func TestANodeThatKeepsCrashingReopensNoOldMinute(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	w := startMidMinute(t, inRegions(t, lossy, 20, 20))
	const crashing = 7
	w.writeFor(3 * time.Minute)
	for range 9 {
		w.Kill(crashing)
		w.until(w.Now() + time.Second)
		w.Start(crashing, scenario.SameDisk)
		for range 4 {
			w.expectFinal(w.writeFor(w.s.Epoch)-2*time.Minute, time.Minute, 0)
		}
	}
}

// The nodes that add up other regions for the root have no parent or child in their own roster shard, so no rider comes from there.
func TestMinutesTurnFinalThoughTheTopOfALargeRegionHearsNoNeighbour(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := inRegions(t, lossy, append([]int{1100}, slices.Repeat([]int{3}, 39)...)...)
	w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, NoContacts: true, Cores: 2}), map[int64]int{}}
	w.until(w.midway(1))
	first := w.writeFor(2 * time.Minute)
	w.writeFor(time.Minute)
	w.expectFinal(first, 2*time.Minute, 0)
}
