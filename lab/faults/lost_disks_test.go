package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Some nodes of a region crash, and keep their disks. Two more lose theirs once an epoch's writes have had their time to leave.
func TestAClosedEpochLeavesItsNodeThoughItsReplicasAreDown(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"10 s": 10 * time.Second, "2 s": 2 * time.Second}, func(t *testing.T, length time.Duration) {
		inFleets(t, 8, func(t *testing.T, o scenario.Options) {
			o.Epoch, o.Loss = length, new(0.005)
			dice := rand.New(rand.NewPCG(o.Seed+*seed, 3))
			f := startWith(t, inRegions(t, o, 8, 6, 6), sim.Options{Unfed: true, Unchecked: true})
			epoch, region := int64(80*time.Second/length)+dice.Int64N(6), dice.Perm(8)
			lost, down := region[:2], region[2:3+dice.IntN(6)]
			f.until(f.Open(epoch) + length/10)
			f.confirm(f.all)
			f.until(f.Close(epoch) - length/5)
			for _, m := range down {
				f.Kill(m)
			}
			f.until(f.Close(epoch) + 5*time.Second)
			for i, m := range lost {
				f.restart(m, []scenario.Disk{scenario.EmptyDisk, scenario.OldDisk}[i])
			}
			f.until(f.Now() + time.Duration(dice.IntN(30))*time.Second)
			f.startAll(down, scenario.SameDisk)
			f.wantWindow(f.minutesOf(epoch, epoch), []int{19}, counts{"requests": len(f.all)})
		})
	})
}
