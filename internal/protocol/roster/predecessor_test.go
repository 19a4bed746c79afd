package roster

import (
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A stop would leave that doubt to the next process, whose feeders then wait for two minutes.
func TestMissedTotalsCastNoDoubtOnWhatRanBeforeTheProcess(t *testing.T) {
	g, _ := newPair()
	settle := func(epoch int64, nodes int) {
		row := total.Region{Name: "fra", Counted: nodes, Expected: nodes}
		made := total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: epoch, Counted: nodes}}, []total.Region{row}, []total.Count{{Name: "fra", Expected: nodes}})
		g.Raise(made)
		g.Advance(epoch+1, made)
	}
	g.see(rigEpoch, keysOf(500))
	g.home.rolled = rigEpoch
	g.now.Mono += foundWithin
	settle(rigEpoch, 500)
	settle(rigEpoch+1, 500) // without its roll
	if _, sure := g.Predecessor(); !sure || !g.home.behind {
		t.Errorf("after a missed roll it is sure: %v, and behind: %v", sure, g.home.behind)
	}
	settle(rigEpoch+2, 900)
	if _, sure := g.Predecessor(); sure {
		t.Error("it is sure, though it has met nodes whose names it lacks")
	}
}
