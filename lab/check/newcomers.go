package check

import (
	"peerstat/internal/base/ident"
)

// exactNewcomers is the most that the product tells apart. Beyond that it goes by a sample, and may be flagged from a fortieth on.
const exactNewcomers = 256

// checkNewcomers demands that no answer is converged if its nodes have heard from over a tenth more than it counts,
// and that none is partial for that reason unless so many have been running uncounted.
func (e *epochCheck) checkNewcomers() {
	heard, absent := map[*verdict]int{}, map[*verdict]int{}
	for _, v := range e.distinct {
		if v.members != nil {
			heard[v], absent[v] = e.uncounted(v.members)
		}
	}
	for i, answers := range e.answers {
		for _, a := range answers {
			v := e.verdicts[a.Figures]
			if v == nil || v.members == nil {
				continue
			}
			counted, most, share := a.Figures.Counted, a.Figures.Counted/10, 10
			if a.Expected > counted {
				most = counted / 9 // They may be among the expected.
			}
			if a.Status == Converged && heard[v] > most {
				e.fail(Expectation, "%s says %q with %d counted of %d, though those have heard from %d more", e.name(i), a.Status, counted, a.Expected, heard[v])
			}
			if e.identities > exactNewcomers {
				share = 40
			}
			if a.LacksNewcomers && share*absent[v] <= counted {
				e.fail(Expectation, "%s says that %d counted lack many new nodes, though only %d others have lately run", e.name(i), counted, absent[v])
			}
		}
	}
	for _, v := range e.distinct {
		for i := range v.members.all() {
			e.everCounted[e.ids[i]] = true
		}
	}
}

// uncounted returns how many nodes, which no answer has counted yet, the members have heard while the epoch was open.
// It also returns how many nodes beside the members have run in that epoch or the one before.
func (e *epochCheck) uncounted(members set) (heard, running int) {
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
	heardIDs, runningIDs := map[ident.ID]bool{}, map[ident.ID]bool{}
	for i, p := range e.rec.Processes {
		id := e.ids[i]
		if counted[id] || p.Started > e.deadline || p.Ended < e.open-e.s.Epoch-observerSlack {
			continue
		}
		if runningIDs[id] = true; heardMachines[int32(p.Node)] && !e.everCounted[id] {
			heardIDs[id] = true
		}
	}
	return len(heardIDs), len(runningIDs)
}
