package rollcall

import (
	"slices"
	"testing"
	"time"
)

func TestAShardThatKnowsOfNoBetterNodeTakesItsMakerForACandidate(t *testing.T) {
	f := settled(t, 10, time.Second)
	root := f.shardRoot()
	r := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p != root })].shard()
	r.ladder.choice, r.tree.hints = choice{}, nil
	r.seekParent()
	if !slices.Contains(r.tree.hints, root.h.Self) {
		t.Errorf("its hints are %v", r.tree.hints)
	}
}

func TestAShardWhoseCandidatesWereAllSilentTriesThemAgain(t *testing.T) {
	f := settled(t, 10, time.Second)
	root := f.shardRoot()
	r := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p != root })].shard()
	best := r.tree.peer(root.h.Self)
	best.End(root.h.Boot)
	best.probe = nil
	r.ladder.choice = choice{passed: []candidate{{Peer: root.h.Self}}}
	r.seekParent()
	if best.probe == nil {
		t.Error("the best was not probed")
	}
}
