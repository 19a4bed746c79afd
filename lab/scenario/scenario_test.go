package scenario_test

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/lab/scenario"
)

func build(t *testing.T, o scenario.Options) *scenario.Scenario {
	t.Helper()
	s, err := scenario.New(o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLayouts(t *testing.T) {
	for layout, regions := range map[scenario.Layout]int{scenario.Uneven: 40, scenario.Equal: 40, scenario.World: 1, scenario.Many: 250} {
		for _, nodes := range []int{1, 2, 99, 100, 1000, 200_000} {
			s := build(t, scenario.Options{Nodes: nodes, Layout: layout})
			if len(s.Nodes) != nodes || nodes >= 1000 && len(s.Regions) != regions {
				t.Errorf("%s with %d nodes has %d in %d regions", layout, nodes, len(s.Nodes), len(s.Regions))
			}
		}
	}

	s := build(t, scenario.Options{Nodes: 1000})
	sizes := make([]int, len(s.Regions))
	var longest time.Duration
	for i, n := range s.Nodes {
		sizes[n.Region]++
		for j := range s.Nodes {
			longest = max(longest, s.Delay(i, j))
		}
	}
	slices.Sort(sizes)
	if largest := sizes[39]; largest < 180 || largest > 220 || sizes[0] != 1 || sizes[5] != 3 {
		t.Errorf("region sizes are %v", sizes)
	}
	if longest < 145*time.Millisecond || longest > 153*time.Millisecond {
		t.Errorf("the longest path takes %v", longest)
	}
}

func TestThousandsOfSitesAreUnevenAndNoneIsEmpty(t *testing.T) {
	s := build(t, scenario.Options{Nodes: 30_000, Sites: 10_000, Day: scenario.Real})
	sizes := map[string]int{}
	for i := range s.Nodes {
		sizes[s.RegionName(i)]++
	}
	if len(s.Nodes) != 30_000 || len(sizes) != 10_000 || sizes["iad"] < 100 || sizes["kef250"] > 2 {
		t.Errorf("%d nodes are in %d sites, of which the first has %d and the last %d", len(s.Nodes), len(sizes), sizes["iad"], sizes["kef250"])
	}
}

func TestBadDay(t *testing.T) {
	for seed := range uint64(30) {
		s := build(t, scenario.Options{Seed: seed, Nodes: 1000, Day: scenario.Bad, Epochs: 5})
		offClose := func(at time.Duration) time.Duration { return (at - at.Round(s.Epoch)).Abs() }
		if len(s.Links) != 1 {
			t.Fatalf("seed %d: five epochs have %d cuts", seed, len(s.Links))
		}
		cut, cutOff := s.Links[0], 0
		for node := range s.Nodes {
			if s.In(cut.From, node) {
				cutOff++
			}
		}
		if cutOff < 44 || cutOff > 50 || cut.During.To-cut.During.From != 20*time.Second || offClose(cut.During.From) > 300*time.Millisecond {
			t.Errorf("seed %d: %d nodes are cut off during %v", seed, cutOff, cut.During)
		}

		// From just after one close to just after the fifth next.
		day := scenario.Span{From: s.Calendar().Open(s.Warmup) + 500*time.Millisecond, To: s.Calendar().Close(s.Last()) + 500*time.Millisecond}
		kills, near := 0, 0
		down := map[int]bool{}
		for _, e := range s.Events {
			if down[e.Node] == (e.Action == scenario.Kill) {
				t.Fatalf("seed %d: %+v does not apply", seed, e)
			}
			down[e.Node] = e.Action == scenario.Kill
			if e.Action == scenario.Kill && day.Has(e.At) {
				kills++
				if offClose(e.At) <= 500*time.Millisecond {
					near++
				}
			}
		}
		if kills != 100 || near != 50 {
			t.Errorf("seed %d: %d kills, %d of them near a close", seed, kills, near)
		}
	}
	if s := build(t, scenario.Options{Nodes: 1000, Day: scenario.Bad, Epochs: 80}); len(s.Links) != 10 {
		t.Errorf("80 epochs have %d cuts", len(s.Links))
	}
}

func TestFate(t *testing.T) {
	const sent = 50_000
	always := scenario.Span{To: time.Hour}
	one, rest := scenario.Nodes(0), scenario.Nodes(0).Others()
	for name, c := range map[string]struct {
		fault     scenario.LinkFault
		out, back float64 // copies that arrive, per datagram
		slower    time.Duration
	}{
		"none":       {scenario.LinkFault{}, 0.9, 0.9, 0},
		"cut":        {scenario.Cut(one, always), 0, 0, 0},
		"cut, later": {scenario.Cut(one, scenario.Span{From: time.Hour, To: 2 * time.Hour}), 0.9, 0.9, 0},
		"one way":    {scenario.LinkFault{During: always, From: one, To: rest, OneWay: true, Loss: 1}, 0, 0.9, 0},
		"elsewhere":  {scenario.LinkFault{During: always, From: one, To: scenario.Nodes(5), Loss: 1}, 0.9, 0.9, 0},
		"bursts":     {scenario.LinkFault{During: always, From: one, To: rest, Loss: 0.5, Burst: 5 * time.Millisecond}, 0.45, 0.45, 0},
		"duplicates": {scenario.LinkFault{During: always, From: one, To: rest, Duplicate: 0.5}, 1.35, 1.35, 0},
		"slow":       {scenario.LinkFault{During: always, From: one, To: rest, Delay: time.Second}, 0.9, 0.9, time.Second},
	} {
		s := build(t, scenario.Options{Nodes: 100, Day: scenario.Lossy})
		s.Links = []scenario.LinkFault{c.fault}
		for from, want := range map[int]float64{0: c.out, 99: c.back} {
			var delays []time.Duration
			for i := range sent {
				delays = s.Fate(delays, from, 99-from, time.Duration(i)*time.Millisecond, uint64(i))
			}
			if got := float64(len(delays)) / sent; math.Abs(got-want) > 0.02 {
				t.Errorf("%s, from %d: %.3f copies arrive, not %.2f", name, from, got, want)
			}
			if least := s.Delay(0, 99) + c.slower; len(delays) > 0 && (slices.Min(delays) < least || slices.Max(delays) > least+5*time.Millisecond) {
				t.Errorf("%s: delays span %v to %v around %v", name, slices.Min(delays), slices.Max(delays), least)
			}
		}
	}
}

func TestRandomSchedulesAreRepeatableAndCoverEveryFault(t *testing.T) {
	var all strings.Builder
	smallest, largest := math.MaxInt, 0
	for seed := range uint64(2000) {
		s := scenario.Random(seed)
		if !reflect.DeepEqual(s, scenario.Random(seed)) {
			t.Fatalf("seed %d gives two schedules", seed)
		}
		nodes := len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n scenario.Node) bool { return n.Spare }))
		smallest, largest = min(smallest, nodes), max(largest, nodes)
		all.WriteString(s.String())
	}
	if smallest != 2 || largest < 290 || largest > 300 {
		t.Errorf("fleets have %d to %d nodes", smallest, largest)
	}
	for _, fault := range []string{
		"kill", "same disk", "old disk", "empty disk", "stop", "leave", "pause", "step clock",
		"<->", " -> ", "cut", "in bursts", "slower", "duplicated", "replayed",
	} {
		if !strings.Contains(all.String(), fault) {
			t.Errorf("no schedule has %q", fault)
		}
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	ten := 10.0
	for word, o := range map[string]scenario.Options{
		"nodes":  {},
		"day":    {Nodes: 1, Day: "good"},
		"layout": {Nodes: 1, Layout: "ring"},
		"loss":   {Nodes: 1, Loss: &ten},
		"epoch":  {Nodes: 1, Epoch: time.Millisecond},
		"gauges": {Nodes: 1, Gauges: -1},
	} {
		if _, err := scenario.New(o); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("bad %s gives %v", word, err)
		}
	}
}

func TestRealDay(t *testing.T) {
	s := build(t, scenario.Options{Seed: 1, Nodes: 10_000, Day: scenario.Real, Epochs: 8})
	closes, pausedAt, pauses := s.Calendar().Close(s.Warmup), map[int]time.Duration{}, 0
	for _, e := range s.Events {
		switch {
		case e.Action == scenario.Pause:
			pausedAt[e.Node] = e.At
		case e.Action == scenario.Resume && (pausedAt[e.Node]-closes).Abs() < time.Second:
			if lasts := e.At - pausedAt[e.Node]; pausedAt[e.Node] > closes-50*time.Millisecond || lasts < 300*time.Millisecond || lasts > 3*time.Second {
				t.Errorf("#%d is paused from %v until %v", e.Node, pausedAt[e.Node], e.At)
			}
			pauses++
		}
	}
	var skew time.Duration
	for _, n := range s.Nodes {
		skew = max(skew, n.Skew.Abs())
	}
	slow := s.Links[len(s.Links)-1]
	if pauses != 10 || len(slow.From.Nodes) != 10 || slow.Delay != 600*time.Millisecond || skew.Round(time.Millisecond) != 50*time.Millisecond || s.Bandwidth != 100e6 {
		t.Errorf("%d pauses, slow links %+v, clocks %v off, %v bit/s", pauses, slow, skew, s.Bandwidth)
	}
}

func TestLabelledDay(t *testing.T) {
	s := build(t, scenario.Options{Seed: 1, Nodes: 1000, Day: scenario.Labelled})
	c, distinct, size := s.Labelled, map[string]bool{}, 0
	for _, series := range c.Series {
		text := c.Metrics[series.Metric].Name
		for _, label := range c.Labels {
			if value := series.Labels[label]; value != "" {
				text += " " + label + "=" + value
			}
		}
		distinct[text], size = true, size+len(text)
	}
	if mean := size / len(c.Series); len(distinct) != 10_500 || len(c.Metrics) != 20 || len(c.Readers) != 40 || mean < 50 || mean > 70 {
		t.Errorf("%d series of %d bytes in %d metrics, and %d readers", len(distinct), mean, len(c.Metrics), len(c.Readers))
	}
	counters, distributions, observations := 0, 0, 0
	for node := range 100 {
		for _, sample := range s.Samples(node, 3) {
			observations += len(sample.Observations)
			if sample.Amount > 0 {
				counters++
			} else {
				distributions++
			}
		}
	}
	if counters != 20_000 || distributions != 2000 || observations < 190_000 || observations > 210_000 {
		t.Errorf("100 nodes write %d counters, and %d observations of %d distributions", counters, observations, distributions)
	}
}

func TestALineCarriesItsBandwidthAndDropsTheRest(t *testing.T) {
	var line scenario.Line
	var last scenario.Span
	carried := 0
	for range 1000 {
		if span, ok := line.Enter(0, 1000, 2e6); ok {
			last, carried = span, carried+1
		}
	}
	if carried != 250 || last.To != time.Second {
		t.Errorf("%d datagrams are carried, the last during %v", carried, last)
	}
	if span, ok := line.Enter(time.Minute, 1000, 2e6); !ok || span.From != time.Minute {
		t.Errorf("an idle line carries a datagram during %v", span)
	}
}

// lost returns which of 20,000 datagrams are lost. Four go from machine 0 to machine 1 in each instant, after those of before.
func lost(s *scenario.Scenario, before func(draws *scenario.Draws, at time.Duration)) (lost []bool) {
	var draws scenario.Draws
	for i := range 20_000 {
		at := time.Duration(i/4) * 40 * time.Millisecond
		if i%4 == 0 {
			before(&draws, at)
		}
		lost = append(lost, len(s.Fate(nil, 0, 1, at, draws.Next(1, at))) == 0)
	}
	return lost
}

func TestMoreDatagramsChangeNoLossOnOtherLinksOrAtOtherTimes(t *testing.T) {
	s := build(t, scenario.Options{Nodes: 3, Day: scenario.Lossy})
	alone := lost(s, func(*scenario.Draws, time.Duration) {})
	among := lost(s, func(draws *scenario.Draws, at time.Duration) {
		if at > 0 {
			draws.Next(1, at-20*time.Millisecond)
		}
		draws.Next(2, at)
	})
	if !slices.Equal(alone, among) {
		t.Error("other datagrams were lost")
	}
}

func TestLossesAreIndependentWithinAnInstantAndFromLuckToLuck(t *testing.T) {
	s := build(t, scenario.Options{Nodes: 3, Day: scenario.Lossy})
	first := lost(s, func(*scenario.Draws, time.Duration) {})
	s.Luck++
	others := map[string][]bool{"the next datagram": first[1:], "that of the next instant": first[4:], "itself with other luck": lost(s, func(*scenario.Draws, time.Duration) {})}
	for name, other := range others {
		both := 0
		for i := range other {
			if first[i] && other[i] {
				both++
			}
		}
		if both < 150 || both > 250 {
			t.Errorf("a datagram is lost with %s %d times, and not about 200", name, both)
		}
	}
}
