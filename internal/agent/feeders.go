package agent

// This file is about feeders that are behind: those that wait for their positions, and the readings that they then bring.

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
)

// FeedersWait says why followed logs are not being counted.
const FeedersWait = "followed logs and other named writes are waiting, since this node's disk may lack an earlier process's last writes, and it is asking its peers for those. " +
	"That takes up to two minutes while a node is away, and lasts for as long as it reaches no peer that has them. " +
	"On a fleet that was restored from copies it lasts until you run 'peerstat forget --seeds', and every node is started or forgotten. The lines wait in their logs, and will reach windows"

// feedersWaitUsually is for how long after a start named writes may wait in a healthy fleet.
const feedersWaitUsually = 15 * time.Second

// HoldsNamedWrites reports whether a feeder is waiting for the node to hear from its replicas.
func (a *Agent) HoldsNamedWrites() (holds bool) {
	a.drive(func(clock.Time) { holds = a.node.HoldsNamedWrites() })
	return holds
}

func (a *Agent) diagnoseFeeders() {
	a.set(time.Since(a.started) > feedersWaitUsually && a.HoldsNamedWrites(), "feeders_waiting", "%s", FeedersWait)
}

// Late is the wall times between which some readings were made.
type Late struct{ From, To time.Duration }

// RecordLate gives the open epoch a copy of a dated write that has just been taken. The copy stands beside the epoch's
// own figures, so running totals get it and no window gets it twice.
func (a *Agent) RecordLate(dated Pending, batches []*summary.Batch, made Late) {
	if !dated.receipt.Counted || dated.receipt.Duplicate {
		return
	}
	epochs := clock.Epochs{Length: a.cfg.Epoch}
	open := epochs.At(time.Duration(time.Now().UnixNano()))
	var late []*summary.Batch
	for _, b := range batches {
		if again := b.AsLate(); again != nil {
			again.Age = summary.Age{Least: int(open - epochs.At(made.To)), Most: int(open - epochs.At(made.From))}
			again.SkipNewSeries = true // The dated write may have.
			late = append(late, again)
		}
	}
	_, _ = a.Write(node.Write{Write: own.Write{Batches: late}}) // If the epoch does not count the node, its answer says so.
}
