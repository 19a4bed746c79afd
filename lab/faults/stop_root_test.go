package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The stripe's root makes its total after it was told to stop, and the stripe's holders are stopping too.
func TestAStripeThatIsMadeDuringAStopOutlivesItsRoot(t *testing.T) {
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
func TestAnUnreadStripeOutlivesARootThatCrashesAndIsBackAtOnce(t *testing.T) {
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
