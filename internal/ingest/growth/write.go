package growth

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// Write collects the readings of one round of scrapes, or of one request.
type Write struct {
	// Sink takes the readings.
	Sink local.Sink
	// Memo, if not nil, is logged with the last of the readings.
	Memo []byte

	rounder *Rounder
	metrics []*Metric
	byKey   map[summary.Key]*Metric
	// histogramBytes is about what the histograms' batches take.
	histogramBytes int
}

// A histogram's batch takes batchSize besides its boundaries, and a write spills at spillBytes.
const batchSize, spillBytes = 1500, 2 << 20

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

	write   *Write
	batches []*summary.Batch
	gauges  map[summary.Labels]gauge
	// fractions has what each of a counter's series has grown by beyond its batches.
	fractions  map[summary.Labels]float64
	incomplete bool
}

// gauge is the series that has a set of labels, and its reading. That is nil if two series have them.
type gauge struct {
	id    uint64
	batch *summary.Batch
}

// Metric returns the part for a metric, which starts empty.
func (w *Write) Metric(key summary.Key) *Metric {
	m := w.byKey[key]
	if m == nil {
		m = &Metric{Key: key, write: w}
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

// Add adds growth to a counter or a histogram.
func (m *Metric) Add(labels summary.Labels, growth Total) {
	b := &summary.Batch{Labels: labels}
	if m.Kind == summary.Histogram {
		if math.IsInf(growth.Sum, 0) {
			growth.Sum = math.NaN()
		}
		b.Histograms = map[string]summary.Bucketed{m.Name: {Histogram: growth.Buckets, Sum: growth.Sum}}
		m.write.histogramBytes += batchSize + boundarySize*growth.Buckets.Len()
	} else {
		whole, fraction := math.Modf(m.write.rounder.scale(m.Name, growth.Value))
		if whole >= 1<<63 {
			m.Refuse(1, errors.New("it grew by 2^63 or more at once"))
			return
		}
		b.Counters = map[string]uint64{m.Name: uint64(whole)}
		m.addFraction(labels, fraction)
	}
	m.batches = append(m.batches, b)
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
	m.batches = append(m.batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{m.Name: 1}})
}

// Set gives a gauge's series a reading. NaN, which sources write for "none", gives it none.
func (m *Metric) Set(labels summary.Labels, id uint64, value float64) {
	if math.IsNaN(value) {
		return
	}
	g, held := m.gauges[labels]
	switch {
	case math.IsInf(value, 0):
		m.Refuse(1, fmt.Errorf("%v is not a finite number", value))
	case !held:
		if m.gauges == nil {
			m.gauges = map[summary.Labels]gauge{}
		}
		b := &summary.Batch{Labels: labels, Gauges: map[string]float64{m.Name: value}}
		m.gauges[labels], m.batches = gauge{id, b}, append(m.batches, b)
	case g.id == id && g.batch != nil:
		g.batch.Gauges[m.Name] = value
	default:
		m.Refuse(1, errors.New("two of its series have the same labels, and gauges do not add up; keep the label that tells them apart"))
		if g.batch != nil {
			g.batch.Gauges, g.batch.Incomplete = nil, []summary.Key{m.Key}
			m.gauges[labels] = gauge{}
			m.Refused++
		}
	}
}

// Record records all the metrics at once, or else each by itself, so that one that is refused spoils
// no other. It fails only if the node takes no writes.
func (w *Write) Record() (api.Receipt, error) {
	var all []*summary.Batch
	for _, m := range w.metrics {
		for _, labels := range w.rounder.share(m.Name, m.fractions) {
			m.addOne(labels)
		}
		m.fractions = nil
		all = m.appendBatches(all)
	}
	memo := &summary.Batch{Memo: w.Memo}
	if w.Memo != nil {
		all = append(all, memo)
	}
	if len(all) == 0 {
		return api.Receipt{Counted: true}, nil
	}
	receipt, err := w.Sink.Record(nil, all...)
	if _, refused := errors.AsType[*summary.RefusedError](err); !refused {
		return receipt, err
	}
	for _, m := range w.metrics {
		receipt, err = m.record()
		if err != nil {
			return receipt, err
		}
	}
	if w.Memo != nil {
		return w.Sink.Record(nil, memo)
	}
	return receipt, nil
}

// record records the metric by itself. A refusal is the metric's fault, and no error.
func (m *Metric) record() (api.Receipt, error) {
	receipt, err := m.write.Sink.Record(nil, m.appendBatches(nil)...)
	refusal, refused := errors.AsType[*summary.RefusedError](err)
	if !refused {
		return receipt, err
	}
	m.Refuse(len(m.batches), fmt.Errorf("%w: %s", refusal.Cause, refusal.Detail))
	// The answer shows the metric as incomplete, or as dropped if its name has no room.
	_, _ = m.write.Sink.Record(nil, &summary.Batch{Missing: []summary.Key{m.Key}, BestEffort: true})
	return receipt, nil
}

// Spill records the histograms that have been added so far, if they take much memory.
func (w *Write) Spill() {
	if w.histogramBytes < spillBytes {
		return
	}
	w.histogramBytes = 0
	for _, m := range w.metrics {
		if m.Kind != summary.Histogram || len(m.batches) == 0 {
			continue
		}
		receipt, err := m.record()
		if err != nil || !receipt.Counted {
			m.Refuse(len(m.batches), cmp.Or(err, errors.New(receipt.Reason)))
		}
		m.batches = nil
	}
}

func (m *Metric) appendBatches(batches []*summary.Batch) []*summary.Batch {
	batches = append(batches, m.batches...)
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
