package summary

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A brief of some figures keeps only the labels that have few values, such as a status. Most readers need no others.

const (
	// A metric's brief has at most briefCounters series, or briefDigests of any other kind.
	briefCounters, briefDigests = 64, 16
	// briefBudget is the bytes for each sketch. It is over twice as fine as those of the series that it stands for.
	briefBudget = 2000
)

// Detail says what a metric's series are, without listing them. The details of figures that have no reading in common add up.
type Detail struct {
	// Omitted are the labels that a brief has left out.
	Omitted []string
	weight  uint128
	// checksum adds up each series' weight times the hash of its labels.
	checksum uint64
	folded   bool
}

// Details has those of several metrics.
type Details map[Key]Detail

// Add adds those of other figures.
func (d Details) Add(more Details) {
	for key, m := range more {
		was := d[key]
		d[key] = Detail{append(slices.Clip(was.Omitted), m.Omitted...), was.weight.plus(m.weight), was.checksum + m.checksum, was.folded || m.folded}
	}
}

// Supersedes reports whether Settle and Larger would take nothing of a rival's metric, if this one is in their first view.
func (d Detail) Supersedes(rival Detail) bool {
	order := d.weight.compare(rival.weight)
	return order == 0 && d.checksum == rival.checksum || order >= 0 && d.folded
}

// Details returns those of the period's metrics.
func (p *Period) Details() Details {
	d := Details{}
	for _, shard := range p.slices {
		d.note(shard.figures)
	}
	return d
}

// Details returns those of the window's metrics.
func (w *Window) Details() Details {
	d := Details{}
	for _, s := range w.slices {
		d.note(s)
	}
	return d
}

func (d Details) note(s *Summary) {
	for i := range cmp.Or(s, new(Summary)).Metrics {
		d[s.Metrics[i].Key] = s.Metrics[i].detail()
	}
}

func (m *Metric) detail() Detail {
	d := Detail{weight: m.weight}
	for _, s := range m.allSeries() {
		d.checksum += ident.Mix(s.Labels.Hash(), 0, 0) * s.weight.lo
		d.folded = d.folded || s.Folded()
	}
	return d
}

// Brief returns the period's brief, and the details of the metrics that have lost labels in it.
func (p *Period) Brief() (*Period, Details) {
	brief, details := *p, Details{}
	for i, shard := range p.slices {
		if shard.figures != nil {
			brief.slices[i].figures = shard.figures.brief(details)
		}
	}
	return &brief, details
}

// Brief is Period.Brief for a window.
func (w *Window) Brief() (*Window, Details) {
	details := Details{}
	return w.each(func(s *Summary) *Summary { return s.brief(details) }), details
}

func (s *Summary) brief(details Details) *Summary {
	brief := s.withoutMetrics()
	brief.Metrics = slices.Clone(s.Metrics)
	for i := range brief.Metrics {
		m := &brief.Metrics[i]
		kept, omitted := m.narrowLabels()
		if omitted == nil {
			continue
		}
		detail := m.detail()
		detail.Omitted = omitted
		details[m.Key] = detail
		m.coarsen(kept)
		m.pruneSpreads(briefBudget)
	}
	return brief
}

// narrowLabels divides a metric's labels into those that its brief keeps, the narrowest first, and the others.
func (m *Metric) narrowLabels() (kept, omitted []string) {
	room := briefCounters
	if m.digest != nil {
		room = briefDigests
	}
	if len(m.Series) <= room {
		return nil, nil
	}
	values := map[string][]string{} // of each label, up to one too many
	for i := range m.Series {
		if m.Series[i].Labels == collapsed {
			return nil, nil
		}
		for name, value := range m.Series[i].Labels.All() {
			if seen := values[name]; len(seen) <= room && !slices.Contains(seen, value) {
				values[name] = append(seen, value)
			}
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(len(values[a])-len(values[b]), cmp.Compare(a, b)) }) {
		if n := len(values[name]); n <= room || name == UnitLabel || name == NodeLabel {
			kept, room = append(kept, name), room/n
		} else {
			omitted = append(omitted, name)
		}
	}
	return kept, omitted
}

// pruneSpreads is for a metric that has just been coarsened, and so shares no series.
func (m *Metric) pruneSpreads(budget int) {
	prune := func(f *Figures) {
		if _, ok := f.unpacked().(*spread); ok {
			f.prune(budget, MaxNodes)
		}
	}
	if m.Series == nil {
		prune(&m.Figures)
		return
	}
	for i := range m.Series {
		prune(&m.Series[i].Figures)
	}
	m.setSeries(m.Series, m.Nodes)
}

// Append appends the details' encoding.
func (d Details) Append(b []byte) []byte {
	b = wire.AppendInt(b, len(d))
	for _, key := range slices.SortedFunc(maps.Keys(d), Key.compare) {
		m := d[key]
		b = wire.AppendInt(wire.AppendBytes(append(b, byte(key.Kind)), key.Name), len(m.Omitted))
		for _, label := range m.Omitted {
			b = wire.AppendBytes(b, label)
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, m.weight.hi), m.weight.lo)
		b = wire.AppendBool(binary.BigEndian.AppendUint64(b, m.checksum), m.folded)
	}
	return b
}

// ReadDetails reads what Append wrote.
func ReadDetails(r *wire.Reader) Details {
	d := Details{}
	for n := r.Int(r.Len()); n > 0 && r.Err() == nil; n-- {
		key := Key{Kind(r.Int(int(knownKinds) - 1)), string(r.Bytes(MaxName))}
		var m Detail
		for range r.Int(r.Len()) {
			m.Omitted = append(m.Omitted, string(r.Bytes(MaxName)))
		}
		m.weight, m.checksum, m.folded = uint128{hi: r.Uvarint(), lo: r.Uvarint()}, r.Uint64(), r.Bool()
		d[key] = m
	}
	return d
}
