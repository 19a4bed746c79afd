package cli

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
)

// tailRows is how many regions, nodes or values of a label --tail shows without --top.
const tailRows = 5

// explainsTail reports whether --tail is to choose the breakdowns.
func (o *answerOptions) explainsTail() bool { return o.tail != "" && len(o.by) == 0 }

// reach returns how far back the names of an answer's labels are looked for.
func (o *answerOptions) reach(a api.Answer) time.Duration {
	if !o.shown.IsCalendar() || a.Window == nil {
		return o.query.Window
	}
	return min(time.Duration((a.AgeSeconds+float64(a.Window.Epochs)*a.EpochSeconds)*float64(time.Second)), query.MaxWindow)
}

// explainTail follows an answer with the regions, the nodes and the labels' values that make up each of its metrics' tails.
// Each is a read of its own, which it returns.
func (o *answerOptions) explainTail(ctx context.Context, w io.Writer, agent *client.Client, a api.Answer) (parts []api.Answer, _ error) {
	catalog, err := agent.Names(ctx, o.reach(a))
	if err != nil {
		return nil, err
	}
	q := o.query
	q.After, q.Wait, q.Own, q.Sort, q.SortByTail, q.Tail = nil, 0, false, nil, true, o.tailFrom
	if q.End == "" && !o.shown.IsCalendar() {
		q.Epoch = &a.Epoch
	}
	for i, labels := range []map[string][]string{catalog.Gauges, catalog.Distributions, catalog.Histograms} {
		for _, name := range slices.Sorted(maps.Keys(spreadLayouts[i].of(a.Metrics))) {
			ways := []string{summary.RegionLabel}
			if len(o.shown.Match) == 0 && !slices.Contains(labels[name], summary.NodeLabel) {
				ways = append(ways, summary.NodeLabel)
			}
			for _, by := range append(ways, labels[name]...) {
				q.Metrics, q.By, q.Top = []string{name}, []string{by}, o.tailRows
				if by == summary.RegionLabel {
					q.Top = 0
				}
				part, err := agent.Answer(ctx, q)
				if err == nil {
					err = output(w, part, o.json, func(s *screen, part api.Answer) { showTail(s, part, spreadLayouts[i], name, by, o.tailRows) })
				}
				if err != nil {
					return nil, err
				}
				parts = append(parts, part)
			}
		}
	}
	return parts, nil
}

// showTail lists the first so many of an answer's regions or groups that have any of one metric's tail.
func showTail(s *screen, a api.Answer, l layout[api.Spread], name, by string, rows int) {
	s.gap()
	m := l.of(a.Metrics)[name]
	if m.Tail == nil {
		s.linef("No tail of %s by %s: %s", name, by, cmp.Or(a.Reason, "it has no readings"))
		return
	}
	groups := m.Groups
	for _, r := range a.Regions {
		share := l.of(r.Metrics)[name]
		share.Labels = map[string]string{by: r.Name}
		groups = append(groups, share)
	}
	s.linef("%s by %s: %s", name, by, tailWords(m, l.kind))
	if a.Status == api.Partial {
		s.linef("This table is %s", verdict(a))
	}
	if len(a.Regions) > 0 || a.Status == api.Partial {
		showShortfalls(s, a)
	}
	columns := columnsOf([]string{by}, m.Groups)
	s.row(slices.Concat(columns, l.heading(m))...)
	for _, g := range groups[:min(rows, len(groups))] {
		if g.TailShare != nil && g.TailShare.High > 0 {
			s.row(append(labelCells(g.Labels, columns), l.cells(g)...)...)
		}
	}
	showUnlisted(s, m)
}

// columnsOf returns the labels that tell some groups apart. Nodes that are no label's values come with their regions.
func columnsOf(by []string, groups []api.Spread) []string {
	if len(groups) > 0 && groups[0].Labels[summary.RegionLabel] != "" {
		return append(slices.Clip(by), summary.RegionLabel)
	}
	return by
}

func tailWords(m api.Spread, kind string) string {
	switch at := quantileName(m.Tail.Q); {
	case m.Tail.From == nil:
		return "the tail is every reading, since " + at + " is in the first bucket"
	case kind == "histogram":
		return "the tail is the readings above " + figure(*m.Tail.From) + ", from the bucket of " + at + " up"
	default:
		return "the tail is the readings from " + figure(*m.Tail.From) + " (" + at + ") up"
	}
}

func showUnlisted(s *screen, m api.Spread) {
	if most := m.Tail.UnlistedAtMost; most != nil && *most > 0 && *most < 1 {
		s.linef("No other has over %s of it.", percent(*most, math.Ceil, -1))
	} else if most != nil && *most == 1 {
		s.linef("One that is not listed may have any share of it.")
	}
}

// tailCell returns a group's share of the tail as a list of one cell, or of none if the answer has no tail.
func tailCell(m api.Spread) []string {
	switch {
	case m.TailShare != nil:
		return []string{shareCell(m.TailShare.Low, m.TailShare.High)}
	case m.Tail != nil:
		return []string{"100%"}
	}
	return nil
}
