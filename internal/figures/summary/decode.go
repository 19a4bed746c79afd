package summary

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// Decode reads what Append wrote, and ignores any bytes after its last field. The result does not
// alias b, and errors wrap wire.ErrMalformed. It limits the number of metrics and series
// only by MaxSize.
func Decode(b []byte) (*Summary, error) { return decodeWith(b, nil) }

// decodeWith takes the labels from a dictionary, unless the summary has its own.
func decodeWith(b []byte, pairs *pairReader) (*Summary, error) {
	r := wire.NewReader(b)
	if len(b) > MaxSize {
		r.Fail("summary is too long")
	}
	head, flags := readHead(r)
	s := &Summary{Head: head, headline: flags&isHeadline != 0}
	if pairs == nil || flags&hasLabels != 0 {
		pairs = newPairReader()
		defer pairs.release()
	}
	d := decoder{context: context{summary: s}, r: r, pairs: pairs}
	if flags&hasLabels != 0 {
		d.pairs.readPairs(r)
	}
	const usual = 256
	n := r.Int(r.Len() / 2)
	s.Metrics = make([]Metric, 0, min(n, usual))
	for ; n > 0 && r.Err() == nil; n-- {
		if len(s.Metrics) == sampled {
			s.Metrics = slices.Grow(s.Metrics, min(n, ManyMetrics))
		}
		s.Metrics = append(s.Metrics, d.readMetric())
	}
	if flags&hasAbsences != 0 {
		s.readAbsences(r)
	}
	if flags&hasSenders != 0 {
		s.readSenders(r)
	}
	if flags&hasTails != 0 && r.Err() == nil {
		d.readTails()
	}
	s.readTagged(r)
	if r.Err() != nil {
		return nil, r.Err()
	}
	return s, nil
}

// readTagged reads the fields that end a summary, up to one that it does not know.
func (s *Summary) readTagged(r *wire.Reader) {
	for r.Len() > 0 {
		switch r.Byte() {
		case clocksTag:
			s.Clocks = Clocks(r.Bytes(5 * len(clockCounts{})))
		case lotsTag:
			s.Lots = Lots(r.Bytes(maxLotsSize))
		case agesTag:
			s.readAges(r)
		case neverFoldsTag:
			s.readNeverFolding(r)
		case samplesTag:
			s.Samples = Samples(r.Bytes(maxSamplesSize))
		default:
			return
		}
	}
}

type decoder struct {
	context
	r     *wire.Reader
	pairs *pairReader
	// labels is the length of all series' labels so far, and credits that of the folds'.
	labels, credits int
}

// checkKey is less strict than CheckName, whose idea of a printable character
// changes with the version of Unicode that a node was built with.
func checkKey(r *wire.Reader, last, key Key) {
	if key.Kind >= knownKinds {
		r.Fail("unknown kind of metric")
	} else if key.Name == "" || !utf8.ValidString(key.Name) {
		r.Fail("bad metric name")
	} else if key.compare(last) <= 0 {
		r.Fail("metrics out of order")
	}
}

func (d *decoder) readKey(flags byte) Key {
	key := Key{Kind: kindIn(flags), Name: readAfter(d.r, d.last.Name, MaxName)}
	checkKey(d.r, d.last, key)
	d.last = key
	return key
}

func (d *decoder) readMetric() Metric {
	r, s := d.r, d.summary
	flags := r.Byte()
	m := Metric{Key: d.readKey(flags), established: flags&isEstablished != 0}
	nodes := s.Counted
	if flags&fewerNodes != 0 {
		nodes = r.Int(s.mostNodes())
	}
	m.whole = nodes
	if flags&isIncomplete != 0 {
		m.Incomplete = r.Int(s.mostNodes())
		m.whole -= r.Int(nodes)
	}
	switch {
	case r.Err() != nil: // The kind may be unknown.
		return m
	case nodes == 0:
		if m.Incomplete == 0 {
			r.Fail("a metric of no node")
		}
		return m
	case flags&isLabelled == 0:
		m.Figures = d.readFigures(m.Kind, nodes, false)
		if m.Kind == Gauge && s.Epochs == 0 && m.Count() != uint64(nodes) {
			r.Fail("figures do not match the number of nodes")
		}
	default:
		series := d.readSeries(m.Kind, nodes)
		if r.Err() != nil {
			return m
		}
		m.setSeries(series, nodes)
		m.folds = d.readFolds(m.weight)
	}
	d.checkWeight(m.Kind, m.weight, nodes)
	if m.Kind == Gauge && s.Prefix != ident.Fleet && r.Err() == nil {
		d.readTop(&m)
	}
	return m
}

func (d *decoder) readFigures(kind Kind, nodes int, packed bool) Figures {
	f := Figures{Nodes: nodes}
	f.weight, f.digest = kinds[kind].readFigures(d.r, packed)
	if f.weight.lo < uint64(nodes) && !kinds[kind].mayBeZero {
		d.r.Fail("figures do not match the number of nodes")
	}
	return f
}

// checkWeight holds a metric to what its nodes can have taken, so that no merge overflows.
func (d *decoder) checkWeight(kind Kind, weight uint128, nodes int) {
	most := uint128{lo: uint64(nodes) * MaxObservations}
	if d.summary.Epochs > 0 {
		most = windowWeight(kind)
	} else if kind.Plain() == Counter {
		most = uint128{uint64(nodes) >> 1, uint64(nodes) << 63}
	}
	if weight.compare(most) > 0 {
		d.r.Fail("figures do not match the number of nodes")
	}
}

func (d *decoder) readSeries(kind Kind, nodes int) []Series {
	r := d.r
	series := make([]Series, r.Int(r.Len()/2))
	d.pairs.beginMetric(len(series))
	for i := range series {
		if i == sampled {
			d.pairs.all = growAlike(d.pairs.all, 0, len(series), 0)
		}
		d.pairs.readLabels(r)
		own := 1
		if nodes > 1 {
			own = r.Int(nodes)
		}
		series[i].Figures = d.readFigures(kind, own, true)
		if own == 0 || d.labels+d.pairs.length > maxAllLabels {
			r.Fail("a series of no node, or too many labels")
		}
		if r.Err() != nil {
			return nil
		}
	}
	if d.pairs.length == 0 {
		r.Fail("series without labels")
	}
	text, start := d.pairs.text(), 0
	d.labels += len(text)
	for i, end := range d.pairs.ends {
		series[i].Labels, start = (Labels{text[start:end]}), end
		if i > 0 && compareSeries(&series[i-1], &series[i]) >= 0 {
			r.Fail("series out of order")
		}
	}
	return series
}

func (d *decoder) readFolds(weight uint128) (folds []fold) {
	r := d.r
	for i := range r.Int(r.Len()) {
		f := fold{label: string(r.Bytes(MaxName)), floor: readUint128(r)}
		if f.label == "" || i > 0 && f.label <= folds[i-1].label || f.floor.compare(weight) > 0 {
			r.Fail("bad fold")
			return nil
		}
		id, n := int32(0), r.Int(min(r.Len()/2, len(d.pairs.bounds)))
		f.credits = slices.Grow(f.credits, n)
		d.pairs.beginMetric(0)
		for j := range n {
			previous := id
			id = d.pairs.readID(r, id)
			lost := readUint128(r)
			if r.Err() != nil || lost.compare(f.floor) > 0 || j > 0 && bytes.Compare(d.pairs.pair(id), d.pairs.pair(previous)) <= 0 {
				r.Fail("bad fold")
				return nil
			}
			d.pairs.all, d.pairs.length = append(d.pairs.all, id), d.pairs.length+len(d.pairs.pair(id))
			f.credits = append(f.credits, credit{amount: f.floor.minus(lost)})
		}
		if d.credits += d.pairs.length; d.credits > 2*maxAllLabels {
			r.Fail("too many labels")
			return nil
		}
		text := d.pairs.text()
		for j, id := range d.pairs.all {
			length := len(d.pairs.pair(id))
			f.credits[j].pair, text = text[:length], text[length:]
		}
		folds = append(folds, f)
	}
	return folds
}

func (s *Summary) readAbsences(r *wire.Reader) {
	if n := int(r.Byte()); n > 0 {
		s.cuts = make([]cut, knownKinds)
		for kind := range n + impliedCuts {
			if c := readCut(r); kind < len(s.cuts) {
				s.cuts[kind] = c
			}
		}
	}
	s.Dropped = readKeys(r, MaxDropped)
	if s.Dropped != nil {
		s.refusers = map[Key]int{}
	}
	for _, key := range s.Dropped {
		s.refusers[key] = r.Int(s.mostNodes())
	}
	s.MoreDropped = r.Bool()
}

func readCut(r *wire.Reader) (c cut) {
	n := r.Int(math.MaxInt32)
	c.marked, c.open = readHashes(r, n>>1), n&1 != 0
	if c.open {
		c.from = r.Uint32()
		c.spared = readHashes(r, r.Int(r.Len()))
	}
	return c
}

func readHashes(r *wire.Reader, n int) (hashes []uint32) {
	for ; n > 0 && r.Err() == nil; n-- {
		hashes = append(hashes, r.Uint32())
	}
	if !slices.IsSorted(hashes) {
		r.Fail("cuts out of order")
	}
	return hashes
}
