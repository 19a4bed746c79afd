package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// The seeds know of no peer, and take themselves for a new fleet until the others call.
func TestSeedsThatRestartOnEmptyDisksFetchTheHistory(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := start(t, inRegions(t, o, 15, 15, 10))
		f.until(f.Open(8) + 3*time.Second)
		heal := f.Cut(scenario.Nodes(f.s.Seeds...))
		for _, m := range f.s.Seeds {
			f.restart(m, scenario.EmptyDisk)
		}
		f.until(f.Now() + 300*ms)
		for _, m := range f.s.Seeds {
			f.refilled(m)
		}
		heal()
		f.until(f.midway(12))
		for _, m := range f.s.Seeds {
			if counted, lacks := f.refilled(m); counted[4] != 40 || len(lacks) > 0 {
				t.Errorf("#%d has %v, and lacks %d epochs", m, counted, len(lacks))
			}
		}
	})
}

// A region was cut off on disks from before the fleet grew, so its answers of that time count most of what they expect.
func TestMassRestartsOnOldDisksDoNotSpreadACutSidesAnswers(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		s := inRegions(t, o, 16, 12, 32)
		cut, late := span(0, 16), span(28, 60)
		for _, m := range late {
			s.Nodes[m].Spare = true
		}
		f, random := start(t, s), rand.New(rand.NewPCG(o.Seed, 0))
		restart := func(machines []int, disk scenario.Disk) {
			for _, m := range machines {
				f.restart(m, disk)
			}
		}
		f.until(f.midway(3))
		for _, m := range late {
			f.Start(m, scenario.EmptyDisk)
		}
		f.until(f.midway(7))
		heal := f.Cut(scenario.Regions(0))
		restart(cut, scenario.OldDisk)
		f.until(f.midway(11))
		heal()
		f.until(f.midway(14))
		again := random.Perm(60)[:42]
		restart(again, scenario.OldDisk)
		for _, m := range again {
			f.With(m, func(n *node.Node, now clock.Time) { n.Refill(now, func() {}) })
		}
		f.until(f.midway(18))
		for _, m := range again {
			if counted, _ := f.refilled(m); counted[9] != 44 || counted[5] != 60 {
				t.Errorf("#%d has %v", m, counted)
			}
		}
	})
}

// Nodes that saw only a minority's answers stop while most of the fleet is down, and their hand-over targets cannot yet tell whether there are better ones.
func TestAMinoritysAnswersOutliveThoseWhoSawThem(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		f := start(t, inRegions(t, o, 16))
		first, second, down := span(0, 3), span(3, 6), span(6, 16)
		f.until(f.midway(5))
		for _, m := range down {
			f.Kill(m)
		}
		f.until(f.midway(9))
		for _, batch := range [][]int{first, second} {
			for _, m := range batch {
				f.Stop(m)
			}
			f.until(f.Now() + f.Length)
			for _, m := range batch {
				f.restart(m, scenario.SameDisk)
			}
			f.until(f.Now() + 2*f.Length)
		}
		for _, m := range down {
			f.Start(m, scenario.SameDisk)
		}
		f.until(f.midway(19))
		for _, m := range f.all {
			if counted, lacks := f.refilled(m); counted[3] != 16 || counted[6] != 6 || len(lacks) > 0 {
				t.Errorf("#%d has %v, and lacks %d epochs", m, counted, len(lacks))
			}
		}
	})
}
