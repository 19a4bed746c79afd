package past_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/settle"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

const (
	routes   = 12
	counters = 6
)

// fleet is a simulated fleet that the test feeds. Each machine adds its amount to every series, and observes that too.
type fleet struct {
	*sim.World
	// spoilt is an epoch whose series shards only their replicas get to keep.
	spoilt int64
	// loses, if it is set, chooses further rows whose figures are lost.
	loses func(settle.Key) bool
	// drops, if it is set, chooses rows that are not stored.
	drops func(settle.Key) bool
	// bloats, if it is set, chooses rows that are read back as 2 MB of nothing.
	bloats func(settle.Key) bool
	t      testing.TB
	s      *scenario.Scenario
	all    []int
	// routesIn says how many routes an epoch has. With none, the same metrics are written without labels.
	routesIn func(epoch int64) int
	// wrote lists the machines whose writes were confirmed, by epoch.
	wrote map[int64][]int
	fed   int64
}

func amount(machine int, epoch int64) uint64 { return uint64(machine+1)*1000 + uint64(epoch*epoch) }

func newFleet(t testing.TB, o scenario.Options, shardBytes int) *fleet {
	t.Helper()
	o.Epochs = 1000
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return fleetOf(t, s, shardBytes)
}

func fleetOf(t testing.TB, s *scenario.Scenario, shardBytes int) *fleet {
	f := &fleet{t: t, s: s, wrote: map[int64][]int{}, routesIn: func(int64) int { return routes }}
	f.World = sim.New(s, sim.Options{Engine: rollcall.New, Cores: 1, Unfed: true, NoContacts: true,
		Configure: func(_ int, cfg *node.Config) {
			cfg.SeriesShardBytes, cfg.Rows = shardBytes, spoilingStore{cmp.Or[settle.Store](cfg.Rows, new(settle.Memory)), f}
		}})
	for m := range s.Nodes {
		f.all = append(f.all, m)
	}
	return f
}

// after runs until some time after an epoch's close, and writes in the middle of each epoch on the way.
func (f *fleet) after(epoch int64, d time.Duration) { f.runTo(f.s.Calendar().Close(epoch) + d) }

func (f *fleet) runTo(at time.Duration) {
	until := func(at time.Duration) {
		if err := f.RunUntil(max(at, f.Now())); err != nil {
			f.t.Fatal(err)
		}
	}
	for f.s.Calendar().Open(f.fed+1)+f.s.Epoch/2 <= at {
		f.fed++
		until(f.s.Calendar().Open(f.fed) + f.s.Epoch/2)
		for _, m := range f.all {
			if f.awake(m) {
				f.write(m, f.fed)
			}
		}
	}
	until(at)
}

// awake reports whether a machine has a process that is not paused.
func (f *fleet) awake(machine int) bool {
	paused := false
	for _, e := range f.s.Events {
		if e.Node == machine && e.At <= f.Now() && (e.Action == scenario.Pause || e.Action == scenario.Resume || e.Action == scenario.Kill) {
			paused = e.Action == scenario.Pause
		}
	}
	return f.Running(machine) && !paused
}

func (f *fleet) write(machine int, epoch int64) {
	n := amount(machine, epoch)
	batches := []*summary.Batch{{Counters: map[string]uint64{"requests": n}}}
	for route := range max(f.routesIn(epoch), 1) {
		b := &summary.Batch{Counters: map[string]uint64{}, Distributions: map[string][]float64{"ms": {float64(n)}}}
		if f.routesIn(epoch) > 0 {
			b.Labels, _ = summary.NewLabels(map[string]string{"route": fmt.Sprint("/route/", route*7919)})
		}
		for i := range counters {
			b.Counters[fmt.Sprint("hits", i)] = n
		}
		batches = append(batches, b)
	}
	f.With(machine, func(n *node.Node, now clock.Time) {
		if receipt, err := n.Record(now, nil, batches...); err == nil && receipt.Counted {
			f.wrote[epoch] = append(f.wrote[epoch], machine)
		}
	})
}

// read returns what a machine reads of a window that ends with an epoch, or of that epoch if it has no length. An ask with an End needs no epoch.
func (f *fleet) read(machine int, epoch int64, ask node.Ask) (result node.Result, err error) {
	f.t.Helper()
	done, start := false, f.Now()
	ask.Epoch = new(f.Base() + epoch)
	f.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, ask, func(r node.Result, failure error) { result, err, done = r, failure, true })
	})
	for !done {
		if f.runTo(f.Now() + 10*time.Millisecond); f.Now() > start+30*time.Second {
			f.t.Fatal("a read did not finish")
		}
	}
	return result, err
}

// truth is the machines that each epoch of a result must count.
type truth map[int64][]int

// everyone is the truth of some epochs in which all confirmed writes are counted.
func (f *fleet) everyone(first, last int64) truth {
	want := truth{}
	for epoch := first; epoch <= last; epoch++ {
		want[epoch] = f.wrote[epoch]
	}
	return want
}

// want reads, and demands exactly the figures of the truth, in all and in each region.
func (f *fleet) want(machine int, epoch int64, ask node.Ask, want truth) node.Result {
	f.t.Helper()
	r, err := f.read(machine, epoch, ask)
	if err != nil || r.Total == nil {
		f.t.Fatalf("#%d, epoch %d, %+v: %v %s", machine, epoch, ask, err, r.Reason)
	}
	if w := r.Window; (w != nil) != (ask.Window > 0) || w != nil && (w.Epochs-w.MissingEpochs != len(want) || w.FirstEpoch+int64(w.Epochs) != r.Epoch+1) {
		f.t.Fatalf("#%d, epoch %d, %+v: the window is %+v, and should have %d epochs", machine, epoch, ask, w, len(want))
	}
	names := ask.Metrics
	if names == nil {
		names = []string{"requests", "ms", "hits0", "hits1", "hits2", "hits3", "hits4", "hits5"}
	}
	for _, name := range names {
		kind := summary.Counter
		if name == "ms" {
			kind = summary.Distribution
		}
		m, _ := r.Figures.Metric(kind, name)
		f.check(name, m, want, func(int) bool { return true })
		for _, region := range r.Regions {
			m, _ := region.Figures.Metric(kind, name)
			f.check(name, m, want, func(machine int) bool { return f.s.Regions[f.s.Nodes[machine].Region] == region.Name })
		}
	}
	if ask.ByRegion != (len(r.Regions) > 0) {
		f.t.Errorf("%d regions came", len(r.Regions))
	}
	return r
}

func (f *fleet) check(name string, m *summary.Metric, want truth, among func(machine int) bool) {
	f.t.Helper()
	var values []float64
	var sum float64
	for epoch, machines := range want {
		series := max(f.routesIn(epoch), 1)
		if name == "requests" {
			series = 1
		}
		for _, machine := range machines {
			if v := float64(amount(machine, epoch)); among(machine) {
				values, sum = append(values, slices.Repeat([]float64{v}, series)...), sum+v*float64(series)
			}
		}
	}
	if m == nil || m.Sum() != sum {
		if m != nil || sum != 0 {
			f.t.Fatalf("%s is %+v, and should add up to %v", name, m, sum)
		}
		return
	}
	if name != "ms" {
		return
	}
	slices.Sort(values)
	for _, q := range []float64{0.5, 0.99} {
		got, n := m.Quantile(q), float64(len(values))
		below, _ := slices.BinarySearch(values, got.Value)
		upTo, _ := slices.BinarySearch(values, got.Value+0.5)
		if slack := got.RankError*n + 1; got.RankError > 0.01 || float64(below) > q*n+slack || float64(upTo) < q*n-slack {
			f.t.Errorf("quantile %v is %+v, with ranks %d to %d of %d", q, got, below, upTo, len(values))
		}
	}
}

func (f *fleet) restart(machines ...int) {
	for _, m := range machines {
		f.Kill(m)
		f.Start(m, scenario.EmptyDisk)
	}
}
