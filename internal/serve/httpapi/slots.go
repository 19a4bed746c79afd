package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"peerstat/internal/figures/query"
	"peerstat/internal/host/budget"
	"peerstat/internal/serve/render"
)

// queueLimit is how long a request waits for slots that are only ever held briefly.
const queueLimit = 5 * time.Second

// slots is the ceiling on one kind of request, in requests or in bytes.
type slots struct {
	*semaphore.Weighted
	limit string
}

func newSlots(n int64, what string) slots {
	return slots{semaphore.NewWeighted(n), fmt.Sprintf("%d %s", n, what)}
}

// take claims n slots, or tells the client that they are in use.
func (s *Server) take(w http.ResponseWriter, from slots, n int64) bool {
	ok := from.TryAcquire(n)
	if !ok {
		s.busy(w, from.limit)
	}
	return ok
}

// queue is take after waiting for a turn.
func (s *Server) queue(w http.ResponseWriter, r *http.Request, from slots, n int64) bool {
	return from.wait(r.Context(), n) || s.take(w, from, n)
}

// wait claims n slots, and reports whether they came free in time.
func (from slots) wait(ctx context.Context, n int64) bool {
	if from.TryAcquire(n) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, queueLimit)
	defer cancel()
	return from.Acquire(ctx, n) == nil
}

// grow adds to a claim on the shared memory, or tells the client that it is in use.
func (s *Server) grow(w http.ResponseWriter, r *http.Request, claim *budget.Claim, bytes int) bool {
	ctx, cancel := context.WithTimeout(r.Context(), queueLimit)
	defer cancel()
	err := claim.Grow(ctx, bytes)
	if err != nil {
		s.busy(w, fmt.Sprintf("%d MiB for reads and bodies", render.SharedBytes>>20))
	}
	return err == nil
}

// stay claims a slot and the memory for a reader who stays, or tells the client that they are in use.
func (s *Server) stay(w http.ResponseWriter, r *http.Request, from slots, q query.Query) (leave func(), ok bool) {
	if !s.take(w, from, 1) {
		return nil, false
	}
	claim := budget.For(r.Context(), budget.Staying)
	if !s.grow(w, r, claim, heldBytes+q.Size()) {
		from.Release(1)
		return nil, false
	}
	return func() {
		claim.Release()
		from.Release(1)
	}, true
}

func (s *Server) busy(w http.ResponseWriter, limit string) {
	allow(w, 0)
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Connection", "close") // which frees its buffers
	s.refuse(w, http.StatusTooManyRequests, "http_busy", "this agent is at its limit of "+limit+": try again, or ask another node")
}
