package node

import (
	"cmp"
	"time"

	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/timekeeper"
)

// A clean stop tells the fleet that the node will write no more, and its windows then turn final without it.
// So the next process confirms no write until that word is taken back. One event gives the word and takes it back:
// a reply from an awaited node, which is one that runs and that windows wait for.
//
//   - A stopping node that gets one signs off, since that peer has heard of the stop and will rely on it.
//   - A running node that gets one is awaited. Either that peer reaches the rest, or it is cut off too and keeps their windows open.
//
// A node signs off only to one that stops later, so the last to stop stays awaited. It may never be back,
// so a total that has nearly all the expected nodes takes the word back too.
//
// A stop that gets no reply may still be heard. So it either keeps its word to itself and stays awaited, or gives it and signs off.
// A node that knows that it is cut off does the first, so that it can restart inside the cut. Any other has spoken before it can know.

// presence says whether the fleet's windows wait for a node. The numbers are saved.
type presence uint8

const (
	awaited presence = iota
	// A newcomer has given no word, so it takes writes. But its reply says nothing of the rest.
	newcomer
	signedOff
)

// signing is a node's progress in changing its presence.
type signing struct {
	// stoppedAt is the monotonic time at which it began to stop.
	stoppedAt time.Duration
	// An awaited node is being asked for a reply until checkUntil.
	checkUntil time.Duration
	// wasAnswered is set once one has replied to this process.
	wasAnswered bool
	// withholds is set while its stop passes for a crash.
	withholds bool
}

// checkLasts is how long one peer is asked before another may be.
const checkLasts = time.Second

const signedOffMessage = "this node told the fleet that it had stopped, and has reached no node that kept running, so windows would be final without its writes: " +
	"mend the link to the other nodes, or if they are gone for good, run 'peerstat forget'"

func (n *Node) setPresence(p presence) { n.standing.presence, n.link.Unawaited = p, p != awaited }

func (n *Node) isSignedOff() bool { return n.SignedOff() && !n.exit.Stopping() }

// SignedOff reports whether the node's next process must not take writes at once. See Config.SignedOff.
func (n *Node) SignedOff() bool { return n.nextPresence() == signedOff }

// nextPresence returns that of the node's next process. While the stop goes on, peers have checkLasts to say that they stop too.
func (n *Node) nextPresence() presence {
	s := &n.signing
	if n.exit.Stopping() && !s.withholds && (n.exit.Done() || n.now.Mono >= s.stoppedAt+checkLasts) && n.exit.MissesPeers() {
		return signedOff
	}
	return n.standing.presence
}

func (n *Node) beginSignOff() {
	s := &n.signing
	s.stoppedAt, n.link.Unawaited = n.now.Mono, true
	s.withholds = n.isCutOff() && !n.exit.ForGood() // The summary of a leave has said so already.
}

// isCutOff reports whether the node has been without a majority for some epochs, or has never reached the fleet.
// An overloaded host cannot tell that from a queue.
func (n *Node) isCutOff() bool {
	if n.link.Strained() && n.link.Queueing() > 0 {
		return false
	}
	nodes, since := n.time.LastMajority()
	if nodes == 0 {
		since = n.standing.born
	}
	return n.now.Mono > since+timekeeper.VouchEpochs*n.cfg.Epoch || nodes == 0 && !n.signing.wasAnswered
}

func (n *Node) stepSignOff() {
	n.signing.withholds = n.signing.withholds && n.standing.presence != signedOff && n.exit.MissesPeers()
}

// signWith takes a reply to what this process first sent at some time.
func (n *Node) signWith(from link.Sender, askedAt time.Duration) {
	switch {
	case from.Unawaited || from.ID == n.self.ID:
	case !n.exit.Stopping():
		n.signing.wasAnswered = true
		n.setPresence(awaited)
	case askedAt >= n.signing.stoppedAt:
		n.setPresence(signedOff)
	}
}

// askToSignOn takes any datagram. To hear a peer does not show that it hears this node.
func (n *Node) askToSignOn(from link.Sender) {
	if s := &n.signing; n.isSignedOff() && !from.Unawaited && from.ID != n.self.ID && n.now.Mono >= s.checkUntil {
		s.checkUntil = n.now.Mono + checkLasts
		n.link.Deliver(from.Peer, link.KindCheck, nil, link.Steady, s.checkUntil)
	}
}

func (n *Node) signOnIn(t *total.Total) {
	known := max(t.Expected, n.members.Fleet()) // Nodes that only --expect speaks of have had no word from this one.
	if !n.exit.Stopping() && total.NearlyAll(t.Counted+t.Idle, min(cmp.Or(n.cfg.Expect, known), known)) {
		n.setPresence(awaited)
	}
}
