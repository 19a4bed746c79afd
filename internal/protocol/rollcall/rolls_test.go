package rollcall

import (
	"errors"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
)

func wholeRolls(b []byte, _ uint32, nodes roll.Roll) []byte { return nodes.Append(b, roll.Bases{}) }

func TestARollIsReadAgainstTheOfferThatItWasWrittenAgainst(t *testing.T) {
	f := settled(t, 3, time.Second)
	parent, child, other := f.processes[0].headline(), f.processes[1].headline(), f.processes[2].headline()
	earlier, later := &part{roll: roll.Of(10, 20, 40, 50, 60, 70)}, &part{roll: roll.Of(10, 20, 30, 40, 50, 60, 70)}
	child.bag.add("gru", earlier)
	child.bag.add("gru", later)
	other.bag.add("gru", later)
	tie, region := parent.tie(outsider.Peer), ident.RegionOf("gru")
	tie.share([]offered{{"gru", earlier}}, true)
	written := append(appendBook(nil, roll.Book{{Region: region, Roll: earlier.roll}}, parent.writerFor(tie)), 99)

	in := wire.NewReader(written)
	got, err := readBook(in, child.readRoll)
	if err != nil || !slices.Equal(got.Of(region), earlier.roll) || in.Byte() != 99 {
		t.Errorf("it read %v: %v", got, err)
	}
	if _, err = readBook(wire.NewReader(written), other.readRoll); !errors.Is(err, roll.ErrBase) {
		t.Errorf("without that offer: %v", err)
	}
}

func TestNodesThatAreAskedForApartAreAddedToNoOthers(t *testing.T) {
	r := settled(t, 3, time.Second).root().headline()
	var p *pile
	for _, nodes := range []roll.Roll{{2, 4}, {6, 8}, {2, 4, 6, 8, 10}, {10}, {12, 14}, {16}} {
		p = r.bag.add("gru", &part{roll: nodes})
	}
	tie := r.tie(outsider.Peer)
	tie.detour = true
	tie.belief.holds.Add(p.region, roll.Of(2, 4, 6, 8, 10))
	r.takeWanted(tie, roll.Book{{Region: p.region, Roll: roll.Of(2, 4, 6, 8)}})
	asked, others, left := r.batches(tie, p, nil)
	if !slices.Equal(rollOf(asked), roll.Of(2, 4, 6, 8)) || !slices.Equal(rollOf(others), roll.Of(12, 14, 16)) || len(left) > 0 {
		t.Errorf("the batches are %v and %v, and leave %v", rollOf(asked), rollOf(others), left)
	}
}

func TestARequestThatIsMadeAgainLeavesOutTheNodesThatHaveComeSince(t *testing.T) {
	book := func(keys ...roll.Key) roll.Book { return roll.Book{{Region: 7, Roll: keys}} }
	peer := &tie{asked: book(4, 8), wanted: book(8)}
	peer.askAgain(&sentNews{wanted: book(2, 4, 6)})
	if got := peer.wanted.Of(7); !slices.Equal(got, roll.Of(4, 8)) {
		t.Errorf("it asks for %v", got)
	}
}
