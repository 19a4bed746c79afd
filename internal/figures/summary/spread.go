package summary

import (
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/sketch"
)

// Byte budgets for one sketch. With one gauge and one counter under names of
// ordinary length, a cluster's summary fits one datagram.
const (
	clusterBudget  = 1000 // shared with the gauge's top nodes
	seriesBudget   = 720  // of a labelled series, and the least that top nodes leave
	totalList      = 400  // within which a total keeps every reading: about what its sketch would take
	hardDataBudget = 1950 // when the others would miss the error targets
	readerBudget   = 6000 // for what is only read, and so should lose next to nothing
	// The series of such a metric share readerRoom, or thousands of them would pass MaxSize and fold.
	readerRoom = 3_000_000
	// A series with fewThresholds cannot be pruned by enough to pay for trying.
	fewThresholds = 128
)

// spread is the digest of a gauge or a distribution.
type spread struct {
	ranks sketch.Sketch
	sum   *exact // nil for a single reading
}

func (s *spread) append(b []byte) []byte {
	if s.ranks.Count() == 1 {
		return appendNumber(b, s.ranks.Min())
	}
	l := lists.Get().(*list)
	defer lists.Put(l)
	if places, ok := l.encode(s.ranks); ok && len(l.encoded) < s.ranks.Size() {
		return append(s.sum.append(wire.AppendInt(b, places<<formBits|formList)), l.encoded...)
	}
	return s.ranks.Append(s.sum.append(append(b, formSketch)))
}

// readSpread returns a number of readings and their spread. If packed is set it only checks those of a sketch or a list.
func readSpread(r *wire.Reader, packed bool) (uint128, digest) {
	start := *r
	first := r.Uvarint()
	form, rest := first%(1<<formBits), first>>formBits
	var (
		s          spread
		thresholds int
		count      uint64
		after      []byte
		err        error
	)
	switch {
	case form == formBuckets:
		r.Fail("figures of another kind")
	case form == formSketch:
		s.sum = readExact(r)
		if packed {
			thresholds, count, after, err = sketch.Skim(r.Rest())
		} else {
			s.ranks, after, err = sketch.Decode(r.Rest())
		}
		resume(r, after, err)
	case form == formList && rest <= maxPlaces:
		l := lists.Get().(*list)
		defer lists.Put(l)
		s.sum = readExact(r)
		if packed {
			count = l.read(r, int(rest))
			thresholds = len(l.obs)
		} else {
			l.read(r, int(rest))
			s.ranks = sketch.Exact(l.obs)
		}
	default:
		s.ranks = sketch.One(readNumber(r, first))
	}
	if count > 0 && r.Err() == nil {
		return uint128{lo: count}, &packedSpread{string(start.Take(start.Len() - r.Len())), thresholds}
	}
	return uint128{lo: s.ranks.Count()}, new(s)
}

func (s *spread) size() int {
	if s.sum == nil {
		return 8
	}
	return 10 + s.ranks.Size()
}

func (s *spread) entries() int { return s.ranks.Len() }

// packAbove is the most thresholds that are not worth packing.
const packAbove = 2

func (s *spread) pack() digest {
	if s.ranks.Len() <= packAbove || s.ranks.Len() > sketch.MaxEntries {
		return s
	}
	return &packedSpread{string(s.append(make([]byte, 0, 1024))), s.ranks.Len()}
}

func (s *spread) unpack() digest { return s }

func (*spread) merge(parts []*Figures) digest { return sumSpreads(parts) }

// Of more than fewParts spreads, only one at a time is unpacked.
const fewParts = 128

func sumSpreads(parts []*Figures) *spread {
	var sum adder
	var single exact
	var many sketch.Sum
	few := make([]sketch.Sketch, 0, min(len(parts), fewParts))
	for _, p := range parts {
		s, ok := p.unpacked().(*spread)
		if !ok {
			continue
		}
		if sum.add(s.exactSum(&single)); len(parts) <= fewParts {
			few = append(few, s.ranks)
		} else {
			many.Add(s.ranks)
		}
	}
	if len(parts) > fewParts {
		return &spread{many.Sketch(), &sum.sum}
	}
	return &spread{sketch.Merge(few...), &sum.sum}
}

func (s *spread) prune(budget, nodes int) digest {
	if s.ranks.Len() <= fewThresholds && budget <= seriesBudget || listFits(s.ranks, budget) {
		return s
	}
	return &spread{s.ranks.Prune(budget, max(budget, hardDataBudget), nodes), s.sum}
}

func (s *spread) exactSum(spare *exact) *exact {
	if s.sum != nil {
		return s.sum
	}
	return spare.set(s.ranks.Min())
}

func (s *spread) extremes() (lowest, highest float64) { return s.ranks.Min(), s.ranks.Max() }

func (s *spread) quantile(q float64) Quantile {
	return Quantile{Quantile: s.ranks.Query(q), HasValue: s.ranks.Count() > 0}
}

func (s *spread) share(le float64) sketch.Share { return s.ranks.Share(le) }

// ranks returns the sketch of a spread, and an empty one for other figures.
func (f *Figures) ranks() sketch.Sketch {
	if s, ok := f.unpacked().(*spread); ok {
		return s.ranks
	}
	return sketch.Sketch{}
}

// packedSpread is the encoding of a spread that has at most so many thresholds, and stands in for it in a series.
// That takes a tenth of the memory, so a merge of many parts has only one series at a time in full.
type packedSpread struct {
	encoded    string
	thresholds int
}

func (p *packedSpread) append(b []byte) []byte         { return append(b, p.encoded...) }
func (p *packedSpread) size() int                      { return len(p.encoded) }
func (p *packedSpread) entries() int                   { return p.thresholds }
func (p *packedSpread) pack() digest                   { return p }
func (*packedSpread) merge(parts []*Figures) digest    { return sumSpreads(parts) }
func (p *packedSpread) prune(budget, nodes int) digest { return p.unpack().prune(budget, nodes) }

func (p *packedSpread) unpack() digest {
	_, full := readSpread(wire.NewReader([]byte(p.encoded)), false)
	return full
}
