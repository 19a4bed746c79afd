package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// layouts are the ways in which the series of a labelled fleet may travel, as the bytes of a series shard.
var layouts = map[string]int{"in the headline": 0, "in one series shard": 1 << 20, "in many series shards": smallSeriesShards}

// wantEachEpoch has the watchers end each of some epochs on every machine's series, and then has others read them.
func (l *labelled) wantEachEpoch(first, last int64, watchers, readers []int) {
	l.t.Helper()
	l.watch(watchers)
	for epoch := first; epoch <= last; epoch++ {
		l.wantSeen(epoch, watchers, l.all)
	}
	for _, epoch := range []int64{last, first} {
		l.wantRead(epoch, readers, l.all)
	}
}

func TestSeriesAreWholeWhenEveryLinkIsSlow(t *testing.T) {
	testtool.Long(t)
	links := map[string]scenario.LinkFault{"jitter": {Jitter: 250 * ms}, "a steady delay": {Delay: 500 * ms}}
	each(t, links, func(t *testing.T, link scenario.LinkFault) {
		within(t, layouts, func(t *testing.T, shardBytes int) {
			l := startSharded(t, shardBytes, lossy, 10, 10, 10, 10, 10, 10)
			link := link
			link.From, link.To = scenario.Everyone(), scenario.Everyone()
			l.after(2, 0)
			l.Impair(link)
			l.wantEachEpoch(struck, struck+9, every(10, l.all), []int{5, 27, 59})
		})
	})
}

func TestSeriesCrossASlowChainOfNodes(t *testing.T) {
	testtool.Long(t)
	each(t, layouts, func(t *testing.T, shardBytes int) {
		l := startSharded(t, shardBytes, scenario.Options{Loss: new(0.0)}, 7)
		l.after(2, 0)
		for _, fault := range scenario.Tail(scenario.Span{}, scenario.SlowLink, 0, 1, 2, 3, 4, 5) {
			l.Impair(fault)
		}
		l.wantEachEpoch(struck, struck+9, every(3, l.all), []int{1, 5})
	})
}

func TestSeriesOutliveASeriesShardsRootThatDiesJustAfterTheClose(t *testing.T) {
	testtool.Long(t)
	moments := map[string]time.Duration{}
	for _, at := range []time.Duration{50 * ms, 250 * ms, 450 * ms, 650 * ms, 850 * ms, 1200 * ms} {
		moments[at.String()] = at
	}
	each(t, moments, func(t *testing.T, at time.Duration) {
		l := startLabelled(t, lossy, 30, 20, 10)
		const epoch = struck + 1
		l.after(epoch, -time.Second)
		// The tree lasts, so the last epoch shows who the root is.
		root := l.rootsOf(epoch-1, engine.MaxSeriesShards)[0]
		alive := without(l.all, root)
		watchers := every(12, alive)
		l.watch(watchers)
		l.after(epoch, at)
		l.Kill(root)
		l.after(epoch, 2*l.Length)
		// The root's own readings may have died with it.
		reads := l.read(epoch, slices.Concat(watchers, []int{alive[7], alive[55]}))
		for _, m := range watchers {
			seen := slices.DeleteFunc(slices.Clone(l.seen[m]), func(s sighting) bool { return s.Epoch != l.Base()+epoch })
			reads = append(reads, seen[len(seen)-1].Result)
		}
		for i, r := range reads {
			if !wholeOver(r, alive, l.all) || digest(r) != digest(reads[0]) {
				t.Fatalf("read %d has %s", i, describe(r))
			}
		}
	})
}

func TestSeriesOutliveAScaleInByHalfAfterTheClose(t *testing.T) {
	testtool.Long(t)
	moments := map[string]time.Duration{}
	for _, at := range []time.Duration{20 * ms, 200 * ms, 500 * ms, 900 * ms, 3 * time.Second} {
		moments[at.String()] = at
	}
	each(t, moments, func(t *testing.T, at time.Duration) {
		l := startLabelled(t, lossy, 50, 40, 30)
		gone := every(2, l.all)
		stay := without(l.all, gone...)
		l.after(2, 0)
		l.watch(every(15, stay))
		l.after(struck, at)
		for _, m := range gone {
			l.Stop(m)
		}
		l.wantSeen(struck, every(15, stay), l.all)
		l.wantRead(struck, []int{3, 57, 119}, l.all)
	})
}

func TestFewSeriesLeaveANodeWithItsHeadline(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 0, ordinary, 30, 20, 10)
	l.after(struck, 150*ms)
	dead := every(3, l.all)
	for _, m := range dead {
		l.Kill(m)
	}
	l.after(struck, 5*time.Second)
	l.wantRead(struck, every(10, without(l.all, dead...)), l.all)
}

// A strained node's series shards leave after its headline, so they lack a node that dies between the two, and must say so.
func TestSeriesShardsCountExactlyTheNodesThatOutliveTheirHeadline(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, ordinary, 30, 20, 10)
	const epoch = struck + 1
	alive := l.crashAfterTheClose(epoch, true)
	l.wantRead(epoch, every(10, alive), l.all, "requests")
	l.wantRead(epoch, every(10, alive), alive, "hits0", "hits3", "ms")
}

func TestEveryNodeOfASlowChainReadsPastSeries(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(12) {
		l := startSharded(t, layouts["in many series shards"], scenario.Options{Seed: seed, Loss: new(0.0)}, 7)
		l.after(2, 0)
		for _, fault := range scenario.Tail(scenario.Span{}, scenario.SlowLink, 0, 1, 2, 3, 4, 5) {
			l.Impair(fault)
		}
		l.after(struck+12, 0)
		for epoch := int64(struck); epoch < struck+10; epoch++ {
			l.wantRead(epoch, []int{1, 2, 3, 4}, l.all)
		}
	}
}
