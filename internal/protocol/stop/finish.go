package stop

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
	// A stop is part of a scale-in if some peer stays, and scaleInPeers more are stopping than have just come back.
	scaleInPeers = 4
	// Readers fetch a series shard's last layers along the tree, so the node keeps its place for readersTake after they are made.
	// Hosts that have added the epoch up within slowFinish of the stop have the CPU to find another way.
	readersTake, slowFinish = 4 * time.Second, 3 * time.Second
	// finishLimit is how much of Limit a node may keep its place for. The rest is for its records and its goodbyes.
	finishLimit = 15 * time.Second
)

// stepFinishing gives up the node's place in the tree when it is time. Until then it returns when it next has work.
func (m *Machine) stepFinishing(placed bool) time.Duration {
	x := &m.exit
	x.busy = x.busy || m.repliesQueue() || m.link.Strained()
	until, sure := m.keepsPlaceUntil(placed)
	x.keptPlace = x.keptPlace || sure
	hasSeries := slices.ContainsFunc(m.handOver.leaves, func(l *leaf) bool { return l.labelled })
	if sure && hasSeries && m.now.Mono < until && m.now.Mono > x.began+slowFinish {
		x.servesUntil = min(m.now.Mono+readersTake, x.endsBy-Limit+finishLimit)
	}
	until = max(until, x.servesUntil)
	if r := m.host.Engine; r != nil && r.Abdicate(!sure) {
		m.host.Own.Resumed()
	}
	switch {
	case m.now.Mono >= until:
		x.phase, x.finishedAt = handingOver, m.now.Mono
		m.host.Own.Relieved()
	case m.now.Mono < x.began+recordsWait && hasSeries:
		return min(until, x.began+recordsWait)
	case !x.busy:
		m.host.Records.Retire()
	}
	return until
}

// keepsPlaceUntil returns until when the node keeps its place in the tree, unless anything changes, and whether the stop has shown itself to be part of
// a scale-in on busy hosts. placed says that the hand-over awaits no peer. It is no scale-in if no peer stays, since a quick restart is then the better hope.
func (m *Machine) keepsPlaceUntil(placed bool) (until time.Duration, sure bool) {
	x := &m.exit
	stayingPeers, stopping, _ := m.handOver.sortCandidates()
	scaleIn := len(stayingPeers) > 0 && len(stopping) >= scaleInPeers+m.restarted()
	// Mere jitter makes a host seem busy. Only an overloaded one needs seconds for a new tree, so only that waits for a close which is so far off.
	until, closingUntil := m.unfinishedUntil(engine.Lead), m.unfinishedUntil(scaleInShows)
	switch {
	case scaleIn && x.overloaded:
		return until, true
	case scaleIn && x.busy && closingUntil != 0:
		return closingUntil, true
	case len(stopping) >= len(stayingPeers) && (scaleIn || !placed):
		return min(until, x.began+scaleInShows+m.queueing()), false
	}
	return 0, false
}

// restarted returns how many contacts have come back since an epoch before the stop. In a rolling deploy they do as fast as they go.
func (m *Machine) restarted() (n int) {
	for _, c := range slices.Concat(m.host.Contacts.Home(), m.host.Contacts.Far()) {
		if c.RestartedAfter(m.exit.began - m.host.Epochs.Length) {
			n++
		}
	}
	return n
}

// unfinishedUntil returns until when totals are made of the epochs that lack nodes, or zero. Those that close over newTree after the stop do without the node.
func (m *Machine) unfinishedUntil(newTree time.Duration) time.Duration {
	if epoch, ok := m.host.Fleet.Unfinished(m.exit.began + newTree); ok {
		return min(m.now.MonoAt(engine.LastTotalAt(m.host.Epochs, epoch)), m.exit.endsBy-Limit+finishLimit)
	}
	return 0
}
