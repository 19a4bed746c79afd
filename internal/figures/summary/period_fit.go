package summary

import (
	"slices"
	"time"
)

// maxPeriodSize bounds the encoded figures of all of a period's metric shards. With their counts of nodes they then fit one message.
const maxPeriodSize = MaxSize - 1_000_000

// Resent returns a process's period as it may be sent again in every epoch of some length. That cost grows as epochs shrink,
// so below 10 s counters and distributions keep fewer series exact in proportion, down to a fifth.
func (p *Period) Resent(epoch time.Duration) *Period {
	const full = 10 * time.Second
	if epoch >= full {
		return p
	}
	within, how := *p, plan{window: true, period: true, nodeEpochs: int(p.NodeEpochs())}
	for i, metricShard := range p.slices {
		if metricShard.figures == nil {
			continue
		}
		within.slices[i].figures = metricShard.figures.Select(Named(nil))
		within.slices[i].figures.foldToShare(int64(epoch), int64(full), how)
	}
	return &within
}

// fit sheds from the metric shards of a new sum as from one summary, until they are within maxPeriodSize together. Totals stay exact.
func (p *Period) fit(how plan) {
	var all bulk
	for _, metricShard := range p.slices {
		if s := metricShard.figures; s != nil {
			for i := range s.Metrics {
				all.add(&s.Metrics[i])
			}
		}
	}
	if all.ceiling() <= maxPeriodSize {
		return
	}
	most := all.besideLabels()
	for _, metricShard := range p.slices {
		if s := metricShard.figures; s != nil {
			most += absencesRoom + s.labelsAtMost()
		}
	}
	for most > maxPeriodSize {
		whole := &Summary{Head: spanHead(p.Span())}
		most = 0
		for _, metricShard := range p.slices {
			if s := metricShard.figures; s != nil {
				whole.Metrics, most = append(whole.Metrics, s.Metrics...), most+len(s.Append(nil))
			}
		}
		if most <= maxPeriodSize {
			return
		}
		slices.SortFunc(whole.Metrics, func(a, b Metric) int { return a.compare(b.Key) })
		how.size = len(whole.Append(nil)) - (most - maxPeriodSize)
		dropped := whole.shed(how)
		for i, part := range whole.Split(MetricShards) {
			if s := p.slices[i].figures; s != nil {
				s.Metrics = part.Metrics
				s.recordAbsences(slices.DeleteFunc(slices.Clone(dropped), func(k Key) bool { return ShardOf(k.Name, MetricShards) != i }), []*Summary{s.withoutDropped()}, how)
			}
		}
	}
}
