package summary

import (
	"encoding/binary"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A ranking opens with one of these, or with listed plus its number of nodes.
const (
	unranked   = iota // or ranked by the gauge's own list of top nodes
	onlyItself        // the name follows of the node whose figures are the metric's
	listed
)

// recentNodes is how many nodes' names a later metric can refer back to.
const recentNodes = 63

// listsTop reports whether a metric's ranking is no more than a name and a reading for each of its top nodes.
func (c *context) listsTop(m *Metric) bool {
	return m.Kind == Gauge && m.Series == nil && c.summary.Epochs == 0 && c.summary.Prefix != ident.Fleet
}

// ranksOnlyItself reports whether the ranking's only figures are the metric's.
func (m *Metric) ranksOnlyItself() bool {
	_, alone := m.onlyNode()
	return alone && len(m.Series) <= fewSeries
}

// rankingSize estimates the bytes of the ranking's encoding.
func (m *Metric) rankingSize() int {
	if m.ranking != nil && (m.ranksOnlyItself() || m.Kind == Gauge && m.Series == nil && m.Count() == uint64(m.Nodes)) {
		return perNode * len(m.ranking.nodes)
	}
	return m.ranking.size()
}

const perNode = 16

// size is rankingSize if each node's figures are written in full.
func (r *ranking) size() (size int) {
	if r == nil {
		return 0
	}
	for i := range r.nodes {
		size += perNode + r.nodes[i].figuresSize()
	}
	return size + 8*len(r.rest.stairs)
}

// appendNode writes a node's name. One that several metrics name is spelt once.
func (e *encoder) appendNode(b []byte, name string) []byte {
	recent := e.nodes[max(len(e.nodes)-recentNodes, 0):]
	if at := slices.Index(recent, name); at >= 0 {
		return wire.AppendInt(b, (len(recent)-at)<<1)
	}
	e.nodes = append(e.nodes, name)
	return append(wire.AppendInt(b, len(name)<<1|1), name...)
}

func (d *decoder) readNode() string {
	switch code := d.r.Int(ident.MaxName<<1 | 1); {
	case code&1 != 0:
		d.nodes = append(d.nodes, string(d.r.Take(code>>1)))
		return d.nodes[len(d.nodes)-1]
	case code > 0 && code>>1 <= len(d.nodes):
		return d.nodes[len(d.nodes)-code>>1]
	}
	d.r.Fail("unknown top node")
	return ""
}

// appendTop writes the list that ends a region's gauge. It is empty unless it says all of the ranking.
func (e *encoder) appendTop(b []byte, m *Metric) []byte {
	all := m.Top()
	if !e.listsTop(m) || all != nil && m.ranking.rest.above(all[len(all)-1].Value) > 0 {
		all = nil
	}
	b = wire.AppendInt(b, len(all))
	for i, top := range all {
		if b = e.appendNode(b, top.Node); i > 0 { // The first has the maximum.
			b = appendNumber(b, top.Value)
		}
	}
	return b
}

func (d *decoder) readTop(m *Metric) {
	r := d.r
	nodes := make([]rankedNode, r.Int(min(TopNodes, m.Nodes)))
	for i := range nodes {
		name, reading := d.readNode(), cell{}
		if i > 0 || m.Series != nil {
			reading.gauge = readNumber(r, r.Uvarint())
		} else {
			reading.gauge = m.Max()
		}
		if i > 0 && reading.gauge > nodes[i-1].Max() {
			r.Fail("top nodes out of order")
		}
		nodes[i] = rankedNode{name: name, Figures: reading.figures(Gauge)}
	}
	switch {
	case len(nodes) == 0 || slices.ContainsFunc(nodes, func(n rankedNode) bool { return n.name == "" }):
	case m.Nodes == 1 && d.summary.Epochs == 0: // A saved summary may have labels too.
		m.rankAlone(nodes[0].name)
	case !d.listsTop(m):
	case len(nodes) == m.Nodes:
		m.ranking = &ranking{nodes: nodes}
	case len(nodes) == TopNodes:
		m.ranking = &ranking{nodes, ceiling{1, []stair{{nodes[TopNodes-1].Max(), 0}}}}
	}
}

// needsTails is true of any window, so that the heads of its metric shards are alike.
func (e *encoder) needsTails() bool {
	return e.summary.Epochs > 0 || slices.ContainsFunc(e.summary.Metrics, func(m Metric) bool {
		return m.ranking != nil && !e.listsTop(&m) || slices.ContainsFunc(m.folds, func(f fold) bool { return len(f.tail) > 0 })
	})
}

// appendTails writes, for each metric with quantiles, the tails of its folds and its ranking.
func (e *encoder) appendTails(b []byte) []byte {
	metrics := e.summary.Metrics
	for i := range metrics {
		if m := &metrics[i]; m.Kind.HasQuantiles() && !m.weight.isZero() {
			for _, f := range m.folds {
				b = appendStairs(b, f.tail)
			}
			b = e.appendRanking(b, m)
		}
	}
	return b
}

func (d *decoder) readTails() {
	for i := range d.summary.Metrics {
		if m := &d.summary.Metrics[i]; m.Kind.HasQuantiles() && !m.weight.isZero() {
			for j := range m.folds {
				m.folds[j].tail = readCeiling(d.r, m.folds[j].floor.lo).stairs
			}
			d.readRanking(m)
		}
	}
}

func (e *encoder) appendRanking(b []byte, m *Metric) []byte {
	r := m.ranking
	switch {
	case r == nil || e.listsTop(m):
		return wire.AppendInt(b, unranked)
	case m.ranksOnlyItself():
		return e.appendNode(wire.AppendInt(b, onlyItself), r.nodes[0].name)
	}
	b = appendStairs(binary.AppendUvarint(wire.AppendInt(b, listed+len(r.nodes)), r.rest.all), r.rest.stairs)
	spelt := m.speltValues()
	for i := range r.nodes {
		n := &r.nodes[i]
		places := placesAmong(spelt, &n.Figures)
		b = wire.AppendInt(binary.AppendUvarint(e.appendNode(b, n.name), n.lost), len(places))
		for _, at := range places {
			b = wire.AppendInt(b, at)
		}
		if places == nil {
			b = n.appendFigures(b)
		}
	}
	return b
}

// maxPlaced is the most readings of a node that are written as their places among its metric's.
const maxPlaced = 16

// speltValues returns the thresholds in the encoding of a metric without labels.
func (m *Metric) speltValues() (values []float64) {
	if m.Series == nil {
		for v := range m.ranks().Thresholds() {
			values = append(values, v)
		}
	}
	return values
}

// placesAmong returns where each reading is among some sorted values, or nil unless they are few, known, and all there.
func placesAmong(values []float64, f *Figures) (places []int) {
	obs, exact := f.ranks().Observations(nil)
	if !exact || f.Count() > maxPlaced {
		return nil
	}
	for _, o := range obs {
		at, found := slices.BinarySearch(values, o.Value)
		if !found {
			return nil
		}
		places = append(places, slices.Repeat([]int{at}, int(o.Weight))...)
	}
	return places
}

func (d *decoder) readNodeFigures(kind Kind, spelt []float64) Figures {
	n := d.r.Int(maxPlaced * min(len(spelt), 1))
	if n == 0 {
		return d.readFigures(kind, 1, false)
	}
	var s stream
	for range n {
		s.observe(Observation{Value: spelt[d.r.Int(len(spelt)-1)], Weight: 1})
	}
	return Figures{Nodes: 1, weight: uint128{lo: uint64(n)}, digest: s.digest()}
}

// maxRanked is the most nodes that a ranking may list. It leaves room for later versions to name more.
const maxRanked = 1024

func (d *decoder) readRanking(m *Metric) {
	r := d.r
	form := r.Int(listed + min(r.Len(), maxRanked))
	switch form {
	case unranked:
		return
	case onlyItself:
		m.rankAlone(d.readNode())
	default:
		m.ranking = &ranking{rest: readCeiling(r, r.Uvarint()), nodes: make([]rankedNode, form-listed)}
		spelt := m.speltValues()
		for i := range m.ranking.nodes {
			m.ranking.nodes[i] = rankedNode{name: d.readNode(), lost: r.Uvarint(), Figures: d.readNodeFigures(m.Kind, spelt)}
		}
	}
	var named uint128
	for _, n := range m.ranking.nodes {
		if named = named.plus(n.weight); n.name == "" || n.lost > min(m.ranking.rest.all, m.weight.lo-n.weight.lo) {
			r.Fail("bad node in a ranking")
		}
	}
	if named.compare(m.weight) > 0 || m.ranking.rest.all > m.weight.lo {
		r.Fail("nodes have more readings than their metric")
	}
}
