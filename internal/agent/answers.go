package agent

import (
	"context"
	"errors"
	"maps"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/quiet"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/roster"
)

// watchBacklog is how many answers a reader may fall behind before its watcher is ended.
const watchBacklog = 32

// ErrStopped is the reply to a fetch that was under way when the agent stopped.
var ErrStopped = errors.New("the agent is stopping")

// Answer is the node's answer, placed in time.
type Answer struct {
	node.Answer
	// Length is that of an epoch.
	Length time.Duration
	// Age is the time since the close, and zero before it.
	Age time.Duration
	// Wait is the age at which the node got these figures, or zero if that is not known.
	Wait time.Duration
}

// arrival is when an epoch's answer came. It is kept as long as the answer, which must not change once it is final.
type arrival struct {
	digest uint64
	wait   time.Duration
}

func (a *Agent) dated(now clock.Time, answer node.Answer) Answer {
	d := Answer{Answer: answer, Length: a.cfg.Epoch}
	if calendar := (clock.Epochs{Length: a.cfg.Epoch}); answer.Epoch >= 0 && answer.Epoch < calendar.At(now.Wall) {
		d.Age = now.Wall - calendar.Close(answer.Epoch)
	}
	if got := a.arrivals[answer.Epoch]; answer.Total != nil && got.digest == answer.Total.Digest {
		d.Wait = got.wait
	}
	return d
}

// Answer returns what the node knows of one epoch.
func (a *Agent) Answer(epoch int64) (answer Answer) {
	a.drive(func(now clock.Time) { answer = a.dated(now, a.node.Answer(now, epoch)) })
	return answer
}

// Latest returns the newest answer that is at most two epochs old, or why there is none.
func (a *Agent) Latest() (answer Answer) {
	a.drive(func(now clock.Time) { answer = a.dated(now, a.node.Latest(now)) })
	return answer
}

// History returns the final answers of the epochs above after, oldest first.
func (a *Agent) History(after int64) (answers []Answer) {
	a.drive(func(now clock.Time) {
		for _, answer := range a.node.History(now) {
			if answer.Epoch > after {
				answers = append(answers, a.dated(now, answer))
			}
		}
	})
	return answers
}

// Enter sets the lots that the node takes part in from the next close on.
func (a *Agent) Enter(lots summary.Lots) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.node.Enter(lots)
}

// Lacks returns the epochs above after that are not in History, though the fleet may have answers for them.
func (a *Agent) Lacks(after int64) (lacks []api.Epochs) {
	a.drive(func(now clock.Time) {
		for _, in := range a.node.Lacks(now, max(after, after+1)) {
			lacks = append(lacks, api.Epochs{FirstEpoch: in.First, LastEpoch: in.Last})
		}
	})
	return lacks
}

// Refill fetches from peers the final answers that History lacks.
func (a *Agent) Refill(ctx context.Context) error {
	_, err := fetch(ctx, a, func(now clock.Time, done func(struct{}, error)) {
		a.node.Refill(now, func() { done(struct{}{}, nil) })
	})
	return err
}

// Missing fetches the list of nodes that are no longer counted.
func (a *Agent) Missing(ctx context.Context) (roster.List, error) {
	return fetch(ctx, a, func(now clock.Time, done func(roster.List, error)) {
		a.node.Missing(now, func(m roster.List) { done(m, nil) })
	})
}

// Members fetches a page of the fleet's nodes.
func (a *Agent) Members(ctx context.Context, q roster.Query) (roster.List, error) {
	return fetch(ctx, a, func(now clock.Time, done func(roster.List, error)) { a.node.Members(now, q, done) })
}

// fetch starts something that the node finishes later, and waits for it.
func fetch[T any](ctx context.Context, a *Agent, start func(now clock.Time, done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	var r result
	if r.err = ctx.Err(); r.err != nil {
		return r.value, r.err
	}
	results := make(chan result, 1)
	a.drive(func(now clock.Time) { start(now, func(value T, err error) { results <- result{value, err} }) })
	select {
	case r = <-results:
	case <-ctx.Done():
		r.err = ctx.Err()
	case <-a.done:
		if r.err = ErrStopped; len(results) > 0 {
			r = <-results // what the node holds is still its answer
		}
	}
	quiet.WakeMonitor() // the caller may render for long, and must not hold up gossip
	return r.value, r.err
}

// noteArrival keeps how long after its close an answer first came.
func (a *Agent) noteArrival(answer node.Answer) {
	d := a.dated(a.now(), answer)
	if answer.Total != nil && d.Wait == 0 && !answer.Repeat {
		if a.arrivals == nil {
			a.arrivals = map[int64]arrival{}
		}
		oldest := answer.Epoch - recall.Kept(a.cfg.Epoch) - 1
		maps.DeleteFunc(a.arrivals, func(epoch int64, _ arrival) bool { return epoch < oldest })
		a.arrivals[answer.Epoch] = arrival{answer.Total.Digest, d.Age}
	}
}
