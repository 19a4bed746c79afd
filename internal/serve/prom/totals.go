package prom

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/figures/query"
)

const (
	// maxTallies is how many different queries have running totals at once.
	maxTallies = 32
	// followFor is how long after a scrape its query is still read in every epoch.
	followFor = 10 * time.Minute
	// idlePeriod is how often an agent that nobody scrapes wakes to add up the headlines, which its history still holds.
	idlePeriod = time.Minute
	// refillWait is how long a catch-up waits for the epochs that the node missed. A later one adds those that come later.
	refillWait = time.Second
)

var errTallies = fmt.Errorf("this agent keeps totals for %d scrape jobs already: join some, or scrape another agent", maxTallies)

// totals keeps the running totals of the headline's counters, and of each query that is scraped.
type totals struct {
	source   local.Source
	course   course
	bytes    atomic.Int64
	headline *tally
	scrapers *scrapers
	epoch    time.Duration
	ticker   *time.Ticker
	// withheldUntil is when Prometheus may first have them.
	withheldUntil time.Time

	mu       sync.Mutex
	followed map[string]*followed
	// idle is set while no query is followed.
	idle bool
}

type followed struct {
	*tally
	// key names the query, and grouping the part of it that gives a series its meaning.
	key, grouping string
	// params is what the next process reads the query from.
	params string
	// resumed is set from a scrape that follows an hour without any, until the totals have carried on from others.
	resumed bool
	// asked is when anyone last asked for it, and scraped when a Prometheus did.
	asked, scraped time.Time
}

func newTotals(source local.Source, epoch time.Duration) *totals {
	uptime := time.Duration(source.Status().UptimeSeconds * float64(time.Second))
	ts := &totals{
		source: source, course: course{started: time.Now().Add(-uptime), owed: noEpoch},
		epoch: epoch, ticker: time.NewTicker(epoch), followed: map[string]*followed{},
	}
	ts.headline, ts.scrapers = ts.newTally(), newScrapers(ts.course.started)
	ts.headline.headline, ts.scrapers.checkpoints = true, local.NewCheckpoints()
	return ts
}

func (ts *totals) newTally() *tally {
	return &tally{
		source: ts.source, course: &ts.course, bytes: &ts.bytes,
		turn: make(chan struct{}, 1), failures: map[int64]failure{}, series: map[seriesKey]series{},
	}
}

// run reads each epoch as it becomes final, so that the totals do not depend on how often they are scraped.
func (ts *totals) run(ctx context.Context) {
	defer ts.ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ts.ticker.C:
		}
		ts.headline.catchUp(ctx)
		ts.mu.Lock()
		ts.idle = true
		for _, f := range ts.followed {
			if time.Since(f.asked) >= followFor {
				continue
			}
			ts.idle = false
			if len(f.turn) == 0 {
				go func() {
					ctx, cancel := context.WithTimeout(ctx, patience)
					defer cancel()
					ts.catchUp(ctx, f.tally)
				}()
			}
		}
		if ts.idle {
			ts.ticker.Reset(max(ts.epoch, idlePeriod))
		}
		ts.mu.Unlock()
	}
}

// catchUp brings up to date all that a page with t's totals shows. Only an agent that is scraped asks its peers for the
// epochs that it missed, since that copies the whole history.
func (ts *totals) catchUp(ctx context.Context, t *tally) {
	unhurried := context.WithoutCancel(ctx) // the headline's tally never waits for the network
	if gaps := ts.headline.catchUp(unhurried); gaps {
		refilling, cancel := context.WithTimeout(ctx, refillWait)
		defer cancel()
		ts.source.Refill(refilling)
		ts.headline.catchUp(unhurried)
	}
	t.catchUp(ctx)
}

// newFollowed returns empty totals for a query, which was read from params.
func (ts *totals) newFollowed(q query.Query, params string) *followed {
	f := &followed{tally: ts.newTally(), params: params, grouping: fmt.Sprintf("%s %q %t", q.Matchers(), q.By, q.ByRegion)}
	f.key = fmt.Sprintf("%q %s %v %d %v", q.Metrics, f.grouping, valueOf(q.Sort), q.Top, distinct(q.Limits))
	f.query = query.Query{Metrics: q.Metrics, Match: q.Match, Regions: q.Regions, By: q.By, ByRegion: q.ByRegion, Sort: q.Sort, Top: q.Top, Limits: distinct(q.Limits)}
	if q.SortByTail {
		f.key, f.query.SortByTail, f.query.Tail = fmt.Sprint(f.key, " ", q.TailQuantile()), true, q.Tail
	}
	return f
}

// follow returns the tally of q's totals. To make room it drops one that no Prometheus is scraping.
func (ts *totals) follow(q query.Query, params string, byPrometheus bool) (*followed, error) {
	f := ts.newFollowed(q, params)
	key := f.key
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if known := ts.followed[key]; known != nil {
		f = known
	} else {
		if len(ts.followed) == maxTallies {
			var idlest string
			for key, f := range ts.followed {
				if g := ts.followed[idlest]; g == nil || cmp.Or(f.scraped.Compare(g.scraped), f.asked.Compare(g.asked)) < 0 {
					idlest = key
				}
			}
			if time.Since(ts.followed[idlest].scraped) < followFor {
				return nil, errTallies
			}
			ts.followed[idlest].release()
			delete(ts.followed, idlest)
		}
		ts.followed[key] = f
	}
	if ts.idle {
		ts.idle = false
		ts.ticker.Reset(ts.epoch)
	}
	f.asked = time.Now()
	if byPrometheus {
		f.resumed = f.resumed || time.Since(f.scraped) > kept
		f.scraped = f.asked
	}
	return f, nil
}

// snapshot returns the series of a scrape in order, with the headline's added in where they belong.
func (ts *totals) snapshot(f *followed, s scrape) ([]series, extent) {
	if s.moved {
		for _, other := range ts.scrapedBeside(f, kept) {
			f.keepUp(other.tally, s)
		}
	}
	watching := ts.scrapedBeside(f, goneAfter)
	all, extent := f.snapshot(s, func(string) bool { return true }, func(string) bool { return s.stranger })
	headline, newest := ts.headline.snapshot(s, f.showsHeadline, func(metric string) bool {
		return s.stranger && !slices.ContainsFunc(watching, func(other followed) bool { return other.showsHeadline(metric) })
	})
	extent.last = newest.last // f may not have had its turn
	all = append(all, headline...)
	slices.SortFunc(all, func(a, b series) int { return a.compare(b.seriesKey) })
	// A counter that has labels in some epochs only is in both tallies.
	for i := 1; i < len(all); i++ {
		if all[i].seriesKey == all[i-1].seriesKey {
			all[i-1].values = []float64{all[i-1].values[0] + all[i].values[0], 0}
			all[i-1].debut = all[i-1].earlier(all[i].debut)
		}
	}
	return slices.CompactFunc(all, func(a, b series) bool { return a.seriesKey == b.seriesKey }), extent
}

func (t *tally) showsHeadline(metric string) bool {
	return t.plain() && selects(t.query.Metrics, metric)
}

func selects(metrics []string, name string) bool {
	return len(metrics) == 0 || slices.ContainsFunc(metrics, func(entry string) bool {
		return entry == name || slices.Contains(strings.Fields(strings.ReplaceAll(entry, ",", " ")), name)
	})
}

// write adds a query's totals for one scrape.
func (ts *totals) write(p *page, r *http.Request, t *followed) {
	var all []series
	var extent extent
	if _, byPrometheus := timeoutOf(r); byPrometheus && time.Now().Before(ts.withheldUntil) {
		ts.scrapers.serve(r, t.key, func(scrape) {}) // It is waited for from now on.
		return
	}
	s := ts.scrapers.serve(r, t.key, func(s scrape) { all, extent = ts.snapshot(t, s) })
	p.gauge("peerstat_answer_omitted_epochs", "Epochs that have ended and are not in this page's totals, including those that a restart may have lost.").
		add(float64(ts.course.omitted(extent)))
	writeTotals(p, all, extent, t.query.Limits, func(one series, value int) float64 { return s.counter(one.debut, one.values, value) })
}

func (k seriesKey) metricLabels() labels {
	if k.kind == counterKind && k.measure != incomplete {
		return label("metric", k.name)
	}
	return metricLabels(k.name, k.kind)
}

// writeTotals adds the counters. Shown returns one of a series' values.
func writeTotals(p *page, all []series, extent extent, limits []float64, shown func(one series, value int) float64) {
	each := func(f *family, value int, has func(*series) bool, more labels) {
		var metric seriesKey
		var named labels
		for i := 0; i < len(all) && !f.unread(); i++ {
			one := &all[i]
			if !has(one) {
				continue
			}
			if one.metric() != metric {
				metric, named = one.metric(), one.metricLabels()
			}
			f.add(shown(*one, value), named, one.labels, more)
		}
	}
	isCounter := func(one *series) bool { return one.measure == sums && one.kind == counterKind }
	isSpread := func(one *series) bool { return one.measure == sums && one.kind != counterKind }
	isFolded := func(one *series) bool { return one.measure == sums && (one.values[1] > 0 || p.visitor != nil) }
	isUndecided := func(one *series) bool { return one.measure == undecided }
	isIncomplete := func(one *series) bool { return one.measure == incomplete }

	p.counter("peerstat_answer_epochs_total", "Epochs whose final answers are in this page's totals.").add(float64(extent.epochs))
	p.counter("peerstat_answer_coverage_total", "The sum over those answers of the fewest nodes that any metric was collected from, over expected nodes.").add(extent.coverage)
	each(p.counter(FleetTotal, "A counter's sum over the final answers, partial ones included."), 0, isCounter, "")
	each(p.counter(ObservationsTotal, "The number of a metric's values in the final answers, partial ones included."), 0, isSpread, "")
	each(p.counter(FoldedTotal, "The most that folding may have taken from a total."), 1, isFolded, "")
	each(p.counter("peerstat_incomplete_total", "The sum over those answers of the nodes that lost some of a metric's input."), 0, isIncomplete, "")
	each(p.byLimit("peerstat_observations_undecided_total", "A histogram's values between the bounds nearest to le, which may be on either side of it."), 0, isUndecided, "")
	for bound, f := range []*family{
		p.byLimit("peerstat_observations_above_total", "At least this many of those values were above le."),
		p.byLimit("peerstat_observations_maybe_above_total", "At most this many of those values were above le."),
	} {
		for i, le := range limits {
			each(f, firstLimit+2*i+bound, isSpread, numberLabel("le", le))
		}
	}
}
