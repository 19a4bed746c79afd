package body

import (
	"sync"

	"peerstat/internal/protocol/settle"
)

// heavyBytes is the encoded size from which work takes turns, since it may need tens of megabytes.
const heavyBytes = settle.DeferredFrom

// Turns lets one piece of heavy arithmetic run at a time. It is for jobs beside the node. Nil holds up nothing.
type Turns struct {
	mu    sync.Mutex
	begin func()
}

// BeginWith has each later turn begin with a call, which may wait.
func (t *Turns) BeginWith(begin func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begin = begin
}

// Take waits until work on so many encoded bytes may begin, and returns the function that ends it. Light work never waits.
func (t *Turns) Take(bytes int) (end func()) {
	if t == nil || bytes < heavyBytes {
		return func() {}
	}
	t.wait()
	return t.mu.Unlock
}

func (t *Turns) wait() {
	if t.mu.Lock(); t.begin != nil {
		t.begin()
	}
}

// load returns a row with its body. The caller of a deferred one has a turn, since that is heavy. Others may take theirs while the disk is read, as it may hang.
func (t *Turns) load(row settle.Row) (settle.Row, error) {
	if t != nil && row.IsDeferred() {
		t.mu.Unlock()
		defer t.wait()
	}
	return row.Loaded()
}

func bytesOf(rows []settle.Row) (n int) {
	for _, row := range rows {
		n += row.Size()
	}
	return n
}
