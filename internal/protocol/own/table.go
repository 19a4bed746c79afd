package own

import (
	"encoding/binary"
	"fmt"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/wal"
)

// These are the bytes of the log's table of feeders, and of a feeder's mark.
// Each has a first part, which is all that e10c37fd writes and reads, and the rest after it.

const feedersStream = "feeders"

func (f *feeder) appendFirst(b []byte, position string) []byte {
	b = wire.AppendInt(binary.AppendUvarint(binary.AppendVarint(wire.AppendBytes(b, position), f.at-f.epoch), f.forgotten), len(f.runs))
	for _, r := range f.runs {
		b = r.append(b)
	}
	return b
}

func readFirst(r *wire.Reader, at int64) feeder {
	f := feeder{at: at, position: string(r.Bytes(MaxPosition)), epoch: at - r.Varint(), forgotten: r.Uvarint()}
	for range r.Int(maxRuns) {
		f.runs = append(f.runs, readRun(r))
	}
	return f
}

func (f *feeder) appendRest(b []byte) []byte {
	b = appendStarts(binary.AppendVarint(b, f.void), f.starts)
	b = binary.AppendVarint(binary.AppendVarint(b, f.doubt.lostIn), f.doubt.resumedIn)
	return binary.AppendUvarint(binary.AppendUvarint(b, f.doubt.through), f.borrowed)
}

func (f *feeder) readRest(r *wire.Reader) {
	f.void, f.starts, f.doubt, f.borrowed = r.Varint(), readStarts(r), doubt{r.Varint(), r.Varint(), r.Uvarint()}, r.Uvarint()
}

// append adds the state of a mark.
func (f *feeder) append(b []byte, position string) []byte {
	return f.appendRest(f.appendFirst(b, position))
}

func readFeeder(r *wire.Reader, at int64) feeder {
	f := readFirst(r, at)
	if r.Len() > 0 {
		f.readRest(r)
	}
	return f
}

// save queues the table, if it has changed. It must before a snapshot or a drop removes the entries that changed it.
func (t *feeders) save(log *wal.Log) {
	if !t.changed || !log.HasDisk() {
		return
	}
	ids := t.ids()
	numbered := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return t.byID[id].runs == nil })
	b := wire.AppendInt(wire.AppendBool(wire.AppendBytes(nil, t.name), t.stopped), len(numbered))
	for _, id := range numbered {
		f := t.byID[id]
		b = wire.AppendBool(f.appendFirst(binary.AppendVarint(wire.AppendBytes(b, id), f.at), f.position), f.sure && t.stopped)
	}
	b = wire.AppendInt(b, len(ids))
	for _, id := range ids {
		b = t.byID[id].entry.append(t.byID[id].appendRest(wire.AppendBytes(b, id)))
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(t.gap.append(b), t.node.Node), t.node.Region)
	b, t.changed = binary.AppendVarint(binary.BigEndian.AppendUint32(b, t.seat), t.joinedIn), false
	b = register{t.lostIn, t.retirees()}.append(wire.AppendBool(t.lastBatchCheckpoint.append(b), t.lostWrites))
	b = wire.AppendBool(t.move.from.Append(binary.BigEndian.AppendUint32(t.unsent.append(b), t.machine)), t.move.isHeir)
	log.Snapshot(feedersStream, 0, t.unchecked.append(binary.AppendVarint(b, t.move.markedIn)))
}

func (t *feeders) load(log *wal.Log, cfg Config) error {
	_, data, err := log.ReadSnapshot(feedersStream)
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	name, stopped := string(r.Bytes(r.Len())), r.Bool()
	next := func() *feeder { return t.use(t.admit(string(r.Bytes(MaxFeederID)))) }
	for range r.Int(MaxFeeders) {
		f := next()
		*f = readFirst(r, r.Varint())
		f.sure, f.used = r.Bool(), t.writes
	}
	if r.Len() > 0 {
		for range r.Int(MaxFeeders) {
			f := next()
			f.readRest(r)
			f.entry = readEntryRef(r)
		}
		t.gap, t.node, t.seat = readGap(r), ident.ID{Node: r.Uint64(), Region: r.Uint32()}, r.Uint32()
		t.joinedIn, t.lastBatchCheckpoint, t.lostWrites = r.Varint(), readEntryRef(r), r.Bool()
		t.adopt(readRegister(r))
	}
	if r.Len() > 0 {
		t.unsent = readUnsentWrites(r)
	}
	if r.Len() > 0 {
		t.machine, t.move, t.unchecked = r.Uint32(), move{ident.ReadID(r), r.Bool(), r.Varint()}, readUnchecked(r)
	}
	if r.Err() != nil {
		*t = feeders{}
		return fmt.Errorf("the table of feeders %w", wal.ErrDamaged)
	}
	t.sound, t.isCopy = name == cfg.Name && !cfg.IsCopy, cfg.IsCopy
	isInPlace := t.seat != 0 && t.seat == cfg.Seat || t.machine != 0 && t.machine == cfg.Machine // No clone of the disk is.
	hasSeat, hasMoved := isInPlace && !cfg.IsCopy, t.hasMoved(ident.Of(cfg.Region, cfg.Name))
	t.crashed, t.isAnothers = !stopped && t.sound, !hasSeat && (name != cfg.Name || hasMoved)
	t.isInPlace, t.hasStopped = isInPlace, stopped
	if hasMoved && t.move.from == (ident.ID{}) {
		t.move.from, t.move.isHeir = t.node, isInPlace
	}
	if t.isRenamed = hasSeat && name != cfg.Name; !t.sound && !t.isRenamed {
		t.node = ident.ID{}
	}
	return nil
}

// hasMoved reports whether the table was written under another id.
func (t *feeders) hasMoved(to ident.ID) bool { return t.node != ident.ID{} && t.node != to }
