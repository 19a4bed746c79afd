package rollcall

import (
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// The lot ignores hosts, so a slow host has parents of healthy nodes on every level, and half of its work is theirs.
// A node that is far later than others of its region therefore steps aside. Peers take it for slow, and so pass it over.
// It takes every node of its region that has not stepped aside for a better one, and so becomes a leaf.

// returnsEvery is how many epochs lie between those in which a node may come back. Peers probe it only in those.
const returnsEvery = 4

// mayReturn reports whether the nodes of a region that have stepped aside may come back in an epoch.
func mayReturn(region uint32, epoch int64) bool { return (epoch+int64(region))%returnsEvery == 0 }

// stepAside decides before an epoch's close whether the node is to carry others.
func (e *Engine) stepAside(in engine.Round) {
	l := e.h.Link
	outlier := l.JudgeOutlier()
	if outlier == l.Aside || !outlier && !mayReturn(e.h.Self.ID.Region, in.Epoch) {
		return
	}
	e.tree.setAside(outlier)
	if outlier {
		for _, p := range e.Dependants() {
			l.Probe(&link.Channel{Peer: p}, link.KindAside, nil, silentTries, in.Close)
		}
	}
}

func (t *tree) setAside(aside bool) {
	t.h.Link.Aside = aside
	t.relist()
}

// returnIfNeeded brings back a node that has found no parents in its region, as when the healthy hosts have failed.
func (l *ladder) returnIfNeeded() {
	// After a close it keeps the parents that it had as a head, and so has not looked yet.
	needed := len(l.parents) == 0 || l.isHead() && l.now() < l.close
	if l.h.Link.Aside && l.lane == engine.Headline && needed && len(l.unsure) == 0 {
		l.setAside(false)
		l.step()
	}
}

// outranksAtHome reports whether a peer of the node's region may be its parent.
func (l *ladder) outranksAtHome(p link.Peer) bool {
	self := l.h.Self
	return nearer(l.lot().Point(self.ID.Region), p, self) < 0 || l.h.Link.Aside && p.ID != self.ID
}
