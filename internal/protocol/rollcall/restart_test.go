package rollcall

import (
	"slices"
	"testing"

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
