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
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Half of a region is replaced, and takes most keepers of its rows along. Ten seconds later the fleet must be able to lose any other node.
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

// The third keeper of an open minute is its maker, and the node that takes its place gets the row only at the minute's end.
func TestAStoppedNodesLastRowOutlastsTwoDisks(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A stopped node's rows can have too few copies for a while", `no copy is left`, func(t *testing.T) {
		const going = 7
		w := startEphemeral(t, inRegions(t, ordinary, 6, 6), time.Minute)
		w.settle()
		w.writeAs(going, node.Write{})
		w.Stop(going)
		w.until(w.Now() + 15*time.Second)
		if holders := w.holdersOf(w.lastRowOf(going)); len(holders) < 2 {
			known.Errorf(t, "only the machines %v have the row", holders)
		} else if len(holders) == 2 {
			t.Errorf("no copy is left if the machines %v lose their disks", holders)
		}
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

// The writes are lost with their last copy. The minute should then write the node off, as it would one that had vanished.
func TestAMinuteTurnsFinalThoughAStopsTakersVanish(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A minute can stay owed though nothing more is due", `the minute waits for`, func(t *testing.T) {
		const going = 7
		w := startEphemeral(t, inRegions(t, ordinary, 6, 6), time.Minute)
		end, id := w.settle(), ident.Of(w.s.RegionName(going), w.s.Nodes[going].Name)
		w.writeAs(going, node.Write{})
		w.Stop(going)
		for w.Running(going) {
			w.until(w.Now() + 10*ms)
		}
		for key, weight := range w.Rows(going) {
			if key.Level == settle.Process && key.ID == id && time.Duration(key.End())*time.Second == end {
				for _, m := range w.holdersOf(key, weight) {
					w.Kill(m)
				}
			}
		}
		w.writeFor(8 * time.Minute)
		if r, _ := w.read(end, time.Minute); !r.Final {
			t.Errorf("the minute waits for %v", r.Window.WaitingFor)
		}
	})
}

// holdersOf returns the running machines whose copy of a row has at least some weight.
func (f *fleet) holdersOf(key settle.Key, weight uint64) []int {
	return slices.DeleteFunc(span(0, len(f.s.Nodes)), func(m int) bool { return !f.Running(m) || f.Rows(m)[key] < weight })
}
