package promquery

// When the writer of a slow node hangs, its agent is still counted and p99 looks better. This file tells a rule how many nodes its
// figures come from. Counters are left out, since one that is not written has not grown: a count of errors ends that way.

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/prom"
)

// A source is what a selector takes of one metric. It has a region if the selector tells regions apart, and a group if it is only one.
type source struct {
	summary.Key
	region, matchers string
	group            summary.Labels
}

// A turnout is how many nodes reported a source: in the last epoch that had it, and at most. Silent is the fewest counted nodes that did not.
type turnout struct {
	epoch               int64
	nodes, most, silent int
}

func (t turnout) with(other turnout) turnout {
	if other.epoch > t.epoch {
		t, other = other, t
	}
	t.most, t.silent = max(t.most, other.most), min(t.silent, other.silent)
	return t
}

// A tally is a live engine's note of the writers of one selection, up to an epoch that counted so many nodes.
type tally struct {
	*selector
	origin   string
	epoch    int64
	counted  int
	turnouts map[source]turnout
	// spelt has the query's names for each label of a group.
	spelt map[string][]string
}

// Error tells it from all others, since notes with one text replace each other.
func (t *tally) Error() string {
	return fmt.Sprintf("a tally of writers (%p)", t)
}

// Is makes it an info.
func (*tally) Is(target error) bool { return target == annotations.PromQLInfo }

func (t *tally) reach(epoch int64, counted int) {
	if epoch > t.epoch {
		t.epoch, t.counted = epoch, counted
	}
}

func (t *tally) add(from source, one turnout) {
	if before, has := t.turnouts[from]; has {
		one = one.with(before)
	}
	t.turnouts[from] = one
}

// countWriters notes how many nodes reported the selection's series of each of some metrics.
func (s *selection) countWriters(r agent.Result, metrics []*summary.Metric) {
	if s.writers == nil {
		s.writers = &tally{selector: s.selector, origin: s.origin, turnouts: map[source]turnout{}, spelt: map[string][]string{}}
	}
	s.writers.reach(r.Epoch, r.Total.Counted)
	q, text := s.queryOf(r, metrics), fmt.Sprint(s.regions, s.users)
	for i, shown := range prom.LabelNames(q.By) {
		s.writers.spelt[q.By[i]] = s.spellings(q.By[i], shown)
	}
	nodes := map[source]int{}
	count := func(m *summary.Metric, region string) {
		all := summary.Selection{Total: summary.Group{Figures: m.Figures}}
		if len(q.By)+len(q.Match) > 0 {
			all = m.Query(q.By, q.Match, 0)
		}
		nodes[source{Key: m.Key, region: region, matchers: text}] += all.Total.Nodes
		for _, group := range all.Groups {
			if !group.Labels.IsEmpty() {
				nodes[source{m.Key, region, text, group.Labels}] += group.Nodes
			}
		}
	}
	for _, m := range metrics {
		if m.Kind == summary.Counter || m.Kind.IsLate() {
			continue
		}
		if r.Regions == nil || !s.byRegion() && len(s.regions) == 0 {
			count(m, "")
		} else {
			for _, region := range r.Regions {
				if share, _ := region.Figures.Metric(m.Kind, m.Name); share != nil && s.regions.Matches(func(string) string { return region.Name }) {
					if !s.byRegion() {
						region.Name = ""
					}
					count(share, region.Name)
				}
			}
		}
	}
	for from, n := range nodes {
		s.writers.add(from, turnout{r.Epoch, n, n, r.Total.Counted - n})
	}
}

// Writers has a tally for each selector that some results of a live engine rest on, by its origin.
type Writers map[string]*tally

// WritersIn gathers the tallies among some notes. A recorded series has one for each time at which it was evaluated.
func WritersIn(notes annotations.Annotations) Writers {
	all := Writers{}
	for _, note := range notes {
		if t, is := errors.AsType[*tally](note); is {
			if all[t.origin] == nil {
				all[t.origin] = &tally{selector: t.selector, turnouts: map[source]turnout{}, spelt: map[string][]string{}}
			}
			maps.Copy(all[t.origin].spelt, t.spelt)
			all[t.origin].reach(t.epoch, t.counted)
			for from, one := range t.turnouts {
				all[t.origin].add(from, one)
			}
		}
	}
	return all
}

// Of returns how many metrics a series with some labels may rest on, and adds up their writers: in the newest epoch, and the
// most of any epoch less the nodes that have gone since. Of a selector that passes its metric, it rests only on that, and only in its region.
func (w Writers) Of(valueOf func(label string) string) (metrics, newest, most int) {
	return w.of(valueOf, func(_ *tally, group summary.Labels) bool { return group.IsEmpty() })
}

// OfGroups is Of with each node counted once for each group that it writes.
func (w Writers) OfGroups(valueOf func(label string) string) (groups, newest, most int) {
	return w.of(valueOf, func(_ *tally, group summary.Labels) bool { return !group.IsEmpty() })
}

// OfGroup is Of for only the groups whose labels the series has.
func (w Writers) OfGroup(valueOf func(label string) string) (groups, newest, most int) {
	return w.of(valueOf, func(t *tally, group summary.Labels) bool {
		for label, value := range group.All() {
			if !slices.ContainsFunc(t.spelt[label], func(name string) bool { return valueOf(name) == value }) {
				return false
			}
		}
		return !group.IsEmpty()
	})
}

func (w Writers) of(valueOf func(label string) string, takes func(*tally, summary.Labels) bool) (sources, newest, most int) {
	metric, region := valueOf(metricLabel), valueOf(regionLabel)
	own := tally{turnouts: map[source]turnout{}}
	for _, t := range w {
		isNamed := metric != "" && t.passes(metricLabel, metric)
		for from, one := range t.turnouts {
			if isNamed && from.Name != metric || region != "" && from.region != "" && from.region != region || !takes(t, from.group) {
				continue
			}
			own.reach(t.epoch, t.counted)
			own.add(from, one.with(turnout{epoch: t.epoch, silent: t.counted}))
		}
	}
	for _, one := range own.turnouts {
		newest, most = newest+one.nodes, most+max(min(one.most, own.counted-one.silent), one.nodes)
	}
	return len(own.turnouts), newest, most
}
