package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/protocol/own"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// A node that starts just after a close may miss that epoch's roll, and must then compare rosters to know that its name is new.
func TestANewNodeOnABusyHostTakesNamedWritesFromItsFirstEpoch(t *testing.T) {
	inFleets(t, 8, func(t *testing.T, o scenario.Options) {
		s, newcomers := inRegions(t, o, 4, 4, 4), []int{3, 7, 11}
		for _, m := range newcomers {
			s.Nodes[m].Spare = true
		}
		f, dice := startWith(t, s, sim.Options{Unfed: true, Unchecked: true}), rand.New(rand.NewPCG(o.Seed, 1))
		for i, m := range newcomers {
			epoch := 4 + 3*int64(i)
			f.until(f.Open(epoch) + time.Duration(dice.Int64N(int64(time.Second))))
			f.Start(m, scenario.EmptyDisk)
			for f.Now() < f.Close(epoch) || !f.writeNamed(m, own.Feeder{ID: "f", Sequence: 1}).Counted {
				if f.Now() > f.midway(epoch+1) {
					t.Fatalf("#%d still takes no named write", m)
				}
				f.until(f.Now() + 300*ms)
				f.Pause(m)
				f.until(f.Now() + 300*ms)
				f.Resume(m)
			}
		}
	})
}
