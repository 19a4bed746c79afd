package judge

import (
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"

	"peerstat/lab/audit/record"
)

// scope says which totals a metric is over: one for each epoch. It is nil if that cannot be told.
type scope func(name string) []*cover

// examine tests an answer's content, once however often it was seen.
func (j *judge) examine(a *answer) {
	b := &a.body
	var over scope
	if b.Window != nil || a.query.window > 0 {
		over = j.checkWindow(a)
	} else {
		j.checkCounts(a)
		j.checkOwnSets(a)
		over = func(name string) []*cover {
			if c := j.coverOf(a, name); c != nil {
				return []*cover{c}
			}
			return nil
		}
	}
	j.compare(a, b, over)
	if a.query.byRegion {
		j.checkRegions(a, over)
	}
}

func (j *judge) checkRegions(a *answer, over scope) {
	counted, part := 0, answer{body: a.body, query: a.query, results: map[Promise]string{}}
	for _, region := range a.body.Regions {
		j.compare(&part, &region, over)
		counted += region.Counted
	}
	for _, why := range part.results {
		a.test(Regions, why == "", "%s", why)
	}
	if a.body.Window != nil {
		return
	}
	a.test(Regions, counted == a.body.Counted, "the regions count %d of %d", counted, a.body.Counted)
	if a.cover == nil {
		return
	}
	left := map[string]int{}
	for _, region := range a.body.Regions {
		left[region.Name] += region.Counted
	}
	for p := range a.cover.members {
		name := j.RegionName(p.node)
		left[name]--
		a.test(Regions, left[name] >= 0, "region %s has readings of more nodes than it counts", name)
	}
}

// compare tests every metric of b, which is the answer or one of its regions, and that none is absent.
func (j *judge) compare(a *answer, b *body, over scope) {
	usual := over("")
	everySeries := j.Labelled && len(a.query.metrics) == 0
	done := map[string]bool{}
	for name, m := range a.body.metrics() {
		switch covers := over(name); {
		case everySeries && covers != nil:
			j.compareOnce(a, name, m, covers[0])
		case !slices.Equal(covers, usual):
			j.compareOver(a, b, covers, only(name))
		default:
			continue
		}
		done[name] = true
	}
	j.compareOver(a, b, usual, func(name string) bool { return a.query.selects(name) && !done[name] })
}

func only(name string) func(string) bool { return func(other string) bool { return other == name } }

// claim is what an answer says of one metric, and all that decides whether that is right.
type claim struct {
	name, figures     string
	epoch             int64
	writes            uint64
	unnamed, expected int
}

// compareOnce tests a metric of the stream of every series. Each revision of any series shard repeats the other shards' metrics,
// and recomputing those would be most of the judge's work.
func (j *judge) compareOnce(a *answer, name string, m *metric, c *cover) {
	figures, _ := json.Marshal(m) // it was parsed from JSON
	verdict := j.verdicts.get(claim{name, string(figures), c.epoch, c.writes, c.unnamed, a.body.Expected}, func() *answer {
		part := &answer{body: a.body, query: a.query, results: map[Promise]string{}}
		j.compareOver(part, &part.body, []*cover{c}, only(name))
		return part
	})
	for promise, why := range verdict.results {
		a.test(promise, why == "", "%s", why)
	}
	a.partly, a.histogramInDoubt = a.partly || verdict.partly, a.histogramInDoubt || verdict.histogramInDoubt
}

func (j *judge) compareOver(a *answer, b *body, covers []*cover, wanted func(name string) bool) {
	if covers == nil {
		a.partly = true
		return
	}
	all, stoppers := truths{}, 0
	for _, c := range covers {
		stoppers = j.gather(all, c, b.Name, wanted)
	}
	for name, got := range b.metrics() {
		if wanted(name) && all[name] == nil && !j.isMeter(name) { // a node that stops may flag a metric that it has not yet written
			a.test(ExactlyOnce, got.Count == 0 && got.Sum.float() == 0, "%s has %s, which nobody wrote", b.Name, name)
		}
		a.test(ExactlyOnce, a.query.selects(name), "has %s, which was not asked for", name)
	}
	for name, want := range all {
		got := b.kinds()[want.kind][name]
		c := comparison{answer: a, name: b.Name + " " + name, kind: want.kind}
		c.mayFold = a.query.names("tenant") && (name == record.FloodedCounter || name == record.FloodedDistribution)
		switch {
		case want.unknown:
			a.histogramInDoubt = true
		case got == nil && want.series[record.Labels{}] == nil && j.seriesShardMayLack(a, covers, b.Name, name):
			a.partly = true
		case got == nil:
			a.test(ExactlyOnce, !slices.ContainsFunc(slices.Collect(maps.Keys(want.series)), a.query.matches), "lacks %s", c.name)
		default:
			c.metric(got, want)
			if a.query.window == 0 {
				c.nodes(got, want, stoppers, b.Expected)
			}
		}
	}
}

// seriesShardMayLack reports whether a series shard of labelled_counted nodes could be without every node that wrote the series asked for.
// A window states that number only if it is below its counted, which may be another epoch's.
func (j *judge) seriesShardMayLack(a *answer, covers []*cover, region, name string) bool {
	fewest := a.body.LabelledCounted
	if fewest == nil && a.body.Window != nil {
		fewest = &a.body.Counted
	}
	if fewest == nil {
		return false
	}
	wrote := func(w *write) bool {
		points := j.Points(w.Event, only(name))
		return slices.ContainsFunc(points, func(p record.Point) bool { return a.query.matches(p.Labels) })
	}
	for _, c := range covers {
		writers := 0
		for p, writes := range c.members {
			if (region == "" || j.RegionName(p.node) == region) && slices.ContainsFunc(writes, wrote) {
				writers++
			}
		}
		if writers > 0 && j.countable(c.epoch)-writers < *fewest {
			return false
		}
	}
	return true
}

// comparison tests one metric.
type comparison struct {
	*answer
	name    string
	kind    record.MetricKind
	mayFold bool // the query tells apart values of a label that has too many
}

func (c comparison) nodes(got *metric, want *truth, stoppers, expected int) {
	nodes := got.Nodes
	if c.kind == record.Counter {
		nodes = got.Count
	}
	c.test(ExactlyOnce, nodes == want.nodes, "%s is over %d nodes, want %d", c.name, nodes, want.nodes)
	incomplete := want.incomplete
	if c.kind != record.Gauge { // those that stop before their first write of it
		incomplete.most = max(incomplete.most, incomplete.least+stoppers)
	}
	whole := math.Round(got.Coverage * float64(expected))
	c.test(Incomplete, incomplete.has(got.Incomplete), "%s has %d incomplete, want %v", c.name, got.Incomplete, incomplete)
	c.test(Status, want.whole.has(int(whole)) && int(whole) >= nodes-got.Incomplete && math.Abs(got.Coverage-whole/float64(expected)) < 1e-9,
		"%s has coverage %v, with %v whole of %d nodes", c.name, got.Coverage, want.whole, expected)
}

func (c comparison) metric(got *metric, want *truth) {
	all, groups := &pool{}, map[record.Labels]*pool{}
	for labels, series := range want.series {
		if !c.query.matches(labels) {
			continue
		}
		all.add(series)
		if len(c.query.by) > 0 {
			key := c.query.group(labels)
			if groups[key] == nil {
				groups[key] = &pool{}
			}
			groups[key].add(series)
		}
	}
	if len(groups) == 1 { // which is then sorted only once
		for key := range groups {
			groups[key] = all
		}
	}
	whole := c
	whole.mayFold = c.mayFold && len(c.query.matchers) > 0
	whole.figures(got, all, map[bool]Promise{true: ExactlyOnce, false: Figures}[c.kind == record.Counter])
	if len(c.query.by) > 0 {
		c.groups(got, groups)
	}
}

func (c comparison) weight(m *metric) *big.Int {
	if c.kind == record.Counter {
		return m.Sum.whole()
	}
	return big.NewInt(int64(m.Count))
}

// groups tests each group, their order, that they add up, and that no heavy one is left out.
func (c comparison) groups(got *metric, want map[record.Labels]*pool) {
	added, lightest := new(big.Int), c.weight(got)
	for _, group := range got.Groups {
		truth := want[group.Labels]
		if !c.test(Groups, truth != nil || c.weight(group).Sign() == 0, "%s has the group %+v twice, or nobody wrote it", c.name, group.Labels) || truth == nil {
			continue
		}
		delete(want, group.Labels)
		c.test(Groups, c.weight(group).Cmp(lightest) <= 0, "%s: %+v is out of order", c.name, group.Labels)
		lightest = c.weight(group)
		added.Add(added, lightest)
		one := c
		one.name += " " + group.Labels.Route + " " + group.Labels.Status + " " + group.Labels.Zone + " " + group.Labels.Tenant
		one.figures(group, truth, Groups)
	}
	if got.Other != nil {
		added.Add(added, c.weight(got.Other))
	}
	c.test(Groups, added.Cmp(c.weight(got)) == 0, "%s: groups and other add up to %v of %v", c.name, added, c.weight(got))
	c.test(Groups, c.query.top == 0 || len(got.Groups) <= c.query.top, "%s has %d groups", c.name, len(got.Groups))
	heaviest, promise := new(big.Int), Groups // that may go unlisted
	if c.query.top > 0 && len(got.Groups) == c.query.top {
		heaviest.Set(lightest)
	}
	if c.mayFold { // a value loses at most 1/(k+1) of its metric, where k is what a node keeps, less its other labels' share
		kept := map[bool]int64{true: 5000 / 2, false: 200 / 2}[c.kind == record.Counter]
		heaviest, promise = heaviest.Add(heaviest, new(big.Int).Div(c.weight(got), big.NewInt(kept+1))), Folding
	}
	rest := &pool{}
	for labels, truth := range want {
		c.test(promise, truth.weight().Cmp(heaviest) <= 0 || c.mayFold && len(c.query.matchers) > 0,
			"%s lacks %+v, which weighs %v, over %v", c.name, labels, truth.weight(), heaviest)
		rest.add(truth)
	}
	c.name += " other"
	if got.Other != nil && !c.mayFold {
		c.figures(got.Other, rest, Groups)
	}
}
