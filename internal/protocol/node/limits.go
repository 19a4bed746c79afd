package node

// This file joins the node to its part in the fleet's rate limits and quotas.
// That part does not exist until the node is given limits, or a peer reports to it.

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/limit"
	"peerstat/internal/protocol/link"
)

// cutShare is the share of the fleet, in regions of which no node is counted, from which limits allow for a cut.
// A fleet of thousands of sites always lacks some.
const cutShare = 0.01

// UseLimits replaces the node's limits, and returns the gate that decides by them.
// With none the node still passes on what its gate's ledger holds.
func (n *Node) UseLimits(now clock.Time, rules []limit.Rule) *limit.Gate {
	n.advance(now)
	n.startLimits()
	n.limits.Use(rules)
	n.step()
	return n.limits.Gate()
}

// CloseLimits leaves in the gate's ledger all that no peer has taken. Call it when the node is done.
func (n *Node) CloseLimits() {
	if n.limits != nil {
		n.limits.Close()
	}
}

func (n *Node) startLimits() {
	if n.limits != nil {
		return
	}
	var gate *limit.Gate
	if n.cfg.Gate != nil {
		gate = n.cfg.Gate()
	} else {
		gate = limit.NewGate(n.cfg.Epoch, n.cfg.Seed)
	}
	n.limits = limit.NewService(limit.Host{
		Name: n.cfg.Name, Boot: n.boot, Epochs: n.epochs, Now: &n.now, Link: n.link,
		Giver: n.giver, Senior: n.senior, Contact: n.contacts.Any, Alone: n.contacts.Alone, Stopping: n.exit.Stopping,
		Problem: func(code, message string) {
			if message == "" {
				n.withdraw(code)
			} else {
				n.report(code, message)
			}
		},
	}, gate)
	n.answerLimits(n.latest())
}

// giver returns the peer that brought the newest total, unless this node made that.
func (n *Node) giver() (link.Peer, bool) {
	if lister, ok := n.engine.(engine.Lister); ok {
		return lister.Giver()
	}
	return link.Peer{}, false
}

func (n *Node) senior() (link.Peer, bool) {
	if lister, ok := n.engine.(engine.Lister); ok {
		return lister.Senior()
	}
	return link.Peer{}, false
}

func (n *Node) answerLimits(a Answer) {
	if n.limits == nil || a.Total == nil || a.Final {
		return
	}
	// Nodes that are known to have stopped admit nothing, and their traffic has gone to the others.
	present := a.Total.Counted + a.Total.Idle
	running := max(a.Expected-n.members.StoppedBefore(a.Total), present)
	n.limits.Answered(limit.Side{
		Epoch: a.Epoch, Counted: present, Expected: running, Majority: n.members.IsMajority(a.Total),
		Partial: !total.NearlyAll(present, running) || float64(min(a.Total.Cut(), running-present)) > cutShare*float64(running),
	})
}

func (n *Node) handleLimits(from link.Sender, body []byte) error {
	if n.limits == nil && !limit.IsReport(body) {
		limit.Refer(n.link, from.Peer, body, n.giver)
		return nil
	}
	n.startLimits()
	return n.limits.Handle(from, body)
}

func (n *Node) stepLimits() time.Duration {
	if n.limits == nil {
		return clock.Never
	}
	return n.limits.Step()
}
