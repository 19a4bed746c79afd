package check

import (
	"slices"
	"sort"
	"time"

	"peerstat/lab/scenario"
)

const (
	// observerSlack is how far from the deadline an answer may be seen to turn final, on top of its clock's error.
	observerSlack = 250 * time.Millisecond
	// remembered is how long a silent node must stay in expected. It may age out later.
	remembered = 5 * time.Minute
	// stall is the shortest pause, or an epoch, after which a process may fetch the answers that it missed.
	stall = 5 * time.Second
	// These are how many epochs after it leaves or stops cleanly a node must be out of expected.
	leaveLingers, stopLingers = 2, 6
)

// same reports whether two answers agree figure for figure.
func (e *epochCheck) same(a, b Answer) bool {
	return a.Status == b.Status && e.verdicts[a.Figures] == e.verdicts[b.Figures] && (a.Figures == nil || a.Expected == b.Expected)
}

// checkSequences tests each answer's form, and how each process's answers follow one another.
func (e *epochCheck) checkSequences() {
	excused := map[[2]*verdict]bool{}
	for i, answers := range e.answers {
		if len(answers) == 0 {
			continue
		}
		lately := e.countedLately(i)
		for k, a := range answers {
			e.checkForm(i, a, max(lately, e.agreedLately(i, a)))
			if k == 0 || e.same(answers[k-1], a) {
				continue
			}
			before := answers[k-1]
			switch {
			case before.Final:
				e.fail(Finality, "%s changed a final answer at %v", e.name(i), a.At)
			case before.Figures == nil:
			case a.Figures == nil:
				e.fail(Replacement, "%s took back its answer at %v", e.name(i), a.At)
			case a.Figures.Counted < before.Figures.Counted && e.side.connected.has(i):
				pair := [2]*verdict{e.verdicts[before.Figures], e.verdicts[a.Figures]}
				if _, known := excused[pair]; !known {
					excused[pair] = e.lostSomeone(pair[0], pair[1])
				}
				if !excused[pair] {
					e.fail(Replacement, "%s went from %d counted to %d at %v, dropping only connected nodes",
						e.name(i), before.Figures.Counted, a.Figures.Counted, a.At)
				}
			}
			// A process that was not there for the epoch fetches the final answer when it is asked for it.
			fetched := before.Figures == nil && a.Final && (e.rec.Processes[i].Started >= e.open || e.stalled(i) && e.givenBefore(a))
			if a.Figures != nil && a.At > e.deadline+e.slack(i, a.At) && !e.wasPaused(i, a.At) && !fetched {
				e.fail(Finality, "%s changed its answer %v after the deadline", e.name(i), a.At-e.deadline)
			}
		}
	}
}

// lostSomeone reports whether a replacement drops a process that went down or was cut off.
func (e *epochCheck) lostSomeone(before, after *verdict) bool {
	dropped := e.side.present
	if before.members != nil && after.members != nil {
		dropped = before.members.without(after.members)
	}
	return e.s.Loss > promisedLoss || dropped.firstOutside(e.side.connected) >= 0
}

// slack is how far from true the process's idea of the deadline may be, as seen from outside.
func (e *epochCheck) slack(process int, at time.Duration) time.Duration {
	return observerSlack + e.clockError(e.rec.Processes[process].Node, scenario.Span{From: min(at, e.open), To: max(at, e.deadline) + 1})
}

// stalled reports whether the process woke after the epoch's close from a pause long enough to make it sit the epoch out.
func (e *epochCheck) stalled(process int) bool {
	return slices.ContainsFunc(e.rec.Processes[process].Pauses, func(pause scenario.Span) bool {
		return pause.From < e.deadline && pause.To > e.close && pause.To-pause.From >= min(stall, e.s.Epoch)
	})
}

// givenBefore reports whether some process had already given the same figures. A stalled one may fetch an answer late, but not make one.
func (e *epochCheck) givenBefore(a Answer) bool {
	return slices.ContainsFunc(e.answers, func(answers []Answer) bool {
		return slices.ContainsFunc(answers, func(b Answer) bool { return b.At < a.At && e.verdicts[b.Figures] == e.verdicts[a.Figures] })
	})
}

// wasPaused reports whether a pause can have held back, until at, what the process said before the deadline.
func (e *epochCheck) wasPaused(process int, at time.Duration) bool {
	return slices.ContainsFunc(e.rec.Processes[process].Pauses, func(pause scenario.Span) bool {
		return pause.From < e.deadline+observerSlack && at-observerSlack < pause.To
	})
}

func (e *epochCheck) checkForm(process int, a Answer, lately int) {
	if (a.Status == NotConverged) != (a.Figures == nil) {
		e.fail(NoFigures, "%s says %q, and has figures: %t", e.name(process), a.Status, a.Figures != nil)
	}
	if a.Figures == nil {
		return
	}
	if a.Final && a.At < e.deadline && a.At < e.deadline-e.slack(process, a.At) {
		e.fail(Finality, "%s called an answer final %v before the deadline", e.name(process), e.deadline-a.At)
	}
	counted := a.Figures.Counted
	if a.Expected < counted || a.Expected > e.identities+e.clonesBy(a.At) {
		e.fail(Expectation, "%s expects %d with %d counted and %d nodes ever started", e.name(process), a.Expected, counted, e.identities)
	}
	if enough := 10*counted >= 9*a.Expected && !a.UnreachedSeeds && !a.LacksNewcomers; a.Status != NotConverged && enough != (a.Status == Converged) {
		e.fail(Expectation, "%s says %q with %d counted of %d", e.name(process), a.Status, counted, a.Expected)
	}
	if a.UnreachedSeeds && e.hadReachedSeeds(process) {
		e.fail(Expectation, "%s lists unreached seeds, though it had reached them", e.name(process))
	}
	if floor := lately - e.mayHaveLeft(a.At); a.Expected < floor {
		e.fail(Expectation, "%s expects %d at %v, though %d were counted lately and have not left", e.name(process), a.Expected, a.At, floor)
	}
}

// countedLately returns the most nodes that were counted in a recent epoch and have not stopped, in whom
// the process must believe unless they have left. That is
// by an answer that the process itself had before this epoch's close.
func (e *epochCheck) countedLately(process int) int {
	most := 0
	answers := e.rec.Processes[process].Answers
	recent := sort.Search(len(answers), func(i int) bool { return answers[i].At >= e.close-remembered })
	for _, a := range answers[recent:] {
		if a.At >= e.close-e.s.Epoch/2 {
			break
		}
		if a.Figures != nil && a.Epoch < e.epoch && e.s.Calendar().Close(a.Epoch) > e.close-remembered {
			most = max(most, a.Figures.Counted-e.stoppedSince(a.Epoch))
		}
	}
	return most
}

// agreedLately is countedLately for the answer that the connected nodes had ended on by this epoch's close. It binds only them.
func (e *epochCheck) agreedLately(process int, a Answer) int {
	if !e.side.connected.has(process) || e.side.share < survivedShare || 2*e.s.Epoch >= remembered {
		return 0
	}
	agreed := e.agreed[e.epoch-2] - e.stoppedSince(e.epoch-2)
	if a.Expected < agreed && e.isStillApart(process, a) {
		return 0
	}
	return agreed
}

// isStillApart reports whether an answer is an early, partial one of a side that was cut off from before that epoch's deadline until near this close.
// Such a side cannot know of the nodes that have joined meanwhile.
func (e *epochCheck) isStillApart(process int, a Answer) bool {
	if a.Final || a.Status != Partial || a.Figures == nil || e.verdicts[a.Figures].members == nil {
		return false
	}
	cuts := slices.DeleteFunc(slices.Clone(e.side.faults), func(f *scenario.LinkFault) bool {
		return f.Loss < 1 || f.During.From >= e.s.Calendar().Deadline(e.epoch-2) || f.During.To < e.close-e.grace()
	})
	if len(cuts) == 0 {
		return false
	}
	apart := e.side.steady.without(e.graph(e.side.steady, cuts, 0).sides()[0])
	return apart.has(process) && e.verdicts[a.Figures].members.firstOutside(apart) < 0
}

// mayHaveLeft returns how many nodes had been told to leave by a given time.
func (e *epochCheck) mayHaveLeft(at time.Duration) int { return countBefore(e.leaves, at) }

// stoppedSince returns how many nodes that an earlier epoch may count were told to stop long enough before this one.
func (e *epochCheck) stoppedSince(counted int64) int {
	epochs := e.s.Calendar()
	return max(countBefore(e.stops, epochs.Close(e.epoch-stopLingers)+startSlack)-countBefore(e.stops, epochs.Open(counted)-startSlack), 0)
}

func countBefore(events []scenario.Event, at time.Duration) int {
	return sort.Search(len(events), func(i int) bool { return events[i].At >= at })
}

// clonesBy returns how many clones had started by a given time.
func (c *checker) clonesBy(at time.Duration) (n int) {
	for _, started := range c.clones {
		if started <= at {
			n++
		}
	}
	return n
}

// hadReachedSeeds reports whether the process gave figures for an earlier epoch, before this one closed, that listed no unreached seeds.
func (e *epochCheck) hadReachedSeeds(process int) bool {
	return slices.ContainsFunc(e.rec.Processes[process].Answers, func(a Answer) bool {
		return a.Figures != nil && !a.UnreachedSeeds && a.Epoch < e.epoch && a.At < e.close
	})
}

// noteDepartures finds the nodes that left or stopped in this epoch and are in the answer that the connected side agreed on.
func (e *epochCheck) noteDepartures(members set) {
	for i := range members.all() {
		p := e.rec.Processes[i]
		if p.Quitting == 0 || len(e.namesakes[e.ids[i]]) > 0 {
			continue
		}
		slack := e.slack(i, p.Quitting)
		window := scenario.Span{From: e.open + slack, To: e.close - slack}
		told := func(event scenario.Event) bool { return event.Node == p.Node && window.Has(event.At) }
		// A process that starts in its region may take a stopped node's place.
		succeeds := func(other *Process) bool {
			return other.Started > e.open-2*e.s.Epoch && e.s.Nodes[other.Node].Region == e.s.Nodes[p.Node].Region
		}
		switch {
		case !window.Has(p.Quitting):
		case slices.ContainsFunc(e.leaves, told):
			e.departures = append(e.departures, e.epoch+leaveLingers)
		case slices.ContainsFunc(e.stops, told) && !slices.ContainsFunc(e.rec.Processes, succeeds):
			e.departures = append(e.departures, e.epoch+stopLingers)
		}
	}
	slices.Sort(e.departures)
}

// mostExpected returns how many nodes the connected side may believe in: all that
// ever started, less those whose going it agreed on long enough ago.
func (e *epochCheck) mostExpected() int {
	left, _ := slices.BinarySearch(e.departures, e.epoch+1)
	return e.identities + e.clonesBy(e.deadline) - left
}
