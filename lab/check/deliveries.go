package check

import (
	"cmp"
	"slices"
)

// delivery is how far a process's row of one minute has got.
type delivery struct {
	// first is the minute's first epoch. left is the last that any other machine has had, and kept the last that one whose disk survives has.
	first, left, kept int64
}

// findDeliveries returns them by the process's boot.
func findDeliveries(rec *Record) map[uint32][]delivery {
	machines, all := map[uint32]int{}, map[uint32][]delivery{}
	for _, p := range rec.Processes {
		machines[p.Boot] = p.Node
	}
	for _, holder := range rec.Processes {
		survives := len(holder.Taken) > 0 && diskSurvives(rec, holder)
		for _, row := range holder.Taken {
			if machines[row.Boot] == holder.Node {
				continue
			}
			at := slices.IndexFunc(all[row.Boot], func(d delivery) bool { return d.first == row.First })
			if at < 0 {
				at, all[row.Boot] = len(all[row.Boot]), append(all[row.Boot], delivery{row.First, row.Last, row.First - 1})
			}
			d := &all[row.Boot][at]
			if d.left = max(d.left, row.Last); survives {
				d.kept = max(d.kept, row.Last)
			}
		}
	}
	return all
}

// isKept reports whether a process outlived a window, and lasting disks of other machines have all its rows of that.
func (s settledCheck) isKept(p *Process, w Window) bool {
	return s.s.Calendar().Close(w.Last) < cmp.Or(p.Quitting, p.Ended) && !slices.ContainsFunc(p.Tallies, func(t Tally) bool {
		isInRow := func(d delivery) bool { return d.first <= t.Epoch && t.Epoch <= d.kept }
		return w.First <= t.Epoch && t.Epoch <= w.Last && !t.IsDated && !slices.ContainsFunc(s.deliveries[p.Boot], isInRow)
	})
}

// tookWritesAway reports whether an ephemeral process has crashed with its disk, and with awaited writes of a window that no other machine ever had.
func (s settledCheck) tookWritesAway(p *Process, w Window) bool {
	all := s.deliveries[p.Boot]
	if !s.s.Settlement.Ephemeral || !p.Killed || diskSurvives(s.rec, p) || len(all) == 0 {
		return false
	}
	last := slices.MaxFunc(all, func(a, b delivery) int { return cmp.Compare(a.left, b.left) })
	return slices.ContainsFunc(p.Tallies, func(t Tally) bool {
		return max(w.First, last.left+1) <= t.Epoch && t.Epoch <= w.Last && !t.IsDated && !t.IsUnawaited
	})
}
