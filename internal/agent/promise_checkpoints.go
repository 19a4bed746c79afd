package agent

// This file carries feeders' promises to the node's next process, so that a feeder which does not come back with it is missed.

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

const promisesCheckpoint = "promises"

// savedPromise is a promise in a checkpoint. After a crash its due time is an old one, which can only flag too much.
type savedPromise struct {
	Due     time.Duration `json:"due"`
	Further int           `json:"further"`
	Missing []summary.Key `json:"missing"`
}

// recall restores the promises in an earlier process's checkpoint.
func (p *promises) recall(checkpoint []byte) {
	p.byFeeder, p.checkpoints = map[string]promise{}, local.NewCheckpoints()
	if json.Unmarshal(checkpoint, &p.saved) != nil {
		p.saved = nil
	}
	for feeder, n := range p.saved {
		p.byFeeder[feeder] = promise{due: n.Due, otherwise: []*summary.Batch{{Missing: n.Missing, BestEffort: true}}, further: max(n.Further, 0), lasting: true}
	}
}

// renewCheckpoint saves the lasting promises if their feeders or metrics have changed. A change of due times alone is saved only in the process's last checkpoint.
func (p *promises) renewCheckpoint(last bool) {
	if p.checkpoints == nil {
		return
	}
	lasting := map[string]savedPromise{}
	for feeder, one := range p.byFeeder {
		if !one.lasting {
			continue
		}
		n := savedPromise{Due: one.due, Further: one.further}
		for _, b := range one.otherwise {
			n.Missing = append(n.Missing, b.Missing...)
		}
		lasting[feeder] = n
	}
	same := func(a, b savedPromise) bool {
		return slices.Equal(a.Missing, b.Missing) && (!last || a.Due == b.Due && a.Further == b.Further)
	}
	if !maps.EqualFunc(lasting, p.saved, same) {
		checkpoint, _ := json.Marshal(lasting) // Numbers and strings cannot fail.
		p.checkpoints.Put(checkpoint)
		p.saved = lasting
	}
	if last {
		close(p.checkpoints)
		p.checkpoints = nil
	}
}

// savePromises saves their checkpoints in the background. The function that it returns has the last one saved.
func (a *Agent) savePromises() (finish func() (saved <-chan struct{})) {
	ctx, cancel := context.WithCancel(context.Background())
	checkpoints, saved := a.promises.checkpoints, make(chan struct{})
	go func() {
		defer close(saved)
		a.KeepCheckpoints(ctx, promisesCheckpoint, checkpoints)
	}()
	return func() <-chan struct{} {
		defer cancel()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.promises.renewCheckpoint(true)
		return saved
	}
}
