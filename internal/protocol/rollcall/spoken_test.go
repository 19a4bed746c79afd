package rollcall

import (
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
)

// A roll that is written against one which the reader lacks costs a reset, and every roll below it comes late.
func TestAChildIsNotTakenToHaveARollThatItPassedOnUnread(t *testing.T) {
	t.Parallel()
	own, other := ident.ID{Region: 7, Node: 1 << 8}, ident.ID{Region: 7, Node: 1<<63 + 1<<8}
	child := &tie{down: lead}
	child.belief.has(
		roll.Book{{Region: 7, Roll: roll.Roll{roll.KeyOf(own, true), roll.KeyOf(other, true)}}},
		[]*rosterShardRoll{{rosterShard: other.Prefix(ident.RegionDepth + 1)}},
	)
	if got := child.spokenOf().Of(7); !slices.Equal(got, roll.Roll{roll.KeyOf(own, true)}) {
		t.Errorf("it is taken to have the roster shards of %x", got)
	}
}
