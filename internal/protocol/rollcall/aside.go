package rollcall

import (
	"slices"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// The lot ignores hosts, so a slow host has parents of healthy nodes on every level, and half of its work is theirs.
// A node that is far later than others of its region therefore steps aside. Peers take it for slow, and so pass it over.
// It takes every node of its region that has not stepped aside for a better one, and so becomes a leaf.

const (
	// leastForAside is the size of a region from which its nodes may step aside.
	leastForAside = 1000
	// returnsEvery is how many epochs lie between those in which a node may come back. Peers probe it only in those.
	returnsEvery = 4
	// A node that has lost its parents asks this often whether better ones have come back, for askBackEpochs.
	askBackEvery, askBackEpochs = time.Second, 2
	// An exchange takes a node on a slow host up to twice its lateness, once to send and once to read.
	exchangeFactor = 2
)

// mayReturn reports whether the nodes of a region that have stepped aside may come back in an epoch.
func mayReturn(region uint32, epoch int64) bool { return (epoch+int64(region))%returnsEvery == 0 }

// stepAside decides before an epoch's close whether the node is to carry others.
func (e *Engine) stepAside(in engine.Round) {
	l := e.h.Link
	l.TellsLoad = l.Aside || e.tree.shape.AlwaysAside || e.tree.regionSize() >= leastForAside
	outlier := l.JudgeOutlier() && l.TellsLoad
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

// needAll is for a node that has lost its parents, or finds none. The healthy hosts may have failed, and then
// the slow ones must carry each other. So it comes back if it has stepped aside, and looks for others that have.
func (l *ladder) needAll() {
	l.askBackUntil = l.now() + askBackEpochs*l.h.Epochs.Length
	if l.h.Link.Aside {
		l.slowUntil = l.askBackUntil + l.h.Epochs.Length
		l.setAside(false)
		l.h.Link.ForgetOutlier()
		l.listHome()
	}
}

func (l *ladder) returnIfNeeded() {
	if l.lane != engine.Headline {
		return
	}
	// After a close it keeps the parents that it had as a head, and so has not looked yet.
	needed := len(l.parents) == 0 || l.isHead() && l.now() < l.close
	if l.h.Link.Aside && needed && len(l.unsure) == 0 {
		l.needAll()
		l.stale = true
		l.step()
	}
	if l.now() < l.askBackUntil && slices.ContainsFunc(l.passed, l.isAside) && l.alarm.reached(l.askBackAt) {
		l.askBackAt = l.now() + l.alarm.scaled(askBackEvery)
		l.alarm.reached(l.askBackAt)
		l.probeAside()
	}
}

func (l *ladder) isAside(c candidate) bool {
	p := l.peers[c.Peer]
	return p != nil && p.Aside && l.health(p) == slow
}

// isOnSlowHost reports whether the node has stepped aside, or has lately had to come back. Its lateness then says nothing of its peers'.
func (t *tree) isOnSlowHost() bool { return t.h.Link.Aside || t.now() < t.slowUntil }

// isDeserted reports whether a parent has left a node on a slow host unanswered for longer than that host explains.
// To call the parent silent takes several times as long, and the next in line may have failed with it.
func (r *round) isDeserted(by *tie) bool {
	tries, since := by.Unanswered()
	l := r.link()
	return r.tree.isOnSlowHost() && tries > 0 && r.alarm.reached(since+l.Timeout(by.Peer)+exchangeFactor*l.Lateness())
}

// noteForsaken lets a node on a slow host search once it is stranded, and has had time to offer and to poll.
func (r *round) noteForsaken() {
	if !r.forsaken && r.tree.isOnSlowHost() && r.stranded() {
		r.forsaken = r.alarm.reached(r.Close + 2*exchangeFactor*r.link().Lateness())
	}
}

// isDelayedByFailover reports whether a starved node of a large region has lost a parent since the close.
// It waits longer than others before it gives one up, and that time is not held against it.
func (r *round) isDelayedByFailover() bool {
	return r.link().TellsLoad && r.link().Starved() && r.ladder.lostAt >= r.Close
}

// probeAside asks the better candidates that have stepped aside whether they are back.
func (l *ladder) probeAside() {
	for _, c := range l.passed {
		if l.isAside(c) {
			l.probe(l.peer(c.Peer), c, briefTries)
		}
	}
}

// outranksAtHome reports whether a peer of the node's region may be its parent.
func (l *ladder) outranksAtHome(p link.Peer) bool {
	self := l.h.Self
	return nearer(l.lot().Point(self.ID.Region), p, self) < 0 || l.h.Link.Aside && p.ID != self.ID
}
