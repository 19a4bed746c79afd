package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/wire"
)

// Stream is one that an earlier process left.
type Stream struct {
	Name string
	// HasEntries is set if there is more to it than a snapshot.
	HasEntries bool
}

// Recover lists the streams in the folder, by name. Call it first, and give those that have entries no more of them.
// It and the methods below wait for the disk.
func (l *Log) Recover() (streams []Stream, err error) {
	if l.dir == nil {
		return nil, nil
	}
	files, err := l.dir.List()
	for _, file := range files {
		name, rest, _ := strings.Cut(file, ".")
		number, _, _ := strings.Cut(rest, ".")
		first, notNumber := strconv.ParseUint(number, 10, 64)
		s := &segment{stream: name, first: first, written: true, err: fs.ErrClosed}
		isSegment := notNumber == nil && s.file() == file
		if !isSegment && file != name+snapshotSuffix {
			continue
		}
		if len(streams) == 0 || streams[len(streams)-1].Name != name {
			streams = append(streams, Stream{Name: name})
		}
		if isSegment {
			streams[len(streams)-1].HasEntries, l.segments = true, append(l.segments, s)
		}
	}
	slices.SortFunc(l.segments, func(a, b *segment) int { return cmp.Compare(a.first, b.first) })
	return streams, err
}

// ReadSnapshot returns a stream's snapshot, and the number of the last entry that it covers. Both are zero if there is none.
func (l *Log) ReadSnapshot(stream string) (through uint64, data []byte, err error) {
	file, err := l.dir.Read(stream + snapshotSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil, nil
	}
	if err != nil {
		return 0, nil, err
	}
	for frame := range disk.Frames(file) {
		r := wire.NewReader(frame)
		if version, through := r.Byte(), r.Int(math.MaxInt); version == format && r.Err() == nil {
			return uint64(through), r.Rest(), nil
		}
	}
	return 0, nil, fmt.Errorf("%s%s %w", stream, snapshotSuffix, ErrDamaged)
}

// ErrDamaged marks a file, or a part of one, that can never be read.
var ErrDamaged = errors.New("is damaged")

// ReadCheckpoint returns a recovered stream's last intact checkpoint and its number, or zeros.
func (l *Log) ReadCheckpoint(stream string) (through uint64, data []byte) {
	_ = l.readFrames(stream, func(number uint64, isCheckpoint bool, payload []byte) { // ReadEntries fails too.
		if isCheckpoint && number > through {
			through, data = number, payload
		}
	})
	return through, data
}

// ReadEntries visits a recovered stream's entries in order, those too that are covered. Numbers are missing where a fault or a power cut took entries.
// It goes on past damage, and reports ErrDamaged at the end. Later entries of that file may then have too low a number.
func (l *Log) ReadEntries(stream string, visit func(number uint64, entry []byte)) error {
	return l.readFrames(stream, func(number uint64, isCheckpoint bool, payload []byte) {
		if !isCheckpoint {
			visit(number, payload)
		}
	})
}

func (l *Log) readFrames(stream string, visit func(number uint64, isCheckpoint bool, payload []byte)) (damage error) {
	for _, s := range l.segmentsOf(stream) {
		file, err := l.dir.Read(s.file())
		if errors.Is(err, fs.ErrNotExist) { // It has been deleted since it was listed.
			damage = fmt.Errorf("%s %w", s.file(), ErrDamaged)
		} else if err != nil {
			return err
		}
		next, last := s.first, uint64(0)
		for frame, intact := range disk.AllFrames(file) {
			r, number, isCheckpoint := wire.NewReader(frame), next, bytes.HasPrefix(frame, []byte(checkpointMark))
			if isCheckpoint {
				r.Take(len(checkpointMark))
				number = r.Uvarint()
			}
			next = number + 1
			if !intact || r.Err() != nil {
				damage = fmt.Errorf("%s %w", s.file(), ErrDamaged)
				continue
			}
			visit(number, isCheckpoint, r.Rest())
			last = max(last, number)
		}
		l.mu.Lock()
		s.last, s.dirty = last, true // After a crash they may be in the page cache alone.
		l.mu.Unlock()
	}
	return damage
}
