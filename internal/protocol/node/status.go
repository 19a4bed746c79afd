package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/timekeeper"
)

// Problem is something wrong with this node, and how to mend it.
type Problem = roster.Problem

// The codes of problems.
const (
	ProblemClock       = roster.ProblemClock
	ProblemEpochLength = "epoch_length"
	ProblemUnreachable = "unreachable"
	ProblemClash       = "name_clash"
	ProblemReused      = "name_reused"
	ProblemNoPeers     = "no_peers"
	ProblemRegion      = "region"
	ProblemPaused      = "paused"
	ProblemNotAwaited  = "not_awaited"
	ProblemNoQuorum    = "no_quorum"
)

// silentRounds of hellos make a node say that nobody answers. They take 3 s, or 7 s for a node that has never had a peer.
const silentRounds = 9

// Status is what an operator needs to explain a missing answer.
type Status struct {
	// Epoch is the open one, and Counted whether the node takes part in it.
	Epoch   int64
	Counted bool
	// LeftOut says why the latest answer does not count the node, if it is known not to.
	LeftOut string
	// Joined is set while peers have confirmed the node's clock, or it is a network by itself.
	Joined bool
	// Ready is set once the node has been counted in an answer.
	Ready    bool
	Stopping bool
	// Contacts are believed to be up, and ContactsDown not.
	Contacts, ContactsDown int
	// ClockOffset is how far the node's clock is ahead of its peers'.
	ClockOffset time.Duration
	// Loss is the share of round trips that fail.
	Loss     float64
	Problems []Problem
	Rows     settle.Status
	// Drops counts dropped datagrams and messages by reason.
	Drops map[string]uint64
}

// Status returns the node's health.
func (n *Node) Status(now clock.Time) Status {
	n.catchUp(now)
	live := n.contacts.LiveCount()
	s := Status{
		Epoch: n.calendar.open, Counted: n.uncounted() == "",
		Joined: n.trusted(), Ready: n.answers.ready, Stopping: !n.exit.Running(),
		Contacts: live, ContactsDown: n.contacts.Len() - live,
		ClockOffset: n.time.Offset(), Loss: n.link.Loss(), Drops: maps.Clone(n.link.Drops()),
	}
	if t := n.latest().Total; t != nil {
		s.LeftOut = n.ownAbsence(t.Epoch, t.Counted).Reason()
	}
	s.Rows = n.Rows()
	s.Drops = withRowDrops(s.Drops, s.Rows)
	s.Problems = slices.Clone(n.problems)
	return s
}

// allProblems returns those of the node and of the program around it.
func (n *Node) allProblems() []Problem {
	if n.cfg.Problems == nil {
		return slices.Clone(n.problems)
	}
	return slices.Concat(n.problems, n.cfg.Problems())
}

func (n *Node) problem(code string) int {
	return slices.IndexFunc(n.problems, func(p Problem) bool { return p.Code == code })
}

func (n *Node) report(code, message string) {
	if at := n.problem(code); at >= 0 {
		n.problems[at].Message = message
		return
	}
	n.problems = append(n.problems, Problem{Code: code, Message: message})
	n.out.Problem(Problem{Code: code, Message: message})
}

func (n *Node) withdraw(code string) {
	n.problems = slices.DeleteFunc(n.problems, func(p Problem) bool { return p.Code == code })
}

// obstacle says why a node is not trusted, by the cause if it knows one.
func (n *Node) obstacle() string {
	if n.time.Doubted() {
		return n.clockMessage()
	}
	if n.standing.refusal != "" {
		return n.standing.refusal
	}
	for _, code := range []string{ProblemEpochLength, ProblemUnreachable} {
		if at := n.problem(code); at >= 0 {
			return n.problems[at].Message
		}
	}
	return "this node has not reached a peer yet: check --join, the key and the firewall"
}

func (n *Node) stepProblems() {
	lonely := n.contacts.Rounds() >= silentRounds && !n.contacts.Alone()
	n.problems = slices.DeleteFunc(n.problems, func(p Problem) bool {
		switch p.Code {
		case ProblemClock:
			return !n.time.Doubted() && !n.time.Adrift()
		case ProblemUnreachable:
			return n.contacts.Rounds() == 0 && !n.time.Unanswered()
		case ProblemNoPeers:
			return n.contacts.Rounds() == 0
		case ProblemEpochLength:
			return n.contacts.Rounds() == 0 && !n.apart()
		case ProblemClash:
			return n.clones.Count() == 0
		case ProblemNotAwaited:
			return n.isAwaited()
		case ProblemReused:
			return !n.book.HasDisplaced()
		}
		return false
	})
	switch {
	case n.time.Blamed() && n.problem(ProblemClock) < 0:
		n.report(ProblemClock, n.clockMessage())
	case n.problem(ProblemReused) < 0 && n.book.HasDisplaced():
		n.report(ProblemReused, fmt.Sprintf("another process named %q was not seen to end, and may be cut off, so windows wait for it: "+
			"if it is gone for good, run 'peerstat forget %[1]s'", n.cfg.Name))
	case lonely && !slices.ContainsFunc(n.problems, func(p Problem) bool {
		return !slices.Contains([]string{ProblemPaused, ProblemReused, ProblemHistoryFull, ProblemNotAwaited, ProblemNoQuorum}, p.Code)
	}) && !n.time.Doubted():
		n.report(ProblemNoPeers, "no peer answers: check that --join names running nodes, "+
			"that they have the same key, --network and release, and that UDP is allowed both ways")
	}
}

// Apart reports whether the node has had time to be counted with a majority, and lately has not been.
// The peers that it hears may then only share its mistake.
func (n *Node) Apart(now clock.Time) bool {
	n.catchUp(now)
	return n.apart()
}

func (n *Node) apart() bool {
	return !n.time.Vouched() && n.now.Mono > n.standing.born+timekeeper.VouchEpochs*n.cfg.Epoch
}

func (n *Node) reportEpochLength(w link.Welcome) {
	if n.contacts.Rounds() > 1 || n.apart() {
		n.report(ProblemEpochLength, fmt.Sprintf("this node has --epoch %v but its peer at %v has %v: use the same on every node",
			n.cfg.Epoch, w.From.Addr, w.Epoch))
	}
}

// testAddress asks for a reply at the source, if none has ever come to the advertised address.
// Peers may still be heard, at the address that they remember, and the node then makes no rounds of hellos.
func (n *Node) testAddress() {
	if !n.time.Unanswered() || n.contacts.Rounds() >= silentRounds {
		return
	}
	if peer, ok := n.contacts.Representative(); ok {
		n.link.Hello(peer.Addr, true)
	}
}

func (n *Node) reportUnreachable() {
	// One such reply proves little: the earlier ones may have been lost, or the peer may have just started.
	if (n.contacts.Rounds() >= silentRounds-1 || n.time.Unanswered()) && n.sourceReplied {
		n.report(ProblemUnreachable, fmt.Sprintf("peers hear this node but cannot reach it at %v: "+
			"set --advertise to an address that they can reach, and let UDP in there", n.self.Addr))
	}
	n.sourceReplied = true
}
