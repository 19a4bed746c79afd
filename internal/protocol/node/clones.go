package node

import (
	"fmt"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/clone"
	"peerstat/internal/protocol/link"
)

func (n *Node) newArbiter() *clone.Arbiter {
	return clone.New(clone.Host{
		Boot: n.boot, Epochs: n.epochs, Now: &n.now, Link: n.link, Contacts: n.contacts, Calendar: &n.calendar,
		Found: func(at link.Addr) {
			n.book.Suspect(true)
			n.report(ProblemClash, n.clashMessage(at))
		},
		Suspected: func() { n.book.Suspect(false) },
	})
}

func (n *Node) clashMessage(other link.Addr) string {
	return fmt.Sprintf("the processes at %v and %v both call themselves %q in region %q, "+
		"and only the older is counted: give each its own --name", n.self.Addr, other, n.cfg.Name, n.cfg.Region)
}

// Undecided reports whether a write should wait, since the node cannot yet say whether it would count.
// That takes a round trip as a rule, and a second or two if peers are silent. Record would not count it.
func (n *Node) Undecided(now clock.Time) bool {
	n.catchUp(now)
	if n.clones.MustAsk() {
		n.advance(now)
		n.clones.AskBeforeTaking(n.calendar.open)
		n.step()
	}
	return n.StillUndecided()
}

// StillUndecided is Undecided as of the last call. A write that waits asks this, since running the node would add to a busy host's load.
func (n *Node) StillUndecided() bool { return n.clones.Undecided(n.calendar.open) }
