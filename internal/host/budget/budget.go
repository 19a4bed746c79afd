// Package budget shares one amount of memory among the large reads and request bodies of an agent.
//
// Work claims its bytes before it allocates them, and is refused if they do not come free in time.
// Work that does not fit may still run alone, so nothing lawful is refused for ever, and claims
// that wait for each other's bytes do not hang. Each purpose has a quarter that
// the others cannot take from it, and readers never keep a lone write waiting.
package budget

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrBusy means that the bytes did not come free before the context ended.
var ErrBusy = errors.New("this agent's memory for requests is in use: try again")

// Purpose is what memory is claimed for.
type Purpose int

// A refused read can be asked of another node, and a refused write may be lost. So writes go first.
const (
	Reading Purpose = iota
	Writing
	// Staying is for a stream or a waiting request. It may last for hours, so other work runs alone beside it.
	Staying
	purposes
)

// Budget is safe for concurrent use.
type Budget struct {
	size int

	mu   sync.Mutex
	used [purposes]int
	// running counts the claims that hold bytes and wait for no more.
	running [purposes]int
	queue   []*Claim
}

// New returns a budget of so many bytes.
func New(bytes int) *Budget { return &Budget{size: bytes} }

type key struct{}

// Over returns a context whose claims are on b.
func (b *Budget) Over(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, b) }

// Claim is the memory of one piece of work. Only one goroutine may use it at a time.
type Claim struct {
	budget  *Budget
	purpose Purpose
	held    int
	wanted  int
	granted chan struct{}
}

// For returns an empty claim on the context's budget. Without one the claim runs alone, and so never waits.
func For(ctx context.Context, purpose Purpose) *Claim {
	b, shared := ctx.Value(key{}).(*Budget)
	if !shared {
		b = New(0)
	}
	return b.For(purpose)
}

// For returns an empty claim.
func (b *Budget) For(purpose Purpose) *Claim { return &Claim{budget: b, purpose: purpose} }

// Grow adds bytes to the claim. It waits for them until ctx ends, and then returns ErrBusy and keeps what it had.
func (c *Claim) Grow(ctx context.Context, bytes int) error {
	if bytes <= 0 {
		return nil
	}
	b := c.budget
	b.change(func() {
		c.pause()
		c.wanted, c.granted = bytes, make(chan struct{})
		b.queue = append(b.queue, c)
	})
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	var err error
	b.change(func() {
		if at := slices.Index(b.queue, c); at >= 0 {
			b.queue, err = slices.Delete(b.queue, at, at+1), ErrBusy
			c.resume(c.held)
		}
	})
	return err
}

// Held returns the claim's bytes.
func (c *Claim) Held() int { return c.held }

// Keep gives back all but so many of the claim's bytes.
func (c *Claim) Keep(bytes int) {
	if c.held <= bytes {
		return
	}
	c.budget.change(func() {
		c.pause()
		c.resume(bytes)
	})
}

// Release gives back all of the claim's bytes. It may be called again.
func (c *Claim) Release() { c.Keep(0) }

func (c *Claim) pause() {
	if c.held > 0 {
		c.budget.running[c.purpose]--
	}
}

func (c *Claim) resume(held int) {
	c.budget.used[c.purpose] += held - c.held
	c.held = held
	if held > 0 {
		c.budget.running[c.purpose]++
	}
}

// change runs f under the mutex, and then grants what it can.
func (b *Budget) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	// Writes go in order, but one that has begun goes first, since it frees its bytes by ending.
	blocked := false
	for _, begun := range []bool{true, false} {
		b.grant(func(c *Claim) bool {
			if blocked || c.purpose != Writing || (c.held > 0) != begun {
				return false
			}
			blocked = !b.admits(c)
			return !blocked
		})
	}
	// A small read does not wait behind a large one.
	b.grant(func(c *Claim) bool { return c.purpose != Writing && b.admits(c) })
}

// grant gives the waiting claims that are chosen their bytes, oldest first.
func (b *Budget) grant(chosen func(*Claim) bool) {
	b.queue = slices.DeleteFunc(b.queue, func(c *Claim) bool {
		if !chosen(c) {
			return false
		}
		c.resume(c.held + c.wanted)
		close(c.granted)
		return true
	})
}

func (b *Budget) admits(c *Claim) bool {
	switch {
	case b.used[Reading]+b.used[Writing]+b.used[Staying]+c.wanted <= b.size:
		return true
	case b.used[c.purpose]+c.wanted <= b.size/4:
		return true
	case c.purpose == Writing:
		return b.running[Writing] == 0
	default:
		return b.running[Writing]+b.running[Reading] == 0
	}
}
