package rollcall

import (
	"slices"
	"testing"
	"time"
)

// The nodes below a parent that has restarted have a whole shard, and so no reason to speak to it.
func TestARecountReachesTheNodesBelowAParentThatHasForgottenThem(t *testing.T) {
	parents := 0
	for i := range 20 {
		f := settled(t, 20, time.Second)
		root, parent := f.shardRoot(), f.processes[i]
		if parent == root || !slices.ContainsFunc(parent.shard().ties, (*tie).isChild) {
			continue
		}
		parents++
		reader := f.processes[slices.IndexFunc(f.processes, func(p *process) bool {
			return p != parent && p != root && p.shard().giver.Peer == root.h.Self
		})]
		f.restart(root)
		f.handOver(root)
		f.restart(parent)
		f.handOver(parent)
		reader.Recount(secondEpoch, testLanes[1])
		reader.step()
		f.until(closeOf(secondEpoch) + 9*time.Second)
		f.wantSame(secondEpoch)
		f.wantWhole(secondEpoch)
	}
	if parents == 0 {
		t.Fatal("the shard has no parent but its root")
	}
}

// All links but those of one hub break after the shard is whole, and then a reader gives it up.
func TestARecountReachesEverySpokeOfAStar(t *testing.T) {
	for hub := range 20 {
		f := settled(t, 20, time.Second)
		f.delays = func(from, to *process) []time.Duration {
			if from.index != hub && to.index != hub {
				return nil
			}
			return []time.Duration{tick}
		}
		reader := f.processes[(hub+7)%20]
		reader.shard().lose()
		reader.step()
		f.until(closeOf(secondEpoch) + 14*time.Second)
		f.wantSame(secondEpoch)
		f.wantWhole(secondEpoch)
	}
}

// wantSame demands that all live processes have one shard.
func (f *fleet) wantSame(epoch int64) {
	f.t.Helper()
	live := slices.DeleteFunc(slices.Clone(f.processes), func(p *process) bool { return p.dead })
	key := answerKey{epoch, testLanes[1]}
	for _, p := range live {
		if first := live[0]; p.answers[key] != first.answers[key] {
			f.t.Fatalf("node %d has nodes %b, and node %d has %b", first.index, first.answers[key], p.index, p.answers[key])
		}
	}
}

// A head holds parts of which it cannot learn that they are in the total. One node sits out, so that is not whole.
func TestAHeadlineThatHasEveryNodeIsNotGivenUpForItsRolls(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(f *fleet, p *process)
		lost  bool
	}{
		"a node sits out":  {(*fleet).restart, false},
		"a node is absent": {func(_ *fleet, p *process) { p.dead = true }, true},
	} {
		f := settled(t, 10, -2*time.Second)
		root := f.root()
		c.fault(f, f.processes[(root.index+1)%10])
		f.until(closeOf(secondEpoch) + 6*time.Second)
		r := root.headline()
		r.unlearn()
		r.seekRoll()
		if r.rank.lost != c.lost {
			t.Errorf("%s: it has %+v", name, r.rank)
		}
	}
}
