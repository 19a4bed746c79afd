package summary

import (
	"math"
	"slices"

	"peerstat/internal/figures/match"
)

// Selection is the series of a metric that pass a match, in groups.
type Selection struct {
	// Total is all of them. Groups and Other add up to it.
	Total Group
	// Groups are in the order asked for.
	Groups []Group
	// Other is what is in no group, because it was folded or is past the top. It is nil if nothing is.
	// It may lack whatever Total may.
	Other *Group
	// Folded is how many of Other's readings were folded. It is 0 for a counter.
	Folded uint64
	// Tail is the one asked for. It is nil if the metric has no quantiles, or Total no reading.
	Tail *Tail
	// Unlisted is the most readings that any group which is not in Groups has in the Tail.
	Unlisted uint64
	// Underrated is set if a node of which only some epochs are known may belong higher in Groups than it is, or in them at all.
	Underrated bool
}

// Ask says which of a metric's series to select, and how to group them.
type Ask struct {
	By    []string
	Match match.Set
	// Top, if positive, is the most groups to list.
	Top int
	// The heaviest groups come first: a counter's by sum, a set's by distinct members, and others by count. Sort puts those with the highest
	// quantile first, and SortByTail those with the most of the tail. Both go by the readings that are known to belong to a group,
	// and Sort puts it last if those are too few to say anything of its quantile.
	Sort       *float64
	SortByTail bool
	// Tail returns the tail that the groups have shares of, given all the selected readings. It may be nil.
	Tail func(total *Group) *Tail
}

// Lacks reports whether it is certain that no series has the label.
func (m *Metric) Lacks(label string) bool {
	return !slices.ContainsFunc(m.Series, func(s Series) bool { return s.Labels == collapsed || s.Labels.Get(label) != "" })
}

// Query is Select for the heaviest groups, with no tail.
func (m *Metric) Query(by []string, matchers match.Set, top int) Selection {
	return m.Select(Ask{By: by, Match: matchers, Top: top})
}

// Select returns the series that pass the matchers, grouped by the named labels if there are any.
func (m *Metric) Select(ask Ask) Selection {
	q := query{metric: m, by: ask.By, matchers: ask.Match}
	s := Selection{Total: q.everything()}
	var other []*Series
	var buckets map[Labels][]*Series
	if len(ask.By)+len(ask.Match) > 0 {
		var passed []*Series
		if passed, other, buckets = q.sort(); len(passed) < len(m.allSeries()) {
			s.Total = q.group(Labels{}, passed, q.mayPass)
		}
	}
	if ask.Tail != nil && m.Kind.HasQuantiles() {
		s.Tail = ask.Tail(&s.Total)
	}
	if len(ask.By) == 0 {
		return s
	}
	if m.Kind.Plain() != Counter {
		for _, folded := range other {
			s.Folded += folded.weight.lo
		}
	}
	if s.Tail != nil {
		s.Unlisted = q.unseen(s.Tail.above).lo
	}
	all := make([]contender, 0, len(buckets))
	for labels, series := range buckets {
		all = append(all, contender{labels: labels, known: series})
	}
	for _, c := range s.list(all, &q, m.Kind, ask) {
		other = append(other, c.known...)
	}
	if other != nil {
		s.Other = new(q.group(Labels{}, other, q.mayPass))
	}
	return s
}

// sort returns the series that pass, and the same again as those in no group and those of each group. It notes the folded ones.
func (q *query) sort() (passed, other []*Series, buckets map[Labels][]*Series) {
	buckets = map[Labels][]*Series{}
	for s := range candidates(q.metric.allSeries(), q.matchers) {
		verdict := q.judge(s.Labels)
		if verdict == fails {
			continue
		}
		labels := s.Labels.Only(q.by...)
		placed := verdict == passes && s.Labels != collapsed && !labels.folded()
		if verdict == passes {
			passed = append(passed, s)
		}
		if !placed {
			q.doubt(s, labels, verdict)
			if verdict == passes {
				other = append(other, s)
			}
		} else if len(q.by) > 0 {
			buckets[labels] = append(buckets[labels], s)
		}
	}
	return passed, other, buckets
}

// query keeps account of the folded series that may belong where they are not counted.
type query struct {
	metric   *Metric
	by       []string
	matchers match.Set

	// unplaced holds their weight by their labels of by, and masks are the distinct sets
	// of such labels that are folded. unmatched is those that may or may not pass.
	unplaced  map[Labels]doubted
	masks     []Labels
	unmatched doubted
	collapsed uint128
}

// doubted is the weight of folded series. Those that pass only if their folded value is the
// one that a matcher names are pinned: no more of them passes than that value has lost.
type doubted struct{ open, pinned uint128 }

func (d doubted) plus(weight uint128, v verdict) doubted {
	if v == pinned {
		return doubted{d.open, d.pinned.plus(weight)}
	}
	return doubted{d.open.plus(weight), d.pinned}
}

func (d doubted) bound(pinned uint128) uint128 { return d.open.plus(d.pinned.least(pinned)) }

// verdict says whether a series passes the matchers. Of several, the highest holds.
type verdict uint8

const (
	passes verdict = iota
	unsure
	pinned
	fails
)

func (q *query) judge(labels Labels) (worst verdict) {
	if labels == collapsed && len(q.matchers) > 0 {
		return unsure
	}
	for _, m := range q.matchers {
		if value := labels.Get(m.Label); value == foldedValue {
			worst = max(worst, q.judgeFolded(m))
		} else if !m.Matches(value) {
			return fails
		}
	}
	return worst
}

// judgeFolded tests a value that is unknown, but is not empty.
func (q *query) judgeFolded(m match.Matcher) verdict {
	switch {
	case m.Op == "=" && q.lost(m.Label, m.Value, anywhere).isZero():
		return fails
	case m.Op == "=":
		return pinned
	case m.Op == "!=" && q.lost(m.Label, m.Value, anywhere).isZero(), m.Op == "=~" && (m.Value == ".*" || m.Value == ".+"):
		return passes
	}
	return unsure
}

// anywhere is below every reading. The bounds below are on the weight above some value, and a kind without quantiles has the same above any.
var anywhere = math.Inf(-1)

// lost returns the most weight that one value of a label has lost to foldedValue. That stands for any value that has no series.
func (q *query) lost(label, value string, above float64) uint128 {
	at, found := findFold(q.metric.folds, label)
	if !found || value == "" || len(value) > MaxLabelValue {
		return uint128{}
	}
	f := &q.metric.folds[at]
	lost := f.lost(pairOf(label, value))
	if len(f.tail) == 0 {
		return lost
	}
	return lost.least(uint128{lo: f.ceiling().above(above)})
}

// pinned returns the most that the values named by = matchers have lost together.
func (q *query) pinned(above float64) (sum uint128) {
	for _, m := range q.matchers {
		if m.Op == "=" {
			sum = sum.plus(q.lost(m.Label, m.Value, above))
		}
	}
	return sum
}

// mayPass returns the most weight that folding can have taken from the series that pass.
func (q *query) mayPass(above float64) uint128 { return q.unmatched.bound(q.pinned(above)) }

// doubt notes a folded series that some group may lack. labels are its labels of by.
func (q *query) doubt(s *Series, labels Labels, v verdict) {
	if v != passes {
		q.unmatched = q.unmatched.plus(s.weight, v)
	}
	if s.Labels == collapsed {
		q.collapsed = s.weight
		return
	}
	if q.unplaced == nil {
		q.unplaced = map[Labels]doubted{}
	}
	q.unplaced[labels] = q.unplaced[labels].plus(s.weight, v)
	var mask []byte
	for name, value := range labels.All() {
		if value == foldedValue {
			mask = appendLabel(mask, name, value)
		}
	}
	if !slices.ContainsFunc(q.masks, func(l Labels) bool { return l.text == string(mask) }) {
		q.masks = append(q.masks, Labels{string(mask)})
	}
}

// missing returns the most weight that folding can have taken from a group.
func (q *query) missing(group Labels, above float64) uint128 {
	sum := q.collapsed
	for _, mask := range q.masks {
		most := q.unplaced[group.With(mask)].bound(q.pinned(above))
		for name := range mask.All() {
			most = most.least(q.lost(name, group.Get(name), above))
		}
		sum = sum.plus(most)
	}
	return sum
}

// unseen returns the most weight of any group that has no series.
func (q *query) unseen(above float64) uint128 {
	sum, pinned, heaviest := q.collapsed, q.pinned(above), uint128{}
	for _, d := range q.unplaced {
		if most := d.bound(pinned); most.compare(heaviest) > 0 {
			heaviest = most
		}
	}
	for _, mask := range q.masks {
		most := heaviest
		for name := range mask.All() {
			most = most.least(q.lost(name, foldedValue, above))
		}
		sum = sum.plus(most)
	}
	return sum
}

func (q *query) everything() Group {
	return Group{Figures: q.metric.Figures, NodesKnown: true, metric: &q.metric.Figures}
}

func (q *query) groupOf(c *contender) Group {
	labels := c.labels
	return q.group(labels, c.known, func(above float64) uint128 { return q.missing(labels, above) })
}

func (q *query) group(labels Labels, series []*Series, missing func(above float64) uint128) Group {
	m := q.metric
	g := q.everything()
	g.Labels, g.missing, g.missingAbove = labels, missing(anywhere), missing
	if len(series) == max(len(m.Series), 1) {
		return g
	}
	parts := make([]*Figures, len(series))
	most := 0 // nodes
	for i, s := range series {
		parts[i], most = &s.Figures, most+s.Nodes
		if s.Folded() {
			most = m.Nodes
		}
	}
	g.Figures = sumFigures(parts, false)
	g.NodesKnown = g.Nodes == m.Nodes || g.Nodes == most && g.missing.isZero()
	return g
}
