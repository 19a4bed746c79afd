package agent

import (
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
)

// maxPromises is the most feeders whose promises are kept. Any more count as broken at once.
const maxPromises = 256

// promises has each feeder's latest summary.Promise. The agent's mutex guards it.
type promises struct {
	byFeeder map[string]promise
	// last is the time of the latest call on the node.
	last clock.Time
	// saved is the content of the last checkpoint.
	saved       map[string]savedPromise
	checkpoints local.Checkpoints
}

type promise struct {
	due       time.Duration // on the wall clock
	otherwise []*summary.Batch
	further   int // epochs, after the next one that it is overdue in
	// lasting is set if it holds for more than one epoch, and so for the node's next process too.
	lasting bool
	// isHeartbeat is as in summary.Promise.
	isHeartbeat bool
}

// keepPromises records the promises in a write that was taken.
func (a *Agent) keepPromises(now clock.Time, batches []*summary.Batch) {
	for _, b := range batches {
		p := b.Promise
		if p == nil {
			continue
		}
		if was := a.promises.byFeeder[p.Feeder]; was.isHeartbeat && now.Wall > was.due {
			a.breakPromise(now, was.otherwise)
		}
		delete(a.promises.byFeeder, p.Feeder)
		switch {
		case len(p.Otherwise) == 0:
		case len(a.promises.byFeeder) >= maxPromises:
			a.breakPromise(now, p.Otherwise)
		default:
			a.promises.byFeeder[p.Feeder] = promise{now.Wall + p.Within, p.Otherwise, p.Further, p.Further > 0, p.IsHeartbeat}
		}
	}
}

// checkPromises runs before each call on the node. If that call is about to close an epoch, it first
// writes each overdue promise's Otherwise to that epoch.
func (a *Agent) checkPromises(now clock.Time) {
	before, epochs := a.promises.last, clock.Epochs{Length: a.cfg.Epoch}
	a.promises.last = now
	a.promises.followStep(now.Wall - before.Wall - (now.Mono - before.Mono))
	closes := epochs.Close(epochs.At(before.Wall))
	if now.Wall < closes {
		return
	}
	for feeder, p := range a.promises.byFeeder {
		if p.due >= closes {
			continue
		}
		a.breakPromise(before, p.otherwise)
		if p.further == 0 {
			delete(a.promises.byFeeder, feeder)
		} else {
			p.further--
			a.promises.byFeeder[feeder] = p
		}
	}
	a.promises.renewCheckpoint(false)
}

// followStep moves the due times along with a clock that has stepped back, so that no promise falls due later for that.
func (p *promises) followStep(step time.Duration) {
	const noise = 100 * time.Millisecond
	if step > -noise {
		return
	}
	for feeder, one := range p.byFeeder {
		one.due += step
		p.byFeeder[feeder] = one
	}
}

func (a *Agent) breakPromise(at clock.Time, otherwise []*summary.Batch) {
	for i := range otherwise { // One that is refused must not take the others with it.
		if prepared, err := a.prepare(otherwise[i : i+1]); err == nil {
			_, _ = a.node.Record(at, nil, prepared...)
		}
	}
}
