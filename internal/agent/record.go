package agent

import (
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

// undecidedRetry is how often a write is tried while the node cannot say whether it would count.
const undecidedRetry = 2 * time.Millisecond

// Record adds all the batches to the open epoch, or none. If epoch is not nil it must be the open one.
func (a *Agent) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	prepared, err := a.prepare(batches)
	if err != nil {
		return api.Receipt{}, err
	}
	if summary.Bulky(prepared) {
		prepared = a.condense(prepared)
	}
	var receipt node.Receipt
	var out api.Receipt
	a.driveOnceDecided(func(now clock.Time) {
		receipt, err = a.node.Record(now, epoch, prepared...)
		if err == nil {
			a.keepPromises(now, batches)
		}
		if slices.ContainsFunc(batches, func(b *summary.Batch) bool { return b.Promise != nil }) {
			out.Boot, out.LeftOut = a.boot, a.node.LeftOut()
		}
	})
	out.Epoch, out.Counted, out.Reason = receipt.Epoch, receipt.Counted, receipt.Reason
	return out, err
}

// driveOnceDecided is drive, but just after a pause it waits while the node finds out whether it has been replaced.
func (a *Agent) driveOnceDecided(call func(now clock.Time)) {
	for called := false; ; a.awaitDecision() {
		a.drive(func(now clock.Time) {
			if called = !a.node.Undecided(now); called {
				call(now)
			}
		})
		if called {
			return
		}
	}
}

func (a *Agent) awaitDecision() {
	for undecided := true; undecided; {
		time.Sleep(undecidedRetry)
		a.mu.Lock()
		undecided = a.node.StillUndecided() && !a.finished
		a.mu.Unlock()
	}
}

// prepare returns the batches prepared and with the agent's own labels, and leaves them unchanged. It needs no mutex.
func (a *Agent) prepare(batches []*summary.Batch) ([]*summary.Batch, error) {
	prepared := make([]*summary.Batch, len(batches))
	for i, b := range batches {
		labels, err := b.Labels.Under(a.cfg.Labels)
		if err != nil {
			return nil, err
		}
		if labels != b.Labels || !b.Prepared() {
			b = new(*b)
			b.Labels = labels
			if err := b.Prepare(); err != nil {
				return nil, err
			}
		}
		prepared[i] = b
	}
	return prepared, nil
}

// condense folds a write of many series outside the mutex, and before its epoch is chosen.
// So however long that takes, it holds up neither gossip nor the epoch's other readings.
func (a *Agent) condense(batches []*summary.Batch) []*summary.Batch {
	var roster *summary.Roster
	a.drive(func(clock.Time) { roster = a.node.Roster() })
	condensed, err := summary.Condense(roster, batches)
	if err != nil {
		return batches // The node refuses them too, before any folding, and flags their metrics.
	}
	return []*summary.Batch{condensed}
}
