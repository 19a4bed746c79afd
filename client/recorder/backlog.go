package recorder

import (
	"context"
	"slices"
	"sync"
	"time"
)

// backlog is the batches that wait for the agent, the oldest first.
type backlog struct {
	limit int
	// grown is signalled after a push.
	grown chan struct{}

	mu      sync.Mutex
	batches []*batch
	bytes   int
	// seen has the metrics of all batches so far, and newcomers those that takeNewcomers has not returned yet.
	seen      map[*metric]bool
	newcomers []*metric
}

// takeNewcomers returns the metrics that have first been in a batch since the last call.
func (q *backlog) takeNewcomers() (metrics []*metric) {
	q.mu.Lock()
	defer q.mu.Unlock()
	metrics, q.newcomers = q.newcomers, nil
	return metrics
}

// push adds a batch. If the backlog is full it keeps only which metrics are short, and returns false.
func (q *backlog) push(b *batch) (whole bool) {
	defer signal(q.grown)
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range b.requests {
		if !q.seen[r.metric] {
			q.seen[r.metric], q.newcomers = true, append(q.newcomers, r.metric)
		}
	}
	if whole = q.bytes < q.limit || b.bytes == 0; !whole {
		for _, r := range b.requests {
			b.short = include(b.short, r.metric)
		}
		b.requests, b.bytes = nil, 0
	}
	// Batches with no readings are joined, so that an agent which stays away costs one a minute.
	if n := len(q.batches); n > 0 && b.bytes == 0 {
		if before := q.batches[n-1]; before.bytes == 0 && !b.isTail && dateOf(before).Truncate(time.Minute).Equal(dateOf(b).Truncate(time.Minute)) {
			b.short, q.batches = include(b.short, before.short...), q.batches[:n-1]
		}
	}
	q.batches, q.bytes = append(q.batches, b), q.bytes+b.bytes
	return whole
}

// pop waits for the oldest batch. It returns nil if ctx ends first.
func (q *backlog) pop(ctx context.Context) *batch {
	for {
		q.mu.Lock()
		if len(q.batches) > 0 {
			b := q.batches[0]
			q.batches[0], q.batches, q.bytes = nil, q.batches[1:], q.bytes-b.bytes
			q.mu.Unlock()
			return b
		}
		q.mu.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-q.grown:
		}
	}
}

// include appends the metrics that the list lacks.
func include(list []*metric, more ...*metric) []*metric {
	for _, m := range more {
		if !slices.Contains(list, m) {
			list = append(list, m)
		}
	}
	return list
}
