package agent

import (
	"context"
	"strings"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

const neverFoldCheckpoint = "never-fold"

// keepNeverFoldCheckpoints saves the guard's checkpoint whenever that has changed, until ctx ends.
func (a *Agent) keepNeverFoldCheckpoints(ctx context.Context) {
	checkpoints := local.NewCheckpoints()
	defer close(checkpoints)
	go a.KeepCheckpoints(ctx, neverFoldCheckpoint, checkpoints)
	for sleep(ctx, saveGap) {
		if checkpoint := a.neverFold.Checkpoint(a.now().Wall); checkpoint != nil {
			checkpoints.Put(checkpoint)
		}
	}
}

// readSeries is what neverfold.Guard reads with.
func (a *Agent) readSeries(span time.Duration) func(summary.Key, func(*summary.Metric)) {
	return func(key summary.Key, done func(*summary.Metric)) {
		go func() {
			var history *summary.Metric
			if r, err := a.Read(context.Background(), Ask{Metrics: []string{key.Name}, Window: span, Once: true}); err == nil {
				history, _ = r.Figures.Metric(key.Kind, key.Name)
			}
			done(history)
		}()
	}
}

// admit holds a prepared write to the limits of the metrics that never fold. It says what it has left out of one that is taken.
func (a *Agent) admit(w *node.Write) (skipped string, err error) {
	if a.neverFold == nil {
		return "", nil
	}
	admitted, refusal := a.neverFold.Admit(a.now().Wall, w.Batches)
	switch {
	case admitted == nil && refusal != nil:
		if !a.isRetry(w) {
			return "", refusal
		}
	case refusal != nil:
		a.Drop("metric_full_series", uint64(refusal.Series))
		w.Batches, skipped = admitted, refusal.Error()
	default:
		w.Batches = admitted
	}
	return skipped, nil
}

// isRetry reports whether the node has taken a write's number already, and so will add nothing of it.
func (a *Agent) isRetry(w *node.Write) (taken bool) {
	if w.Feeder.Sequence > 0 {
		a.awaitLogCheck()
		a.drive(func(clock.Time) { taken = a.node.HasNumber(w.Feeder) })
	}
	return taken
}

func (a *Agent) reportFullMetrics() {
	full := a.neverFold.Full()
	a.set(full != nil, "metric_full", "new series are refused of %s, named in --never-fold. "+
		"Drop the label that has too many values; a series makes room once it has not been written for a whole UTC day", strings.Join(full, " and "))
}
