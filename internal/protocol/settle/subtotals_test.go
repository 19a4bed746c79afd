package settle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/testtool"
)

// heavyLoad has stores say that each row takes a megabyte, and notes the work that nodes do on hours and days.
type heavyLoad struct {
	// periods counts those that each node has added up, by the epoch in which it did.
	periods map[nodeEpoch]int
}

type nodeEpoch struct {
	node  *testNode
	epoch int64
}

func (f *fleet) beHeavy() {
	f.heavy = &heavyLoad{periods: map[nodeEpoch]int{}}
	for _, n := range f.nodes {
		f.heavy.weighDown(n)
	}
}

func (h *heavyLoad) weighDown(n *testNode) {
	n.service.Store, n.service.Figures = heavyStore{n.store}, metered{writes{n.fleet}, n}
	n.service.subtotals.heavyUntil = clock.Never
}

type heavyStore struct{ *Memory }

func (heavyStore) Size(Key) int64 { return 1 << 20 }
func (heavyStore) Cost(Key) int64 { return 1 << 20 }

type metered struct {
	writes
	node *testNode
}

func (m metered) note(periods int) {
	m.heavy.periods[nodeEpoch{m.node, testEpochs.At(m.now.Wall)}] += periods
}

func (m metered) Join(rows []Row) ([]byte, error) {
	m.note(len(rows))
	return m.writes.Join(rows)
}

func (m metered) Over(rows []Row, _ []string, _ ...string) ([]byte, error) {
	m.note(len(rows))
	return m.writes.Over(rows, nil)
}

func (m metered) BestOver(periods [][]Row, _ []string, _ ...string) ([]byte, error) {
	m.note(len(periods))
	return m.writes.BestOver(periods, nil)
}

func (m metered) JoinBest(periods [][]Row) ([]byte, error) { return m.BestOver(periods, nil) }

func (h *heavyLoad) work() (all, busiest int) {
	for _, periods := range h.periods {
		all, busiest = all+periods, max(busiest, periods)
	}
	clear(h.periods)
	return all, busiest
}

func (n *testNode) holds(is func(Key) bool) (keys []Key) {
	for key := range n.store.All() {
		if is(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestAHeavyHourIsAddedUpInStepsByItsPrimary(t *testing.T) {
	testtool.Long(t)
	f := newFleet(t, 1, 3, 3)
	f.beHeavy()
	f.epochs(6 * 60)
	f.run(pacedFor - time.Minute)
	all, busiest := f.heavy.work()
	if streams := len(f.nodes) + (2+1)*metricShardsInUse; busiest > 2*10 || all > 2*streams*(60+sixths) {
		t.Errorf("for %d streams nodes added up %d periods, and one of them %d in an epoch", streams, all, busiest)
	}
	replicas := 0
	for _, n := range f.nodes {
		replicas += len(n.holds(func(k Key) bool { return k.Source == Source(TopShard(0)) && k.Span == Hour && !k.IsSubtotal() }))
	}
	if replicas != HistoryReplicas {
		t.Errorf("%d nodes have the history's hour", replicas)
	}
	f.run(2 * time.Minute)
	if all, _ := f.heavy.work(); all > 0 {
		t.Errorf("%d periods were left to add up in haste", all)
	}
	f.nodes[0].expect(nil)
	f.nodes[0].expectByRegion()

	f.skip(2 * day)
	f.run(time.Minute)
	for _, n := range f.nodes {
		if left := n.holds(Key.IsSubtotal); left != nil {
			t.Errorf("these subtotals are kept for good: %v", left)
		}
	}
}

func TestAReadUsesASubtotalOnlyWhileItHasEveryRow(t *testing.T) {
	f := newFleet(t, 2, 3, 3)
	f.beHeavy()
	f.epochs(6 * 40)
	f.run(5 * time.Minute)
	reader := f.nodes[0]
	f.heavy.work()
	reader.expect(nil)
	if all, _ := f.heavy.work(); all != 4*metricShardsInUse {
		t.Errorf("a read of four sixths added up %d periods", all)
	}
	for _, ends := range [][2]int64{{0, 10}, {1, 10}, {5, 35}, {10, 29}} {
		from, to := f.written[0]+60*ends[0], f.written[0]+60*ends[1]
		if got, want := len(reader.window(from, to)), 6*len(f.nodes)*int(ends[1]-ends[0]); got != want {
			t.Errorf("minutes %v have %d writes of %d", ends, got, want)
		}
	}

	for _, n := range f.nodes {
		n.service.subtotals.stepAt = clock.Never
	}
	f.nodes[1].writeLateTo(f.written[0]+15*60, 2)
	f.run(healsWithin)
	reader.expect(nil)
}

// Each side makes a subtotal of two nodes and two minutes. After the heal, one minute of four nodes weighs just as much.
func TestAStaleSubtotalDoesNotStandForAPartOfItsSixth(t *testing.T) {
	f := newFleet(t, 5, 4)
	f.beHeavy()
	f.nodes[2].side, f.nodes[3].side = 1, 1
	f.epochs(2 * 6)
	f.run(15 * time.Minute)
	f.skip(2 * pacedFor)
	f.endFaults()
	f.run(healsWithin)
	for _, n := range f.nodes {
		if n.holds(Key.IsSubtotal) == nil {
			continue
		}
		for _, minute := range slices.Compact(slices.Clone(f.written)) {
			got := n.window(minute, minute+60)
			if len(got) != 6*len(f.nodes) || slices.ContainsFunc(got, func(w uint32) bool { return f.written[w] != minute }) {
				t.Errorf("the minute at %d has the writes %v", minute, got)
			}
		}
		return
	}
	t.Fatal("no node has kept a subtotal")
}

// The light processes' hours go up the tree at once. They have each metric shard in few minutes, so they outweigh the region's minutes of it.
func TestARegionsHourThatLacksAProcessDoesNotHideItsMinutes(t *testing.T) {
	f := newFleet(t, 4, 1)
	n, region := f.nodes[0], Source{Level: Region, ID: ident.ID{Region: 7}}
	hour := Period{Start: int64(f.now.Wall/time.Second) - Hour.Seconds(), Span: Hour}
	n.service.Put(Row{Key: Key{Source: region, Period: hour.In(Minute)}, Weight: 2 * OnTime, Body: encodeWrites([]uint32{3, 6})})
	n.service.Put(Row{Key: Key{Source: region, Period: hour}, Weight: 60 * OnTime, Body: encodeWrites([]uint32{3})})
	if rows, err := n.read(Query{Shard: region.Shard(), To: never}); len(decodeWrites(rows...)) != 2 {
		t.Errorf("the region has the writes %v (%v)", decodeWrites(rows...), err)
	}
}

func TestALostSubtotalCostsNoWrite(t *testing.T) {
	testtool.Long(t)
	f := newFleet(t, 3, 2, 2)
	f.beHeavy()
	f.epochs(6 * 60)
	f.run(time.Minute)
	for _, n := range f.nodes {
		for _, key := range n.holds(Key.IsSubtotal) {
			n.store.Delete(key)
		}
	}
	f.nodes[0].expect(nil)
	f.run(pacedFor)
	f.skip(MinutesFor)
	f.run(keepLateFor + time.Minute)
	if slices.ContainsFunc(f.nodes, func(n *testNode) bool { return n.holds(func(k Key) bool { return k.Span == Minute }) != nil }) {
		t.Fatal("some minutes are left")
	}
	f.nodes[0].expect(nil)
}

func TestRandomFaultsLoseAndDoubleNothingOfHeavyHours(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*schedules/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(seed), [][]int{{1}, {2}, {7}, {3, 3, 3}}[seed%4]...)
			f.beHeavy()
			f.loss = []float64{0, 0.1}[f.rand.IntN(2)]
			f.skip(day - f.now.Wall%day - time.Duration(12+f.rand.IntN(6))*time.Minute)
			images := map[*testNode]map[Key]Row{}
			for range 6 * 25 {
				if f.epoch(); f.rand.IntN(5) == 0 {
					f.fault(images)
					f.up()[0].writeLateTo(int64(f.now.Wall/time.Second)-f.rand.Int64N(600), 2)
				}
			}
			f.endFaults()
			for _, wait := range []time.Duration{0, pacedFor, MinutesFor + time.Hour} {
				f.skip(wait)
				f.run(healsWithin)
				f.nodes[f.rand.IntN(len(f.nodes))].expect(nil)
				f.nodes[0].expectByRegion()
			}
		})
	}
}
