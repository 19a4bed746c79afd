package sim

import (
	"slices"
	"time"

	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/lab/check"
)

// rowsSyncedAfter is how long a change to the rows takes to reach the disk. It is twice the agent's delay.
// One that can wait takes settle.PromptWithin, unless a later one takes it along.
const rowsSyncedAfter = 2 * time.Second

// rowFiles is a machine's store of settlement's rows.
type rowFiles struct {
	settle.Memory
	machine *machine
	// unsynced has what each recent change replaced, oldest first. A row of no weight was absent.
	unsynced []replacedRow
}

type replacedRow struct {
	syncedBy time.Duration
	// taken is how many rows the process had Taken before the change.
	taken int
	settle.Row
}

// Put implements settle.Store.
func (f *rowFiles) Put(row settle.Row) {
	f.note(row.Key)
	f.Memory.Put(row)
	f.machine.noteTaken(row)
}

// noteTaken records how far a process's minute has been delivered to this machine, if nodes may be written off.
func (m *machine) noteTaken(row settle.Row) {
	w := m.shard.world
	if w.s.Settlement == nil || w.s.Settlement.ForgetAfter == 0 || row.Level != settle.Process || row.MetricShard != 0 || row.Span.Seconds() != 60 {
		return
	}
	if b, err := body.Decode(row.Body); err == nil && b.CountsNodes() {
		tenure, _ := b.Tenure()
		first, _ := w.s.Calendar().OfMinutes(row.Start/60, 1)
		m.life.Taken = append(m.life.Taken, check.Row{Boot: row.Boot, First: first - w.base, Last: tenure.Last - w.base})
	}
}

// Delete implements settle.Store.
func (f *rowFiles) Delete(key settle.Key) {
	f.note(key)
	f.Memory.Delete(key)
}

// Saved implements settle.Store.
func (f *rowFiles) Saved(key settle.Key) bool {
	f.sync()
	return !slices.ContainsFunc(f.unsynced, func(was replacedRow) bool { return was.Key == key })
}

// Save implements settle.Store.
func (f *rowFiles) Save([]settle.Key) bool {
	f.unsynced = nil
	return true
}

func (f *rowFiles) note(key settle.Key) {
	f.sync()
	was, _ := f.Get(key)
	was.Key = key
	wait := rowsSyncedAfter
	if key.CanWait() {
		wait = settle.PromptWithin
	}
	by := f.machine.shard.now + wait
	for i := len(f.unsynced) - 1; i >= 0 && f.unsynced[i].syncedBy > by; i-- {
		f.unsynced[i].syncedBy = by
	}
	f.unsynced = append(f.unsynced, replacedRow{by, len(f.machine.life.Taken), was})
}

// sync forgets the changes that have reached the disk.
func (f *rowFiles) sync() {
	for len(f.unsynced) > 0 && f.unsynced[0].syncedBy <= f.machine.shard.now {
		f.unsynced[0], f.unsynced = replacedRow{}, f.unsynced[1:]
	}
}

// onDisk returns a copy without the changes that have yet to reach the disk. The copy of nil is nil.
func (f *rowFiles) onDisk() *rowFiles {
	if f == nil {
		return nil
	}
	f.sync()
	saved := &rowFiles{machine: f.machine}
	saved.NoteDropped(f.Dropped())
	for key := range f.All() {
		row, _ := f.Get(key)
		saved.Memory.Put(row)
	}
	for _, was := range slices.Backward(f.unsynced) {
		if saved.Memory.Put(was.Row); was.Weight == 0 {
			saved.Memory.Delete(was.Key)
		}
	}
	return saved
}

// openRows returns the store for a process that starts, or nil if the machine keeps no disk.
func (m *machine) openRows() settle.Store {
	if !m.keepsDisk {
		return nil
	}
	if m.rows == nil {
		m.rows = new(rowFiles)
	}
	m.rows.machine = m
	return m.rows
}

// closeRows syncs the rows at a clean stop, and otherwise drops the changes that were not.
func (m *machine) closeRows() {
	switch f := m.rows; {
	case f == nil:
	case m.life.Killed:
		if m.rows = f.onDisk(); len(f.unsynced) > 0 {
			m.life.Taken = m.life.Taken[:f.unsynced[0].taken]
		}
	default:
		f.unsynced = nil
	}
}
