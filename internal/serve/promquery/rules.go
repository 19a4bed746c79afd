package promquery

// This file has what the evaluation of rules must know of their queries.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/figures/query"
	"peerstat/internal/serve/prom"
)

// A Use is what one selector of a query reads.
type Use struct {
	// Back is how much further it looks than its ranges and offsets say.
	Back time.Duration
	// Converged and Partial are the figures that it takes only from answers of that status. A figure has the same text in both.
	Converged, Partial []string
	// Subtracted is set if it, or a sum of it, is one side of a subtraction.
	Subtracted bool
	// Counts is set if it reads totals.
	Counts bool
}

// UseOf describes a selector of a query that Parse has taken, given the nodes around it.
func UseOf(n *parser.VectorSelector, path []parser.Node) Use {
	chosen, _ := newSelector(n.LabelMatchers, naming{}) // Parse has made it too.
	use, of := Use{Subtracted: isSubtracted(path)}, " "+chosen.window.String()+" "+strings.Join(chosen.metrics(), " ")
	for _, s := range chosen.selections(nil) {
		if use.Back = max(use.Back, s.over()); s.isCounter() {
			use.Counts = true
			if _, matrix := callerOf(path); matrix == nil {
				use.Back = max(use.Back, lookback)
			}
			continue
		}
		for family := range s.known {
			if figure, is := strings.CutPrefix(family, "peerstat_fleet_"); is {
				use.Converged = append(use.Converged, figure+of)
			} else if figure, is := strings.CutPrefix(family, "peerstat_partial_"); is {
				use.Partial = append(use.Partial, figure+of)
			}
		}
	}
	return use
}

// Check returns why a query that Parse has taken is too large at any one time, even with no series.
func Check(expr parser.Expr) error {
	q := &querier{statement: &parser.EvalStmt{Expr: expr}}
	q.Length = time.Hour // Longer than any epoch, so a subquery with no step has at least so many.
	return q.weigh()
}

// IsTotal reports whether a name is that of one of the fleet's counters.
func IsTotal(name string) bool {
	return slices.ContainsFunc(prom.Families(), func(f prom.Family) bool { return f.Name == name && f.Section == prom.Growth })
}

// Totals makes several queries count their totals as the selectors of one do.
type Totals struct {
	// From is when they are 0.
	From time.Time
	// Until, if it is set, gives each selector the series that begin by then.
	Until time.Time
}

type totalsKey struct{}

// WithTotals returns a context for the queries that make up one expression.
func WithTotals(ctx context.Context, t Totals) context.Context {
	return context.WithValue(ctx, totalsKey{}, t)
}

// IsPassing reports whether a query failed only because the agent was busy, or figures were out of reach.
func IsPassing(err error) bool { return errors.Is(err, query.ErrBusy) || isUnavailable(err) }

// Unfetched reports whether a result lacks figures that exist and were out of reach.
func Unfetched(notes annotations.Annotations) bool { return has(notes, unfetched) }

// Partial reports whether a result rests on figures that are withheld from the names of converged ones.
func Partial(notes annotations.Annotations) bool { return has(notes, partial) }

// Short reports whether a live engine's result may lack readings in a way that the answers' counts of nodes do not show.
func Short(notes annotations.Annotations) bool {
	return has(notes, unfetched) || has(notes, folded) || has(notes, dropped) || has(notes, thin) || has(notes, interrupted)
}

// Patchy reports whether a hundredth of the fleet lost or doubts input to a live engine's result.
func Patchy(notes annotations.Annotations) bool { return has(notes, patchy) }

func has(notes annotations.Annotations, d doubt) bool {
	return slices.ContainsFunc(notes.AsErrors(), func(err error) bool { return errors.Is(err, d) })
}
