package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// churnFor has something befall one of seven nodes every five epochs, so that the fleet never rests. Each node that goes is
// back or replaced within those. So the fleet must expect seven, and the nodes that have crashed for good and not yet aged out.
func churnFor(t testing.TB, d, epoch time.Duration) {
	const nodes, period = 7, 20
	names, named := make([]string, nodes), 0
	f := startWith(t, inRegions(t, scenario.Options{Epoch: epoch}, 3, 2, 2), sim.Options{Unfed: true, Unchecked: true, NoContacts: true, Configure: func(m int, cfg *node.Config) {
		if names[m] == "" {
			named++
			names[m] = fmt.Sprint("pod-", named)
		}
		cfg.Name, cfg.ForgetAfter = names[m], period*epoch
	}})
	random := rand.New(rand.NewPCG(f.s.Seed, 3))
	var crashes []int64
	days := time.Duration(1)
	for epoch := int64(4); f.Now() < d; epoch += 5 {
		f.until(f.Open(epoch) + time.Duration(random.Int64N(int64(f.Length))))
		m, disk, back := random.IntN(nodes), oneOf(random, scenario.SameDisk, scenario.OldDisk, scenario.EmptyDisk), func() {}
		kind := oneOf(random, "stop", "crash", "leave", "cut", "pause")
		isReplaced := kind != "cut" && kind != "pause" && random.IntN(2) == 0
		switch kind {
		case "stop":
			f.Stop(m)
		case "leave":
			f.Leave(m)
		case "crash":
			if f.Kill(m); isReplaced {
				crashes = append(crashes, epoch)
			}
		case "cut":
			back = f.Cut(scenario.Nodes(m))
		case "pause":
			f.Pause(m)
			back = func() { f.Resume(m) }
		}
		f.until(f.Open(epoch+1) + f.Length/2)
		if isReplaced {
			names[m], disk = "", scenario.EmptyDisk
		}
		if back(); !f.Running(m) {
			f.Start(m, disk)
		}
		f.until(f.Close(epoch+3) + f.Length/2)
		// A roster shard that has missed a total counts no miss for it, so a node may age out a few epochs late.
		crashes = slices.DeleteFunc(crashes, func(at int64) bool { return at+period+period/2 < epoch })
		owed := len(slices.DeleteFunc(slices.Clone(crashes), func(at int64) bool { return at+period <= epoch+3 }))
		for _, asker := range f.all {
			a := f.Answer(asker, epoch+3)
			if a.Total == nil || a.Total.Counted != nodes || a.Expected < nodes+owed || a.Expected > nodes+len(crashes) || a.Departed > 0 {
				t.Fatalf("at %v, after %s of #%d (replaced: %v, %v), #%d says %+v; want %d to %d\n%+v",
					f.Now(), kind, m, isReplaced, disk, asker, a, nodes+owed, nodes+len(crashes), a.Total.Census())
			}
		}
		if f.Now() > days*24*time.Hour {
			t.Logf("day %d: %d names so far, and the saved state has %d bytes", days, named, len(f.save(0)))
			days++
		}
	}
}

func TestExpectedStaysRightThroughADayOfChurn(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	churnFor(t, 24*time.Hour, time.Minute)
}

// BenchmarkFortyDaysOfChurn outlasts the roster's longest memory.
func BenchmarkFortyDaysOfChurn(b *testing.B) {
	for b.Loop() {
		churnFor(b, 40*24*time.Hour, 10*time.Minute)
	}
}
