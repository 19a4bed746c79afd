package prom

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/query"
)

const (
	// longestWindow is the longest that starts exactly where it is asked to.
	longestWindow = 10 * time.Minute
	// Epochs that have been final for longer than singlyFor are read in windows.
	singlyFor = 75 * time.Second

	// maxGroupBytes bounds all tallies together. Near it new groups go to their metric's
	// other group, and past maxBytes new metrics are left out.
	maxGroupBytes, maxBytes = 16 << 20, 20 << 20
	// A tally always has room for ownBytes. Beyond that it takes at most greed times what it leaves, so that no job crowds out a smaller one.
	ownBytes, greed = 128 << 10, 8
	seriesOverhead  = 160
)

// A series is a row's running totals. The values are replaced, never changed.
type series struct {
	seriesKey
	// The values of sums are a counter's sum or the number of observations, then the most that folding
	// may have taken from that, then for each limit the least and the most above it. Other measures have one.
	values []float64
	// last is the newest epoch that added to it.
	last int64
	// listed says that it was within top= in that epoch.
	listed bool
	debut
}

// firstLimit is where the values for the limits begin.
const firstLimit = 2

// measure says what a series adds up.
type measure uint8

const (
	sums measure = iota
	// undecided is a histogram's observations in the bucket that a limit falls inside.
	undecided
	// incomplete is the nodes that lost some of a metric's input.
	incomplete
)

type seriesKey struct {
	measure    measure
	name, kind string
	labels     labels
}

func (k seriesKey) metric() seriesKey {
	return seriesKey{measure: k.measure, name: k.name, kind: k.kind}
}

func (k seriesKey) compare(other seriesKey) int {
	if k.metric() == other.metric() {
		return strings.Compare(string(k.labels), string(other.labels))
	}
	return cmp.Or(cmp.Compare(k.measure, other.measure), strings.Compare(k.name, other.name), strings.Compare(k.kind, other.kind))
}

func (s series) size() int64 {
	return int64(seriesOverhead + len(s.name) + len(s.labels) + 8*len(s.values))
}

// A tally adds up the final answers to one query, each epoch once.
type tally struct {
	source local.Source
	query  query.Query
	// headline marks the tally of the counters that come to every node unasked.
	headline bool
	course   *course
	bytes    *atomic.Int64 // of all tallies

	// turn is held while catching up, and guards the field after it.
	turn     chan struct{}
	failures map[int64]failure

	mu     sync.Mutex
	series map[seriesKey]series // nil once released
	size   int64                // of those
	order  []seriesKey          // of the last snapshot
	added  clock.EpochSet
	extent extent
	lately lately
	// frozen is set once the sums have been saved for the next process.
	frozen bool
}

// failure says since when an epoch's figures could not be fetched, and when to try again.
type failure struct{ since, retryAt time.Time }

// extent says how much a tally has added up.
type extent struct {
	epochs   int
	coverage float64 // the sum of their coverages
	// renumbered is how many of them bore numbers that later epochs may bear again.
	renumbered int
	// last is the newest epoch that had ended when the tally last caught up.
	last int64
}

// plain reports whether the tally's counters are whole metrics. Then it leaves to the
// headline's tally whatever that one holds.
func (t *tally) plain() bool {
	return len(t.query.By) == 0 && len(t.query.Match) == 0 && !t.query.MayNeedRegions()
}

// catchUp adds the epochs that have become final, the newest first, until ctx ends.
// It reports whether there are others, of which the node has no answer and its peers may.
func (t *tally) catchUp(ctx context.Context) (gaps bool) {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return false
	}
	latest := countsOf(t.source, nil)
	wanted, gaps := t.wanted(latest)
	length, old := latest.EpochSeconds, endingAfter(latest, singlyFor)
	untried := func(head api.Answer) bool { return t.failures[head.Epoch] == failure{} }
	for len(wanted) > 0 && ctx.Err() == nil {
		n := 1
		for !t.headline && wanted[0].Epoch < old && untried(wanted[0]) && n < len(wanted) && untried(wanted[n]) &&
			wanted[n].Epoch == wanted[0].Epoch-int64(n) && float64(n+1)*length <= longestWindow.Seconds() {
			n++
		}
		if n == 1 || !t.fetch(ctx, wanted[:n]) {
			for i := 0; i < n && ctx.Err() == nil; i++ {
				t.fetch(ctx, wanted[i:i+1])
			}
		}
		wanted = wanted[n:]
	}
	return gaps
}

// wanted returns the headlines of the epochs to add now, the newest first, and whether there are gaps.
func (t *tally) wanted(latest api.Answer) (heads []api.Answer, gaps bool) {
	now, reach := time.Now(), t.course.reach(latest)
	if latest.Status != api.NotConverged {
		t.rewind(reach.last)
	}
	maps.DeleteFunc(t.failures, func(epoch int64, _ failure) bool { return epoch < reach.oldest })
	for epoch := latest.Epoch; epoch >= reach.oldest; epoch-- {
		if t.has(epoch) || now.Before(t.failures[epoch].retryAt) {
			continue
		}
		switch head := countsOf(t.source, &epoch); {
		case !head.Final && epoch <= reach.last:
			gaps = true
			t.course.lacks(epoch)
		case head.Final && head.Status != api.NotConverged:
			t.course.answered(epoch)
			if epoch >= reach.first {
				heads = append(heads, t.withCounters(head))
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.extent.last = reach.last
	return heads, gaps
}

// rewind frees the numbers of the epochs that were added while the fleet's clocks were ahead, once the node has dropped their answers.
// Their sums stay. The node keeps the answers of the next few, which must not be added again.
func (t *tally) rewind(last int64) {
	const mayKeep = 8
	isFinal := func(epoch int64) bool {
		head := countsOf(t.source, &epoch)
		return head.Final && head.Status != api.NotConverged
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	highest := t.added.Last()
	if highest <= last || t.frozen || isFinal(highest) {
		return
	}
	kept := min(highest, last+mayKeep)
	for kept > last && !isFinal(kept) {
		kept--
	}
	t.extent.renumbered += t.added.RemoveFrom(kept + 1)
	for key, s := range t.series {
		s.last = min(s.last, kept)
		t.series[key] = s
	}
}

func (t *tally) has(epoch int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.added.Has(epoch)
}

// failed notes that some epochs could not be fetched. Each is tried ever more rarely, so that it holds up no other.
func (t *tally) failed(heads []api.Answer) {
	now := time.Now()
	for _, head := range heads {
		since := cmp.Or(t.failures[head.Epoch].since, now)
		t.failures[head.Epoch] = failure{since, now.Add(now.Sub(since))}
	}
}

// withCounters gives an epoch's counts its headline's counters, if the tally adds them or must leave them out.
func (t *tally) withCounters(head api.Answer) api.Answer {
	a := api.Answer{Epoch: head.Epoch, EpochSeconds: head.EpochSeconds, Counted: head.Counted, Expected: head.Expected}
	if t.plain() {
		held := t.source.Answer(head.Epoch, nil)
		a.Counters, a.Late = held.Counters, &api.Metrics{Counters: lateOf(held).Counters}
	}
	return a
}

// fetch adds a run of epochs, given by their headlines, in one read. It adds all of them or none.
func (t *tally) fetch(ctx context.Context, heads []api.Answer) (added bool) {
	if t.headline {
		t.add(heads[0], heads)
		return true
	}
	q := t.query
	q.Live = true                       // A heal must not look like a burst of traffic.
	q.Epoch, q.Top = &heads[0].Epoch, 0 // a group's total includes the epochs in which it was light
	if len(heads) > 1 {
		q.Window = time.Duration((float64(len(heads)) - 0.5) * heads[0].EpochSeconds * float64(time.Second)) // It is rounded up.
	}
	read(ctx, t.source, q, func(a api.Answer) {
		if w := a.Window; len(heads) > 1 && (w == nil || w.Epochs != len(heads) || w.MissingEpochs > 0 || t.anyIncomplete(a)) {
			return
		}
		t.add(a, heads)
		added = true
	})
	if !added {
		t.failed(heads)
	}
	return added
}

// withoutHeadlines returns counters less what the headlines hold of them, which the headline's tally adds.
func withoutHeadlines(counters map[string]api.Counter, heads []api.Answer) map[string]api.Counter {
	counters = maps.Clone(counters)
	for name, c := range counters {
		rest, held := new(big.Int).Set(c.Sum), 0
		for _, head := range heads {
			if part, ok := head.Counters[name]; ok {
				rest, held = rest.Sub(rest, part.Sum), held+1
			}
		}
		if held > 0 && rest.Sign() <= 0 {
			delete(counters, name)
		} else if held > 0 {
			counters[name] = api.Counter{Sum: rest}
		}
	}
	return counters
}

// add takes the answer for the epochs of some headlines.
func (t *tally) add(a api.Answer, heads []api.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Another tally's sums may have been taken over during the fetch.
	if t.frozen || slices.ContainsFunc(heads, func(head api.Answer) bool { return t.added.Has(head.Epoch) }) {
		return
	}
	for _, head := range heads {
		t.added.Add(head.Epoch, head.Epoch)
		head.LabelledCounted = a.LabelledCounted // of a window, its lowest epoch's
		t.extent.epochs, t.extent.coverage = t.extent.epochs+1, t.extent.coverage+coverage(head)
	}
	if t.series == nil {
		return
	}
	if t.isCrowded() {
		t.forget(func(s series) bool { return float64(a.Epoch-s.last)*a.EpochSeconds > kept.Seconds() })
	}
	if !t.headline {
		t.addIncomplete(a)
		t.lately.note(a)
	}
	t.addGrowth(a, heads)
	late := make([]api.Answer, len(heads))
	for i, head := range heads {
		late[i] = lateOf(head)
	}
	t.addGrowth(lateOf(a), late)
}

// lateOf returns an answer with its late growth in place of its figures.
func lateOf(a api.Answer) api.Answer {
	a.Metrics, a.Regions = *cmp.Or(a.Late, new(api.Metrics)), slices.Clone(a.Regions)
	for i := range a.Regions {
		a.Regions[i].Metrics = *cmp.Or(a.Regions[i].Late, new(api.Metrics))
	}
	return a
}

// addGrowth adds an answer's figures to the series. The caller holds the mutex.
func (t *tally) addGrowth(a api.Answer, heads []api.Answer) {
	if !t.headline {
		a.Counters = withoutHeadlines(a.Counters, heads)
	}
	for r := range groupRows(a, t.query) {
		if t.addsUp(r) {
			t.addRow(r, a.Epoch)
		}
	}
	t.boundUnlisted(a)
}

// addsUp reports whether a row has totals on the page. A gauge's are only counts by limit, and a set has none.
func (t *tally) addsUp(r row) bool {
	return r.kind != setKind && (r.kind != gaugeKind || len(t.query.Limits) > 0)
}

// anyIncomplete reports whether nodes lost input of any metric. A window gives only the most that did in one epoch, which cannot be added up.
func (t *tally) anyIncomplete(a api.Answer) bool {
	for r := range metricRows(a, t.query) {
		if r.incomplete() > 0 {
			return true
		}
	}
	return false
}

func (t *tally) addIncomplete(a api.Answer) {
	for r := range metricRows(a, t.query) {
		if nodes := r.incomplete(); nodes > 0 {
			t.grow(seriesKey{incomplete, r.name, r.kind, r.region}, []float64{float64(nodes)}, a.Epoch, true)
		}
	}
}

func (t *tally) addRow(r row, epoch int64) {
	_, known := t.series[r.key()]
	if !known && r.group != "" && t.isCrowded() {
		r.group = otherGroup
	}
	listed := r.rank < t.query.Top && r.group != otherGroup
	values := growth(r, len(t.query.Limits))
	if !known && r.group != otherGroup {
		addTo(values, t.unlistedSoFar(r))
	}
	t.grow(r.key(), values, epoch, listed)
	if r.kind != histogramKind {
		return
	}
	lacking := float64(max(r.spread.CountAtMost, r.spread.Count) - r.spread.Count) // Those widen a share too, but are in no bucket.
	for _, share := range r.spread.Shares {
		if b := share.Bucket; b != nil {
			bucket := numberLabel("le", share.Le) + boundLabel("bucket_low", b.Low, -1) + boundLabel("bucket_high", b.High, 1)
			inside := math.Round(float64(r.spread.Count)*(share.High-share.Low) - lacking*(1-share.High+share.Low))
			t.grow(seriesKey{undecided, r.name, r.kind, r.region + r.group + bucket}, []float64{inside}, epoch, listed)
		}
	}
}

// boundLabel gives a bound that is nil as the infinity of that sign.
func boundLabel(name string, bound *float64, sign int) labels {
	if bound == nil {
		return numberLabel(name, math.Inf(sign))
	}
	return numberLabel(name, *bound)
}

// grow adds an epoch's values to a series, and takes them over. A new series is left out if there is no room.
func (t *tally) grow(key seriesKey, values []float64, epoch int64, listed bool) {
	s, known := t.series[key]
	if !known && t.size > ownBytes && t.bytes.Load() > maxBytes {
		return
	}
	for i, v := range s.values {
		values[i] += v
	}
	s.values = values
	if !known {
		s.seriesKey = key
		t.charge(s.size())
	}
	if epoch >= s.last {
		s.last, s.listed = epoch, listed
	}
	t.series[key] = s
}

// growth returns what a row adds to its series' values.
func growth(r row, limits int) []float64 {
	if c := r.counter; c != nil {
		values := []float64{toFloat(c.Sum), 0}
		if c.SumAtMost != nil {
			values[1] = toFloat(c.SumAtMost) - values[0]
		}
		return values
	}
	values, n := make([]float64, firstLimit+2*limits), float64(r.spread.Count)
	most := max(float64(r.spread.CountAtMost), n) // A share's bounds are those of so many values.
	values[0], values[1] = n, most-n
	for i, share := range r.spread.Shares[:min(limits, len(r.spread.Shares))] {
		values[firstLimit+2*i], values[firstLimit+2*i+1] = math.Round(most*(1-share.High)), math.Round(most*(1-share.Low))
	}
	return values
}

// charge accounts for series that come or go. The caller holds the mutex.
func (t *tally) charge(bytes int64) {
	t.size += bytes
	t.bytes.Add(bytes)
}

// isCrowded reports whether the tally has no room for new groups. The caller holds the mutex.
func (t *tally) isCrowded() bool { return t.size > max(ownBytes, greed*(maxGroupBytes-t.bytes.Load())) }

func (t *tally) forget(stale func(series) bool) {
	for key, s := range t.series {
		if stale(s) {
			t.charge(-s.size())
			delete(t.series, key)
		}
	}
}

// release gives back the tally's memory.
func (t *tally) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget(func(series) bool { return true })
	t.series, t.order, t.lately = nil, nil, nil
}

// sorted returns all the series. It sorts only if they are not those of the last call. The caller holds the mutex.
func (t *tally) sorted() []series {
	all := make([]series, 0, len(t.series))
	for _, key := range t.order {
		if one, held := t.series[key]; held {
			all = append(all, one)
		}
	}
	if len(all) == len(t.series) && len(all) == len(t.order) {
		return all
	}
	t.order = slices.SortedFunc(maps.Keys(t.series), seriesKey.compare)
	return t.sorted()
}

// snapshot returns the series that a scrape shows of some metrics. Those of the metrics that are no news to it make no debut.
func (t *tally) snapshot(s scrape, wanted, noNews func(metric string) bool) (shown []series, _ extent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	newest := map[seriesKey]int64{} // the last epoch of each metric
	if t.query.Top > 0 {
		for _, one := range t.series {
			newest[one.metric()] = max(newest[one.metric()], one.last)
		}
	}
	all := t.sorted()
	shown = all[:0]
	for _, one := range all {
		if !wanted(one.name) {
			continue
		}
		listed := t.query.Top == 0 || one.measure == incomplete || one.listed && one.last == newest[one.metric()]
		if s.byPrometheus() {
			listed = one.step(s, listed, noNews(one.name), one.values)
			t.series[one.seriesKey] = one
		}
		if listed {
			shown = append(shown, one)
		}
	}
	return shown, t.extent
}
