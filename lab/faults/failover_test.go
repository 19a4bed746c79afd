package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
)

// One late node delays the first answer of the whole fleet, and a large fleet has each of these faults in most epochs.
// No datagram is lost here, so the times are those of the engine's waits.
func TestFailedParentsDelayTheFirstAnswerLittle(t *testing.T) {
	testtool.Long(t)
	type failure struct {
		options scenario.Options
		sizes   []int
		strike  func(s stage)
		first   time.Duration
	}
	// cell returns the parents of a cell that is outside the root's region.
	cell := func(s stage) []int { return s.Cell(last(s.Region(s.rootless()[0])))[:2] }
	each(t, map[string]failure{
		"one is dead, and the other dies with the parts": {sizes: []int{60, 60}, first: 700 * ms, strike: func(s stage) {
			s.kill(-200*ms, cell(s)[0])
			s.kill(135*ms, cell(s)[1])
		}},
		"both are dead, and the cell's host is busy": {
			options: scenario.Options{CPU: scenario.CPU{Cost: 150 * time.Microsecond, PerCore: 60, Batch: true}},
			sizes:   []int{60, 60}, first: 550 * ms,
			strike: func(s stage) { s.kill(-200*ms, cell(s)...) },
		},
		"a gateway is dead": {sizes: []int{40, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3}, first: 500 * ms, strike: func(s stage) {
			s.kill(-200*ms, s.Gateways(s.rootless()[0])[0])
		}},
	}, func(t *testing.T, c failure) {
		for seed := range uint64(3) {
			c.options.Seed, c.options.Epochs, c.options.Loss = seed, 1, new(0.0)
			s := inRegions(t, c.options, c.sizes...)
			c.strike(stage{s, aim.CastOf(s, s.Warmup)})
			if r := play(t, s); r.First.Max > c.first {
				t.Errorf("fleet %d: first: %s", seed, r.First)
			}
		}
	})
}

// Every node once swept whenever any was missing, which came to over eight datagrams each. Here a third of them do.
func TestFewNodesOfALargeFleetSweepForOneThatIsDead(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	s := plan(t, scenario.Options{Nodes: 800, Warmup: 2, Epochs: 1})
	stage{Scenario: s}.kill(-time.Second, 400)
	sweeps := play(t, s).Epochs[s.Warmup].Bytes.Leading["search"]
	if sweeps == 0 || sweeps > 4 {
		t.Errorf("a node sent %.1f searches", sweeps)
	}
}
