package sim

import (
	"slices"

	"peerstat/internal/protocol/settle"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// noteErased records the last copies that go with a machine's disk, which is about to be emptied.
func (w *World) noteErased(m *machine) {
	if w.s.Settlement == nil || m.rows == nil || len(m.lives) == 0 {
		return
	}
	others := w.rowsBeside(m)
	for key := range m.rows.All() {
		if key.Level != settle.Process || slices.ContainsFunc(others, func(f *rowFiles) bool { return f.mayHold(key) }) {
			continue
		}
		first, last := w.s.Calendar().OfMinutes(key.Start/60, key.Span.Seconds()/60)
		holder := m.lives[len(m.lives)-1]
		holder.Erased = append(holder.Erased, check.Row{Boot: key.Boot, First: first - w.base, Last: last - w.base})
	}
}

// rowsBeside returns the stores of all other machines, running or not, and the old disks that are yet to be used. Some may be nil.
func (w *World) rowsBeside(m *machine) (stores []*rowFiles) {
	for i := range w.machines {
		if i != m.index {
			stores = append(stores, w.machines[i].rows)
		}
	}
	for _, e := range w.s.Events[w.played:] {
		if e.Action == scenario.Start && e.Disk == scenario.OldDisk {
			stores = append(stores, w.machines[e.DiskOf].oldRows)
		}
	}
	return stores
}

// mayHold reports whether the store has any version of a process's row, or any sum of its region for that time.
func (f *rowFiles) mayHold(row settle.Key) bool {
	if f == nil {
		return false
	}
	for key := range f.All() {
		isSum := key.Level > settle.Process && key.Level <= settle.Region && key.ID.Region == row.ID.Region
		if (isSum || key.Source == row.Source) && key.Start < row.End() && row.Start < key.End() {
			return true
		}
	}
	return false
}
