package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// seriesCache holds what all machines share of the scenario's labelled series.
type seriesCache struct {
	// labels is indexed like the catalogue's series.
	labels []summary.Labels
	// metrics makes each distinct metric into a *check.Metric once, by its metricKey.
	metrics sync.Map
}

type metricKey struct {
	summary  uint64 // a hash of its encoding
	name, by string
}

func (w *World) prepareSeries() {
	if w.s.Labelled == nil {
		return
	}
	for _, series := range w.s.Labelled.Series {
		labels, err := summary.NewLabels(series.Labels)
		if err != nil {
			w.shards[0].fail(fmt.Errorf("the scenario's labels: %w", err))
		}
		w.series.labels = append(w.series.labels, labels)
	}
	for epoch := range w.s.Last() + 1 {
		w.firstReads = append(w.firstReads, w.s.FirstReads(epoch)...)
	}
	for i, r := range w.firstReads {
		w.shardOf(r.Node).queue.push(event{at: r.At, from: firstRead, to: int32(r.Node), serial: uint64(i)})
	}
}

func (w *World) labelledBatches(machine int, epoch int64) (batches []*summary.Batch) {
	for _, sample := range w.s.Samples(machine, epoch) {
		b := &summary.Batch{Labels: w.series.labels[sample.Series]}
		if metric := w.s.Labelled.Metrics[w.s.Labelled.Series[sample.Series].Metric]; metric.Distribution {
			b.Distributions = map[string][]float64{metric.Name: sample.Observations}
		} else {
			b.Counters = map[string]uint64{metric.Name: sample.Amount}
		}
		batches = append(batches, b)
	}
	return batches
}

// watchSeries has a new process watch every series, if its machine is a reader.
func (m *machine) watchSeries() {
	w, life := m.shard.world, m.life
	if w.s.Labelled == nil || !slices.Contains(w.s.Labelled.Readers, m.index) {
		return
	}
	m.node.Watch(m.clock(), nil, func(r node.Result) {
		read := check.Read{At: m.shard.now, Epoch: r.Epoch - w.base, Final: r.Final}
		read.Metrics, read.Failure = w.metricsOf(r, w.s.Labelled.Labels)
		life.Reads = append(life.Reads, read)
	})
}

func (m *machine) read(first scenario.FirstRead) {
	w, life, at := m.shard.world, m.life, len(m.life.Reads)
	epoch := w.s.Calendar().At(first.At) - 1
	life.Reads = append(life.Reads, check.Read{Asked: first.At, At: clock.Never, Epoch: epoch})
	m.node.Read(m.clock(), node.Ask{Epoch: new(w.base + epoch), Metrics: []string{first.Metric}}, func(r node.Result, err error) {
		read := &life.Reads[at]
		read.At, read.Final = m.shard.now, r.Final
		if err != nil {
			read.Failure = err.Error()
			return
		}
		read.Metrics, read.Failure = w.metricsOf(r, first.By)
	})
	m.rearm(m.shard.now)
}

// metricsOf returns a result's labelled metrics, or why it has no figures.
func (w *World) metricsOf(r node.Result, by []string) (metrics []*check.Metric, failure string) {
	if r.Total == nil {
		return nil, cmp.Or(r.Reason, r.Status.String())
	}
	hashes, plain := map[*summary.Summary]uint64{}, w.s.Plain()
	for metric, holder := range r.Figures.Metrics() {
		if slices.Contains(plain, metric.Name) {
			continue
		}
		if hashes[holder] == 0 {
			hashes[holder] = xxhash.Sum64(holder.Append(nil))
		}
		key := metricKey{hashes[holder], metric.Name, strings.Join(by, ",")}
		known, ok := w.series.metrics.Load(key)
		if !ok {
			known, _ = w.series.metrics.LoadOrStore(key, metricOf(metric, holder, by))
		}
		metrics = append(metrics, known.(*check.Metric))
	}
	return metrics, ""
}

func metricOf(metric *summary.Metric, holder *summary.Summary, by []string) *check.Metric {
	selection := metric.Select(summary.Ask{By: by, Tail: tailOf})
	groupOf := func(g *summary.Group) check.Group {
		key := check.GroupKey(by, g.Labels.Get)
		if metric.Kind == summary.Counter {
			return check.Group{Key: key, Amount: g.Total().Uint64(), AtMost: g.TotalAtMost().Uint64()}
		}
		return spreadGroup(key, g, selection.Tail)
	}
	out := &check.Metric{
		Name: metric.Name, Counted: holder.Counted, Fingerprint: holder.Fingerprint, By: by, Tail: statedTail(selection),
		Total: groupOf(&selection.Total), Groups: make([]check.Group, len(selection.Groups)),
	}
	for i := range selection.Groups {
		out.Groups[i] = groupOf(&selection.Groups[i])
	}
	if selection.Other != nil {
		out.Other = new(groupOf(selection.Other))
	}
	return out
}
