package node

import (
	"slices"
	"time"

	"peerstat/internal/protocol/engine"
)

// On busy hosts a new parent takes seconds to find, so a tree that loses many nodes at once cannot be rebuilt within its epoch.
// A node that stops there in a scale-in hands over its summaries as usual, but keeps its place until that epoch is added up.

const (
	// scaleInShows is how long it may take to show that peers are stopping too, and that replies queue.
	scaleInShows = 600 * time.Millisecond
	// Hand-overs of records would add to the queue, but an ordinary stop needs the time for them.
	// So they wait for a sign of one only if the node has series to add up, and then for recordsWait.
	recordsWait = scaleInShows / 2
	// A stop is part of a scale-in if scaleInPeers are stopping too, and some peer stays. A rolling deploy shows fewer.
	scaleInPeers = 4
	// finishLimit is how much of StopLimit a node may keep its place for. The rest is for its records and its goodbyes.
	finishLimit = 15 * time.Second
)

// stepFinishing gives up the node's place in the tree when it is time. Until then it returns when it next has work.
func (n *Node) stepFinishing(placed bool) time.Duration {
	x := &n.exit
	x.busy = x.busy || n.repliesQueue() || n.link.Strained()
	until, sure := n.keepsPlaceUntil(placed)
	if r, ok := n.engine.(engine.Retirer); ok && r.Abdicate(!sure) {
		n.striping.again = true
	}
	switch {
	case n.now.Mono >= until:
		x.phase, x.finishedAt = handingOver, n.now.Mono
		n.keepStripes()
	case n.now.Mono < x.began+recordsWait && slices.ContainsFunc(n.handOver.leaves, func(l *leaf) bool { return l.labelled }):
		return min(until, x.began+recordsWait)
	case !x.busy:
		n.recall.Retire(x.forGood)
	}
	return until
}

// keepsPlaceUntil returns that time, unless anything changes, and whether the stop has shown itself to be part of
// a scale-in on busy hosts. Placed says that the hand-over awaits no peer. If no peer stays, a quick restart is the better hope.
func (n *Node) keepsPlaceUntil(placed bool) (until time.Duration, sure bool) {
	x := &n.exit
	stayers, stopping, _ := n.handOver.sortHeirs()
	scaleIn, until := len(stayers) > 0 && len(stopping) >= scaleInPeers, min(n.unfinishedUntil(), x.askedAt+finishLimit)
	switch {
	case scaleIn && x.busy:
		return until, true
	case len(stopping) >= len(stayers) && (scaleIn || !placed):
		return min(until, x.began+scaleInShows+n.queueing()), false
	}
	return 0, false
}

// unfinishedUntil returns until when totals are made of the epochs that lack nodes, or zero. Those that were far from their close at the stop have time for a new tree.
func (n *Node) unfinishedUntil() (until time.Duration) {
	for _, f := range n.calendar.flights {
		imminent := n.now.MonoAt(n.epochs.Close(f.epoch)) <= n.exit.began+engine.Lead
		if f.begun && imminent && !n.isAddedUp(f) {
			until = n.now.MonoAt(engine.LastTotalAt(n.epochs, f.epoch))
		}
	}
	return until
}

// isAddedUp reports whether an epoch's headline has all the nodes that were running, and each stripe as many.
func (n *Node) isAddedUp(f *flight) bool {
	d, running := n.answers.draft(f.epoch), n.ledger.Fleet()-n.ledger.Stopped(f.epoch)
	if before, ok := n.entry(f.epoch - 1); ok { // The ledger still has the nodes that have crashed.
		stayed := 0
		for _, r := range before.Regions() {
			stayed += r.Present() - r.Stopping - r.Leaving
		}
		running = min(running, stayed)
	}
	if d == nil || d.latest.Counted+d.latest.Idle < running {
		return false
	}
	outlines := n.striping.store.Outlines(f.epoch, f.lanes.shown)
	short := func(o engine.Outline) bool { return o.Counted < d.latest.Counted }
	return len(outlines) == f.lanes.shown && !slices.ContainsFunc(outlines, short)
}
