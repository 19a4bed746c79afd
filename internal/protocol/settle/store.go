package settle

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"math"
	"sync"
)

// ErrNoRow says that a store does not have a row, or has lost it for good.
var ErrNoRow = errors.New("there is no such row")

// Store has the rows that a node holds. The node decides what is kept, and has its own index of keys and weights.
// Only Get, Peek, Save and CatchUp may wait for a disk. They are called beside the node, while the other methods are.
type Store interface {
	// All yields the key and weight of each row that earlier processes left. It may leave out those that it has yielded before.
	All() iter.Seq2[Key, uint64]
	// IsListed is false while there may be more of those than All can find.
	IsListed() bool
	// TakeOver reports whether an earlier release has written to the store since this one last did. It is called once, when the store IsListed.
	// The store may answer no to later processes once the changes that follow the call are saved.
	TakeOver() bool
	// Put replaces any row of that key. It never drops one, so the caller must heed Lag. A crash undoes what is not Saved.
	Put(Row)
	// Lag says how far the disk is behind.
	Lag() Lag
	// CatchUp waits for the disk if many rows do, so that a caller who makes rows fast does not leave a sound disk Behind.
	CatchUp()
	// Get returns the last row put with a key. If that is lost or damaged it returns ErrNoRow, and peers send it again.
	// After any other error the row is still held.
	Get(Key) (Row, error)
	// Peek returns at least the first bytes of a row's body, or fewer if the row has no more or cannot be read, or if its brief ends there. They may be damaged.
	Peek(key Key, bytes int) Row
	// Saved reports whether the last row put with a key is on disk. A store with no disk has nothing to wait for.
	Saved(Key) bool
	// Save writes the rows that have been put with some keys, and reports whether they are on disk.
	Save([]Key) bool
	// Delete drops a row.
	Delete(Key)
	// NoteDropped adds to the record that Dropped returns. It reaches the disk no later than the Deletes that follow.
	NoteDropped(Dropped)
	// Dropped returns all that has been noted. What earlier processes noted may be absent until the store IsListed.
	Dropped() Dropped
	// Excess returns by how many bytes the rows are over the store's ceiling, counting every Put and Delete so far.
	// While it is positive, the node evicts rows.
	Excess() int64
	// Capacity returns that ceiling.
	Capacity() int64
	// Cost returns how much of it a row takes. Size is what it would take if it were not packed, which is no less than its length.
	Cost(Key) int64
	Size(Key) int64
	// Pack has the store keep the large ones of some minutes in less room, if it can. It reports whether it is still doing so.
	Pack([]Key) bool
}

// Lag is how far a store's disk is behind its Puts.
type Lag uint8

const (
	// Prompt means that every row which was put over PromptWithin ago is on disk.
	Prompt Lag = iota
	// Slow means that some may not be.
	Slow
	// Behind means that so many rows wait that the node is no replica, and takes none from its peers. It lasts until the disk has taken some.
	Behind
	// Full means that it takes none of its own either.
	Full
)

// PromptWithin is well under unprovenBeats.
const PromptWithin = 2 * beat

// CanWait reports whether a store may take most of PromptWithin to save a row. An epoch's answer is in no write log, so it cannot.
func (k Key) CanWait() bool { return k.Level != Answer && k.Level != Live }

// Memory is a Store with no disk. The zero value is empty, and has no ceiling.
type Memory struct {
	// Ceiling, if not zero, is the bytes of bodies above which there is an Excess.
	Ceiling int64

	mu      sync.Mutex
	rows    map[Key]Row
	bytes   int64
	dropped Dropped
}

// All implements Store.
func (m *Memory) All() iter.Seq2[Key, uint64] {
	m.mu.Lock()
	defer m.mu.Unlock()
	weights := make(map[Key]uint64, len(m.rows))
	for key, row := range m.rows {
		weights[key] = row.Weight
	}
	return maps.All(weights)
}

// IsListed implements Store.
func (*Memory) IsListed() bool { return true }

// TakeOver implements Store.
func (*Memory) TakeOver() bool { return false }

// Put implements Store.
func (m *Memory) Put(row Row) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rows == nil {
		m.rows = map[Key]Row{}
	}
	m.bytes += int64(len(row.Body) - len(m.rows[row.Key].Body))
	m.rows[row.Key] = row
}

// Get implements Store.
func (m *Memory) Get(key Key) (Row, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if row, ok := m.rows[key]; ok {
		return row, nil
	}
	return Row{}, ErrNoRow
}

// Peek implements Store.
func (m *Memory) Peek(key Key, _ int) Row {
	row, _ := m.Get(key) // It is empty if there is none.
	return row
}

// Lag implements Store.
func (*Memory) Lag() Lag { return Prompt }

// CatchUp implements Store.
func (*Memory) CatchUp() {}

// Saved implements Store.
func (*Memory) Saved(Key) bool { return true }

// Save implements Store.
func (*Memory) Save([]Key) bool { return true }

// Delete implements Store.
func (m *Memory) Delete(key Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes -= int64(len(m.rows[key].Body))
	delete(m.rows, key)
}

// NoteDropped implements Store.
func (m *Memory) NoteDropped(more Dropped) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropped = m.dropped.Union(more)
}

// Dropped implements Store.
func (m *Memory) Dropped() Dropped {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.dropped
}

// Capacity implements Store.
func (m *Memory) Capacity() int64 { return cmp.Or(m.Ceiling, math.MaxInt64) }

// Size implements Store.
func (m *Memory) Size(key Key) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(len(m.rows[key].Body))
}

// Cost implements Store.
func (m *Memory) Cost(key Key) int64 { return m.Size(key) }

// Pack implements Store.
func (*Memory) Pack([]Key) bool { return false }

// Excess implements Store.
func (m *Memory) Excess() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes - m.Capacity()
}
