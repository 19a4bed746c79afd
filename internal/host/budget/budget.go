// Package budget shares one amount of memory among the large reads and request bodies of an agent.
//
// Work claims its bytes before it allocates them, and is refused if they do not come free in time.
// Work that does not fit may still run alone, so nothing lawful is refused for ever, and claims
// that wait for each other's bytes do not hang. Readers never keep a lone write waiting.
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
)

// Budget is safe for concurrent use.
type Budget struct {
	size int

	mu   sync.Mutex
	used int
	// running counts the claims that hold bytes and wait for no more.
	running [Writing + 1]int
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
	return &Claim{budget: b, purpose: purpose}
}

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

// Keep gives back all but so many of the claim's bytes.
func (c *Claim) Keep(bytes int) {
	c.budget.change(func() {
		c.pause()
		c.resume(min(bytes, c.held))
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
	c.budget.used += held - c.held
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
	for _, purpose := range []Purpose{Writing, Reading} {
		// Work that has begun goes first, since it frees its bytes by ending.
		if !b.grant(purpose, true) || !b.grant(purpose, false) {
			return
		}
	}
}

// grant serves one class of claims in order, and reports whether none of them is left waiting.
func (b *Budget) grant(purpose Purpose, begun bool) (all bool) {
	all = true
	b.queue = slices.DeleteFunc(b.queue, func(c *Claim) bool {
		if !all || c.purpose != purpose || (c.held > 0) != begun {
			return false
		}
		all = b.admits(c)
		if all {
			c.resume(c.held + c.wanted)
			close(c.granted)
		}
		return all
	})
	return all
}

func (b *Budget) admits(c *Claim) bool {
	switch {
	case b.used+c.wanted <= b.size:
		return true
	case c.purpose == Writing:
		return b.running[Writing] == 0
	default:
		return b.running[Writing]+b.running[Reading] == 0
	}
}
