package faults

import (
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The series shard's root makes its total after it was told to stop, and the shard's replicas are stopping too.
func TestASeriesShardThatIsMadeDuringAStopOutlivesItsRoot(t *testing.T) {
	t.Parallel()
	const routes = 600
	for seed := range uint64(8) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 4, 2), sim.Options{Unfed: true})
		f.until(f.midway(4))
		f.writeRoutes(0, routes)
		f.until(f.Close(4) + 250*ms)
		f.stop(span(1, 6)...)
		f.until(f.Deadline(4) + time.Second)
		if sum, _ := hitsIn(f.readAll(4, 0).Figures); sum != routes {
			t.Errorf("fleet %d: %d of %d hits are counted", seed, sum, routes)
		}
	}
}

// Nobody reads in time to find that the figures went with the root, whose next process answers for it.
func TestAnUnreadSeriesShardOutlivesARootThatCrashesAndIsBackAtOnce(t *testing.T) {
	testtool.Long(t)
	downs := map[string]time.Duration{"at once": 0, "after 300 ms": 300 * ms, "after 2 s": 2 * time.Second}
	each(t, downs, func(t *testing.T, down time.Duration) {
		const epoch = struck + 1
		for seed := range uint64(6) {
			for _, late := range []time.Duration{0, 60 * ms} {
				l := startLabelled(t, scenario.Options{Seed: seed}, 3, 3, 3)
				for l.after(epoch, 0); len(l.rootsOf(epoch, 1)) == 0; {
					l.until(l.Now() + 5*ms)
				}
				root := l.rootsOf(epoch, 1)[0]
				l.until(l.Now() + late)
				l.Kill(root)
				l.until(l.Now() + down)
				l.Start(root, scenario.SameDisk)
				l.after(epoch, 2*l.Length)
				rest := without(l.all, root)
				if r := l.read(epoch, rest[:1])[0]; !wholeOver(r, rest, l.all) {
					t.Errorf("fleet %d, %v after the total: the read has %s", seed, late, describe(r))
				}
			}
		}
	})
}

// Every node has the revised outline, and none the new layer. The root's silence is sure only after the usual time for a recount.
func TestAnUnreadSeriesShardOutlivesARootThatDiesWithALateRevision(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"at 4.6 s": 4600 * ms, "at 5 s": 5 * time.Second}, func(t *testing.T, back time.Duration) {
		const epoch = struck + 1
		for seed := range uint64(18) {
			sizes := [][]int{{3, 3, 3}, {1, 1, 1, 1, 1, 1, 1, 1, 1}, {2, 2, 2, 3}}[seed%3]
			l := startLabelled(t, scenario.Options{Seed: seed, Loss: new(0.0)}, sizes...)
			for region := range sizes {
				l.Impair(scenario.LinkFault{From: scenario.Regions(region), To: scenario.Regions(region).Others(), OneWay: true, Delay: 60 * ms})
			}
			l.after(epoch, -200*ms)
			late := (l.rootsOf(epoch-1, 1)[0] + 4) % len(l.all)
			l.Pause(late)
			l.until(l.Close(epoch) + back)
			l.Resume(late)
			lane := slices.Min(slices.Collect(maps.Keys(l.makers[epoch])))
			made := len(l.makers[epoch][lane])
			root := l.makers[epoch][lane][made-1]
			for !slices.Contains(l.makers[epoch][lane][made:], root) && l.Now() < l.Deadline(epoch) {
				l.until(l.Now() + 5*ms)
			}
			l.until(l.Now() + 220*ms)
			l.Kill(root)
			l.until(l.Deadline(epoch) + 2*time.Second)
			l.fed = epoch + 2
			rest := without(l.all, root)
			if r := l.read(epoch, without(rest, late)[:1])[0]; !wholeOver(r, rest, l.all) {
				t.Errorf("fleet %d: the read has %s", seed, describe(r))
			}
		}
	})
}
