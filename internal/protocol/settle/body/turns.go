package body

import (
	"sync"

	"peerstat/internal/protocol/settle"
)

// heavyBytes is the encoded size from which work takes turns, since it may need tens of megabytes.
const heavyBytes = 64 << 10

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
	t.mu.Lock()
	if t.begin != nil {
		t.begin()
	}
	return t.mu.Unlock
}

func bytesOf(rows []settle.Row) (n int) {
	for _, row := range rows {
		n += len(row.Body)
	}
	return n
}
