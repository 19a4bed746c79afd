package promquery

// An epoch's figures come some seconds after its close. Until then the epoch before stands in for it, so that a query of the present has a result.
// In a graph that epoch would show twice.

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// notePending is told how far a selector looks.
func (q *querier) notePending(end int64, at place) {
	from, until := q.closeOf(q.newest+1), q.closeOf(q.newest+freshEpochs+1)
	if end < from || q.forRule {
		return
	}
	isGraph := q.statement.Interval > 0 && !at.pinned
	if shift := q.statement.End.UnixMilli() - end; isGraph {
		q.pending = append(q.pending, [2]int64{from + shift, until + shift})
	}
	if end < until && !isGraph || end >= until && at.inSubquery {
		q.notes.add(awaited, span{q.newest + 1, min(q.ended(end), q.newest+freshEpochs)})
	}
}

// endWithNewest moves a selector's range back, or the subquery that it is in, while its last epochs have no figures. It would lack
// their samples, so that an irate of two epochs had no result, and a sum_over_time was short. A graph drops such points instead, unless an @ fixes them.
func (q *querier) endWithNewest(n *parser.VectorSelector, path []parser.Node, at place) {
	var moved *time.Duration // the offset of the innermost @, or else the outermost that there is
	end := q.statement.End.UnixMilli()
	enter := func(pin *int64, offset *time.Duration) {
		if end = *cmp.Or(pin, &end) - offset.Milliseconds(); pin != nil || moved == nil {
			moved = offset
		}
	}
	for _, outer := range path {
		if sub, is := outer.(*parser.SubqueryExpr); is {
			enter(sub.Timestamp, &sub.OriginalOffset)
		}
	}
	enter(n.Timestamp, &n.OriginalOffset)
	call, matrix := callerOf(path)
	standsIn := moved == &n.OriginalOffset && (call == nil || matrix == nil || at.growthOver > 0)
	if last := q.ended(end); q.isPending(last) && !standsIn && !q.forRule && (q.statement.Interval == 0 || at.pinned) {
		*moved += time.Duration(last-q.newest) * q.Length
		q.notes.add(awaited, span{q.newest + 1, last})
	}
}

// isPending reports whether an epoch has no figures yet, and the newest may stand in for it.
func (c calendar) isPending(epoch int64) bool {
	return c.newest < epoch && epoch <= c.newest+freshEpochs
}

// noteUnfinished notes the epochs after the newest that a selection looks at, up to a time, and that nothing stands in for.
func (s *selection) noteUnfinished(end int64, at place) {
	if last := s.ended(end); !s.forRule && !s.isPending(last) && (s.width > 0 || at.inSubquery || s.safe != nil) {
		s.notes.add(unfinished, span{s.newest + 1, last})
	}
}

// withoutPending drops those points of a graph for which some selector's epoch has no figures yet.
func (q *querier) withoutPending(graph promql.Matrix) promql.Matrix {
	for i := range graph {
		graph[i].Floats = slices.DeleteFunc(graph[i].Floats, func(p promql.FPoint) bool {
			return slices.ContainsFunc(q.pending, func(in [2]int64) bool { return in[0] <= p.T && p.T < in[1] })
		})
	}
	return slices.DeleteFunc(graph, func(s promql.Series) bool { return len(s.Floats) == 0 })
}
