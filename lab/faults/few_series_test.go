package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/series"
	"peerstat/lab/scenario"
)

// writeRoutes adds 1 to a plain counter, and to some series of "hits" that only this machine has.
func (f *fleet) writeRoutes(machine, routes int) {
	f.t.Helper()
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": 1}}}
	for r := range routes {
		labels, _ := summary.NewLabels(map[string]string{"route": fmt.Sprintf("/%016x", uint64(machine<<16+r+1)*0x9e3779b97f4a7c15)})
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"hits": 1}})
	}
	f.With(machine, func(n *node.Node, now clock.Time) {
		if r, err := n.Record(now, nil, batches...); err != nil || !r.Counted {
			f.t.Fatalf("#%d says %+v, %v", machine, r, err)
		}
	})
}

// ask returns the result of a read on one machine.
func (f *fleet) ask(machine int, ask node.Ask) (result node.Result) {
	f.t.Helper()
	done := false
	f.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, ask, func(r node.Result, err error) {
			if result, done = r, true; err != nil || r.Total == nil {
				f.t.Fatalf("#%d reads %+v, %v", machine, r.Answer, err)
			}
		})
	})
	for !done {
		f.until(f.Now() + 20*ms)
	}
	return result
}

// hitsIn returns the sum of "hits" and its number of series.
func hitsIn(figures series.Figures) (sum, routes int) {
	if m, _ := figures.Metric(summary.Counter, "hits"); m != nil {
		return int(m.Sum()), len(m.Series)
	}
	return 0, 0
}

func TestFewSeriesTravelInTheHeadlineAndManyInShards(t *testing.T) {
	t.Parallel()
	// The series grow slowly, then suddenly in a merge, and then suddenly on each node. Each time they shrink again.
	routes := []int{2: 0, 2, 2, 20, 20, 2, 2, 2, 150, 2, 2, 600, 0, 0}
	shards := []int{2: 0, 0, 0, 0, 1, 1, 0, 0, 1, 1, 0, 1, 4, 0}
	const first = 2
	f := unfed(t, 15, 10, 5)
	var watched []node.Result
	f.until(f.midway(1))
	f.With(7, func(n *node.Node, now clock.Time) {
		n.Watch(now, nil, func(r node.Result) { watched = append(watched, r) })
	})
	all := 0
	for epoch := int64(first); epoch < int64(len(routes)); epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			f.writeRoutes(m, routes[epoch])
		}
		f.until(f.Close(epoch) + 4*time.Second)
		want := routes[epoch] * len(f.all)
		all += want
		r := f.ask(20, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true})
		if sum, found := hitsIn(r.Figures); sum != want || found != want || r.Total.SeriesShards != shards[epoch] {
			t.Errorf("epoch %d: %d hits in %d series and %d series shards, not %d in %d", epoch, sum, found, r.Total.SeriesShards, want, shards[epoch])
		}
		for _, region := range r.Regions {
			if sum, _ := hitsIn(region.Figures); sum != routes[epoch]*region.Counted {
				t.Errorf("epoch %d: %s has %d hits from %d nodes", epoch, region.Name, sum, region.Counted)
			}
		}
	}
	last := int64(len(routes) - 1)
	f.wantWhole(last, f.all)
	for epoch := int64(first); epoch <= last; epoch++ {
		at := slices.IndexFunc(watched, func(r node.Result) bool { return r.Final && r.Epoch == f.Base()+epoch })
		if sum, _ := hitsIn(watched[at].Figures); sum != routes[epoch]*len(f.all) {
			t.Errorf("epoch %d: the watcher ended on %d hits", epoch, sum)
		}
	}
	for _, metrics := range [][]string{nil, {"hits"}} {
		r := f.ask(28, node.Ask{Epoch: new(f.Base() + last), Window: time.Duration(last-first+1) * f.Length, Metrics: metrics})
		if sum, _ := hitsIn(r.Figures); sum != all || r.Window.Partial {
			t.Errorf("the window of %v has %d hits of %d: %+v", metrics, sum, all, r.Window)
		}
	}
}

func TestSeriesAreWholeWhenNodesDisagreeOnHowTheyTravel(t *testing.T) {
	t.Parallel()
	// The small side's series fit its headline, and the large side's do not.
	f := unfed(t, 30, 4)
	f.until(f.midway(1))
	heal := f.Cut(scenario.Regions(1))
	const routes, healed = 20, 5
	for epoch := int64(2); epoch <= healed; epoch++ {
		f.until(f.midway(epoch))
		for _, m := range f.all {
			f.writeRoutes(m, routes)
		}
	}
	if large, small := f.latest(0).Total, f.latest(33).Total; large.SeriesShards == 0 || small.SeriesShards > 0 {
		t.Fatalf("the sides have %d and %d series shards", large.SeriesShards, small.SeriesShards)
	}
	heal()
	f.wantWhole(healed, f.all)
	for _, m := range []int{0, 33} {
		if sum, _ := hitsIn(f.readAll(healed, m).Figures); sum != routes*len(f.all) {
			t.Errorf("#%d reads %d hits", m, sum)
		}
	}
}
