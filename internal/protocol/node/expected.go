package node

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/ledger"
)

// A total expects what its maker's ledger did, and the maker may have been deaf, or have come back with an old disk.
// So an answer expects the more of that and of what this node's ledger does, in each region.

// firstVerify is the gap after which a node that still expects more than a total compares ledgers again. Each later gap is twice the last.
const firstVerify = 500 * time.Millisecond

// The ledger is told who has vanished, and who sits out, settledPercent of an epoch after the close. That is after the last call, and
// leaves time for a rise to reach the next total's maker. A peer's clock may be ahead, so such a rise can come from settlingPercent on.
const settlingPercent, settledPercent = 58, 65

// verifying is the progress of finding out whether this node has missed a fall, which also tells others of the nodes that they lack.
type verifying struct{ at, gap time.Duration }

// ledgerState changes whenever the ledger's counts may have.
type ledgerState struct {
	digest uint32
	closed int64
}

// mustered is what the ledger was last told of a draft's nodes.
type mustered struct {
	total   uint64
	keys    int
	settled bool
	// news counts the ledgers that the node had been sent.
	news int
}

// muster tells the ledger who is in a draft's total, and returns when it next will unless that changes.
func (n *Node) muster(d *draft) time.Duration {
	lister, ok := n.engine.(engine.Lister)
	if !ok {
		return clock.Never
	}
	settlesAt := n.now.MonoAt(n.epochs.Close(d.latest.Epoch) + n.cfg.Epoch*settledPercent/100)
	keys := lister.Roll(d.latest.Epoch)
	m := mustered{d.latest.Digest, len(keys), n.now.Mono >= settlesAt, n.ledger.Received()}
	d.early = d.early || !n.isSettling(d.latest.Epoch) && n.ledger.IsMajority(d.latest)
	switch {
	case m == d.mustered:
	case m.settled:
		n.ledger.KeepPlaces(d.latest, keys)
	default:
		n.ledger.Foresee(d.latest, keys)
	}
	d.mustered = m
	if m.settled {
		return clock.Never
	}
	return settlesAt
}

// isSettling reports whether the ledger may have gained nodes that an epoch does not expect: those that sat it out, or came later.
func (n *Node) isSettling(epoch int64) bool {
	return n.now.Wall >= n.epochs.Close(epoch)+n.cfg.Epoch*settlingPercent/100
}

// known returns the nodes that each region is known to have had in the epoch of a total.
func (n *Node) known(t *total.Total) []total.Region {
	known := n.ledgered(t)
	if d := n.answers.draft(t.Epoch); d != nil && d.owed.expected {
		return highest(append(known, n.unconfirmed(d)...))
	}
	return known
}

// ledgered is known by the ledger alone.
func (n *Node) ledgered(t *total.Total) []total.Region {
	if !n.isSettling(t.Epoch) {
		return n.ledger.Regions()
	}
	// The ledger has moved on, and may have gained nodes that came later.
	known, rows, next := n.ledger.RegionsIn(t.Epoch), t.Regions(), []total.Region(nil)
	if d := n.answers.draft(t.Epoch + 1); d != nil {
		next = d.latest.Regions()
	}
	d := n.answers.draft(t.Epoch)
	for i, k := range known {
		row, after := total.RowIn(rows, k.Name), total.RowIn(next, k.Name)
		// A node that was away cannot tell whom a rise was for, so the starts that the epoch counts come first.
		withStarts := min(k.Expected, row.Expected-row.Clones+row.Starting)
		if d != nil && d.early {
			// Its flight has the count from before any node went, and the ledger may have those and their successors too.
			withStarts = min(withStarts, n.ledger.Expected(k.Name))
		}
		known[i].Expected = max(k.Expected-row.Idle-after.Idle-after.Starting, withStarts)
	}
	if f := n.calendar.flight(t.Epoch); f != nil {
		known = append(known, ledger.RegionsOf(f.sizes)...)
	}
	return highest(known)
}

// highest returns the row of each region that expects the most, if that is any.
func highest(known []total.Region) []total.Region {
	slices.SortFunc(known, func(a, b total.Region) int { return cmp.Or(a.Compare(b), b.Expected-a.Expected) })
	known = slices.CompactFunc(known, func(a, b total.Region) bool { return a.Name == b.Name })
	return slices.DeleteFunc(known, func(k total.Region) bool { return k.Expected <= 0 })
}

// catchUpWith compares ledgers if a total's maker expects nodes that this one has never seen. It may make the next total.
func (n *Node) catchUpWith(t *total.Total) {
	more := func(r total.Region) bool { return r.Expected-r.Clones > max(n.ledger.Expected(r.Name), r.Present()) }
	if t.Epoch >= n.calendar.open-1 && slices.ContainsFunc(t.Regions(), more) {
		n.ledger.Verify()
		n.ledger.TellOfLeaves(t)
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
		f.sizes = n.sizesFor(f)
	}
	for _, d := range n.answers.open {
		if d.shown == nil {
			n.consider(d)
		} else {
			n.judgeAgain(d)
		}
	}
}

// judgeAgain shows a draft's answer anew if the node has come to expect other nodes, or to doubt it.
func (n *Node) judgeAgain(d *draft) {
	if c := n.caveats(d.shown); !slices.Equal(c.Least, d.caveats.Least) || c.Doubt != "" && d.caveats.Doubt == "" {
		n.show(d, d.shown)
	}
}

// sizesFor returns the ledger's counts for the last epoch to have closed. Once that is settling, they do not rise for nodes that sat it out.
func (n *Node) sizesFor(f *flight) []ledger.Sized {
	if !n.isSettling(f.epoch) {
		return n.ledger.Sizes()
	}
	var rows []total.Region
	if d := n.answers.draft(f.epoch); d != nil {
		rows = d.latest.Regions()
	}
	sizes := slices.Clone(f.sizes)
	for i, s := range sizes {
		expected := n.ledger.Expected(s.Name)
		sizes[i].Nodes = min(s.Nodes, expected)
		if at, found := slices.BinarySearchFunc(rows, total.Region{Name: s.Name}, total.Region.Compare); found {
			sizes[i].Nodes = max(sizes[i].Nodes, expected-rows[at].Idle)
		}
	}
	return sizes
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
