package wal

import (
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
// It and the two methods below wait for the disk.
func (l *Log) Recover() (streams []Stream, err error) {
	if l.dir == nil {
		return nil, nil
	}
	files, err := l.dir.List()
	for _, file := range files {
		name, rest, _ := strings.Cut(file, ".")
		first, notNumber := strconv.ParseUint(strings.TrimSuffix(rest, logSuffix), 10, 64)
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

// ErrDamaged marks a snapshot that can never be read.
var ErrDamaged = errors.New("is damaged")

// ReadEntries visits a recovered stream's entries in order. Numbers are missing where a fault or a power cut took entries.
// Those that a snapshot covers may still be there.
func (l *Log) ReadEntries(stream string, visit func(number uint64, entry []byte)) error {
	for _, s := range l.selectSegments(func(s *segment) bool { return s.stream == stream }) {
		file, err := l.dir.Read(s.file())
		if err != nil {
			return err
		}
		number := s.first
		for entry := range disk.Frames(file) {
			visit(number, entry)
			s.last, s.dirty, number = number, true, number+1 // After a crash they may be in the page cache alone.
		}
	}
	return nil
}
