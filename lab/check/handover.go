package check

import (
	"slices"

	"peerstat/lab/scenario"
)

// checkHandOvers demands that the connected side's answer holds what cleanly stopped processes had confirmed.
// They hand it to more than one peer, so that holds while no link is at fault and at most one other process fails.
// A thorough scenario demands it in labelled metrics too, over slow links, and however many stop.
func (e *epochCheck) checkHandOvers() {
	v := e.verdicts[e.report.Answer.Figures]
	if v == nil || v.members == nil || e.failures() > 1 {
		return
	}
	ordinary := e.report.Owed && len(e.side.faults) == 0
	if owed := ordinary || e.s.Thorough && e.inReach(); !owed {
		return
	}
	stopped := newSet(len(e.marks))
	for i, p := range e.rec.Processes {
		if !e.stoppedCleanly(i) || !e.confirmed(i) && p.Load[e.epoch] == 0 {
			continue
		}
		stopped.add(i)
		if !v.members.has(i) {
			e.fail(HandOver, "%s was told to exit at %v, and what it had confirmed is not in the answer", e.name(i), p.Quitting)
		}
		left := slices.ContainsFunc(e.leaves, func(leave scenario.Event) bool { return leave.Node == p.Node })
		if ordinary && !left && min(p.Ended, e.rec.End) > p.Quitting+scenario.StopWithin {
			e.fail(HandOver, "%s still ran %v after it was stopped", e.name(i), scenario.StopWithin)
		}
	}
	if e.s.Thorough && e.series != nil {
		e.checkSeriesHold(stopped, e.side.connected)
	}
}

// inReach reports whether the epoch is over, and its links lost no more than promised and were at worst slow, or cut until within the grace.
func (e *epochCheck) inReach() bool {
	broken := func(f *scenario.LinkFault) bool {
		return f.Loss > 0 && (f.Loss < 1 || f.During.To > e.close+e.grace()) || f.Delay > e.slowLink()
	}
	return e.report.Measured && e.rec.End >= e.deadline && e.s.Loss <= promisedLoss && len(e.side.faults) <= 1 && !slices.ContainsFunc(e.side.faults, broken)
}

// checkSeriesHold demands that some readers' final series hold the readings of some stopped processes.
func (e *epochCheck) checkSeriesHold(stopped, readers set) {
	if stopped.size() == 0 {
		return
	}
	for i := range readers.all() {
		for _, r := range e.rec.Processes[i].Reads {
			if r.Epoch != e.epoch || !r.Final {
				continue
			}
			if lack := e.series.lacks(&r, stopped); lack != "" {
				e.fail(HandOver, "%d were told to exit, and %s ends on series that lack %s", stopped.size(), e.name(i), lack)
			}
		}
	}
}

// stoppedCleanly reports whether the process was told to exit during the epoch's life, and nothing else befell it.
func (e *epochCheck) stoppedCleanly(process int) bool {
	p := e.rec.Processes[process]
	if p.Quitting == 0 || !e.life().Has(p.Quitting) || p.Killed || slices.ContainsFunc(p.Pauses, e.life().Overlaps) || len(e.steps[p.Node]) > 0 {
		return false
	}
	return !slices.ContainsFunc(e.namesakes[e.ids[process]], func(j int) bool {
		other := e.rec.Processes[j]
		return j != process && e.ran(j) && other.Started < p.Ended && p.Started < other.Ended
	})
}

// failures counts the processes that were killed, paused or had a clock stepped in the epoch's life.
func (e *epochCheck) failures() (n int) {
	for i, p := range e.rec.Processes {
		if e.ran(i) && (p.Killed && p.Ended < e.deadline || slices.ContainsFunc(p.Pauses, e.life().Overlaps) || len(e.steps[p.Node]) > 0) {
			n++
		}
	}
	return n
}
