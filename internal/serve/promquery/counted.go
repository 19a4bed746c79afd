package promquery

// A query knows the totals that were written in any of the time that it reads, and gives each a value at every step.
// Its zeros are true, but a count of them would depend on the length of the graph. So a selector that is only counted
// has a series just at the steps at which an instant query finds it.

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// isCounted reports whether a query goes only by whether a selector has samples.
func isCounted(path []parser.Node) bool {
	for _, node := range slices.Backward(path) {
		switch n := node.(type) {
		case *parser.BinaryExpr:
			return false
		case *parser.AggregateExpr:
			if n.Op == parser.COUNT || n.Op == parser.GROUP {
				return true
			}
		case *parser.Call:
			if slices.Contains([]string{"count_over_time", "present_over_time", "absent", "absent_over_time"}, n.Func.Name) {
				return true
			}
		}
	}
	return false
}

// frameRange is the frames from one up to another.
type frameRange struct{ from, to int }

// placeSought gives each point the frames in which a series must have been written to have a sample there.
func (s *selection) placeSought(g *grid) {
	back := s.epochsIn(lookback)
	if s.byGrowth {
		back += s.rangeTo(0).epochs()
	}
	for _, p := range g.points {
		last, _ := s.shown(p.t)
		first := s.MinuteOf(last + 1 - back) // A minute may be one frame.
		from, to := touching(g.frames, span{s.minutes(first, first+1).first, last})
		g.sought = append(g.sought, frameRange{from, to})
	}
}

// countWritten returns how many of the frames before each have the column's series, or nil if that does not matter.
func (c *column) countWritten() []int {
	if c.sought == nil || c.place == none {
		return nil
	}
	return c.countFrames(func(f *share) bool { return !math.IsNaN(f.value(c.place)) })
}

// countFrames returns how many of the frames before each pass a test.
func (g *grid) countFrames(pass func(*share) bool) []int {
	counts := make([]int, len(g.frames)+1)
	for i, f := range g.frames {
		if counts[i+1] = counts[i]; pass(f) {
			counts[i+1]++
		}
	}
	return counts
}

func (c *cursor) isUnwritten() bool {
	return c.written != nil && c.written[c.sought[c.index].from] >= c.written[c.sought[c.index].to]
}
