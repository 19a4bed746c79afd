package faults

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The live answers of the side that returns reach the replicas some beats before the sums of its rows do.
func TestAFinalMinuteKeepsItsWritesWhenBusierForgottenNodesReturn(t *testing.T) {
	type shape struct{ sizes, cut, idle []int }
	each(t, map[string]shape{
		"one node":              {sizes: []int{3, 2}, cut: []int{2}},
		"half of the fleet":     {sizes: []int{2, 2}, cut: []int{2, 3}},
		"most of the fleet":     {sizes: []int{2, 1, 2}, cut: []int{2, 3, 4}},
		"beside an idle region": {sizes: []int{1, 4, 2}, cut: []int{5, 6}, idle: span(1, 5)},
	}, func(t *testing.T, c shape) {
		const busy = 1000 // so a total's last digits are the writes of the nodes that stayed
		names := []string{"a", "b", "c", "d", "e", "f"}
		w := &writers{startWith(t, inRegions(t, ordinary, c.sizes...), sim.Options{Unfed: true, Unchecked: true}), map[int64]int{}}
		w.until(w.midway(5))
		heal := w.Cut(scenario.Nodes(c.cut...))
		for range 18 {
			for _, m := range without(w.all, c.idle...) {
				batch := &summary.Batch{Counters: map[string]uint64{}}
				for _, name := range names {
					if batch.Counters[name] = 1; slices.Contains(c.cut, m) {
						batch.Counters[name] = busy
					}
				}
				w.With(m, func(n *node.Node, now clock.Time) {
					_, err := n.Record(now, nil, batch)
					testtool.Must(t, err)
				})
			}
			w.until(w.Now() + w.s.Epoch)
		}
		end, stayed := w.writeFor(0)-time.Minute, 6*(len(w.all)-len(c.cut)-len(c.idle))
		read := func() (totals []int, final bool) {
			done := false
			w.With(0, func(n *node.Node, now clock.Time) {
				n.Read(now, node.Ask{End: end, Window: time.Minute, Once: true}, func(r node.Result, err error) {
					testtool.Must(t, err)
					for metric := range r.Figures.Metrics() {
						total, err := strconv.Atoi(metric.Figures.Total().String())
						testtool.Must(t, err)
						totals = append(totals, total)
					}
					final, done = r.Final, true
				})
			})
			for !done {
				w.until(w.Now() + 100*ms)
			}
			return totals, final
		}
		wantFinal := func(total int) {
			if totals, final := read(); !final || !slices.Equal(totals, slices.Repeat([]int{total}, len(names))) {
				t.Fatalf("the totals are %v, and not %d (final: %v)", totals, total, final)
			}
		}
		testtool.Must(t, w.forgetNodes(0, c.cut...))
		w.until(w.Now() + 3*time.Minute)
		wantFinal(stayed)
		heal()
		for range 180 {
			w.until(w.Now() + time.Second)
			if totals, final := read(); final && (len(totals) < len(names) || slices.ContainsFunc(totals, func(n int) bool { return n%busy != stayed })) {
				t.Fatalf("the final totals %v lack the %d writes that they had", totals, stayed)
			}
		}
		wantFinal(stayed + 6*busy*len(c.cut))
	})
}

func TestARegionThatIsForgottenLongAfterADeployOwesNothing(t *testing.T) {
	forgetAfterADeploy(t, 22*time.Minute)
}

func TestARegionThatIsForgottenHoursAfterADeployOwesNothing(t *testing.T) {
	testtool.Long(t)
	forgetAfterADeploy(t, 7*time.Hour+10*time.Minute)
}

// Only the disks of its neighbours knew since when the region had been silent.
func forgetAfterADeploy(t *testing.T, wait time.Duration) {
	each(t, map[string]func(*writers) error{
		"by region": func(w *writers) error { return w.forget(0, 1, 0) },
		"by name":   func(w *writers) error { return w.forgetNodes(0, 4, 5, 6) },
	}, func(t *testing.T, forget func(*writers) error) {
		w := startWriters(t, 0)
		w.until(w.midway(11))
		crash(w.fleet, span(4, 7))
		lost := w.writeFor(2*time.Minute) - 2*time.Minute
		for m := range 4 {
			w.stop(m)
			w.Start(m, scenario.EmptyDisk)
			w.writeFor(30 * time.Second)
		}
		w.writeFor(wait)
		testtool.Must(t, forget(w))
		end := w.writeFor(4*time.Minute) - 2*time.Minute
		w.expectFinal(end, end-lost.Truncate(time.Hour), 0)
	})
}

func TestForgettingANameEndsTheDebtsOfItsEarlierDisks(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]struct{ away, runs time.Duration }{
		"it is still expected": {2 * time.Minute, 5 * time.Minute}, "it has aged out twice": {25 * time.Minute, 50 * time.Minute},
	}, func(t *testing.T, c struct{ away, runs time.Duration }) {
		w := startMidMinute(t, inRegions(t, ordinary, 4))
		w.Kill(3)
		w.writeFor(c.away)
		w.Start(3, scenario.EmptyDisk)
		w.writeFor(c.runs)
		w.Kill(3)
		w.writeFor(c.away)
		testtool.Must(t, w.forgetNodes(0, 3))
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 2*c.away+c.runs+4*time.Minute, 2)
	})
}

func TestForgettingANameEndsTheClaimsOfASuccessorThatHasGone(t *testing.T) {
	t.Parallel()
	w, second, _ := startReused(t)
	w.Kill(reused)
	w.Start(second, scenario.EmptyDisk)
	w.writeFor(100 * time.Second)
	w.Stop(second)
	w.writeFor(time.Minute)
	testtool.Must(t, w.forgetNodes(0, reused))
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute, 0)
}
