package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func (f *fleet) reportsNoQuorum(machine int) bool {
	return slices.ContainsFunc(f.Status(machine).Problems, func(p node.Problem) bool { return p.Code == node.ProblemNoQuorum })
}

// In a fleet of this size no node has every name, so votes end by their dates.
func TestDormantVotesOfALargeFleet(t *testing.T) {
	testtool.Long(t)
	const size = 80
	each(t, map[string]func(*testing.T, *fleet){
		"wake after a staggered power cut": func(t *testing.T, f *fleet) {
			crash(f, span(10, size))
			f.until(f.Now() + 5*f.s.Epoch)
			crash(f, span(0, 10))
			f.startAll(span(0, 50), scenario.SameDisk)
			if f.until(f.Now() + 15*f.s.Epoch); f.reportsNoQuorum(0) {
				t.Error("50 of 80 have no quorum")
			}
		},
		"stay ended beside nodes that change sides": func(t *testing.T, f *fleet) {
			heal := f.Cut(scenario.Nodes(span(45, size)...))
			f.until(f.Now() + 16*f.s.Epoch)
			heal()
			crash(f, span(30, size))
			f.Cut(scenario.Nodes(span(30, size)...))
			f.startAll(span(30, size), scenario.SameDisk)
			if f.until(f.Now() + 15*f.s.Epoch); f.reportsNoQuorum(0) || !f.reportsNoQuorum(30) {
				t.Errorf("no quorum: %v among 30 of the 45 that ran on, and %v among the rest", f.reportsNoQuorum(0), f.reportsNoQuorum(30))
			}
		},
	}, func(t *testing.T, play func(*testing.T, *fleet)) {
		f := startWith(t, inRegions(t, ordinary, size), sim.Options{Unfed: true, Unchecked: true, SavesVotes: true, Configure: forgetting(true, 2*time.Minute)})
		f.until(f.midway(12))
		play(t, f)
	})
}
