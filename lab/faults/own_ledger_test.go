package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Three nodes come back with old disks, and make a total that expects three. The survivor reaches them only after that.
func TestAnAnswerExpectsWhatTheNodeKnowsWhoeverMadeItsTotal(t *testing.T) {
	each(t, map[string]time.Duration{"at once": 1500 * ms, "after the next close": 10500 * ms}, func(t *testing.T, healsAfter time.Duration) {
		const survivor, epoch = 6, 9
		back := span(0, 3)
		f := start(t, inRegions(t, ordinary, 3, 4))
		heal := f.Cut(scenario.Nodes(back...)) // so that their first saves know of no others
		f.until(15 * time.Second)
		heal()
		f.wantWhole(5, f.all)
		heal = f.Cut(scenario.Nodes(survivor))
		for _, m := range span(0, survivor) {
			f.Kill(m)
		}
		for _, m := range back {
			f.Start(m, scenario.OldDisk)
		}
		f.until(f.Close(epoch) + healsAfter)
		heal()
		f.restart(survivor, scenario.SameDisk) // which calls its contacts at once
		f.until(f.Deadline(epoch) + time.Second)
		for _, m := range back {
			a := f.Answer(m, epoch)
			if !a.Final || a.Status != node.Partial || a.Expected != len(f.all) {
				t.Fatalf("#%d says %+v", m, a)
			}
			f.wantRegion(a, 1, 0, 4)
		}

		// It stays so in a window, and for a node that fetches the epoch.
		f.restart(0, scenario.EmptyDisk)
		f.until(f.midway(epoch + 4))
		for _, m := range back {
			if w := f.window(m, epoch, f.Length); w == nil || !w.Partial || w.Expected != len(f.all) {
				t.Errorf("#%d has the window %+v", m, w)
			}
		}
	})
}

func TestAnOpenAnswerHeedsASignThatComesAfterIt(t *testing.T) {
	t.Parallel()
	f := unfed(t, 5)
	f.until(f.Close(4) + 3*time.Second)
	f.With(2, func(n *node.Node, now clock.Time) { n.HeardStranger(now, sim.Address(99)) })
	f.wantDoubt(4, []int{2}, "another release")
}
