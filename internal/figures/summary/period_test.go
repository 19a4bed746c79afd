package summary_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
)

// addPeriods adds periods as replicas do, through their encoding.
func addPeriods(tb testing.TB, parts ...*summary.Period) *summary.Period {
	tb.Helper()
	sum, err := summary.AddPeriods(parts...)
	if err == nil {
		sum, err = summary.DecodePeriod(sum.Append(nil))
	}
	if err != nil {
		tb.Fatal(err)
	}
	return sum
}

func kept(tb testing.TB, w *summary.Window, err error) *summary.Window {
	tb.Helper()
	if err == nil {
		w, err = summary.DecodeWindow(w.Append(nil))
	}
	if err != nil {
		tb.Fatal(err)
	}
	return w
}

func settle(tb testing.TB, first, last int64, own, live *summary.Period) *summary.Window {
	tb.Helper()
	s, err := summary.Settle(first, last, own, live)
	return kept(tb, s.Window, err)
}

func join(tb testing.TB, first, last int64, parts ...*summary.Window) *summary.Window {
	tb.Helper()
	w, err := summary.JoinWindows(first, last, parts...)
	return kept(tb, w, err)
}

func metricOf(tb testing.TB, w *summary.Window, kind summary.Kind, name string) *summary.Metric {
	tb.Helper()
	for _, s := range w.Summaries(ident.Fleet) {
		if m := s.Metric(kind, name); m != nil {
			return m
		}
	}
	tb.Fatalf("the window has no %s", name)
	return nil
}

// minute returns both views of six epochs of four nodes, each of which counts 1 in every epoch in which it is in that view.
func minute(tb testing.TB, first int64, own, live func(node, epoch int) bool) (*summary.Period, *summary.Period) {
	var owns, lives []*summary.Period
	for e := range 6 {
		var leaves []*summary.Summary
		for i := range 4 {
			leaf := nodeAt(tb, i, first+int64(e), nil, count(summary.Labels{}, "requests", 1), count(labels(tb, "node", fmt.Sprint(i)), "labelled", 1))
			if own(i, e) {
				owns = append(owns, summary.Counted(leaf, four))
			}
			if live(i, e) {
				leaves = append(leaves, leaf)
			}
		}
		if leaves != nil {
			total, err := summary.Merge(first+int64(e), ident.Fleet, leaves, summary.Names{})
			if err != nil {
				tb.Fatal(err)
			}
			shards := total.Split(2)
			answer, err := summary.Largest(summary.Answered(total.Headline(summary.Names{}), four), summary.Answered(shards[0], four), summary.Answered(shards[1], four))
			if err != nil {
				tb.Fatal(err)
			}
			lives = append(lives, answer)
		}
	}
	sum := func(parts []*summary.Period) *summary.Period {
		if parts == nil {
			return nil
		}
		return addPeriods(tb, parts...)
	}
	return sum(owns), sum(lives)
}

var four = summary.Expectation{Nodes: 4}

func everywhere(int, int) bool { return true }
func nowhere(int, int) bool    { return false }

func TestAMinuteShowsTheLargerViewAndWhatIsOwed(t *testing.T) {
	for name, c := range map[string]struct {
		own, live               func(node, epoch int) bool
		sum, owed               int64
		counted, missing, whole int
	}{
		"calm":                      {everywhere, everywhere, 24, 0, 4, 0, 4},
		"not settled yet":           {nowhere, everywhere, 24, 0, 4, 0, 4},
		"healed":                    {everywhere, func(n, e int) bool { return n < 2 || e > 3 }, 24, 0, 4, 0, 4},
		"no live answer":            {everywhere, nowhere, 24, 0, 4, 0, 4},
		"cut, and no live answer":   {func(n, _ int) bool { return n < 3 }, nowhere, 18, 6, 3, 0, 3},
		"cut":                       {func(n, _ int) bool { return n < 3 }, func(n, _ int) bool { return n < 3 }, 18, 6, 3, 0, 3},
		"each lacks what the other": {func(n, e int) bool { return n > 0 || e > 1 }, func(n, e int) bool { return n > 0 || e < 5 }, 23, 1, 3, 0, 3},
		"all crashed":               {func(_, e int) bool { return e < 2 }, func(_, e int) bool { return e < 1 }, 8, 16, 4, 4, 4},
	} {
		own, live := minute(t, epoch, c.own, c.live)
		w := settle(t, epoch, epoch+5, own, live)
		for _, metric := range []string{"requests", "labelled"} {
			m := metricOf(t, w, summary.Counter, metric)
			if m.Total().Int64() != c.sum || w.NodeEpochs != c.sum || w.Owed != c.owed || w.Counted != c.counted || w.Missing != c.missing ||
				m.Whole() != c.whole || w.Lowest()[m.Key] != (summary.Coverage{Whole: c.whole, Expected: 4}) {
				t.Errorf("%s: %s is %v from %d nodes, %v, in %+v", name, metric, m.Total(), m.Whole(), w.Lowest()[m.Key], w.Census)
			}
		}
	}
}

func TestReadingsOfAnEpochThatANodeSatOutCountButTheNodeDoesNot(t *testing.T) {
	own, live := minute(t, epoch, func(n, e int) bool { return n > 0 || e > 1 }, func(n, e int) bool { return n > 0 || e > 1 })
	if w := settle(t, epoch, epoch+5, own, live); w.Owed != 2 {
		t.Fatalf("before the node reports: %+v", w.Census)
	}
	late := nodeAt(t, 0, epoch+1, nil, count(summary.Labels{}, "requests", 100), gauge(summary.Labels{}, "level", 1))
	w := settle(t, epoch, epoch+5, addPeriods(t, own, summary.SatOut(epoch, epoch+1), summary.Uncounted(late)), live)
	if m := metricOf(t, w, summary.Counter, "requests"); m.Total().Int64() != 122 || w.Owed != 0 || w.Counted != 3 || w.NodeEpochs != 22 || len(w.Lowest()) != 2 {
		t.Errorf("%v in %+v, with %v", m.Total(), w.Census, w.Lowest())
	}
}

func TestANodeThatHasStoppedCleanlyOwesNothing(t *testing.T) {
	own := summary.Counted(nodeAt(t, 0, epoch, nil), summary.Expectation{Nodes: 4, Stopped: 2})
	for _, p := range []*summary.Period{addPeriods(t, own), addPeriods(t, own, summary.SatOut(epoch, epoch))} { // One of them may be starting again.
		if w := settle(t, epoch, epoch, p, nil); w.Owed != 1 || w.Expected != 4 {
			t.Errorf("%+v", w.Census)
		}
	}
}

func TestANodePaysOnlyADebtOfItsOwn(t *testing.T) {
	debtor, other := ident.Of("r", "debtor").Range(), ident.Of("r", "other").Range()
	for _, expects := range []summary.Expectation{{Nodes: 3}, {Nodes: 3, Stopped: 1}, {Nodes: 2}, {Nodes: 1}} {
		own := summary.Counted(nodeAt(t, 0, epoch, nil), expects).Covering(ident.Ranges{{}}.Minus(debtor))
		for range 3 {
			own = addPeriods(t, own, summary.SatOut(epoch, epoch).Covering(other))
			if w := settle(t, epoch, epoch, own, nil); w.Owed != 1 {
				t.Errorf("with %+v it is %+v", expects, w.Census)
			}
		}
		if w := settle(t, epoch, epoch, addPeriods(t, own, summary.Cover(epoch, []ident.Ranges{debtor})), nil); w.Owed != 0 {
			t.Errorf("once paid, with %+v it is %+v", expects, w.Census)
		}
	}
}

func TestNodesWhoseNamesAreUnknownAreOwedByCount(t *testing.T) {
	own := summary.Counted(nodeAt(t, 0, epoch, nil), summary.Expectation{Nodes: 1}).Covering(ident.Ranges{{}})
	if w := settle(t, epoch, epoch, addPeriods(t, own), nil).Expecting(3, true); w.Owed != 2 {
		t.Errorf("%+v", w.Census)
	}
}

func TestALiveAnswerIsNeverAddedToOtherFiguresOfItsEpoch(t *testing.T) {
	own, live := minute(t, epoch, everywhere, everywhere)
	for _, other := range []*summary.Period{own, live} {
		if _, err := summary.AddPeriods(live, other); err == nil {
			t.Error("readings count twice")
		}
	}
}

func TestAnHourOfEachProcessAddsUpAndBoundsItsReporters(t *testing.T) {
	var hours []*summary.Period
	for i, minutes := range [][]int64{{0, 1, 2}, {0, 1, 2}, {0}, {1, 2}} { // The last node replaces the one before.
		var parts []*summary.Period
		for _, m := range minutes {
			batches := []*summary.Batch{count(summary.Labels{}, "all", 1)}
			if i == 0 || m == 1 {
				batches = append(batches, count(summary.Labels{}, "some", 1))
			}
			parts = append(parts, summary.Counted(nodeAt(t, i, epoch+m, nil, batches...), summary.Expectation{Nodes: 3}))
		}
		hour, err := summary.JoinPeriods(parts...)
		if err != nil {
			t.Fatal(err)
		}
		hours = append(hours, addPeriods(t, hour))
	}
	w := settle(t, epoch, epoch+2, addPeriods(t, hours...), nil)
	all, some := metricOf(t, w, summary.Counter, "all"), metricOf(t, w, summary.Counter, "some")
	if w.Counted != 3 || w.Owed != 0 || all.Total().Int64() != 9 || all.Whole() != 3 || some.Total().Int64() != 5 || some.Whole() != 1 {
		t.Errorf("%v from %d nodes and %v from %d, in %+v", all.Total(), all.Whole(), some.Total(), some.Whole(), w.Census)
	}
}

func TestAWindowIsAsGoodAsItsWorstMinute(t *testing.T) {
	whole, _ := minute(t, epoch, everywhere, nowhere)
	own, live := minute(t, epoch+12, func(n, _ int) bool { return n > 0 }, func(n, _ int) bool { return n > 0 })
	first := settle(t, epoch, epoch+5, addPeriods(t, whole, summary.Uncounted(nodeAt(t, 0, epoch, nil, count(summary.Labels{}, "rare", 1)))), nil)
	last := settle(t, epoch+12, epoch+17, own, live)
	w := join(t, epoch, epoch+17, last, first)
	want := summary.Census{First: epoch, Epochs: 18, Missing: 6, Unheard: 6, Partial: 6, Counted: 3, Expected: 4, MostExpected: 4, Feeding: 3, NodeEpochs: 42, Owed: 6}
	if want.Debts = w.Debts; w.Debts.Count() != 1 {
		t.Errorf("it waits for %+v", w.Debts)
	}
	if m := metricOf(t, w, summary.Counter, "labelled"); w.Census != want || m.Total().Int64() != 42 || m.Whole() != 3 || metricOf(t, w, summary.Counter, "rare").Whole() != 0 {
		t.Errorf("%v from %d nodes in %+v", m.Total(), m.Whole(), w.Census)
	}
	if _, err := summary.JoinWindows(epoch, epoch+17, first, w); err == nil {
		t.Error("a minute was added twice")
	}
	if _, err := summary.JoinWindows(epoch+1, epoch+17, first); err == nil {
		t.Error("a window took an epoch from outside its span")
	}
}

// The readings go up a tree of four levels, and then through hours and days.
func TestSettledQuantilesKeepTheirBounds(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var all []summary.Observation
	var level func(depth int, first int64, shift float64) *summary.Period
	level = func(depth int, first int64, shift float64) (sum *summary.Period) {
		var parts []*summary.Period
		for i := range 3 {
			if depth > 0 {
				parts = append(parts, level(depth-1, first, shift+r.Float64()*10))
				continue
			}
			values := make([]float64, 1+r.IntN(150))
			for j := range values {
				values[j] = shift + r.ExpFloat64()*20
				all = append(all, summary.Observation{Value: values[j], Weight: 1})
			}
			leaf := nodeAt(t, 0, first+int64(i), nil, &summary.Batch{Distributions: map[string][]float64{"ms": values}})
			parts = []*summary.Period{addPeriods(t, append(parts, summary.Counted(leaf, four))...)}
		}
		return addPeriods(t, parts...)
	}
	var over func(depth int, first, epochs int64) *summary.Window
	over = func(depth int, first, epochs int64) *summary.Window {
		if depth == 0 {
			return settle(t, first, first+2, level(4, first, r.Float64()*30), nil)
		}
		return join(t, first, first+epochs-1, over(depth-1, first, epochs/2), over(depth-1, first+epochs/2, epochs/2)).Compact()
	}
	p50, p99 := checkQuantiles(t, metricOf(t, over(3, epoch, 24), summary.Distribution, "ms"), all)
	t.Logf("stated errors: %.3f%% at p50 and %.3f%% at p99", 100*p50, 100*p99)
	if p50 > 0.01 || p99 > 0.002 {
		t.Fail()
	}
}

func TestAProcessesMinuteIsSmall(t *testing.T) {
	var parts []*summary.Period
	for e := range int64(6) {
		parts = append(parts, summary.Counted(nodeAt(t, 0, epoch+e, nil, mainJob(12.5+float64(e), 1000)), four))
	}
	if size := len(addPeriods(t, parts...).Append(nil)); size > 130 {
		t.Errorf("%d bytes", size)
	}
}

func FuzzDecodePeriod(f *testing.F) {
	own, live := minute(f, epoch, func(n, e int) bool { return n+e != 3 }, everywhere)
	f.Add(own.Append(nil))
	f.Add(live.Append(nil))
	f.Add(settle(f, epoch, epoch+5, own, live).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, err := summary.DecodePeriod(b); err == nil {
			if sum, err := summary.AddPeriods(p, p); err == nil {
				first, last := sum.Span()
				settle(t, first, last, addPeriods(t, sum), p)
			}
		}
		if w, err := summary.DecodeWindow(b); err == nil {
			if again := join(t, w.First, w.Last(), w); w.CountsNodes() && again.Counted != w.Counted || again.Owed != w.Owed {
				t.Errorf("%+v became %+v", w.Census, again.Census)
			}
		}
	})
}

func TestAWindowGivesUpOnlyEpochsThatNeitherViewCounts(t *testing.T) {
	in := func(e int64) *summary.Period { return summary.Counted(nodeAt(t, 0, epoch+e, nil, mainJob(1, 7)), four) }
	early, late := in(2), addPeriods(t, in(4), in(5))
	for _, w := range []*summary.Window{settle(t, epoch, epoch+5, early, late), settle(t, epoch, epoch+5, late, early)} {
		w, err := summary.DecodeWindow(w.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		if _, ok := w.WithoutLead(3); ok {
			t.Error("it gave up an epoch that counts a node")
		}
		rest, ok := w.WithoutLead(2)
		if whole := join(t, epoch, epoch+5, settle(t, epoch, epoch+1, addPeriods(t, in(0), in(1)), nil), rest); !ok || whole.Missing != w.Missing-2 {
			t.Errorf("%v, %+v", ok, whole.Census)
		}
	}
}
