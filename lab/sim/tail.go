package sim

import (
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/check"
)

func tailOf(all *summary.Group) *summary.Tail { return all.Tail(0.99) }

func statedTail(s summary.Selection) *check.Tail {
	if s.Tail == nil {
		return nil
	}
	return &check.Tail{From: s.Tail.From, UnlistedAtMost: s.Tail.AtMost(s.Unlisted)}
}

func spreadGroup(key string, g *summary.Group, tail *summary.Tail) check.Group {
	out := check.Group{Key: key, Amount: g.Count(), AtMost: g.CountAtMost(), Spread: new(gaugeOf(g))}
	if tail != nil {
		share := tail.ShareOf(g)
		out.TailLow, out.TailHigh = share.Low, share.High
	}
	return out
}

// nodesOf returns one metric of a result with regions by node, or nil if it has no quantiles or no readings.
func nodesOf(r node.Result, name string) *check.Nodes {
	m, _ := r.Figures.Metric(summary.Gauge, name)
	if m == nil {
		m, _ = r.Figures.Metric(summary.Distribution, name)
	}
	if m == nil || m.Count() == 0 {
		return nil
	}
	shares := map[string]*summary.Metric{}
	for _, region := range r.Regions {
		if share, _ := region.Figures.Metric(m.Kind, name); share != nil {
			shares[region.Name] = share
		}
	}
	s := m.SelectNodes(summary.Ask{Tail: tailOf}, shares)
	nodes := &check.Nodes{Tail: *statedTail(s)}
	for _, g := range s.Groups {
		nodes.Groups = append(nodes.Groups, spreadGroup(check.NodeKey(g.Labels.Get(summary.RegionLabel), g.Labels.Get(summary.NodeLabel)), &g, s.Tail))
	}
	return nodes
}
