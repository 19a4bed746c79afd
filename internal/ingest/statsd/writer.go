package statsd

import (
	"slices"
	"strings"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

const (
	// maxWrite is the most series in one write, which holds the node's mutex.
	maxWrite = 256
	// maxNoted is the most metrics that an epoch's lists hold. It is above what a node keeps.
	maxNoted = 1 << 14
)

// writer writes series to the node, and marks the metrics whose input was lost.
type writer struct {
	sink     local.Sink
	refusals refusals

	// epoch is the one that last took a write, and the next four are of that epoch.
	epoch int64
	taken map[summary.Key]struct{}
	// ifLost is what to write if lines are lost unread. It only grows, since the node keeps it for a promise.
	ifLost []*summary.Batch
	// lost is set once lines have been lost unread.
	lost bool
	// doubtedNames were in lines of no known kind.
	doubtedNames map[string]struct{}

	fed fed

	// doubted are to be marked by the next write.
	doubted map[summary.Key]struct{}
	// Reused from write to write.
	together []sum
	batch    summary.Batch
}

func newWriter(sink local.Sink) *writer {
	w := &writer{sink: sink, refusals: refusals{sink: sink, counts: map[string]uint64{}}, doubted: map[summary.Key]struct{}{}}
	w.begin(0)
	return w
}

func (w *writer) begin(epoch int64) {
	w.epoch, w.lost, w.ifLost = epoch, false, []*summary.Batch{{Lost: true}}
	w.taken, w.doubtedNames = map[summary.Key]struct{}{}, map[string]struct{}{}
}

// record writes to the open epoch, and notices when that is a new one.
func (w *writer) record(batches ...*summary.Batch) error {
	receipt, err := w.sink.Record(nil, batches...)
	if err == nil && receipt.Epoch != w.epoch {
		w.begin(receipt.Epoch)
	}
	return err
}

func flag(key summary.Key) *summary.Batch { return &summary.Batch{Missing: []summary.Key{key}} }

// doubt has the next write mark the metric incomplete.
func (w *writer) doubt(key summary.Key) {
	if len(w.doubted) == maxNoted {
		w.write(nil)
	}
	w.doubted[key] = struct{}{}
}

// doubtName marks whichever metric has the name, or comes to have it in this epoch.
func (w *writer) doubtName(name string) {
	if name == "" || len(name) > summary.MaxName {
		return
	}
	_ = w.record() // It only learns the epoch.
	if len(w.doubtedNames) < maxNoted {
		w.doubtedNames[strings.Clone(name)] = struct{}{}
	}
	for _, kind := range summary.Kinds() {
		key := summary.Key{Kind: kind, Name: name}
		if _, ok := w.taken[key]; ok {
			w.doubt(key)
		}
	}
}

// lose marks all that this epoch has taken from StatsD, and what it will take.
func (w *writer) lose() {
	_ = w.record(w.ifLost[0]) // It has nothing to refuse.
	w.lost = true
	for key := range w.taken {
		w.doubt(key)
	}
	w.mark()
}

// promise tells the node to take lines for lost if it hears no more by the deadline.
func (w *writer) promise(deadline time.Time) {
	_ = w.record(&summary.Batch{Promise: &summary.Promise{Feeder: "statsd", Within: time.Until(deadline), Otherwise: w.ifLost}})
}

// retire withdraws the promise.
func (w *writer) retire() {
	_ = w.record(&summary.Batch{Promise: &summary.Promise{Feeder: "statsd"}})
}

// write records the sums, and marks what is doubted.
func (w *writer) write(gathered []sum) {
	for some := range slices.Chunk(gathered, maxWrite) {
		// A refusal flags all of a write's metrics, so only those that have room in this epoch go together.
		w.together = w.together[:0]
		epoch := w.epoch
		for _, s := range some {
			if _, ok := w.taken[s.Key]; ok {
				w.together = append(w.together, s)
			} else {
				w.writeAlone(s)
			}
		}
		err := w.fill(w.together...)
		if err == nil {
			_, err = w.sink.Record(&epoch, &w.batch)
		}
		if err != nil {
			for _, s := range w.together {
				w.writeAlone(s)
			}
			continue
		}
		for _, s := range w.together {
			w.fed.note(s, epoch)
		}
	}
	w.mark()
	w.awaitSilent()
	w.refusals.flush()
}

func (w *writer) writeAlone(s sum) {
	err := w.fill(s)
	if err == nil {
		err = w.record(&w.batch)
	}
	if err != nil {
		w.refusals.add(refusalOf(err), s.lines, []byte(s.Name))
		w.doubt(s.Key)
	} else {
		w.note(s.Key)
		w.fed.note(s, w.epoch)
	}
}

func (w *writer) mark() {
	for key := range w.doubted {
		_ = w.record(flag(key)) // If the name is refused, no figure has it.
	}
	clear(w.doubted)
}

// fill makes the batch that of some sums.
func (w *writer) fill(sums ...sum) (err error) {
	w.batch.Reset()
	for i := 0; i < len(sums) && err == nil; i++ {
		switch s := &sums[i]; {
		case s.Kind == summary.Counter:
			err = w.batch.Count(s.Ref, s.amount)
		case s.Kind == summary.Distribution:
			err = w.batch.Observe(s.Ref, nil, s.observations)
		case s.Kind == summary.Set:
			err = w.batch.Include(s.Ref, s.members)
		case s.doubted:
			err = w.batch.Withdraw(s.Ref)
		default:
			err = w.batch.Set(s.Ref, s.gauge)
		}
	}
	return err
}

// note remembers that the epoch has taken something from StatsD.
func (w *writer) note(key summary.Key) {
	if _, ok := w.taken[key]; ok || len(w.taken) >= maxNoted {
		return
	}
	key.Name = strings.Clone(key.Name)
	w.taken[key], w.ifLost = struct{}{}, append(w.ifLost, flag(key))
	if _, doubted := w.doubtedNames[key.Name]; w.lost || doubted {
		w.doubt(key)
	}
}

// awaitSilent has the node flag, at the close, the gauges that still lack a series then.
func (w *writer) awaitSilent() {
	short, changed := w.fed.short()
	if changed {
		promise := &summary.Promise{Feeder: "statsd gauges", Otherwise: short}
		_, _ = w.sink.Record(&w.fed.epoch, &summary.Batch{Promise: promise}) // fails only if the epoch has closed
	}
}
