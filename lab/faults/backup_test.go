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

// restoreElsewhere backs up five nodes one at a time, loses them all, and starts the copies in other seats.
// The later copies know of processes that the earlier ones do not, and that nobody sees end.
func restoreElsewhere(t *testing.T) (w *writers, nodes []int) {
	s, nodes, isCopy := inRegions(t, ordinary, 3, 2), span(0, 5), false
	var stores []int
	for _, m := range nodes {
		stores = append(stores, s.AddSpare(m, s.Nodes[m].Region))
	}
	options := sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.SavedCopy = isCopy }}
	w = &writers{startWith(t, s, options), map[int64]int{}}
	w.Cut(scenario.Nodes(stores...))
	w.until(w.midway(5))
	for _, m := range nodes {
		w.stop(m)
		w.Do(scenario.Event{Action: scenario.Start, Node: stores[m], Disk: scenario.SameDisk, DiskOf: m})
		w.Kill(stores[m])
		w.Start(m, scenario.SameDisk)
		w.writeFor(40 * time.Second)
	}
	for _, m := range nodes {
		w.CutPower(m)
	}
	w.until(w.Now() + time.Minute)
	isCopy = true
	for _, m := range nodes {
		w.Do(scenario.Event{Action: scenario.Start, Node: m, Disk: scenario.SameDisk, DiskOf: stores[m]})
	}
	isCopy = false
	return w, nodes
}

func TestAFleetThatIsRestoredElsewhereAwaitsItsOriginalsUntilAnOperatorVouches(t *testing.T) {
	each(t, map[string]bool{"at once": false, "after restarts": true}, func(t *testing.T, restarts bool) {
		w, nodes := restoreElsewhere(t)
		lost := w.writeFor(w.Length) - time.Minute
		if r, _ := w.read(w.writeFor(4*time.Minute)-2*time.Minute, time.Minute); r.Final || r.Window.Owed == 0 {
			t.Errorf("before the operator's word a minute owes %d (final: %v)", r.Window.Owed, r.Final)
		}
		for _, m := range nodes {
			if restarts {
				w.stop(m)
				w.Start(m, scenario.SameDisk)
				w.writeFor(20 * time.Second)
			}
		}
		w.With(3, func(n *node.Node, now clock.Time) { testtool.Must(t, n.ForgetSeeds(now)) })
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 4*time.Minute, 0)
		if r, lacks := w.read(lost, 3*time.Minute); r.Final || lacks == 0 {
			t.Errorf("the minutes since the backup lack %d writes (final: %v)", lacks, r.Final)
		}
		for _, m := range nodes {
			w.With(m, func(n *node.Node, now clock.Time) {
				if problems := n.Status(now).Problems; len(problems) > 0 {
					t.Errorf("#%d reports %v", m, problems)
				}
			})
		}
	})
}
