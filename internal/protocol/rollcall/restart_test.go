package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// The root acknowledges an offer, and ends before it has said anything. Its successor does not ask for the parts again,
// since the first message that it hears was written before that acknowledgement.
func TestPartsAreOfferedAgainToTheSuccessorOfAParentThatOnlyAcknowledgedThem(t *testing.T) {
	f := settled(t, 2, -ms)
	root := f.root()
	child := f.processes[1-slices.Index(f.processes, root)]
	offers := 0
	f.meddle = func(m message) error {
		if m.to == root && m.kind == link.KindOffer {
			offers++
		}
		return nil
	}
	f.until(closeOf(secondEpoch) + 100*ms)
	before, successor := offers, link.Sender{Peer: root.h.Self, Boot: root.h.Boot + 1, Sent: f.now.Wall}
	if err := child.Handle(successor, link.KindState, append(headerOf(1, 0, rank{}), news{}.append(nil, nil)...)); err != nil {
		t.Fatal(err)
	}
	child.step()
	if f.until(f.now.Mono + 100*ms); before == 0 || offers == before {
		t.Errorf("the root got %d offers, and its successor %d", before, offers-before)
	}
}

// The shard's figures may go with the process, and its outline would keep the new ones from counting afresh.
func TestANodeThatIsStoppingGivesANewProcessNoOldOutline(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		f := settled(t, 2, 3*time.Second)
		maker := f.shardRoot()
		other := 1 - maker.index
		maker.Abdicate(stopping)
		outlines := 0
		f.meddle = func(m message) error {
			if h := readHeader(wire.NewReader(m.body)); m.from.Peer == maker.h.Self && m.kind == link.KindTotal && h.lane != engine.Headline {
				outlines++
			}
			return m.deliver()
		}
		f.restart(f.processes[other])
		if f.until(f.now.Mono + time.Second); outlines > 0 == stopping {
			t.Errorf("stopping: %v; it gave %d outlines", stopping, outlines)
		}
	}
}
