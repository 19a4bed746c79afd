package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// crashAll kills some machines at one moment, and starts them again on their disks.
func (f *fleet) crashAll(machines []int) {
	for _, m := range machines {
		f.Kill(m)
	}
	f.startAll(machines, scenario.SameDisk)
}

// The disk of the node that stops is never seen again.
func TestAStoppedNodesWritesOutliveACrashOfTheirHandOverTargets(t *testing.T) {
	each(t, map[string]func(f *fleet, epoch int64){
		"the stop sends them":        func(*fleet, int64) {},
		"they had just been sent":    func(f *fleet, epoch int64) { f.until(f.Close(epoch) + time.Second) },
		"the same on strained hosts": func(f *fleet, epoch int64) { f.strain(epoch); f.until(f.Close(epoch) + 2500*ms) },
	}, func(t *testing.T, before func(*fleet, int64)) {
		inFleets(t, 2, func(t *testing.T, o scenario.Options) {
			s := inRegions(t, o, 4, 2)
			s.Thorough = true
			f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
			epoch, rest := f.lastOfAMinute(4), without(f.all, 3)
			f.until(f.midway(epoch))
			f.confirm([]int{3})
			before(f, epoch)
			f.stop(3)
			f.crashAll(rest)
			f.wantWindow(f.minutesOf(epoch, epoch), rest, counts{"requests": 1})
		})
	})
}

// lastOfAMinute returns the first epoch from one on that ends a minute.
func (f *fleet) lastOfAMinute(from int64) int64 {
	for f.Close(f.Base()+from)%time.Minute != 0 {
		from++
	}
	return from
}

// fullDisk is a store whose rows never reach its disk.
type fullDisk struct{ settle.Memory }

func (*fullDisk) Lag() settle.Lag        { return settle.Slow }
func (*fullDisk) Saved(settle.Key) bool  { return false }
func (*fullDisk) Save([]settle.Key) bool { return false }

func withFullDisks(t *testing.T, nodes int, isFull func(machine int) bool) *fleet {
	return startWith(t, inRegions(t, ordinary, nodes), sim.Options{Unfed: true, Unchecked: true, Configure: func(m int, c *node.Config) {
		if isFull(m) {
			c.Rows = new(fullDisk)
		}
	}})
}

func TestAStopPassesOverHandOverTargetsWhoseDisksAreFull(t *testing.T) {
	t.Parallel()
	for sound := range 3 {
		f := withFullDisks(t, 4, func(m int) bool { return m != sound })
		f.until(f.midway(4))
		f.confirm([]int{3})
		f.stop(3)
		f.crashAll(span(0, 3))
		f.wantWindow(f.minutesOf(4, 4), span(0, 3), counts{"requests": 1})
	}
}

func TestAStopIsQuickThoughEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 9} {
		f := withFullDisks(t, nodes, func(int) bool { return true })
		f.until(f.midway(4))
		f.confirm([]int{1})
		f.stop(1)
		f.wantWindow(f.minutesOf(4, 4), []int{0}, counts{"requests": 1})
	}
}

// The replicas have the only copies of a minute that has yet to be added up.
func TestStrainedStopsPassOnTheNewestRowsOfANodeThatHasGone(t *testing.T) {
	t.Parallel()
	for last := range 5 {
		f := unfed(t, 6)
		epoch := f.lastOfAMinute(12) + 1
		f.until(f.midway(epoch))
		f.confirm([]int{5})
		f.until(f.midway(epoch + 1))
		f.Kill(5)
		f.all = span(0, 5)
		f.strain(epoch + 1)
		f.strain(epoch + 2)
		for _, m := range without(f.all, last) {
			f.Stop(m)
		}
		f.wantWindow(f.minutesOf(epoch, epoch), []int{last}, counts{"requests": 1})
	}
}
