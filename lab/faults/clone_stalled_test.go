package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestAHangSoonAfterAStallTakesNoEpochFromItsReplacement(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]int{"one stall": 1, "a stall every 2 s": 8}, func(t *testing.T, stalls int) {
		within(t, map[string]time.Duration{"a hang of 7 s": 5 * time.Second, "a hang of 2.5 s": 500 * ms}, func(t *testing.T, early time.Duration) {
			replacements := 0
			for seed := range uint64(24) {
				s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 6, 3)
				twin := s.AddSpare(firstOfName, 0)
				f := startWith(t, s, sim.Options{Unfed: true, Unchecked: true})
				for left := time.Duration(stalls); left > 0; left-- {
					f.until(f.Open(5) - early - left*2*time.Second)
					f.Pause(firstOfName)
					f.until(f.Now() + 1500*ms)
					f.Resume(firstOfName)
				}
				f.until(f.Open(5) - early)
				back := hangFirst(f)
				f.Start(twin, scenario.EmptyDisk)
				f.until(f.Open(5) + 2*time.Second)
				if !f.request(twin, 1000).Counted {
					continue
				}
				replacements++
				back()
				if f.request(firstOfName, 1).Counted {
					t.Errorf("fleet %d: the first process confirms a write too", seed)
				}
				f.wantRequests(f.final(5, span(0, 3)), 1000, 0)
			}
			if replacements < 12 {
				t.Errorf("only %d replacements confirmed a write", replacements)
			}
		})
	})
}

func TestAProcessThatIsCutOffTakesNoEpochFromItsReplacement(t *testing.T) {
	t.Parallel()
	known.Bug(t, "An agent that is replaced while it is cut off can displace its replacement from an answer", "replacement's write is lost", func(t *testing.T) {
		f, _, back := replaced(t, 0, cutFirst)
		f.request(firstOfName, 1)
		back()
		if m := f.final(8, span(0, 3)).Total.Summary().Metric(summary.Counter, "requests"); m == nil || m.Total().Int64() < 1000 {
			t.Errorf("the replacement's write is lost: the requests are %+v", m)
		}
	})
}
