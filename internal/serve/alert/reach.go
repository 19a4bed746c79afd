package alert

// This file works out what each rule reads, also through the recording rules, and refuses those that can never be evaluated.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"peerstat/internal/serve/promquery"
)

// liveFor is how far back live answers go.
const liveFor = time.Hour

// reach is what a rule reads.
type reach struct {
	back time.Duration
	// converged and partial have the figures that it takes only from answers of that status.
	converged, partial map[string]bool
	// recorded is set if it reads a recorded series, and subtracts if one is a side of a subtraction.
	recorded, subtracts bool
	// pinned is set if its own expression has @ start() or @ end().
	pinned bool
	// counts is set if it reads totals.
	counts bool
	// blends is set if it takes the least or a middle one of several totals, and forgets if it then holds for a low one without naming it.
	blends, forgets bool
}

// needsConverged reports whether a partial answer hides any of its figures.
func (r *reach) needsConverged() bool {
	for figure := range r.converged {
		if !r.partial[figure] {
			return true
		}
	}
	return false
}

// survey gives a rule its reach, or returns why it can never be evaluated. Met has the rules that have been begun.
func (c *Config) survey(r *rule, met map[*rule]bool) error {
	switch {
	case r.reach != nil:
		return nil
	case met[r]:
		return fmt.Errorf("%s reads itself, which cannot work here: recorded series are computed when they are read", r.Record)
	case promquery.IsTotal(r.Record):
		return errors.New("it has the name of one of the fleet's totals")
	}
	met[r] = true
	expr, err := promquery.Parse(r.Expr)
	if err != nil {
		return err
	}
	if kind := expr.Type(); kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		return fmt.Errorf("it gives a %s, and not an instant vector or a scalar", parser.DocumentedType(kind))
	}
	all := &reach{converged: map[string]bool{}, partial: map[string]bool{}}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			err = all.pin(n.Timestamp, n.StartOrEnd)
		case *parser.VectorSelector:
			back, use := r.Offset+n.OriginalOffset+rangesIn(path), promquery.UseOf(n, path)
			all.addSelector(back, use)
			if use.Counts {
				all.addTotal(n, path, false)
			}
			for _, recorder := range c.recorders(n.LabelMatchers) {
				if err = c.survey(recorder, met); err != nil {
					return err
				}
				all.addRecorded(back, use, recorder.reach)
				if recorder.reach.counts {
					all.addTotal(n, path, recorder.reach.blends)
				}
			}
			err = all.pin(n.Timestamp, n.StartOrEnd)
		}
		return err
	})
	if r.reach = all; err == nil && all.back > liveFor {
		err = fmt.Errorf("it looks %s back, and rules read only the last hour. That includes any __window__, and 5m for a total with no range", model.Duration(all.back))
	}
	return cmp.Or(err, promquery.Check(expr))
}

func (r *reach) pin(fixed *int64, startOrEnd parser.ItemType) error {
	if r.pinned = r.pinned || startOrEnd != 0; fixed != nil {
		return errors.New("it names a fixed time with @, and rules read only the last hour")
	}
	return nil
}

func (r *reach) addSelector(back time.Duration, use promquery.Use) {
	r.back = max(r.back, back+use.Back)
	r.counts = r.counts || use.Counts
	for _, figure := range use.Converged {
		r.converged[figure] = true
	}
	for _, figure := range use.Partial {
		r.partial[figure] = true
	}
}

func (r *reach) addRecorded(back time.Duration, use promquery.Use, further *reach) {
	r.back, r.recorded, r.subtracts = max(r.back, back+further.back), true, r.subtracts || further.subtracts || use.Subtracted
	r.counts = r.counts || further.counts
	maps.Copy(r.converged, further.converged)
	maps.Copy(r.partial, further.partial)
}

func rangesIn(path []parser.Node) (sum time.Duration) {
	for _, node := range path {
		switch n := node.(type) {
		case *parser.MatrixSelector:
			sum += n.Range
		case *parser.SubqueryExpr:
			sum += n.Range + n.OriginalOffset
		}
	}
	return sum
}
