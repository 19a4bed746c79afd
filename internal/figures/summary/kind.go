package summary

import (
	"fmt"

	"peerstat/internal/base/wire"
)

// Kind is a kind of metric. Each kind has a name space of its own.
type Kind uint8

// The kinds that this version knows. Their numbers are part of the format.
const (
	Gauge        Kind = iota // one number per node and set of labels; the last write wins
	Counter                  // one whole number per node and set of labels; writes add up
	Distribution             // any number of observations
	Histogram                // observations that arrive in buckets
	Set                      // members, of which the different ones are counted
	// The late kinds are growth that came in an epoch, but belongs to others. Only running totals add it.
	LateCounter
	LateHistogram
	LateDistribution
	knownKinds
)

// kinds describes each kind. A new one needs a row here, a field in Batch, and a file with its behaviour.
//
// The rest of the package knows a series only by its labels and its weight, which adds up exactly:
// a counter's sum, and otherwise the number of readings. Folding and the choice between copies go by that.
var kinds = [knownKinds]struct {
	behaviour
	name                    string
	headline, node, network int // see the methods of Kind
	// nodeSeries and networkSeries are set if the kind keeps more series than names.
	nodeSeries, networkSeries budgets
	// mayBeZero is set if a node can report the metric with a weight of 0.
	mayBeZero bool
	// quantiles is set if the kind's digests are ordered.
	quantiles bool
}{
	Gauge:        {behaviour: gaugeKind{}, name: "gauge", headline: 32, node: 5000, network: 20_000, quantiles: true},
	Counter:      {behaviour: counterKind{}, name: "counter", headline: 160, node: 5000, network: 20_000, mayBeZero: true, nodeSeries: nodeCounters, networkSeries: networkCounters},
	Distribution: {behaviour: distributionKind{}, name: "distribution", headline: 24, node: 200, network: 1000, quantiles: true, nodeSeries: nodeSketches, networkSeries: networkSketches},
	Histogram:    {behaviour: histogramKind{}, name: "histogram", headline: 24, node: 200, network: 1000, mayBeZero: true, quantiles: true, nodeSeries: nodeHistograms, networkSeries: networkHistograms},
	Set:          {behaviour: setKind{}, name: "set", headline: 4, node: 200, network: 300, mayBeZero: true},

	LateCounter:      {behaviour: lateKind{counterKind{}}, name: "late counter", headline: 160, node: 5000, network: 20_000, mayBeZero: true, nodeSeries: nodeCounters, networkSeries: networkCounters},
	LateHistogram:    {behaviour: lateKind{histogramKind{}}, name: "late histogram", headline: 24, node: 200, network: 1000, mayBeZero: true, quantiles: true, nodeSeries: nodeHistograms, networkSeries: networkHistograms},
	LateDistribution: {behaviour: lateKind{distributionKind{}}, name: "late distribution", headline: 24, node: 200, network: 1000, quantiles: true, nodeSeries: nodeSketches, networkSeries: networkSketches},
}

// Series that fold get less room than those that stay exact, since every node and every merge then fills it.
var (
	nodeCounters, networkCounters = budgets{exact: 250_000, folded: 5000}, budgets{exact: 250_000, folded: 20_000}
	nodeSketches, networkSketches = budgets{exact: 20_000, folded: 1000}, budgets{exact: 20_000, folded: 2000}
)

// Histograms get less still. A series has every bucket of all that it stands for, where a sketch is pruned.
var nodeHistograms, networkHistograms = budgets{exact: 1000, folded: 200}, budgets{exact: 4000, folded: 1000}

// behaviour takes one kind's readings from a Batch to Figures.
type behaviour interface {
	// count returns how many metrics of the kind a batch names, at most.
	count(b *Batch) int
	// list appends a write for each of them, in any order.
	list(ws []write, b *Batch) []write
	// complete checks a listed write, and does any long work that it needs.
	complete(w *write, b *Batch) error
	// appendWrite appends what a complete write adds, for the write log. readWrite is its inverse, given the write's key.
	appendWrite(b []byte, w *write) []byte
	readWrite(r *wire.Reader, w *write)
	// freeze returns a copy of what a node has taken of one series.
	freeze(c *cell) (weight uint64, d digest)
	// readFigures is the inverse of Figures.appendFigures. If packed is set it may return a packed digest.
	readFigures(r *wire.Reader, packed bool) (weight uint128, d digest)
}

// collector gathers the readings of one write or one series in bounded memory. Gauges and counters need none.
type collector interface {
	// addTo adds the readings to a series' collector, or to a new one if that is nil, and returns it. The two share no mutable state.
	addTo(series collector) collector
	// digest returns a copy of the readings.
	digest() digest
}

// orNew returns a series' collector, which is a *T, or a new one if it has none.
func orNew[T any](series collector) *T {
	if c, ok := any(series).(*T); ok {
		return c
	}
	return new(T)
}

// digest is what Figures know of their readings beside the weight. It is immutable. Counters have none, but for an hour's amounts.
type digest interface {
	append(b []byte) []byte
	// size estimates the bytes of the encoding.
	size() int
	// entries bounds them: they are at most 340, and 48 for each entry.
	entries() int
	// pack returns the form that takes the least memory, and unpack the one that can be pruned and queried.
	pack() digest
	unpack() digest
	// merge returns the unpacked sum, without loss, of those parts that have a digest. The receiver only tells their kind.
	merge(parts []*Figures) digest
	// prune gives up precision to fit a budget of bytes, if the kind can. See sketch.Sketch.Prune for nodes.
	prune(budget, nodes int) digest
}

// Kinds returns all kinds, in order.
func Kinds() []Kind {
	all := make([]Kind, knownKinds)
	for kind := range knownKinds {
		all[kind] = kind
	}
	return all
}

func (k Kind) String() string {
	if k >= knownKinds {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kinds[k].name
}

// HasQuantiles reports whether the kind's readings are numbers that can be ranked.
func (k Kind) HasQuantiles() bool { return kinds[k].quantiles }

// NodeLimit returns how many names of a kind one node takes in an epoch beside its
// established ones, and at least how many series it keeps without folding.
func (k Kind) NodeLimit() int { return kinds[k].node }

// NetworkLimit returns how many names of a kind a merged summary holds, and at least how many
// series it keeps without folding.
func (k Kind) NetworkLimit() int { return kinds[k].network }

// HeadlineLimit returns how many metrics of a kind a headline holds.
func (k Kind) HeadlineLimit() int { return kinds[k].headline }
