package node

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// A total lacks the places of the newcomers that it is the first to count beside silent nodes. Their region adds those a moment later.
// A node that loses touch in that moment cannot tell them from silent nodes that are back, so it expects a place for each.
const (
	// A node that has heard of no such rise asks that region, and then others, every owedAskGap. Many of its contacts may
	// have crashed, so it asks twice as many each time. It expects the places once owedAsks such turns have gone unanswered.
	owedAskGap, owedAsks = 500 * time.Millisecond, 4
	// A region could not reply to all of a fleet of over maxAskers. There only the next epoch's total shows that a node is in touch.
	maxAskers = 256
	// With epochs under minOwedEpoch, a node that is in touch may have neither sign by the deadline.
	minOwedEpoch = 4 * time.Second
)

// owed is what the regions of a majority's total have if all its starts add a node or cancel a stop.
type owed struct {
	regions []total.Region
	// from is when they are expected, unless the node proves to be in touch.
	from, askAt time.Duration
	expected    bool
	// asks are by region.
	asks map[string][]*link.Transfer
}

// noteStaying gives the epoch that has just closed the counts that its starts add to. They lack the nodes that sat the last one out.
func (n *Node) noteStaying(closed int64, previous *total.Total) {
	before, f := n.calendar.flight(closed-1), n.calendar.flight(closed)
	if before == nil || f == nil || n.cfg.Epoch < minOwedEpoch {
		return
	}
	if previous == nil || !n.isSureMajority(previous) {
		return // The starts in a minority's total are reported again.
	}
	rows, old := previous.Regions(), previous.Counted
	for _, row := range rows {
		old -= row.Starting
	}
	if !total.Majority(old, previous.Expected) {
		return // In a fleet that is starting, any node may report its start twice.
	}
	for _, s := range before.sizes {
		if row := total.RowIn(rows, s.Name); row.Idle+row.Starting >= s.Nodes {
			s.Nodes = min(s.Nodes, row.Counted) // The idle nodes have raised the count.
		}
		s.Nodes -= n.ledger.Expected(s.Name) - n.ledger.Staying(s.Name, closed)
		f.staying = append(f.staying, s)
	}
}

// noteOwed takes a draft's latest total.
func (n *Node) noteOwed(d *draft) {
	t, o, f := d.latest, &d.owed, n.calendar.flight(d.latest.Epoch)
	if f == nil || t.Epoch != n.calendar.open-1 || !n.isSureMajority(t) {
		return
	}
	var regions []total.Region
	rows := t.Regions()
	for _, s := range f.staying {
		row, expected := total.RowIn(rows, s.Name), n.ledger.Expected(s.Name)
		stopped := n.ledger.StoppedIn(s.Name, t.Epoch)
		if nodes := s.Nodes + row.Starting + stopped; row.Starting > 0 && nodes > max(expected, row.Expected-row.Clones) {
			regions = append(regions, total.Region{Name: s.Name, Expected: nodes})
		}
	}
	if slices.Equal(regions, o.regions) {
		return
	}
	*o = owed{regions: regions, from: n.now.MonoAt(n.epochs.Deadline(t.Epoch)) - n.cfg.Epoch/20, askAt: clock.Never}
	if t.Expected <= maxAskers {
		o.from, o.askAt = min(o.from, n.now.Mono+owedAskGap*(owedAsks+1)), n.now.Mono+owedAskGap
	}
}

// unconfirmed returns the owed regions whose places the node may have missed.
func (n *Node) unconfirmed(d *draft) []total.Region {
	if next := n.answers.draft(d.latest.Epoch + 1); len(d.owed.regions) == 0 || next != nil && n.ledger.IsMajority(next.latest) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.owed.regions), func(r total.Region) bool {
		return slices.ContainsFunc(d.owed.asks[r.Name], (*link.Transfer).Acked)
	})
}

// stepOwed asks the owed regions, has the answer judged again when their places come or go, and returns when it next will.
func (n *Node) stepOwed(d *draft) time.Duration {
	o := &d.owed
	open := n.unconfirmed(d)
	if expected := len(open) > 0 && n.now.Mono >= o.from; expected != o.expected {
		o.expected, n.answers.reviewed = expected, ledgerState{}
	}
	if len(open) == 0 || n.now.Mono >= o.from {
		return clock.Never
	}
	if n.now.Mono >= o.askAt {
		o.askAt = n.now.Mono + owedAskGap
		for _, r := range open {
			if n.ledger.Expected(r.Name) >= r.Expected || n.link.Strained() && len(o.asks[r.Name]) > 0 {
				continue
			}
			if o.asks == nil {
				o.asks = map[string][]*link.Transfer{}
			}
			asked := len(o.asks[r.Name])
			for range asked + 1 {
				o.asks[r.Name] = append(o.asks[r.Name], n.ledger.CompareWith(r.Name, asked > 0))
			}
		}
	}
	return min(o.from, o.askAt)
}
