package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"peerstat/lab/audit/record"
)

// troubleTraces is how many agents of a machine are traced in an epoch for being left out or having no answer.
const troubleTraces = 4

// tracing chooses whose traces are kept. Every agent's would be most of the record.
type tracing struct {
	roots map[int64][]int // by epoch
	mu    sync.Mutex
	taken map[int64]int // traces of trouble, by epoch
}

func newTracing(plan *record.Plan, origin int64) *tracing {
	t := &tracing{roots: map[int64][]int{}, taken: map[int64]int{}}
	for epoch := origin; epoch < origin+int64(plan.Epochs); epoch++ {
		t.roots[epoch] = record.Lot{Plan: plan, Epoch: epoch}.Holding(record.Roots, 0)
	}
	return t
}

func (p *process) tookPart(epoch int64) bool { return p.id < p.Plan.Opens(epoch) }

// alwaysTraced reports whether the process was a reader or a root in the epoch.
func (p *process) alwaysTraced(epoch int64) bool {
	return p.tookPart(epoch) && (p.Plan.Reader(p.number) || slices.Contains(p.tracing.roots[epoch], p.number))
}

// mayTraceTrouble takes one of the machine's traces of an epoch, if any is left.
func (p *process) mayTraceTrouble(epoch int64) bool {
	if !p.tookPart(epoch) {
		return false
	}
	p.tracing.mu.Lock()
	defer p.tracing.mu.Unlock()
	p.tracing.taken[epoch]++
	return p.tracing.taken[epoch] <= troubleTraces
}

func (p *process) trace(ctx context.Context, epoch int64) {
	var trace json.RawMessage
	if _, ok := request(ctx, p, http.MethodGet, fmt.Sprint("/v1/trace?epoch=", epoch), nil, &trace); ok {
		p.note(record.Event{Kind: record.Trace, Epoch: epoch, Text: string(trace)})
	}
}
