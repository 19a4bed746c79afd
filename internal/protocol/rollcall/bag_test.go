package rollcall

import (
	"slices"
	"testing"

	"peerstat/internal/figures/roll"
)

func TestARootFindsACoverThatItsLargestPartHides(t *testing.T) {
	var b bag
	for _, nodes := range []roll.Roll{{2, 4, 6}, {2, 4}, {6, 8}} {
		b.add("fra", &part{roll: nodes})
	}
	p := b.piles[0]
	if parts, left := p.fullestCover(p.held); len(left) > 0 || len(parts) != 2 || !slices.Equal(rollOf(parts), p.held) {
		t.Errorf("%d parts have %v, and leave %v", len(parts), rollOf(parts), left)
	}
}
