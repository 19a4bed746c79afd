package own

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A node that changes its name or region gets other replicas, and to the former ones it is merely down. If the change is undone without
// its folder, nothing would show that the feeders have gone on. So a process that finds the log of another id leaves a mark under that id.

// movedMark is that mark. Its state is a bool, which is set if its process took that node's place, and is no clone. No feeder has this name.
const movedMark = "\xfe"

// formerStream has the Former id and the end of its rows, until some process has ended the wait for it.
const formerStream = "former"

// move is what a log knows of changes of id.
type move struct {
	// from is the id that has yet to get its mark, or zero, and isHeir is that mark's state.
	from   ident.ID
	isHeir bool
	// markedIn is the epoch of the last such mark that the log has made or heeded.
	markedIn int64
}

// Former returns the id of the log's last process, if this one has taken its place under another name or region.
func (b *Book) Former() (id ident.ID, ok bool) {
	return b.namesakes.former, b.feeders.isInPlace && b.namesakes.former != ident.ID{}
}

// EndFormer reports, once, that the process with the Former id has crashed and that peers have all its rows. It returns an epoch by which those end.
// It never reports a process that was waiting for another of its name.
func (b *Book) EndFormer() (until int64, ok bool) {
	n := &b.namesakes
	if _, ok := b.Former(); !ok || n.formerUntil == 0 || len(b.unread)+len(b.rebuilt)+len(b.gapped)+len(b.damaged) > 0 {
		return 0, false
	}
	for key := range b.untaken {
		if key.ID == n.former {
			return 0, false
		}
	}
	until, n.formerUntil, n.formerEndedAt = n.formerUntil, 0, b.host.Now.Mono
	return until, true
}

// recallFormer notes how far the rows of the Former id reach, given those of the log.
func (b *Book) recallFormer(keys []settle.Key, epochs clock.Epochs) {
	for _, key := range keys {
		if n := &b.namesakes; key.ID == n.former && n.wasAlone && !b.feeders.hasStopped {
			n.formerUntil = max(n.formerUntil, epochs.At(time.Duration(key.End())*time.Second))
		}
	}
	n := &b.namesakes
	if _, ok := b.Former(); ok && n.formerUntil > 0 {
		b.log.Snapshot(formerStream, 1, binary.AppendVarint(n.former.Append(nil), n.formerUntil))
		return
	}
	_, saved, _ := b.log.ReadSnapshot(formerStream) // The reader fails too.
	r := wire.NewReader(saved)
	id, until := ident.ReadID(r), r.Varint()
	if r.Err() == nil && n.former == (ident.ID{}) && b.feeders.sound {
		n.former, n.formerUntil = id, until
	} else if saved != nil {
		b.log.Drop(formerStream)
	}
}

// dropFormer tells later processes that the wait for the Former id is over, once the fleet has had time to hear of that.
func (b *Book) dropFormer() {
	if n := &b.namesakes; n.formerEndedAt != 0 && b.host.Now.Mono >= n.formerEndedAt+risesIn {
		n.formerEndedAt = 0
		b.log.Drop(formerStream)
	}
}

// ranBeside reports whether a row of the node's present id is of another node: one that ran while this log was written under a former id.
func (b *Book) ranBeside(row settle.Row, figures *body.Body, ranUntil int64) bool {
	logEnd := b.check.renamedAfter
	if logEnd == 0 || ranUntil < logEnd {
		return false
	}
	first, last := figures.Span()
	window, err := body.Read(row, first, last)
	if err != nil {
		return false
	}
	c, _ := window.Census()
	return c.CountsNodes() && first+int64(c.Lead) < logEnd-1
}

// outdate makes the table's feeders newer than the marks that such a node has left up to some epoch, for later processes too.
// Feeders of one id on two nodes have nothing in common.
func (t *feeders) outdate(epoch int64) {
	for _, f := range t.byID {
		if !f.isLearnt && f.runs != nil && f.at <= epoch {
			f.at, f.unmarked, t.changed = epoch+1, true, true
		}
	}
}

// markMove comes before a write is logged. A process that no feeder and no sender of totals has reached has made nothing out of date.
func (b *Book) markMove(w *Write) {
	t, m := &b.feeders, &b.feeders.move
	if m.from == (ident.ID{}) || w.Feeder.ID == "" && w.BatchCheckpoint == nil || b.open == 0 {
		return
	}
	if m.from != b.host.ID && (len(t.byID) > 0 || b.batchCheckpoints.last > 0) {
		b.madeUp, m.markedIn = b.madeUp+1, b.open
		figures := body.Marked(nil, b.open, []body.Mark{{Feeder: movedMark, Epoch: b.open, State: wire.AppendBool(nil, m.isHeir)}})
		b.Inherit([]settle.Row{{Key: settle.OwnKey(m.from, b.madeUpBoot(b.madeUp), b.host.Epochs, b.open), Weight: 1, Body: figures.Bytes()}})
	}
	m.from, t.changed = ident.ID{}, true
	t.save(b.log)
}

// heedMoves takes the marks of the node's other processes. If a move is the last that they and the log show, any position is from
// before it. One that may have been a clone's counts only if the node has not run since. Positions and totals then still stand,
// and what the feeder sends again is flagged.
func (b *Book) heedMoves(marks []signed) {
	c, t := &b.check, &b.feeders
	knownUntil := max(t.unchecked.since, c.movedIn+1)
	for _, m := range marks {
		if m.isFeeders() && !slices.Contains(t.unchecked.boots, m.row.Boot) {
			knownUntil = max(knownUntil, c.endings[m.row.Boot].epoch)
		}
	}
	ranUntil := c.logEnd
	for _, e := range c.endings {
		ranUntil = max(ranUntil, e.epoch)
	}
	for _, m := range marks {
		isHeir := wire.NewReader(m.State).Bool()
		if m.Feeder != movedMark || m.Epoch < knownUntil || !isHeir && m.Epoch < ranUntil {
			continue
		}
		if t.lose(c.firstEpoch); !isHeir {
			continue
		}
		if t.voidPositions(c.firstEpoch, b.host.Boot); m.Epoch > t.move.markedIn {
			t.move.markedIn, t.changed = m.Epoch, true
			b.retract(m.Epoch + 1)
		}
	}
}
