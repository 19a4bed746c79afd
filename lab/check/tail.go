package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"peerstat/lab/scenario"
)

// Tails is the rule for who makes up a metric's highest readings.
const Tails Rule = "shares of the tail, and the nodes named, are within their bounds"

// Tail is what a metric's groups say of its readings from some value up.
type Tail struct {
	From float64
	// UnlistedAtMost is the largest share of them that a group which is not listed may have.
	UnlistedAtMost float64
}

// Nodes is a metric by node. The key of a group is NodeKey.
type Nodes struct {
	Tail
	Groups []Group
}

// NodeKey names a node among Nodes.
func NodeKey(region, name string) string { return region + "/" + name }

// topNodes is how many of each region's highest nodes one epoch names.
const topNodes = 5

// keyed is a reading of some group.
type keyed struct {
	key   string
	value float64
}

func groupsOf(all []keyed) map[string]*sample {
	slices.SortFunc(all, func(a, b keyed) int { return cmp.Compare(a.value, b.value) })
	groups := map[string]*sample{}
	for _, r := range all {
		if groups[r.key] == nil {
			groups[r.key] = new(sample)
		}
		groups[r.key].add(r.value)
	}
	return groups
}

func (e *epochCheck) nodeKey(process int) string {
	node := e.rec.Processes[process].Node
	return NodeKey(e.s.RegionName(node), e.s.Nodes[node].Name)
}

// checkTail tests the listed groups' shares of a tail, and the bound on all others', against every group's readings.
func (e *epochCheck) checkTail(name string, tail Tail, listed []Group, truth map[string]*sample) {
	inTail, all := map[string]float64{}, 0.0
	for key, g := range truth {
		inTail[key] = float64(len(g.sorted) - sort.SearchFloat64s(g.sorted, tail.From))
		all += inTail[key]
	}
	for _, g := range listed {
		if share := inTail[g.Key] / all; !(g.TailLow <= share && share <= g.TailHigh) {
			e.fail(Tails, "%.60s{%s} has %v of the tail, not %v to %v", name, g.Key, share, g.TailLow, g.TailHigh)
		}
		delete(inTail, g.Key)
	}
	for _, key := range slices.Sorted(maps.Keys(inTail)) {
		if share := inTail[key] / all; !(share <= tail.UnlistedAtMost) {
			e.fail(Tails, "%.60s{%s} has %v of the tail, and is not listed as all over %v should be", name, key, share, tail.UnlistedAtMost)
		}
	}
}

// checkNodes tests a metric's nodes against exactly the readings that the metric has.
func (e *epochCheck) checkNodes(name string, got *Nodes, truth map[string]*sample) {
	ranks := e.report.Ranks // They are to say how close the fleet's quantiles are, and a node's are coarser.
	defer func() { e.report.Ranks = ranks }()
	e.checkTail(name, got.Tail, got.Groups, truth)
	for _, g := range got.Groups {
		want, what := cmp.Or(truth[g.Key], new(sample)), name+"{"+g.Key+"}"
		if n := uint64(len(want.sorted)); n < g.Amount || n > g.AtMost {
			e.fail(Tails, "%s has %d readings, not %d to %d", what, n, g.Amount, g.AtMost)
			continue
		}
		if g.Amount == g.AtMost && !(math.Abs(g.Spread.Sum-want.total()) <= rounding*want.size && g.Spread.Max == slices.Max(want.sorted)) {
			e.fail(Tails, "%s has the sum %v and the maximum %v, not %v and %v", what, g.Spread.Sum, g.Spread.Max, want.total(), slices.Max(want.sorted))
		}
		e.checkBounded(what, g.Spread.Quantiles, *want)
	}
}

// checkNodesOfEpoch also demands that a node is left out only if topNodes of its region are listed that are as high.
func (e *epochCheck) checkNodesOfEpoch(name string, got *Nodes, members set) {
	truth, from, to := groupsOf(e.readingsOf(name, e.epoch, members)), 0.989, 0.991
	if slices.Contains(e.s.Gauges, name) {
		from, to = 1, 1
	}
	e.checkNodes(name, got, truth)
	for _, key := range slices.Sorted(maps.Keys(truth)) {
		region, _, _ := strings.Cut(key, "/")
		least, _ := truth[key].bounds(from)
		higher := 0
		for _, g := range got.Groups {
			if g.Key == key {
				higher = topNodes
			} else if truth[g.Key] != nil && strings.HasPrefix(g.Key, region+"/") {
				if _, most := truth[g.Key].bounds(to); most >= least {
					higher++
				}
			}
		}
		if higher < topNodes {
			e.fail(Tails, "%.60s does not name %s, and names only %d of its region that are as high", name, key, higher)
		}
	}
}

// checkNodesOfWindow tests the nodes of a window that is the sum of some views, which end with this epoch.
func (e *epochCheck) checkNodesOfWindow(name string, got *Nodes, epochs []*View) {
	var all []keyed
	for i, v := range epochs {
		epoch := e.epoch - int64(len(epochs)-1-i)
		if sum, given := v.Sums[name]; given {
			members := e.coversOf[epoch][sum.Cover]
			if members == nil {
				return // That epoch has failed, or was not checked.
			}
			all = append(all, e.readingsOf(name, epoch, members)...)
		}
	}
	e.checkNodes(name, got, groupsOf(all))
}

// readingsOf returns what some processes wrote to a gauge or a distribution in an epoch, by node.
func (e *epochCheck) readingsOf(name string, epoch int64, members set) (all []keyed) {
	gauge, distribution := slices.Index(e.s.Gauges, name), slices.Index(e.s.Distributions, name)
	for i := range members.all() {
		var values []float64
		switch p := e.rec.Processes[i]; {
		case !slices.Contains(p.Writes, Write{For: epoch, Epoch: epoch, Counted: true}):
		case gauge >= 0:
			if v, ok := e.s.Gauge(p.Node, epoch, gauge); ok {
				values = append(values, v)
			}
		case distribution >= 0:
			values = e.s.Observations(p.Node, epoch, distribution)
		default:
			values = observationsOf(e.s.Labelled, name, e.s.Samples(p.Node, epoch))
		}
		key := e.nodeKey(i)
		for _, v := range values {
			all = append(all, keyed{key, v})
		}
	}
	return all
}

func observationsOf(c *scenario.Catalogue, name string, samples []scenario.Sample) (values []float64) {
	for _, s := range samples {
		if c.Metrics[c.Series[s.Series].Metric].Name == name {
			values = append(values, s.Observations...)
		}
	}
	return values
}

// talliesByNode returns the values of the writes that were confirmed for some epochs.
func (e *epochCheck) talliesByNode(first, last int64) map[string]*sample {
	var all []keyed
	for i, p := range e.rec.Processes {
		key := e.nodeKey(i)
		for _, t := range p.Tallies {
			if first <= t.Epoch && t.Epoch <= last {
				all = append(all, keyed{key, t.Value})
			}
		}
	}
	return groupsOf(all)
}
