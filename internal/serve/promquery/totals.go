package promquery

// This file is a short cut for the commonest selection, that of plain totals. It makes no answer of each row, but remembers where each series goes.

import (
	"context"
	"maps"
	"sync"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/prom"
)

// maxShared is of how many series a selection remembers that they go to another's place, or to none. Any number may pass through a sum.
const maxShared = 4096

// A part is a metric's series in the fleet, or in one region.
type part struct {
	partKey
	series []summary.Series
}

type partKey struct {
	summary.Key
	region string
}

// plainParts returns the parts of some metrics, and whether the selection's values are simply sums of their series.
func (s *selection) plainParts(r agent.Result, metrics []*summary.Metric) (parts []part, plain bool) {
	for family := range s.known {
		if family != prom.FleetTotal && family != prom.ObservationsTotal || len(s.merged) > 0 {
			return nil, false
		}
	}
	plain = true
	add := func(m *summary.Metric, region string) {
		all := m.Series
		if all == nil {
			all = []summary.Series{{Figures: m.Figures}}
		}
		for i := range all {
			plain = plain && !all[i].Folded()
		}
		parts, plain = append(parts, part{partKey{m.Key, region}, all}), plain && !m.Kind.IsLate() && m.MixedUnits(nil) == nil
	}
	for _, m := range metrics {
		if !s.byRegion() {
			add(m, "")
			continue
		}
		for _, region := range r.Regions {
			if share, _ := region.Figures.Metric(m.Kind, m.Name); share != nil {
				add(share, region.Name)
			}
		}
	}
	return parts, plain
}

func (s *selection) addUp(ctx context.Context, r agent.Result, metrics []*summary.Metric, parts []part) (*share, error) {
	if s.totals == nil {
		s.totals = map[partKey]map[summary.Labels]int{}
	}
	out, bytes := &share{span: spanOf(r), values: make([]float64, 0, len(s.series))}, shareBytes
	page := sync.OnceValue(func() query.Query { return s.queryOf(r, metrics) })
	for _, p := range parts {
		places := s.totals[p.partKey]
		if places == nil {
			places = map[summary.Labels]int{}
			s.totals[p.partKey] = places
		}
		for i := range p.series {
			series := &p.series[i]
			place, known := places[series.Labels]
			if !known {
				values, next := maps.Collect(series.Labels.All()), len(s.series)
				family, text := prom.TotalOf(page(), p.Kind.String(), p.Name, p.region, values)
				if place = skipped; s.known[family] != nil && ctx.Err() == nil && page().Match.Matches(series.Labels.Get) {
					place = s.placeOf(family, text, &bytes)
				}
				if place != next {
					s.shared++
				}
				if place == next || s.shared <= maxShared {
					// A row's labels are parts of one text, which a key must not keep alive.
					if key, err := summary.NewLabels(values); err == nil && key == series.Labels {
						places[key], bytes = place, bytes+seriesBytes/4+len(key.String())
					}
				}
			}
			if place != skipped {
				out.set(place, orZero(out.value(place))+amountOf(p.Kind, &series.Figures))
			}
		}
	}
	s.judge(out, r, metrics, nil)
	return out, s.charge(ctx, bytes+8*cap(out.values))
}
