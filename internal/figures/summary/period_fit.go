package summary

import (
	"cmp"
	"slices"
	"time"
)

// The ceilings of a period. Append keeps to them all, so whatever it writes can be stored, sent and decoded.
const (
	// MaxPeriodSize is the most bytes that an encoded period takes beside its counters' quarters. No metric shard can then pass MaxSize.
	MaxPeriodSize = MaxSize - 1_000_000
	// maxReporters bounds the metrics times the epochs of a period that is not coarse. be262857 decodes no more.
	maxReporters = 1 << 23
	// maxRuns bounds the runs in all their timelines, each of which takes at most runSize bytes encoded.
	maxRuns, runSize = 1 << 19, 24
)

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

// periodBulk counts what a period is made of.
type periodBulk struct {
	bulk
	runs int
}

func (p *Period) bulk() (all periodBulk) {
	for _, shard := range p.slices {
		for i := range cmp.Or(shard.figures, new(Summary)).Metrics {
			m := &shard.figures.Metrics[i]
			all.add(m)
			all.runs += len(shard.reporters[m.Key])
		}
	}
	return all
}

func (p *Period) mustBeCoarse(all periodBulk) bool {
	return !p.coarse && len(p.nodes) > 1 && (all.metrics*len(p.nodes) > maxReporters || all.runs > maxRuns)
}

// mayBeEncoded reports whether the period is within all its ceilings but that on its size.
func (p *Period) mayBeEncoded() bool {
	all := p.bulk()
	return !p.mustBeCoarse(all) && all.labels <= maxAllLabels
}

// excess returns about how many bytes the period must lose. It encodes only one that may be too large.
func (p *Period) excess(all periodBulk) int {
	if all.labels > maxAllLabels {
		return all.labels - maxAllLabels
	}
	most := MetricShards*absencesRoom + runSize*all.runs
	if all.ceiling()+most <= MaxPeriodSize/2 { // The head has the other half.
		return 0
	}
	most += len(p.appendHead(nil)) + all.besideLabels()
	for _, shard := range p.slices {
		if shard.figures != nil {
			most += shard.figures.labelsAtMost()
		}
	}
	if most <= MaxPeriodSize {
		return 0
	}
	size := len(p.append(nil))
	for _, shard := range p.slices {
		if shard.figures != nil {
			size -= len(encodeAmounts(shard.figures))
		}
	}
	return size - MaxPeriodSize
}

// fitted returns the period within its ceilings. It may be coarse, and its metric shards shed as one summary does, so totals stay exact.
// With apart it is the sum of periods that have no node in common.
func (p *Period) fitted(apart bool) *Period {
	all, within := p.bulk(), *p
	if p.mustBeCoarse(all) {
		within, all.runs = *p.coarsened(), all.metrics
	}
	for excess := within.excess(all); excess > 0 && all.metrics > 0; excess = within.excess(all) {
		within.shed(excess, plan{window: true, period: true, apart: apart, nodeEpochs: int(p.NodeEpochs())})
		all = within.bulk()
	}
	return &within
}

// coarsened returns the period with one count of reporters for each metric.
func (p *Period) coarsened() *Period {
	if p.coarse {
		return p
	}
	coarse := *p
	coarse.coarse = true
	coarse.countReporters(func(shard int, key Key) timeline[reporters] { return timelineOf(p.bounds(shard, key)) })
	return &coarse
}

// shed saves about excess bytes. The period must not be shared yet, but its metric shards may be.
func (p *Period) shed(excess int, how plan) {
	whole := &Summary{Head: spanHead(p.Span())}
	for _, shard := range p.slices {
		if shard.figures != nil {
			whole.Metrics = append(whole.Metrics, shard.figures.Metrics...)
		}
	}
	slices.SortFunc(whole.Metrics, func(a, b Metric) int { return a.compare(b.Key) })
	dropped := whole.lose(excess, MaxPeriodSize, how)
	for i, part := range whole.Split(MetricShards) {
		if was := p.slices[i].figures; was != nil {
			s := was.withoutMetrics()
			s.Metrics, p.slices[i].figures = part.Metrics, s
			s.recordAbsences(slices.DeleteFunc(slices.Clone(dropped), func(k Key) bool { return ShardOf(k.Name, MetricShards) != i }), []*Summary{s.withoutDropped()}, how)
		}
	}
}
