package own

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/wal"
)

// A batch checkpoint is what a feeder inside the agent must remember of a write, for as long as a sender may repeat it. It is logged in
// the write's own entry, so a crash leaves both or neither. Before that entry is trimmed, it moves to a file of batch checkpoints.

const (
	batchCheckpointStream = "memos"
	// Batch checkpoints are kept for batchCheckpointsLast, which is twice as long as an OTLP sender retries, in at most maxBatchCheckpoints bytes.
	batchCheckpointsLast, maxBatchCheckpoints = 11 * time.Minute, 32 << 20
	// batchCheckpointFileBytes is how many gather before they are saved without waiting for a trim.
	batchCheckpointFileBytes = 1 << 20
)

type batchCheckpoint struct {
	number uint64
	data   []byte
}

type batchCheckpointFile struct {
	stream string
	bytes  int
	at     time.Duration
}

type batchCheckpoints struct {
	// last is the number of the last batch checkpoint. They count on from one process to the next.
	last uint64
	// unmarked is set if the open page has any.
	unmarked bool
	// unsaved is the encoding of those that are in no file.
	unsaved   []byte
	files     []batchCheckpointFile
	bytes     int
	recovered []batchCheckpoint
	damaged   []string
}

func (m batchCheckpoint) append(b []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(b, m.number), m.data)
}

func readBatchCheckpoint(r *wire.Reader) batchCheckpoint {
	return batchCheckpoint{r.Uvarint(), r.Bytes(r.Len())}
}

// noteBatchCheckpoint returns the part of a write's entry that has its batch checkpoint.
func (b *Book) noteBatchCheckpoint(data []byte) []byte {
	m := &b.batchCheckpoints
	if data == nil || !b.HasDisk() {
		return nil
	}
	m.last, m.unmarked = m.last+1, true
	start := len(m.unsaved)
	m.unsaved = batchCheckpoint{m.last, data}.append(m.unsaved)
	return m.unsaved[start:]
}

// saveBatchCheckpoints queues the batch checkpoints that are in no file, and drops the old ones.
func (b *Book) saveBatchCheckpoints() {
	m, now := &b.batchCheckpoints, b.host.Now.Mono
	if len(m.unsaved) > 0 {
		f := batchCheckpointFile{batchCheckpointStream + strconv.FormatUint(m.last, 10), len(m.unsaved), now}
		b.log.Snapshot(f.stream, 0, m.unsaved)
		m.files, m.bytes, m.unsaved = append(m.files, f), m.bytes+f.bytes, nil
	}
	for len(m.files) > 0 && (m.bytes > maxBatchCheckpoints || now > m.files[0].at+batchCheckpointsLast) {
		b.log.Drop(m.files[0].stream)
		m.files, m.bytes = m.files[1:], m.bytes-m.files[0].bytes
	}
}

func (m *batchCheckpoints) load(log *wal.Log, streams []wal.Stream) (failure error) {
	streams = slices.DeleteFunc(slices.Clone(streams), func(s wal.Stream) bool { return !strings.HasPrefix(s.Name, batchCheckpointStream) })
	slices.SortStableFunc(streams, func(a, b wal.Stream) int { return len(a.Name) - len(b.Name) })
	for _, s := range streams {
		_, data, err := log.ReadSnapshot(s.Name)
		if failure = cmp.Or(failure, err); errors.Is(err, wal.ErrDamaged) {
			m.damaged = append(m.damaged, s.Name)
			continue
		}
		m.files, m.bytes = append(m.files, batchCheckpointFile{stream: s.Name, bytes: len(data)}), m.bytes+len(data)
		for r := wire.NewReader(data); r.Len() > 0; {
			if one := readBatchCheckpoint(r); r.Err() == nil {
				m.recovered, m.last = append(m.recovered, one), max(m.last, one.number)
			}
		}
	}
	return failure
}

// order ends the recovery. It queues the batch checkpoints that were only in entries, which are about to be trimmed.
func (m *batchCheckpoints) order(log *wal.Log, sound bool) {
	slices.SortFunc(m.recovered, func(a, b batchCheckpoint) int { return cmp.Compare(a.number, b.number) })
	m.recovered = slices.CompactFunc(m.recovered, func(a, b batchCheckpoint) bool { return a.number == b.number })
	if n := len(m.recovered); n > 0 && !sound { // Later ones may be missing, and a gap says so to every later process.
		m.recovered = append(m.recovered, batchCheckpoint{number: m.recovered[n-1].number + 2})
	}
	var unsaved []byte
	for _, one := range m.recovered {
		if one.number > m.last {
			unsaved, m.last = one.append(unsaved), one.number
		}
	}
	if unsaved != nil {
		f := batchCheckpointFile{stream: batchCheckpointStream + strconv.FormatUint(m.last, 10), bytes: len(unsaved)}
		log.Snapshot(f.stream, 0, unsaved)
		m.files, m.bytes = append(m.files, f), m.bytes+f.bytes
		m.damaged = slices.DeleteFunc(m.damaged, func(stream string) bool { return stream == f.stream })
	}
	for _, stream := range m.damaged {
		log.Drop(stream)
	}
}

// BatchCheckpoints returns, once, those that earlier processes logged, oldest first. Of these, the last so many are current:
// every later batch checkpoint of a write that reached any peer is there too.
func (b *Book) BatchCheckpoints() (all [][]byte, current int) {
	recovered := b.batchCheckpoints.recovered
	for i, m := range recovered {
		if i > 0 && m.number != recovered[i-1].number+1 {
			current = 0
		}
		if len(m.data) > 0 {
			all, current = append(all, m.data), current+1
		}
	}
	b.batchCheckpoints.recovered = nil
	return all, current
}
