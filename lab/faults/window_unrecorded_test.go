package faults

import (
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// The end of a wait is put into rows by the site's other nodes. Here the only one ends before it can, and the site is then empty for long.
func TestAnEmptySitesNextPodEndsTheWaitsThatNoOtherHas(t *testing.T) {
	const first = 3
	cases := map[string]func(w *writers, second int){
		"the second pod is killed": func(w *writers, second int) { w.runBriefly(first, second, w.Kill) },
		"the second pod stops":     func(w *writers, second int) { w.runBriefly(first, second, w.Stop) },
		"the second pod is killed as the first ages out": func(w *writers, second int) {
			w.Start(second, scenario.EmptyDisk)
			w.writeFor(time.Minute)
			w.Kill(first)
			for expected := 5; expected > 4; w.until(w.Now() + time.Second) {
				w.With(0, func(n *node.Node, now clock.Time) { expected = n.Latest(now).Expected })
			}
			w.Kill(second)
		},
	}
	each(t, cases, func(t *testing.T, play func(w *writers, second int)) {
		s := inRegions(t, ordinary, 3, 1)
		var pods [2]int
		for i := range pods {
			pods[i] = s.AddSpare(first, 1)
			s.Nodes[pods[i]].Name = fmt.Sprint("pod-", i)
		}
		w := startEphemeral(t, s, 30*time.Second)
		from := w.settle()
		play(w, pods[0])
		w.writeFor(100 * time.Second)
		w.Start(pods[1], scenario.EmptyDisk)
		if awaited := w.openMinutes(from-time.Minute, w.writeFor(5*time.Minute)-2*time.Minute); len(awaited) > 0 {
			t.Errorf("windows still wait for %v", awaited)
		}
	})
}

// runBriefly stops one machine, and much later has another run until just after its first close.
func (w *writers) runBriefly(first, second int, end func(machine int)) {
	w.Stop(first)
	w.writeFor(70 * time.Second)
	w.Start(second, scenario.EmptyDisk)
	w.writeFor(w.s.Epoch)
	end(second)
}

func TestWritesByAClockThatIsBehindItsLogAreNotAwaited(t *testing.T) {
	each(t, map[string]bool{"after a crash": true, "after a stop": false}, func(t *testing.T, crashes bool) {
		site := span(4, 7)
		w := startWriters(t, 0)
		w.until(w.midway(5))
		w.writeFor(6 * time.Minute)
		for _, m := range site {
			if crashes {
				w.Kill(m)
			} else {
				w.Stop(m)
			}
		}
		w.writeFor(10 * time.Second)
		heal := w.Cut(scenario.Nodes(site...))
		stepClocks := func(by time.Duration) {
			for _, m := range site {
				w.StepClock(m, by)
			}
		}
		stepClocks(-4 * time.Minute)
		w.startAll(site, scenario.SameDisk)
		w.until(w.Now() + 40*time.Second)
		var got node.Outcome
		write := func() {
			w.With(site[0], func(n *node.Node, now clock.Time) {
				write := new(node.Write)
				write.Batches = []*summary.Batch{{Counters: map[string]uint64{"c": 1}}}
				got, _ = n.Write(now, write) // A refused one is not counted.
			})
		}
		if write(); !got.Counted || got.Awaited {
			t.Fatalf("a write into a final minute gives %+v", got)
		}
		w.confirmed[got.Epoch]++
		end := w.Open(got.Epoch).Truncate(time.Minute) + time.Minute
		w.until(w.Now() + 20*time.Second)
		stepClocks(4 * time.Minute)
		heal()
		w.writeFor(2 * time.Minute)
		if r, lacks := w.read(end, time.Minute); !r.Final || lacks != 0 || r.Window.Amended != 1 {
			t.Errorf("the minute lacks %d writes, and has %d amendments (final: %v)", lacks, r.Window.Amended, r.Final)
		}
		if write(); !got.Awaited {
			t.Errorf("with its clock put right, a write gives %+v", got)
		}
	})
}
