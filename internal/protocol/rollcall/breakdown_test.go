package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

func TestARegionThatCameInTwoPartsIsLeftToTheirSource(t *testing.T) {
	f := settled(t, 5, -time.Second)
	root := f.root()
	var last engine.Breakdown
	root.h.Rooted = func(b engine.Breakdown) {
		if b.Lane == engine.Headline && b.Epoch == secondEpoch {
			last = b
		}
	}
	var parts []offered
	for _, name := range []string{"a", "b"} {
		id := ident.Of("gru", name)
		own := (&process{f: f, Engine: &Engine{h: &engine.Host{Self: link.Peer{ID: id}}}}).own(secondEpoch, engine.Headline)
		parts = append(parts, offered{"gru", &part{roll: roll.Of(roll.KeyOf(id, true)), encoded: own.Append(nil)}})
	}
	f.garbled = true // the two have no bits of their own
	_ = root.hear(link.KindOffer, appendOffer(headerOf(1, 0, rank{}), parts, wholeRolls))
	f.until(closeOf(secondEpoch) + 2*time.Second)
	theirs := slices.DeleteFunc(last.Sources, func(p link.Peer) bool { return p != outsider.Peer })
	if len(theirs) != 2 {
		t.Errorf("%d of %d shares are left to it", len(theirs), len(last.Shares))
	}
}
