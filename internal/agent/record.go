package agent

import (
	"slices"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/wal"
)

// A write waits nodeWait at most for the node to catch up. A named one is then told to come again.
const nodeWait, nodeRetry = 2 * time.Second, 5 * time.Millisecond

// maxPooledEntry is the largest encoding whose memory is used again.
const maxPooledEntry = 256 << 10

var entries = sync.Pool{New: func() any { return new([]byte) }}

// Record adds all the batches to the open epoch, or none. If epoch is not nil it must be the open one. It returns once they are logged.
func (a *Agent) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	pending, err := a.Write(node.Write{Write: own.Write{Batches: batches}, Epoch: epoch})
	return pending.Receipt(false), err
}

// FlagRefused is node.Node's.
func (a *Agent) FlagRefused(at time.Duration, refused *summary.Batch) {
	a.drive(func(now clock.Time) { a.node.FlagRefused(now, at, refused) })
}

// WithoutReceipts returns the agent as a sink for input whose sender hears nothing back. It waits for no disk.
func (a *Agent) WithoutReceipts() local.Sink { return receiptless{a} }

type receiptless struct{ *Agent }

func (s receiptless) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	pending, err := s.Write(node.Write{Write: own.Write{Batches: batches}, Epoch: epoch, NoReceipt: true})
	return pending.receipt, err
}

// Backdated returns the agent as a sink for readings that only settle, as of a wall time. It waits for no disk.
func (a *Agent) Backdated(at time.Duration) local.Sink { return backdated{a, at} }

type backdated struct {
	*Agent
	at time.Duration
}

func (s backdated) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	pending, err := s.Write(node.Write{Write: own.Write{Batches: batches}, At: s.at, Ahead: 3 * time.Hour, NoReceipt: true})
	return pending.receipt, err
}

// LostWrites is own.Book.LostWrites as of the start.
func (a *Agent) LostWrites() bool { return a.writes.lostWrites }

// BatchCheckpoints returns, once, those that earlier processes logged with their writes. See own.Book.BatchCheckpoints.
func (a *Agent) BatchCheckpoints() (all [][]byte, current int) {
	all, a.writes.batchCheckpoints = a.writes.batchCheckpoints, nil
	return all, a.writes.currentBatchCheckpoints
}

// LogIsBehind reports whether the node ran on after the batch checkpoints and stop checkpoints were written, as on another folder. That is known soon after it has joined.
func (a *Agent) LogIsBehind() (behind, known bool) {
	a.drive(func(clock.Time) { behind, known = a.node.LogIsBehind() })
	return behind, known
}

// HandOver has the node's stop leave some bytes with its replicas.
func (a *Agent) HandOver(state []byte) { a.drive(func(clock.Time) { a.node.HandOver(state) }) }

// HandedOver returns what earlier processes gave to HandOver, joined. It waits a moment for the replicas, and reports whether they have said all.
func (a *Agent) HandedOver() (all []byte, known bool) {
	a.awaitLogCheck()
	a.drive(func(clock.Time) { all, known = a.node.HandedOver() })
	return all, known
}

// Pending is a write that the node has answered, and that may not have reached the disk yet.
type Pending struct {
	receipt api.Receipt
	ticket  wal.Ticket
	log     *writeLog
	// dated is set if it may have a file of its own. Its receipt then waits for the sync, which paces a backlog to what the disk can do.
	// With backlog it also waits for the node to add up earlier ones.
	dated, backlog bool
}

// Receipt waits a moment for the write to be logged, and with sync for longer until it is saved.
func (p Pending) Receipt(sync bool) api.Receipt {
	if !p.receipt.Counted {
		return p.receipt
	}
	if p.backlog {
		p.log.agent.awaitEnd(func(clock.Time) bool { return p.log.agent.node.HasBacklog() })
	}
	var err error
	if sync {
		err = p.log.awaitSynced(p.ticket, syncWait)
	} else {
		if err = p.log.awaitWritten(p.ticket); err == nil && p.dated {
			_ = p.log.awaitSynced(p.ticket, logWait)
		}
	}
	p.receipt.Saved, p.receipt.Logged = sync && err == nil, err == nil || p.ticket.Written.Err() == nil
	if err != nil {
		p.receipt.Disk = err.Error()
	}
	return p.receipt
}

// Write takes all of a write or none, and neither keeps nor changes its batches. A feeder with no sequence number only asks where it is.
func (a *Agent) Write(w node.Write) (Pending, error) {
	batches, feeder, err := w.Batches, w.Feeder.ID, error(nil)
	if w.Batches, err = a.prepare(batches); err != nil {
		return Pending{}, err
	}
	skipped, err := a.admit(&w)
	if err != nil {
		return Pending{}, err
	}
	for _, b := range batches {
		if b.BatchCheckpoint != nil {
			w.BatchCheckpoint = b.BatchCheckpoint
		}
	}
	if asks := w.Feeder; asks.Sequence == 0 {
		if w.Feeder = (own.Feeder{}); asks.Position != "" {
			a.drive(func(now clock.Time) { a.node.NoteStart(now, feeder, asks.Position) })
		}
	}
	room := entries.Get().(*[]byte)
	defer func() {
		if w.Encoded != nil && cap(w.Encoded) <= maxPooledEntry {
			*room = w.Encoded
		}
		entries.Put(room)
	}()
	if err := w.Encode(*room); err != nil {
		return Pending{}, err
	}
	switch {
	case w.At != 0: // The node leaves these for later, so they are checked now.
		if err := new(summary.Readings).Add(w.Batches...); err != nil {
			return Pending{}, err
		}
	case summary.Bulky(w.Batches):
		w.Batches = a.condense(w.Batches)
	}
	if feeder != "" {
		a.awaitLogCheck()
	}
	p := Pending{log: &a.writes, dated: w.At != 0}
	a.driveOnceDecided(func(now clock.Time) {
		var taken node.Outcome
		latest, sure := a.node.LatestOf(feeder)
		if taken, err = a.node.Write(now, &w); err != nil {
			return
		}
		p.ticket, p.receipt = taken.Ticket, api.Receipt{Epoch: taken.Epoch, Counted: taken.Counted, Reason: taken.Reason, Duplicate: taken.Duplicate, Awaited: taken.Awaited}
		p.backlog = p.dated && a.node.HasBacklog()
		if a.keepPromises(now, batches); !taken.Duplicate {
			p.receipt.Skipped = skipped
		}
		if slices.ContainsFunc(batches, func(b *summary.Batch) bool { return b.Promise != nil }) {
			p.receipt.Boot, p.receipt.LeftOut = a.boot, a.node.LeftOut()
		}
		if !sure && w.Feeder.ID == "" {
			p.receipt.Counted, p.receipt.Reason = false, node.CheckingLog
		} else if feeder != "" && w.Feeder.Sequence != latest.Sequence+1 {
			p.receipt.Feeder = &api.Feeder{ID: feeder, Sequence: latest.Sequence, Position: latest.Position}
		}
	})
	return p, err
}

// awaitLogCheck holds up a process's first named writes for the moment that it takes to ask its replicas.
func (a *Agent) awaitLogCheck() { a.awaitEnd(a.node.ChecksLog) }

// awaitEnd returns once the node is no longer in some state, or after nodeWait.
func (a *Agent) awaitEnd(lasts func(clock.Time) bool) {
	for start, goesOn := time.Now(), false; time.Since(start) < nodeWait; time.Sleep(nodeRetry) {
		if a.drive(func(now clock.Time) { goesOn = lasts(now) }); !goesOn {
			return
		}
	}
}

// prepare returns the batches prepared and with the agent's own labels, and leaves them unchanged. It needs no mutex.
func (a *Agent) prepare(batches []*summary.Batch) ([]*summary.Batch, error) {
	prepared := make([]*summary.Batch, len(batches))
	for i, b := range batches {
		var err error
		if prepared[i], err = b.PreparedUnder(a.cfg.Labels); err != nil {
			return nil, err
		}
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
