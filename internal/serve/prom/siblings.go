package prom

// Prometheus keeps a job's series when its params are edited, or changed back. So pages must agree on the series that they share.

import (
	"context"
	"maps"
	"slices"
	"time"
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
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), siblingWait)
	defer cancel()
	others := ts.scrapedBeside(f, followFor)
	slices.SortFunc(others, func(a, b followed) int { return a.scraped.Compare(b.scraped) })
	for _, other := range others {
		if other.grouping == f.grouping {
			other.catchUp(ctx)
			f.takeOver(other.copy(), other.query.Limits)
		}
	}
}

func (t *tally) copy() savedSums {
	t.mu.Lock()
	defer t.mu.Unlock()
	sums := savedSums{extent: t.extent, series: maps.Clone(t.series)}
	sums.added.AddAll(t.added)
	return sums
}

// takeOver replaces the series that another tally has too. Their debuts are for keepUp.
func (t *tally) takeOver(other savedSums, limits []float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	shares := false
	for key, own := range t.series {
		theirs, has := other.series[key]
		if !has || t.frozen {
			continue
		}
		shares = true
		own.debut, own.values = debut{}, t.rearranged(own.values, theirs.values, limits)
		if theirs.before != nil {
			own.before = t.rearranged(own.values, theirs.before, limits)
		}
		t.series[key] = own
	}
	if shares {
		t.added.AddAll(other.added)
		if other.extent.epochs > t.extent.epochs {
			t.extent = other.extent
		}
	}
}

// rearranged returns a series' own values with those in their place that another tally has, for its own limits.
func (t *tally) rearranged(own, theirs, limits []float64) []float64 {
	values := slices.Clone(own)
	copy(values[:min(len(values), firstLimit)], theirs)
	for i, le := range t.query.Limits {
		if j := slices.Index(limits, le); j >= 0 && len(values) > firstLimit {
			copy(values[firstLimit+2*i:][:2], theirs[firstLimit+2*j:])
		}
	}
	return values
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
