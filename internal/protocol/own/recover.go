package own

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// readBytes is how much of the earlier processes' rows one job reads. A node that was away for days may have many.
const readBytes = 1 << 20

// Config says whose log a Book is opened on.
type Config struct {
	Log *wal.Log
	// Region and Name are the node's.
	Region, Name string
	Epochs       clock.Epochs
	// IsCopy is set if the folder is known to be restored from a backup, or copied from another node's.
	IsCopy bool
	// Seat is as in Host. Machine, if not zero, is equal only for processes with one address on one machine, and outlasts a reboot.
	Seat, Machine uint32
	// AwaitSync is called beside the node. It returns once the entry is synced, or the disk has had its time.
	AwaitSync func(wal.Ticket)
	// Report, if not nil, is told of each row that cannot be read after Open. It is called on the node.
	Report func(error)
}

// Open returns a Book with what earlier processes left in a log. With an error it still works, and lacks what could not be read.
func Open(cfg Config) (*Book, error) {
	b := New()
	b.opened, b.log, b.awaitSync, b.check.covered, b.check.logged = cfg, cfg.Log, cfg.AwaitSync, map[string]uint64{}, map[uint32]bool{}
	streams, err := b.log.Recover()
	b.isUnlisted = err != nil
	if slices.Contains(streams, wal.Stream{Name: feedersStream}) {
		err = errors.Join(err, b.feeders.load(b.log, cfg))
	}
	err = errors.Join(err, b.batchCheckpoints.load(b.log, streams))
	b.recallTenure()
	b.recalled = b.namesakes.own
	b.recallLife(cfg)
	found := newSurvivors()
	for _, s := range streams {
		key, isRow := keyOf(s.Name)
		if isRow {
			b.check.logged[key.Boot] = true
		}
		switch {
		case isRow && s.HasEntries:
			recovered := b.rebuild(key, &found, b.recallEntries(key))
			if err = errors.Join(err, recovered.err); !b.keepRecovered(recovered) {
				found.covered[s.Name], b.unread, b.unopened[key] = math.MaxUint64, append(b.unread, key), true
			}
		case isRow:
			b.unread = append(b.unread, key)
		}
	}
	slices.SortFunc(b.unread, settle.Key.Compare)
	err = errors.Join(err, b.checkRows(&found, cfg.Epochs))
	b.recallFeeders(&found, cfg.Epochs)
	maps.DeleteFunc(b.feeders.unsent, func(key settle.Key, _ []*unsentWrite) bool { // The others have been taken, or are known to be lost.
		_, isLogged := slices.BinarySearchFunc(streams, streamOf(key), func(s wal.Stream, name string) int { return cmp.Compare(s.Name, name) })
		return !isLogged || b.isDamaged(key)
	})
	b.recallAttendance(cfg)
	b.holdGapped()
	b.check.lacksEntries = len(b.unopened) > 0
	isDamaged := err != nil || b.damaged != nil
	b.feeders.lostWrites = b.feeders.lostWrites || isDamaged
	b.batchCheckpoints.order(b.log, b.feeders.sound && !isDamaged)
	b.feeders.machine = cfg.Machine
	b.feeders.recovered(b.log, cfg.Name)
	b.check.logEnd = max(b.check.logEnd, b.attendance.accounted.Last(), b.feeders.lastWrite())
	b.check.wanted = b.feeders.hasPositions() || b.batchCheckpoints.recovered != nil || len(b.check.recovered.keys)+len(b.feeders.unchecked.guessed.keys) > 0
	b.check.inherited, b.check.movedIn = b.feeders.gap, b.feeders.move.markedIn
	if t := &b.feeders; t.isInPlace && !t.isCopy && t.hasMoved(ident.Of(cfg.Region, cfg.Name)) {
		b.check.renamedAfter = cmp.Or(t.unchecked.since, b.check.logEnd) // An earlier process of this id may have had no reply.
	}
	return b, err
}

// checkRows reads the newest finished rows, so that damage to them is known before any retry comes.
func (b *Book) checkRows(found *survivors, epochs clock.Epochs) (damage error) {
	for i, end, bytes := len(b.unread)-1, max(len(b.unread)-checkedRows, 0), 0; i >= end && bytes < checkedBytes; i-- {
		if b.unopened[b.unread[i]] {
			continue
		}
		if covered, row, err := b.readRow(b.unread[i]); err == nil {
			found.add(row, covered)
			bytes += len(row.Body)
		} else if errors.Is(err, wal.ErrDamaged) {
			b.noteDamage(row.Key, epochs)
			b.log.Drop(streamOf(row.Key))
			b.unread, damage = slices.Delete(b.unread, i, i+1), err
		}
	}
	return damage
}

func keyOf(stream string) (settle.Key, bool) {
	encoded, _ := hex.DecodeString(stream) // The key's own name tells.
	r := wire.NewReader(encoded)
	key := settle.ReadKey(r)
	return key, r.Err() == nil && streamOf(key) == stream
}

// A row's snapshot is its body, and weighs as much as its number. One that must weigh less begins with
// the byte lighter, as no body of a process does, and its weight.
const lighter = 0

func decodeRow(key settle.Key, number uint64, snapshot []byte) settle.Row {
	if r := wire.NewReader(snapshot); r.Byte() == lighter {
		return settle.Row{Key: key, Weight: r.Uvarint(), Body: r.Rest()}
	}
	return settle.Row{Key: key, Weight: number, Body: snapshot}
}

// readRow returns a row's snapshot, which weighs nothing if there is none, and the number of the last entry that it covers.
func (b *Book) readRow(key settle.Key) (covered uint64, row settle.Row, err error) {
	covered, snapshot, err := b.log.ReadSnapshot(streamOf(key))
	return covered, decodeRow(key, covered, snapshot), err
}

// readRowToPut is readRow for a row that is to be stored as it is. One that be262857 logged may be too large for that, and is encoded again.
func (b *Book) readRowToPut(key settle.Key) (settle.Row, error) {
	_, row, err := b.readRow(key)
	if err != nil || len(row.Body) <= settle.MaxBody {
		return row, err
	}
	defer b.host.Turns.Take(len(row.Body))()
	figures, err := body.Decode(row.Body)
	if err != nil {
		return settle.Row{Key: key}, fmt.Errorf("%s: %w", streamOf(key), err)
	}
	row.Body = figures.Bytes()
	return row, nil
}

// recovery is what the log has of a row with entries.
type recovery struct {
	*rebuilding
	key settle.Key
	// isRemnant is set if what came before the entries is damaged. They are then likely to give way to a replica's copy of the row.
	isRemnant bool
	// hasLost is set if damage may have taken writes, and hasBody if anything is left.
	hasLost, hasBody bool
	// isUnread is set if a later try may find more. Any other error is damage.
	isUnread bool
	err      error
}

// lastCopy returns a row as of its last checkpoint or snapshot. The error is the snapshot's.
func (b *Book) lastCopy(key settle.Key) (*rebuilding, error) {
	cfg := b.opened
	blank := rebuilding{replay: newReplay(summary.Origin{ID: key.ID, Boot: key.Boot}, key, "", cfg.Epochs), tenure: b.recalled}
	if key.ID == ident.Of(cfg.Region, cfg.Name) {
		blank.origin.Name = cfg.Name
	}
	if key.ID.Region == ident.RegionOf(cfg.Region) {
		blank.region = cfg.Region
	}
	covered, row, err := b.readRow(key)
	if through, data := b.log.ReadCheckpoint(streamOf(key)); through > covered {
		if r := blank; r.begin(decodeRow(key, through, data), through, cfg.Epochs) == nil { // Otherwise its entries stand in for it.
			return &r, err
		}
	}
	if undecoded := blank.begin(row, covered, cfg.Epochs); undecoded != nil {
		err = fmt.Errorf("the snapshot of %s: %w", streamOf(key), undecoded)
	}
	return &blank, err
}

// rebuild adds to a row's last copy the writes that came after it, and shows each entry to visit. It waits for the disk, and does not change the Book.
func (b *Book) rebuild(key settle.Key, found *survivors, visit func(number uint64, e entry, recent int64)) recovery {
	stream := streamOf(key)
	r, damage := b.lastCopy(key)
	if damage != nil && !errors.Is(damage, wal.ErrDamaged) {
		return recovery{key: key, isUnread: true, err: damage}
	}
	isRemnant := damage != nil && r.row.Weight == 0
	if !isRemnant {
		found.add(r.row, r.covered)
	}
	var unreadable error
	recent := r.open - unsavedEpochs // Earlier writes have left, or a later process has doubts about them.
	err := b.log.ReadEntries(stream, func(number uint64, encoded []byte) {
		e, err := readEntry(encoded)
		if err != nil {
			unreadable = fmt.Errorf("entry %d of %s %w: %w", number, stream, wal.ErrDamaged, err)
		}
		if err != nil || isRemnant && (e.Feeder.ID != "" || e.batchCheckpoint.data != nil) { // A retry of that will count.
			r.covered = max(r.covered, number)
			return
		}
		found.take(e, entryRef{stream: stream, number: number})
		visit(number, e, recent)
		r.take(number, e)
	})
	if err != nil && !errors.Is(err, wal.ErrDamaged) {
		return recovery{key: key, isUnread: true, err: err}
	}
	err = cmp.Or(err, unreadable)
	return recovery{rebuilding: r, key: key, isRemnant: isRemnant, hasLost: isRemnant || err != nil, hasBody: r.finish(), err: errors.Join(damage, err)}
}

// recallEntries returns what Open does with each entry of a row. Those from the epoch recent on may have reached no peer.
func (b *Book) recallEntries(key settle.Key) func(number uint64, e entry, recent int64) {
	noted, page, previous := b.feeders.unsent.noted(key), uint64(0), uint64(0)
	return func(number uint64, e entry, recent int64) {
		if number != previous+1 { // A close has used up a number.
			page = number
		}
		if previous = number; number > noted {
			b.feeders.note(e.Feeder, key, page, number)
		}
		if e.epoch+e.late >= recent && (e.Feeder.ID != "" || e.batchCheckpoint.data != nil) {
			b.check.recovered.add(&e.Write, e.epoch)
		}
		b.check.logEnd = max(b.check.logEnd, e.epoch+e.late)
		if e.batchCheckpoint.data != nil {
			b.batchCheckpoints.recovered = append(b.batchCheckpoints.recovered, batchCheckpoint{e.batchCheckpoint.number, slices.Clone(e.batchCheckpoint.data)})
		}
	}
}

// keepRecovered sees to a row's delivery, and reports false if it must be read again.
func (b *Book) keepRecovered(r recovery) bool {
	if r.isUnread {
		return false
	}
	if b.check.covered[streamOf(r.key)] = r.covered; r.hasLost {
		b.noteDamage(r.key, b.opened.Epochs)
	}
	switch {
	case !r.hasBody:
		b.log.Drop(streamOf(r.key))
	case r.isRemnant:
		r.row.Weight = 1
		b.keepRebuilt(r.rebuilding)
	case r.mayLackMore():
		b.gapped, b.rebuilt = append(b.gapped, r.rebuilding), append(b.rebuilt, r.row)
	default:
		b.keepRebuilt(r.rebuilding)
	}
	return true
}

// keepRebuilt has a row replace its entries, and be Put.
func (b *Book) keepRebuilt(r *rebuilding) {
	var weight []byte
	if r.row.Weight < r.covered {
		weight = binary.AppendUvarint([]byte{lighter}, r.row.Weight)
	}
	b.log.Snapshot(streamOf(r.row.Key), r.covered, weight, r.row.Body)
	b.rebuilt = append(b.rebuilt, r.row)
}

// readMore hands over some more of the rows that earlier processes left, the newest first.
func (b *Book) readMore() {
	if len(b.unread) == 0 || b.host.Now.Mono < b.rereadAt {
		return
	}
	unread, unopened, found := b.unread, maps.Clone(b.unopened), newSurvivors()
	var rows []settle.Row
	var recovered []recovery
	var damaged, failed []settle.Key
	var failure error
	b.offload(func() {
		for bytes := 0; len(unread) > 0 && bytes < readBytes; unread = unread[:len(unread)-1] {
			key := unread[len(unread)-1]
			if unopened[key] {
				recovered = append(recovered, b.rebuild(key, &found, func(uint64, entry, int64) {}))
				continue
			}
			r, err := b.readRowToPut(key)
			if failure = cmp.Or(failure, err); errors.Is(err, wal.ErrDamaged) {
				damaged = append(damaged, key)
			} else if err != nil {
				failed = append(failed, key)
			} else if r.Weight > 0 {
				rows, bytes = append(rows, r), bytes+len(r.Body)
			}
		}
	}, func() {
		b.rebuilt = append(b.rebuilt, rows...)
		for _, r := range recovered {
			if failure = cmp.Or(failure, r.err); !b.keepReopened(r) {
				failed = append(failed, r.key)
			}
		}
		b.recallReopened(&found)
		b.unread = slices.Concat(failed, unread)
		if failed != nil {
			b.rereadAt = b.host.Now.Mono + rereadAfter
		}
		for _, key := range damaged {
			b.noteDamage(key, b.host.Epochs)
			b.forgetLostWrites(&feeders{})
			b.drop(key)
		}
		if failure != nil && b.opened.Report != nil {
			b.opened.Report(failure)
		}
	})
}
