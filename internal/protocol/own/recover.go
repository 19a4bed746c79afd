package own

import (
	"encoding/hex"
	"errors"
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
	// AwaitSync is called beside the node. It returns once the entry is synced, or the disk has had its time.
	AwaitSync func(wal.Ticket)
}

// Open returns a Book with what earlier processes left in a log. With an error it still works, and lacks what could not be read.
func Open(cfg Config) (*Book, error) {
	b := New()
	b.log, b.awaitSync = cfg.Log, cfg.AwaitSync
	streams, err := b.log.Recover()
	if slices.Contains(streams, wal.Stream{Name: feedersStream}) {
		err = errors.Join(err, b.feeders.load(b.log, cfg))
	}
	b.memos.load(b.log, streams)
	for _, s := range streams {
		switch key, isRow := keyOf(s.Name); {
		case isRow && s.HasEntries:
			err = errors.Join(err, b.rebuild(key, cfg))
		case isRow:
			b.unread = append(b.unread, key)
		}
	}
	slices.SortFunc(b.unread, settle.Key.Compare)
	b.recallAttendance(cfg)
	b.memos.order(b.log, b.feeders.sound)
	b.feeders.recovered(b.log, cfg.Name)
	b.check.logEnd = max(b.check.logEnd, b.attendance.accounted.Last(), b.feeders.lastWrite())
	b.check.wanted = b.feeders.hasPositions() || b.memos.recovered != nil
	for _, r := range b.rebuilt {
		b.log.Snapshot(streamOf(r.Key), r.Weight, r.Body)
	}
	return b, err
}

func keyOf(stream string) (settle.Key, bool) {
	encoded, _ := hex.DecodeString(stream) // The key's own name tells.
	r := wire.NewReader(encoded)
	key := settle.ReadKey(r)
	return key, r.Err() == nil && streamOf(key) == stream
}

// rebuild adds to a row's snapshot the writes that came after it.
func (b *Book) rebuild(key settle.Key, cfg Config) error {
	stream, again := streamOf(key), replay{origin: summary.Origin{ID: key.ID, Boot: key.Boot}}
	if key.ID == ident.Of(cfg.Region, cfg.Name) {
		again.origin.Name = cfg.Name
	}
	if key.ID.Region == ident.RegionOf(cfg.Region) {
		again.region = cfg.Region
	}
	covered, encoded, damage := b.log.ReadSnapshot(stream)
	if damage != nil && !errors.Is(damage, wal.ErrDamaged) {
		return damage
	}
	if encoded != nil {
		again.figures, damage = body.Decode(encoded)
	}
	weight := covered
	err := b.log.ReadEntries(stream, func(number uint64, encoded []byte) {
		e, err := readEntry(encoded)
		if err != nil {
			return
		}
		b.feeders.take(e.Feeder, e.epoch, e.epoch+e.late, wal.Ticket{})
		b.check.logEnd = max(b.check.logEnd, e.epoch+e.late)
		if e.memo.data != nil {
			b.memos.recovered = append(b.memos.recovered, memo{e.memo.number, slices.Clone(e.memo.data)})
		}
		if number > covered {
			again.add(e)
			weight = number
		}
	})
	switch figures := again.end(); {
	case err != nil:
		return err
	case figures == nil:
		b.log.Drop(stream)
	default:
		if damage != nil { // Any copy that a keeper has is likely to have more.
			weight = 1
		}
		b.rebuilt = append(b.rebuilt, settle.Row{Key: key, Weight: weight, Body: figures.Bytes()})
	}
	return damage
}

// readMore hands over some more of the rows that earlier processes finished, the newest first.
func (b *Book) readMore() {
	if len(b.unread) == 0 {
		return
	}
	unread, rows := b.unread, []settle.Row(nil)
	b.offload(func() {
		for bytes := 0; len(unread) > 0 && bytes < readBytes; unread = unread[:len(unread)-1] {
			r := settle.Row{Key: unread[len(unread)-1]}
			var err error
			if r.Weight, r.Body, err = b.log.ReadSnapshot(streamOf(r.Key)); errors.Is(err, wal.ErrDamaged) {
				b.log.Drop(streamOf(r.Key))
			} else if r.Weight > 0 {
				rows, bytes = append(rows, r), bytes+len(r.Body)
			}
		}
	}, func() { b.unread, b.rebuilt = unread, rows })
}
