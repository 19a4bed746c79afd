package judge

import (
	"encoding/json"
	"net/http"
	"slices"

	"peerstat/lab/audit/record"
)

// checkDeparted tests that every node which an answer no longer expects is called departed. Only
// clean stops and leaves lower the expected count in a run, and a node is replaced only by its own restart.
func (j *judge) checkDeparted(a *answer, expected []span) {
	b := &a.body
	fleet, leftIn := span{j.size, j.size}, make([]int, len(expected))
	for _, p := range j.processes {
		if j.hasLeft(p, b.Epoch) {
			fleet.least--
			leftIn[j.Region(p.node)]++
			if j.carried[p] && b.Counted*2 > b.Expected {
				fleet.most--
			}
		}
	}
	a.test(Departed, fleet.has(b.Expected+b.Departed), "expects %d and has %d departed, in a fleet of %v", b.Expected, b.Departed, fleet)
	found := 0
	for region, want := range expected {
		name := j.RegionName(j.First(region))
		if slices.Contains(b.DepartedRegions, name) {
			found++
			stillExpected := slices.ContainsFunc(slices.Concat(b.Missing, b.Short), func(r body) bool { return r.Name == name })
			a.test(Departed, want.least == 0 && !stillExpected, "says that %s has departed, which must expect %v", name, want)
		} else {
			a.test(Departed, want.most > 0 || leftIn[region] == j.Regions[region], "does not say that %s has departed", name)
		}
	}
	a.test(Departed, found == len(b.DepartedRegions), "has the departed regions %v", b.DepartedRegions)
}

// listing is a reply of /v1/missing.
type listing struct {
	Truncated bool
	Nodes     []struct{ Name, State string }
}

// checkListings tests that a node is listed as stopped only after a SIGTERM, and that a connected node lists all the departed, or says that it does not.
func (j *judge) checkListings(p *process) {
	test := j.testerOf(p)
	for _, e := range p.listings {
		var list listing
		if e.Code != http.StatusOK || json.Unmarshal([]byte(e.Text), &list) != nil {
			stopping := e.Code == http.StatusServiceUnavailable && e.At > p.signalled
			test(Listings, !j.owedFigures(p, j.EpochAt(e.Sent)-1) || e.Code == http.StatusTooManyRequests || stopping, e.At, "got HTTP %d: %.200s", e.Code, e.Text)
			continue
		}
		termed := map[string]bool{}
		for _, other := range j.processes {
			if other.termed && !other.left && other.signalled < e.At {
				termed[record.NodeName(other.node)] = true
			}
		}
		stopped := 0
		for _, n := range list.Nodes {
			if n.State == "stopped" {
				stopped++
				test(Listings, termed[n.Name], e.At, "lists %s as stopped, which got no SIGTERM, or twice", n.Name)
				delete(termed, n.Name)
			}
		}
		latest := j.EpochAt(e.Sent) - 1 // or the one before, if that had no answer yet
		if before, after := finalOf(p, latest-1), finalOf(p, latest); before != nil && after != nil && j.owedFigures(p, latest) {
			departed := min(before.body.Departed, after.body.Departed)
			test(Listings, stopped >= departed || list.Truncated, e.At, "lists %d nodes as stopped, of %d departed", stopped, departed)
		}
	}
}
