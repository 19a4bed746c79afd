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

const promisesNote = "promises"

// notedPromise is a promise in a note. After a crash its due time is an old one, which can only flag too much.
type notedPromise struct {
	Due     time.Duration `json:"due"`
	Further int           `json:"further"`
	Missing []summary.Key `json:"missing"`
}

// recall restores the promises in an earlier process's note.
func (p *promises) recall(note []byte) {
	p.byFeeder, p.notes = map[string]promise{}, local.NewNotes()
	if json.Unmarshal(note, &p.noted) != nil {
		p.noted = nil
	}
	for feeder, n := range p.noted {
		p.byFeeder[feeder] = promise{n.Due, []*summary.Batch{{Missing: n.Missing, BestEffort: true}}, max(n.Further, 0), true}
	}
}

// renewNote saves the lasting promises if their feeders or metrics have changed. A change of due times alone is saved only in the process's last note.
func (p *promises) renewNote(last bool) {
	if p.notes == nil {
		return
	}
	lasting := map[string]notedPromise{}
	for feeder, one := range p.byFeeder {
		if !one.lasting {
			continue
		}
		n := notedPromise{Due: one.due, Further: one.further}
		for _, b := range one.otherwise {
			n.Missing = append(n.Missing, b.Missing...)
		}
		lasting[feeder] = n
	}
	same := func(a, b notedPromise) bool {
		return slices.Equal(a.Missing, b.Missing) && (!last || a.Due == b.Due && a.Further == b.Further)
	}
	if !maps.EqualFunc(lasting, p.noted, same) {
		note, _ := json.Marshal(lasting) // Numbers and strings cannot fail.
		p.notes.Put(note)
		p.noted = lasting
	}
	if last {
		close(p.notes)
		p.notes = nil
	}
}

// savePromises saves their notes in the background. The function that it returns has the last one saved.
func (a *Agent) savePromises() (finish func() (saved <-chan struct{})) {
	ctx, cancel := context.WithCancel(context.Background())
	notes, saved := a.promises.notes, make(chan struct{})
	go func() {
		defer close(saved)
		a.KeepNotes(ctx, promisesNote, notes)
	}()
	return func() <-chan struct{} {
		defer cancel()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.promises.renewNote(true)
		return saved
	}
}
