package check

import (
	"maps"
	"math"
	"slices"
	"time"

	"peerstat/lab/scenario"
)

// allListed is up to how many regions an answer must list them all.
const allListed = 64

const (
	// maxRankError is promise 2.
	maxRankError = 0.01
	// rounding is how far a gauge's sum may be off, as a share of the sum of its readings' sizes.
	rounding = 1e-13
	// These are how many metrics every answer must carry.
	carriedGauges, carriedCounters, carriedDistributions = 32, 160, 24
	// startSlack is the most by which a slow clock excuses a process that started after the opening.
	startSlack = 500 * time.Millisecond
)

// checkMembers tests who is counted: no node twice, and nobody who started too late.
func (e *epochCheck) checkMembers(members set) {
	for i := range members.all() {
		p := e.rec.Processes[i]
		if p.Started >= e.open {
			slack := min(e.clockError(p.Node, scenario.Span{From: p.Started, To: p.Started + 1}), startSlack)
			if p.Started >= e.open+slack {
				e.fail(SitOut, "%s is counted, though the window opened at %v", e.name(i), e.open)
			}
		}
		for _, j := range e.namesakes[e.ids[i]] {
			if j < i && members.has(j) {
				e.fail(ExactlyOnce, "one node is counted as both %s and %s", e.name(j), e.name(i))
			}
		}
	}
}

// checkFigures compares an answer with the truth for the processes that it counts.
func (e *epochCheck) checkFigures(f *Figures, t *truth) {
	if f.Counted != t.counted {
		e.fail(ExactlyOnce, "counted is %d, but the fingerprint covers %d processes", f.Counted, t.counted)
	}
	mayOmit := f.Abridged && len(e.s.Regions) > allListed
	for _, region := range e.s.Regions {
		if got, listed := f.Regions[region]; f.Regions != nil && (listed || !mayOmit) && got != t.regions[region] {
			e.fail(ExactlyOnce, "region %s is said to have %d counted, not %d", region, f.Regions[region], t.regions[region])
		}
	}
	e.checkDistinct("the answer", f.Clients, t.clients, t.clients)
	mayDrop := len(e.s.Gauges) > carriedGauges || len(e.s.Counters) > carriedCounters || len(e.s.Distributions) > carriedDistributions
	known := 0
	for _, name := range slices.Sorted(maps.Keys(t.counters)) {
		got, given := f.Counters[name]
		want := t.counters[name]
		switch {
		case given:
			known++
			if got.Count != want.Count || got.Sum == nil || got.Sum.Cmp(want.Sum) != 0 {
				e.fail(ExactlyOnce, "counter %.60s is %v from %d nodes, not %v from %d", name, got.Sum, got.Count, want.Sum, want.Count)
			}
		case want.Count > 0 && !mayDrop:
			e.fail(ExactlyOnce, "counter %.60s is missing", name)
		}
	}
	known += e.checkGauges(e.s.Gauges, f.Gauges, t.gauges, mayDrop)
	known += e.checkGauges(e.s.Distributions, f.Distributions, t.distributions, mayDrop)
	if c := e.s.Labelled; c != nil { // these are checked where they are read
		for _, m := range c.Metrics {
			// A node that stops is incomplete on what it reported lately, even with no reading of it.
			if d := f.Distributions[m.Name]; d.Count > 0 || d.Incomplete > 0 || f.Counters[m.Name].Sum != nil {
				known++
			}
		}
	}
	if extra := len(f.Gauges) + len(f.Counters) + len(f.Distributions) - known; extra > 0 {
		e.fail(ExactlyOnce, "the answer has %d metrics that nobody wrote", extra)
	}
}

// checkGauges checks the named gauges or distributions, and returns how many of them the answer has.
func (e *epochCheck) checkGauges(names []string, got map[string]Gauge, want map[string]sample, mayDrop bool) (known int) {
	for _, name := range names {
		switch g, given := got[name]; {
		case given:
			known++
			e.checkGauge(name, g, want[name])
		case len(want[name].sorted) > 0 && !mayDrop:
			e.fail(ExactlyOnce, "%.60s is missing", name)
		}
	}
	return known
}

func (e *epochCheck) checkGauge(name string, got Gauge, want sample) {
	n := len(want.sorted)
	if got.Count != n {
		e.fail(ExactlyOnce, "%.60s has %d readings, not %d", name, got.Count, n)
	}
	if n == 0 {
		return
	}
	// Written so that a NaN fails.
	if slack := rounding * want.size; !(math.Abs(got.Sum-want.total()) <= slack && math.Abs(got.Mean*float64(n)-want.total()) <= slack) {
		e.fail(ExactlyOnce, "%.60s has sum %v and mean %v, not %v and %v", name, got.Sum, got.Mean, want.total(), want.total()/float64(n))
	}
	if got.Min != want.sorted[0] || got.Max != want.sorted[n-1] {
		e.fail(ExactlyOnce, "%.60s spans %v to %v, not %v to %v", name, got.Min, got.Max, want.sorted[0], want.sorted[n-1])
	}
	if len(got.Quantiles) == 0 {
		e.fail(RankError, "%.60s has no quantiles", name)
	}
	for _, q := range got.Quantiles {
		e.checkQuantile(name, q, want)
	}
}

func (e *epochCheck) checkQuantile(name string, q Quantile, want sample) {
	actual := want.rankError(q.Q, q.Value)
	if !(q.RankError <= maxRankError) {
		e.fail(RankError, "%.60s states a rank error of %v at q=%v", name, q.RankError, q.Q)
	}
	if actual > q.RankError+1e-12 {
		e.fail(RankError, "%.60s at q=%v is %v, off by %.5f in rank where %.5f is stated", name, q.Q, q.Value, actual, q.RankError)
	}
	if !want.near(q.Value) {
		e.fail(NearReading, "%.60s at q=%v is %v", name, q.Q, q.Value)
	}
	e.checkBracket(name, q, want)
	e.report.Ranks.note(q, actual)
}

func (e *epochCheck) checkBracket(name string, q Quantile, want sample) {
	if low, high := want.bounds(q.Q); !(q.Low <= high && q.High >= low) {
		e.fail(RankError, "%.60s at q=%v is bracketed by %v and %v, but is %v", name, q.Q, q.Low, q.High, low)
	}
}
