package prom

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/query"
)

const (
	p99      = 0.99
	worstP99 = "worst_p99"
	// kept is how far back a source's history goes.
	kept = time.Hour
	// RecentWindow is the span of peerstat_recent_p99.
	RecentWindow = 5 * time.Minute
	// maxLately bounds the names that a tally remembers for that.
	maxLately = 1024
)

// read passes the answer to q to use, if it has figures, and then frees its memory.
func read(ctx context.Context, source local.Source, q query.Query, use func(api.Answer)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if a, err := source.Query(ctx, q); err == nil && a.Status != api.NotConverged {
		use(a)
	}
}

// countsOf returns the answer for an epoch, or the newest if that is nil, without the cost of its metrics.
func countsOf(source local.Source, epoch *int64) api.Answer {
	a, _ := source.Query(context.Background(), query.Query{Epoch: epoch, CountsOnly: true}) // waits for nothing, so it cannot fail
	return a
}

// p99s are the highest p99 of each metric, by its labels.
type p99s map[labels]float64

func (highest p99s) include(a api.Answer, q query.Query) {
	for r := range groupRows(a, q) {
		if r.spread == nil {
			continue
		}
		for _, q := range r.spread.Quantiles {
			if v, seen := highest[r.quantileLabels()]; q.Q == p99 && q.HasValue() && (!seen || q.Value > v) {
				highest[r.quantileLabels()] = q.Value
			}
		}
	}
}

func (highest p99s) write(f *family) {
	for _, metric := range slices.Sorted(maps.Keys(highest)) {
		f.add(highest[metric], metric)
	}
}

// lately has the metrics with quantiles that the answers of the last RecentWindow had, and the last epoch of each.
type lately map[string]int64

func (l *lately) note(a api.Answer) {
	if *l == nil {
		*l = lately{}
	}
	maps.DeleteFunc(*l, func(_ string, last int64) bool { return !isRecent(last, a) })
	for _, name := range withQuantiles(a) {
		if last, known := (*l)[name]; known || len(*l) < maxLately {
			(*l)[name] = max(last, a.Epoch)
		}
	}
}

func isRecent(epoch int64, now api.Answer) bool {
	return float64(now.Epoch-epoch)*now.EpochSeconds < RecentWindow.Seconds()
}

func withQuantiles(a api.Answer) (names []string) {
	for r := range metricRows(a, query.Query{}) {
		if r.spread != nil {
			names = append(names, r.name)
		}
	}
	return names
}

// withQuantiles returns the metrics that may have a recent p99. One that is fed seldom is not in every answer.
func (t *tally) withQuantiles(latest api.Answer) []string {
	names := withQuantiles(latest)
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, last := range t.lately {
		if isRecent(last, latest) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// recentP99s adds some metrics' p99s that look further back than latest, the answer to q. A scrape
// sees only one epoch of several, so these are the ones to alert on.
func recentP99s(ctx context.Context, p *page, source local.Source, latest api.Answer, q query.Query, metrics []string) {
	past := query.Query{Epoch: &latest.Epoch, Metrics: metrics, Match: q.Match, Regions: q.Regions, Quantiles: []float64{p99}}
	if len(past.Metrics) == 0 {
		return
	}
	m := newMinute(latest, math.Ceil(60/latest.EpochSeconds))
	m.worst.include(latest, q)
	for back := range int64(m.epochs) {
		one := past
		one.Epoch = new(latest.Epoch - back)
		read(ctx, source, one, func(a api.Answer) {
			if a.Status == latest.Status {
				m.include(a, q)
			}
		})
	}
	m.write(p)
	past.Window, past.Live = RecentWindow, true
	read(ctx, source, past, func(a api.Answer) { recentP99(p, a, q) })
}

// minute is the answers of a minute's epochs that have one status.
type minute struct {
	prefix  string
	epochs  float64
	worst   p99s
	covered map[labels]float64
}

func newMinute(latest api.Answer, epochs float64) minute {
	return minute{prefixOf(latest), epochs, p99s{}, map[labels]float64{}}
}

func (m minute) include(a api.Answer, q query.Query) {
	m.worst.include(a, q)
	for r := range metricRows(a, query.Query{}) {
		if r.spread != nil {
			m.covered[r.metric] += r.spread.Coverage
		}
	}
}

func (m minute) write(p *page) {
	m.worst.write(p.gauge(m.prefix+worstP99, "The highest p99 of the last minute's answers that have this status."))
	coverage := p.gauge(m.prefix+"minute_coverage_ratio", "The mean coverage of the last minute's epochs, with 0 for each that has another status.")
	for _, metric := range slices.Sorted(maps.Keys(m.covered)) {
		coverage.add(m.covered[metric]/m.epochs, metric)
	}
}

func recentP99(p *page, window api.Answer, q query.Query) {
	recent := p99s{}
	recent.include(window, q)
	recent.write(p.gauge("peerstat_recent_p99", "The p99 of all the readings in the last five minutes' answers, partial ones included."))
}

// absence returns what to say when there is no fresh answer: how old the last one is.
// It looks back in growing steps, because each answer with figures costs a decoding.
func absence(source local.Source) api.Answer {
	latest := source.Latest(nil)
	since := func(last api.Answer) api.Answer {
		return api.Answer{Status: api.NotConverged, AgeSeconds: last.AgeSeconds, Expected: last.Expected, EpochSeconds: latest.EpochSeconds}
	}
	if latest.Status != api.NotConverged {
		return since(latest)
	}
	for back := int64(4); ; back *= 2 {
		for _, a := range slices.Backward(source.History(latest.Epoch-back, nil)) {
			if a.Status != api.NotConverged {
				return since(a)
			}
		}
		if float64(back)*latest.EpochSeconds > kept.Seconds() {
			return since(api.Answer{AgeSeconds: math.Inf(1)})
		}
	}
}
