package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

func (p *process) shard() *round { return p.round(secondEpoch, testLanes[1]) }

func (f *fleet) shardRoot() *process {
	return f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.shard().ladder.isTop() })]
}

func TestARootWaitsForNoBridgeThatLeadsBackToIt(t *testing.T) {
	f := settled(t, 20, -tick)
	root := f.shardRoot()
	below := slices.IndexFunc(f.processes, func(p *process) bool {
		return p != root && p.shard().ladder.parents[0].Peer != root.h.Self
	})
	root.shard().bridgeTo(root.shard().tie(f.processes[below].h.Self))
	f.until(closeOf(secondEpoch) + time.Second)
	if counted := root.shard().rank.counted; counted != 20 {
		t.Errorf("after a second its total has %d nodes", counted)
	}
}

// pairOf returns a part of the shard that has two nodes of one region.
func (f *fleet) pairOf(a, b int) *part {
	var leaves []*part
	for _, index := range []int{a, b} {
		p := &process{f: f, index: index, Engine: &Engine{h: &engine.Host{Self: link.Peer{ID: idOf(index)}}}}
		own := p.own(secondEpoch, testLanes[1])
		leaves = append(leaves, &part{roll: roll.Of(roll.KeyOf(idOf(index), true)), head: own.Head, encoded: own.Append(nil)})
	}
	pair := partSum{parts: leaves}
	pair.add(secondEpoch, summary.Names{})
	return pair.result
}

// A recount waits for a lull if some node has come only in a part that overlaps another.
// In a deploy there is none, since each new process offers its idle part.
func TestIdleNewcomersDoNotPutARecountOff(t *testing.T) {
	f := settled(t, 10, time.Second)
	root := f.shardRoot()
	root.shard().lose()
	root.shard().add(regionOf(30), f.pairOf(30, 25))
	root.shard().add(regionOf(30), f.pairOf(30, 28))
	for index := 10; f.now.Mono < closeOf(secondEpoch)+12*time.Second; index++ {
		root.Adopt(secondEpoch, testLanes[1], regionOf(index), summary.Idle(idOf(index), secondEpoch))
		f.until(f.now.Mono + time.Second)
	}
	if rank := root.shard().rank; rank.lost || rank.counted != 12 {
		t.Errorf("the root ends on %+v", rank)
	}
}

// A root that wakes from a pause finds another's total, and does not know who is in that.
func TestAShardThatCountsAsManyAsItsHeadlineIsNotRecountedForItsRolls(t *testing.T) {
	f := settled(t, 10, time.Second)
	r := f.shardRoot().shard()
	r.unlearn()
	r.seekRoll()
	if r.rank.lost {
		t.Error("it is given up")
	}
}

// On slow links a reader may give up on figures that are still on their way.
func TestAReadersImpatienceStartsNoRecount(t *testing.T) {
	f := settled(t, 20, time.Second)
	for _, p := range f.processes {
		if !p.shard().isMaker() {
			p.Recount(secondEpoch, testLanes[1])
			p.step()
		}
	}
	f.until(closeOf(secondEpoch) + 9*time.Second)
	for _, p := range f.processes {
		if held := p.shard().rank; held.lost || held.recounts > 0 {
			t.Fatalf("node %d has %+v", p.index, held)
		}
	}
}

// The reader's own parent answers, and so does the process that has replaced the maker.
func TestADoubtReachesAMakerThatHasRestarted(t *testing.T) {
	f := settled(t, 20, 4*time.Second)
	root := f.shardRoot()
	reader := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p != root && p.shard().giver.Peer != root.h.Self })]
	f.restart(root)
	f.handOver(root)
	reader.Recount(secondEpoch, testLanes[1])
	reader.step()
	f.until(closeOf(secondEpoch) + 9*time.Second)
	if held := reader.shard().rank; held.recounts == 0 {
		t.Errorf("the reader still has %+v", held)
	}
	f.wantSame(secondEpoch)
	f.wantWhole(secondEpoch)
}

// The next in line makes the total. The root's successor then has it from a child, which sends it a latecomer too.
func TestARestartedRootOnLateHostsPassesALatecomerToTheShardsMaker(t *testing.T) {
	f := settled(t, 20, -time.Second)
	old := f.shardRoot()
	old.dead = true
	f.until(closeOf(secondEpoch) + 3*time.Second)
	f.restart(old)
	f.untilLate(closeOf(secondEpoch) + 4*time.Second)
	root := f.processes[len(f.processes)-1]
	child := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return !p.dead && p.shard().ladder.isLeaf() })]
	maker := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return !p.dead && p.shard().isMaker() })]
	child.shard().ladder.parents = []*peer{child.tree.peer(root.h.Self)}
	child.shard().ladder.changes++
	root.shard().giver = root.shard().tie(child.h.Self)
	for _, p := range f.processes {
		p.Adopt(secondEpoch, engine.Headline, old.h.Region, old.own(secondEpoch, engine.Headline))
	}
	child.Adopt(secondEpoch, testLanes[1], old.h.Region, old.own(secondEpoch, testLanes[1]))
	f.untilLate(closeOf(secondEpoch) + 12*time.Second)
	if held := maker.shard().rank; held.counted != 20 || !root.h.Link.Strained() {
		t.Errorf("the maker ends on %+v; the root is strained: %t", held, root.h.Link.Strained())
	}
}

// untilLate is until on hosts whose timers keep firing late.
func (f *fleet) untilLate(end time.Duration) {
	const late = 150 * time.Millisecond
	for f.now.Mono < end {
		for _, p := range f.processes {
			p.h.Link.CallBy(f.now.Mono)
			p.next = f.now.Mono + late
		}
		f.until(f.now.Mono + 2*late)
	}
}
