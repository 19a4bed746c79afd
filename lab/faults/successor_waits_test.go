package faults

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// After a long cut a node holds later windows open until its backlog has risen. Its stop must end that, since the next process may not know of it.
func TestNoMinuteWaitsForANodeThatStoppedAfterACutAndLostItsDisk(t *testing.T) {
	each(t, map[string]scenario.Disk{"an old copy": scenario.OldDisk, "an empty disk": scenario.EmptyDisk}, func(t *testing.T, disk scenario.Disk) {
		const going = 4
		s := inRegions(t, lossy, 3, 3)
		w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, c *node.Config) { c.ForgetAfter = time.Minute }}), map[int64]int{}}
		w.until(w.midway(5))
		from := w.writeFor(time.Minute)
		heal := w.Cut(scenario.Nodes(going))
		w.writeFor(90 * time.Second)
		heal()
		w.writeFor(30 * time.Second)
		w.writeAs(going, node.Write{At: w.wall() - time.Hour})
		w.until(w.Close(w.At(w.Now())) + 10*ms) // The write's row is made, and has yet to leave.
		w.Stop(going)
		w.until(w.Now() + 10*time.Second)
		w.Start(going, disk)
		if awaited := w.openMinutes(from, w.writeFor(5*time.Minute)-2*time.Minute); len(awaited) > 0 {
			t.Errorf("windows still wait for %v", awaited)
		}
	})
}

// No process of the folder can log anything, so the last must finish for all that came before it.
func TestTheMinutesOfACutAreFinalAfterSeveralRestartsOnAFullDisk(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 12, func(t *testing.T, o scenario.Options) {
		const m = 4
		f, disks := onFillingDisks(t, 6)
		w, dice := &writers{f, map[int64]int{}}, rand.New(rand.NewPCG(o.Seed, 0))
		restart := func(end func(int), after time.Duration) {
			end(m)
			w.until(w.Now() + after)
			disks[m].crash()
			w.Start(m, scenario.SameDisk)
		}
		some := func(most int) time.Duration { return time.Duration(dice.IntN(most+1)) * 10 * time.Second }
		w.until(w.midway(5))
		from := w.writeFor(time.Minute + some(5))
		heal := w.Cut(scenario.Nodes(m))
		w.Disk(m).Fail(syscall.ENOSPC)
		disks[m].fill(1 << 20)
		w.writeFor(10*time.Second + some(5))
		restart(w.Stop, 23*time.Second)
		w.writeFor(some(4))
		heal()
		w.writeFor(some(4))
		restart(w.Kill, some(3))
		w.writeFor(some(6))
		w.Disk(m).Fail(nil)
		disks[m].before = nil
		if awaited := w.openMinutes(from, w.writeFor(5*time.Minute)-2*time.Minute); len(awaited) > 0 {
			t.Errorf("windows still wait for %v", awaited)
		}
	})
}
