package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// outgrown is a fleet that has grown from 5 to 20, whose first five are cut off.
type outgrown struct {
	*fleet
	first []int
	heal  func()
	// backups are from before it grew. Saved and born are what each machine's next process is started with.
	backups, saved map[int][]byte
	born           map[int]time.Duration
	expect         int
}

func outgrow(t *testing.T) *outgrown {
	s := inRegions(t, lossy, 5, 15)
	for _, m := range span(5, 20) {
		s.Nodes[m].Spare = true
	}
	o := &outgrown{first: span(0, 5), backups: map[int][]byte{}, saved: map[int][]byte{}, born: map[int]time.Duration{}}
	o.fleet = startWith(t, s, sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
		cfg.Saved, cfg.SavedBorn, cfg.Expect = o.saved[m], o.born[m], o.expect
	}})
	o.wantWhole(3, o.first)
	for _, m := range o.first {
		o.backups[m] = o.save(m)
	}
	for _, m := range span(5, 20) {
		o.Start(m, scenario.EmptyDisk)
	}
	o.wantWhole(7, span(0, 20))
	o.heal = o.Cut(scenario.Nodes(o.first...))
	return o
}

// restore restarts the first five on their backups, but for those that get an empty disk.
func (o *outgrown) restore(asCopies bool, empty ...int) {
	for _, m := range without(o.first, empty...) {
		o.saved[m] = o.backups[m]
		if asCopies {
			o.With(m, func(_ *node.Node, now clock.Time) { o.born[m] = now.Wall })
		}
	}
	o.restartFirst()
}

func (o *outgrown) restartFirst() {
	for _, m := range o.first {
		o.Kill(m)
	}
	for _, m := range o.first {
		o.Start(m, scenario.EmptyDisk)
	}
}

func TestNodesOnCopiedStateWaitForOneThatKnowsTheFleet(t *testing.T) {
	each(t, map[string][]int{"all five": nil, "beside empty disks": {3, 4}}, func(t *testing.T, empty []int) {
		o := outgrow(t)
		o.restore(true, empty...)
		o.wantDoubt(11, o.first, "copy")

		// The doubt outlasts a restart on the files that they have written themselves.
		for _, m := range o.first {
			o.saved[m], o.born[m] = o.save(m), 0
		}
		o.restartFirst()
		o.wantDoubt(15, o.first, "copy")
		o.heal()
		o.wantWhole(19, span(0, 20))
	})
}

func TestAnOperatorCanVouchForCopiedState(t *testing.T) {
	t.Parallel()
	o := outgrow(t)
	o.restore(true)
	o.wantDoubt(11, o.first, "forget --seeds")
	o.With(3, func(n *node.Node, now clock.Time) { testtool.Must(t, n.ForgetSeeds(now)) })
	o.wantWhole(14, o.first)
}

func TestExpectOverrulesCopiedStateWithASeedDown(t *testing.T) {
	t.Parallel()
	o := outgrow(t)
	o.Kill(2)
	o.first, o.expect = without(o.first, 2), 4
	o.restore(true)
	o.wantWhole(11, o.first)
}

// These five get the very inputs of a fleet that never grew, and was restarted as a whole. Only --expect tells them otherwise.
func TestNodesOnDiskImagesFromBeforeTheFleetGrewGoByThoseUntilTheCutHeals(t *testing.T) {
	each(t, map[string]int{"by default": 0, "with --expect": 20}, func(t *testing.T, expect int) {
		o := outgrow(t)
		o.expect = expect
		o.restore(false)
		o.want(11, o.first, 5, max(expect, 5))
		o.want(11, span(5, 20), 15, 20)
		o.heal()
		o.wantWhole(15, span(0, 20))
	})
}
