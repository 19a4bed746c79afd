package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/api"
	"peerstat/client"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

func (f *Fleet) labelledWrites(node int, epoch int64) (writes []api.Readings) {
	for _, sample := range f.plan.Samples(node, epoch) {
		series := f.plan.Labelled.Series[sample.Series]
		w := api.Readings{Epoch: new(f.Base() + epoch), Labels: series.Labels}
		if metric := f.plan.Labelled.Metrics[series.Metric]; metric.Distribution {
			w.Distributions = map[string][]float64{metric.Name: sample.Observations}
		} else {
			w.Counters = map[string]uint64{metric.Name: sample.Amount}
		}
		writes = append(writes, w)
	}
	return writes
}

// readSeries watches every series if the node is a reader, and otherwise makes its first reads. It always returns an error.
func (f *Fleet) readSeries(ctx context.Context, node int, p *process) error {
	if slices.Contains(f.plan.Labelled.Readers, node) {
		return f.watchSeries(ctx, p)
	}
	for epoch := f.Epoch(); f.sleepUntil(ctx, f.plan.Calendar().Close(epoch)) == nil; epoch++ {
		for _, first := range f.plan.FirstReads(epoch) {
			if first.Node != node || f.sleepUntil(ctx, first.At) != nil {
				continue
			}
			if err := f.readFirst(ctx, p, epoch, first); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// watchSeries records each event on another goroutine, so that recording one does not make the next look late.
func (f *Fleet) watchSeries(ctx context.Context, p *process) error {
	type event struct {
		at     time.Duration
		answer api.Answer
	}
	const backlog = 16
	by, events := f.plan.Labelled.Labels, make(chan event, backlog)
	var recording errgroup.Group
	recording.Go(func() (err error) {
		for e := range events {
			err = cmp.Or(err, f.recordRead(p, check.Read{At: e.at, Epoch: e.answer.Epoch - f.Base()}, &e.answer, by))
		}
		return err
	})
	ended := errors.New("the stream ended")
	for answer, err := range p.client.Watch(ctx, client.Query{Quantiles: check.Quantiles(), By: by}) {
		if err != nil {
			ended = err
			break
		}
		events <- event{f.Now(), answer}
	}
	close(events)
	return fmt.Errorf("watching every series: %w", errors.Join(ended, recording.Wait()))
}

func (f *Fleet) readFirst(ctx context.Context, p *process, epoch int64, first scenario.FirstRead) error {
	read := check.Read{Asked: f.Now(), Epoch: epoch}
	answer, err := p.client.Answer(ctx, client.Query{
		Epoch: new(f.Base() + epoch), Quantiles: check.Quantiles(), Metrics: []string{first.Metric}, By: first.By,
	})
	read.At = f.Now()
	if err != nil {
		answer = api.Answer{Status: api.NotConverged, Reason: err.Error()}
	}
	return f.recordRead(p, read, &answer, first.By)
}

// recordRead adds an answer's labelled metrics to a read, and records it.
func (f *Fleet) recordRead(p *process, read check.Read, a *api.Answer, by []string) error {
	if a.Status == api.NotConverged {
		read.Failure = cmp.Or(a.Reason, string(a.Status))
	}
	var faults []error
	add := func(m *check.Metric, counted int, fingerprint string) {
		if slices.Contains(f.plan.Plain(), m.Name) {
			return
		}
		var err error
		m.By, m.Counted = by, cmp.Or(counted, a.Counted)
		m.Fingerprint, err = strconv.ParseUint(cmp.Or(fingerprint, a.Fingerprint), 16, 64)
		faults = append(faults, err)
		key := figuresKey{read.Epoch, sha256.Sum256(m.AppendFigures(nil))}
		f.recorder.edit(func() { read.Metrics = append(read.Metrics, share(&f.recorder.metrics, key, m)) })
	}
	for _, name := range slices.Sorted(maps.Keys(a.Counters)) {
		c := a.Counters[name]
		add(metricOf(name, c, c.Groups, c.Other, func(g api.Counter) check.Group {
			return check.Group{Key: groupKey(by, g.Labels), Amount: g.Sum.Uint64(), AtMost: cmp.Or(g.SumAtMost, g.Sum).Uint64()}
		}), c.Counted, c.Fingerprint)
	}
	for _, name := range slices.Sorted(maps.Keys(a.Distributions)) {
		d := a.Distributions[name]
		add(metricOf(name, d, d.Groups, d.Other, func(g api.Spread) check.Group {
			return check.Group{Key: groupKey(by, g.Labels), Amount: g.Count, AtMost: cmp.Or(g.CountAtMost, g.Count), Spread: new(gaugeOf(g))}
		}), d.Counted, d.Fingerprint)
	}
	if read.Epoch >= 0 {
		f.recorder.edit(func() { p.record.Reads = append(p.record.Reads, read) })
	}
	return errors.Join(faults...)
}

func groupKey(by []string, labels map[string]string) string {
	return check.GroupKey(by, func(label string) string { return labels[label] })
}

func metricOf[T any](name string, total T, groups []T, other *T, groupOf func(T) check.Group) *check.Metric {
	m := &check.Metric{Name: name, Total: groupOf(total), Groups: make([]check.Group, len(groups))}
	for i, g := range groups {
		m.Groups[i] = groupOf(g)
	}
	if other != nil {
		m.Other = new(groupOf(*other))
	}
	return m
}
