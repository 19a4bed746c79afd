package check

import (
	"maps"
	"slices"

	"peerstat/lab/scenario"
)

// DistinctBound is the rule for sets.
const DistinctBound Rule = "a distinct count is within its stated bounds"

// maxDistinctSpan is the most that a set's bounds may be apart, as a share of its estimate: 4.1% of the truth each way.
const maxDistinctSpan = 0.0822

// Distinct is an answer's figures for scenario.ClientSet. Written counts members with their repeats.
type Distinct struct{ Written, Value, Low, High int }

// clients is the members of some writes.
type clients struct {
	written int
	seen    set
}

func (c *clients) add(s *scenario.Scenario, node int, key int64) {
	if c.seen == nil {
		c.seen = newSet(s.ClientPool())
	}
	for _, client := range s.ClientsOf(node, key) {
		c.seen.add(client)
		c.written++
	}
}

// clientsOf returns what some processes wrote in this epoch.
func (e *epochCheck) clientsOf(members set) (c clients) {
	for i := range members.all() {
		if e.s.Clients > 0 && e.confirmed(i) {
			c.add(e.s, e.rec.Processes[i].Node, e.epoch)
		}
	}
	return c
}

// checkDistinct tests figures that must have all the members of least, and may have those of most.
func (e *epochCheck) checkDistinct(what string, got Distinct, least, most clients) {
	if got.Written < least.written || got.Written > most.written {
		e.fail(ExactlyOnce, "%s has %d members, not %d to %d", what, got.Written, least.written, most.written)
	}
	if got.High < least.seen.size() || got.Low > most.seen.size() || got.Value < got.Low || got.Value > got.High ||
		float64(got.High-got.Low) > 2+maxDistinctSpan*float64(got.Value) {
		e.fail(DistinctBound, "%s has %+v, of %d to %d different members", what, got, least.seen.size(), most.seen.size())
	}
}

// checkClients tests a view's set, for the fleet and for each region.
func (e *epochCheck) checkClients(process int, v *View, members set) {
	want := e.clientsOf(members)
	e.checkDistinct(e.name(process), v.Sums[scenario.ClientSet].Clients, want, want)
	for _, region := range slices.Sorted(maps.Keys(v.Regions)) {
		want := e.clientsOf(e.inRegion(members, region))
		e.checkDistinct(e.name(process)+" in "+region, v.Regions[region][scenario.ClientSet].Clients, want, want)
	}
}
