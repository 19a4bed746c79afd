package node

import (
	"fmt"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

func (n *Node) newRecall() *recall.Service {
	return recall.New(recall.Host{
		Self: n.self, Boot: n.boot, Name: n.cfg.Name, Region: n.cfg.Region, Epochs: n.epochs, Now: &n.now,
		Link: n.link, Contacts: n.contacts.Table, Ledger: n.ledger.Ledger, Archive: n.archive,
		Joined:       n.trusted,
		FirstCounted: func() int64 { return n.calendar.first },
		Best: func(epoch int64) (recall.Entry, bool) {
			if d := n.answers.draft(epoch); d != nil {
				return n.entryOf(d.latest), true
			}
			return recall.Entry{}, false
		},
		Counts: func(epoch int64, id ident.ID) bool {
			lister, ok := n.engine.(engine.Lister)
			return ok && lister.Counts(epoch, id)
		},
		Offload: n.offload,
	})
}

// entryOf adds to a total of this node's what it knows of the stripes.
func (n *Node) entryOf(t *total.Total) recall.Entry {
	e := recall.Entry{Total: t, Own: true, Covers: make([]recall.Cover, series.Stripes(t.Stripes))}
	for i := range e.Covers {
		o := n.striping.store.Outline(t.Epoch, engine.Stripe(i, len(e.Covers)))
		e.Covers[i] = recall.Cover{Counted: o.Counted, Fingerprint: o.Fingerprint}
	}
	return e
}

// Breakdown fetches the regions' summaries that an epoch's answer, or its entry in
// History, was merged from. It calls done once, which must not call the node.
func (n *Node) Breakdown(now clock.Time, epoch int64, done func(recall.Breakdown, error)) {
	n.advance(now)
	defer n.step()
	if a := n.Answer(now, epoch); a.Total != nil {
		n.recall.Breakdown(a.Total, done)
	} else if e, ok := n.archive.Get(epoch); ok {
		n.recall.Breakdown(e.Total, done)
	} else {
		done(recall.Breakdown{}, fmt.Errorf("epoch %d has no answer: %s", epoch, a.Reason))
	}
}

// Missing asks the fleet which nodes the latest answer lacks. Without an answer the
// list is empty and truncated. It calls done once, which must not call the node.
func (n *Node) Missing(now clock.Time, done func(recall.Missing)) {
	n.advance(now)
	defer n.step()
	if t := n.Latest(now).Total; t != nil {
		n.recall.Missing(t, done)
	} else {
		done(recall.Missing{Truncated: true})
	}
}

// Refill fetches the final answers that History lacks, as far as peers have them.
// It calls done once, at once if there is nothing to fetch. Done must not call the node.
func (n *Node) Refill(now clock.Time, done func()) {
	n.advance(now)
	n.recall.Refill(recall.Ever, done)
	n.step()
}
