package own

import (
	"errors"
	"fmt"
	"slices"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/wal"
)

// Inherit logs and delivers rows that an earlier process left elsewhere than in the log.
func (b *Book) Inherit(rows []settle.Row) {
	for _, r := range rows {
		b.log.Snapshot(streamOf(r.Key), r.Weight, r.Body)
	}
	b.rebuilt = append(b.rebuilt, rows...)
}

// Absorb takes over the rows of a second log of the same fleet. Call it after Open and before Start, as it waits for the disk.
// It reports whether this log now has all that can ever be read of that one. The error may then be its damage.
func (b *Book) Absorb(log *wal.Log) (isWhole bool, err error) {
	cfg := b.opened
	cfg.Log = log
	second, damage := Open(cfg)
	if len(second.unopened) > 0 || second.isUnlisted {
		return false, damage
	}
	second.releaseGapped()
	for _, row := range second.rebuilt {
		err = errors.Join(err, b.absorb(row))
	}
	for i := 0; i < len(second.unread) && err == nil; i++ {
		_, row, unread := second.readRow(second.unread[i])
		switch {
		case unread == nil:
			err = b.absorb(row)
		case errors.Is(unread, wal.ErrDamaged):
			b.noteDamage(row.Key, cfg.Epochs)
			damage = unread
		default:
			err = unread
		}
	}
	slices.SortFunc(b.unread, settle.Key.Compare)
	if err == nil {
		err = b.log.SyncAll()
	}
	return err == nil, errors.Join(err, damage)
}

// absorb logs a row, unless the log has as much of it already.
func (b *Book) absorb(row settle.Row) error {
	covered, _, err := b.readRow(row.Key)
	switch {
	case b.unopened[row.Key] || err != nil && !errors.Is(err, wal.ErrDamaged):
		return fmt.Errorf("%s is in both logs, and cannot be read in the first", streamOf(row.Key))
	case row.Weight <= max(covered, b.check.covered[streamOf(row.Key)]):
		return nil
	}
	b.gapped = slices.DeleteFunc(b.gapped, func(r *rebuilding) bool { return r.row.Key == row.Key })
	b.log.Snapshot(streamOf(row.Key), row.Weight, row.Body)
	if !slices.Contains(b.unread, row.Key) {
		b.unread = append(b.unread, row.Key)
	}
	return b.log.SyncAll()
}
