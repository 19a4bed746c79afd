package node

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/ledger"
)

// A total expects what its maker's ledger did, and the maker may have been deaf, or have come back with an old disk.
// So an answer expects the more of that and of what this node's ledger does, in each region.

// firstVerify is the gap after which a node that still expects more than a total compares ledgers again. Each later gap is twice the last.
const firstVerify = 500 * time.Millisecond

// verifying is the progress of finding out whether this node has missed a fall, which also tells others of the nodes that they lack.
type verifying struct{ at, gap time.Duration }

// ledgerState changes whenever the ledger's counts may have.
type ledgerState struct {
	digest uint32
	closed int64
}

// known returns the nodes that each region is known to have had in an epoch in flight.
func (n *Node) known(epoch int64) []total.Region {
	known := n.ledger.Regions()
	if epoch >= n.calendar.open-1 {
		return known
	}
	// The ledger has moved on to the next epoch. It may have gained newcomers, and lost nodes that this one still expects.
	var next []total.Region
	if d := n.answers.draft(epoch + 1); d != nil {
		next = d.latest.Regions()
	}
	for i, k := range known {
		if at, found := slices.BinarySearchFunc(next, k, total.Region.Compare); found {
			known[i].Expected -= next[at].Idle + next[at].Starting
		}
	}
	if f := n.calendar.flight(epoch); f != nil {
		known = append(known, ledger.RegionsOf(f.sizes)...)
	}
	slices.SortFunc(known, func(a, b total.Region) int { return cmp.Or(a.Compare(b), b.Expected-a.Expected) })
	known = slices.CompactFunc(known, func(a, b total.Region) bool { return a.Name == b.Name })
	return slices.DeleteFunc(known, func(k total.Region) bool { return k.Expected <= 0 })
}

// catchUpWith compares ledgers if a total's maker expects nodes that this one has never seen. It may make the next total.
func (n *Node) catchUpWith(t *total.Total) {
	more := func(r total.Region) bool { return r.Expected-r.Clones > max(n.ledger.Expected(r.Name), r.Present()) }
	if t.Epoch >= n.calendar.open-1 && slices.ContainsFunc(t.Regions(), more) {
		n.ledger.Verify()
	}
}

// review judges the open answers again once the ledger has changed, or a sign of other nodes has come.
func (n *Node) review() {
	state := ledgerState{n.ledger.Digest(), n.calendar.open - 1}
	if state == n.answers.reviewed {
		return
	}
	n.answers.reviewed = state
	if f := n.calendar.flight(state.closed); f != nil {
		f.sizes = n.ledger.Sizes()
	}
	for _, d := range n.answers.open {
		if d.shown == nil {
			n.consider(d)
		} else if c := n.caveats(d.shown); !slices.Equal(c.Least, d.caveats.Least) || c.Doubt != "" && d.caveats.Doubt == "" {
			n.show(d, d.shown)
		}
	}
}

// verify compares ledgers with contacts while a draft expects more than its total, and returns when it next will.
func (n *Node) verify(d *draft) time.Duration {
	v := &d.verifying
	if !d.disputed {
		return clock.Never
	}
	if n.now.Mono >= v.at {
		n.ledger.Verify()
		v.gap = max(2*v.gap, firstVerify)
		v.at = n.now.Mono + v.gap
	}
	return v.at
}
