package httpapi

import (
	"slices"
	"sync"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/lookup"
)

const (
	// The table of series takes at most maxTableBytes, and is emptied forgetAfter its first entry, so that an agent at rest has none.
	maxTableBytes = 8 << 20
	forgetAfter   = 2 * time.Minute
	// maxSpelling is the longest text of labels that it keeps.
	maxSpelling = 2 * summary.MaxLabelBytes
	// maxRefs is for how many metrics a set of labels remembers its series.
	maxRefs = 16
	// maxPooledReadings is the largest request whose memory is used again.
	maxPooledReadings = 4096
)

// labelSet is what one spelling of a write's labels means, and the series that have been written with it. It is immutable.
type labelSet struct {
	labels summary.Labels
	// Most have one metric, and reach it with one read from memory less.
	first *summary.Ref
	more  []*summary.Ref
}

// seriesTable finds a write's series by the text of its labels. It is safe for concurrent use.
type seriesTable struct {
	*dropper

	mu         sync.Mutex
	sets       *lookup.Table[labelSet]
	willForget bool
}

func newSeriesTable(d *dropper) *seriesTable {
	return &seriesTable{dropper: d, sets: lookup.New[labelSet](maxTableBytes)}
}

func (t *seriesTable) find(spelling []byte) (labelSet, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sets.Get(spelling)
}

func (t *seriesTable) keep(spelling []byte, set labelSet) {
	size := len(spelling) // for the labels
	for _, ref := range append(set.more, set.first) {
		if size += ref.Size(); ref.Labels == set.labels {
			size -= ref.Labels.Size()
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sets.Put(spelling, set, size); !t.willForget {
		t.willForget = true
		time.AfterFunc(forgetAfter, t.forget)
	}
}

func (t *seriesTable) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sets.Clear()
	t.willForget = false
}

// request turns the writes of one body into batches. The first has all the readings.
type request struct {
	table    *seriesTable
	batches  []*summary.Batch
	readings int
}

var requests = sync.Pool{New: func() any { return &request{batches: []*summary.Batch{{}}} }}

func newRequest(table *seriesTable) *request {
	r := requests.Get().(*request)
	r.table, r.readings = table, 0
	return r
}

func (r *request) release() {
	if r.readings+len(r.batches) <= maxPooledReadings {
		r.batches = slices.Delete(r.batches, 1, len(r.batches))
		r.batches[0].Reset()
		requests.Put(r)
	}
}

func (r *request) add(w *write) error {
	if len(w.missing) > 0 || w.promise != nil {
		r.batches = append(r.batches, &summary.Batch{Missing: w.missing, Promise: w.promise})
	}
	if w.spelling == nil && len(w.readings) > 0 {
		w.labelSet, _ = r.table.find(nil)
	}
	known := w.labelSet
	r.readings += len(w.readings)
	for i := range w.readings {
		if err := r.addReading(w, &w.readings[i]); err != nil {
			return err
		}
	}
	if (w.first != known.first || len(w.more) > len(known.more)) && len(w.spelling) <= maxSpelling {
		r.table.keep(w.spelling, labelSet{w.labels, w.first, slices.Clip(w.more)})
	}
	return nil
}

func (r *request) addReading(w *write, one *metric) error {
	ref, err := r.refOf(w, one)
	switch b := r.batches[0]; {
	case err != nil:
		return err
	case one.kind == summary.Counter:
		return b.Count(ref, one.count)
	case one.kind == summary.Gauge && r.table.clashes(ref, w.labels):
		return b.Withdraw(ref)
	case one.kind == summary.Gauge:
		return b.Set(ref, one.gauge)
	case one.kind == summary.Set:
		return b.Include(ref, w.members[one.from:one.to])
	case one.isWeighted:
		return b.Observe(ref, nil, w.weighted[one.from:one.to])
	default:
		return b.Observe(ref, w.values[one.from:one.to], nil)
	}
}

func (r *request) refOf(w *write, one *metric) (*summary.Ref, error) {
	matches := func(ref *summary.Ref) bool { return ref.Kind == one.kind && ref.Name == string(one.name) }
	if w.first != nil && matches(w.first) {
		return w.first, nil
	}
	if i := slices.IndexFunc(w.more, matches); i >= 0 {
		return w.more[i], nil
	}
	ref, err := r.table.ref(summary.Key{Kind: one.kind, Name: string(one.name)}, w.labels)
	if err == nil && w.first == nil {
		w.first = ref
	} else if err == nil && 1+len(w.more) < maxRefs {
		w.more = append(w.more, ref)
	}
	return ref, err
}
