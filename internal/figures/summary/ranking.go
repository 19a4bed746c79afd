package summary

import (
	"cmp"
	"slices"
	"strings"
)

// NodeLabel and RegionLabel are the labels of the groups that Metric.SelectNodes returns.
const (
	NodeLabel   = "node"
	RegionLabel = "region"
)

// ranking names the nodes with a metric's highest readings, and bounds those of any other node. It is immutable.
// A region's summaries have one for each metric with quantiles, and the fleet's have none.
type ranking struct {
	nodes []rankedNode // in order of the first criterion
	// rest holds for any one node's readings that are not in nodes.
	rest ceiling
}

type rankedNode struct {
	name string
	Figures
	// lost is the most readings that it had in epochs which did not name it.
	lost uint64
}

// NodeValue is one node's highest reading.
type NodeValue struct {
	Node  string
	Value float64
}

// Top returns a gauge's highest nodes, highest first. The fleet's summary has none.
func (m *Metric) Top() (top []NodeValue) {
	if m.ranking == nil || m.Kind != Gauge {
		return nil
	}
	for _, n := range m.ranking.nodes[:min(len(m.ranking.nodes), TopNodes)] {
		top = append(top, NodeValue{n.name, n.Max()})
	}
	return top
}

const (
	// furtherNodes is how many nodes each criterion but the first names.
	furtherNodes = 3
	// readerFactor is how many times as many nodes a window keeps while it is only read.
	readerFactor = 16
	// fewSeries is how many are quicker to add up again than to send a second time, as their node's figures.
	fewSeries = 32
)

// nodeQuantiles are those that a ranking keeps of each node.
var nodeQuantiles = []float64{0.25, 0.5, 0.75, 0.9, 0.95, 0.98, 0.99, 0.995}

// outline returns the figures with only nodeQuantiles, the extremes and the sum.
func (f Figures) outline() Figures {
	switch d := f.unpacked().(type) {
	case *spread:
		if only := d.ranks.Only(nodeQuantiles); only.Len() < d.ranks.Len() {
			d = &spread{only, d.sum}
		}
		f.digest = d
	case *bucketDigest:
		f.digest = &bucketDigest{d.counts.Only(nodeQuantiles), d.sum}
	}
	return f
}

// rankAlone says that one node has all the metric's readings.
func (m *Metric) rankAlone(name string) {
	only := rankedNode{name: name, Figures: m.Figures}
	if len(m.Series) > fewSeries {
		only.Figures = m.outline()
	}
	m.ranking = &ranking{nodes: []rankedNode{only}}
}

// onlyNode returns the name of the node that has all the metric's readings, if one has.
func (m *Metric) onlyNode() (name string, ok bool) {
	if m.ranking == nil || len(m.ranking.nodes) != 1 || m.ranking.nodes[0].weight != m.weight {
		return "", false
	}
	return m.ranking.nodes[0].name, true
}

// disjoint reports whether the parts are known to have no node in common.
func (p plan) disjoint() bool { return p.apart || !p.window }

// onlyNode returns the name of the node that has all the shares' readings, if one has.
func (p plan) onlyNode(shares []*Metric) (name string, ok bool) {
	name, _ = shares[0].onlyNode()
	return name, !p.disjoint() && !slices.ContainsFunc(shares, func(s *Metric) bool {
		only, ok := s.onlyNode()
		return !ok || only != name
	})
}

// ranked returns the metric's ranking, or if it has none, one that names no node.
func (m *Metric) ranked() *ranking {
	if m.ranking == nil {
		return &ranking{rest: m.ceiling()}
	}
	return m.ranking
}

// sumRankings returns the ranking of the sum of some shares.
func (p plan) sumRankings(shares []*Metric) *ranking {
	if p.fleet && p.disjoint() || !slices.ContainsFunc(shares, func(s *Metric) bool { return s.ranking != nil }) {
		return nil
	}
	parts, readings := make([]*ranking, len(shares)), uint64(0)
	for i, s := range shares {
		parts[i], readings = s.ranked(), readings+s.weight.lo
	}
	kind, onlyRead := shares[0].Kind, p.window && !p.period
	if p.disjoint() {
		return acrossNodes(parts).trimmed(kind, onlyRead)
	}
	return acrossEpochs(parts, readings).trimmed(kind, onlyRead)
}

// acrossNodes adds rankings that have no node in common.
func acrossNodes(parts []*ranking) *ranking {
	sum := new(ranking)
	for _, r := range parts {
		sum.nodes, sum.rest = append(sum.nodes, r.nodes...), sum.rest.or(r.rest, coarse)
	}
	return sum
}

// acrossEpochs adds rankings of which any may have readings of any node. They are of so many readings in all.
func acrossEpochs(parts []*ranking, readings uint64) *ranking {
	type mentions struct {
		figures []*Figures
		// lost is over the parts that name the node, and spared what it could have lost in them had they not.
		lost, spared uint64
		last         *ranking
	}
	nodes, rests := map[string]*mentions{}, make([]ceiling, len(parts))
	for i, r := range parts {
		rests[i] = r.rest
		for j := range r.nodes {
			n := &r.nodes[j]
			of := cmp.Or(nodes[n.name], new(mentions))
			if of.last != r {
				of.spared += r.rest.all
			}
			of.figures, of.lost, of.last, nodes[n.name] = append(of.figures, &n.Figures), of.lost+n.lost, r, of
		}
	}
	sum := &ranking{rest: sumCeilings(fine, rests...)}
	for name, of := range nodes {
		known := sumFigures(of.figures, false)
		lost := min(sum.rest.all-of.spared+of.lost, sum.rest.all, readings-known.weight.lo) // A faulty peer may name a node twice.
		sum.nodes = append(sum.nodes, rankedNode{name, known, lost})
	}
	return sum
}

// trimmed returns the ranking with only the TopNodes nodes with the highest p99, or of a gauge the highest reading, then those
// with the highest medians, and those with the most readings. The last have been named most often, if the sum is over time.
func (r *ranking) trimmed(kind Kind, onlyRead bool) *ranking {
	type candidate struct {
		*rankedNode
		top, median Height
		kept        bool
	}
	top, factor := 0.99, 1
	if kind == Gauge {
		top = 1
	}
	if onlyRead {
		factor = readerFactor
	}
	all := make([]candidate, len(r.nodes))
	for i := range r.nodes {
		all[i] = candidate{rankedNode: &r.nodes[i], top: r.nodes[i].Height(top), median: r.nodes[i].Height(0.5)}
	}
	keep := func(n int, compare func(a, b *candidate) int) {
		slices.SortFunc(all, func(a, b candidate) int {
			return cmp.Or(compare(&b, &a), b.top.Compare(a.top), strings.Compare(a.name, b.name))
		})
		for i := range min(n*factor, len(all)) {
			all[i].kept = true
		}
	}
	keep(furtherNodes, func(a, b *candidate) int { return a.weight.compare(b.weight) })
	keep(furtherNodes, func(a, b *candidate) int { return a.median.Compare(b.median) })
	keep(TopNodes, func(_, _ *candidate) int { return 0 })

	few := &ranking{make([]rankedNode, 0, TopNodes), r.rest}
	for _, c := range all {
		switch n := *c.rankedNode; {
		case !c.kept:
			few.rest = few.rest.orBoth(n.ceiling(), r.rest.capped(n.lost), coarse)
		case onlyRead:
			n.prune(clusterBudget, MaxNodes)
			few.nodes = append(few.nodes, n)
		default:
			few.nodes = append(few.nodes, rankedNode{n.name, n.outline(), n.lost})
		}
	}
	return few
}

// SelectNodes is Select with a group for each node that the regions name. They are the shares of the metric, by the regions'
// names, and a group's labels are NodeLabel and RegionLabel. There is no Other, and the ask has no By or Match.
func (m *Metric) SelectNodes(ask Ask, regions map[string]*Metric) Selection {
	s, groups := m.Select(ask), nodeGroups{}
	var all []contender
	for region, share := range regions {
		r := share.ranked()
		if s.Tail != nil {
			s.Unlisted = max(s.Unlisted, r.rest.above(s.Tail.above))
		}
		for _, n := range r.nodes {
			labels := Labels{pairOf(NodeLabel, n.name) + pairOf(RegionLabel, region)}
			groups[labels] = Group{
				Labels: labels, Figures: n.Figures, metric: &share.Figures, missing: uint128{lo: n.lost},
				missingAbove: func(v float64) uint128 { return uint128{lo: min(n.lost, r.rest.above(v))} },
			}
			all = append(all, contender{labels: labels, known: []*Series{{Figures: n.Figures}}, atWorst: true})
		}
	}
	s.list(all, groups, m.Kind, ask)
	return s
}

type nodeGroups map[Labels]Group

func (all nodeGroups) groupOf(c *contender) Group { return all[c.labels] }

func (all nodeGroups) missing(node Labels, above float64) uint128 {
	return all[node].missingAbove(above)
}
