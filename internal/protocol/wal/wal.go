// Package wal is a write-ahead log of named streams. A stream is numbered entries, and a snapshot that replaces those up to some number.
//
//	NAME.snapshot   one frame: format, the number of the last entry that it covers, data
//	NAME.FIRST.log  a frame for each number from FIRST on: an entry's data, or checkpointMark and a checkpoint's number and data
//
// A checkpoint is a snapshot that is kept among the entries, and replaces none. So either outlasts damage to the other.
//
// Append, Checkpoint, Snapshot and Drop only change memory, so a node may call them. The host does the work on disk, by calling
// Flush and Sync from outside the node. A Log is safe for concurrent use.
//
// A fault of the disk costs the entries that meet it, and their tickets say so. The log tries again after the next Sync.
package wal

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"peerstat/internal/base/disk"
)

// SyncEvery is how long a host lets entries gather before it calls Sync, so that each is synced within a second.
const SyncEvery = 500 * time.Millisecond

// TidyAfter returns how long checkpoints and drops wait to share an entry's Sync. No receipt depends on them.
// It is under an epoch, since a log that lacks two closes may be taken for an old copy.
func TidyAfter(epoch time.Duration) time.Duration { return min(epoch/2, 5*time.Second) }

const (
	format = 1
	// segmentBytes is the size at which a file of entries is ended. It bounds the memory that recovery needs.
	segmentBytes = 8 << 20
	// fewEntryBytes is how much a stream may have in entries, and need no more than a checkpoint.
	fewEntryBytes = 1 << 20
	// maxQueued is how many bytes may wait for a slow disk, and maxLogged how many may be in entries that no snapshot covers.
	maxQueued, maxLogged = 16 << 20, 1 << 30
	// maxSnapshots is how many one Sync writes, so that a backlog's do not hold up the next.
	maxSnapshots = 32
	// maxSpare is the largest buffer that is kept for reuse.
	maxSpare = 256 << 10
)

// The reasons for which an entry is not even tried.
var (
	ErrNoDisk = errors.New("the agent has no data directory")
	ErrSlow   = errors.New("the disk does not keep up with the writes")
	ErrFull   = errors.New("this epoch's writes take more than the log's 1 GiB")
)

var noDisk = Ended(ErrNoDisk)

// Log is the streams in one folder.
type Log struct {
	dir disk.Dir
	// Unflushed and Unsynced hold a token when Flush or Sync has work to do.
	// Urgent holds one when Sync should not wait for more entries, because a snapshot is in memory alone or someone has called Hurry.
	// Untidy holds one in place of Unsynced if the work is a checkpoint or a drop.
	Unflushed, Unsynced, Urgent, Untidy chan struct{}
	// flushing and syncing let one of each run at a time. Neither is taken while mu is held.
	flushing, syncing sync.Mutex

	mu       sync.Mutex
	segments []*segment
	queue    []chunk
	spare    []byte
	// next is the ticket of the entries in queue. Its outcomes are made when first needed.
	next           Ticket
	queued, logged int
	// askedBy is the most urgent token that has asked for next.Synced.
	askedBy chan struct{}
	// snapshots are yet to be written, the oldest first, and drops yet to be removed.
	snapshots, drops []*snapshot
	note             *note
	// failure is set from a failed append or sync until the next Sync. fault is what Fault returns.
	failure, fault error
	// misses counts the times that entries were refused or met a fault.
	misses int
}

// segment is a file of entries.
type segment struct {
	stream string
	// first orders a stream's files. last is the highest number in it, and the others those of its last entry and checkpoint.
	first, last, lastEntry, checkpoint uint64
	bytes, entryBytes                  int
	// written and dirty are set once it has any entry on disk, and any that is not synced.
	written, dirty bool
	// err ends it. Recovery would take the entry that failed for damage, so none may follow.
	err error
}

func (s *segment) file() string { return s.stream + "." + strconv.FormatUint(s.first, 10) + logSuffix }

const logSuffix, snapshotSuffix = ".log", ".snapshot"

type chunk struct {
	*segment
	frames []byte
}

type snapshot struct {
	stream  string
	through uint64
	parts   [][]byte
}

// New returns an empty log. With a nil folder it keeps nothing.
func New(dir disk.Dir) *Log {
	token := func() chan struct{} { return make(chan struct{}, 1) }
	return &Log{dir: dir, Unflushed: token(), Unsynced: token(), Urgent: token(), Untidy: token()}
}

// Hurry asks the host to call Sync at once.
func (l *Log) Hurry() { signal(l.Urgent) }

// HasDisk reports whether entries are worth encoding.
func (l *Log) HasDisk() bool { return l.dir != nil }

func signal(token chan<- struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

// Append queues an entry, given in parts, which it copies. It begins with a varint. A stream's numbers rise, and its name has no dot.
// Leave out a number after the last entry that a checkpoint or a snapshot will cover, since files are removed whole.
// The next entry begins a file, which no earlier backup can overwrite.
func (l *Log) Append(stream string, number uint64, parts ...[]byte) Ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir == nil {
		return noDisk
	}
	if err := l.refusal(); err != nil {
		return Ended(err)
	}
	// No entry follows several checkpoints, since damage to those would hide how many numbers they had.
	s := l.segmentFor(stream, number, func(s *segment) bool { return s.first == s.last || s.lastEntry == s.last })
	s.lastEntry, s.entryBytes = number, s.entryBytes+l.queueFrame(s, number, parts)
	return Ticket{l.nextFlush(), l.nextSync(l.Unsynced)}
}

// Checkpoint queues data, given in parts, which it copies. That stands for a stream's entries up to the number that was left out.
// It reports whether the stream still has few entries. If not, only a Snapshot bounds it.
func (l *Log) Checkpoint(stream string, through uint64, parts ...[]byte) (isSmall bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir == nil || l.refusal() != nil {
		return false
	}
	s := l.segmentFor(stream, through, func(s *segment) bool { return s.entryBytes < fewEntryBytes })
	l.queueFrame(s, through, append([][]byte{binary.AppendUvarint([]byte(checkpointMark), through)}, parts...))
	s.checkpoint = through
	l.nextFlush()
	l.nextSync(l.Untidy)
	entryBytes := 0
	for _, o := range l.segments {
		if o.stream == stream {
			entryBytes += o.entryBytes
		}
	}
	return entryBytes < fewEntryBytes
}

// checkpointMark is no varint, with which every entry begins. So e10c37fd passes over a checkpoint, and reads all the entries.
const checkpointMark = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

func (l *Log) refusal() (err error) {
	switch {
	case l.failure != nil:
		err = l.failure
	case l.queued > maxQueued:
		err = ErrSlow
	case l.logged > maxLogged:
		err = ErrFull
	default:
		return nil
	}
	l.misses++
	return err
}

// segmentFor returns the file that ends just before a number if that goes on, or else begins another.
func (l *Log) segmentFor(stream string, number uint64, goesOn func(*segment) bool) *segment {
	for _, s := range slices.Backward(l.segments) {
		if s.stream == stream && s.last+1 == number && s.err == nil && s.bytes < segmentBytes && goesOn(s) {
			return s
		}
	}
	s := &segment{stream: stream, first: number}
	l.segments = append(l.segments, s)
	return s
}

// queueFrame returns the frame's size.
func (l *Log) queueFrame(s *segment, number uint64, parts [][]byte) int {
	if len(l.queue) == 0 || l.queue[len(l.queue)-1].segment != s {
		l.queue, l.spare = append(l.queue, chunk{s, l.spare}), nil
	}
	c := &l.queue[len(l.queue)-1]
	before := len(c.frames)
	c.frames = disk.AppendFrame(c.frames, parts...)
	size := len(c.frames) - before
	s.last, s.bytes, l.queued, l.logged = max(s.last, number), s.bytes+size, l.queued+size, l.logged+size
	return size
}

func (l *Log) nextFlush() *Outcome {
	if l.next.Written == nil {
		l.next.Written = newOutcome()
		signal(l.Unflushed)
	}
	return l.next.Written
}

// Snapshot queues data, given in parts, that stands for a stream's entries up to a number, and for its earlier snapshots.
// It keeps the parts, which must not change, and writes it after all the entries so far. A checkpoint with the same number stays, as its second copy.
//
// With the number 0 it is an index: something derived from the entries of other streams. An index is written
// before any later snapshot removes those entries. If it cannot be, the old one is removed, as it would be out of date.
func (l *Log) Snapshot(stream string, through uint64, parts ...[]byte) {
	l.enqueue(&l.snapshots, &snapshot{stream, through, parts}, l.Unsynced)
	l.Hurry()
}

// Drop queues the removal of all of a stream. A power cut may bring any of its files back.
func (l *Log) Drop(stream string) { l.enqueue(&l.drops, &snapshot{stream: stream}, l.Untidy) }

func (l *Log) enqueue(queue *[]*snapshot, s *snapshot, token chan<- struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir != nil {
		l.snapshots = slices.DeleteFunc(l.snapshots, func(old *snapshot) bool { return old.stream == s.stream })
		*queue = append(*queue, s)
		signal(token)
	}
}

// Misses returns a number that rises whenever an entry or a checkpoint misses the disk.
func (l *Log) Misses() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.misses
}

// Fault returns why the disk did not take all that it was last given, or nil.
func (l *Log) Fault() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fault
}
