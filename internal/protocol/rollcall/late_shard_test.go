package rollcall

import (
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
)

// Each node in turn has its totals, and word that it is too late, before it closes its shard. A revision for it might not reach every reader.
// To have passed on other nodes' parts does not put it in the headline, and so must not put it in the shard.
func TestAVeryLateNodeRevisesAShardOnlyIfItsOwnReadingsLeftForTheHeadline(t *testing.T) {
	const nodes, all = 10, 1<<10 - 1
	carriers := 0
	for index := range nodes {
		for _, isInHeadline := range []bool{false, true} {
			f := newFleet(t, 1, nodes)
			p := f.processes[index]
			f.until(closeOf(secondEpoch))
			if p.headline().ladder.isTop() || p.shard().ladder.isTop() {
				continue // A root offers nothing.
			}
			p.closed = secondEpoch // The test closes its lanes.
			want := uint32(all &^ (1 << index))
			if isInHeadline {
				want = all
				p.Close(secondEpoch, p.own(secondEpoch, engine.Headline))
			}
			f.until(closeOf(secondEpoch) + 4*time.Second)
			if !isInHeadline && p.headline().offering.count > 0 {
				carriers++
			}
			p.headline().withhold()
			p.shard().withhold()
			p.closeLanes(secondEpoch)
			f.until(closeOf(secondEpoch) + 9*time.Second)
			for _, lane := range testLanes {
				if got := f.root().answers[answerKey{secondEpoch, lane}]; got != want {
					t.Errorf("with #%d late, lane %d counts %010b, want %010b", index, lane, got, want)
				}
			}
		}
	}
	if carriers == 0 {
		t.Error("no late node passed on another's part")
	}
}
