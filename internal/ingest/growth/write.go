package growth

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
)

// Write collects the readings of one round of scrapes, or of one request.
type Write struct {
	// Sink takes the readings.
	Sink local.Sink
	// Input is told to the node for the gauges from which Rules may have dropped a label.
	Input summary.Input
	Rules relabel.Rules
	// BatchCheckpoint, if not nil, is logged with the last of the readings.
	BatchCheckpoint []byte
	// PartBatchCheckpoint, if not nil, returns the batch checkpoint of the readings so far. Spill logs it with them.
	PartBatchCheckpoint func() []byte

	rounder *Rounder
	metrics []*Metric
	byKey   map[summary.Key]*Metric
	// histogramBytes is about what the histograms' batches take.
	histogramBytes int
}

// A histogram takes histogramSize besides its boundaries, and a write spills at spillBytes.
const histogramSize, spillBytes = 700, 2 << 20

// spareBatches are those of writes that have been recorded. A large one is most of what a request would allocate.
var spareBatches = sync.Pool{New: func() any { return new(summary.Batch) }}

// NewWrite returns an empty write.
func NewWrite(sink local.Sink, rounder *Rounder) *Write {
	return &Write{Sink: sink, rounder: rounder, byKey: map[summary.Key]*Metric{}}
}

// Metric is one metric's part of a Write.
type Metric struct {
	summary.Key
	// Refused counts the points that were not taken, and Err says why the first was not.
	Refused int
	Err     error

	write *Write
	scale float64
	// batch has so many readings, and is nil until the first.
	batch    *summary.Batch
	readings int
	gauges   []gauge
	gaugeAt  map[summary.Labels]int
	// fractions has what each of a counter's series has grown by beyond its batches.
	fractions  map[summary.Labels]float64
	incomplete bool
}

// gauge is the series that has a set of labels, and its reading. It is shared if two series have them.
type gauge struct {
	ref    *summary.Ref
	id     uint64
	value  float64
	shared bool
}

// Metric returns the part for a metric, which starts empty.
func (w *Write) Metric(key summary.Key) *Metric {
	m := w.byKey[key]
	if m == nil {
		m = &Metric{Key: key, write: w, scale: cmp.Or(w.rounder.scales[key.Name], 1)}
		w.metrics, w.byKey[key] = append(w.metrics, m), m
	}
	return m
}

// Metrics returns the parts in the order of their first use.
func (w *Write) Metrics() []*Metric { return w.metrics }

// Flag marks the metric incomplete for the epoch. The readings that it has stay.
func (m *Metric) Flag() { m.incomplete = true }

// Refuse accounts for points that cannot be taken.
func (m *Metric) Refuse(points int, err error) {
	m.Flag()
	m.Decline(points, err)
}

// Decline accounts for points that belong to no figure, and so leave none short.
func (m *Metric) Decline(points int, err error) {
	m.Refused += points
	m.Err = cmp.Or(m.Err, err)
}

// Add adds growth to a series of a counter or a histogram.
func (m *Metric) Add(ref *summary.Ref, growth Total) {
	var err error
	if m.Kind == summary.Histogram {
		if math.IsInf(growth.Sum, 0) {
			growth.Sum = math.NaN()
		}
		err = m.next().AddBuckets(ref, summary.Bucketed{Histogram: growth.Buckets.Unpack(), Sum: growth.Sum})
		m.write.histogramBytes += histogramSize + boundarySize*growth.Buckets.Len()
	} else if whole, fraction := math.Modf(growth.Value * m.scale); whole >= 1<<63 {
		err = errors.New("it grew by 2^63 or more at once")
	} else {
		err = m.next().Count(ref, uint64(whole))
		m.addFraction(ref.Labels, fraction)
	}
	if err != nil {
		m.Refuse(1, err)
	}
}

// Expect makes room for so many more readings.
func (m *Metric) Expect(readings int) {
	if m.batch == nil {
		m.batch = spareBatches.Get().(*summary.Batch)
	}
	m.batch.Grow(readings)
}

// next returns the batch for one more reading.
func (m *Metric) next() *summary.Batch {
	if m.readings++; m.batch == nil {
		m.Expect(1)
	}
	return m.batch
}

func (m *Metric) release() {
	if m.batch != nil {
		m.batch.Reset()
		spareBatches.Put(m.batch)
		m.batch, m.readings = nil, 0
	}
}

func (m *Metric) addFraction(labels summary.Labels, fraction float64) {
	if fraction == 0 {
		return
	}
	if m.fractions == nil {
		m.fractions = map[summary.Labels]float64{}
	}
	// Several of the source's series may have these labels.
	carry, rest := math.Modf(m.fractions[labels] + fraction)
	m.fractions[labels] = rest
	if carry > 0 {
		m.addOne(labels)
	}
}

func (m *Metric) addOne(labels summary.Labels) {
	_ = m.next().Count(&summary.Ref{Key: m.Key, Labels: labels}, 1) // Any counter takes 1.
}

// Set gives a gauge's series a reading. NaN, which sources write for "none", gives it none.
func (m *Metric) Set(ref *summary.Ref, id uint64, value float64) {
	switch at, held := m.gaugeAt[ref.Labels]; {
	case math.IsNaN(value):
	case math.IsInf(value, 0):
		m.Refuse(1, fmt.Errorf("%v is not a finite number", value))
	case !held:
		if m.gaugeAt == nil {
			m.gaugeAt = map[summary.Labels]int{}
		}
		m.gaugeAt[ref.Labels], m.gauges = len(m.gauges), append(m.gauges, gauge{ref: ref, id: id, value: value})
	case m.gauges[at].id == id && !m.gauges[at].shared:
		m.gauges[at].value = value
	default:
		m.Refuse(1, errors.New("two of its series have the same labels, and gauges do not add up; keep the label that tells them apart"))
		if !m.gauges[at].shared {
			m.gauges[at].shared = true
			m.Refused++
		}
	}
}

// finish adds the readings that had to wait for all the others.
func (m *Metric) finish() {
	gainers, forgot := m.write.rounder.share(m.Name, m.fractions)
	if forgot {
		m.Flag()
	}
	for _, labels := range gainers {
		m.addOne(labels)
	}
	for _, g := range m.gauges { // Set has checked them.
		if g.shared {
			_ = m.next().Withdraw(g.ref)
		} else {
			_ = m.next().Set(g.ref, g.value)
		}
	}
	if m.gauges != nil && m.write.Rules.MayMerge(m.Name) {
		m.batch.Input = m.write.Input
	}
	m.fractions, m.gauges, m.gaugeAt = nil, nil, nil
}

// Record records all the metrics at once, or else each by itself, so that one that is refused spoils
// no other. It fails only if the node takes no writes.
func (w *Write) Record() (api.Receipt, error) {
	for _, m := range w.metrics {
		m.finish()
	}
	defer release(w.metrics)
	return w.record(w.metrics, w.BatchCheckpoint)
}

func release(metrics []*Metric) {
	for _, m := range metrics {
		m.release()
	}
}

func (w *Write) record(metrics []*Metric, note []byte) (api.Receipt, error) {
	var all []*summary.Batch
	for _, m := range metrics {
		all = m.appendBatches(all)
	}
	batchCheckpoint := &summary.Batch{BatchCheckpoint: note}
	if note != nil {
		all = append(all, batchCheckpoint)
	}
	if len(all) == 0 {
		return api.Receipt{Counted: true}, nil
	}
	receipt, err := w.Sink.Record(nil, all...)
	if _, refused := errors.AsType[*summary.RefusedError](err); !refused {
		return receipt, err
	}
	for _, m := range metrics {
		receipt, err = m.record()
		if err != nil {
			return receipt, err
		}
	}
	if note != nil {
		return w.Sink.Record(nil, batchCheckpoint)
	}
	return receipt, nil
}

// record records the metric by itself. A refusal is the metric's fault, and no error.
func (m *Metric) record() (api.Receipt, error) {
	receipt, err := m.write.Sink.Record(nil, m.appendBatches(nil)...)
	refusal, refused := errors.AsType[*summary.RefusedError](err)
	if refused && errors.Is(err, summary.ErrFull) && !m.batch.SkipNewSeries {
		m.batch.SkipNewSeries = true
		m.Decline(refusal.Series, fmt.Errorf("%w: %s", refusal.Cause, refusal.Detail))
		return m.record()
	}
	if !refused {
		return receipt, err
	}
	m.Refuse(m.readings, fmt.Errorf("%w: %s", refusal.Cause, refusal.Detail))
	// The answer shows the metric as incomplete, or as dropped if its name has no room.
	_, _ = m.write.Sink.Record(nil, &summary.Batch{Missing: []summary.Key{m.Key}, BestEffort: true})
	return receipt, nil
}

// Spill records the histograms that have been added so far, if they take much memory. A batch checkpoint covers the counters too, so those go with it.
func (w *Write) Spill() {
	if w.histogramBytes < spillBytes {
		return
	}
	w.histogramBytes = 0
	part := slices.DeleteFunc(slices.Clone(w.metrics), func(m *Metric) bool {
		return m.readings == 0 || m.Kind == summary.Gauge || m.Kind != summary.Histogram && w.PartBatchCheckpoint == nil
	})
	var batchCheckpoint []byte
	if w.PartBatchCheckpoint != nil {
		batchCheckpoint = w.PartBatchCheckpoint()
	}
	defer release(part)
	if receipt, err := w.record(part, batchCheckpoint); err != nil || !receipt.Counted {
		for _, m := range part {
			m.Refuse(m.readings, cmp.Or(err, errors.New(receipt.Reason)))
		}
	}
}

func (m *Metric) appendBatches(batches []*summary.Batch) []*summary.Batch {
	if m.readings > 0 {
		batches = append(batches, m.batch)
	}
	if m.incomplete {
		return append(batches, &summary.Batch{Missing: []summary.Key{m.Key}})
	}
	return batches
}

// Explain returns why the first few metrics had points refused, and how many points were in all.
func (w *Write) Explain() (reasons string, points int) {
	var notes Notes
	for _, m := range w.metrics {
		points += m.Refused
		if m.Err != nil {
			notes.Add("%.128q is not recorded in full: %v", m.Name, m.Err)
		}
	}
	return notes.String(), points
}
