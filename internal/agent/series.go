package agent

import (
	"context"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/quiet"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
)

// seriesShardBacklog is how many epochs a watcher of series shards may fall behind, since it keeps them in memory.
const seriesShardBacklog = 4

// Ask says what to read.
type Ask = node.Ask

// Result is node.Result, placed in time. If its Total is nil it has no figures, and Reason says why.
type Result struct {
	Answer
	Figures      series.Figures
	Regions      []node.RegionFigures
	Window       *node.Window
	Steps        []Result
	StepsMissing bool
}

func (a *Agent) datedResult(r node.Result) Result {
	dated := Result{Answer: a.dated(a.now(), r.Answer), Figures: r.Figures, Regions: r.Regions, Window: r.Window, StepsMissing: r.StepsMissing}
	for _, step := range r.Steps {
		dated.Steps = append(dated.Steps, a.datedResult(step))
	}
	return dated
}

// Read returns an answer with every metric selected. It waits for what must be fetched.
func (a *Agent) Read(ctx context.Context, ask Ask) (Result, error) {
	return fetch(ctx, a, func(now clock.Time, done func(Result, error)) {
		a.node.Read(now, ask, func(r node.Result, err error) { done(a.datedResult(r), err) })
	})
}

// Own returns all of this node's own readings of one of the last three closed epochs, or nil.
func (a *Agent) Own(epoch int64) (own *summary.Summary) {
	a.drive(func(now clock.Time) { own = a.node.Own(now, epoch) })
	return own
}

// Watcher delivers each answer once every metric selected is held, and again, with Repeat set, when it turns final.
type Watcher struct {
	// C is closed when the agent stops, or when its reader falls too far behind.
	C    <-chan Result
	send chan Result
	// epochs are those of the results that wait in C.
	epochs []int64
	agent  *Agent
	watch  *node.Watch
}

// Watch has the named metrics, or all if there are none, sent to this node in every epoch.
// The caller bounds the number of watchers, and must close each.
func (a *Agent) Watch(metrics []string) *Watcher {
	c := make(chan Result, watchBacklog)
	w := &Watcher{C: c, send: c, agent: a}
	a.drive(func(now clock.Time) {
		a.watchers[w] = struct{}{}
		w.watch = a.node.Watch(now, metrics, w.take)
		if a.finished {
			w.end()
		}
	})
	return w
}

// take never waits for the reader.
func (w *Watcher) take(r node.Result) {
	if _, open := w.agent.watchers[w]; !open {
		return
	}
	w.epochs = append(w.epochs[len(w.epochs)-len(w.send):], r.Epoch)
	if len(w.epochs) <= watchBacklog && (len(r.Figures.Summaries) <= 1 || r.Epoch-w.epochs[0] <= seriesShardBacklog) {
		quiet.WakeMonitor()
		w.send <- w.agent.datedResult(r)
		return
	}
	w.end()
	w.agent.Drop("stalled_watcher", 1)
	for range w.send { // lets go of the figures, while the reader may stay stuck
	}
}

func (w *Watcher) end() {
	if _, open := w.agent.watchers[w]; open {
		delete(w.agent.watchers, w)
		close(w.send)
	}
}

// Close ends the watch.
func (w *Watcher) Close() {
	w.agent.drive(func(clock.Time) {
		w.end()
		w.agent.node.Unwatch(w.watch)
	})
}

// offload is node.Config's Offload. It keeps long merges and decodes from holding up the socket and the writers.
func (a *Agent) offload(job func(), done func(now clock.Time)) {
	quiet.WakeMonitor()
	go func() {
		job()
		a.drive(done)
	}()
}
