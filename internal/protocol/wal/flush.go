package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/wire"
)

// The host calls Flush and Sync from outside the node, since they wait for the disk.

// Flush writes the queued entries, so that they outlast the process.
func (l *Log) Flush() {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	queue, written := l.queue, l.next.Written
	l.queue, l.next.Written = nil, nil
	l.mu.Unlock()
	var failure error
	for _, c := range queue {
		if err := l.write(c); err != nil {
			failure = err
		}
	}
	written.end(failure)
}

func (l *Log) write(c chunk) error {
	l.mu.Lock()
	err, written := c.err, c.written
	l.mu.Unlock()
	if err == nil {
		err = l.dir.Append(c.file(), c.frames)
	}
	if err != nil && !written {
		_ = l.dir.Remove(c.file()) // or a disk that stays full would gather empty files
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queued -= len(c.frames); cap(c.frames) <= maxSpare {
		l.spare = c.frames[:0]
	}
	if err == nil {
		c.written, c.dirty = true, true
		return nil
	}
	if l.fail(c.segment, err); !written {
		l.forget(c.segment)
	}
	return err
}

func (l *Log) fail(s *segment, err error) {
	s.err, l.failure, l.misses = err, err, l.misses+1
	signal(l.Unsynced)
}

func (l *Log) forget(s *segment) {
	if at := slices.Index(l.segments, s); at >= 0 {
		l.segments, l.logged = slices.Delete(l.segments, at, at+1), l.logged-s.bytes
	}
}

// Sync makes all the entries so far outlast a power cut. Then it writes queued snapshots, and removes what they and the drops make needless.
func (l *Log) Sync() {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	synced, snapshots, drops := l.next.Synced, slices.Clone(l.snapshots), l.drops
	l.next.Synced, l.drops = nil, nil
	l.mu.Unlock()

	l.Flush()
	err := l.syncSegments()
	synced.end(err)
	unwritten := l.writeSnapshots(snapshots)
	l.writeNote()
	drops = slices.DeleteFunc(drops, func(d *snapshot) bool {
		if unwritten != nil && len(l.segmentsOf(d.stream)) > 0 { // An index may lack those entries.
			return false
		}
		l.removeSegments(d.stream, ^uint64(0))
		_ = l.dir.Remove(d.stream + snapshotSuffix) // One that stays is only delivered again.
		return true
	})

	l.mu.Lock()
	defer l.mu.Unlock()
	err, l.drops = errors.Join(err, unwritten), append(drops, l.drops...)
	if l.failure != nil {
		err = l.failure
	}
	if err != nil || synced != nil || len(snapshots) > 0 {
		l.fault = err
	}
	l.failure = nil
}

// SyncAll calls Sync until no snapshot is queued, and returns any fault.
func (l *Log) SyncAll() error {
	for queued := 1; queued > 0; {
		if l.Sync(); l.Fault() != nil {
			return l.Fault()
		}
		l.mu.Lock()
		queued = len(l.snapshots)
		l.mu.Unlock()
	}
	return nil
}

func (l *Log) syncSegments() (failure error) {
	for _, s := range l.selectSegments(func(s *segment) bool {
		dirty := s.dirty
		s.dirty = false
		return dirty
	}) {
		if err := l.dir.Sync(s.file()); err != nil {
			l.mu.Lock()
			l.fail(s, err)
			l.next.Synced.end(err) // Some of its entries may be in that file already.
			l.next.Synced = nil
			l.mu.Unlock()
			failure = err
		}
	}
	return failure
}

func (l *Log) selectSegments(wanted func(*segment) bool) []*segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return !wanted(s) })
}

func (l *Log) segmentsOf(stream string) []*segment {
	return l.selectSegments(func(s *segment) bool { return s.stream == stream })
}

// writeSnapshots stops at the first that fails. It and the rest stay queued.
func (l *Log) writeSnapshots(snapshots []*snapshot) error {
	slices.SortStableFunc(snapshots, func(a, b *snapshot) int { return cmp.Compare(min(a.through, 1), min(b.through, 1)) })
	for i, s := range snapshots {
		if i == maxSnapshots {
			signal(l.Unsynced)
			break
		}
		head := wire.AppendInt([]byte{format}, int(s.through))
		if err := l.dir.Replace(s.stream+snapshotSuffix, disk.AppendFrame(nil, append([][]byte{head}, s.parts...)...)); err != nil {
			for _, unwritten := range snapshots[i:] {
				if unwritten.through == 0 {
					_ = l.dir.Remove(unwritten.stream + snapshotSuffix) // A full disk allows that.
				}
			}
			return err
		}
		l.removeSegments(s.stream, s.through)
		l.mu.Lock()
		l.snapshots = slices.DeleteFunc(l.snapshots, func(queued *snapshot) bool { return queued == s })
		l.mu.Unlock()
	}
	return nil
}

func (l *Log) removeSegments(stream string, through uint64) {
	for _, s := range l.selectSegments(func(s *segment) bool {
		isCovered := s.stream == stream && s.last <= through && s.checkpoint != through
		if isCovered {
			s.err = fs.ErrClosed
		}
		return isCovered
	}) {
		_ = l.dir.Remove(s.file()) // Recovery passes over one that stays.
		l.mu.Lock()
		l.forget(s)
		l.mu.Unlock()
	}
}
