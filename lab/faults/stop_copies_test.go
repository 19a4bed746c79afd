package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// Half of a region is replaced, and takes most replicas of its rows along. Ten seconds later the fleet must be able to lose any other node.
func TestTheRowsOfAScaleInOutlastOneMoreLoss(t *testing.T) {
	each(t, map[string]bool{"calm hosts": false, "strained hosts": true}, func(t *testing.T, strained bool) {
		inFleets(t, 6, func(t *testing.T, o scenario.Options) {
			o.Loss = new(0.1)
			s, dice := inRegions(t, o, 6, 6), rand.New(rand.NewPCG(o.Seed, 4))
			var going, spares []int
			for _, i := range dice.Perm(6)[:3] {
				spare := s.AddSpare(6+i, 1)
				s.Nodes[spare].Name = fmt.Sprint("new-", i)
				going, spares = append(going, 6+i), append(spares, spare)
			}
			w := startEphemeral(t, s, time.Minute)
			w.settle()
			for i := 0; strained && i < 3+int(o.Seed); i++ { // Each fleet stops in another epoch of the minute.
				w.strain(w.At(w.Now()))
			}
			w.until(w.Now() + time.Duration(dice.Int64N(int64(s.Epoch))))
			for _, m := range going {
				w.writeAs(m, node.Write{})
				w.writeAs(m, node.Write{At: w.wall() - 30*time.Hour})
				w.Stop(m)
			}
			end := w.writeFor(0) + time.Minute
			for slices.ContainsFunc(going, w.Running) {
				w.until(w.Now() + 100*ms)
			}
			w.startAll(spares, scenario.EmptyDisk)
			w.until(w.Now() + 10*time.Second)
			for _, m := range going {
				for key, weight := range w.Rows(m) {
					if holders := w.holdersOf(key, weight); key.Level == settle.Process && len(holders) < 2 {
						t.Errorf("only the machines %v have %+v", holders, key)
					}
				}
			}
			w.Kill(without(span(6, 12), going...)[0])
			w.writeFor(5 * time.Minute)
			w.expectFinal(end, time.Minute, 0)
		})
	})
}

// Strained nodes stop one just after another, so one may take a last row, pass it on and then go too.
// The node that is left with the only copy must not wait for the minute's end.
func TestAStoppedNodesLastRowIsCopiedAgainWhenItsHandOverTargetStops(t *testing.T) {
	inFleets(t, 16, func(t *testing.T, o scenario.Options) {
		o.Loss = new(0.1)
		dice := rand.New(rand.NewPCG(o.Seed, 4))
		going := dice.Perm(6)[:3]
		w := startEphemeral(t, inRegions(t, o, 6, 6), time.Minute)
		w.settle()
		for range 5 {
			w.strain(w.At(w.Now()))
		}
		for _, m := range going {
			w.until(w.Now() + time.Duration(dice.Int64N(int64(400*ms))))
			w.writeAs(m, node.Write{})
			w.Stop(m)
		}
		w.strain(w.At(w.Now()))
		w.until(w.Now() + 8*time.Second)
		for _, m := range going {
			if holders := w.holdersOf(w.lastRowOf(m)); w.Running(m) || len(holders) < 2 {
				t.Errorf("only the machines %v have the last row of %d", holders, m)
			}
		}
	})
}

// The maker is one of an open minute's three holders. The node that takes its place must not wait for the minute's end.
func TestAStoppedNodesLastRowOutlastsTwoDisks(t *testing.T) {
	each(t, map[string]bool{"calm hosts": false, "strained hosts": true}, func(t *testing.T, strained bool) {
		inFleets(t, 6, func(t *testing.T, o scenario.Options) {
			going := 6 + int(o.Seed)
			w := startEphemeral(t, inRegions(t, o, 6, 6), time.Minute)
			w.settle()
			for i := 0; strained && i < 3; i++ {
				w.strain(w.At(w.Now()))
			}
			w.writeAs(going, node.Write{})
			w.Stop(going)
			w.until(w.Now() + 8*time.Second)
			if holders := w.holdersOf(w.lastRowOf(going)); len(holders) < 3 {
				t.Errorf("no copy is left if the machines %v lose their disks", holders)
			}
		})
	})
}

// lastRowOf returns a machine's own newest minute, as its disk has it.
func (w *writers) lastRowOf(m int) (key settle.Key, weight uint64) {
	id := ident.Of(w.s.RegionName(m), w.s.Nodes[m].Name)
	for k, held := range w.Rows(m) {
		if k.Level == settle.Process && k.ID == id && k.Span == settle.Minute && k.Start > key.Start {
			key, weight = k, held
		}
	}
	return key, weight
}

// The writes are lost with their last copy. The minute must then write the node off, as it would one that had vanished.
func TestAMinuteTurnsFinalThoughAStopsHandOverTargetsVanish(t *testing.T) {
	testtool.Long(t)
	inFleets(t, 4, func(t *testing.T, o scenario.Options) {
		going := 6 + int(o.Seed)
		w := startEphemeral(t, inRegions(t, o, 6, 6), time.Minute)
		end := w.settle()
		w.writeFor(time.Duration(o.Seed) * 12 * time.Second)
		w.writeAs(going, node.Write{})
		w.Stop(going)
		for w.Running(going) {
			w.until(w.Now() + 10*ms)
		}
		var targets []int
		for range 100 { // Some copies are still on their way.
			for _, m := range w.holdersOf(w.lastRowOf(going)) {
				w.Kill(m)
				targets = append(targets, m)
			}
			w.until(w.Now() + 10*ms)
		}
		w.writeFor(5 * time.Minute)
		if r, _ := w.read(end, time.Minute); !r.Final || r.Window.WrittenOff != len(targets)+1 {
			t.Errorf("%d hand-over targets have vanished, and the minute is %+v", len(targets), r.Window)
		}
	})
}

// holdersOf returns the running machines whose copy of a row has at least some weight.
func (f *fleet) holdersOf(key settle.Key, weight uint64) []int {
	return slices.DeleteFunc(span(0, len(f.s.Nodes)), func(m int) bool { return !f.Running(m) || f.Rows(m)[key] < weight })
}
