// Package alert evaluates Prometheus's rules on live answers, and sends the alerts, on a few nodes of each side of a partition.
//
// Agents with the same rules and receivers enter one summary.Lot, so each epoch's total names its side's senders. They all
// evaluate. The first sends, and the others do when its note does not soon say that it has. The note has the state of the
// alerts and reaches every node, so any node can take over from where the last sender was. No datagram is sent for any of this.
package alert

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/agent"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/promquery"
	"peerstat/internal/serve/render"
)

// Node is the agent as this package sees it.
type Node interface {
	Latest() agent.Answer
	Answer(epoch int64) agent.Answer
	History(after int64) []agent.Answer
	Enter(summary.Lots)
	Report(code, message string)
	Resolve(code string)
	KeepCheckpoints(ctx context.Context, name string, notes <-chan []byte)
	LastCheckpoint(name string) []byte
}

// Host is what a Service runs on.
type Host struct {
	Node  Node
	Epoch time.Duration
	// Engine returns one that reads the live answers, and further series beside them.
	Engine func(beside storage.Queryable) Engine
}

// Engine runs queries. Where it cannot get some figures it fails, or says so in a way that promquery.Unfetched sees.
type Engine interface {
	Instant(ctx context.Context, expr string, at time.Time) (promql.Vector, annotations.Annotations, error)
	Range(ctx context.Context, expr string, from, to time.Time, step time.Duration) (promql.Matrix, annotations.Annotations, error)
}

// Live returns a Host's Engine for an agent's view.
func Live(view *render.View) func(storage.Queryable) Engine {
	return func(beside storage.Queryable) Engine {
		e := promquery.NewLive(view)
		e.Beside = beside
		return e
	}
}

// Service runs one agent's rules. With none it does nothing, and sets no timer.
type Service struct {
	host    Host
	configs chan *Config
}

// New returns a service that has no rules yet.
func New(h Host) *Service { return &Service{h, make(chan *Config, 1)} }

// Use replaces the configuration, and does not wait. Only one goroutine may call it at a time.
func (s *Service) Use(c *Config) { replace(s.configs, c) }

// replace puts a value into a channel that has room for one, in place of any that waits there.
func replace[T any](c chan T, v T) {
	select {
	case <-c:
	default:
	}
	c <- v
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) {
	sender := newSender(s.host)
	defer close(sender.toSave)
	go s.host.Node.KeepCheckpoints(ctx, savedName, sender.toSave)
	var look <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-s.configs:
			sender.use(c)
		case d := <-sender.deliveries:
			sender.delivered(ctx, d)
		case <-look:
			sender.step(ctx)
			look = nil
		}
		if look == nil && sender.hasWork() {
			look = time.After(sender.untilLook())
		}
	}
}

// calendar turns epochs into times.
type calendar struct{ clock.Epochs }

func (c calendar) close(epoch int64) time.Time { return time.Unix(0, int64(c.Close(epoch))).UTC() }

// epochs rounds up.
func (c calendar) epochs(d time.Duration) int64 {
	n := int64(d / c.Length)
	if d%c.Length > 0 {
		n++
	}
	return n
}

// untilLook returns the wait for the next look at the newest answer. That follows the last call, after which answers seldom change.
func (c calendar) untilLook() time.Duration {
	return c.Length - (time.Duration(time.Now().UnixNano())-c.Length*6/10)%c.Length
}
