package node

import "peerstat/internal/figures/total"

// Both sides of a cut can have a majority: one leaves out nodes that have stopped, and the other has them back, or has new ones.
// So for final windows only voters count. A process is provisional until a quorum has counted it, and then a voter until it stops cleanly,
// or no quorum has counted it for so long that it may have aged out.

// isQuorum reports whether a total's nodes are the one side that may call windows final: its voters outnumber the absent nodes.
// A fleet that starts has no voters. It needs nearly all its nodes, and the stopped ones that windows wait for may be running too.
// And one voter that ran on is a quorum while it takes the rest to have stopped, so former voters must have heard all whom they remember.
func (n *Node) isQuorum(t *total.Total) bool {
	present, running, stopped := t.Counted+t.Idle, n.members.MayBeRunning(t), n.members.StoppedBefore(t)
	if t.Counted-t.Provisional > running-present {
		return true
	}
	if t.Awaiting > 0 {
		departed, _ := n.members.Departed(t)
		stopped += departed
	}
	return total.NearlyAll(present, running+stopped) && (present >= running || !t.MissesPeers)
}

// noteQuorum is told of each majority's total that has this process.
func (n *Node) noteQuorum(t *total.Total) {
	if n.isQuorum(t) {
		n.standing.isVoter, n.standing.votedAt = true, n.epochs.Open(t.Epoch)
		n.members.EndWatch()
	}
}

// expireVote is called before the node says in a summary whether it is a voter.
func (n *Node) expireVote() {
	if s := &n.standing; s.isVoter && n.now.Wall >= s.votedAt+n.members.SilentFor() {
		s.isVoter = false
		n.members.WatchForAll()
	}
}
