package own

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// Ceilings on what is remembered of feeders.
const (
	MaxFeederID = 128
	MaxPosition = 2048
	// MaxFeeders is how many are remembered in full.
	MaxFeeders = 1024
	// maxRuns is how many runs of consecutive numbers are remembered of one.
	maxRuns = 32
)

// Feeder names a write, so that it is taken only once. The zero value names none.
type Feeder struct {
	ID string
	// Sequence is at least 1 if there is an ID.
	Sequence uint64
	// Position is the feeder's own note of how far it has read its input. It is kept with the write.
	Position string
}

// Seen is what is known of a write that a feeder has named.
type Seen struct {
	// Taken is set if it has been taken before. Ticket and Epoch are then those of the feeder's latest write.
	Taken  bool
	Ticket wal.Ticket
	Epoch  int64
	// Doubted is set if an earlier process may have taken it without leaving a trace here.
	Doubted bool
}

// ForgottenError refuses a write of which nobody can say any more whether it was taken.
type ForgottenError struct {
	Feeder
	Highest uint64
}

func (e *ForgottenError) Error() string {
	return fmt.Sprintf("feeder %q is at sequence number %d, and it is no longer known whether %d was taken: its numbers have too many gaps, or the write log lost entries to damage or to a crash on a full disk. Go on consecutively, or use a new id", e.ID, e.Highest, e.Sequence)
}

type feeders struct {
	// isInPlace is set if the log was written on this machine, and hasStopped if its last process, of any name, stopped cleanly.
	isInPlace, hasStopped bool
	byID                  map[string]*feeder
	// shown has the numbers whose writes a damaged log still had at the start. Those count, though later ones are forgotten.
	shown map[string]*feeder
	// retired are the feeders that were dropped from byID to make room, by the hashes of their ids.
	// A feeder that is in neither may have had writes taken up to the epoch lostIn.
	retired map[uint64]retiree
	lostIn  int64
	// parting are the marks of those that were retired before a page had their last write.
	parting []body.Mark
	unsent  unsentWrites
	// latestUnsent has the run that each feeder's next write may extend.
	latestUnsent map[string]*unsentWrite
	// writes counts the named writes, and inherited is how many of them earlier processes took. changed is set while the table needs to be logged.
	writes, inherited uint64
	changed           bool
	// name is the node's, and stopped is set once it takes no more writes.
	name    string
	stopped bool
	// sound is set if the recovered table came from this node's last process, and crashed if that did not stop cleanly.
	sound, crashed bool
	// isCopy is as in Config. isAnothers is set if the recovered table was written in another seat, under another name or region.
	// isRenamed is set if it was written in this one or on this machine, under another name.
	isCopy, isAnothers, isRenamed bool
	// seat and machine are those of the process that wrote the table.
	seat, machine uint32
	move          move
	unchecked     unchecked
	// node is the id whose replicas can tell whether the table is behind. After a change of region or name it stays the old id until they have replied.
	node ident.ID
	// joinedIn is the epoch in which the log's first process joined. Until its first close nothing else dates the log.
	joinedIn int64
	// gap is what the table may lack of earlier processes.
	gap gap
	// lastBatchCheckpoint locates the last write that had a batch checkpoint. lostWrites is set from any damage on, until a process has outlived the batch checkpoints of that time.
	lastBatchCheckpoint entryRef
	lostWrites          bool
}

type feeder struct {
	// runs are the numbers that were taken, in rising order. Nobody can say whether those up to forgotten count.
	runs      []run
	forgotten uint64
	position  string
	// void, if not zero, is the last epoch of an unknown process that may have read on from the position.
	// Only that process's own log then has a position that can be trusted.
	void   int64
	starts []start
	// epoch is the one that the feeder's last write went into, and at the one that was open when it was taken.
	epoch, at int64
	ticket    wal.Ticket
	entry     entryRef
	// unlogged is the highest number that may have missed the log.
	unlogged uint64
	// sure is set if the runs lack no number that was taken.
	sure  bool
	doubt doubt
	// borrowed is the feeder's highest number in a table that was taken over from another node. It holds until the feeder writes to this one.
	borrowed uint64
	// unmarked is set until a page has a mark of its last write.
	unmarked bool
	// isLearnt is set while all that is known of it is from replicas.
	isLearnt bool
	used     uint64
}

type run struct{ first, last uint64 }

func (r run) has(sequence uint64) bool { return r.first <= sequence && sequence <= r.last }

// entryRef says where in the log a write is. It is zero once peers have taken its row.
type entryRef struct {
	stream string
	number uint64
}

func (e entryRef) append(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendBytes(b, e.stream), e.number)
}

func readEntryRef(r *wire.Reader) entryRef { return entryRef{string(r.Bytes(r.Len())), r.Uvarint()} }

func (f *feeder) highest() uint64 {
	if f.runs == nil {
		return 0
	}
	return f.runs[len(f.runs)-1].last
}

// count rises with each number that is taken.
func (f *feeder) count() (n uint64) {
	if f.runs != nil {
		n = min(f.forgotten, f.runs[0].first-1)
	}
	for _, r := range f.runs {
		n += r.last - r.first + 1
	}
	return n
}

func (f *feeder) has(sequence uint64) bool {
	return slices.ContainsFunc(f.runs, func(r run) bool { return r.has(sequence) })
}

func (f *feeder) hasAll(numbers run) bool {
	return slices.ContainsFunc(f.runs, func(r run) bool { return r.has(numbers.first) && r.has(numbers.last) })
}

func (f *feeder) add(more run) {
	if more.first = max(more.first, f.forgotten+1); more.first > more.last {
		return
	}
	from := 0
	for from < len(f.runs) && f.runs[from].last < more.first-1 {
		from++
	}
	to := from
	for ; to < len(f.runs) && f.runs[to].first-1 <= more.last; to++ {
		more = run{min(more.first, f.runs[to].first), max(more.last, f.runs[to].last)}
	}
	f.runs = slices.Replace(f.runs, from, to, more)
	f.trim()
}

// trim forgets the lowest runs, if there are too many.
func (f *feeder) trim() {
	if over := len(f.runs) - maxRuns; over > 0 {
		f.forgotten, f.runs = max(f.forgotten, f.runs[over-1].last), slices.Clone(f.runs[over:])
	}
}

// absorb adds the numbers of another account of the same feeder, whose runs may be in any order, and reports whether any is new.
// It does not trim, since a third account may fill the gaps.
func (f *feeder) absorb(other *feeder) bool {
	count, highest, all := f.count(), f.highest(), slices.Clone(f.runs)
	for _, r := range other.runs {
		if r.first = max(r.first, f.forgotten+1); r.first <= r.last {
			all = append(all, r)
		}
	}
	slices.SortFunc(all, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	f.runs = nil
	for _, r := range all {
		if n := len(f.runs) - 1; n >= 0 && r.first-1 <= f.runs[n].last {
			f.runs[n].last = max(f.runs[n].last, r.last)
		} else {
			f.runs = append(f.runs, r)
		}
	}
	if f.highest() > highest {
		f.position, f.void, f.epoch, f.entry = other.position, 0, other.epoch, other.entry
	}
	f.at, f.forgotten = max(f.at, other.at), max(f.forgotten, other.forgotten)
	return f.count() != count
}

// Seen says what is known of a named write. The error is a *ForgottenError.
func (b *Book) Seen(named Feeder) (Seen, error) {
	if named.Sequence == 0 {
		return Seen{}, nil
	}
	switch f := b.feeders.find(named.ID); {
	case f.startsOver(named.Sequence):
		return Seen{Doubted: true}, nil
	case f.runs == nil:
		return Seen{Doubted: named.Sequence > 1 || b.check.asked && !b.check.answered}, nil
	case named.Sequence <= f.forgotten:
		if shown := b.feeders.shown[named.ID]; shown != nil && named.Sequence > shown.forgotten && shown.has(named.Sequence) {
			return Seen{Taken: true, Ticket: b.log.Barrier(), Epoch: f.epoch}, nil
		}
		return Seen{}, &ForgottenError{named, f.highest()}
	case f.has(named.Sequence) && named.Sequence <= f.unlogged:
		return Seen{Taken: true, Ticket: wal.Ended(wal.ErrSlow), Epoch: f.epoch}, nil
	case f.has(named.Sequence):
		return Seen{Taken: true, Ticket: f.ticket, Epoch: f.epoch}, nil
	default:
		return Seen{Doubted: !f.sure}, nil
	}
}

// Latest returns a feeder's write with the highest number, or the zero value. If a later one may have been taken,
// its position is the earliest start that holds, or else empty.
func (b *Book) Latest(id string) Feeder {
	if f := b.feeders.find(id); f.runs != nil || f.starts != nil {
		return Feeder{id, f.highest(), f.goesOnFrom()}
	}
	return Feeder{}
}

func (t *feeders) take(named Feeder, epoch, open int64, entry entryRef, ticket wal.Ticket) {
	if named.ID == "" {
		return
	}
	f := t.admit(named.ID)
	if f.startsOver(named.Sequence) {
		f.disown()
		f.doubt = doubt{lostIn: open, through: f.borrowed}
	}
	if f.has(named.Sequence) {
		return
	}
	if f.runs != nil && f.ticket.Failed() {
		f.unlogged = f.highest()
	}
	t.writes++
	f.add(run{named.Sequence, named.Sequence})
	f.epoch, f.ticket, f.sure, f.used, t.changed = epoch, ticket, ticket.Written != nil, t.writes, true
	f.at, f.unmarked, f.isLearnt, f.starts, f.borrowed = max(f.at, open), true, false, nil, 0
	if named.Sequence == f.highest() {
		f.position, f.void, f.entry = named.Position, 0, entry
	}
}

// marks returns a mark, for the row with the given key, of each feeder that has written since the last call. A process's last marks cover all feeders.
// Only they have positions, since after any other mark the process may have taken more writes.
// A position from before the epoch checkedFrom is left out, since the next process may not look as far back for a later one.
func (t *feeders) marks(in settle.Key, last bool, checkedFrom int64) (marks []body.Mark) {
	marks, t.parting = t.parting, nil
	for _, id := range t.ids() {
		f, position := t.byID[id], ""
		if last && (f.at >= checkedFrom || f.used > t.inherited) {
			position = f.position
		}
		if f.unmarked && f.runs != nil || last {
			f.unmarked, marks = false, append(marks, body.Mark{Feeder: id, Epoch: f.at, State: f.append(nil, position)})
		}
	}
	return t.qualify(marks, in, last)
}

// learn takes the mark of another process without some numbers, unless the table has later writes of that feeder. The log accounts for the epochs up to ownUntil.
func (t *feeders) learn(m body.Mark, lacking []unsent, boot uint32, ownUntil int64, mayListLostWrites bool) {
	marked, _, ok := readMark(m)
	if !ok {
		return
	}
	marked.remove(lacking)
	if brief := marked.retiree(m.Feeder); t.byID[m.Feeder] == nil && len(t.byID) >= MaxFeeders && marked.goesOnFrom() == "" {
		brief.hasGaps = brief.hasGaps || mayListLostWrites
		t.retire(brief)
		return
	}
	f := t.admit(m.Feeder)
	was, starts := f.append(nil, f.position), append(slices.DeleteFunc(f.starts, func(s start) bool { return s.boot == boot }), marked.starts...)
	order := cmp.Or(cmp.Compare(marked.at, f.at), cmp.Compare(marked.count(), f.count()))
	if mayListLostWrites {
		marked.forgetAllBut(f)
	}
	switch order {
	case 0:
		f.position, f.forgotten = cmp.Or(f.position, marked.position), max(f.forgotten, marked.forgotten)
	case -1: // A log that has lost its table knows only the latest numbers.
		if t.isInherited(f) && marked.highest() <= f.highest() {
			f.absorb(&marked)
			f.trim()
		}
	case 1:
		t.replace(f, marked)
	}
	if marked.doubt.lostIn > f.doubt.lostIn {
		f.doubt = marked.doubt
	}
	if (marked.void > ownUntil || f.isLearnt) && (order == 0 || t.isInherited(f) && marked.void > f.at+unsavedEpochs) {
		f.void = max(f.void, marked.void)
	}
	if f.void > 0 {
		f.position = ""
	}
	f.setStarts(starts)
	t.changed = t.changed || !bytes.Equal(was, f.append(nil, f.position))
}

// replace gives a feeder the later account of another process, whose gaps it may fill. It keeps no higher number, since the feeder may have begun again.
func (t *feeders) replace(f *feeder, later feeder) {
	for _, r := range f.runs {
		if unsure := max(f.forgotten, f.borrowed); r.last > unsure {
			later.add(run{max(r.first, unsure+1), min(r.last, later.highest())})
		}
	}
	if later.doubt.lostIn < f.doubt.lostIn {
		later.doubt = f.doubt
	}
	later.ticket, later.isLearnt = wal.Needless, true
	*f, t.changed = later, true
	t.use(f)
}

// use makes a feeder the last to be retired.
func (t *feeders) use(f *feeder) *feeder {
	t.writes++
	f.used = t.writes
	return f
}

// of returns a feeder, or a blank one that is not in the table.
func (t *feeders) of(id string) *feeder { return cmp.Or(t.byID[id], new(feeder)) }

// release notes that a stream leaves the log, so that the next process does not miss it.
func (t *feeders) release(stream string) {
	if t.lastBatchCheckpoint.stream == stream {
		t.lastBatchCheckpoint, t.changed = entryRef{}, true
	}
	for _, f := range t.byID {
		if f.entry.stream == stream {
			f.entry, t.changed = entryRef{}, true
		}
	}
}

func (t *feeders) lastWrite() (epoch int64) {
	for _, f := range t.byID {
		epoch = max(epoch, f.at)
	}
	return max(epoch, t.joinedIn)
}

// admit returns a feeder, which it puts in the table if that lacks it.
func (t *feeders) admit(id string) *feeder {
	f := t.find(id)
	if t.byID[id] != nil {
		return f
	}
	if t.byID == nil {
		t.byID = map[string]*feeder{}
	}
	if delete(t.retired, xxhash.Sum64String(id)); len(t.byID) >= MaxFeeders {
		spare := t.spare()
		if s := t.byID[spare]; s.unmarked && s.runs != nil && len(t.parting) < maxRetired {
			t.parting = append(t.parting, body.Mark{Feeder: spare, Epoch: s.at, State: s.append(nil, "")})
		}
		t.retire(t.byID[spare].retiree(spare))
		delete(t.byID, spare)
	}
	t.byID[id], f.isLearnt = f, true
	return t.use(f)
}

// spare returns the feeder to retire. Those with a position and those with none may each fill half the table, whatever the others do.
func (t *feeders) spare() string {
	oldest, size := map[bool]string{}, map[bool]int{}
	for id, f := range t.byID {
		placed := f.goesOnFrom() != ""
		if size[placed]++; size[placed] == 1 || f.used < t.byID[oldest[placed]].used {
			oldest[placed] = id
		}
	}
	return oldest[size[true] > size[false]]
}

// ids returns the feeders, from the one that has been silent for longest.
func (t *feeders) ids() []string {
	return slices.SortedFunc(maps.Keys(t.byID), func(a, b string) int { return cmp.Compare(t.byID[a].used, t.byID[b].used) })
}

// recall adds what the log's rows show of a feeder.
func (t *feeders) recall(id string, shown *feeder) {
	if f := t.admit(id); f.absorb(shown) {
		t.writes++
		f.sure, f.unmarked, f.isLearnt, f.used, f.starts = false, true, false, t.writes, nil
	}
}

// recovered ends the recovery. An old table still tells which writes were taken, but not which were not.
func (t *feeders) recovered(log *wal.Log, name string) {
	for _, f := range t.byID {
		f.ticket, f.unmarked = log.Barrier(), f.unmarked || t.crashed // A row that is rebuilt has no marks of its last epoch.
	}
	if t.inherited = t.writes; !t.sound && (!t.isRenamed || t.lostWrites) {
		t.forgetPositions(math.MaxInt64, 0)
	}
	if t.isAnothers {
		t.borrow()
	}
	t.name, t.changed = name, true
	t.save(log)
}

// forgetPositions follows the news that another process ran until some epoch. It drops the position of each feeder that has not written to this
// process, whose boot is given, and no longer takes that feeder's numbers for complete.
func (t *feeders) forgetPositions(ranUntil int64, boot uint32) {
	for _, f := range t.byID {
		f.starts = slices.DeleteFunc(f.starts, func(s start) bool { return s.at < ranUntil && s.boot != boot })
		if t.changed = true; t.isInherited(f) {
			f.position, f.sure = "", false
		}
	}
}

// voidPositions is forgetPositions for good.
func (t *feeders) voidPositions(ranUntil int64, boot uint32) {
	t.forgetPositions(ranUntil, boot)
	for _, f := range t.byID {
		if t.isInherited(f) {
			f.void = max(f.void, ranUntil)
		}
	}
}

func (t *feeders) isInherited(f *feeder) bool {
	return f.used <= t.inherited || f.isLearnt || f.runs == nil
}

func (t *feeders) hasPositions() bool {
	return slices.ContainsFunc(t.ids(), func(id string) bool { return t.byID[id].goesOnFrom() != "" })
}
