package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// openMinutes returns whom the minutes that end between two times wait for. It fails for one that is not final, and names nobody.
func (w *writers) openMinutes(from, to time.Duration) (awaited map[roster.Identity]bool) {
	w.t.Helper()
	awaited = map[roster.Identity]bool{}
	for end := from + time.Minute; end <= to; end += time.Minute {
		r, _ := w.read(end, time.Minute)
		if !r.Final && len(r.Window.WaitingFor) == 0 {
			w.t.Errorf("the minute that ends at %v owes %d, and names nobody", end-w.Open(w.Base()), r.Window.Owed)
		}
		for _, id := range r.Window.WaitingFor {
			awaited[id] = true
		}
	}
	return awaited
}

func TestANewMinuteWaitsOnlyForTheNodeThatIsDown(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(5))
	w.writeFor(time.Minute)
	w.Kill(reused)
	end := w.writeFor(2 * time.Minute)
	for ; w.Open(w.Base())+w.Now() < end+2*time.Minute; w.until(w.Now() + time.Second) {
		now := (w.Open(w.Base()) + w.Now()).Truncate(time.Minute)
		if r, _ := w.read(now, time.Minute); r.Window.Debts.Count() > 1 {
			t.Errorf("%v after its end a minute waits for %d nodes", w.Open(w.Base())+w.Now()-now, r.Window.Debts.Count())
		}
	}
}

// Nodes crash or stop, and come back in place on any disk. Then an operator does what the windows advise.
func TestForgettingWhomWindowsNameEndsEveryWait(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			s := inRegions(t, lossy, [][]int{{4}, {5, 5, 5}, {3, 1}, {4, 3}}[seed%4]...)
			w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, BlockCopies: seed%8 >= 4}), map[int64]int{}}
			w.until(w.midway(5))
			from := w.writeFor(2 * time.Minute)
			for range 1 + rng.IntN(6) {
				w.until(w.Now() + time.Duration(rng.IntN(10000))*ms)
				m, disk, crashes := 1+rng.IntN(len(w.all)-1), []scenario.Disk{scenario.EmptyDisk, scenario.OldDisk, scenario.SameDisk}[rng.IntN(3)], rng.IntN(2) == 0
				t.Logf("at %v #%d ends (in a crash: %v), and gets the %s disk", w.Now(), m, crashes, disk)
				if crashes {
					w.Kill(m)
				} else {
					w.Stop(m)
				}
				for w.Running(m) {
					w.until(w.Now() + 100*ms)
				}
				w.until(w.Now() + time.Duration(rng.IntN([]int{1000, 5000, 40000}[rng.IntN(3)]))*ms)
				other := rng.IntN(len(w.all))
				isPaused := other != m && rng.IntN(2) == 0
				if isPaused {
					t.Logf("#%d is paused meanwhile", other)
					w.Pause(other)
				}
				w.Start(m, disk)
				if isPaused {
					w.until(w.Now() + time.Duration(rng.IntN(30000))*ms)
					w.Resume(other)
				}
				w.writeFor(time.Duration(rng.IntN(7)) * 10 * time.Second)
			}
			to := w.writeFor(4*time.Minute) - 2*time.Minute
			for id := range w.openMinutes(from, to) {
				w.With(0, func(n *node.Node, now clock.Time) {
					n.ForgetNodes(now, id.Region, []string{id.Name}, func(err error) {
						if err != nil {
							t.Error(err)
						}
					})
				})
			}
			w.writeFor(2 * time.Minute)
			if awaited := w.openMinutes(from, to); len(awaited) > 0 {
				t.Errorf("windows still wait for %v", awaited)
			}
		})
	}
}

// Each lacks only the epoch of its crash, and those follow one another.
func TestNodesThatAreWrittenOffInTurnAllCount(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(5))
	end := w.writeFor(2*time.Minute) + 2*time.Minute
	w.until(end - time.Minute - w.Open(w.Base()) + 5*time.Second)
	crashed := span(2, 6)
	for _, m := range crashed {
		w.Kill(m)
		w.writeFor(w.s.Epoch)
		w.Start(m, scenario.EmptyDisk)
	}
	w.writeFor(3 * time.Minute)
	testtool.Must(t, w.forgetNodes(0, crashed...))
	w.writeFor(time.Minute)
	if r, _ := w.read(end, time.Minute); !r.Final || r.Window.WrittenOff != len(crashed) {
		t.Errorf("the minute has %d written off (final: %v)", r.Window.WrittenOff, r.Final)
	}
}

// While it ran alone it had no majority's names, so its rows cover its own id and none of its site's others.
func TestASiteWhoseLastNodeLeftOnlyVacantIdsOwedIsNamed(t *testing.T) {
	t.Parallel()
	const lone = 4
	w := &writers{startWith(t, inRegions(t, ordinary, 4, 1), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
	w.until(w.midway(5))
	from := w.writeFor(2 * time.Minute)
	crash(w.fleet, span(0, lone))
	w.writeFor(2 * time.Minute)
	w.startAll(span(0, lone), scenario.SameDisk)
	w.until(w.Now() + 10*time.Second)
	w.Kill(lone)
	to := w.writeFor(4*time.Minute) - 2*time.Minute
	if awaited := w.openMinutes(from, to); len(awaited) == 0 {
		t.Error("no window waits for the site")
	}
	testtool.Must(t, w.forget(0, 1, 0))
	w.writeFor(2 * time.Minute)
	if awaited := w.openMinutes(from, to); len(awaited) > 0 {
		t.Errorf("windows still wait for %v", awaited)
	}
}
