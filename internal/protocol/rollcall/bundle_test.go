package rollcall

import (
	"fmt"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// abridgedRound returns a round of a lone node that holds an abridged total of 100 regions, each of which has one node.
func abridgedRound(t *testing.T) (r *round, rolls roll.Book) {
	f := newFleet(t, 1, 1)
	f.until(closeOf(firstEpoch) - engine.Lead/2)
	census, heard := []total.Count{{Name: total.Rest}}, []total.Region(nil)
	for i := range 100 {
		heard = append(heard, total.Region{Name: fmt.Sprintf("site%03d", i), Counted: 1})
		census = append(census, total.Count{Name: heard[i].Name, Expected: 1})
		rolls.Set(ident.RegionOf(heard[i].Name), roll.Of(2))
	}
	sent := total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: firstEpoch, Counted: 100}}, heard, census).Abridge()
	r = f.processes[0].round(firstEpoch, engine.Headline)
	r.total = (&version{total: sent, names: namesIn(sent)}).finish()
	r.rank = r.total.rank()
	return r, rolls
}

// tellFromRoot has a root that knows all rolls give its total to a round that has it already, and returns the length of what it says beside that.
func tellFromRoot(t *testing.T, to *round, offered roll.Book, bundles []roll.Book, meet func(*tie)) int {
	t.Helper()
	root, rolls := abridgedRound(t)
	root.learn(rolls)
	root.total.names.all = true
	for _, page := range rolls {
		root.total.names.byRegion[page.Region] = page.Roll.Name()
	}
	peer := root.tie(link.Peer{ID: idOf(1)})
	peer.offered = offered
	for _, sent := range bundles {
		peer.bundles = append(peer.bundles, root.keepBundle(sent))
	}
	meet(peer)
	n, _ := root.newsFor(peer, true)
	body := n.append(nil, root.writerFor(peer))
	if err := to.takeNews(to.tie(link.Peer{ID: idOf(2)}), header{rank: to.rank}, wire.NewReader(body)); err != nil {
		t.Fatal(err)
	}
	return len(body) - len(n.whole)
}

func TestAnOfferIsConfirmedInAFewBytesAndWhatDiffersIsSpeltOut(t *testing.T) {
	carrier, rolls := abridgedRound(t)
	sent := slices.Clone(rolls[:50])
	sent[7].Roll = roll.Of(2, 4) // The total lacks one of these.
	carrier.keepBundle(sent)
	if size := tellFromRoot(t, carrier, sent, []roll.Book{sent}, func(t *tie) { t.down = lead }); size > 100 {
		t.Errorf("the news of 50 regions takes %d bytes", size)
	}
	for _, page := range rolls[:50] {
		if p := carrier.bag.pile(page.Region); !slices.Equal(p.in, page.Roll) || !carrier.knows(p) {
			t.Errorf("the carrier takes %v to be in the total, and knows that roll to be whole: %v", p.in, carrier.knows(p))
		}
	}
}

func TestADeputyThatLacksAnOfferTakesNoRollForEmpty(t *testing.T) {
	for _, lacksOne := range []bool{true, false} {
		deputy, rolls := abridgedRound(t)
		if deputy.keepBundle(rolls[:50]); !lacksOne {
			deputy.keepBundle(rolls[50:])
		}
		tellFromRoot(t, deputy, nil, []roll.Book{rolls[:50], rolls[50:]}, func(t *tie) { t.down, t.familiar = mate, true })
		for _, page := range rolls {
			if deputy.total.admits(deputy.bag.pile(page.Region), page.Roll) {
				t.Fatalf("lacking one: %v. The deputy would add a node that the total has", lacksOne)
			}
		}
		if admits := deputy.total.admits(deputy.bag.pile(ident.RegionOf("late")), roll.Of(2)); admits == lacksOne {
			t.Errorf("lacking one: %v. The deputy would add a late region: %v", lacksOne, admits)
		}
	}
}

func TestACarrierThatHasLostItsOfferAsksForAllAgain(t *testing.T) {
	carrier, rolls := abridgedRound(t)
	tellFromRoot(t, carrier, rolls[:50], []roll.Book{rolls[:50]}, func(t *tie) { t.down = lead })
	if root := carrier.ties[len(carrier.ties)-1]; root.asks&flagReset == 0 {
		t.Error("it asks for no reset")
	}
}
