package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
)

// A total expects what its maker knew, and the maker may have been deaf, or have come back with an old disk.
// So an answer expects the more of that and of this node's floors, in each region.

// firstVerify is the gap after which a node that still expects more than a total compares floors again. Each later gap is twice the last.
const firstVerify = 500 * time.Millisecond

// verifying is the progress of finding out whether this node has missed a fall.
type verifying struct{ at, gap time.Duration }

// least returns the regions that the node knows to have more nodes than a total expects.
func (n *Node) least(t *total.Total) []total.Region {
	var earlier []total.Region
	if d := n.answers.draft(t.Epoch); d != nil {
		earlier = rebased(d.caveats.Least, d.shown, t)
	}
	return n.members.Least(t, earlier)
}

// rebased returns what was expected beyond one total, for another of its epoch. A wide fleet's further nodes are added
// to the row for the rest, which stands for other regions in each total.
func rebased(least []total.Region, from, to *total.Total) []total.Region {
	if len(least) != 1 || least[0].Name != total.Rest {
		return least
	}
	more := from.Expecting(least).Expected - to.Expected
	if more <= 0 {
		return nil
	}
	rest := total.RowIn(to.AsMade().Regions(), total.Rest)
	return []total.Region{{Name: total.Rest, Expected: rest.Expected - rest.Clones + more}}
}

// review judges the open answers again once the floors have changed, or a sign of other nodes has come.
func (n *Node) review() {
	digest := uint64(n.members.Digest()) + 1
	if digest == n.answers.reviewed {
		return
	}
	n.answers.reviewed = digest
	for _, d := range n.answers.open {
		if d.shown == nil {
			n.consider(d)
		} else if c := n.caveats(d.shown); !slices.Equal(c.Least, d.caveats.Least) || c.Doubt != "" && d.caveats.Doubt == "" {
			n.show(d, d.shown)
		}
	}
}

// verify compares floors with contacts while a draft expects more than its total, and returns when it next will.
func (n *Node) verify(d *draft) time.Duration {
	v := &d.verifying
	if !d.disputed {
		return clock.Never
	}
	if n.now.Mono >= v.at {
		n.members.Verify()
		v.gap = max(2*v.gap, firstVerify)
		v.at = n.now.Mono + v.gap
	}
	return v.at
}
