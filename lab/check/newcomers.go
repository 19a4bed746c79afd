package check

import (
	"time"

	"peerstat/internal/base/ident"
)

// exactNewcomers is the most that the product tells apart. Beyond that it goes by a sample, and may be flagged from a fortieth on.
const exactNewcomers = 256

// savedWithin is how long after joining a node's saved state must know the fleet.
const savedWithin = 20 * time.Second

// checkNewcomers demands that no answer is converged if its nodes have heard from over a tenth more than it counts,
// and that none is partial for that reason unless so many new ones have been running uncounted.
func (e *epochCheck) checkNewcomers() {
	heard, isExcused := map[*verdict]int{}, map[*verdict]bool{}
	for _, v := range e.distinct {
		if v.members != nil {
			heard[v] = e.heardUncounted(v.members)
		}
	}
	for i, answers := range e.answers {
		for _, a := range answers {
			v := e.verdicts[a.Figures]
			if v == nil || v.members == nil {
				continue
			}
			counted, most := a.Figures.Counted, a.Figures.Counted/10
			if a.Expected > counted {
				most = counted / 9 // They may be among the expected.
			}
			if a.Status == Converged && heard[v] > most {
				e.fail(Expectation, "%s says %q with %d counted of %d, though those have heard from %d more", e.name(i), a.Status, counted, a.Expected, heard[v])
			}
			if _, ok := e.joined[i]; !ok && a.Status == Converged && v.members.has(i) {
				e.joined[i] = a.At
			}
			if !a.LacksNewcomers || isExcused[v] {
				continue
			}
			all, absent := e.newcomers(v.members)
			if isExcused[v] = 10*absent > counted || all > exactNewcomers && 40*absent > counted; !isExcused[v] {
				e.fail(Expectation, "%s says that %d counted lack many new nodes, though only %d new ones have lately run", e.name(i), counted, absent)
			}
		}
	}
	for _, v := range e.distinct {
		for i := range v.members.all() {
			e.everCounted[e.ids[i]] = true
		}
	}
}

// heardUncounted returns how many nodes, which no answer has counted yet, the members have heard while the epoch was open.
func (e *epochCheck) heardUncounted(members set) int {
	counted, heardMachines := map[ident.ID]bool{}, map[int32]bool{}
	for i := range members.all() {
		p := e.rec.Processes[i]
		counted[e.ids[i]] = true
		if p.Quitting == 0 || p.Quitting > e.deadline { // A summary that is handed over does not say whom its node has heard.
			for _, machine := range p.Heard[e.epoch] {
				heardMachines[machine] = true
			}
		}
	}
	heard := map[ident.ID]bool{}
	for i, p := range e.rec.Processes {
		if id := e.ids[i]; !counted[id] && e.hasLatelyRun(p) && heardMachines[int32(p.Node)] && !e.everCounted[id] {
			heard[id] = true
		}
	}
	return len(heard)
}

// lately returns when the epoch before this one opened. A node that has been heard since then may make an answer partial.
func (e *epochCheck) lately() time.Duration { return e.open - e.s.Epoch - observerSlack }

func (e *epochCheck) hasLatelyRun(p *Process) bool {
	return p.Started <= e.deadline && p.Ended >= e.lately()
}

// newcomers returns how many nodes have lately run without having joined the fleet, and how many of those are not among the members.
func (e *epochCheck) newcomers(members set) (all, absent int) {
	ids := map[ident.ID]bool{}
	for i, p := range e.rec.Processes {
		if at, ok := e.joined[i]; e.hasLatelyRun(p) && (!ok || at >= e.lately()) && !e.recallsFleet(i) {
			ids[e.ids[i]] = true
		}
	}
	all = len(ids)
	for i := range members.all() {
		delete(ids, e.ids[i])
	}
	return all, len(ids)
}

// recallsFleet reports whether a process started on the saved state of one that had joined.
func (e *epochCheck) recallsFleet(process int) bool {
	p, before := e.rec.Processes[process], -1
	for _, i := range e.namesakes[e.ids[process]] {
		if other := e.rec.Processes[i]; other.Node == p.Node && other.Started < p.Started {
			before = i
		}
	}
	if before < 0 || !hasOwnDisk(e.s, p) {
		return false
	}
	at, ok := e.joined[before]
	return ok && at+savedWithin < e.rec.Processes[before].Ended || e.recallsFleet(before)
}
