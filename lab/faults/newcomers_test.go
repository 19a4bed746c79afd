package faults

import (
	"strings"
	"testing"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// deafNewcomers starts some more nodes in a region of their own, which the fleet hears and cannot answer.
func deafNewcomers(t *testing.T, old, deaf int) (f *fleet, newcomers []int, heal func()) {
	s := inRegions(t, ordinary, old/2, old-old/2, deaf)
	newcomers = span(old, old+deaf)
	for _, m := range newcomers {
		s.Nodes[m].Spare = true
	}
	f = startWith(t, s, sim.Options{Unchecked: true})
	f.until(f.midway(3))
	heal = f.Impair(scenario.LinkFault{From: scenario.Nodes(f.all...), To: scenario.Nodes(newcomers...), OneWay: true, Loss: 1})
	f.startAll(newcomers, scenario.EmptyDisk)
	return f, newcomers, heal
}

func (f *fleet) wantNewcomersLacked(epoch int64, machines []int) {
	f.t.Helper()
	if a := f.final(epoch, machines); a.Status != node.Partial || !strings.HasPrefix(a.Doubt, node.DoubtNewcomers) {
		f.t.Fatalf("epoch %d is %s with %d of %d, and the doubt %q", epoch, a.Status, a.Total.Counted, a.Expected, a.Doubt)
	}
}

func TestAnAnswerIsPartialWhileOverATenthMoreNodesAreOnlyHeard(t *testing.T) {
	t.Parallel()
	f, newcomers, heal := deafNewcomers(t, 40, 5)
	for epoch := int64(3); epoch < 7; epoch++ {
		f.wantNewcomersLacked(epoch, f.all)
	}
	heal()
	f.wantWhole(9, append(newcomers, f.all...))
	f.check()
}

func TestATenthMoreNodesThatAreOnlyHeardFlagNothing(t *testing.T) {
	t.Parallel()
	f, _, _ := deafNewcomers(t, 40, 4)
	f.wantWhole(3, f.all)
	f.wantWhole(4, f.all)
	f.check()
}

func TestNewcomersThatWereOnlyHeardAreSoonForgotten(t *testing.T) {
	t.Parallel()
	f, newcomers, _ := deafNewcomers(t, 10, 5)
	f.until(f.midway(4))
	crash(f, newcomers)
	f.wantNewcomersLacked(4, f.all)
	f.wantWhole(6, f.all)
	f.check()
}

// So many nodes are told apart only by a sample.
func TestAStartWithOneCoreInEightTooSlowIsNotConverged(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 800, Day: scenario.Unequal, CPU: scenario.CPU{Slow: 4}})
	f := startWith(t, s, sim.Options{Unchecked: true, NoContacts: true})
	for epoch := int64(1); epoch < 9; epoch++ {
		f.until(f.Deadline(epoch))
		for _, m := range f.all {
			if a := f.Answer(m, epoch); a.Status == node.Converged && 11*a.Total.Counted < 10*len(f.all) {
				t.Fatalf("epoch %d: #%d says converged with %d of %d", epoch, m, a.Total.Counted, a.Expected)
			}
		}
	}
	f.checkExcusing(func(v check.Violation) bool { return v.Rule == check.Convergence || v.Rule == check.Resilience })
}
