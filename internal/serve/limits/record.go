package limits

// This file writes the decisions of the limits that ask for it as a counter, which then has history like any other.

import (
	"strings"
	"sync"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/limit"
)

const (
	// recordedName is the counter, of the requests' costs. Its labels are limit, key and result.
	recordedName = "limit_decisions"
	// recordGap is how long decisions are gathered for one write.
	recordGap = 250 * time.Millisecond
)

type outcome struct {
	limit, key string
	verdict    limit.Verdict
}

// recorder gathers decisions, so that none waits for the node.
type recorder struct {
	sink  local.Sink
	ended <-chan struct{}

	// writing is held from taking the costs until they are written.
	writing sync.Mutex
	mu      sync.Mutex
	costs   map[outcome]uint64
}

func (r *recorder) record(q question, v limit.Verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.costs == nil {
		r.costs = map[outcome]uint64{}
		time.AfterFunc(recordGap, r.write)
	}
	o := outcome{strings.Clone(q.limit), strings.Clone(q.key), v}
	r.costs[o] = min(r.costs[o]+q.cost, 1<<62)
}

func (r *recorder) write() {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Lock()
	costs := r.costs
	r.costs = nil
	r.mu.Unlock()
	var batches []*summary.Batch
	incomplete := &summary.Batch{Incomplete: []summary.Key{{Name: recordedName, Kind: summary.Counter}}}
	for o, cost := range costs {
		labels, err := summary.NewLabels(map[string]string{"limit": o.limit, "key": o.key, "result": o.verdict.String()})
		if err != nil {
			r.sink.Drop("limit_decision_unrecorded", 1)
			batches = append(batches, incomplete)
			continue
		}
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{recordedName: cost}, BestEffort: true})
	}
	if len(batches) == 0 {
		return
	}
	if _, err := r.sink.Record(nil, batches...); err != nil {
		r.sink.Drop("limit_decision_unrecorded", uint64(len(costs)))
		_, _ = r.sink.Record(nil, incomplete) // It fails only if the node takes no part in the epoch.
	}
}

// Wait returns once the service's context has ended, and what was gathered has been written.
func (r *recorder) Wait() {
	<-r.ended
	r.write()
}
