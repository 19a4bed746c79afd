package node

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
)

// Only a series shard's root makes its live rows, some seconds after its total. If it crashes in between, the total is left in the memory
// of its replicas. So the process that takes its place makes the rows of that epoch too. Rows that come twice are stored once.

// orphans finds the series shards' totals whose root may have crashed before it made their live rows.
type orphans struct {
	// lastMade has the latest epoch of each series shard whose live rows it has made.
	lastMade map[engine.Lane]int64
	// waiting have yet to reach their deadlines. Their fingerprints are not known.
	waiting []madeTotal
}

// note is told of each total whose live rows this process makes, and of that epoch's headline. If the process was not the series shard's root
// in the epoch before, that epoch's total may be an orphan. It is not if the headline lacks no node, since only the draw then changes a root.
func (o *orphans) note(m madeTotal, headline *total.Total) {
	if m.lane == engine.Headline {
		return
	}
	if o.lastMade[m.lane] < m.epoch-1 && headline.Counted < headline.Expected && total.Majority(headline.Counted, headline.Expected) {
		o.waiting = append(o.waiting, madeTotal{epoch: m.epoch - 1, lane: m.lane})
	}
	if o.lastMade == nil {
		o.lastMade = map[engine.Lane]int64{}
	}
	o.lastMade[m.lane] = max(o.lastMade[m.lane], m.epoch)
}

// adoptOrphans fetches the totals that are final, and makes their rows. A strained node leaves them, since its fleet changes roots with no crash.
func (n *Node) adoptOrphans() {
	o := &n.settlement.orphans
	o.waiting = slices.DeleteFunc(o.waiting, func(m madeTotal) bool {
		isFinal := n.now.Wall > n.epochs.Deadline(m.epoch)
		if isFinal && !n.link.Strained() {
			n.archive.Refill(recall.Span{First: m.epoch, Last: m.epoch}, func() { n.adopt(m) })
		}
		return isFinal
	})
}

func (n *Node) adopt(m madeTotal) {
	e, ok := n.archive.Get(m.epoch)
	if m.fingerprint = e.Version(m.lane); !ok || m.fingerprint == 0 {
		return
	}
	n.past.FetchLayers(e, m.lane, func(layers [][]byte) {
		if layers != nil {
			n.putLive(m, e.Total, sizeOfLayers(layers), func() (*summary.Summary, error) { return sumOfLayers(layers) })
		}
	})
}
