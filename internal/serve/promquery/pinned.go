package promquery

// Prometheus's engine turns each @ into an offset, and works that out anew inside a subquery unless the subquery's first step is
// that of what encloses it. If such a subquery has an @ or an offset of its own, whatever has an @ inside is then read at a wrong time.

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// checkPinned refuses a prepared query that the engine would evaluate so.
func checkPinned(statement *parser.EvalStmt, epoch time.Duration) (err error) {
	parser.Inspect(statement.Expr, func(node parser.Node, path []parser.Node) error {
		if isPinned(node) && isMisplaced(path, statement.Start.UnixMilli(), epoch) {
			err = badRequest("Prometheus's engine would read a wrong time for an @ inside a subquery: take out that @, or the subquery's own @ and offset")
		}
		return err
	})
	return err
}

func isPinned(node parser.Node) bool {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return n.Timestamp != nil
	case *parser.SubqueryExpr:
		return n.Timestamp != nil
	}
	return false
}

// isMisplaced follows the engine down a path, from the query's start.
func isMisplaced(path []parser.Node, start int64, epoch time.Duration) bool {
	return slices.ContainsFunc(path, func(outer parser.Node) bool {
		sub, is := outer.(*parser.SubqueryExpr)
		if !is {
			return false
		}
		around, end := start, *cmp.Or(sub.Timestamp, &start)-sub.OriginalOffset.Milliseconds()
		step := max(cmp.Or(sub.Step, epoch).Milliseconds(), 1)
		start = ((end-sub.Range.Milliseconds())/step + 1) * step
		return start == around && end != around
	})
}
