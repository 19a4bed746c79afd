package alert

// A counter that nobody writes loses its series in time, which is no evidence that its traffic is back. This file keeps the alerts on such counters.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"peerstat/internal/figures/query"
	"peerstat/internal/serve/alert/state"
	"peerstat/internal/serve/promquery"
)

// openAlerts are some of one rule's, by the signatures of their labels.
type openAlerts map[uint64]*state.Alert

func (o openAlerts) drop(alerts []*state.Alert) {
	for _, a := range alerts {
		delete(o, a.Key().Labels)
	}
}

func (o openAlerts) among(found []*state.Alert) []*state.Alert {
	return slices.DeleteFunc(found, func(a *state.Alert) bool { return o[a.Key().Labels] == nil })
}

// heldByQuietCounters returns the rule's open alerts that are not among those found, and for which it holds if their counters have not grown.
// Their labels mostly say which counters those are. Otherwise they are those that the rule had when the oldest began.
func (e *evaluation) heldByQuietCounters(ctx context.Context, r *rule, found []*state.Alert, at time.Time) ([]*state.Alert, error) {
	lapsing := openAlerts{}
	for key, a := range e.alerts.Open {
		if a.Rule == r.id && !a.Quiet {
			lapsing[key.Labels] = a
		}
	}
	if lapsing.drop(found); len(lapsing) == 0 || !r.reach.counts {
		return nil, nil
	}
	var named promquery.Quiet
	for _, a := range lapsing {
		named.Results = append(named.Results, labels.NewBuilder(labels.FromMap(a.Labels)).Del(model.AlertNameLabel).Del(slices.Collect(maps.Keys(r.Labels))...).Labels())
	}
	held, err := e.heldWith(ctx, r, named, lapsing, at)
	if lapsing.drop(held); len(lapsing) == 0 || err != nil {
		return held, err
	}
	earlier, err := e.sourcesAtStart(ctx, r, lapsing)
	if len(earlier) == 0 || err != nil {
		return held, err
	}
	more, err := e.heldWith(ctx, r, promquery.Quiet{Earlier: earlier}, lapsing, at)
	return append(held, more...), err
}

// sourcesAtStart returns what can still be had of the counters that a rule read when the oldest of some alerts began.
// That is at most an hour ago, since a counter that was retired must not keep for ever an alert which does not name it.
func (e *evaluation) sourcesAtStart(ctx context.Context, r *rule, alerts openAlerts) (promquery.Sources, error) {
	began := e.alerts.Epoch
	for _, a := range alerts {
		began = min(began, a.Active)
	}
	began = max(began, e.alerts.Epoch-e.epochs(liveFor-r.reach.back))
	notes, noted := e.notes, promquery.Sources{}
	e.notes = nil // The doubts of that time do not bear on this one.
	noting, cancel := context.WithTimeout(ctx, ruleLimit/3)
	defer cancel()
	_, err := e.instant(promquery.WithQuiet(noting, promquery.Quiet{Noted: noted}), r.Expr, e.close(began).Add(-r.Offset))
	if e.notes = notes; errors.Is(err, query.ErrBusy) {
		return nil, err
	}
	return noted, ctx.Err()
}

// heldWith returns those of some alerts for which a rule holds because some quiet series stand at 0.
func (e *evaluation) heldWith(ctx context.Context, r *rule, quiet promquery.Quiet, alerts openAlerts, at time.Time) ([]*state.Alert, error) {
	held, err := e.holdsWith(ctx, r, quiet, at)
	if held = alerts.among(held); len(held) == 0 || err != nil {
		return nil, err
	}
	// No comparison holds for NaN. A rule that still does asks only whether the series exist, and they do not.
	quiet.Unknown = true
	present, err := e.holdsWith(ctx, r, quiet, at)
	alerts = maps.Clone(alerts)
	alerts.drop(present)
	return alerts.among(held), err
}

func (e *evaluation) holdsWith(ctx context.Context, r *rule, quiet promquery.Quiet, at time.Time) ([]*state.Alert, error) {
	samples, err := e.instant(promquery.WithQuiet(ctx, quiet), r.Expr, at)
	if promquery.IsPassing(err) {
		return nil, err
	}
	// Any other error comes from the added series, which were then not those of the alerts.
	holds, _ := e.alertsOf(ctx, r, samples, at)
	return holds, ctx.Err()
}

// addTotal notes what a rule does with a selector of totals, given whether those are a blend of several already.
func (r *reach) addTotal(inner parser.Node, path []parser.Node, blends bool) {
	compared := false
	for _, outer := range slices.Backward(path) {
		switch n := outer.(type) {
		case *parser.AggregateExpr:
			keepsLabels := n.Op == parser.TOPK || n.Op == parser.BOTTOMK
			blends = blends || n.Op == parser.MIN || n.Op == parser.AVG || n.Op == parser.QUANTILE || compared && !keepsLabels
		case *parser.BinaryExpr:
			if !n.Op.IsComparisonOperator() || compared {
				break
			}
			isBelow, isAbove := n.Op == parser.LSS || n.Op == parser.LTE, n.Op == parser.GTR || n.Op == parser.GTE
			if compared = n.Op == parser.EQLC || isBelow && n.LHS == inner || isAbove && n.RHS == inner; !compared {
				return
			}
		}
		inner = outer
	}
	r.blends, r.forgets = r.blends || blends, r.forgets || blends && compared
}

// Warn logs each alerting rule whose alerts do not say which counter has gone quiet, since those cannot be kept for long.
func (c *Config) Warn(log *slog.Logger) {
	for _, r := range c.alerts {
		if r.reach.forgets {
			log.Warn("this rule's alert does not name the counter that is low, so it ends after an hour if that gets no writes. Keep the counter's labels, as in sum by (route) (rate(...)) < 5",
				"rules", r.path, "alert", r.Alert)
		}
	}
}
