package otlp

// This file reads a request in protobuf, by the field numbers of opentelemetry-proto's metrics.proto. A point's attributes are read only the first time that they come.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/lookup"
	"peerstat/internal/ingest/relabel"
)

const (
	maxPoints, maxBuckets = 25_000, 400_000
	// identitiesRoom is the most that is remembered of points' attributes, in bytes.
	identitiesRoom = 8 << 20
)

var errManyPoints = tooLarge(fmt.Sprintf("the request has too many points: the most is %d points and %d buckets", maxPoints, maxBuckets))

// resourceMetrics is a sender's part of a request.
type resourceMetrics struct {
	// id is a hash of its attributes.
	id                uint64
	service, instance string
	isJob             bool
	labels            []summary.Label
	metrics           []metricData
}

// The forms of a metric's data, by their tags.
const gaugeData, sumData, explicitData, exponentialData, summaryData = 5<<3 | nested, 7<<3 | nested, 9<<3 | nested, 10<<3 | nested, 11<<3 | nested

type metricData struct {
	summary.Key
	// hash is of its name and unit as they were sent, and scope and scopeTypes are as an identity's.
	hash, scope, scopeTypes uint64
	unit                    string
	form                    uint64
	temporality             metricspb.AggregationTemporality
	points                  []dataPoint
}

type dataPoint struct {
	// identity is nil if the metric is not wanted.
	*identity
	start, at time.Duration
	flags     uint64
	value     float64
	hasValue  bool
	// encoded is kept for a histogram, whose buckets take far more memory once they are read.
	encoded []byte
}

// identity is what a point's attributes come to.
type identity struct {
	// hash is of their text, and types of what that does not show. Both are the same in any order.
	hash, types uint64
	series      summary.Ref
	// err says why they give no labels.
	err error
}

type decoder struct {
	identities *lookup.Table[*identity]

	// The rest is of one request.
	cfg             *Config
	points, buckets int
	key             []byte
	pairs           []summary.Label
	histogram       histogramPoint
}

// decode returns the whole of a request, or its first fault. The result refers to the body.
func (d *decoder) decode(cfg *Config, body []byte) (all []*resourceMetrics, fault error) {
	d.cfg = cfg
	defer func() { *d = decoder{identities: d.identities} }()
	for f := (fields{rest: body, fault: &fault}); fault == nil && f.next(); {
		if f.tag == 1<<3|nested {
			before := d.points
			all = append(all, d.readResource(f.of(f.bytes)))
			d.admit(&f, before+1)
		}
	}
	return all, fault
}

// admit counts points up to so many, and reports whether the request may go on.
func (d *decoder) admit(f *fields, points int) bool {
	if d.points = max(d.points, points); d.points > maxPoints || d.buckets > maxBuckets {
		f.fail(errManyPoints)
	}
	return *f.fault == nil
}

func (d *decoder) readResource(f fields) *resourceMetrics {
	rm := &resourceMetrics{service: "unnamed"}
	var labels uint64
	for r := f.of(f.message(1<<3 | nested)); r.next(); {
		if r.tag != 1<<3|nested {
			continue
		}
		label, _ := readAttribute(r.of(r.bytes))
		hash := growth.Hash(label.Name, label.Value)
		rm.id, rm.isJob = rm.id+hash, rm.isJob || slices.Contains(jobAttributes, label.Name)
		switch label.Name {
		case "service.name":
			rm.service = fmt.Sprintf("%.80s", label.Value)
		case "service.instance.id":
			rm.instance = cmp.Or(rm.instance, label.Value)
		}
		if slices.Contains(d.cfg.Resource, label.Name) && len(rm.labels) <= summary.MaxLabels {
			rm.labels, labels = append(rm.labels, label), growth.Mix(labels, hash)
		}
	}
	for f.next() {
		if f.tag != 2<<3|nested {
			continue
		}
		sm := f.of(f.bytes)
		scope := readScope(sm.of(sm.message(1<<3 | nested)))
		for sm.next() {
			if before := d.points; sm.tag == 2<<3|nested && d.admit(&sm, before) {
				rm.metrics = append(rm.metrics, d.readMetric(sm.of(sm.bytes), scope, rm, labels))
				d.admit(&sm, before+1)
			}
		}
	}
	return rm
}

// readScope returns what a scope's metrics have in common.
func readScope(f fields) (m metricData) {
	var name, version string
	for f.next() {
		switch f.tag {
		case 1<<3 | nested:
			name = f.text()
		case 2<<3 | nested:
			version = f.text()
		case 3<<3 | nested:
			label, types := readAttribute(f.of(f.bytes))
			m.scope, m.scopeTypes = m.scope+growth.Hash(label.Name, label.Value), m.scopeTypes+types
		}
	}
	m.scope += growth.Hash(name, version)
	return m
}

// readMetric completes a metric of a resource, whose labels have some hash.
func (d *decoder) readMetric(f fields, m metricData, rm *resourceMetrics, labels uint64) metricData {
	var data []byte
	for f.next() {
		switch f.tag {
		case 1<<3 | nested:
			m.Name = f.text()
		case 3<<3 | nested:
			m.unit = f.text()
		case m.form:
			data = f.merged(data)
		case gaugeData, sumData, explicitData, exponentialData, summaryData:
			m.form, data = f.tag, f.merged(nil)
		}
	}
	points, monotonic := 0, false
	for f = f.of(data); f.next(); {
		switch f.tag {
		case 1<<3 | nested:
			points++
		case 2<<3 | varint:
			m.temporality = metricspb.AggregationTemporality(f.number)
		case 3<<3 | varint:
			monotonic = f.number != 0
		}
	}
	switch {
	case m.form == explicitData, m.form == exponentialData:
		m.Kind = summary.Histogram
	case m.form == sumData && (monotonic || m.temporality != cumulative):
		m.Kind = summary.Counter
	default:
		m.Kind, m.temporality = summary.Gauge, cumulative
	}
	if !d.admit(&f, d.points+points) {
		return m
	}
	m.hash, m.unit, m.points = growth.Hash(m.Name, m.unit), relabel.Value(unitOf(m.unit)), make([]dataPoint, 0, points)
	d.key = binary.LittleEndian.AppendUint64(d.key[:0], growth.Mix(growth.Mix(labels, m.hash), uint64(m.Kind)))
	wanted := m.form != summaryData && summary.CheckName(m.Kind, m.Name) == nil && d.cfg.Rules.KeepsMetric(m.Name)
	for f = f.of(data); f.next(); {
		if f.tag != 1<<3|nested {
			continue
		}
		m.points = append(m.points, dataPoint{})
		p := &m.points[len(m.points)-1]
		if d.readPoint(p, f.of(f.bytes), m.form); wanted {
			p.identity = d.identify(&f, &m, rm)
		}
	}
	return m
}

// keyHead is the bytes of a decoder's key that stand for the metric and its resource. The point's attributes follow.
const keyHead = 8

func (d *decoder) readPoint(p *dataPoint, f fields, form uint64) {
	attributes, flags := 7<<3|nested, 8<<3|varint
	switch form {
	case explicitData:
		attributes, flags, p.encoded = 9<<3|nested, 10<<3|varint, f.rest
	case exponentialData:
		attributes, flags, p.encoded = 1<<3|nested, 10<<3|varint, f.rest
	}
	if p.encoded != nil {
		d.histogram.read(f, form)
		d.buckets += d.histogram.size()
	}
	d.key = d.key[:keyHead]
	for from := f.rest; f.next(); from = f.rest {
		switch f.tag {
		case attributes:
			d.key = append(d.key, from[:len(from)-len(f.rest)]...)
		case 2<<3 | fixed64:
			p.start = nanoseconds(f.number)
		case 3<<3 | fixed64:
			p.at = nanoseconds(f.number)
		case 4<<3 | fixed64:
			p.value, p.hasValue = f.float(), true
		case 6<<3 | fixed64:
			p.value, p.hasValue = float64(int64(f.number)), true
		case flags:
			p.flags = f.number
		}
	}
}

func nanoseconds(t uint64) time.Duration { return time.Duration(min(t, math.MaxInt64/2)) }

// identify returns the identity of the point that was read last.
func (d *decoder) identify(request *fields, m *metricData, rm *resourceMetrics) *identity {
	if id, known := d.identities.Get(d.key); known {
		return id
	}
	id, count := &identity{series: summary.Ref{Key: m.Key}}, 0
	d.pairs = d.pairs[:0]
	add := func(l summary.Label) {
		if count++; len(d.pairs) <= 2*summary.MaxLabels && d.cfg.Rules.KeepsLabel(m.Name, l.Name) {
			d.pairs = append(d.pairs, l)
		}
	}
	for _, l := range rm.labels {
		add(l)
	}
	for f := request.of(d.key[keyHead:]); f.next(); {
		label, types := readAttribute(f.of(f.bytes))
		id.hash, id.types = id.hash+growth.Hash(label.Name, label.Value), id.types+types
		add(label)
	}
	if m.unit != "" && count < summary.MaxLabels {
		add(summary.Label{Name: summary.UnitLabel, Value: m.unit})
	}
	if len(d.pairs) > 2*summary.MaxLabels {
		id.err = fmt.Errorf("a point has more than %d attributes", summary.MaxLabels)
	} else {
		id.series.Labels, id.err = summary.LabelsOf(d.pairs)
	}
	if id.err == nil && *request.fault == nil {
		d.identities.Put(d.key, id, 32+id.series.Size())
	}
	return id
}

// date returns that of the metric's first point, or zero.
func (m *metricData) date() time.Duration {
	if len(m.points) == 0 {
		return 0
	}
	return m.points[0].at
}

// earliestStarts returns, by their date, the earliest start time of the metric's points. Those that have none are left out.
func (m *metricData) earliestStarts() map[time.Duration]time.Duration {
	earliest := map[time.Duration]time.Duration{}
	for i, p := range m.points {
		if p.start != 0 && (i == 0 || p.start != m.points[i-1].start || p.at != m.points[i-1].at) {
			earliest[p.at] = min(cmp.Or(earliest[p.at], p.start), p.start)
		}
	}
	return earliest
}

// earliestStart is likewise that of any point.
func (rm *resourceMetrics) earliestStart() time.Duration {
	earliest := nanoseconds(math.MaxUint64)
	for _, m := range rm.metrics {
		for i := range m.points {
			if start := m.points[i].start; start != 0 && m.form != summaryData {
				earliest = min(earliest, start)
			}
		}
	}
	return earliest
}
