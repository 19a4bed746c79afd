package alert

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/serve/alert/state"
	"peerstat/internal/serve/promquery"
)

const (
	// maxSeries is the most that one rule may give: more than a fleet has regions.
	maxSeries = 5000
	// maxText is the most characters of a label or an annotation.
	maxText = 2000
	// ruleLimit bounds one rule, with the recording rules that it reads and its templates.
	ruleLimit = 30 * time.Second

	templateVariables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
)

var errSameLabels = errors.New("two of its series have the same labels once the rule's own are applied")

// evaluation is that of one alerting rule in one epoch. It is also the storage of the series that rules make.
type evaluation struct {
	engine Engine
	calendar
	config *Config
	alerts *state.State
	// notes are those of the rule's queries.
	notes annotations.Annotations
}

func newEvaluation(s *sender) *evaluation {
	e := &evaluation{calendar: s.calendar, config: s.config, alerts: s.alerts}
	e.engine = s.Engine(e)
	return e
}

// outcomeOf evaluates a rule, given whether the newest answer is converged.
func (e *evaluation) outcomeOf(ctx context.Context, r *rule, converged bool) (o state.Outcome, err error) {
	defer promquery.Contain(&err)
	ctx, cancel := context.WithTimeout(ctx, ruleLimit)
	defer cancel()
	now := e.close(e.alerts.Epoch)
	if totals := (promquery.Totals{From: now.Add(-r.reach.back)}); r.reach.recorded {
		if r.reach.subtracts {
			totals.Until = now
		}
		ctx = promquery.WithTotals(ctx, totals)
	}
	samples, err := e.instant(ctx, r.Expr, now.Add(-r.Offset))
	if err := errors.Join(err, r.checkLimit(len(samples))); err != nil {
		return o, err
	}
	o = state.Outcome{
		For: e.epochs(time.Duration(r.For)), KeepFiringFor: e.epochs(time.Duration(r.KeepFiringFor)), Every: e.every(r), Reach: e.epochs(r.reach.back),
		Blind:  promquery.Unfetched(e.notes) || r.reach.needsConverged() && !converged,
		Short:  promquery.Short(e.notes) || r.reach.needsConverged() && promquery.Partial(e.notes),
		Patchy: promquery.Patchy(e.notes),
	}
	writers := promquery.WritersIn(e.notes)
	o.Writers, o.OwnGroup, o.AllGroups = r.writersBy(writers.Of), r.writersBy(writers.OfGroup), r.writersBy(writers.OfGroups)
	if o.Holds, err = e.alertsOf(ctx, r, samples, now.Add(-r.Offset)); err != nil {
		return o, err
	}
	quiet, err := e.heldByQuietCounters(ctx, r, o.Holds, now.Add(-r.Offset))
	o.Holds = append(o.Holds, quiet...)
	return o, err
}

// writersBy returns what counts the writers of each of a rule's alerts. The labels that the rule sets say nothing of those.
func (r *rule) writersBy(count func(valueOf func(string) string) (int, int, int)) func(map[string]string) state.Writers {
	return func(alert map[string]string) (w state.Writers) {
		w.Metrics, w.Newest, w.Most = count(func(label string) string {
			if _, isSet := r.Labels[label]; isSet {
				return ""
			}
			return alert[label]
		})
		return w
	}
}

// every returns how many epochs lie between a rule's evaluations.
func (c calendar) every(r *rule) int64 { return max(c.epochs(r.Interval), 1) }

// alertsOf returns the labels and annotations of each series for which a rule holds.
func (e *evaluation) alertsOf(ctx context.Context, r *rule, samples promql.Vector, at time.Time) ([]*state.Alert, error) {
	alerts, keys := make([]*state.Alert, len(samples)), map[state.Key]bool{}
	for i, sample := range samples {
		// A series' labels are only ever a template's data, and never a template.
		data := template.AlertTemplateData(sample.Metric.Map(), nil, "", sample)
		expand := func(text string) string {
			if !strings.Contains(text, "{{") {
				return text
			}
			text, err := template.NewTemplateExpander(ctx, templateVariables+text, r.Alert, data, model.Time(at.UnixMilli()), e.instant, &url.URL{}, nil).Expand()
			if err != nil {
				text = fmt.Sprintf("<error expanding template: %v>", err) // An alert with a flawed text is better than none.
			}
			return fmt.Sprintf("%.*s", maxText, strings.ToValidUTF8(text, "\uFFFD"))
		}
		all := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel)
		for name, text := range r.Labels {
			all.Set(name, expand(text))
		}
		alerts[i] = &state.Alert{Labels: all.Set(model.AlertNameLabel, r.Alert).Labels().Map(), Annotations: map[string]string{}}
		for name, text := range r.Annotations {
			alerts[i].Annotations[name] = expand(text)
		}
		keys[alerts[i].Key()] = true
	}
	if len(keys) < len(alerts) {
		return nil, errSameLabels
	}
	return alerts, ctx.Err()
}

func (r *rule) checkLimit(series int) error {
	if series > r.Limit {
		return fmt.Errorf("it gives %d series, and the limit is %d", series, r.Limit)
	}
	return nil
}

func (e *evaluation) instant(ctx context.Context, expr string, at time.Time) (promql.Vector, error) {
	samples, warnings, err := e.engine.Instant(ctx, expr, at)
	e.notes.Merge(warnings)
	return samples, err
}
