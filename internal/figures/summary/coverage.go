package summary

import "cmp"

// OutOf returns the window with no metric's coverage above its fewest whole reporters over so many nodes.
func (w *Window) OutOf(nodes int) *Window {
	lowered := &Window{Census: w.Census, slices: w.slices, lowest: map[Key]Coverage{}}
	for _, s := range w.slices {
		for _, m := range cmp.Or(s, new(Summary)).Metrics {
			lowered.lowest[m.Key] = w.lowest[m.Key].Lower(Coverage{m.whole, max(nodes, m.whole, 1)})
		}
	}
	return lowered
}
