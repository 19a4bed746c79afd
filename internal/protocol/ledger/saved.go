package ledger

import (
	"encoding/binary"
	"time"

	"peerstat/internal/base/wire"
)

// Recalled is what saved state says of the fleet beside its counts.
type Recalled struct {
	// Seeds are those that its process was started with, or nil if it does not say.
	Seeds []string
	// Nodes is how many it lists as up, if that is more than it expects for no known reason.
	Nodes int
}

// Save appends the ledger for a later process.
func (l *Ledger) Save(b []byte) []byte { return l.append(b, l.departed) }

// SaveFormat2 appends as much of the ledger as saved state of format 2 has a place for.
func (l *Ledger) SaveFormat2(b []byte) []byte {
	return l.appendRows(b, l.departed, (*row).appendFormat2)
}

// Restore takes in what Save wrote.
func (l *Ledger) Restore(r *wire.Reader, wall time.Duration) {
	seeded := r.Bool()
	l.mergeRows(r, seeded, wall, func(r *wire.Reader) row { return withoutStops(readRow(r)) })
}

// SaveTrailer appends what SaveFormat2 has no place for.
func (l *Ledger) SaveTrailer(b []byte, seeds []string) []byte {
	b = wire.AppendInt(b, len(seeds))
	for _, seed := range seeds {
		b = wire.AppendBytes(b, seed)
	}
	b = l.Save(binary.AppendVarint(b, int64(l.epochs.Length)))
	b = l.appendSurplus(wire.AppendBool(l.appendSightings(b), l.Copied()))
	var names []absences
	for i := range l.rows {
		if a := l.rows[i].absences; a.names() > 0 && a.names() <= maxNames {
			names = append(names, a)
		}
	}
	return appendNames(b, names)
}

// RestoreTrailer follows RestoreFormat2, and gives the counts their dates back. A change of epoch length
// splits a fleet as an upgrade does, so then they stay undated.
func (l *Ledger) RestoreTrailer(r *wire.Reader, wall time.Duration) {
	l.Recalled.Seeds = make([]string, r.Int(r.Len()))
	for i := range l.Recalled.Seeds {
		l.Recalled.Seeds[i] = string(r.Bytes(r.Len()))
	}
	into := l
	if time.Duration(r.Varint()) != l.epochs.Length {
		into = New(l.epochs) // only to check it
	}
	into.Restore(r, wall)
	if r.Len() > 0 {
		into.readSightings(r, wall)
		l.copied = r.Bool()
	}
	if r.Len() > 0 {
		into.readSurplus(r)
		for _, a := range readNames(r, l.epochs.At(wall)) {
			if at, found := into.find(a.row.Name); found {
				into.rows[at].absences = a
			}
		}
	}
}

// RestoreFormat2 takes in what SaveFormat2 wrote, and reports whether any count had been lowered.
func (l *Ledger) RestoreFormat2(r *wire.Reader, wall time.Duration) (fallen bool) {
	seeded := r.Bool()
	return l.restoreUndated(r, seeded, wall, readFormat2)
}

// RestoreFormat1 is RestoreFormat2 for format 1, whose fleet is taken to have reached its seeds.
func (l *Ledger) RestoreFormat1(r *wire.Reader, wall time.Duration) (fallen bool) {
	return l.restoreUndated(r, true, wall, readCount)
}

// restoreUndated takes the counts of an earlier release without their dates. In a slow upgrade the nodes that are
// still to come stop expecting those that have gone ahead, and those falls must not prevail among the upgraded.
func (l *Ledger) restoreUndated(r *wire.Reader, seeded bool, wall time.Duration, read func(*wire.Reader) row) (fallen bool) {
	l.mergeRows(r, seeded, wall, func(r *wire.Reader) row {
		saved := withoutStops(read(r))
		fallen = fallen || saved.date > 0
		if saved.nodes > 0 {
			saved.date = 0
		}
		return saved
	})
	return fallen
}

// withoutStops drops a saved row's pending stops: the nodes may have come back unseen.
func withoutStops(saved row) row {
	for i, c := range saved.changes {
		saved.changes[i] = change{epoch: c.epoch, left: c.left}
		if c.left > 0 {
			saved.changes[i].stoppers = c.stoppers
		}
	}
	return saved
}

// Doubt makes the seeds count as not reached, until they are reached again or a peer says that they have been.
func (l *Ledger) Doubt() {
	l.seeded = false
	l.changed()
}

// DoubtCopy is Doubt for counts that were restored from a copy of saved state.
func (l *Ledger) DoubtCopy() {
	l.copied = true
	l.Doubt()
}
