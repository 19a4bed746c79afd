// Package recorder lets a Go program record readings on a request's path. They add up in the process, and go to
// the agent once a second. Recording never waits for the agent, and once the buffers have grown it allocates nothing.
//
// Each reading counts once, through restarts and crashes of the agent. One that misses its epoch reaches windows
// at its own time. If readings are late or lost, or the program is killed, its metrics are marked incomplete.
//
// Everything here is safe for concurrent use.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"peerstat/client"
)

// DefaultMaxBacklog is the MaxBacklog of a Config that has none.
const DefaultMaxBacklog = 64 << 20

// Config holds a recorder's options. The zero value is ready for use.
type Config struct {
	// MaxBacklog is about how many bytes of readings may wait for an agent that is away. Further ones are lost.
	MaxBacklog int
	// OnError is told of lost readings and of an agent that is away, at most once a minute for each. By default they go to slog.
	OnError func(error)
}

// Recorder gathers a program's readings for one agent.
type Recorder struct {
	stripes stripes
	sender  *sender

	mu      sync.Mutex
	metrics []*metric

	stopFlushing, stopSending context.CancelFunc
	// done is closed when the sender has ended.
	done chan struct{}
}

// New starts a recorder. The agent need not be running yet. Call Close before the program exits.
func New(agent *client.Client, cfg Config) *Recorder {
	if cfg.OnError == nil {
		cfg.OnError = func(err error) { slog.Warn("peerstat recorder", "error", err) }
	}
	cfg.MaxBacklog = cmp.Or(cfg.MaxBacklog, DefaultMaxBacklog)
	flushing, stopFlushing := context.WithCancel(context.Background())
	sending, stopSending := context.WithCancel(context.Background())
	r := &Recorder{sender: newSender(agent.SkippingNewSeries(), cfg), stopFlushing: stopFlushing, stopSending: stopSending, done: make(chan struct{})}
	r.stripes.init()
	go r.flush(flushing, time.Now())
	go func() {
		defer close(r.done)
		r.sender.run(sending)
	}()
	return r
}

// closeGrace is how long Close waits though its context has ended. An agent that is there takes a few milliseconds.
const closeGrace = 3 * time.Second

// Close sends what is left, and waits for that until ctx ends. A service's context has often ended by then, as at SIGTERM, so it waits
// for three seconds at least, unless ctx has a deadline within those. It returns an error if any reading since New may be lost.
// Later readings are ignored.
func (r *Recorder) Close(ctx context.Context) error {
	r.stopFlushing()
	if deadline, has := ctx.Deadline(); !has || ctx.Err() != nil || time.Until(deadline) > closeGrace {
		select {
		case <-r.done:
		case <-time.After(closeGrace):
		}
	}
	defer r.stopSending()
	defer context.AfterFunc(ctx, r.stopSending)()
	<-r.done
	return errors.Join(r.sender.losses.first(), r.sender.unsent)
}

// flush hands the readings to the sender at each of the calendar's times, or sooner if a stripe is filling up.
func (r *Recorder) flush(ctx context.Context, from time.Time) {
	for last := false; !last; {
		select {
		case <-r.sender.calendar.changed:
			continue
		case <-time.After(time.Until(r.sender.calendar.nextFlushOrTail(from))):
		case <-r.stripes.filling:
		case <-ctx.Done():
			last = true
		}
		// A reading that races with this goes in the next batch, so it is never dated before its time.
		b := &batch{from: from, to: time.Now(), last: last}
		b.isTail = !last && r.sender.calendar.isTail(b)
		gathered := r.stripes.drain()
		r.mu.Lock()
		metrics := slices.Clip(r.metrics)
		r.mu.Unlock()
		for _, m := range metrics {
			g := cmp.Or(gathered[m], &readings{})
			if last || !b.isTail && r.sender.calendar.endsEpoch(b) {
				m.endEpoch(g)
			}
			if err := b.add(m, g); err != nil {
				r.sender.losses.report(err)
			}
		}
		if !b.isTail || len(b.requests)+len(b.short) > 0 {
			r.sender.enqueue(b)
		}
		from = b.to
	}
}
