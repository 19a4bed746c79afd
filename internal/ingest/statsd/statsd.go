// Package statsd records StatsD lines from UDP and Unix datagram sockets as a node's readings.
//
// Gauges, counters, timers, histograms and distributions are taken, the last three as distributions.
// Sample rates become weights, and tags become labels. A line is recorded whole in the epoch that is
// open when it is read. Otherwise it is counted in the status's drops under its reason, and its
// metric is incomplete in the fleet's answer. Its neighbours in the datagram do not depend on it.
package statsd

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/host/listen"
	"peerstat/internal/ingest/relabel"
)

const (
	maxDatagram = 64 << 10
	readBatch   = 16
	// socketBuffer holds 80,000 short datagrams while the process is held up. Linux grants at most net.core.rmem_max.
	socketBuffer = 32 << 20
	// grace is how long before a close a datagram may arrive and still go into the next epoch. Without it
	// a busy sender would lose lines at every close; with no limit a paused agent would inflate an epoch.
	grace = 250 * time.Millisecond
	// linger is the least time between deliveries, in which a series' lines add up to one write.
	linger = 10 * time.Millisecond
)

// Config is what a listener is opened with.
type Config struct {
	// Addresses are each HOST:PORT or unix:///PATH, and at least one. A name stands for all its addresses.
	Addresses []string
	Epoch     time.Duration
	Rules     relabel.Rules
	Signs     Signs
}

// Listener reads some sockets.
type Listener struct {
	sockets  []*socket
	sink     local.Sink
	inbox    *inbox
	recorder *recorder

	delivery delivery
	// delivered is when that was taken.
	delivered time.Time

	checkpoints local.Checkpoints
	// checkpointedEpoch is the epoch of the last checkpoint.
	checkpointedEpoch int64
}

// Listen opens the sockets. Lines wait in them until Run is called.
func Listen(cfg Config, sink local.Sink) (*Listener, error) {
	sockets, err := openSockets(cfg.Addresses)
	if err != nil {
		return nil, err
	}
	return &Listener{sockets: sockets, sink: sink, inbox: newInbox(), recorder: newRecorder(cfg, sink, rand.Uint64()), checkpoints: local.NewCheckpoints()}, nil
}

// Addr returns the first socket's address.
func (l *Listener) Addr() net.Addr { return l.sockets[0].LocalAddr() }

// Run records lines until ctx ends, and then those that had arrived by that time. It closes the sockets.
func (l *Listener) Run(ctx context.Context) {
	defer listen.Close(l.sockets)
	var readers sync.WaitGroup
	for _, s := range l.sockets {
		readers.Go(func() { l.read(ctx, s) })
	}
	drained := make(chan struct{})
	go func() {
		readers.Wait()
		close(drained)
	}()
	for {
		for l.deliver() {
			if l.untilClose() > 2*linger {
				time.Sleep(linger - time.Since(l.delivered))
			}
		}
		select {
		case <-l.inbox.filled:
		case <-time.After(l.untilRenewal()): // However quiet it has been, a burst may come while the agent is held up.
		case <-drained:
			for l.deliver() {
			}
			w := l.recorder.writer()
			w.retire()
			l.renewCheckpoint(&w.fed)
			close(l.checkpoints)
			return
		}
	}
}

func (l *Listener) untilClose() time.Duration {
	r, now := l.recorder, time.Now()
	return time.Until(time.Unix(0, int64(r.epochs.Close(r.epochAt(now)))))
}

// untilRenewal is the wait until a promise would only just last across the next close.
func (l *Listener) untilRenewal() time.Duration {
	const early = grace - linger
	wait := l.untilClose() - early
	if wait <= -linger {
		wait += l.recorder.epochs.Length
	}
	return max(wait, linger)
}

// read fills the inbox.
func (l *Listener) read(ctx context.Context, s *socket) {
	interrupted := make(chan time.Time)
	context.AfterFunc(ctx, func() { interrupted <- s.interrupt() })
	for ctx.Err() == nil {
		if datagrams, err := s.reader.Read(); err == nil {
			l.inbox.put(s, datagrams)
		} else if ctx.Err() == nil {
			l.sink.Drop("statsd_read_error", 1)
		}
	}
	stopped := <-interrupted
	_ = s.SetReadDeadline(stopped.Add(grace))
	for {
		datagrams, err := s.reader.ReadNow()
		if err != nil {
			return
		}
		l.inbox.put(s, datagrams)
		if datagrams[0].At.After(stopped) {
			return
		}
	}
}

// deliver records what is in the inbox, and reports whether there was anything.
func (l *Listener) deliver() bool {
	r, upTo, start := l.recorder, time.Now(), 0
	l.delivery = l.inbox.take(l.delivery)
	now := time.Now()
	l.delivered = now
	oldest := now // of those that are taken
	for _, a := range l.delivery.arrivals {
		l.account(a.socket, a.discarded)
		if a.discarded != a.socket.passed {
			a.socket.passed = a.discarded
			r.gauges.forget()
		}
		r.datagram(l.delivery.text[start:a.end], a.from, a.at, now)
		start, a.socket.reached = a.end, a.at
		if a.at.Before(oldest) && !r.tooLate(a.at, now) {
			oldest = a.at
		}
	}
	if len(l.delivery.arrivals) == 0 {
		l.delivery = delivery{} // An idle listener keeps no buffer.
	}
	for _, s := range l.sockets {
		if s.reached.IsZero() {
			// No datagram tells of what was discarded after the last one.
			if n, known := s.Discarded(); known {
				l.account(s, n)
			}
		} else if s.reached.Before(upTo) {
			upTo = s.reached
		}
		s.reached = time.Time{}
	}
	r.flush(func(w *writer) {
		if start > 0 && r.tooLate(oldest, time.Now()) { // The work was itself held up, and may have gone into a later epoch.
			w.lose()
		}
		w.promise(upTo.Add(grace))
		if w.fed.epoch != l.checkpointedEpoch {
			l.renewCheckpoint(&w.fed)
		}
	})
	return len(l.delivery.arrivals) > 0
}

// account takes in the kernel's count of discards, as it stood at some time.
func (l *Listener) account(s *socket, discarded uint32) {
	if more := int32(discarded - s.discarded); more > 0 {
		s.discarded = discarded
		l.recorder.lose(s.overflow, uint64(more))
	}
}
