package summary

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A period and a window are each a section that counts nodes, a mask of the metric shards that follow, and two sections for each
// of those: its summary, and what is known of each metric's nodes. A reader ignores what follows its own fields in a section.

// Metric shards' summaries have nearly the same head, so each opens with how many bytes, up to maxShared, it shares with the one before.
// The first follows the usual head for its span.
const maxShared = 64

// blankMetricShard returns the encoding that stands before the first metric shard.
func blankMetricShard(first, last int64) []byte {
	return (&Summary{Head: spanHead(first, last)}).Append(nil)
}

// Append appends the period's encoding, which DecodePeriod reads. It takes at most MaxPeriodSize bytes beside the counters' quarters.
// A period that is larger gives up some detail for that, as fitted says.
func (p *Period) Append(b []byte) []byte {
	if p.mayBeEncoded() {
		if encoded := p.append(b); len(encoded)-len(b) <= MaxPeriodSize {
			return encoded
		}
	}
	return p.fitted(false).append(b)
}

func (p *Period) appendHead(b []byte) []byte {
	b = wire.AppendInt(binary.AppendVarint(b, p.first), len(p.nodes)<<2|oneIf(p.covers != nil)<<1|oneIf(p.coarse))
	return appendDebtors(appendCovers(appendCounts(b, timelineOf(p.nodes...), len(p.nodes)), p.covers), p.debtors)
}

func (p *Period) append(b []byte) []byte {
	figures := func(i int) *Summary { return p.slices[i].figures }
	b = appendMetricShards(wire.AppendBytes(b, p.appendHead(nil)), blankMetricShard(p.Span()), maxAllLabels, figures, p.reportersWriter())
	return p.sure.append(b)
}

// nodesWriter appends what is known of a metric's nodes.
type nodesWriter func(b []byte, metricShard int, m *Metric) []byte

func (p *Period) reportersWriter() nodesWriter {
	usual, epochs := p.usualReporters()
	return func(b []byte, i int, m *Metric) []byte {
		own := p.slices[i].reporters[m.Key]
		if slices.Equal(own, usual) {
			return wire.AppendBool(b, false)
		}
		return appendCounts(wire.AppendBool(b, true), own, epochs)
	}
}

// encodeNodes returns the second section of a metric shard.
func (s *Summary) encodeNodes(metricShard int, appendNodes nodesWriter) (nodes []byte) {
	for j := range s.Metrics {
		nodes = appendNodes(nodes, metricShard, &s.Metrics[j])
	}
	if dated, amounts := encodeDated(s), encodeAmounts(s); dated != nil || amounts != nil {
		nodes = append(wire.AppendBytes(nodes, dated), amounts...)
	}
	return nodes
}

// usualReporters returns those of a metric that every counted process reports whole, and for how many epochs a metric has any.
func (p *Period) usualReporters() (usual timeline[reporters], epochs int) {
	if p.coarse {
		return nil, 1
	}
	for i := range p.nodes {
		usual = usual.extended(reporters{nodes: p.nodes[i].counted, whole: p.nodes[i].counted}, i+1)
	}
	return usual.trimmed(), len(p.nodes)
}

// DecodePeriod reads what Append wrote, with only the metrics of some names, or all if none is given.
// Its errors wrap wire.ErrMalformed.
func DecodePeriod(b []byte, names ...string) (*Period, error) { return Wanted{Names: names}.Period(b) }

// Wanted says what to decode.
type Wanted struct {
	// Names are those of the metrics, or none for all.
	Names []string
	// Quarters is set if an hour's counters are to keep their amounts in each.
	Quarters bool
	// Shards, if there are any, are the only metric shards. Names must then be none.
	Shards []int
	// Few has a period of over ManyMetrics fail with ErrManyMetrics.
	Few bool
}

// Period is DecodePeriod.
func (wanted Wanted) Period(b []byte) (*Period, error) {
	r := wire.NewReader(b)
	head := wire.NewReader(r.Bytes(len(b)))
	first, length := head.Varint(), head.Int(MaxPeriod<<2|3)
	p := &Period{first: first, nodes: readCounts[attendance](head, length>>2).each(length >> 2), coarse: length&1 != 0}
	if length&2 != 0 {
		p.covers = readCovers(head, len(p.nodes))
	}
	if p.debtors = readDebtors(head); len(p.nodes) == 0 || p.first > math.MaxInt64/2 || p.first < math.MinInt64/2 {
		head.Fail("bad span")
	}
	if head.Err() != nil {
		return nil, head.Err()
	}
	usual, epochs := p.usualReporters()
	for i := range p.slices {
		p.slices[i].reporters = map[Key]timeline[reporters]{}
	}
	figures, err := readMetricShards(r, blankMetricShard(p.Span()), wanted, func(r *wire.Reader, i int, m *Metric) {
		p.slices[i].reporters[m.Key] = usual
		if r.Bool() {
			p.slices[i].reporters[m.Key] = readCounts[reporters](r, epochs)
		}
	})
	for i, s := range figures {
		p.slices[i].figures = s
	}
	if err == nil && p.covers != nil {
		p.sure = readSureCovers(r, len(p.nodes))
	}
	if err = cmp.Or(err, r.Err()); err != nil {
		return nil, err
	}
	return p, nil
}

// Metric shards repeat each other's labels, so they share a dictionary. Their mask then has the bit sharesLabels.
const sharesLabels = 1 << MetricShards

// maxSharedLabels bounds the text of a window's series that do. Its metric shards are held to their ceilings one by one, and
// a label may take two bytes more in a larger dictionary. A period's are held to theirs together, so they always share.
const maxSharedLabels = 256 << 10

// sharedDictionary returns that of some metric shards, or nil if each is to have its own, as when their labels have more text than mostLabels.
func sharedDictionary(all []*Summary, mostLabels int) *pairWriter {
	if len(all) < 2 {
		return nil
	}
	var b bulk
	for _, s := range all {
		for i := range s.Metrics {
			b.add(&s.Metrics[i])
		}
	}
	if b.labels+minPair*b.credits > mostLabels {
		return nil
	}
	return newPairWriter(all...)
}

func appendMetricShards(b, last []byte, sharedLabels int, figures func(metricShard int) *Summary, appendNodes nodesWriter) []byte {
	mask, all := 0, make([]*Summary, 0, MetricShards)
	for i := range MetricShards {
		if s := figures(i); !s.isBlank() {
			mask, all = mask|1<<i, append(all, s)
		}
	}
	pairs, encode := sharedDictionary(all, sharedLabels), (*Summary).Append
	defer pairs.release()
	b = wire.AppendInt(b, mask|sharesLabels*oneIf(pairs.hasPairs()))
	if pairs.hasPairs() {
		b, encode = pairs.appendPairs(pairs.withRoom(b, all...)), func(s *Summary, b []byte) []byte { return s.appendWith(b, pairs, 0) }
	}
	for i := range MetricShards {
		if s := figures(i); !s.isBlank() {
			start, shared := len(b), 0
			b = encode(s, b)
			encoded := b[start:]
			for shared < min(len(encoded), len(last), maxShared) && encoded[shared] == last[shared] {
				shared++
			}
			last = append(last[:0], encoded[:min(len(encoded), maxShared)]...)
			var room [2 * binary.MaxVarintLen64]byte
			b = wire.AppendBytes(slices.Replace(b, start, start+shared, wire.AppendInt(wire.AppendInt(room[:0], shared), len(encoded)-shared)...), s.encodeNodes(i, appendNodes))
		}
	}
	return b
}

func readMetricShards(r *wire.Reader, head []byte, wanted Wanted, readNodes func(r *wire.Reader, metricShard int, m *Metric)) (figures [MetricShards]*Summary, err error) {
	mask, needed, pairs := r.Int(2*sharesLabels-1), MetricShardsOf(wanted.Names), newPairReader()
	defer pairs.release()
	metrics := 0
	if wanted.Shards != nil {
		needed = wanted.Shards
	}
	if mask&sharesLabels != 0 {
		pairs.readPairs(r)
	}
	for i := range MetricShards {
		if mask&(1<<i) == 0 {
			continue
		}
		shared, rest, nodes := head[:r.Int(len(head))], r.Bytes(MaxSize), wire.NewReader(r.Bytes(r.Len()))
		head = append(shared, rest[:min(len(rest), maxShared-len(shared))]...)
		if r.Err() != nil || !slices.Contains(needed, i) {
			continue
		}
		s, err := decodeWith(slices.Concat(shared, rest), pairs)
		if err != nil {
			return figures, err
		}
		for j := range s.Metrics {
			if readNodes(nodes, i, &s.Metrics[j]); ShardOf(s.Metrics[j].Name, MetricShards) != i {
				nodes.Fail("a metric in the wrong slice")
			}
		}
		if readDated(nodes, s); wanted.Quarters {
			readAmounts(nodes, s)
		}
		if s.headline || s.Epochs == 0 || s.Prefix != ident.Fleet {
			nodes.Fail("not a slice")
		}
		if nodes.Err() != nil {
			return figures, nodes.Err()
		}
		if figures[i] = s; len(wanted.Names) > 0 {
			figures[i] = s.Select(Named(wanted.Names))
		}
		if metrics += len(figures[i].Metrics); wanted.Few && metrics > ManyMetrics {
			return figures, ErrManyMetrics
		}
	}
	return figures, r.Err()
}

// MetricShardsOf returns the metric shards that hold the metrics of some names, in order, or all shards for no name.
func MetricShardsOf(names []string) (wanted []int) {
	var has [MetricShards]bool
	for _, name := range names {
		has[ShardOf(name, MetricShards)] = true
	}
	for i := range MetricShards {
		if has[i] || len(names) == 0 {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

// Named returns a test for Select that passes the metrics of some names, or all for no name.
func Named(names []string) func(Key) bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return func(k Key) bool { return len(set) == 0 || set[k.Name] }
}

// Append appends the window's encoding.
func (w *Window) Append(b []byte) []byte {
	head := binary.AppendVarint(nil, w.First)
	for _, n := range w.fields() {
		head = wire.AppendInt(head, *n)
	}
	head = binary.AppendUvarint(binary.AppendUvarint(head, uint64(w.NodeEpochs)), uint64(w.Owed))
	if w.Lead > 0 || w.beyond != 0 || w.Filled > 0 || w.hasDebts() {
		head = wire.AppendBool(wire.AppendInt(head, w.Lead), w.founding)
	}
	if w.beyond != 0 || w.Filled > 0 || w.hasDebts() {
		head = binary.AppendVarint(head, int64(w.beyond))
	}
	if w.Filled > 0 || w.hasDebts() {
		head = wire.AppendInt(head, w.Filled)
	}
	if w.hasDebts() {
		head = w.appendDebts(head)
	}
	return appendMetricShards(wire.AppendBytes(b, head), blankMetricShard(w.First, w.Last()), maxSharedLabels, func(i int) *Summary { return w.slices[i] }, func(b []byte, _ int, m *Metric) []byte {
		share := w.lowest[m.Key]
		return binary.AppendVarint(binary.AppendVarint(b, int64(share.Whole-m.whole)), int64(w.MostExpected-share.Expected))
	})
}

func (c *Census) fields() []*int {
	return []*int{&c.Epochs, &c.Missing, &c.Unheard, &c.Partial, &c.Restarts, &c.Counted, &c.Expected, &c.MostExpected, &c.Feeding, &c.Incomplete, &c.Lapses}
}

// DecodeWindow is DecodePeriod for a window.
func DecodeWindow(b []byte, names ...string) (*Window, error) { return Wanted{Names: names}.Window(b) }

// Window is DecodeWindow.
func (wanted Wanted) Window(b []byte) (*Window, error) {
	r := wire.NewReader(b)
	head := wire.NewReader(r.Bytes(len(b)))
	w := &Window{Census: Census{First: head.Varint()}, lowest: map[Key]Coverage{}}
	for _, n := range w.fields() {
		*n = head.Int(maxEpochs)
	}
	w.NodeEpochs, w.Owed = int64(head.Uvarint()), int64(head.Uvarint())
	if head.Len() > 0 {
		w.Lead = head.Int(w.Epochs)
		w.founding = head.Len() > 0 && head.Bool()
	}
	if head.Len() > 0 {
		w.beyond = int(head.Varint())
	}
	if head.Len() > 0 {
		w.Filled = head.Int(w.Missing)
	}
	if head.Len() > 0 {
		w.readDebts(head)
	}
	if w.Epochs == 0 || uint(w.Known()) > 2*MaxNodes || max(w.Missing, w.Unheard, w.Partial) > w.Epochs || max(w.Counted, w.Expected, w.MostExpected, w.Feeding, w.Incomplete) > MaxNodes ||
		max(uint64(w.NodeEpochs), uint64(w.Owed)) > uint64(w.Epochs)*MaxNodes || w.First > math.MaxInt64/2 || w.First < math.MinInt64/2 {
		head.Fail("counts contradict each other")
	}
	if head.Err() != nil {
		return nil, head.Err()
	}
	var err error
	w.slices, err = readMetricShards(r, blankMetricShard(w.First, w.Last()), wanted, func(r *wire.Reader, _ int, m *Metric) {
		share := Coverage{Whole: m.whole + int(r.Varint()), Expected: w.MostExpected - int(r.Varint())}
		if w.lowest[m.Key] = share; min(share.Whole, share.Expected) < 0 || max(share.Whole, share.Expected) > MaxNodes {
			r.Fail("bad coverage")
		}
	})
	if err != nil {
		return nil, err
	}
	return w, nil
}
