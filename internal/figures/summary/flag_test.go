package summary_test

import (
	"errors"
	"fmt"
	"testing"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool/known"
)

func wantShort(t *testing.T, s *summary.Summary, key summary.Key, sum float64) {
	t.Helper()
	m := s.Metric(key.Kind, key.Name)
	if m == nil || m.Sum() != sum || m.Incomplete != 1 || m.Whole() != 0 {
		t.Errorf("%s is %+v, want a sum of %v that is incomplete", key, m, sum)
	}
}

func TestAMissingGaugeKeepsItsReadingsAndStaysFlagged(t *testing.T) {
	depth := summary.Key{Kind: summary.Gauge, Name: "depth"}
	for _, l := range []summary.Labels{{}, labels(t, "queue", "a")} {
		wantShort(t, node(t, 0, gauge(l, "depth", 5), &summary.Batch{Missing: []summary.Key{depth}}), depth, 5)
		wantShort(t, node(t, 0, &summary.Batch{Missing: []summary.Key{depth}}, gauge(l, "depth", 5)), depth, 5)
	}
}

func TestAWriteWithTooManyNamesFlagsItsGauges(t *testing.T) {
	depth := summary.Key{Kind: summary.Gauge, Name: "depth"}
	taken, refused := gauge(labels(t, "queue", "a"), "depth", 5), gauge(labels(t, "queue", "b"), "depth", 9000)
	refused.Counters = map[string]uint64{}
	for i := range summary.Counter.NodeLimit() + 1 {
		refused.Counters[fmt.Sprint("n", i)] = 1
	}
	for _, order := range [][]*summary.Batch{{taken, refused}, {refused, taken}} {
		var r summary.Readings
		for _, b := range order {
			if err := r.Add(b); errors.Is(err, summary.ErrLimit) != (b == refused) {
				t.Fatal(err)
			}
		}
		wantShort(t, r.Freeze(summary.Origin{}), depth, 5)
	}
}

func TestARefusedNameIsFlaggedOnlyIfTheNodeHasIt(t *testing.T) {
	key := func(name string) summary.Key { return summary.Key{Kind: summary.Counter, Name: name} }
	roster := new(summary.Roster)
	nodeAt(t, 0, epoch-1, roster, count(plain, "established", 1))
	s := nodeAt(t, 0, epoch, roster, count(plain, "before", 2),
		&summary.Batch{Refused: []summary.Key{key("established"), key("before"), key("after"), key("slip")}}, count(plain, "after", 3))
	wantShort(t, s, key("established"), 0)
	wantShort(t, s, key("before"), 2)
	wantShort(t, s, key("after"), 3)
	if s.Locate(key("slip")) != summary.Unreported {
		t.Errorf("the slip shows in %+v", s)
	}
}

func TestARefusedNameThatIsNewFlagsTheNode(t *testing.T) {
	known.Bug(t, "A refused write of a new name leaves no sign in the answer", "after a write of other the node's incomplete is 0", func(t *testing.T) {
		refused := &summary.Batch{Refused: []summary.Key{{Kind: summary.Counter, Name: "rare"}}}
		for later, want := range map[string]int{"other": 1, "rare": 0} {
			if s := nodeAt(t, 0, epoch, new(summary.Roster), refused, count(plain, later, 3)); s.Incomplete != want {
				t.Errorf("after a write of %s the node's incomplete is %d, want %d", later, s.Incomplete, want)
			}
		}
	})
}

func TestAGaugeThatLacksASeriesAtAStopIsFlagged(t *testing.T) {
	a, b := labels(t, "queue", "a"), labels(t, "queue", "b")
	r := summary.Readings{Roster: new(summary.Roster)}
	nodeAt(t, 0, epoch-1, r.Roster, gauge(a, "short", 5), gauge(b, "short", 9000), gauge(a, "whole", 5))
	add(t, &r, gauge(a, "short", 5))
	add(t, &r, gauge(a, "whole", 5))
	_, rest := r.FreezeHeadline(summary.Origin{Epoch: epoch, Stopping: true}, summary.Names{})
	s := rest()
	wantShort(t, s, summary.Key{Kind: summary.Gauge, Name: "short"}, 5)
	if m := s.Metric(summary.Gauge, "whole"); m.Whole() != 1 {
		t.Errorf("a gauge with all its series is %+v", m)
	}
}

func TestAGaugesSeriesThatTwoInputsSetHasNoReading(t *testing.T) {
	depth, a, b := summary.Key{Kind: summary.Gauge, Name: "depth"}, labels(t, "queue", "a"), labels(t, "queue", "b")
	by := func(input summary.Input, l summary.Labels, v float64) *summary.Batch {
		batch := gauge(l, "depth", v)
		batch.Input = input
		return batch
	}
	first, second, other := by(summary.ByStatsD, a, 900), by(summary.ByHTTP, a, 5), by(summary.ByOTLP, b, 7)
	withdrawn := &summary.Batch{Labels: a, Incomplete: []summary.Key{depth}, Input: summary.ByStatsD}
	for _, batches := range [][]*summary.Batch{
		{first, second}, {first, second, second}, {withdrawn, second}, {first, condense(t, second)}, {condense(t, first), second},
	} {
		wantShort(t, node(t, 0, append(batches, other)...), depth, 7)
	}
	if m := node(t, 0, by(summary.ByHTTP, a, 900), second, other).Metric(depth.Kind, depth.Name); m.Sum() != 12 || m.Incomplete != 0 {
		t.Errorf("with one input for each series the gauge is %+v", m)
	}
}
