package promquery

// An epoch's figures come some seconds after its close. Until then the epoch before stands in for it, so that a query of the present has a result.
// In a graph that epoch would show twice.

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// notePending is told how far a selector looks.
func (q *querier) notePending(end int64, pinned bool) {
	from, until := q.closeOf(q.newest+1), q.closeOf(q.newest+freshEpochs+1)
	switch shift := q.statement.End.UnixMilli() - end; {
	case end < from || q.forRule:
	case q.statement.Interval > 0 && !pinned:
		q.pending = append(q.pending, [2]int64{from + shift, until + shift})
	case end < until:
		q.notes.add(awaited, span{q.newest + 1, q.ended(end)})
	}
}

// endWithNewest moves back the range of an instant query's function while its last epochs have no figures. It would lack
// their samples, so that an irate of two epochs had no result, and a sum_over_time was short.
func (q *querier) endWithNewest(n *parser.VectorSelector, at place) {
	if at.growthOver > 0 || at.pinned || at.inSubquery || q.forRule || q.statement.Interval > 0 {
		return
	}
	if last := q.ended(q.statement.End.Add(-at.offset).UnixMilli()); q.newest < last && last <= q.newest+freshEpochs {
		n.OriginalOffset += time.Duration(last-q.newest) * q.Length
		q.notes.add(awaited, span{q.newest + 1, last})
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
