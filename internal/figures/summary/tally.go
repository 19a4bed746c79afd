package summary

import (
	"math/bits"
	"slices"
)

// tally is all that a node has taken of one metric in an epoch.
type tally struct {
	Key
	established, incomplete, folded bool
	// neverFolds is set once a batch has named the metric in NeverFold.
	neverFolds bool
	// givenUp is set on a gauge with too many series to hold.
	givenUp bool
	amount  uint64 // of all cells

	cells  []cell
	index  map[Labels]int // of cells, once they are too many to search
	cost   int            // of cells
	labels int            // likewise
	bytes  int            // the memory of cells with those labels
	// loose and packed are the memory of the cells' streams, beside digestMemory for each. One that has over mostLoose is shrunk, unless that is zero.
	loose, packed, mostLoose int
	folds                    []fold
	sieve                    *sieve // nil for most
	// ages is nil unless the metric is late growth.
	ages *Ages
}

// cell is all that a node has taken of one series.
type cell struct {
	labels    Labels
	gauge     float64
	doubted   bool  // the gauge has been taken back
	inputs    Input // that have set the gauge
	amount    uint64
	collector collector
}

func (t *tally) extra() int { return max(t.cost-1, 0) }

// take adds a write, and returns by how much extra has grown.
func (t *tally) take(w *write, b *Batch) (growth int) {
	if w.effect == exempts {
		t.neverFolds = true
		return 0
	}
	if t.givenUp || w.effect == flags || w.effect == doubts {
		t.incomplete = true
		return 0
	}
	before := t.extra()
	if w.effect == absorbs {
		t.absorb(w.part)
		return t.extra() - before
	}
	labels, input := w.series(b)
	at := t.placeFor(w, labels)
	c := &t.cells[at]
	c.set(w.gauge, w.effect == withdraws, input)
	t.add(c, w.amount, w.more)
	return t.extra() - before
}

// placeFor returns which cell takes a write.
func (t *tally) placeFor(w *write, labels Labels) int {
	if w.ref != nil {
		if at := int(w.ref.cell.Load()); at < len(t.cells) && t.cells[at].labels == labels {
			return at
		}
	}
	if t.sieve != nil {
		if _, held := t.index[labels]; !held {
			labels = t.sieve.sift(labels, w.amount, t.folds)
		}
	}
	at := t.place(labels)
	if w.ref != nil {
		w.ref.cell.Store(int32(at))
	}
	return at
}

// set replaces a gauge's reading.
func (c *cell) set(gauge float64, doubted bool, inputs Input) {
	c.inputs |= inputs
	c.gauge, c.doubted = gauge, doubted || bits.OnesCount8(uint8(c.inputs)) > 1
}

// add gives one of the cells some more readings.
func (t *tally) add(c *cell, amount uint64, more collector) {
	if c.amount += amount; more == nil {
		return
	}
	t.count(c, -1)
	c.collector = more.addTo(c.collector)
	if s, ok := c.collector.(*stream); ok && t.mostLoose > 0 && s.loose() > t.mostLoose {
		s.shrink(min(max(t.mostLoose/4, tightBudget), readerBudget))
	}
	t.count(c, 1)
}

// count adds the memory of a cell's stream to the tally's, or with a sign of -1 takes it off.
func (t *tally) count(c *cell, sign int) {
	if s, ok := c.collector.(*stream); ok {
		if t.loose += sign * s.loose(); s.packed != nil {
			t.packed += sign * (memoryOf(s.packed) - digestMemory)
		}
	}
}

// cell returns the cell with these labels, which it adds if there is none.
func (t *tally) cell(labels Labels) *cell {
	at := t.place(labels)
	return &t.cells[at]
}

func (t *tally) place(labels Labels) int {
	const few = 8
	if t.index == nil {
		if i := slices.IndexFunc(t.cells, func(c cell) bool { return c.labels == labels }); i >= 0 {
			return i
		}
		if len(t.cells) == few {
			t.index = make(map[Labels]int, 2*few)
			for i := range t.cells {
				t.index[t.cells[i].labels] = i
			}
		}
	} else if i, found := t.index[labels]; found {
		return i
	}
	if t.index != nil {
		t.index[labels] = len(t.cells)
	}
	t.cells, t.cost, t.labels = append(t.cells, cell{labels: labels}), t.cost+labels.cost(), t.labels+labels.count()
	t.bytes += labels.memory()
	return len(t.cells) - 1
}

func (t *tally) giveUp() {
	t.givenUp, t.incomplete = true, true
	t.cells, t.index, t.cost = nil, nil, 0
}

// fold replaces the cells by ones that cost at most room. At its first fold a large counter gets a sieve, while there are any.
func (t *tally) fold(room int, sieves *int) {
	old := t.cells
	labels, weight := make([]Labels, len(old)), func(i int) uint128 { return uint128{lo: old[i].amount} }
	for i := range old {
		labels[i] = old[i].labels
	}
	t.folds = foldLabels(labels, weight, ceilingsOf(t.Kind, len(old), func(i int) ceiling { return old[i].ceiling(t.Kind) }), t.folds, room)
	if !t.folded && len(t.folds) == 1 && t.Kind == Counter && len(old) > Counter.NodeLimit() && *sieves < maxSieves {
		t.sieve = &sieve{label: t.folds[0].label}
		*sieves++
	}
	t.folded = true

	t.cells, t.cost, t.labels, t.bytes, t.loose, t.packed = t.cells[:0], 0, 0, 0, 0, 0
	if clear(t.index); len(old) > 4*(room+maxFoldGap) { // The tables will never be so large again.
		t.cells, t.index = nil, nil
	}
	for i, was := range old { // cells are written no further than they have been read
		if t.sieve != nil {
			t.sieve.note(was.labels, labels[i], was.amount)
		}
		if c := t.cell(labels[i]); c.collector == nil {
			c.amount, c.collector = c.amount+was.amount, was.collector
			t.count(c, 1)
		} else {
			t.add(c, was.amount, was.collector)
		}
	}
	clear(old[len(t.cells):])
}
