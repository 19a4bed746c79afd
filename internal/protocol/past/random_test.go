package past_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

var schedules = flag.Uint64("schedules", 12, "random schedules to read windows in")

// Windows are read amid random faults. They may fail or lack epochs there, but their regions add up, and
// one that lacks none is the sum of the epochs that the same process gives one by one.
func TestWindowsAmidRandomFaults(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := scenario.Random(seed)
			f := fleetOf(t, s, smallSeriesShards)
			windows, compared := map[*node.Node][]node.Result{}, 0
			for turn := 0; f.Now() < s.Calendar().Deadline(s.Last()+2); turn++ {
				f.runTo(f.Now() + s.Epoch/3)
				machine := turn * 31 % len(s.Nodes)
				if !f.awake(machine) {
					continue
				}
				f.With(machine, func(n *node.Node, now clock.Time) {
					ask := node.Ask{Metrics: []string{"hits0", "ms"}, Window: 3 * s.Epoch, ByRegion: turn%2 == 0, Live: true}
					if turn%3 > 0 {
						ask.Epoch = new(n.Latest(now).Epoch - 2)
					}
					n.Read(now, ask, func(r node.Result, err error) {
						if err == nil && r.Total != nil {
							checkRegions(t, r)
							if r.Final && r.Window.MissingEpochs == 0 {
								windows[n] = append(windows[n], r)
							}
						}
					})
				})
				for m := range s.Nodes {
					if f.awake(m) {
						f.With(m, func(n *node.Node, now clock.Time) {
							for _, w := range windows[n] {
								compareEpochs(t, n, now, w, &compared)
							}
							delete(windows, n)
						})
					}
				}
			}
			f.runTo(f.Now() + 15*time.Second)
			t.Logf("%d windows were compared", compared)
		})
	}
}

func hits(f series.Figures) (sum uint64) {
	if m, _ := f.Metric(summary.Counter, "hits0"); m != nil {
		sum = m.Total().Uint64()
	}
	return sum
}

func checkRegions(t *testing.T, r node.Result) {
	var sum uint64
	for _, region := range r.Regions {
		sum += hits(region.Figures)
	}
	if r.Regions != nil && sum != hits(r.Figures) {
		t.Errorf("the regions of %+v add up to %d, not %d", r.Window, sum, hits(r.Figures))
	}
}

func compareEpochs(t *testing.T, n *node.Node, now clock.Time, window node.Result, compared *int) {
	sum, left := uint64(0), window.Window.Epochs
	for epoch := window.Window.FirstEpoch; epoch <= window.Epoch; epoch++ {
		n.Read(now, node.Ask{Epoch: &epoch, Metrics: []string{"hits0"}}, func(r node.Result, _ error) {
			if r.Total == nil {
				return
			}
			if sum, left = sum+hits(r.Figures), left-1; left > 0 {
				return
			}
			if *compared++; sum != hits(window.Figures) {
				t.Errorf("the epochs of %+v add up to %d, not %d", window.Window, sum, hits(window.Figures))
			}
		})
	}
}
