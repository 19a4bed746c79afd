// Package lookup is the table from a series' raw bytes, as its sender spells them, to what an input has made of them.
// That usually holds a summary.Ref, so a series that comes again is not parsed, checked or hashed again.
package lookup

// entryBytes is about what the table takes for an entry, beside its key and what its value points to.
const entryBytes = 96

// Table is a cache of bounded size, which forgets first what has not been asked for lately. It is not safe for concurrent use.
type Table[V any] struct {
	// An entry that is asked for moves to young. When that has half of the room it replaces old.
	young, old       map[string]entry[V]
	youngBytes, room int
}

type entry[V any] struct {
	value V
	bytes int
}

// New returns an empty table that will take about maxBytes at most.
func New[V any](maxBytes int) *Table[V] { return &Table[V]{room: maxBytes} }

// Get returns the value for some bytes, if the table still has it.
func (t *Table[V]) Get(raw []byte) (value V, found bool) {
	e, found := t.young[string(raw)]
	if found {
		return e.value, true
	}
	if e, found = t.old[string(raw)]; found {
		delete(t.old, string(raw))
		t.add(raw, e)
	}
	return e.value, found
}

// Put notes a value, which points to about size bytes. It copies raw.
func (t *Table[V]) Put(raw []byte, value V, size int) {
	t.add(raw, entry[V]{value, entryBytes + len(raw) + size})
}

func (t *Table[V]) add(raw []byte, e entry[V]) {
	if t.young == nil || t.youngBytes+e.bytes > t.room/2 {
		t.young, t.old, t.youngBytes = make(map[string]entry[V], len(t.young)), t.young, 0
	}
	t.young[string(raw)], t.youngBytes = e, t.youngBytes+e.bytes
}

// Clear forgets all, and frees the memory.
func (t *Table[V]) Clear() { *t = Table[V]{room: t.room} }
