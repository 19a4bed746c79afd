package prom

// Prometheus keeps a job's series when its params are edited, or changed back. So pages must agree on the series that they share.

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/clock"
)

// siblingWait is how long a new page waits for the tallies that it carries on from.
const siblingWait = time.Second

// scrapedBeside returns copies of the other queries that a Prometheus has scraped within some time.
func (ts *totals) scrapedBeside(f *followed, within time.Duration) (others []followed) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, other := range ts.followed {
		if other != f && time.Since(other.scraped) <= within {
			others = append(others, *other)
		}
	}
	return others
}

// carryOn gives a query that Prometheus has just begun to scrape the totals of those that have the same series. It has read back only an hour itself.
func (ts *totals) carryOn(ctx context.Context, f *followed) {
	ts.mu.Lock()
	resumed := f.resumed
	f.resumed = false
	ts.mu.Unlock()
	if !resumed {
		return
	}
	others := slices.DeleteFunc(ts.scrapedBeside(f, followFor), func(other followed) bool {
		return other.grouping != f.grouping || len(f.wantedOf(other.copy())) == 0
	})
	slices.SortFunc(others, func(a, b followed) int { return b.scraped.Compare(a.scraped) })
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), siblingWait)
	defer cancel()
	// Any of them may be the job's old page. The first gives the epochs, and pages that share a series have the same total.
	taken := map[part]bool{}
	for i, other := range others {
		other.catchUp(ctx)
		sums := other.copy()
		if i == 0 {
			f.takeEpochs(sums)
		}
		f.takeSeries(sums, other.query.Limits, taken)
		f.catchUp(ctx)
	}
}

// wantedOf returns those of another tally's series that this one's page has too.
func (t *tally) wantedOf(other savedSums) []series {
	return slices.DeleteFunc(slices.Collect(maps.Values(other.series)), func(s series) bool {
		hasLimit := func(le float64) bool { return strings.Contains(string(s.labels), string(numberLabel("le", le))) }
		return !selects(t.query.Metrics, s.name) ||
			s.measure == undecided && !slices.ContainsFunc(t.query.Limits, hasLimit) ||
			s.measure == sums && s.kind == gaugeKind && len(t.query.Limits) == 0
	})
}

func (t *tally) copy() savedSums {
	t.mu.Lock()
	defer t.mu.Unlock()
	sums := savedSums{extent: t.extent, series: maps.Clone(t.series)}
	sums.added.AddAll(t.added)
	return sums
}

// takeEpochs goes on from another tally's epochs. If that one lacks an epoch, it will be added again, so the sums that have it already must go.
func (t *tally) takeEpochs(other savedSums) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.frozen {
		return
	}
	if !other.added.HasAll(t.added) {
		t.forget(func(series) bool { return true })
	}
	t.added, t.extent = clock.EpochSet{}, other.extent
	t.added.AddAll(other.added)
}

// agreesWith reports whether another tally has added the same recent epochs. The caller holds the mutex.
func (t *tally) agreesWith(other savedSums) bool {
	const recent = 60
	last := max(t.added.Last(), other.added.Last())
	for epoch := last - recent; epoch <= last; epoch++ {
		if t.added.Has(epoch) != other.added.Has(epoch) {
			return false
		}
	}
	return true
}

// A part is those of a series' values that pages have or lack together: a limit's, or all before the limits. It is known by the index of its first.
type part struct {
	seriesKey
	first int
}

// sharedParts yields each part of one of this tally's series that a tally with some limits has too, and where that one has it.
func (t *tally) sharedParts(s series, limits []float64) iter.Seq2[part, int] {
	return func(yield func(part, int) bool) {
		if !yield(part{s.seriesKey, 0}, 0) || len(s.values) <= firstLimit {
			return
		}
		for i, le := range t.query.Limits {
			if j := slices.Index(limits, le); j >= 0 && !yield(part{s.seriesKey, firstLimit + 2*i}, firstLimit+2*j) {
				return
			}
		}
	}
}

// withPart returns a copy of the values, with one part from others. Where those end, it is zero.
func withPart(values []float64, first int, others []float64, from int) []float64 {
	values = slices.Clone(values)
	to := values[first:min(first+2, len(values))]
	clear(to)
	copy(to, others[min(from, len(others)):])
	return values
}

// takeSeries takes those parts of another tally's series that are not yet taken. Their debuts are for keepUp.
// If they are of other epochs they start again from nothing, which Prometheus takes for the reset that it is.
func (t *tally) takeSeries(other savedSums, limits []float64, taken map[part]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.frozen || t.series == nil {
		return
	}
	agrees := t.agreesWith(other)
	if !agrees {
		t.forget(func(s series) bool {
			_, shared := other.series[s.seriesKey]
			return shared && !taken[part{s.seriesKey, 0}]
		})
	}
	for _, theirs := range t.wantedOf(other) {
		own, has := t.series[theirs.seriesKey]
		switch {
		case !agrees && !has:
			continue
		case !agrees:
			theirs.values, theirs.before = nil, nil
		case !has:
			own = series{seriesKey: theirs.seriesKey, last: theirs.last, values: make([]float64, len(theirs.values))}
			if own.measure == sums && own.kind != counterKind {
				own.values = make([]float64, firstLimit+2*len(t.query.Limits))
			}
			t.charge(own.size())
		}
		if !taken[part{own.seriesKey, 0}] {
			own.debut = debut{}
			if theirs.before != nil {
				own.before = own.values
			}
		}
		for p, from := range t.sharedParts(own, limits) {
			if !taken[p] {
				taken[p] = agrees
				own.take(p.first, theirs, from)
			}
		}
		t.series[own.seriesKey] = own
	}
}

// take replaces one part of the series with a part of another.
func (s *series) take(first int, theirs series, from int) {
	s.values = withPart(s.values, first, theirs.values, from)
	switch {
	case s.before == nil:
	case theirs.before == nil:
		s.before = withPart(s.before, first, theirs.values, from)
	default:
		s.before = withPart(s.before, first, theirs.before, from)
	}
}

// keepUp ends the hold on each series whose total a Prometheus may have had from another tally.
func (t *tally) keepUp(other *tally, s scrape) {
	other.mu.Lock() // The scrapers' mutex keeps two tallies from doing this at once.
	defer other.mu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, own := range t.series {
		if theirs := other.series[key]; own.held(s) && !theirs.held(s) {
			if own.at == never {
				own.needed = longAgo // It stays off the page unless it is listed.
			}
			own.at = theirs.at
			t.series[key] = own
		}
	}
}
