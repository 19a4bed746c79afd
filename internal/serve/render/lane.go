package render

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"peerstat/internal/figures/query"
	"peerstat/internal/host/budget"
)

const (
	// queueLimit is how long a reader waits for its turn and for memory.
	queueLimit = 5 * time.Second
	// Texts are kept for further readers until they pass idleBytes, and then for keepFor, since those of a new answer come together.
	// A timer for every small text would cost a busy host more than rendering it does.
	idleBytes = 32 << 10
	keepFor   = 2 * time.Second
)

// lane renders one answer at a time, and bounds the bytes of those that readers hold.
// Small answers have a lane of their own, so that large ones never delay them.
type lane struct {
	turn, memory *semaphore.Weighted
	capacity     int

	mu    sync.Mutex
	texts map[key]*text
	bytes int // of texts
}

func newLane(capacity int) *lane {
	return &lane{turn: semaphore.NewWeighted(1), memory: semaphore.NewWeighted(int64(capacity)), capacity: capacity, texts: map[key]*text{}}
}

// lease is memory that its holders share. The zero value has none.
type lease struct {
	holders atomic.Int32
	free    func()
}

// Release gives up one holder's claim.
func (l *lease) Release() {
	if l.free != nil && l.holders.Add(-1) == 0 {
		l.free()
	}
}

// acquire waits for a semaphore, but only as long as a reader should.
func acquire(ctx context.Context, s *semaphore.Weighted, n int) error {
	if s.TryAcquire(int64(n)) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, queueLimit, query.ErrBusy)
	defer cancel()
	if s.Acquire(ctx, int64(n)) == nil {
		return nil
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return query.ErrBusy
	}
	return ctx.Err()
}

// grow waits for the memory that reads share with request bodies, but only as long as a reader should.
func grow(ctx context.Context, c *budget.Claim, bytes int) error {
	ctx, cancel := context.WithTimeout(ctx, queueLimit)
	defer cancel()
	if c.Grow(ctx, bytes) != nil {
		return query.ErrBusy
	}
	return nil
}

// inTurn runs render while no other reader of the lane does.
func (l *lane) inTurn(ctx context.Context, render func() error) error {
	if err := acquire(ctx, l.turn, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	return render()
}

// reserve sets memory aside for what was rendered in this turn. Texts that no reader holds make way.
func (l *lane) reserve(ctx context.Context, bytes int) (free func(), err error) {
	bytes = min(bytes, l.capacity)
	if !l.memory.TryAcquire(int64(bytes)) {
		l.forget()
		if err := acquire(ctx, l.memory, bytes); err != nil {
			return nil, err
		}
	}
	return func() { l.memory.Release(int64(bytes)) }, nil
}

// kept returns the text for k with a claim on it, or nil.
func (l *lane) kept(k key) *text {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.texts[k]
	if t != nil {
		t.holders.Add(1)
	}
	return t
}

// keep shares t with the readers who come soon.
func (l *lane) keep(k key, t *text) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.bytes
	l.bytes += t.memory() + len(k.query)
	if before <= idleBytes && l.bytes > idleBytes {
		time.AfterFunc(keepFor, l.forget)
	}
	t.holders.Add(1)
	l.texts[k] = t
}

// forget drops the lane's own claims.
func (l *lane) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.texts {
		t.Release()
	}
	l.texts, l.bytes = map[key]*text{}, 0
}
