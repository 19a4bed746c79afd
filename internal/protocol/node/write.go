package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/wal"
)

// MaxLateness is how far back a write may be dated. Settlement takes rows for a day longer.
const MaxLateness = 6 * 24 * time.Hour

// Write is readings, and where they are to go.
type Write struct {
	own.Write
	// Epoch, if not nil, must be the open epoch.
	Epoch *int64
	// At, if not zero, is the wall time to which the readings belong. They then only settle.
	At time.Duration
	// Ahead is how far At may be in the future, for growth that was waiting for later epochs.
	Ahead time.Duration
	// NoReceipt is for input whose sender cannot be told to send it again. What the open epoch will not count then settles, if it can be dated.
	// Such input has ceilings of its own, and is not held to those of dated writes.
	NoReceipt bool
	// FirstTry is the feeder's word that it has never sent these readings before.
	FirstTry bool
}

// Receipt says where readings went.
type Receipt struct {
	Epoch int64
	// Counted is false if the readings were not taken. Reason then says why.
	Counted bool
	Reason  string
}

// Outcome is a receipt, and what the log has to add to it.
type Outcome struct {
	Receipt
	// Ticket is set if the write is counted.
	Ticket wal.Ticket
	// Duplicate is set if it had been taken before.
	Duplicate bool
	// Awaited is set if a counted write is one that windows are known to wait for.
	Awaited bool
}

// ErrStopping refuses readings after Stop.
var ErrStopping = errors.New("the agent is stopping, and has handed over its readings: write to its successor")

// WrongEpochError refuses readings meant for an epoch that is not open.
type WrongEpochError struct{ Asked, Open int64 }

func (e *WrongEpochError) Error() string {
	return fmt.Sprintf("epoch %d is not open; the open one is %d", e.Asked, e.Open)
}

// Record adds all the batches to the open epoch, or none. If epoch is not nil it must be the open one.
func (n *Node) Record(now clock.Time, epoch *int64, batches ...*summary.Batch) (Receipt, error) {
	result, err := n.Write(now, &Write{Write: own.Write{Batches: batches}, Epoch: epoch})
	return result.Receipt, err
}

// Write takes all of a write or none. What it says is counted is in the node's own rows too, and on its way to the log.
func (n *Node) Write(now clock.Time, w *Write) (Outcome, error) {
	n.catchUp(now)
	if n.exit.Stopping() || w.Feeder.ID != "" && n.calendar.open > n.calendar.last { // The last epoch has the last marks.
		return Outcome{}, ErrStopping
	}
	checking := w.Feeder.ID != "" && n.ChecksLog(now)
	seen, err := n.book.Seen(w.Feeder)
	if err != nil || seen.Taken {
		return Outcome{Receipt{Epoch: seen.Epoch, Counted: seen.Taken}, seen.Ticket, seen.Taken, seen.Taken && n.isAwaited()}, err
	}
	if checking {
		if f := n.openFlight(); w.At == 0 && n.calendar.counts(f.epoch) {
			f.spoiled = true
		}
		return Outcome{Receipt: Receipt{Epoch: n.calendar.open, Reason: CheckingLog}}, nil
	}
	if n.book.HasDisk() || w.At != 0 {
		if err := w.Encode(nil); err != nil {
			return Outcome{}, err
		}
	}
	take := n.takeLive
	if w.At != 0 {
		take = n.takeLate
	}
	doubted := seen.Doubted || !w.FirstTry && n.book.MayRepeat(w.Feeder, n.statedEpoch(w))
	w.Unawaited = !n.isAwaited()
	result, err := take(now, w)
	if result.Awaited = result.Counted && !w.Unawaited; result.Counted && w.Unawaited && !w.IsBlank() {
		n.reportNotAwaited()
	}
	if result.Counted && doubted {
		flags := &summary.Batch{Missing: summary.Keys(w.Batches), BestEffort: true}
		_, _ = n.Write(now, &Write{Write: own.Write{Batches: []*summary.Batch{flags}}, At: w.At, NoReceipt: w.At != 0}) // It goes where the write went.
	}
	if result.Counted && !w.FirstTry && n.statedEpoch(w) == 0 {
		n.book.NoteUndated(&w.Write, doubted)
	}
	return result, err
}

// HasNumber reports whether a write of this name would add nothing, since it was or may have been taken.
func (n *Node) HasNumber(named own.Feeder) bool {
	seen, err := n.book.Seen(named)
	return seen.Taken || err != nil
}

// FlagRefused marks the metrics of a dated write that was refused, at its date. As in the open epoch, names that are not known may be slips.
func (n *Node) FlagRefused(now clock.Time, at time.Duration, refused *summary.Batch) {
	flags := &summary.Batch{Missing: n.book.KnownLate(refused.Refused, &n.roster), LostAny: refused.LostAny}
	if !flags.IsBlank() {
		_, _ = n.Write(now, &Write{Write: own.Write{Batches: []*summary.Batch{flags}}, At: at}) // No window has a date that is out of range.
	}
}

// statedEpoch returns the epoch that a write says its readings are from, or zero. A retry may name a later epoch than its first try did.
// So a named epoch is believed only of a feeder that makes promises, which flags whatever it sends late.
func (n *Node) statedEpoch(w *Write) int64 {
	if w.Epoch != nil && slices.ContainsFunc(w.Batches, func(b *summary.Batch) bool { return b.Promise != nil }) {
		return *w.Epoch
	}
	return n.epochs.At(w.At)
}

const noRoom = "this node's disk takes nothing, and its memory has no room for more writes: check --data-dir and its free space"

const backlogged = "this node is still adding up earlier dated writes: send this one again in a moment"

const behind = "this node is still adding up the series of earlier epochs: send this again in a moment, and check its CPU"

// HasBacklog reports whether dated writes come faster than the node adds them up.
func (n *Node) HasBacklog() bool {
	isLong, _ := n.book.Backlog()
	return isLong
}

// CheckingLog is why a write must wait for what it needs from the log.
const CheckingLog = "this node is finding out from its peers whether its log is up to date"

// ChecksLog has the node ask its replicas what its feeders have written, if it has not yet. It reports whether
// it is waiting for their reply. A node that has not joined asks later, and takes no write until then.
func (n *Node) ChecksLog(now clock.Time) bool {
	if n.catchUp(now); n.book.WantCheck() {
		n.run(now)
	}
	return n.book.Checking() && n.trusted() && !n.exit.Stopping()
}

// LogIsBehind reports whether replicas have shown that the node ran on after the log which this process found.
func (n *Node) LogIsBehind() (behind, known bool) {
	return n.book.Behind(), n.book.Behind() || !n.book.CheckingBatchCheckpoints()
}

// HandOver has the node's last row carry some bytes for its later processes.
func (n *Node) HandOver(state []byte) { n.book.HandOver(state) }

// HandedOver returns those of earlier processes, and whether the replicas have said all.
func (n *Node) HandedOver() (all []byte, known bool) {
	return n.book.HandedOver(), !n.book.CheckingBatchCheckpoints()
}

// NoteStart keeps the position from which a feeder would go on if LatestOf had none for it. LatestOf gives that from then on, to later processes too.
func (n *Node) NoteStart(now clock.Time, feeder, position string) {
	if n.catchUp(now); !n.exit.Stopping() {
		n.book.NoteStart(feeder, position)
	}
}

// LatestOf returns a feeder's write with the highest sequence number, or the zero value. It is not sure while replicas are still to be asked.
func (n *Node) LatestOf(feeder string) (latest own.Feeder, sure bool) {
	return n.book.Latest(feeder), feeder == "" || !n.book.Checking()
}

func (n *Node) takeLive(now clock.Time, w *Write) (Outcome, error) {
	open, f := n.calendar.open, n.openFlight()
	if w.Epoch != nil && *w.Epoch != open {
		return Outcome{}, &WrongEpochError{Asked: *w.Epoch, Open: open}
	}
	reason := n.uncounted()
	if reason == "" && n.time.MayMisdate(now) {
		reason = "this node's clock has moved away from a peer's, by whose time another epoch is open: check NTP"
	}
	if reason == "" && !w.NoReceipt && f.page.IsBehind() {
		reason = behind
	}
	if reason != "" {
		f.spoiled = f.spoiled || n.calendar.counts(open) // The node may yet join and be counted, but without these.
		return Outcome{Receipt: Receipt{Epoch: open, Reason: reason}}, n.passOver(now, w)
	}
	if err := f.readings.Add(w.Batches...); err != nil {
		return Outcome{}, err
	}
	f.confirm(now)
	f.page.Holds(f.readings.Held())
	f.fed = f.fed || slices.ContainsFunc(w.Batches, (*summary.Batch).MayHaveReadings)
	return Outcome{Receipt: Receipt{Epoch: open, Counted: true}, Ticket: f.page.Log(&w.Write)}, nil
}

// passOver handles a write that the open epoch will not count. If its sender gets a receipt it will come again, so it must not settle now.
func (n *Node) passOver(now clock.Time, w *Write) error {
	open := n.calendar.open
	wrongTime := n.time.Off() || n.time.Refuses(open) || n.time.Astray() || n.time.MayMisdate(now) || n.relives(open)
	err := (&summary.Readings{Roster: &n.roster}).Add(w.Batches...)
	if err != nil || !w.NoReceipt || wrongTime || n.standing.refusal != "" || n.book.IsFull() {
		return err
	}
	if err := w.Encode(nil); err != nil {
		return err
	}
	if n.trusted() {
		n.book.LogLate(open, &w.Write)
	} else {
		n.book.Hold(open, &w.Write)
	}
	return nil
}

func (n *Node) takeLate(now clock.Time, w *Write) (Outcome, error) {
	if !n.trusted() {
		return Outcome{Receipt: Receipt{Epoch: n.calendar.open, Reason: n.obstacle()}}, nil
	}
	const skew = time.Second
	if age := now.Wall - w.At; age < -skew-w.Ahead || age > MaxLateness {
		return Outcome{}, errors.New(`"at" must be in the last six days, by the agent's clock`)
	}
	if n.book.IsFull() {
		n.openFlight().spoiled = true
		return Outcome{Receipt: Receipt{Epoch: n.calendar.open, Reason: noRoom}}, nil
	}
	if !w.NoReceipt {
		if _, isFull := n.book.Backlog(); isFull {
			return Outcome{Receipt: Receipt{Epoch: n.calendar.open, Reason: backlogged}}, nil
		}
		if err := n.book.AdmitLate(&w.Write, &n.roster); err != nil {
			return Outcome{}, err
		}
	}
	n.openFlight().dated = true
	epoch := n.epochs.Dating(min(w.At, n.epochs.Close(n.calendar.open+int64(w.Ahead/n.epochs.Length))-1))
	return Outcome{Receipt: Receipt{Epoch: epoch, Counted: true}, Ticket: n.book.LogLate(epoch, &w.Write)}, nil
}
