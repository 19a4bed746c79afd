package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

// sayGoodbye ends a process, and tells those that depend on it.
func (p *process) sayGoodbye() {
	p.Retire()
	dependants := p.Dependants()
	p.dead = true
	for _, other := range p.f.processes {
		if !other.dead && slices.Contains(dependants, other.h.Self) {
			other.Retired(link.Sender{Peer: p.h.Self, Boot: p.h.Boot})
			other.step()
		}
	}
}

func TestAShardWhoseMakerSaysGoodbyeIsNotCountedAfresh(t *testing.T) {
	f := settled(t, 10, time.Second)
	maker := f.shardRoot()
	made := maker.shard().rank
	maker.sayGoodbye()
	f.until(closeOf(secondEpoch) + 9*time.Second)
	for _, p := range f.processes {
		if held := p.shard().rank; held != made {
			t.Errorf("node %d has %+v in place of %+v", p.index, held, made)
		}
	}
}

func TestAPeerThatSaidGoodbyeIsNoParentUntilAnotherProcessAnswers(t *testing.T) {
	f := settled(t, 10, time.Second)
	root := f.root()
	child := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return slices.Contains(root.Dependants(), p.h.Self) })]
	child.Retired(link.Sender{Peer: root.h.Self, Boot: root.h.Boot})
	f.until(closeOf(secondEpoch+1) - time.Second)
	if health := child.tree.health(child.tree.peer(root.h.Self)); health != silent {
		t.Errorf("while it lingers its health is %d", health)
	}
	f.restart(root)
	f.until(closeOf(secondEpoch+2) - time.Second)
	if health := child.tree.health(child.tree.peer(root.h.Self)); health != live {
		t.Errorf("after its restart its health is %d", health)
	}
}

func TestALayerThatIsStillBeingAddedUpAtAStopIsLeftToTheNextRoot(t *testing.T) {
	f := settled(t, 6, -time.Second)
	f.ballast = offloadAbove / 100
	root := f.shardRoot()
	root.h.Offload = func(job, done func()) {
		root.Retire()
		root.offload(job, done)
	}
	f.until(closeOf(secondEpoch) + 700*ms)
	if !root.retiring || root.shard().isMaker() {
		t.Fatalf("stopping: %v; it has made %+v", root.retiring, root.shard().rank)
	}
	root.sayGoodbye()
	f.until(closeOf(secondEpoch) + 5*time.Second)
	f.wantWhole(secondEpoch)
}

func TestOnlyALeafMayGoBeforeTheTotal(t *testing.T) {
	f := settled(t, 20, tick)
	var parents []link.Peer
	for _, p := range f.processes {
		for _, r := range p.rounds {
			for _, parent := range r.ladder.parents {
				parents = append(parents, parent.Peer)
			}
		}
	}
	free := 0
	for _, p := range f.processes {
		switch {
		case p.Retire():
			t.Errorf("node %d is relieved with no total", p.index)
		case p.Carries():
		case slices.Contains(parents, p.h.Self):
			t.Errorf("node %d has children, and carries nothing", p.index)
		default:
			free++
		}
	}
	if free == 0 {
		t.Error("every node must wait")
	}
}
