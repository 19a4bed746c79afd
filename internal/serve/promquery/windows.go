package promquery

import (
	"context"
	"math"
	"slices"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/serve/prom"
)

func (s *selection) windowAsk(in span) past.WindowAsk {
	q := fetchFor([]*selection{s}, true)
	return past.WindowAsk{Span: recall.Span{First: in.first, Last: in.last}, Labels: q.Labels(), ByRegion: q.ByRegion}
}

func windowOf(r agent.Result) past.Window {
	if r.Window != nil {
		return *r.Window
	}
	return past.Window{
		FirstEpoch: r.Epoch, Epochs: 1, Partial: r.Status == node.Partial, Owed: int64(max(r.Expected-r.Total.Counted, 0)),
		Counted: r.Total.Counted, Expected: r.Expected, MostExpected: r.Expected,
	}
}

// keep returns some metrics of a row as a window, with only the labels that the selection needs.
func (s *selection) keep(ctx context.Context, r agent.Result, metrics []*summary.Metric) (*share, error) {
	chosen := map[summary.Key]bool{}
	for _, m := range metrics {
		chosen[m.Key] = true
	}
	only := func(f series.Figures) (all []*summary.Summary) {
		for _, one := range f.Summaries {
			all = append(all, one.Select(func(key summary.Key) bool { return chosen[key] }))
		}
		return all
	}
	ask := s.windowAsk(spanOf(r))
	whole := past.Figures{Summaries: only(r.Figures), Window: windowOf(r)}
	for _, region := range r.Regions {
		if ask.ByRegion {
			region.Figures = series.Figures{Summaries: only(region.Figures)}
			whole.ByRegion = append(whole.ByRegion, region)
		}
	}
	kept, err := past.Join(ask, whole)
	if err != nil || kept.Summaries == nil {
		return nil, err
	}
	bytes, all := shareBytes, kept.Summaries
	for _, region := range kept.ByRegion {
		all = append(slices.Clip(all), region.Figures.Summaries...)
	}
	for _, one := range all {
		bytes += shareBytes + one.Memory()
	}
	out := &share{span: spanOf(r), figures: &kept, answer: new(r.Answer)}
	out.doubtIf(s.isOwed(r), owed)
	return out, s.charge(ctx, bytes)
}

// merge returns the values of a sample that should be of some epochs, given the rows that have any of them.
func (s *selection) merge(ctx context.Context, wanted span, parts []*share) (*share, error) {
	last := parts[len(parts)-1]
	switch {
	case s.joins():
		return s.join(ctx, span{min(wanted.first, parts[0].first), max(wanted.last, last.last)}, parts)
	case s.over() == 0:
		return last, nil
	}
	out := new(share)
	for _, part := range parts {
		weight := float64(part.within(wanted).epochs()) / float64(wanted.epochs())
		for place, v := range part.values {
			if math.IsNaN(v) || part.status != last.status || last.last < wanted.last {
				continue
			}
			if s.section == prom.MinuteMean {
				out.set(place, orZero(out.value(place))+weight*v)
			} else if before := out.value(place); math.IsNaN(before) || v > before {
				out.set(place, v)
			}
		}
	}
	return out, s.charge(ctx, shareBytes+8*cap(out.values))
}

// join adds up the rows' figures, so that quantiles are those of all their readings.
func (s *selection) join(ctx context.Context, in span, parts []*share) (*share, error) {
	windows := make([]past.Figures, len(parts))
	for i, part := range parts {
		windows[i] = *part.figures
	}
	f, err := past.Join(s.windowAsk(in), windows...)
	if err != nil {
		return nil, err
	}
	r := agent.Result{Answer: *parts[len(parts)-1].answer, Figures: series.FiguresOf(f.Summaries, nil), Regions: f.ByRegion, Window: &f.Window}
	if r.Epoch = in.last; f.Partial {
		r.Status = node.Partial
	}
	return s.valuesOf(ctx, r, s.metricsOf(r))
}

func orZero(v float64) float64 {
	if math.IsNaN(v) {
		return 0
	}
	return v
}
