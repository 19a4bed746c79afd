package own

import (
	"slices"
	"time"

	"peerstat/internal/figures/summary"
)

// A process that ends without leaving its log or its last marks may have taken writes of which nothing else knows. Their retries
// cannot be told from new writes, so every write that could be one is flagged.

const (
	// doubtFor is how long after its first try a write may be sent again. Nothing can be dated further back.
	doubtFor = 6 * 24 * time.Hour
	// A feeder sends its retries first: among its next maxRuns numbers, or within resumesIn of its first write.
	resumesIn = time.Minute
	// The lines of an absence of up to restartsIn count in the epoch of the restart, which is flagged anyway.
	restartsIn = time.Minute
	// maxSpanned bounds the metrics that are remembered to be flagged at a loss.
	maxSpanned = 4096
)

// doubt is what may have been lost of one feeder. The zero value is nothing.
type doubt struct {
	// lostIn is the last epoch in which a lost write may have been taken.
	lostIn int64
	// resumedIn is the epoch of the feeder's first write after that, or zero. Numbers up to through may be retries, whenever they come.
	resumedIn int64
	through   uint64
}

// MayRepeat reports whether a write that is not known to be taken could be the retry of one whose record is lost.
// The epoch is the one that the write names or is dated in, or zero.
func (b *Book) MayRepeat(named Feeder, epoch int64) bool {
	if named.ID == "" {
		return false
	}
	d := b.doubtOf(b.feeders.find(named.ID))
	switch {
	case d.lostIn == 0 || b.open > d.lostIn+b.epochsIn(doubtFor):
		return false
	case epoch != 0:
		return epoch <= d.lostIn
	}
	return b.isResuming(d) || named.Sequence <= d.through
}

// NoteUndated takes a named write that may be a retry, whatever its number. A window that has both tries also has the time of the loss, and
// every write since. So a metric is flagged once, and in the epoch of the loss if that is not in its first such write.
func (b *Book) NoteUndated(w *Write, isFlagged bool) {
	d := b.feeders.of(w.Feeder.ID).doubt
	if d.through == 0 || b.open > d.lostIn+b.epochsIn(doubtFor) {
		return
	}
	keys := slices.DeleteFunc(summary.Keys(w.Batches), func(key summary.Key) bool { return key.Kind == summary.Gauge || b.spanned[key] >= d.lostIn })
	if b.spanned == nil || len(b.spanned) > maxSpanned {
		b.spanned = map[summary.Key]int64{}
	}
	for _, key := range keys {
		b.spanned[key] = d.lostIn
	}
	if flags := (&Write{Batches: []*summary.Batch{{Missing: keys, BestEffort: true}}}); !isFlagged && len(keys) > 0 && flags.Encode(nil) == nil {
		b.LogLate(d.lostIn, flags)
	}
}

// doubtOf adds the doubt about a position that only replicas had. While this id was away, the node may have read on from it under
// another name or region, which leaves no trace here. That bears only on what the feeder dates before this process.
func (b *Book) doubtOf(f *feeder) doubt {
	d, before := f.doubt, b.check.firstEpoch-1
	isFromReplicas := f.isLearnt || b.feeders.isCopy && b.feeders.isInherited(f)
	if isFromReplicas && f.goesOnFrom() != "" && f.at+b.epochsIn(restartsIn) <= before {
		if d.lostIn == 0 {
			d.resumedIn = f.at
		}
		d.lostIn = max(d.lostIn, before)
	}
	return d
}

func (b *Book) isResuming(d doubt) bool {
	return d.lostIn != 0 && (d.resumedIn == 0 || b.open < d.resumedIn+b.epochsIn(resumesIn))
}

// resume notes a feeder's write in its doubt.
func (b *Book) resume(d *doubt, sequence uint64) {
	if !b.isResuming(*d) {
		return
	}
	if d.resumedIn == 0 {
		d.resumedIn, d.through = b.open, max(d.through, sequence+maxRuns-1)
	}
	d.through = max(d.through, sequence)
}

// lose notes that any feeder, known or not, may have had writes taken up to an epoch of which there is no record.
func (t *feeders) lose(epoch int64) {
	t.loseOthers(epoch)
	for _, f := range t.byID {
		if f.doubt.lostIn < epoch {
			f.doubt, t.changed = doubt{lostIn: epoch, through: f.doubt.through}, true
		}
	}
}

// loseOthers is lose for the feeders that are not in the table.
func (t *feeders) loseOthers(epoch int64) {
	if epoch > t.lostIn {
		t.lostIn, t.changed = epoch, true
	}
}

// borrow takes over the table of a node with another name or region. A copy's numbers are that node's alone. If the folder is no known copy,
// the node may have been renamed or cloned, and each feeder's next write tells which.
func (t *feeders) borrow() {
	t.dropRetired(func(retiree) bool { return true })
	for _, f := range t.byID {
		if f.borrowed = max(f.borrowed, f.highest()); t.isCopy {
			f.disown()
		}
	}
}

// startsOver reports whether a number shows that the feeder does not go on from those of another node. Its last one may be sent again.
func (f *feeder) startsOver(sequence uint64) bool {
	return sequence <= f.borrowed && (sequence != f.highest() || sequence == 1)
}

func (f *feeder) disown() { f.runs, f.forgotten, f.position, f.entry = nil, 0, "", entryRef{} }
