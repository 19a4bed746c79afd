package scrape

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/ingest/growth"
)

const (
	// maxFamily bounds a wanted metric's bytes, and maxLine those of one of its series.
	maxFamily = 16 << 20
	// The fields of a MetricFamily.
	nameField, typeField, metricField = 1, 3, 4
	// labelField is that of a Metric.
	labelField = 1
)

var errProtobuf = errors.New("the page is not in Prometheus's protobuf format")

// readProtobuf streams a page of length-delimited families. It passes over those that are not
// wanted, and decodes the others a series at a time.
func (p *page) readProtobuf(body io.Reader) error {
	r := bufio.NewReaderSize(body, chunk)
	var family bytes.Buffer
	for {
		size, err := binary.ReadUvarint(r)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case size > maxBody:
			return errProtobuf
		}
		// Every known writer puts the name first. If one does not, the whole family is read to find it.
		head, _ := r.Peek(min(int(size), 512))
		into := io.Writer(&family)
		if name := nameIn(head); name != "" && !p.wantsFamily(name) {
			into = io.Discard
		} else if size > maxFamily {
			return fmt.Errorf("the metric %.128q takes more than %d MiB", name, maxFamily>>20)
		}
		family.Reset()
		if _, err := io.CopyN(into, r, int64(size)); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		if err := p.readFamily(family.Bytes()); err != nil {
			return err
		}
	}
}

// eachField visits a message's fields with their encoded values, until visit fails.
func eachField(message []byte, visit func(protowire.Number, []byte) error) error {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return errProtobuf
		}
		_, _, tag := protowire.ConsumeTag(message)
		if err := visit(number, message[tag:size]); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

// nameIn returns the name of a family, of which it may be given only the start.
func nameIn(family []byte) (name string) {
	_ = eachField(family, func(number protowire.Number, value []byte) error {
		if number == nameField {
			name, _ = protowire.ConsumeString(value)
		}
		return nil
	})
	return name
}

func (p *page) readFamily(family []byte) error {
	if len(family) == 0 {
		return nil
	}
	parsers <- struct{}{}
	defer func() { <-parsers }()
	name := nameIn(family)
	return eachField(family, func(number protowire.Number, value []byte) error {
		switch {
		case !p.wantsFamily(name):
		case number == typeField:
			kind, _ := protowire.ConsumeVarint(value)
			p.types[name] = strings.ToLower(dto.MetricType(kind).String())
		case number == metricField:
			encoded, n := protowire.ConsumeBytes(value)
			if n < 0 || n > maxLine {
				return errSeries(name)
			}
			return p.addMetric(name, encoded)
		}
		return nil
	})
}

func errSeries(name string) error {
	return fmt.Errorf("a series of %s is not valid protobuf, or is longer than %d KiB", name, maxLine>>10)
}

// splitMetric returns the encoding of a series' labels, which is good until the next call, and decodes the rest.
func (p *page) splitMetric(encoded []byte) (labels []byte, m *dto.Metric, err error) {
	p.key, p.rest, m = p.key[:0], p.rest[:0], new(dto.Metric)
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		switch {
		case size < 0:
			return nil, nil, errProtobuf
		case number == labelField:
			p.key = append(p.key, encoded[:size]...)
		default:
			p.rest = append(p.rest, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return p.key, m, proto.Unmarshal(p.rest, m)
}

// identityOf returns that of a sample with some encoded labels, and perhaps one more. No line of text has its key, which ends in a line feed.
func (p *page) identityOf(name string, labels []byte, more ...*dto.LabelPair) (*identity, error) {
	p.key = append(append(labels, 0), name...) // No field begins with 0.
	for _, l := range more {
		p.key = append(append(p.key, 0), l.GetValue()...)
	}
	p.key = append(p.key, '\n')
	if id, known := p.Get(p.key); known {
		return id, nil
	}
	var m dto.Metric
	if proto.Unmarshal(labels, &m) != nil {
		return nil, errSeries(name)
	}
	return p.identify(p.key, name, append(m.GetLabel(), more...)), nil
}

// addMetric adds the samples that the text format would have for a series, so that a selection means the same in both.
func (p *page) addMetric(name string, encoded []byte) error {
	labels, m, err := p.splitMetric(encoded)
	if err != nil {
		return errSeries(name)
	}
	own, err := p.identityOf(name, labels)
	if err != nil {
		return err
	}
	add := func(s sample) {
		if s.stamp = stampOf(m.TimestampMs); err == nil {
			err = p.add(s)
		}
	}
	// A histogram's own selection takes it whole.
	addPart := func(suffix string, value float64, label string, bound float64) {
		if err != nil || !slices.ContainsFunc(p.uses[name+suffix], func(u use) bool { return u.part == whole }) {
			return
		}
		var more []*dto.LabelPair
		if label != "" {
			more = []*dto.LabelPair{{Name: &label, Value: new(strconv.FormatFloat(bound, 'g', -1, 64))}}
		}
		s := sample{value: value, partOfWhole: true}
		s.identity, err = p.identityOf(name+suffix, labels, more...)
		add(s)
	}
	family, created := name, m.GetCounter().GetCreatedTimestamp()
	switch h, s := m.GetHistogram(), m.GetSummary(); {
	case h != nil:
		created = h.GetCreatedTimestamp()
		add(sample{identity: own, buckets: h})
		addPart("_count", countOf(h), "", 0)
		addPart("_sum", h.GetSampleSum(), "", 0)
		for _, b := range classicBuckets(h) {
			addPart("_bucket", b.count, "le", b.le)
		}
	case s != nil:
		created = s.GetCreatedTimestamp()
		addPart("_count", float64(s.GetSampleCount()), "", 0)
		addPart("_sum", s.GetSampleSum(), "", 0)
		for _, q := range s.GetQuantile() {
			addPart("", q.GetValue(), "quantile", q.GetQuantile())
		}
	default:
		family = strings.TrimSuffix(name, "_total")
		add(sample{identity: own, value: m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetUntyped().GetValue()})
	}
	if created != nil {
		p.noteCreated(family, own.birthID, seconds(float64(created.GetSeconds())+float64(created.GetNanos())/1e9))
	}
	return err
}

func countOf(h *dto.Histogram) float64 {
	return cmp.Or(h.GetSampleCountFloat(), float64(h.GetSampleCount()))
}

// classicBuckets returns h's explicit buckets, with the one for +Inf that protobuf may leave out.
func classicBuckets(h *dto.Histogram) []classicBucket {
	buckets := make([]classicBucket, 0, len(h.GetBucket())+1)
	for _, b := range h.GetBucket() {
		buckets = append(buckets, classicBucket{b.GetUpperBound(), cmp.Or(b.GetCumulativeCountFloat(), float64(b.GetCumulativeCount()))})
	}
	if slices.ContainsFunc(buckets, func(b classicBucket) bool { return math.IsInf(b.le, 1) }) {
		return buckets
	}
	return append(buckets, classicBucket{math.Inf(1), countOf(h)})
}

// totalOf returns a histogram with its classic buckets, its native ones, or both.
func totalOf(h *dto.Histogram) (growth.Total, growth.Layout, error) {
	var layout growth.Layout
	buckets, err := classic(classicBuckets(h), 0, false)
	if err == nil && (h.GetZeroThreshold() > 0 || h.GetZeroCount() > 0 || h.GetZeroCountFloat() > 0 || len(h.GetPositiveSpan())+len(h.GetNegativeSpan()) > 0) {
		var fine histogram.Histogram
		fine, err = native(h)
		buckets, layout.Scale = fine.Refine(buckets), int8(h.GetSchema())
	}
	layout.Unbucketed = countOf(h) - float64(buckets.Count())
	total := growth.Total{Value: float64(buckets.Count()), Buckets: buckets.Pack(), Sum: math.NaN()}
	if h.SampleSum != nil {
		total.Sum = h.GetSampleSum()
	}
	return total, layout, err
}

func native(h *dto.Histogram) (histogram.Histogram, error) {
	zeros, zeroErr := observations(cmp.Or(h.GetZeroCountFloat(), float64(h.GetZeroCount())))
	positive, positiveErr := expand(h.GetPositiveSpan(), h.GetPositiveDelta(), h.GetPositiveCount())
	negative, negativeErr := expand(h.GetNegativeSpan(), h.GetNegativeDelta(), h.GetNegativeCount())
	if err := cmp.Or(zeroErr, positiveErr, negativeErr); err != nil {
		return histogram.Histogram{}, err
	}
	return histogram.Exponential{
		Scale: int(h.GetSchema()), ZeroThreshold: h.GetZeroThreshold(), ZeroCount: zeros, Positive: positive, Negative: negative,
	}.Histogram()
}

// expand lists one side's buckets. Their counts come as they are, or each as its difference from the last.
func expand(spans []*dto.BucketSpan, deltas []int64, counts []float64) ([]histogram.Bucket, error) {
	var running int64
	for _, delta := range deltas {
		running += delta
		counts = append(counts, float64(running))
	}
	errSpans := errors.New("a native histogram's spans do not fit its buckets")
	buckets := make([]histogram.Bucket, 0, len(counts))
	var index int64
	for _, span := range spans {
		index += int64(span.GetOffset())
		for range span.GetLength() {
			if len(buckets) == len(counts) {
				return nil, errSpans
			}
			n, err := observations(counts[len(buckets)])
			if err != nil {
				return nil, err
			}
			buckets = append(buckets, histogram.Bucket{Index: index, Count: n})
			index++
		}
	}
	if len(buckets) < len(counts) {
		return nil, errSpans
	}
	return buckets, nil
}
