package check

// span is the epochs of a window of whole minutes.
type span struct{ first, last int64 }

// sorted counts a window's writes by what a read can know of them.
type sorted struct {
	// due must be in a final window, erased ones too. Of those, plain must be in any that counts all its nodes.
	due, plain int
	// others may be lost, or were confirmed after their minute.
	others int
}

func (s settledCheck) sort(w Window) (n sorted) {
	for i, p := range s.rec.Processes {
		for j, t := range p.Tallies {
			switch {
			case t.Epoch < w.First || t.Epoch > w.Last:
			case s.losses.mayBeLost[i][j] || t.IsAfterMinute:
				n.others++
			case t.IsDated:
				n.due++
			default:
				n.due, n.plain = n.due+1, n.plain+1
			}
		}
	}
	return n
}

// checkShort tests that a window which lacks writes says so. A doubtful write excuses only itself.
func (s settledCheck) checkShort(who string, w Window) {
	switch n := s.sort(w); {
	case w.Final && w.least() < n.due:
		s.fail(ShortShows, "%s has a final window from epoch %d with %v of %d writes", who, w.First, w.counts(), n.due)
	case w.least() < n.plain && w.Status == Converged && w.Counted >= w.Expected && w.Owed == 0 && !w.Flagged:
		s.fail(ShortShows, "%s has a window from epoch %d with %v of %d writes, and nothing says so", who, w.First, w.counts(), n.plain)
	}
}

// checkFinal tests a final window against the last that any node has given. It never shrinks, and grows only by writes that were not due.
func (s settledCheck) checkFinal(who string, w Window, finals map[span][3]int) {
	if !w.Final {
		return
	}
	before, known := finals[span{w.First, w.Last}]
	for i, n := range w.counts() {
		if known && (n < before[i] || n > before[i]+s.sort(w).others) {
			s.fail(Finality, "%s has %v in the final window from epoch %d, which had %v", who, w.counts(), w.First, before)
			break
		}
	}
}
