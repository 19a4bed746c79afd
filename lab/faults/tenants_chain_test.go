package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// chained is a fleet whose figures take about 60 KB, with a third of its nodes watching.
// After the close of epoch 4, each region reaches only those beside it, over slow links.
func chained(t *testing.T, length int, loss float64) *tenanted {
	f := startTenanted(t, scenario.Options{Loss: &loss}, 5000, 100, slices.Repeat([]int{5}, length)...)
	f.after(2, 0)
	f.watch(every(3, f.all))
	f.after(4, 4*time.Second)
	for _, link := range scenario.Chain(scenario.Span{}, scenario.SlowLink, regions(length)...) {
		f.Impair(link)
	}
	return f
}

func TestManySeriesCrossASlowChainOfFiveRegions(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	chained(t, 5, 0).wantHitsIn(6, 9)
}

// A reader that asks only once it has the outline needs 8 s more to reach the far end and back.
func TestFiguresFollowTheirOutlineAlongASlowChain(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const first, last = 7, 12
	f := chained(t, 7, 0)
	f.after(last+2, 0)
	for watcher, ended := range f.ended {
		for epoch := int64(first); epoch <= last; epoch++ {
			if hits, _ := ended[epoch].Figures.Metric(summary.Counter, "hits"); hits == nil {
				t.Errorf("epoch %d: #%d ends on no figures", epoch, watcher)
			}
		}
	}
}

func TestManySeriesCrossTheLongestSlowChain(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	chained(t, 7, 0.1).wantHitsIn(5, 8)
}
