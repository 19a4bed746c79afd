package check

import (
	"maps"
	"slices"
)

// The settled view has one invariant. A final window has every undated, awaited write of which a copy survives,
// unless that write's own node was written off for that minute.

// span is the epochs of a window of whole minutes.
type span struct{ first, last int64 }

// sorted counts a process's writes in a window by what a read can know of them.
type sorted struct {
	// due must be in a final window, erased ones too. Of those, plain must be in any that counts all its nodes.
	due, plain int
	// others may be lost, or were confirmed after their minute, or when the node may have aged out.
	others int
}

func (s settledCheck) sort(process int, w Window) (n sorted) {
	for j, t := range s.rec.Processes[process].Tallies {
		switch {
		case t.Epoch < w.First || t.Epoch > w.Last:
		case s.losses.mayBeLost[process][j] || t.IsAfterMinute || t.IsUnawaited && s.s.Settlement.ForgetAfter > 0:
			n.others++
		case t.IsDated:
			n.due++
		default:
			n.due, n.plain = n.due+1, n.plain+1
		}
	}
	return n
}

// checkShort tests that a window which lacks writes says so. A doubtful write excuses only itself, and a write-off only one node.
func (s settledCheck) checkShort(who string, w Window, healed bool) {
	var all sorted
	short := map[Name]bool{}
	for i, p := range s.rec.Processes {
		n := s.sort(i, w)
		if lacks := n.due - w.ByProcess[p.Label]; lacks > 0 && w.Final {
			short[s.nameOf(p)] = true
		}
		if w.WrittenOff == 0 || !s.mayBeWrittenOff(p, w, healed) {
			all.due, all.plain = all.due+n.due, all.plain+n.plain
		}
	}
	switch {
	case w.Final && w.least() < all.due:
		s.fail(ShortShows, "%s has a final window from epoch %d with %v of %d writes", who, w.First, w.counts(), all.due)
	case len(short) > w.WrittenOff || slices.ContainsFunc(slices.Collect(maps.Keys(short)), func(n Name) bool { return !s.writeOffs(w, healed)[n] }):
		s.fail(ShortShows, "%s has a final window from epoch %d that lacks writes of %v, and has %d written off", who, w.First, short, w.WrittenOff)
	case w.least() < all.plain && w.Status == Converged && w.Counted >= w.Expected && w.Owed == 0 && !w.Flagged:
		s.fail(ShortShows, "%s has a window from epoch %d with %v of %d writes, and nothing says so", who, w.First, w.counts(), all.plain)
	}
}

// checkFinal tests a final window against the last that any node has given. It never shrinks, and grows only by writes that were not due,
// as far as it counts more amendments, or by those of nodes that were written off.
func (s settledCheck) checkFinal(who string, w Window, finals map[span]Window) {
	before, known := finals[span{w.First, w.Last}]
	if !w.Final || !known {
		return
	}
	room, others := 0, 0
	for i, p := range s.rec.Processes {
		if n := s.sort(i, w); before.WrittenOff > 0 && s.mayBeWrittenOff(p, w, false) {
			room += n.due + n.others
		} else {
			others += n.others
		}
	}
	room += min(others, max(int(w.Amended-before.Amended), 0))
	for i, n := range w.counts() {
		if was := before.counts()[i]; n < was || n > was+room {
			s.fail(Finality, "%s has %v in the final window from epoch %d, which had %v", who, w.counts(), w.First, before.counts())
			break
		}
	}
}
