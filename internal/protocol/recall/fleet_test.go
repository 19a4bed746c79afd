package recall_test

import (
	"cmp"
	"errors"
	"math/big"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/roster"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// world is a simulated fleet, on one core so that callbacks never run at once. Its epochs are numbered as in the scenario.
type world struct {
	*sim.World
	t testing.TB
	s *scenario.Scenario
}

func newWorld(t testing.TB, o scenario.Options, prepare ...func(*scenario.Scenario)) *world {
	t.Helper()
	if o.Epochs == 0 {
		o.Epochs = 1000
	}
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range prepare {
		f(s)
	}
	// These tests are of what peers keep for one another, so no node has a history on its disk.
	unsaved := func(_ int, c *node.Config) { c.History = nil }
	return &world{sim.New(s, sim.Options{Engine: rollcall.New, Cores: 1, Configure: unsaved}), t, s}
}

func (w *world) runTo(at time.Duration) {
	w.t.Helper()
	if err := w.RunUntil(max(at, w.Now())); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) run(d time.Duration) { w.runTo(w.Now() + d) }

func (w *world) open() int64 { return w.s.Calendar().At(w.Now()) }

func (w *world) afterClose(epoch int64, d time.Duration) { w.runTo(w.s.Calendar().Close(epoch) + d) }

// await runs until done is true, and returns how long that took.
func (w *world) await(what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.Now()
	for !done() {
		if w.Now()-start > 20*time.Second {
			w.t.Fatalf("%s did not finish", what)
		}
		w.run(10 * time.Millisecond)
	}
	return w.Now() - start
}

// askBreakdown starts a read of an epoch by region.
func (w *world) askBreakdown(n *node.Node, now clock.Time, epoch int64, done func(node.Result, error)) {
	n.Read(now, node.Ask{Epoch: new(w.Base() + epoch), ByRegion: true, Once: true}, func(r node.Result, err error) {
		if err == nil && r.Total == nil {
			err = errors.New(r.Reason)
		}
		done(r, err)
	})
}

// breakdowns fetches some epochs' breakdowns, 16 at a time as the HTTP API does,
// checks that each adds up, and returns the errors by epoch.
func (w *world) breakdowns(machine int, epochs ...int64) map[int64]error {
	w.t.Helper()
	failed := map[int64]error{}
	for group := range slices.Chunk(epochs, 16) {
		pending := len(group)
		got := map[int64]node.Result{}
		for _, epoch := range group {
			w.With(machine, func(n *node.Node, now clock.Time) {
				w.askBreakdown(n, now, epoch, func(b node.Result, err error) {
					if pending--; err != nil {
						failed[epoch] = err
					} else {
						got[epoch] = b
					}
				})
			})
		}
		w.await("a breakdown", func() bool { return pending == 0 })
		for epoch, b := range got {
			w.checkAddsUp(epoch, b)
		}
	}
	return failed
}

func (w *world) needBreakdowns(machine int, epochs ...int64) {
	w.t.Helper()
	for epoch, err := range w.breakdowns(machine, epochs...) {
		w.t.Errorf("node %d, epoch %d: %v", machine, epoch, err)
	}
}

func (w *world) checkAddsUp(epoch int64, b node.Result) {
	w.t.Helper()
	counted, fingerprint := 0, uint64(0)
	for _, r := range b.Regions {
		for _, s := range r.Figures.Summaries {
			counted, fingerprint = counted+s.Counted, fingerprint+s.Fingerprint
			if s.Prefix.First().Region != ident.RegionOf(r.Name) || s.Counted != r.Counted {
				w.t.Errorf("epoch %d: the part named %s is of another region", epoch, r.Name)
			}
		}
	}
	if b.Total.Epoch != w.Base()+epoch || counted != b.Total.Counted || fingerprint != b.Total.Fingerprint {
		w.t.Errorf("epoch %d: the regions count %d, and the total %d", epoch, counted, b.Total.Counted)
	}
	whole := b.Total.Summary()
	for _, name := range w.s.Counters {
		sum := new(big.Int)
		for _, r := range b.Regions {
			if m, _ := r.Figures.Metric(summary.Counter, name); m != nil {
				sum.Add(sum, m.Total())
			}
		}
		want := new(big.Int)
		if m := whole.Metric(summary.Counter, name); m != nil {
			want = m.Total()
		}
		if sum.Cmp(want) != 0 {
			w.t.Errorf("epoch %d: %s adds up to %v, and the total is %v", epoch, name, sum, want)
		}
	}
}

// history refills a node's history and returns each epoch's digest.
func (w *world) history(machine int) map[int64]uint64 {
	w.t.Helper()
	done := false
	w.With(machine, func(n *node.Node, now clock.Time) { n.Refill(now, func() { done = true }) })
	w.await("a refill", func() bool { return done })
	digests := map[int64]uint64{}
	w.With(machine, func(n *node.Node, now clock.Time) {
		for _, a := range n.History(now) {
			digests[a.Epoch-w.Base()] = a.Total.Digest
		}
	})
	return digests
}

func (w *world) missing(machine int) roster.List {
	w.t.Helper()
	var found *roster.List
	w.With(machine, func(n *node.Node, now clock.Time) { n.Missing(now, func(m roster.List) { found = &m }) })
	w.await("a query for missing nodes", func() bool { return found != nil })
	return *found
}

// members returns each region's machines.
func (w *world) members() [][]int {
	members := make([][]int, len(w.s.Regions))
	for i, n := range w.s.Nodes {
		if !n.Spare {
			members[n.Region] = append(members[n.Region], i)
		}
	}
	return members
}

// regionsBySize returns the regions that have nodes, smallest first.
func (w *world) regionsBySize() [][]int {
	members := slices.DeleteFunc(w.members(), func(m []int) bool { return len(m) == 0 })
	slices.SortStableFunc(members, func(a, b []int) int { return len(a) - len(b) })
	return members
}

// roots returns an epoch's root and deputy, and those next in line, as far as they run.
func (w *world) roots(epoch int64) []int {
	return slices.DeleteFunc(aim.CastOf(w.s, epoch).Best(20), func(m int) bool { return !w.Running(m) })
}

// replicas returns the best node of each region by an epoch's draw, best first.
func (w *world) replicas(epoch int64) []int {
	id := func(i int) ident.ID { return ident.Of(w.s.Regions[w.s.Nodes[i].Region], w.s.Nodes[i].Name) }
	members, draw := w.members(), lot.Draw{Epoch: w.Base() + epoch}
	place := func(i int) lot.Place { return draw.PlaceOf(id(i).Region, len(members[w.s.Nodes[i].Region])) }
	distance := func(i int) uint64 { return id(i).Node ^ draw.Point(id(i).Region) }
	order := func(a, b int) int { return cmp.Or(place(a).Compare(place(b)), cmp.Compare(distance(a), distance(b))) }
	var replicas []int
	for _, region := range w.regionsBySize() {
		replicas = append(replicas, slices.MinFunc(region, order))
	}
	slices.SortFunc(replicas, order)
	return replicas
}

// killAndRead kills some nodes, and has one that is far down the draw read an epoch's breakdown.
func (w *world) killAndRead(epoch int64, machines ...int) map[int64]error {
	w.t.Helper()
	for _, m := range machines {
		if w.Running(m) {
			w.Kill(m)
		}
	}
	others := w.replicas(epoch)[8:]
	return w.breakdowns(others[slices.IndexFunc(others, w.Running)], epoch)
}

// roll restarts every node, a batch at a time, each an epoch and a half after the last.
func (w *world) roll(batch int, end func(machine int), except ...int) {
	order := make([]int, len(w.s.Nodes))
	for i := range order {
		order[i] = i
	}
	order = slices.DeleteFunc(order, func(m int) bool { return slices.Contains(except, m) })
	slices.SortFunc(order, func(a, b int) int { return a*7919%10007 - b*7919%10007 })
	for machines := range slices.Chunk(order, batch) {
		for _, m := range machines {
			end(m)
		}
		w.await("a stop", func() bool { return !slices.ContainsFunc(machines, w.Running) })
		for _, m := range machines {
			w.Start(m, scenario.SameDisk)
		}
		w.run(w.s.Epoch * 3 / 2)
	}
}

func span(first, last int64) (epochs []int64) {
	for e := first; e <= last; e++ {
		epochs = append(epochs, e)
	}
	return epochs
}
