package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"peerstat/internal/serve/prom"
)

// A point is a time at which a selection's series have samples, and where their values come from.
type point struct {
	t int64
	// frame is a place in the grid's frames, or none. A counter has grown by all those before it, and by so much of that one.
	frame    int
	fraction float64
}

const none, pointBytes = -1, 24

// A grid is what all the series of a selection have in common.
type grid struct {
	frames []*share
	points []point
	// counts is set if the frames have growth.
	counts bool
	// If there are starts, each point's sample is the growth since its start, divided by per.
	starts []point
	per    float64
	// sought is as placeSought sets it, if the series are only counted.
	sought []frameRange
	// If any frame has late growth, opens has each range's first epoch.
	opens []int64
}

func (s *selection) shares() (all []*share) {
	for _, r := range s.rows {
		if one := r.shares[s]; one != nil {
			all = append(all, one)
		}
	}
	return all
}

// sample makes the selection's series from the rows.
func (s *selection) sample(ctx context.Context) error {
	shares := s.shares()
	s.review(shares)
	if len(shares) == 0 {
		return nil
	}
	when := s.times
	if s.width > 0 && !s.byGrowth { // Every epoch has a sample, so that each weighs the same.
		in := s.needed.within(span{max(shares[0].first, s.ended(when.first-s.width)+1), s.newest})
		when = times{s.closeOf(in.first), s.closeOf(in.last), s.Length.Milliseconds()}
		s.samples += min(when.count(), s.width/when.step)
	}
	if err := s.charge(ctx, 2*pointBytes*int(min(when.count(), maxBytes))); err != nil {
		return err
	}
	g := &grid{frames: shares, counts: s.isCounter()}
	var err error
	switch {
	case s.byGrowth:
		s.placeRanges(g)
	case s.isCounter():
		s.placeTotals(g, when)
	default:
		err = s.placeFigures(ctx, g, when)
	}
	if s.counted {
		s.placeSought(g)
	}
	s.choose(g)
	s.addQuiet(ctx, g)
	if s.width > 0 && s.caller != "" {
		when = s.times
	}
	s.samples += int64(len(s.sampled)) * when.count()
	return cmp.Or(err, s.charge(ctx, 0))
}

// review notes the doubts about some rows, and about the gaps between them.
func (s *selection) review(shares []*share) {
	from, to := touching(shares, s.measured)
	next := s.measured.first
	noteGap := func(until int64) {
		if gap := (span{next, until - 1}); s.section != prom.State && s.uses(gap) {
			s.notes.add(missing, gap)
			if s.forRule && len(shares) > 0 && shares[0].last < gap.first {
				s.notes.add(interrupted, gap)
			}
		}
	}
	for _, one := range shares[from:max(from, to)] {
		noteGap(one.first)
		next = one.last + 1
		s.noteDoubts(one)
		if s.cuts(one.span) && one.epochs() > s.epochsIn(time.Minute) {
			s.notes.add(byHour, one.span)
		} else if s.cuts(one.span) {
			s.notes.add(byMinute, one.span)
		}
	}
	noteGap(s.measured.last + 1)
}

func (s *selection) noteDoubts(one *share) {
	for _, d := range one.doubts {
		s.notes.add(d, one.span)
	}
}

// touching returns the bounds of the shares that have any of some epochs.
func touching(shares []*share, in span) (from, to int) {
	from = sort.Search(len(shares), func(i int) bool { return shares[i].last >= in.first })
	return from, sort.Search(len(shares), func(i int) bool { return shares[i].first > in.last })
}

// grownBy returns the point at t that has a counter's value as of some time. Growth is spread evenly over each frame.
func (s *selection) grownBy(g *grid, t, asOf int64) point {
	epoch := s.At(wall(asOf))
	at, _ := touching(g.frames, span{epoch, epoch})
	if at == len(g.frames) {
		return point{t, at, 0}
	}
	open, end := s.closeOf(g.frames[at].first-1), s.closeOf(g.frames[at].last)
	return point{t, at, float64(max(asOf-open, 0)) / float64(end-open)}
}

// placeRanges gives each step the two ends of its range, which may reach past the newest figures.
func (s *selection) placeRanges(g *grid) {
	if g.per = 1; s.caller == "rate" {
		g.per = float64(s.width) / 1000
	}
	hasLate := slices.ContainsFunc(g.frames, func(f *share) bool { return f.timely != nil })
	for t := range s.times.all() {
		epoch := s.rangeEnd(t)
		if from, to := touching(g.frames, s.rangeTo(epoch)); from < to {
			g.points = append(g.points, s.grownBy(g, t, s.closeOf(epoch)))
			g.starts = append(g.starts, s.grownBy(g, t, s.closeOf(epoch)-s.width))
			if hasLate {
				g.opens = append(g.opens, s.rangeTo(epoch).first)
			}
		}
	}
}

func (s *selection) placeTotals(g *grid, when times) {
	if !s.seesOnlySteps() && s.caller != "absent" {
		s.notes.add(restarts, span{g.frames[0].first, s.needed.last})
	}
	for t := range when.all() {
		if epoch, fresh := s.shown(t); fresh && (s.isBase || epoch >= g.frames[0].first) {
			g.points = append(g.points, s.grownBy(g, t, s.closeOf(epoch)))
		} else {
			g.points = append(g.points, point{t: t, frame: none})
		}
	}
}

// placeFigures replaces a grid's frames, which are rows, by one for each different sample.
func (s *selection) placeFigures(ctx context.Context, g *grid, when times) error {
	shares := g.frames
	g.frames = nil
	var before span
	for t := range when.all() {
		epoch, fresh := s.shown(t)
		wanted := s.behind(epoch)
		from, to := touching(shares, wanted)
		if !fresh || from == to {
			g.points = append(g.points, point{t: t, frame: none})
			continue
		}
		taken := span{min(wanted.first, shares[from].first), max(wanted.last, shares[to-1].last)}
		if taken != before || s.section == prom.MinuteMean {
			frame, err := s.merge(ctx, wanted, shares[from:to])
			if err != nil {
				return err
			}
			s.noteDoubts(frame)
			g.frames, before = append(g.frames, frame), taken
		}
		g.points = append(g.points, point{t: t, frame: len(g.frames) - 1})
	}
	return nil
}

// choose keeps the series that have a value in any frame.
func (s *selection) choose(g *grid) {
	// A group that a frame does not list has the growth of the unlisted series of its metric, if there is one.
	unlisted := map[string]int{}
	metricOf := func(series labels.Labels) string {
		return string(series.BytesWithLabels(nil, model.MetricNameLabel, kindLabel, "le", metricLabel, regionLabel))
	}
	for place, series := range s.series {
		if series.Get(prom.GroupLabel) == prom.Unlisted {
			unlisted[metricOf(series)] = place
		}
	}
	for place, series := range s.series {
		one, group := &column{grid: g, labels: series, place: place, fallback: none}, series.Get(prom.GroupLabel)
		if at, has := unlisted[metricOf(series)]; has && group == "" {
			one.fallback = at
		}
		onlyIfGrown := series.Get(model.MetricNameLabel) == prom.FoldedTotal
		if group != prom.Unlisted && slices.ContainsFunc(g.frames, func(f *share) bool { return !math.IsNaN(f.value(place)) }) &&
			(!onlyIfGrown || slices.ContainsFunc(g.frames, func(f *share) bool { return one.growthIn(f) > 0 })) {
			s.sampled = append(s.sampled, one)
		}
	}
}
