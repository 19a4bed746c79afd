package render

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/match"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

// fleetOf returns an epoch's total of so many nodes, which all write the same.
func fleetOf(t *testing.T, epoch int64, nodes int, batches ...*summary.Batch) *summary.Summary {
	var parts []*summary.Summary
	for i := range nodes {
		var readings summary.Readings
		testtool.Must(t, readings.Add(batches...))
		parts = append(parts, readings.Freeze(summary.Origin{ID: ident.Of("region", fmt.Sprint(i)), Name: fmt.Sprint(i), Epoch: epoch}))
	}
	s, err := summary.Merge(epoch, ident.Fleet, parts, summary.Names{})
	testtool.Must(t, err)
	return s
}

func readingOf(s *summary.Summary) (r reading) {
	r.Total, r.Figures.Summaries = &total.Total{Counted: s.Counted}, []*summary.Summary{s}
	return r
}

func TestAWindowCountsTheNodesOfItsLowestEpoch(t *testing.T) {
	window, err := summary.Over(
		fleetOf(t, 1, 7, &summary.Batch{Counters: map[string]uint64{"requests": 1, "errors": 1}, Gauges: map[string]float64{"load": 1}}),
		fleetOf(t, 2, 4, &summary.Batch{Counters: map[string]uint64{"requests": 1}, Gauges: map[string]float64{"load": 1}}))
	testtool.Must(t, err)
	r := readingOf(window)
	r.Window = &node.Window{Epochs: 2, Counted: 4, Expected: 8}
	a, _, err := build(t.Context(), r, query.Query{})
	testtool.Must(t, err)
	counters, err := json.Marshal(a.Counters)
	testtool.Must(t, err)
	const want = `{"errors":{"count":0,"coverage":0,"intermittent":true,"sum":7},"requests":{"count":4,"coverage":0.5,"sum":11}}`
	if load := a.Gauges["load"]; string(counters) != want || load.Nodes != 4 || load.Count != 11 {
		t.Errorf("the counters are %s, and the gauge is %+v", counters, load)
	}
}

func TestAnAnswerSaysThatASeriesShardLeftNodesOutEvenIfItHasNoMetric(t *testing.T) {
	for shards, want := range map[[2]int]int{{12, 12}: 0, {12, 11}: 11, {9, 11}: 9, {13, 12}: 13} {
		r := readingOf(fleetOf(t, 1, 12))
		r.Figures.Summaries = append(r.Figures.Summaries, fleetOf(t, 1, shards[0]), fleetOf(t, 1, shards[1]))
		if a, _, err := build(t.Context(), r, query.Query{}); err != nil || a.Counted != 12 || a.LabelledCounted != want {
			t.Errorf("series shards of %v nodes give %+v and %v", shards, a, err)
		}
	}
}

func TestAWindowSaysThatASeriesShardCountedOtherNodesThoughNoFewer(t *testing.T) {
	for shards := range 2 {
		for differ, want := range map[bool]int{false: 0, true: 12} {
			r := readingOf(fleetOf(t, 1, 12))
			r.Figures.Summaries = slices.Repeat(r.Figures.Summaries, 1+shards)
			r.Window = &node.Window{Epochs: 1, Counted: 12, Expected: 12, SeriesShardsDiffer: differ}
			if a, _, err := build(t.Context(), r, query.Query{}); err != nil || a.LabelledCounted != want {
				t.Errorf("%d series shards that differ (%v) give %+v and %v", shards, differ, a, err)
			}
		}
	}
}

func TestAReplyIsPartialIfALabelledMetricCoversUnderNineTenths(t *testing.T) {
	for shard, want := range map[int]api.AnswerStatus{10: api.Converged, 9: api.Converged, 8: api.Partial, 6: api.Partial} {
		r := readingOf(fleetOf(t, 1, 10))
		r.Status, r.Expected = node.Converged, 10
		r.Figures.Summaries = append(r.Figures.Summaries, fleetOf(t, 1, 10), fleetOf(t, 1, shard))
		if a, _, err := build(t.Context(), r, query.Query{}); err != nil || a.Status != want || a.Covered() != shard {
			t.Errorf("a series shard of %d nodes gives %+v and %v", shard, a, err)
		}
	}
}

func TestASafeReadIsRefusedWhatMayBeShort(t *testing.T) {
	requests := &summary.Batch{Counters: map[string]uint64{"requests": 1}}
	for name, c := range map[string]struct {
		params, refusal string
		change          func(*reading)
	}{
		"whole":                      {"", "", func(*reading) {}},
		"partial":                    {"", "covers 10 of the 12", func(r *reading) { r.Status, r.Expected = node.Partial, 12 }},
		"a short series shard":       {"", "covers 8 of the 10", func(r *reading) { r.Figures.Summaries = append(r.Figures.Summaries, fleetOf(t, 1, 8)) }},
		"a metric that nobody has":   {"&metric=errors", "comes whole from 0 of 10", func(*reading) {}},
		"that, with no coverage due": {"&metric=errors&min_coverage=0", "", func(*reading) {}},
		"a window":                   {"", "", func(r *reading) { r.Window = &node.Window{Epochs: 1, Counted: 10, Expected: 10} }},
		"a missing epoch":            {"", "lacks 1 of its 2", func(r *reading) { r.Window = &node.Window{Epochs: 2, MissingEpochs: 1, Counted: 10, Expected: 10} }},
		"unsettled": {"", "no replica", func(r *reading) {
			r.Window = &node.Window{Epochs: 1, Counted: 10, Expected: 10, Unsettled: "no replica"}
		}},
	} {
		r := readingOf(fleetOf(t, 1, 10, requests))
		r.Status, r.Expected = node.Converged, 10
		c.change(&r)
		q, err := query.Parse("safe=true"+c.params, "safe", "min_coverage")
		testtool.Must(t, err)
		a, _, err := build(t.Context(), r, q)
		if err != nil || (a.Status == api.Converged) != (c.refusal == "") || (a.Status == api.NotConverged) != (c.refusal != "") || !strings.Contains(a.Reason, c.refusal) {
			t.Errorf("%s: the answer is %s (%s), with the error %v", name, a.Status, a.Reason, err)
		}
	}
}

func TestACostlyPatternEndsWithItsReaderOrIsRefused(t *testing.T) {
	var batches []*summary.Batch
	for i := range 5000 {
		labels, err := summary.NewLabels(map[string]string{"route": fmt.Sprint(strings.Repeat("a", 250), i)})
		testtool.Must(t, err)
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{"requests": 1}})
	}
	r := readingOf(fleetOf(t, 1, 1, batches...))
	costly, err := match.Parse(`route=~"` + strings.Repeat("(.*a?){999}", 6) + `x"`) // minutes for all the series
	testtool.Must(t, err)
	gone, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Millisecond, cancel)
	for ctx, want := range map[context.Context]error{gone: context.Canceled, t.Context(): query.ErrTooLarge} {
		if a, _, err := build(ctx, r, query.Query{Match: costly}); !errors.Is(err, want) {
			t.Errorf("got %+v and %v, want %v", a, err, want)
		}
	}
}

func TestAWindowByRegionHoldsUpNoOtherKindOfRead(t *testing.T) {
	v := NewView(new(agent.Agent))
	release, err := v.gather(t.Context(), query.Query{ByRegion: true, Window: time.Hour}, gatherBytes)
	testtool.Must(t, err)
	defer release()
	for _, q := range []query.Query{{}, {Window: time.Hour}, {ByRegion: true}} {
		release, err := v.gather(t.Context(), q, gatherBytes)
		testtool.Must(t, err)
		release()
	}
}
