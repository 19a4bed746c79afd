// Package lookup is the table from a series' raw bytes, as its sender spells them, to what an input has made of them.
// That usually holds a summary.Ref, so a series that comes again is not parsed, checked or hashed again.
package lookup

import "hash/maphash"

// entryBytes is about what the table takes for an entry, beside what its value points to.
const entryBytes = 96

// smallBytes is the size up to which a table takes every key at once.
const smallBytes = 256 << 10

// Table is a cache of bounded size, which forgets first what has not been asked for lately. It is not safe for concurrent use.
//
// In place of a key it keeps two 64-bit hashes with secret seeds, since comparing the bytes would double the reads from memory.
type Table[V any] struct {
	// An entry that is asked for moves to young. When that has half of the room it replaces old.
	young, old       map[uint64]entry[V]
	youngBytes, room int
	offered          filter
}

type entry[V any] struct {
	check uint64
	value V
	bytes int
}

var keySeed, checkSeed = maphash.MakeSeed(), maphash.MakeSeed()

// New returns an empty table that will take about maxBytes at most.
func New[V any](maxBytes int) *Table[V] { return &Table[V]{room: maxBytes} }

// Get returns the value for some bytes, if the table still has it.
func (t *Table[V]) Get(raw []byte) (value V, found bool) {
	key, check := maphash.Bytes(keySeed, raw), maphash.Bytes(checkSeed, raw)
	e, found := t.young[key]
	if !found {
		if e, found = t.old[key]; found {
			delete(t.old, key)
			t.add(key, e)
		}
	}
	if !found || e.check != check {
		return value, false
	}
	return e.value, true
}

// Put offers a value, which points to about size bytes. It does not keep raw.
// A table that is no longer small takes a new key only when it comes again, so series that come once cost it nothing.
func (t *Table[V]) Put(raw []byte, value V, size int) {
	key := maphash.Bytes(keySeed, raw)
	isSmall := t.old == nil && t.youngBytes < smallBytes
	if isSmall || t.young[key].bytes > 0 || t.old[key].bytes > 0 || t.offered.note(key) {
		t.add(key, entry[V]{maphash.Bytes(checkSeed, raw), value, entryBytes + size})
	}
}

// filter is a Bloom filter, which starts again empty when it is full. It is then wrong about 1% of new keys.
type filter struct {
	words *[16 << 10]uint64
	keys  int
}

// note adds a key, and reports whether that seems to have been added before.
func (f *filter) note(key uint64) bool {
	if f.words == nil || f.keys == 4*len(f.words) {
		*f = filter{words: new([len(f.words)]uint64)}
	}
	word, bits := &f.words[key>>32%uint64(len(f.words))], uint64(1)<<(key%64)|1<<(key>>6%64)|1<<(key>>12%64)
	if *word&bits == bits {
		return true
	}
	*word, f.keys = *word|bits, f.keys+1
	return false
}

func (t *Table[V]) add(key uint64, e entry[V]) {
	if t.young == nil || t.youngBytes+e.bytes > t.room/2 {
		t.young, t.old, t.youngBytes = make(map[uint64]entry[V], len(t.young)), t.young, 0
	}
	t.young[key], t.youngBytes = e, t.youngBytes+e.bytes
}

// Len returns how many entries the table has.
func (t *Table[V]) Len() int { return len(t.young) + len(t.old) }

// Clear forgets all, and frees the memory.
func (t *Table[V]) Clear() { *t = Table[V]{room: t.room} }
