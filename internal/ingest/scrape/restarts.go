package scrape

// A process that ends takes its last growth with it, also that of metrics which no page of it has shown, as of its first errors.

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// Past maxRestarts, with no calmEpochs between them, restarts are a target's habit, as where a total is reset at each scrape.
const maxRestarts, calmEpochs = 3, 30

// restarts counts a target's restarts since it was last calm.
type restarts struct {
	count int
	epoch int64
}

// flagRestart flags all counters and histograms. A target that resets a total by habit would spoil them for good,
// so it does so only if its process has a new start time.
func (t *target) flagRestart(r *round, hasNewStart bool) {
	if r.epoch-t.restarts.epoch > calmEpochs {
		t.restarts.count = 0
	}
	t.restarts = restarts{t.restarts.count + 1, r.epoch}
	if hasNewStart || t.restarts.count <= maxRestarts {
		r.flagTotals()
	}
}

// flagTotals flags the counters and histograms.
func (r *round) flagTotals() {
	for _, sel := range r.plan.selectors {
		if sel.Kind != summary.Gauge {
			r.Metric(sel.Key).Flag()
		}
	}
}

// beganAnew reports whether a known series has fallen, or was created since the last page.
func (t *target) beganAnew(last, total growth.Total, created time.Duration, verdict growth.Verdict) bool {
	if verdict == growth.Grew || verdict == growth.Repeated {
		return false
	}
	return total.Value < last.Value || created > t.at-growth.Wobble
}
