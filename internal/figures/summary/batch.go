package summary

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"peerstat/internal/figures/histogram"
	"peerstat/internal/figures/sketch"
)

// Observation is a value that occurred Weight times. Weight is at least 1.
type Observation = sketch.Observation

// Bucketed is readings that arrive in buckets, with their sum, which is NaN if unknown.
type Bucketed struct {
	Histogram histogram.Histogram
	Sum       float64
}

// Input is a set of the ways by which readings reach a node.
type Input uint8

// The inputs.
const (
	ByHTTP Input = 1 << iota
	ByStatsD
	ByScrape
	ByOTLP
)

// Batch is one write. A distribution may be in both Distributions and Weighted. One
// with no observations is ignored. An empty histogram or set counts the node as reporting it.
type Batch struct {
	// Labels belong to every reading in the maps.
	Labels Labels

	Gauges        map[string]float64
	Counters      map[string]uint64
	Distributions map[string][]float64
	Weighted      map[string][]Observation
	Histograms    map[string]Bucketed
	Sets          map[string][]string

	// Late says that the counters and histograms belong to other epochs. They are then of the late kinds.
	Late bool
	// Age is that of the late growth. The log does not keep it, since only live answers have such growth.
	Age Age
	// Incomplete are the metrics of which this node lost or doubts input in this epoch. For a
	// gauge it takes back the reading with the batch's labels, until that is written again.
	Incomplete []Key
	// Missing are the metrics of which some input will not come in this epoch, whatever its labels.
	// They are incomplete until the close, and a gauge keeps the readings that it has.
	Missing []Key
	// Refused are the metrics of a write that was not taken. They count as Missing if the node has
	// them, or comes to in this epoch. Other names may be slips, and leave no trace.
	Refused []Key
	// NeverFold are metrics that keep all their series, here and in every sum. The batch must come before those that write to them.
	NeverFold []Key
	// Lost says that the node lost input without knowing of which metrics.
	Lost bool
	// LostAny is Lost for input that may have been of any metric. All those that the node has, or had in the epoch before, are incomplete.
	LostAny bool
	// BestEffort is for input whose sender cannot be told of a refusal. A name that finds
	// no room is then dropped alone, and the rest is taken.
	BestEffort bool
	// SkipNewSeries has the rest of the write taken if some of the batch's series are new to a full metric that never folds.
	SkipNewSeries bool
	// Input, if not zero, is the way by which the batch's gauges came. A series that two inputs
	// set in one epoch has no reading, as if it were Incomplete.
	Input Input
	// Senders has, by metric, marks of the processes whose readings the node takes. A mark is a hash that is the same
	// on every node in one epoch. Nodes that are found to share one are incomplete. Marks alone make no metric.
	Senders map[Key][]uint64
	// Promise, if not nil, says when the feeder will write again.
	Promise *Promise
	// BatchCheckpoint, if not nil, is what the feeder must remember of the write. The agent logs one with each write, and Readings ignores it.
	BatchCheckpoint []byte

	// prepared has what was added by a Ref, and what Prepare has made of the maps and lists.
	prepared []write
	// counted has hints of where counters are in prepared, by their cells.
	counted *[1024]int32
}

// effect is what a write does to its metric.
type effect uint8

const (
	adds      effect = iota
	withdraws        // takes back one series of a gauge
	flags            // makes the metric incomplete
	doubts           // does so too, but only if the node has the metric
	exempts          // keeps the metric from folding
	absorbs          // adds what Condense has gathered
)

// write is a batch's valid addition to one metric, or its doubt about one.
type write struct {
	Key
	effect effect
	gauge  float64
	amount uint64    // a counter's increase, or the number of observations
	more   collector // nil for a gauge and a counter
	part   *tally    // to absorb
	ref    *Ref      // nil if the write has its batch's labels
}

// series returns the labels and the input of one of a batch's writes.
func (w *write) series(b *Batch) (Labels, Input) {
	if w.ref == nil {
		return b.Labels, b.Input
	}
	return w.ref.Labels, w.ref.Input | b.Input
}

// Prepare does the work of Readings.Add that needs no lock: it checks the batch
// and condenses long lists of observations. It is optional, and returns the error
// that Add would. The batch then lets go of its maps, but not of their lists, which must not be changed before Add.
func (b *Batch) Prepare() error {
	writes, err := b.writes()
	if err == nil {
		*b = Batch{Labels: b.Labels, Age: b.Age, Lost: b.Lost, LostAny: b.LostAny, BestEffort: b.BestEffort, SkipNewSeries: b.SkipNewSeries, Input: b.Input, Senders: b.Senders, Promise: b.Promise, BatchCheckpoint: b.BatchCheckpoint, prepared: writes}
	}
	return err
}

// PreparedUnder returns the batch prepared, and with all its labels Under a node's own. It leaves b unchanged, and may return it.
func (b *Batch) PreparedUnder(own Labels) (_ *Batch, err error) {
	if own.IsEmpty() && b.unprepared() == 0 {
		return b, b.Labels.checkLength()
	}
	b = new(*b)
	if b.Labels, err = b.Labels.Under(own); err != nil {
		return nil, err
	}
	if !own.IsEmpty() {
		b.prepared = slices.Clone(b.prepared)
		for i := 0; i < len(b.prepared) && err == nil; i++ {
			if w := &b.prepared[i]; w.ref != nil {
				w.ref, err = w.ref.under(own)
			}
		}
	}
	return b, cmp.Or(err, b.Prepare())
}

// unprepared returns how many writes the batch's maps and lists stand for, at most.
func (b *Batch) unprepared() int {
	return b.metrics() + len(b.Incomplete) + len(b.Missing) + len(b.Refused) + len(b.NeverFold)
}

// MayHaveReadings is false for a batch that only asks for a receipt, makes a promise or says that input was lost.
func (b *Batch) MayHaveReadings() bool {
	reading := func(w write) bool { return w.effect == adds || w.effect == absorbs }
	return slices.ContainsFunc(b.prepared, reading) || b.metrics() > 0
}

// metrics returns how many metrics the batch's maps name, at most.
func (b *Batch) metrics() (n int) {
	for kind := range knownKinds {
		n += kinds[kind].count(b)
	}
	return n
}

// writes returns the batch's writes, with those of its maps in order of key, or its first fault.
func (b *Batch) writes() ([]write, error) {
	n := b.unprepared()
	if err := b.Labels.checkLength(); err != nil || n == 0 {
		return b.prepared, err
	}
	ws := make([]write, 0, n+len(b.prepared))
	for kind := range knownKinds {
		if kinds[kind].count(b) > 0 {
			ws = kinds[kind].list(ws, b)
		}
	}
	for i := 0; b.Late && i < len(ws); i++ {
		ws[i].Kind = ws[i].Kind.late()
	}
	slices.SortFunc(ws, func(a, b write) int { return a.compare(b.Key) })
	for _, key := range b.Incomplete { // last, so that a doubt outlasts the batch's own reading
		if key.Kind == Gauge {
			ws = append(ws, write{Key: key, effect: withdraws})
		} else {
			ws = append(ws, write{Key: key, effect: flags})
		}
	}
	for _, key := range b.Missing {
		ws = append(ws, write{Key: key, effect: flags})
	}
	for _, key := range b.Refused {
		ws = append(ws, write{Key: key, effect: doubts})
	}
	for _, key := range b.NeverFold {
		ws = append(ws, write{Key: key, effect: exempts})
	}
	for i := range ws {
		if err := ws[i].complete(b); err != nil {
			return nil, err
		}
	}
	return slices.Insert(ws, 0, b.prepared...), nil
}

func (l Labels) checkLength() error {
	if len(l.text) > maxLabelText {
		return fmt.Errorf("%w: the labels take more than %d bytes", ErrLabel, maxLabelText)
	}
	return nil
}

func (k Key) check() error {
	if k.Kind >= knownKinds {
		return refuse(k, ErrName, "there is no such kind")
	}
	return CheckName(k.Kind, k.Name)
}

// complete checks the write, and gives it the batch's observations.
func (w *write) complete(b *Batch) error {
	if err := w.check(); err != nil || w.effect != adds {
		return err
	}
	return kinds[w.Kind].complete(w, b)
}

// checkRoom fails if the write would take a node's amount so far past its ceiling.
func (w *write) checkRoom(soFar uint64) error {
	switch {
	case w.Kind.Plain() == Counter && w.amount > math.MaxInt64-soFar:
		return refuse(w.Key, ErrOverflow, "one node's total for an epoch may be at most 2^63-1")
	case w.Kind.Plain() != Counter && w.amount > MaxObservations-soFar:
		return refuse(w.Key, ErrOverflow, "one node takes at most 2^40 observations an epoch, weights included")
	}
	return nil
}

func finite(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }

func checkValue(key Key, v float64) error {
	if !finite(v) {
		return refuse(key, ErrValue, "%v is not a finite number", v)
	}
	return nil
}

func tooMany(key Key) error {
	return refuse(key, ErrLimit, "a node takes at most %d %ss an epoch beside its established ones", key.Kind.NodeLimit(), key.Kind)
}
