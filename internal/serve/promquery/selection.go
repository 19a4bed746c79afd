package promquery

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/prom"
)

// A selection is the series that one selector has in one section of the page.
type selection struct {
	*selector
	*querier
	section prom.Section
	// hasMetrics is unset if its families only count nodes or epochs.
	hasMetrics bool

	// The engine looks at it at these times, and from each over a range of so many milliseconds, or none.
	times times
	width int64
	// origin tells its selector from all others, in any query.
	origin string
	// caller is the function that takes the range.
	caller string
	// byGrowth is set if its samples are the results of that function, which is rate or increase.
	byGrowth   bool
	subtracted bool
	// isBase is set if it is the earlier side of a reader's difference, whose totals are 0 before the first row.
	isBase bool
	// relabelled is set if the query rewrites its series' labels, and givesWay if it has others for their absence.
	relabelled, givesWay bool
	// counted is set if it has totals, and the query only counts their series or samples.
	counted bool
	// needed is the epochs that its series are found in, and measured those of them that their values are made from.
	needed, measured span
	// recent are the metrics that findRecent has found.
	recent []string
	// writers is as countWriters leaves it.
	writers *tally

	// known has each family that passes, and in it the place in series of each text of labels that has been seen, or skipped.
	known  map[string]map[string]int
	series []labels.Labels
	// spelt has the names that the series have for each of the page's labels, as far as those have been seen.
	spelt map[string][]string
	// totals has places that addUp has found. Shared counts those of them that are not a series' own.
	totals map[partKey]map[summary.Labels]int
	shared int
	// sampled is those of them that have samples, once the rows are read.
	sampled []storage.Series
}

const skipped = -1

func (s *selection) isCounter() bool { return s.section == prom.Growth }

// seesOnlySteps reports whether it has counters whose caller gives the same wherever they count from.
func (s *selection) seesOnlySteps() bool {
	return s.isCounter() && slices.Contains([]string{"irate", "delta", "idelta", "deriv", "resets", "changes"}, s.caller)
}

// over returns the time that the figures of one sample are taken over, or 0 for an epoch.
func (s *selection) over() time.Duration {
	switch s.section {
	case prom.Growth:
		return 0
	case prom.MinuteMax, prom.MinuteMean:
		return time.Minute
	case prom.Recent:
		return prom.RecentWindow
	default:
		return s.window
	}
}

// joins reports whether the figures of several rows are merged for a sample.
func (s *selection) joins() bool {
	return s.over() > 0 && !s.listing && s.section != prom.MinuteMax && s.section != prom.MinuteMean
}

// behind returns the epochs of the sample that ends with one.
func (s *selection) behind(last int64) span {
	return span{last + 1 - max(s.epochsIn(s.over()), 1), last}
}

// place works out which epochs are needed.
func (s *selection) place() {
	first, fresh := s.shown(s.times.first - s.width)
	last, _ := s.shown(s.times.last)
	var quiet int64
	switch {
	case !fresh || s.times.count() == 0:
		s.measured = span{last + 1, last}
	case s.byGrowth:
		s.measured, quiet = span{s.rangeTo(s.rangeEnd(s.times.first)).first, last}, s.epochsIn(lookback)
	case s.width > 0:
		if s.measured = (span{s.behind(first + 1).first, last}); s.seesOnlySteps() || s.counted {
			quiet = s.epochsIn(lookback)
		}
	case s.isCounter():
		s.measured = span{first + 1 - s.epochsIn(lookback), last}
	default:
		s.measured = span{s.behind(first).first, last}
	}
	if s.needed = (span{s.measured.first - quiet, last}); s.counted && s.needed.epochs() > 0 {
		minute := s.MinuteOf(s.needed.first)
		s.needed.first = s.minutes(minute, minute+1).first
	}
}

// rangeEnd returns the last epoch of a rate's range at a time. That is the one that stands then, unless the time is in the future.
func (s *selection) rangeEnd(t int64) int64 {
	if epoch, fresh := s.shown(t); fresh {
		return epoch
	}
	return s.ended(t)
}

// rangeTo returns the epochs of a rate's range that ends with one. The first may be only partly in it.
func (s *selection) rangeTo(last int64) span { return span{last + 1 - s.epochsIn(wall(s.width)), last} }

// endsIn reports whether any of some epochs is the rangeEnd of one of the selection's times.
func (s *selection) endsIn(in span) bool {
	if in.epochs() == 0 {
		return false
	}
	if s.isPending(in.first) {
		in.first = s.newest + freshEpochs + 1
	}
	if in.last == s.newest || s.isPending(in.last) {
		in.last = s.newest + freshEpochs
	}
	return s.times.anyIn(s.closeOf(in.first), s.closeOf(in.last+1))
}

// measures reports whether any value depends on some epochs.
func (s *selection) measures(in span) bool { return s.measured.overlaps(in) && s.uses(in) }

// uses reports whether any sample is made from some epochs.
func (s *selection) uses(in span) bool {
	switch {
	case !s.needed.overlaps(in):
		return false
	case s.listing || s.isCounter():
		return true
	}
	last := in.last + s.behind(0).epochs() - 1
	if last >= s.newest {
		last = s.newest + freshEpochs
	}
	return s.times.anyIn(s.closeOf(in.first), s.closeOf(last+1)+s.width)
}

// cuts reports whether any sample is made from only a part of some epochs.
func (s *selection) cuts(in span) bool {
	inside := func(t times) bool { return t.anyIn(s.closeOf(in.first), s.closeOf(in.last)) }
	switch {
	case s.listing || in.epochs() < 2 || !s.uses(in):
		return false
	case s.byGrowth: // A range ends in them, or begins in them.
		whole := int64(wall(s.width) / s.Length)
		return inside(s.times) || s.endsIn(span{in.first + whole, in.last + s.rangeTo(0).epochs() - 1})
	case s.width > 0:
		return true
	case s.isCounter():
		return inside(s.times)
	}
	first := s.behind(s.needed.last).first // The newest epoch is shown for longer than others.
	return inside(s.times) || inside(s.times.earlier(s.closeOf(s.behind(0).epochs()-1))) || in.first < first && first <= in.last
}

// keeps reports whether the series have one of their writers' labels.
func (s *selection) keeps(label string) bool {
	addsUp := s.isCounter() || s.section == prom.Sums
	switch {
	case slices.Contains(s.merged, label):
		return false
	case slices.Contains(s.named, label):
		return true
	case addsUp && (!s.summed || slices.Contains(s.named, prom.GroupLabel)):
		return true
	}
	return s.all && !slices.Contains(s.without, label)
}

func (s *selection) byRegion() bool {
	return s.hasMetrics && slices.Contains(s.named, regionLabel) && !slices.Contains(s.merged, regionLabel)
}

// widen has a read fetch what the selection needs too. Its Metrics must not be empty at first, since none is all.
func (s *selection) widen(q query.Query, settled bool) query.Query {
	if !s.hasMetrics {
		// Only a breakdown counts the nodes of each region in the settled view.
		for name := range s.known {
			q.ByRegion = q.ByRegion || (settled || s.joins()) && !s.listing && strings.Contains(name, "_region_")
		}
		return q
	}
	if names := s.metrics(); names == nil || q.Metrics == nil {
		q.Metrics = nil
	} else {
		q.Metrics = slices.Concat(q.Metrics, names)
	}
	q.ByRegion = q.ByRegion || s.byRegion() || len(s.regions) > 0
	q.AllLabels = q.AllLabels || s.keeps(noLabel)
	for _, label := range s.named {
		if !isOwn(label) {
			// An underscore may stand for any sign in the name that was written.
			q.By, q.AllLabels = append(slices.Clip(q.By), label), q.AllLabels || strings.Contains(label, "_")
		}
	}
	return q
}

// noLabel is no label's name.
const noLabel = "\x00"
