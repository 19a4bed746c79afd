package own

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/protocol/wal"
)

// Ceilings on what is remembered of feeders.
const (
	MaxFeederID = 128
	MaxPosition = 2048
	// MaxFeeders is how many are remembered. The one that has been silent for longest goes first.
	MaxFeeders = 1024
	// maxRuns is how many runs of consecutive numbers are remembered of one.
	maxRuns = 32
)

const feedersStream = "feeders"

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
	return fmt.Sprintf("feeder %q is at sequence number %d, and it is no longer known whether %d was taken: number writes consecutively, or use a new id", e.ID, e.Highest, e.Sequence)
}

type feeders struct {
	byID map[string]*feeder
	// writes counts those with a feeder, and inherited those of earlier processes. changed is set while the log lacks the table as it is.
	writes, inherited uint64
	changed           bool
	// name is the node's, and stopped is set once it takes no more writes.
	name    string
	stopped bool
	// sound is set if the recovered table came from this node's last process, and crashed if that did not stop cleanly.
	sound, crashed bool
}

type feeder struct {
	// runs are the numbers that were taken, in rising order. Nothing is known of those up to forgotten.
	runs      []run
	forgotten uint64
	position  string
	// epoch has its last write, and at was open then.
	epoch, at int64
	ticket    wal.Ticket
	// unlogged is the highest number that may have missed the log.
	unlogged uint64
	// sure is set if the runs lack no number that was taken.
	sure bool
	// unmarked is set until a page has a mark of its last write.
	unmarked bool
	// isLearnt is set while all that is known of it is from keepers.
	isLearnt bool
	used     uint64
}

type run struct{ first, last uint64 }

func (f *feeder) highest() uint64 { return f.runs[len(f.runs)-1].last }

// count rises with each number that is taken.
func (f *feeder) count() uint64 {
	n := f.forgotten
	for _, r := range f.runs {
		n += r.last - r.first + 1
	}
	return n
}

func (f *feeder) append(b []byte, position string) []byte {
	b = wire.AppendInt(binary.AppendUvarint(binary.AppendVarint(wire.AppendBytes(b, position), f.at-f.epoch), f.forgotten), len(f.runs))
	for _, r := range f.runs {
		b = binary.AppendUvarint(binary.AppendUvarint(b, r.first), r.last-r.first)
	}
	return b
}

func readFeeder(r *wire.Reader, at int64) feeder {
	f := feeder{at: at, position: string(r.Bytes(MaxPosition)), epoch: at - r.Varint(), forgotten: r.Uvarint()}
	for range r.Int(maxRuns) {
		first := r.Uvarint()
		f.runs = append(f.runs, run{first, first + r.Uvarint()})
	}
	if f.runs == nil {
		r.Fail("a feeder with no write")
	}
	return f
}

func (f *feeder) has(sequence uint64) bool {
	return slices.ContainsFunc(f.runs, func(r run) bool { return r.first <= sequence && sequence <= r.last })
}

func (f *feeder) add(sequence uint64) {
	at := slices.IndexFunc(f.runs, func(r run) bool { return r.first > sequence })
	if at < 0 {
		at = len(f.runs)
	}
	f.runs = slices.Insert(f.runs, at, run{sequence, sequence})
	for _, i := range []int{at + 1, at} {
		if i > 0 && i < len(f.runs) && f.runs[i-1].last+1 == f.runs[i].first {
			f.runs[i-1].last = f.runs[i].last
			f.runs = slices.Delete(f.runs, i, i+1)
		}
	}
	if len(f.runs) > maxRuns {
		f.forgotten, f.runs = f.runs[0].last, slices.Delete(f.runs, 0, 1)
	}
}

// Seen says what is known of a named write. The error is a *ForgottenError.
func (b *Book) Seen(named Feeder) (Seen, error) {
	switch f := b.feeders.byID[named.ID]; {
	case f == nil || named.Sequence == 0:
		return Seen{Doubted: named.Sequence > 1 || named.Sequence == 1 && b.check.asked && !b.check.answered && b.age() < retryFor}, nil
	case f.has(named.Sequence) && named.Sequence <= f.unlogged:
		return Seen{Taken: true, Ticket: wal.Ended(wal.ErrSlow), Epoch: f.epoch}, nil
	case f.has(named.Sequence):
		return Seen{Taken: true, Ticket: f.ticket, Epoch: f.epoch}, nil
	case named.Sequence <= f.forgotten:
		return Seen{}, &ForgottenError{named, f.highest()}
	default:
		return Seen{Doubted: !f.sure}, nil
	}
}

// Latest returns a feeder's write with the highest number, or the zero value. Its position is empty if a later one may have been taken long ago.
func (b *Book) Latest(id string) Feeder {
	if f := b.feeders.byID[id]; f != nil {
		return Feeder{id, f.highest(), f.position}
	}
	return Feeder{}
}

func (t *feeders) take(named Feeder, epoch, open int64, ticket wal.Ticket) {
	if named.ID == "" {
		return
	}
	f := t.byID[named.ID]
	if f == nil {
		f = t.admit(named.ID)
	} else if f.has(named.Sequence) {
		return
	} else if f.ticket.Failed() {
		f.unlogged = f.highest()
	}
	t.writes++
	f.add(named.Sequence)
	f.epoch, f.ticket, f.sure, f.used, t.changed = epoch, ticket, ticket.Written != nil, t.writes, true
	f.at, f.unmarked, f.isLearnt = max(f.at, open), true, false
	if named.Sequence == f.highest() {
		f.position = named.Position
	}
}

// marks returns those of the feeders that have written since the last call. A process's last marks are of all, and only they have positions.
// After any other it may have taken more, which an answer has counted or its disk may yet deliver. Inherited ones need to have been checked.
func (t *feeders) marks(last, checked bool) (marks []body.Mark) {
	for _, id := range t.ids() {
		f, position := t.byID[id], ""
		if last && (checked || f.used > t.inherited) {
			position = f.position
		}
		if f.unmarked || last {
			f.unmarked, marks = false, append(marks, body.Mark{Feeder: id, Epoch: f.at, State: f.append(nil, position)})
		}
	}
	return marks
}

// learn takes the mark of another process, unless the table has later writes of that feeder.
func (t *feeders) learn(m body.Mark) {
	r := wire.NewReader(m.State)
	marked, f := readFeeder(r, m.Epoch), t.byID[m.Feeder]
	if r.Err() != nil || len(m.Feeder) > MaxFeederID {
		return
	}
	if f == nil {
		f = t.admit(m.Feeder)
	}
	switch t.changed = true; cmp.Or(cmp.Compare(marked.at, f.at), cmp.Compare(marked.count(), f.count())) {
	case 0:
		f.position = cmp.Or(f.position, marked.position)
	case 1:
		t.writes++
		marked.ticket, marked.used, marked.isLearnt = wal.Needless, t.writes, true
		*f = marked
	}
}

func (t *feeders) lastWrite() (epoch int64) {
	for _, f := range t.byID {
		epoch = max(epoch, f.at)
	}
	return epoch
}

func (t *feeders) admit(id string) *feeder {
	if t.byID == nil {
		t.byID = map[string]*feeder{}
	}
	if len(t.byID) >= MaxFeeders {
		delete(t.byID, t.ids()[0])
	}
	t.byID[id] = new(feeder)
	return t.byID[id]
}

// ids returns the feeders, from the one that has been silent for longest.
func (t *feeders) ids() []string {
	return slices.SortedFunc(maps.Keys(t.byID), func(a, b string) int { return cmp.Compare(t.byID[a].used, t.byID[b].used) })
}

// save queues the table, if it has changed. It must before a snapshot removes the entries that changed it.
func (t *feeders) save(log *wal.Log) {
	if !t.changed || !log.HasDisk() {
		return
	}
	b := wire.AppendInt(wire.AppendBool(wire.AppendBytes(nil, t.name), t.stopped), len(t.byID))
	for _, id := range t.ids() {
		f := t.byID[id]
		b = wire.AppendBool(f.append(binary.AppendVarint(wire.AppendBytes(b, id), f.at), f.position), f.sure && t.stopped)
	}
	t.changed = false
	log.Snapshot(feedersStream, 0, b)
}

func (t *feeders) load(log *wal.Log, cfg Config) error {
	_, data, err := log.ReadSnapshot(feedersStream)
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	t.sound = string(r.Bytes(r.Len())) == cfg.Name && !cfg.IsCopy
	t.crashed = !r.Bool() && t.sound
	for range r.Int(MaxFeeders) {
		f := t.admit(string(r.Bytes(MaxFeederID)))
		t.writes++
		*f = readFeeder(r, r.Varint())
		if f.sure, f.used = r.Bool(), t.writes; r.Err() != nil {
			t.byID, t.sound = nil, false
			return fmt.Errorf("the table of feeders %w", wal.ErrDamaged)
		}
	}
	return nil
}

// recovered ends the recovery. An old table still tells which writes were taken, but not which were not.
func (t *feeders) recovered(log *wal.Log, name string) {
	for _, f := range t.byID {
		f.ticket, f.unmarked = log.Barrier(), f.unmarked || t.crashed // A row that is rebuilt has no marks of its last epoch.
	}
	if t.inherited = t.writes; !t.sound {
		t.forgetPositions()
	}
	t.name, t.changed = name, true
	t.save(log)
}

// forgetPositions doubts the feeders that have not written to this process.
func (t *feeders) forgetPositions() {
	for _, f := range t.byID {
		if f.used <= t.inherited || f.isLearnt {
			f.position, f.sure, t.changed = "", false, true
		}
	}
}

func (t *feeders) hasPositions() bool {
	return slices.ContainsFunc(t.ids(), func(id string) bool { return t.byID[id].position != "" })
}
