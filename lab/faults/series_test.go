package faults

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

const (
	// Each node writes labelledMetrics counters and one distribution, each with labelledValues series.
	labelledMetrics, labelledValues = 8, 20
	// smallSeriesShards splits that into several series shards, from struck onwards at the latest.
	smallSeriesShards = 512
	struck            = 3
)

// labelled is a fleet whose nodes write labelled series. The checker knows only a scenario's own
// metrics, so the test works out the figures: machine m adds m+1 to each series.
type labelled struct {
	*fleet
	// plain, if set, leaves the labelled series out.
	plain bool
	// suffix ends every route.
	suffix string
	fed    int64
	// makers are the machines that have made a layer, by epoch and series shard.
	makers map[int64]map[engine.Lane][]int
	// made is the bytes of those layers, by epoch.
	made map[int64]int
	// seen is all that each watcher has been told.
	seen    map[int][]sighting
	hosts   map[int]*engine.Host
	engines map[int]engine.Engine
}

type sighting struct {
	node.Result
	at time.Duration
}

// startLabelled returns a fleet whose series travel in series shards.
func startLabelled(t *testing.T, o scenario.Options, sizes ...int) *labelled {
	return startSharded(t, smallSeriesShards, o, sizes...)
}

// startSharded is startLabelled with series shards of any size. With 0, the agent's own, the series fit the headline.
func startSharded(t *testing.T, shardBytes int, o scenario.Options, sizes ...int) *labelled {
	return startLabelledIn(t, shardBytes, inRegions(t, o, sizes...))
}

func startLabelledIn(t *testing.T, shardBytes int, s *scenario.Scenario) *labelled {
	l := &labelled{made: map[int64]int{}, makers: map[int64]map[engine.Lane][]int{}, seen: map[int][]sighting{}, hosts: map[int]*engine.Host{}, engines: map[int]engine.Engine{}}
	l.fleet = startWith(t, s, sim.Options{Unfed: true, Configure: func(machine int, cfg *node.Config) {
		cfg.SeriesShardBytes = shardBytes
		cfg.Engine = func(h *engine.Host) engine.Engine {
			l.hosts[machine] = h
			layered := h.Layered
			h.Layered = func(made engine.Layer) {
				epoch := made.Epoch - l.Base()
				if l.makers[epoch] == nil {
					l.makers[epoch] = map[engine.Lane][]int{}
				}
				l.makers[epoch][made.Lane] = append(l.makers[epoch][made.Lane], machine)
				l.made[epoch] += len(made.Encoded)
				layered(made)
			}
			l.engines[machine] = rollcall.New(h)
			return l.engines[machine]
		}
	}})
	return l
}

// rootsOf returns the machines that have made a layer of an epoch's first n series shards.
func (l *labelled) rootsOf(epoch int64, n int) (roots []int) {
	lanes := slices.Sorted(maps.Keys(l.makers[epoch]))
	for _, lane := range lanes[:min(n, len(lanes))] {
		roots = append(roots, l.makers[epoch][lane]...)
	}
	slices.Sort(roots)
	return slices.Compact(roots)
}

// after runs until some time after an epoch's close, and writes each epoch's readings on the way.
func (l *labelled) after(epoch int64, d time.Duration) {
	l.t.Helper()
	for ; l.midway(l.fed+1) <= l.Close(epoch)+d; l.fed++ {
		l.until(l.midway(l.fed + 1))
		for _, m := range l.all {
			if l.Running(m) {
				l.write(m)
			}
		}
	}
	l.until(l.Close(epoch) + d)
}

func (l *labelled) write(machine int) {
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": uint64(machine + 1)}}}
	for v := 0; v < labelledValues && !l.plain; v++ {
		labels, _ := summary.NewLabels(map[string]string{"route": fmt.Sprint("/route/", v*7919, l.suffix)})
		b := &summary.Batch{Labels: labels, Counters: map[string]uint64{}, Distributions: map[string][]float64{"ms": {float64(machine + 1)}}}
		for i := range labelledMetrics {
			b.Counters[fmt.Sprint("hits", i)] = uint64(machine + 1)
		}
		batches = append(batches, b)
	}
	l.With(machine, func(n *node.Node, now clock.Time) {
		if _, err := n.Record(now, nil, batches...); err != nil && !n.Stopping() {
			l.t.Fatal(err)
		}
	})
}

func (l *labelled) watch(machines []int, metrics ...string) {
	for _, m := range machines {
		l.With(m, func(n *node.Node, now clock.Time) {
			n.Watch(now, metrics, func(r node.Result) {
				l.seen[m] = append(l.seen[m], sighting{r, l.hosts[m].Now.Wall - l.Open(l.Base())})
			})
		})
	}
}

// read starts a read on each machine, and returns the results once all have come.
func (l *labelled) read(epoch int64, machines []int, metrics ...string) []node.Result {
	l.t.Helper()
	results, left, number := make([]node.Result, len(machines)), len(machines), l.Base()+epoch
	for i, m := range machines {
		l.With(m, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{Epoch: &number, Metrics: metrics}, func(r node.Result, err error) {
				if results[i], left = r, left-1; err != nil {
					l.t.Error(err)
				}
			})
		})
	}
	for left > 0 {
		l.after(epoch, l.Now()-l.Close(epoch)+20*ms)
	}
	return results
}

// whole reports whether every metric selected is over exactly these machines.
func whole(r node.Result, machines []int) bool { return wholeOver(r, machines) }

// wholeOver reports whether every metric selected is over exactly one of these sets of machines.
func wholeOver(r node.Result, sets ...[]int) bool {
	found, want := 0, len(r.Figures.Selected)
	if want == 0 {
		want = labelledMetrics + 2
	}
	for m, holder := range r.Figures.Metrics() {
		series := labelledValues
		if m.Name == "requests" {
			series = 1
		}
		fits := func(machines []int) bool {
			sum := 0
			for _, machine := range machines {
				sum += machine + 1
			}
			return holder.Counted == len(machines) && m.Sum() == float64(series*sum)
		}
		if found++; !slices.ContainsFunc(sets, fits) {
			return false
		}
	}
	return found == want
}

// digest is equal for results whose figures are.
func digest(r node.Result) uint64 {
	h := fnv.New64()
	for m, holder := range r.Figures.Metrics() {
		h.Write(holder.Select(func(k summary.Key) bool { return k == m.Key }).Append(nil))
	}
	return h.Sum64()
}

// wantRead demands that the readers all get the same figures, over exactly the counted machines.
func (l *labelled) wantRead(epoch int64, readers, counted []int, metrics ...string) {
	l.t.Helper()
	results := l.read(epoch, readers, metrics...)
	for i, r := range results {
		if !whole(r, counted) || digest(r) != digest(results[0]) {
			l.t.Fatalf("epoch %d: #%d read %s, not %d nodes", epoch, readers[i], describe(r), len(counted))
		}
	}
}

func describe(r node.Result) string {
	var counted []int
	for _, s := range r.Figures.Summaries {
		counted = append(counted, s.Counted)
	}
	return fmt.Sprintf("summaries of %v nodes (%s)", counted, r.Reason)
}

// wantSeen runs past an epoch's deadline. It demands that the watchers ended on the same figures, over exactly
// the counted machines, and never had part of what they selected. It returns when the last of them first had those.
func (l *labelled) wantSeen(epoch int64, watchers, counted []int) (slowest time.Duration) {
	l.t.Helper()
	l.after(epoch, l.Length*3/2+l.Length/3)
	var first node.Result
	for i, m := range watchers {
		seen := slices.DeleteFunc(slices.Clone(l.seen[m]), func(s sighting) bool { return s.Epoch != l.Base()+epoch })
		if len(seen) == 0 {
			l.t.Fatalf("epoch %d: #%d saw nothing", epoch, m)
		}
		last := seen[len(seen)-1].Result
		if i == 0 {
			first = last
		}
		if !last.Final || !whole(last, counted) || digest(last) != digest(first) {
			l.t.Fatalf("epoch %d: #%d ended on %s, not %d nodes", epoch, m, describe(last), len(counted))
		}
		for _, s := range seen {
			for metric := range last.Figures.Metrics() {
				if held, _ := s.Figures.Metric(metric.Kind, metric.Name); held == nil && s.Total != nil {
					l.t.Fatalf("epoch %d: #%d was told of an answer without %v", epoch, m, metric.Key)
				}
			}
		}
		slowest = max(slowest, seen[slices.IndexFunc(seen, func(s sighting) bool { return whole(s.Result, counted) })].at-l.Close(epoch))
	}
	return slowest
}

func every(n int, machines []int) (some []int) {
	for i := 0; i < len(machines); i += n {
		some = append(some, machines[i])
	}
	return some
}

func TestSeriesShardsFollowTheDataAndOnlyReadersGetFigures(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 20, 12, 8)
	l.plain = true
	l.after(2, 3*time.Second)
	l.watch([]int{1}, "requests")
	l.plain = false
	l.after(5, 3*time.Second)
	l.wantRead(5, []int{25}, l.all, "hits3")
	l.plain = true
	l.after(9, 3*time.Second)
	var shards []int
	for epoch := int64(2); epoch <= 9; epoch++ {
		shards = append(shards, len(l.makers[epoch]))
	}
	if several := shards[2]; several < 4 || !slices.Equal(shards, []int{0, 1, several, several, several, 1, 0, 0}) {
		t.Errorf("epochs 2 to 9 had %v series shards", shards)
	}
	if wait := l.wantSeen(4, []int{1}, l.all); wait > time.Second {
		t.Errorf("the headline's watcher waited %v", wait)
	}
	// Three replicas fetch each layer for history. Headers, doubling and retries make a copy cost about twice its size.
	const replicas, mostPerCopy = 3, 2.5
	if sent := l.Record().Traffic[5].Kinds["layer"]; float64(sent) > replicas*mostPerCopy*float64(l.made[4]) {
		t.Errorf("%d bytes of figures were sent while nobody read any, and the roots made %d", sent, l.made[4])
	}
}

func TestEveryNodeReadsEverything(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 40, 15, 5)
	l.after(2, 0)
	l.watch(l.all)
	if wait := l.wantSeen(struck, l.all, l.all); wait > 3*time.Second {
		t.Errorf("the last watcher waited %v", wait)
	}
}

func TestAReadOfTheLatestDoesNotWaitForTheNewestSeriesShards(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, scenario.Options{}, 10, 10)
	l.after(struck, 290*ms)
	var got node.Result
	l.With(3, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Metrics: []string{"ms", "requests"}}, func(r node.Result, _ error) { got = r })
	})
	if l.after(struck, 790*ms); !whole(got, l.all) {
		t.Errorf("after 0.5 s the read has %s", describe(got))
	}
}

func TestSeriesAreReadThoughTheirRootsDied(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"at once": 1500 * ms, "later": 4 * time.Second}, func(t *testing.T, at time.Duration) {
		l := startLabelled(t, lossy, 60, 50, 40, 30)
		l.after(struck, at)
		roots := l.rootsOf(struck, engine.MaxSeriesShards)
		for _, m := range roots {
			l.Kill(m)
		}
		// Either the dead nodes' readings are still held, or the series shard is counted afresh without them.
		alive := without(l.all, roots...)
		for i, r := range l.read(struck, every(20, alive)) {
			if r.Total == nil {
				t.Fatalf("reader %d: %s", i, r.Reason)
			}
			for m, holder := range r.Figures.Metrics() {
				if holder.Counted < len(alive) || m.Nodes != holder.Counted {
					t.Errorf("%v is over %d of %d nodes, and %d are alive", m.Key, m.Nodes, holder.Counted, len(alive))
				}
			}
		}
	})
}

func TestReadersGetTheirSeriesThoughOtherReadersDie(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"0.6 s": 600 * ms, "0.8 s": 800 * ms, "1 s": time.Second}, func(t *testing.T, at time.Duration) {
		l := startLabelled(t, lossy, 30, 30, 30)
		l.after(2, 0)
		l.watch(l.all)
		l.after(struck, at)
		dead := without(every(5, l.all), l.rootsOf(struck, engine.MaxSeriesShards)...)
		for _, m := range dead {
			l.Kill(m)
		}
		l.wantSeen(struck, without(l.all, dead...), l.all)
	})
}

func TestEachSideOfAPartitionReadsItsOwnSeries(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := startLabelled(t, lossy, 30, 20, 10)
	l.after(2, 5*time.Second)
	major, minor := span(0, 50), span(50, 60)
	l.watch([]int{7, 55})
	heal := l.Cut(scenario.Regions(2))
	l.after(struck, 7*time.Second)
	l.wantRead(struck, every(7, major), major, "hits1", "ms")
	l.wantRead(struck, minor, minor)
	l.wantSeen(struck, []int{7}, major)
	l.wantSeen(struck, []int{55}, minor)
	l.after(struck+2, -4500*ms)
	heal()
	l.wantSeen(struck+3, []int{7, 55}, l.all)
}

func TestASideThatIsCutOffFromTheRootsAfterTheTotalStillReads(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	l := startLabelled(t, lossy, 40, 40, 40, 40, 6)
	l.after(struck, 2*time.Second)
	minor := without(span(160, 166), l.rootsOf(struck, engine.MaxSeriesShards)...)
	l.Cut(scenario.Nodes(minor...))
	var got []node.Result
	for _, m := range minor {
		l.With(m, func(n *node.Node, now clock.Time) {
			n.Read(now, node.Ask{}, func(r node.Result, _ error) { got = append(got, r) })
		})
	}
	l.after(struck, 11*time.Second)
	// Nothing is better than a part. The side's own figures are better than nothing, and the next epoch must have them.
	for _, r := range got {
		for m, holder := range r.Figures.Metrics() {
			if m.Nodes != holder.Counted || holder.Counted != len(minor) && holder.Counted != len(l.all) {
				t.Errorf("%v is over %d of %d nodes", m.Key, m.Nodes, holder.Counted)
			}
		}
	}
	if len(got) != len(minor) {
		t.Errorf("%d of %d reads have ended", len(got), len(minor))
	}
	l.after(struck+1, 7*time.Second)
	l.wantRead(struck+1, minor, minor)
}

func TestSeriesCrossAChainOfRegions(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 8, 8, 8, 8, 8)
	l.after(2, 3*time.Second)
	for _, fault := range scenario.Chain(scenario.Span{}, 0, scenario.Regions(0), scenario.Regions(1), scenario.Regions(2), scenario.Regions(3), scenario.Regions(4)) {
		l.Impair(fault)
	}
	l.watch(every(8, l.all))
	l.wantSeen(struck, every(8, l.all), l.all)
}

func TestALatecomersSeriesAreCounted(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 30, 20, 10)
	l.after(2, 0)
	l.watch([]int{0, 31, 59})
	l.after(struck, -100*ms)
	l.Pause(31)
	l.Pause(12)
	l.after(struck, 2*time.Second)
	l.Resume(31)
	l.after(struck, 4*time.Second)
	l.Resume(12)
	l.wantSeen(struck, []int{0, 31, 59}, l.all)
	l.wantRead(struck, []int{5, 40}, l.all, "ms")
}

func TestAStoppedNodesSeriesAreHandedOver(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 20, 10)
	l.after(2, 0)
	l.watch([]int{0, 29})
	l.after(struck, -3*time.Second)
	l.Stop(4)
	l.Stop(22)
	l.wantSeen(struck, []int{0, 29}, l.all)
}

func TestARestartedNodeReadsSeriesWithoutBeingCountedTwice(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, lossy, 20, 10)
	l.after(struck, -7*time.Second)
	l.restart(4, scenario.EmptyDisk)
	l.after(struck, 5*time.Second)
	l.wantRead(struck, []int{4, 5, 25}, without(l.all, 4))
}
