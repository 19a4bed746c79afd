package prom

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

// fresh reports whether a has figures that may stand for the present. An older
// answer has been overtaken by a whole epoch that closed and got none.
func fresh(a api.Answer) bool {
	return a.Status != api.NotConverged && a.AgeSeconds <= 2*a.EpochSeconds
}

// coverage is the share of the expected nodes that every metric of a was collected from.
func coverage(a api.Answer) float64 { return float64(a.Covered()) / float64(max(a.Expected, 1)) }

// answerState adds the series that say what kind of answer there is.
func answerState(p *page, a api.Answer, regions []api.Region) {
	status := p.gauge("peerstat_answer_status", "1 for the status of the newest answer, 0 for the others. A stale answer is not_converged.")
	for _, s := range []api.AnswerStatus{api.Converged, api.Partial, api.NotConverged} {
		status.add(oneIf(a.Status == s), label("status", strings.ReplaceAll(string(s), " ", "_")))
	}
	p.gauge("peerstat_answer_age_seconds", "Time since the close of the newest epoch with an answer; +Inf if there is none in the last hour.").add(a.AgeSeconds)
	p.gauge("peerstat_answer_coverage_ratio", "The fewest nodes that any metric on this page was collected from, over expected nodes; 0 when not converged.").add(coverage(a))
	p.gauge("peerstat_answer_counted_nodes", "Nodes that the answer covers.").add(float64(a.Counted))
	p.gauge("peerstat_answer_expected_nodes", "Nodes that the network is believed to have.").add(float64(a.Expected))
	p.gauge("peerstat_answer_restarting_nodes", "Nodes that are in reach but sit the epoch out, having just started.").add(float64(a.Restarting))
	p.gauge("peerstat_answer_epoch_length_seconds", "The length of an epoch.").add(a.EpochSeconds)
	if a.Status == api.NotConverged {
		return
	}
	p.gauge("peerstat_answer_epoch", "The number of the epoch that this page describes.").add(float64(a.Epoch))
	p.gauge("peerstat_answer_departed_nodes", "Nodes that stopped cleanly in the last hour, are no longer expected, and have not been replaced.").add(float64(a.Departed - a.Replaced))
	p.gauge("peerstat_answer_replaced_nodes", "Nodes that stopped cleanly in the last hour, and whose places new nodes have taken.").add(float64(a.Replaced))
	departed := p.gauge("peerstat_answer_departed_region", "1 for each region that such stops have left with no node.")
	for _, name := range a.DepartedRegions {
		departed.add(1, label("region", name))
	}
	if a.Feeding != nil {
		p.gauge("peerstat_answer_feeding_nodes", "Counted nodes that had any reading.").add(float64(*a.Feeding))
	}
	if a.LabelledCounted > 0 {
		p.gauge("peerstat_answer_labelled_counted_nodes", "The fewest nodes that any labelled metric was collected from, where they are not the answer's.").add(float64(a.LabelledCounted))
	}
	p.gauge("peerstat_answer_incomplete_nodes", "Counted nodes that lost input without knowing of which metrics.").add(float64(a.Incomplete))
	p.gauge("peerstat_answer_unreached_seeds", "Seeds that keep the answer partial, because the fleet has never reached most of them.").add(float64(len(a.UnreachedSeeds)))
	p.gauge("peerstat_answer_doubted", "1 if the answer is partial because there is a sign of nodes that it cannot count.").add(oneIf(a.Doubt != ""))
	p.gauge("peerstat_answer_metrics_dropped", "1 if the nodes reported more metrics than a network carries.").add(oneIf(a.Dropped != nil))
	p.gauge("peerstat_answer_missing_regions", "Expected regions with no node counted.").add(float64(a.AllMissingRegions()))
	if a.Window != nil {
		p.gauge("peerstat_answer_window_epochs", "Epochs that the window spans.").add(float64(a.Window.Epochs))
		p.gauge("peerstat_answer_window_missing_epochs", "Epochs of the window that are not in its figures.").add(float64(a.Window.MissingEpochs))
		p.gauge("peerstat_answer_window_owed_node_epochs", "Node-epochs of the window's whole minutes that are expected and have not come.").add(float64(a.Window.Owed))
	}
	counted := p.gauge("peerstat_answer_region_counted_nodes", "Nodes of a region that the answer covers.")
	for _, r := range regions {
		counted.add(float64(r.Counted), label("region", r.Name))
	}
	expected := p.gauge("peerstat_answer_region_expected_nodes", "Nodes that a region is believed to have.")
	for _, r := range regions {
		expected.add(float64(r.Expected), label("region", r.Name))
	}
}

// prefixOf returns how the names of an answer's figures start.
func prefixOf(a api.Answer) string {
	if a.Status == api.Partial {
		return "peerstat_partial_"
	}
	return "peerstat_fleet_"
}

// table writes families that have series for each of some rows.
type table struct {
	*page
	prefix string
	rows   func() []row
}

// collected returns rows that are made once, and only if some family is read.
func collected(rows iter.Seq[row], about int) func() []row {
	return sync.OnceValue(func() []row { return slices.AppendSeq(make([]row, 0, about), rows) })
}

// numberLabels returns numberLabel for one name, which makes each number's label once.
func numberLabels(name string) func(float64) labels {
	made := map[float64]labels{}
	return func(v float64) labels {
		if made[v] == "" {
			made[v] = numberLabel(name, v)
		}
		return made[v]
	}
}

// unknown is a figure that gets no series.
var unknown = math.NaN()

func (t table) each(f *family, add func(*family, row)) {
	if f.unread() {
		return
	}
	for _, r := range t.rows() {
		add(f, r)
	}
}

// all gives each row one series, unless its figure is unknown.
func (t table) all(name, help string, of func(row) float64) {
	t.each(t.gauge(t.prefix+name, help), func(f *family, r row) {
		if v := of(r); !math.IsNaN(v) {
			f.add(v, r.metric, r.region, r.group)
		}
	})
}

// column is all for spreads, and for counters unless their function is nil.
func (t table) column(name, help string, ofCounter func(*api.Counter) float64, ofSpread func(row) float64) {
	t.all(name, help, func(r row) float64 {
		switch {
		case r.counter != nil && ofCounter != nil:
			return ofCounter(r.counter)
		case r.spread != nil:
			return ofSpread(r)
		}
		return unknown
	})
}

func (t table) sets(name, help string, of func(*api.Set) float64) {
	t.all(name, help, func(r row) float64 {
		if r.set == nil {
			return unknown
		}
		return of(r.set)
	})
}

func (t table) quantiles(name, help string, of func(row, api.Quantile) float64) {
	labelOf := numberLabels("q")
	t.each(t.gauge(t.prefix+name, help), func(f *family, r row) {
		if r.spread == nil {
			return
		}
		for _, q := range r.spread.Quantiles {
			if v := of(r, q); !math.IsNaN(v) {
				f.add(v, r.metric, r.over(), r.region, r.group, labelOf(q.Q))
			}
		}
	})
}

func (t table) shares(name, help string, of func(api.Share) float64) {
	labelOf := numberLabels("le")
	t.each(t.byLimit(t.prefix+name, help), func(f *family, r row) {
		if r.spread == nil || r.spread.Count == 0 {
			return
		}
		for _, s := range r.spread.Shares {
			if v := of(s); !math.IsNaN(v) {
				f.add(v, r.metric, r.region, r.group, labelOf(s.Le))
			}
		}
	})
}

func only(known bool, v float64) float64 {
	if known {
		return v
	}
	return unknown
}

func valueOf(v *float64) float64 {
	if v == nil {
		return unknown
	}
	return *v
}

func sumAtMost(c *api.Counter) float64 {
	if c.SumAtMost == nil {
		return unknown
	}
	return toFloat(c.SumAtMost)
}

// figures adds the metrics of a, which answers q. If only a share of its time is wanted, sums are cut to that, and what cannot be is left out.
func figures(p *page, a api.Answer, q query.Query, share float64) {
	rows := 0
	for r := range metricRows(a, q) {
		rows += r.facts().groups + 1
	}
	t := table{p, prefixOf(a), collected(groupRows(a, q), rows)}
	t.quantiles("quantile", "The quantile q of a metric, over nodes or over observations.",
		func(_ row, q api.Quantile) float64 { return q.Value })
	t.quantiles("rank_error_ratio", "The bound on the rank error of that quantile.",
		func(_ row, q api.Quantile) float64 { return only(q.HasValue(), q.RankError) })
	bracketed := func(r row, q api.Quantile) bool { return r.kind == histogramKind || !q.HasValue() }
	t.quantiles("quantile_low", "The least that the quantile q can be, for a histogram or where it has no value.",
		func(r row, q api.Quantile) float64 { return only(bracketed(r, q), q.Low) })
	t.quantiles("quantile_high", "The most that the quantile q can be, for a histogram or where it has no value.",
		func(r row, q api.Quantile) float64 { return only(bracketed(r, q), q.High) })
	t.shares("share_ratio", "The share of a metric's values that are at or below le.", func(s api.Share) float64 {
		return only(s.High-s.Low < 1 || s.Share > 0 || s.Bucket != nil, s.Share)
	})
	t.shares("share_low_ratio", "The least that this share can be.", func(s api.Share) float64 { return s.Low })
	t.shares("share_high_ratio", "The most that this share can be.", func(s api.Share) float64 { return s.High })
	t.column("mean", "The mean of a metric's values.", nil, func(r row) float64 { return r.spread.Mean })
	t.column("min", "The lowest of a metric's values.", nil, func(r row) float64 { return r.spread.Min })
	t.column("max", "The highest of a metric's values.", nil, func(r row) float64 { return r.spread.Max })

	span := "epoch"
	if q.Window > 0 {
		span = "window"
	}
	whole := only(share == 1, 1)
	t.column("sum_in_"+span, "The sum of a metric over the counted nodes in one "+span+".",
		func(c *api.Counter) float64 { return share * toFloat(c.Sum) },
		func(r row) float64 { return share * valueOf(r.spread.Sum) })
	t.column("sum_at_most", "The most that this sum can be, where folding may have taken some of it.",
		func(c *api.Counter) float64 { return whole * sumAtMost(c) },
		func(r row) float64 {
			if r.spread.SumAtMost == nil && r.isShort() {
				return math.Inf(1)
			}
			return whole * valueOf(r.spread.SumAtMost)
		})
	t.column("per_second", "A counter's sum, or the number of observations, per second.",
		func(c *api.Counter) float64 { return toFloat(c.Sum) / a.Seconds(c.FilledEpochs) },
		func(r row) float64 {
			return only(r.kind != gaugeKind, float64(r.spread.Count)/a.Seconds(r.spread.FilledEpochs))
		})
	t.column("per_second_at_most", "The most that this rate can be, where folding may have taken some of it.",
		func(c *api.Counter) float64 { return sumAtMost(c) / a.Seconds(c.FilledEpochs) },
		func(r row) float64 {
			return only(r.kind != gaugeKind && r.isShort(), float64(r.spread.CountAtMost)/a.Seconds(r.spread.FilledEpochs))
		})
	t.sets("distinct", "The estimated number of a set's different members in one "+span+". Its series do not add up.",
		func(s *api.Set) float64 { return whole * only(!s.Short, float64(s.Distinct)) })
	t.sets("distinct_low", "The least that this number can be.", func(s *api.Set) float64 { return whole * float64(s.Low) })
	t.sets("distinct_high", "The most that this number can be.", func(s *api.Set) float64 { return whole * float64(s.High) })

	t.rows = collected(metricRows(a, q), 0)
	t.all("coverage_ratio", "Nodes that reported a metric whole, over expected nodes.",
		func(r row) float64 { return r.facts().coverage })
	t.all("incomplete_nodes", "Counted nodes that know that they lost some of a metric's input.",
		func(r row) float64 { return float64(r.incomplete()) })
	t.all("counted_nodes", "Nodes that a metric covers, where they are not the answer's.",
		func(r row) float64 { return only(r.facts().counted > 0, float64(r.facts().counted)) })
	t.rows = collected(metricRows(a, query.Query{}), 0)
	t.each(t.gauge(t.prefix+"absent_label", "1 for each label of match or by that no series of a metric has."), func(f *family, r row) {
		for _, name := range r.facts().absentLabels {
			f.add(1, r.metric, label("label", name))
		}
	})
}
