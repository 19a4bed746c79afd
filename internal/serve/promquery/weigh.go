package promquery

// This file bounds the steps, labels and series that a query makes of its own, which the engine's limit on samples does not see.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"peerstat/internal/figures/query"
)

// numberBytes is room for a number as a label's value.
const numberBytes = 32

// labelling is the most that a part of a query does to the labels of one series.
type labelling struct {
	// longest is the bytes of one value, and added those of all the names and values that it makes.
	longest, added int
}

// labellingOf is given the longest value that a selector has.
func labellingOf(node parser.Node, longest int) labelling {
	l := labelling{longest: longest}
	for child := range parser.ChildrenIter(node) {
		inner := labellingOf(child, longest)
		l = labelling{max(l.longest, inner.longest), l.added + inner.added}
	}
	var name parser.Expr
	var value int
	switch n := node.(type) {
	case *parser.Call:
		switch n.Func.Name {
		case "label_join":
			name, value = n.Args[1], copiesBy(n)*l.longest+(copiesBy(n)-1)*len(literal(n.Args[2]))
		case "label_replace":
			text := literal(n.Args[2])
			name, value = n.Args[1], strings.Count(text, "$")*l.longest+len(text)
		}
	case *parser.AggregateExpr:
		if n.Op == parser.COUNT_VALUES {
			name, value = n.Param, numberBytes
		}
	}
	return labelling{max(l.longest, value), l.added + len(literal(name)) + value}
}

// stepsAt returns at how many times the engine evaluates what is inside a path.
func stepsAt(path []parser.Node, statement *parser.EvalStmt, epoch time.Duration) int64 {
	reach, step := statement.End.Sub(statement.Start).Milliseconds(), statement.Interval
	for _, outer := range path {
		if sub, ok := outer.(*parser.SubqueryExpr); ok {
			reach, step = reach+sub.Range.Milliseconds(), cmp.Or(sub.Step, epoch)
		}
	}
	return max(reach/max(step.Milliseconds(), 1), 1)
}

// weigh accounts for the steps of subqueries, and for what the query may make of the series that have been read so far.
func (q *querier) weigh() error {
	series, longest := 0.0, 0
	for _, s := range q.selections {
		series += float64(len(s.sampled))
		for _, one := range s.sampled {
			one.Labels().Range(func(l labels.Label) { longest = max(longest, len(l.Value)) })
		}
	}
	var counted float64 // the steps at which count_values may make a new series of each
	q.steps = 0
	parser.Inspect(q.statement.Expr, func(node parser.Node, path []parser.Node) error {
		if n, ok := node.(*parser.AggregateExpr); ok && n.Op == parser.COUNT_VALUES {
			counted = max(counted, float64(stepsAt(path, q.statement, q.Length)))
		} else if sub, ok := node.(*parser.SubqueryExpr); ok {
			q.steps += stepsAt(append(slices.Clip(path), sub), q.statement, q.Length)
		} else if makesSeries(node) {
			series++
		}
		return nil
	})
	if q.steps > maxSamples {
		return fmt.Errorf("%w: its subqueries have over %d steps", query.ErrTooLarge, maxSamples)
	}
	// The engine gives each new series room for every step.
	if series *= max(counted, 1); series*counted > maxSamples {
		return fmt.Errorf("%w: count_values may make a series of each sample, so give it fewer series or steps", query.ErrTooLarge)
	}
	made := series * float64(labellingOf(q.statement.Expr, longest).added)
	if made > maxBytes {
		return fmt.Errorf("%w: the labels that it makes may take over %d MiB", query.ErrTooLarge, maxBytes>>20)
	}
	q.made = int(made + series*counted*sampleBytes)
	return nil
}

// makesSeries reports whether a node may give a series that no selector has, as vector(1) and hour() do.
func makesSeries(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && (len(call.Args) == 0 && call.Type() == parser.ValueTypeVector || call.Func.Name == "vector" || strings.HasPrefix(call.Func.Name, "absent"))
}
