package render

import (
	"peerstat/api"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
)

// scope says whose metrics are rendered: the whole answer's, unless they are one of its regions' part or the node's own.
type scope struct {
	// regions add up to them. There are none if the breakdown was not read.
	regions   []node.RegionFigures
	part, own bool
}

// choose returns what the query selects of a metric, and which of its labels the metric lacks.
func (b *builder) choose(m *summary.Metric, within scope) (chosen summary.Selection, absent []string) {
	ask := summary.Ask{Top: b.Top, Sort: b.Sort, SortByTail: b.SortByTail}
	switch {
	case len(b.By) == 0 && !b.ByRegion:
	case within.part:
		ask.Tail = func(*summary.Group) *summary.Tail { return b.tails[m.Key] }
	default:
		ask.Tail = func(all *summary.Group) *summary.Tail { return all.Tail(b.TailQuantile()) }
	}
	if b.ByNode && within.regions != nil && namesNodes(m) {
		chosen = m.SelectNodes(ask, sharesOf(m.Key, within.regions))
	} else {
		ask.By, ask.Match = b.By, b.Match
		chosen, absent = m.Select(ask), b.doubts.absentLabels(m, b.named)
	}
	if chosen.Tail != nil && !within.own {
		b.tails[m.Key] = chosen.Tail
	}
	return chosen, absent
}

func (b *builder) tail(chosen summary.Selection) *api.Tail {
	if chosen.Tail == nil {
		return nil
	}
	tail := &api.Tail{Q: b.TailQuantile(), From: finite(chosen.Tail.From)}
	if len(b.By) > 0 {
		tail.UnlistedAtMost = new(chosen.Tail.AtMost(chosen.Unlisted))
	}
	return tail
}

func tailShare(tail *summary.Tail, g *summary.Group) *api.TailShare {
	if tail == nil {
		return nil
	}
	share := tail.ShareOf(g)
	return &api.TailShare{Share: share.Value, Low: share.Low, High: share.High}
}
