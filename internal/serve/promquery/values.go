package promquery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/past"
	"peerstat/internal/serve/prom"
	"peerstat/internal/serve/render"
)

// What a query keeps for each row of each selection, and for each series besides its labels.
const shareBytes, seriesBytes = 300, 200

// A row is what a query keeps of the figures of an epoch, a minute or an hour.
type row struct {
	span
	// answered is how many of its epochs count any node, and counted the fewest that one of those does.
	answered, counted int
	owed              bool
	// amounts has each selected counter's sum, and the number of readings of other metrics.
	amounts map[summary.Key]float64
	shares  map[*selection]*share
}

// A share is what one selection has of some epochs.
type share struct {
	span
	status api.AnswerStatus
	// values go by the places of the selection's series. Those that are NaN or past the end are absent.
	values []float64
	doubts []doubt
	// heard is as heardIn returns it.
	heard map[string]bool
	// timely has the values without late growth, if a range must tell that apart, and ages has that growth's.
	timely *share
	ages   map[lateKey]*summary.Ages
	// If the selection joins rows, it keeps their figures instead.
	figures *past.Figures
	answer  *agent.Answer
}

func (s *share) value(place int) float64 {
	if place < 0 || place >= len(s.values) {
		return math.NaN()
	}
	return s.values[place]
}

func (s *share) set(place int, v float64) {
	for place >= len(s.values) {
		s.values = append(s.values, math.NaN())
	}
	s.values[place] = v
}

func (s *share) doubtIf(holds bool, d doubt) {
	if holds && !slices.Contains(s.doubts, d) {
		s.doubts = append(s.doubts, d)
	}
}

func spanOf(r agent.Result) span {
	if r.Window != nil {
		return span{r.Window.FirstEpoch, r.Epoch}
	}
	return span{r.Epoch, r.Epoch}
}

func (q *querier) newRow(ctx context.Context, figures agent.Result, selections []*selection) (r *row, err error) {
	r = &row{span: spanOf(figures), amounts: map[summary.Key]float64{}, shares: map[*selection]*share{}}
	if w := figures.Window; w != nil {
		r.answered, r.counted, r.owed = w.Epochs-w.MissingEpochs, w.Counted, w.Owed > 0
	}
	for _, s := range selections {
		metrics := s.metricsOf(figures)
		if !q.forRule && !q.listing {
			s.seekLabels(metrics)
		} else if q.forRule && s.hasMetrics && !s.isCounter() && figures.Total != nil && s.measures(r.span) {
			s.countWriters(figures, metrics)
		}
		if minute := q.MinuteOf(r.first); r.last >= q.oldestLive() && s.uses(q.minutes(minute, minute+1)) {
			for _, m := range metrics {
				r.amounts[m.Key] = amountOf(m.Kind, &m.Figures)
			}
		}
		switch {
		case !s.uses(r.span) || figures.Total == nil && (s.section != prom.State || s.joins()):
		case s.joins():
			r.shares[s], err = s.keep(ctx, figures, metrics)
		default:
			r.shares[s], err = s.valuesOf(ctx, figures, metrics)
		}
		if err != nil {
			return r, err
		}
	}
	return r, q.charge(ctx, 64*len(r.amounts))
}

func amountOf(kind summary.Kind, f *summary.Figures) float64 {
	if kind == summary.Counter {
		return f.Sum()
	}
	return float64(f.Count())
}

func (s *selection) metricsOf(r agent.Result) (metrics []*summary.Metric) {
	addsLate := s.live && s.isCounter() // The settled view has late growth at its own time.
	for m := range r.Figures.Metrics() {
		if s.hasMetrics && (addsLate || !m.Kind.IsLate()) && s.passes(metricLabel, m.Name) && (s.isCounter() || s.passes(kindLabel, m.Kind.String())) {
			metrics = append(metrics, m)
		}
	}
	return metrics
}

// valuesOf returns the values that the selection's series have in some figures, whose metrics these are.
func (s *selection) valuesOf(ctx context.Context, r agent.Result, metrics []*summary.Metric) (*share, error) {
	if parts, can := s.plainParts(r, metrics); can {
		return s.addUp(ctx, r, metrics, parts)
	}
	q := s.queryOf(r, metrics)
	a, err := render.Build(ctx, r, q)
	if err != nil {
		return nil, err
	}
	out := &share{span: spanOf(r), status: a.Status, values: make([]float64, 0, len(s.series))}
	subject := prom.Subject{Answer: a, Query: q, Share: 1}
	if s.asConverged && a.Status == api.Partial {
		subject.Answer.Status = api.Converged
	}
	if !s.listing {
		subject.Share = min(float64(s.behind(0).epochs())/float64(out.epochs()), 1)
	}
	if s.section == prom.State {
		subject.Regions = render.RegionsOf(r)
	}
	bytes := shareBytes
	if a.Status != api.NotConverged || s.section == prom.State {
		s.visit(subject, out, &bytes)
	}
	if s.byGrowth && a.Late != nil {
		out.timely, out.ages, subject.Query.Live = new(share), agesOf(r, metrics), false
		s.visit(subject, out.timely, &bytes)
		bytes += shareBytes + 8*cap(out.timely.values) + shareBytes*len(out.ages)
	}
	if s.section != prom.State {
		s.judge(out, r, metrics, q.Match)
		out.doubtIf(prom.IsFolded(a, q), folded)
	}
	return out, s.charge(ctx, bytes+8*cap(out.values))
}

func (s *selection) visit(subject prom.Subject, out *share, bytes *int) {
	prom.Visit(s.section, subject, func(f prom.Family) func(string, float64) {
		if s.known[f.Name] == nil {
			return nil
		}
		return func(text string, v float64) {
			if place := s.placeOf(f.Name, text, bytes); place != skipped {
				out.set(place, v)
			}
		}
	})
}

// judge notes what some figures lack, of whose series those that pass some matchers are used.
func (s *selection) judge(out *share, r agent.Result, metrics []*summary.Metric, matchers match.Set) {
	out.heard = s.heardIn(r)
	v := s.verdictOn(r, metrics, matchers)
	a := v.Counts
	isPartial := a.Status == api.Partial || a.Status == api.NotConverged && out.heard != nil
	out.doubtIf(s.safe != nil && s.hasMetrics && v.Refusal != "", doubt(v.Refusal))
	out.doubtIf(isPartial, partial)
	out.doubtIf(!isPartial && v.RegionsShort, shortRegion)
	out.doubtIf(v.AbsentRegions != nil, absentRegion)
	out.doubtIf(s.mixesUnits && slices.ContainsFunc(metrics, func(m *summary.Metric) bool { return m.MixedUnits(matchers) != nil }), mixedUnits)
	out.doubtIf(s.isOwed(r), owed)
	out.doubtIf(a.Window == nil && a.Status == api.Converged && a.Covered() < a.Expected, short)
	out.doubtIf(s.forRule && a.LabelledCounted > 0 && 100*(a.Counted-a.LabelledCounted) >= a.Expected, thin)
	incompletes := a.Incomplete
	for _, m := range metrics {
		incompletes = max(incompletes, m.Incomplete)
	}
	out.doubtIf(s.forRule && incompletes > 0 && 100*incompletes >= a.Expected, patchy)
	keys, more := r.Figures.Dropped()
	out.doubtIf(more || slices.ContainsFunc(keys, func(key summary.Key) bool { return s.passes(metricLabel, key.Name) }), dropped)
	out.doubtIf(incompletes > 0 || slices.ContainsFunc(metrics, (*summary.Metric).HasSharedSender), incomplete)
}

// isOwed reports whether nodes have yet to deliver to a window. Those that are no longer expected show only in that it does not turn final.
func (q *querier) isOwed(r agent.Result) bool {
	return r.Window != nil && (r.Window.Owed > 0 || r.Window.Open && r.Window.MissingEpochs == 0 && r.Epoch < q.newest-q.epochsIn(settlesIn))
}

// queryOf returns the parameters of the page that has the selection's series of some metrics.
func (s *selection) queryOf(r agent.Result, metrics []*summary.Metric) query.Query {
	q := query.Query{Metrics: slices.Clone(noMetric), Window: s.window, Live: s.live, ByRegion: s.byRegion(), Quantiles: s.quantiles, Limits: s.limits}
	if s.hasMetrics && !q.ByRegion {
		q.Regions = s.regions
	}
	if s.isCounter() || s.section == prom.Sums {
		q.Quantiles = nil
	}
	has, mixed := map[string]bool{}, false
	for _, m := range metrics {
		q.Metrics, mixed = append(q.Metrics, m.Name), mixed || m.MixedUnits(nil) != nil
		maps.Copy(has, render.LabelNames(m))
		for _, region := range r.Regions { // Each is folded by itself.
			if part, _ := region.Figures.Metric(m.Kind, m.Name); part != nil && q.ByRegion {
				maps.Copy(has, render.LabelNames(part))
			}
		}
	}
	if s.hasMetrics && !slices.ContainsFunc(s.own, func(m *labels.Matcher) bool { return m.Name == metricLabel || m.Name == kindLabel }) {
		q.Metrics = nil // A long list is slow.
	}
	// Of names that clash once they are mended, one that needs no mending keeps its own.
	written := slices.SortedFunc(maps.Keys(has), func(a, b string) int { return cmp.Or(mending(a)-mending(b), cmp.Compare(a, b)) })
	shown := prom.LabelNames(written)
	for i, name := range written {
		if s.spelt[shown[i]] = s.spellings(name, shown[i]); slices.ContainsFunc(s.spelt[shown[i]], s.keeps) || mixed && name == summary.UnitLabel {
			q.By = append(q.By, name)
		}
	}
	for _, m := range s.users {
		at := slices.IndexFunc(shown, func(name string) bool { return slices.Contains(s.spelt[name], m.Label) })
		if m.Label = noLabel; at >= 0 {
			m.Label = written[at]
		}
		q.Match = append(q.Match, m)
	}
	return q
}

func mending(label string) int {
	if prom.LabelNames([]string{label})[0] == label {
		return 0
	}
	return 1
}

// placeOf returns the place of one of a family's series, or skipped. It adds to bytes what a new one takes.
func (s *selection) placeOf(family, text string, bytes *int) int {
	place, known := s.known[family][text]
	if !known {
		place = skipped
		if series := labels.FromStrings(append(s.respell(prom.Pairs(text)), model.MetricNameLabel, family)...); s.admits(series) {
			place, s.series = len(s.series), append(s.series, series)
		}
		s.known[family][text] = place
		*bytes += seriesBytes + 2*len(text)
	}
	return place
}

func (s *selection) admits(series labels.Labels) bool {
	group := series.Get(prom.GroupLabel)
	for _, m := range s.own {
		if !m.Matches(series.Get(m.Name)) && (m.Name != prom.GroupLabel || group != prom.Unlisted) {
			return false
		}
	}
	// The other matchers have chosen the readings already. But a metric of which none passes still has a series without labels.
	for _, m := range s.users {
		if group == "" && s.keeps(m.Label) && !m.Matches(series.Get(m.Label)) {
			return false
		}
	}
	return true
}
