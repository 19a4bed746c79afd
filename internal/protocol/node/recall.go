package node

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

func (n *Node) newRecall() *recall.Service {
	return recall.New(recall.Host{
		Self: n.self, Boot: n.boot, Name: n.cfg.Name, Region: n.cfg.Region, Epochs: n.epochs, Now: &n.now,
		Link: n.link, Contacts: n.contacts.Table, Roster: &n.members.Floors, Archive: n.archive.Archive,
		Joined: n.trusted, Best: n.bestEntry,
		Parts: func(epoch int64, lane engine.Lane) [][]byte {
			if lister, ok := n.engine.(engine.Lister); ok {
				return lister.Parts(epoch, lane)
			}
			return nil
		},
		Giver: n.giver,
		Layers: func(epoch int64, lane engine.Lane) [][]byte {
			return n.sharding.store.Layers(epoch, lane, nil, series.Peek)
		},
		HeldLayers:   func(epoch int64, lane engine.Lane) [][]byte { return n.sharding.store.Held(epoch, lane) },
		LayerReaders: func(epoch int64, lane engine.Lane) []link.Peer { return n.sharding.store.Readers(epoch, lane) },
		Offload:      n.offload,
	})
}

func (n *Node) newHistory() *recall.History {
	return recall.NewHistory(recall.HistoryHost{
		Epochs: n.epochs, Now: &n.now, Roster: &n.members.Floors, Rows: n.settlement.Service,
		Joined: n.trusted, Alone: n.contacts.Alone, Contacts: n.contacts.LiveCount, Best: n.bestEntry, After: func(d time.Duration, do func()) { n.recall.After(d, do) },
	})
}

// bestEntry returns the best totals known of an epoch, if it is in flight and has any.
func (n *Node) bestEntry(epoch int64) (recall.Entry, bool) {
	if d := n.answers.draft(epoch); d != nil {
		return n.entryOf(d.latest), true
	}
	return recall.Entry{}, false
}

// entryOf adds to a total of this node's what it knows of the series shards.
func (n *Node) entryOf(t *total.Total) recall.Entry {
	e := recall.Entry{Total: t, Own: true, Covers: make([]recall.Cover, series.Shards(t.SeriesShards))}
	for i := range e.Covers {
		o := n.sharding.store.Outline(t.Epoch, engine.SeriesShard(i, len(e.Covers)))
		e.Covers[i] = recall.Cover{Counted: o.Counted, Fingerprint: o.Fingerprint}
	}
	return e
}

// Refill fetches the final answers that History lacks, as far as peers have them.
// It calls done once, at once if there is nothing to fetch. Done must not call the node.
func (n *Node) Refill(now clock.Time, done func()) {
	n.advance(now)
	n.archive.Refill(recall.Ever, done)
	n.step()
}

// Lacks returns the final epochs from first on that are not in History, though the fleet may have answers for them.
func (n *Node) Lacks(now clock.Time, first int64) []recall.Span {
	n.catchUp(now)
	return n.archive.Lacks(recall.Span{First: first, Last: recall.Ever.Last})
}

// stepHistory has a stopping node store the answers that only await their deadline. If all nodes stop, there may be no time to add their readings up again.
func (n *Node) stepHistory() {
	n.archive.Step()
	for _, d := range n.answers.open {
		if n.exit.Stopping() && n.isComplete(d) {
			n.archive.Keep(n.fullestEntry(d), false)
		}
	}
}

// isComplete reports whether an answer has no node left to wait for: it counts them all, or the next epoch has closed.
func (n *Node) isComplete(d *draft) bool {
	return d.shown != nil && (d.shown.Epoch < n.calendar.open-1 || d.shown.Counted >= d.shown.Expecting(d.caveats.Least).Expected)
}
