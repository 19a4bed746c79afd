package render

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

var oneRequest = &summary.Batch{Counters: map[string]uint64{"requests": 1}}

// fleetIn returns an epoch by region, of a fleet that also expects some nodes in no region that it lists.
func fleetIn(t *testing.T, unlisted int, rows ...total.Region) (r reading) {
	counted, expected := 0, unlisted
	for _, row := range rows {
		counted, expected = counted+row.Counted, expected+row.Expected
	}
	r = readingOf(fleetOf(t, 1, counted, oneRequest))
	r.Status, r.Expected = node.Converged, expected
	for _, row := range rows {
		region := node.RegionFigures{Region: row}
		if row.Counted > 0 {
			region.Figures.Summaries = []*summary.Summary{fleetOf(t, 1, row.Counted, oneRequest)}
		}
		r.Regions = append(r.Regions, region)
	}
	return r
}

func TestRegionsAreJudgedByWhatWasAskedForAndExpected(t *testing.T) {
	fra, sin := total.Region{Name: "fra", Counted: 20, Expected: 20}, total.Region{Name: "sin", Counted: 1, Expected: 1}
	whole, sydDown, oneUnlisted := fleetIn(t, 0, fra, sin), fleetIn(t, 0, fra, sin, total.Region{Name: "syd", Expected: 1}), fleetIn(t, 1, fra, sin)
	for _, c := range []struct {
		in           reading
		raw, refusal string
	}{
		{whole, `by=region`, ""},
		{whole, `match=region=~"s.*"`, ""},
		{whole, `match=region=~"sin|syd"`, `no node in "syd"`},
		{whole, `match=region=~"(sin|syd)"&by=region`, `no node in "syd"`},
		{whole, `match=region=~"sin|syd",region!="syd"`, ""},
		{whole, `match=region=~"sin|syd"&min_coverage=0`, ""},
		{sydDown, ``, ""},
		{sydDown, `by=region`, `in the region "syd"`},
		{sydDown, `by=region&match=region!="syd"`, ""},
		{sydDown, `match=region=~"sin|syd"`, "covers 1 of the 2"},
		{oneUnlisted, ``, ""},
		{oneUnlisted, `match=region="sin"`, ""},
		{oneUnlisted, `match=region=~"s.*"`, "covers 1 of the 2"},
		{oneUnlisted, `match=region=~"sin|syd"&min_coverage=0`, "covers 1 of the 2"},
		{oneUnlisted, `by=region`, "in none that is listed"},
	} {
		q, err := query.Parse("safe=true&metric=requests&"+c.raw, "safe", "min_coverage")
		testtool.Must(t, err)
		a, _, err := build(t.Context(), c.in, q)
		testtool.Must(t, err)
		for _, reason := range []string{a.Reason, Judge(c.in.Result, q).Refusal} {
			if (reason == "") != (c.refusal == "") || !strings.Contains(reason, c.refusal) {
				t.Errorf("%s of %d nodes is refused with %q, want %q", c.raw, c.in.Expected, reason, c.refusal)
			}
		}
	}
}

// scaledIn is a window in which sin went from most nodes to 3, and fra had 40. The fleet's lowest epoch lacked some writers.
func scaledIn(t *testing.T, most, lacking int) reading {
	r := fleetIn(t, 0, total.Region{Name: "fra", Counted: 40, Expected: 40}, total.Region{Name: "sin", Counted: 3, Expected: 3})
	r.Regions[1].MostExpected = most
	r.Window = &node.Window{Epochs: 60, Counted: 43, Expected: 43, MostExpected: 40 + most, Lowest: map[summary.Key]summary.Coverage{
		{Kind: summary.Counter, Name: "requests"}: {Whole: 40 + most - lacking, Expected: 40 + most},
	}}
	return r
}

func wantSafeIn(t *testing.T, r reading, refusal string) {
	t.Helper()
	for _, raw := range []string{`by=region`, `match=region="sin"`, `match=region="sin"&by=region`} {
		q, err := query.Parse("safe=true&metric=requests&"+raw, "safe")
		testtool.Must(t, err)
		a, _, err := build(t.Context(), r, q)
		testtool.Must(t, err)
		for _, reason := range []string{a.Reason, Judge(r.Result, q).Refusal} {
			if (reason == "") != (refusal == "") || !strings.Contains(reason, refusal) {
				t.Errorf("%s is refused with %q, want %q", raw, reason, refusal)
			}
		}
		for _, region := range a.Regions {
			if got := region.Counters["requests"].Coverage; got != 1 {
				t.Errorf("%s gives %s a coverage of %v", raw, region.Name, got)
			}
		}
	}
}

func TestARegionThatChangedSizeLacksNoMoreThanTheFleetDid(t *testing.T) {
	wantSafeIn(t, scaledIn(t, 6, 0), "")
	wantSafeIn(t, scaledIn(t, 6, 2), "3 of 5")
	wantSafeIn(t, scaledIn(t, 4, 2), "3 of 4")
}

func TestARegionThatChangedSizeIsNotBlamedForAnothersGap(t *testing.T) {
	for whole, refusal := range map[int]string{6: "", 5: "5 of 6"} {
		r := scaledIn(t, 6, 1)
		r.Regions[0].Figures.Summaries = []*summary.Summary{fleetOf(t, 1, 39, oneRequest)}
		r.Regions[1].Lowest = map[summary.Key]summary.Coverage{{Kind: summary.Counter, Name: "requests"}: {Whole: whole, Expected: 6}}
		q, err := query.Parse(`safe=true&metric=requests&by=region`, "safe")
		testtool.Must(t, err)
		if why := Judge(r.Result, q).Refusal; (why == "") != (refusal == "") || !strings.Contains(why, refusal) {
			t.Errorf("it is refused with %q, want %q", why, refusal)
		}
	}
}

func TestAWindowsMissingEpochsCountAgainstItsLeastCoverage(t *testing.T) {
	for missing, want := range map[int]api.AnswerStatus{0: api.Converged, 6: api.Partial, 7: api.NotConverged} {
		r := fleetIn(t, 0, total.Region{Name: "fra", Counted: 3, Expected: 3})
		r.Window = &node.Window{Epochs: 60, MissingEpochs: missing, Counted: 3, Expected: 3}
		if a, _, err := build(t.Context(), r, query.Query{MinCoverage: 0.9}); err != nil || a.Status != want {
			t.Errorf("with %d of 60 epochs missing the answer is %s: %s (%v)", missing, a.Status, a.Reason, err)
		}
	}
}

func TestASafeReadIsRefusedASumThatFoldingMayHaveCutShort(t *testing.T) {
	batches := []*summary.Batch{on(t, summary.Batch{Counters: map[string]uint64{"requests": 1_000_000}}, "tenant", "large")}
	for i := range 300_000 {
		batches = append(batches, on(t, *oneRequest, "tenant", fmt.Sprint("small-", i)))
	}
	r := readingOf(fleetOf(t, 1, 1, batches...))
	r.Status, r.Expected = node.Converged, 1
	for raw, want := range map[string]api.AnswerStatus{
		`match=tenant=~"small.*"`: api.NotConverged, `match=tenant="large"`: api.Converged, `by=tenant&top=1`: api.Converged,
		`match=tenant=~"small.*"&min_coverage=0`: api.Converged,
	} {
		q, err := query.Parse("safe=true&"+raw, "safe", "min_coverage")
		testtool.Must(t, err)
		if a, _, err := build(t.Context(), r, q); err != nil || a.Status != want {
			t.Errorf("%s is %s (%s, %v), with the sum %v", raw, a.Status, a.Reason, err, a.Counters["requests"].Sum)
		}
	}
}

// steadyPast is a lone node that has had one request in every epoch up to a time. Its windows are final.
type steadyPast struct {
	*agent.Agent
	t   *testing.T
	now time.Duration
}

func (s steadyPast) Latest() agent.Answer { return s.Answer(int64(s.now/time.Second) - 1) }

func (steadyPast) Answer(epoch int64) agent.Answer {
	return agent.Answer{Length: time.Second, Answer: node.Answer{Epoch: epoch, Status: node.Converged, Final: true, Expected: 1, Total: &total.Total{Counted: 1}}}
}

func (s steadyPast) Read(_ context.Context, ask agent.Ask) (r agent.Result, _ error) {
	window := func(from, to time.Duration) (r agent.Result) {
		epochs := int((to - from) / time.Second)
		r.Answer, r.Window = s.Answer(int64(to/time.Second)-1), &node.Window{FirstEpoch: int64(from / time.Second), Epochs: epochs, Counted: 1, Expected: 1}
		r.Figures.Summaries = []*summary.Summary{fleetOf(s.t, 1, 1, &summary.Batch{Counters: map[string]uint64{"requests": uint64(epochs)}})}
		return r
	}
	if ask.Step == 0 {
		return window(ask.End-ask.Window, ask.End), nil
	}
	for from := ask.End - ask.Window; from < ask.End; from += ask.Step {
		r.Steps = append(r.Steps, window(from, from+ask.Step))
	}
	return r, nil
}

func answerIn(t *testing.T, page Page) (a api.Answer) {
	var text strings.Builder
	_, err := page.WriteTo(&text)
	testtool.Must(t, err)
	testtool.Must(t, json.Unmarshal([]byte(text.String()), &a))
	return a
}

func steadyUntilMarch15(t *testing.T) *View {
	return NewView(steadyPast{t: t, now: time.Duration(time.Date(2027, 3, 15, 12, 20, 30, 0, time.UTC).UnixNano())})
}

func readSteadily(t *testing.T, v *View, raw string) api.Answer {
	q, err := query.Parse(raw, "start", "end", "month", "tz")
	testtool.Must(t, err)
	page, err := v.Read(t.Context(), q)
	testtool.Must(t, err)
	defer page.Release()
	return answerIn(t, page)
}

func TestStepsAddUpToTheWindowThatTheyWereAskedFor(t *testing.T) {
	v := steadyUntilMarch15(t)
	for _, c := range []struct {
		span, step string
		cut        int
	}{{"month=this", "1d", 1}, {"month=this&tz=America/New_York", "1w", 1}, {"start=day", "1h", 1}, {"start=day", "1d", 1}, {"start=-3d", "1d", 2}, {"start=2027-03-10&end=day", "1d", 0}} {
		q, err := query.Parse(c.span+"&step="+c.step, "start", "end", "month", "tz", "step")
		testtool.Must(t, err)
		var sum int64
		cut := 0
		testtool.Must(t, v.ReadSteps(t.Context(), q, func(page Page) error {
			a := answerIn(t, page)
			if sum += a.Counters["requests"].Sum.Int64(); !a.Final && fmt.Sprint(a.Warnings) == "["+cutShort+"]" {
				cut++
			}
			return nil
		}))
		if want := readSteadily(t, v, c.span).Counters["requests"].Sum.Int64(); sum != want || cut != c.cut {
			t.Errorf("%s has %d, and its steps of %s have %d, with %d marked as cut short", c.span, want, c.step, sum, cut)
		}
	}
}

func TestAWindowSaysThatATimeAgoWasMovedToItsHour(t *testing.T) {
	v := steadyUntilMarch15(t)
	for raw, want := range map[string]string{
		"start=-1d":         "[minutes are kept for 6 hours, so start=-1d stands for 2027-03-14T12:00:00Z]",
		"window=1h&end=-1d": "[minutes are kept for 6 hours, so end=-1d stands for 2027-03-14T12:00:00Z]",
		"start=-1h":         "[]",
		"start=-24h20m":     "[]",
	} {
		if got := fmt.Sprint(readSteadily(t, v, raw).Warnings); got != want {
			t.Errorf("%s warns %s", raw, got)
		}
	}
}

func TestAWindowDoesNotSayThatItsMetricHasNoLabels(t *testing.T) {
	if got := fmt.Sprint(readSteadily(t, steadyUntilMarch15(t), "start=-1h&by=customer").Warnings); !strings.Contains(got, `"customer"; /v1/names lists`) {
		t.Errorf("the warnings are %s", got)
	}
}

// unasked fails a test if it is read.
type unasked struct{ steadyPast }

func (u unasked) Read(context.Context, agent.Ask) (agent.Result, error) {
	u.t.Error("the node was asked for a reader who has gone")
	return agent.Result{}, nil
}

func TestNoWindowIsReadForAReaderWhoHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		q, err := query.Parse("start=-3d&step=1d", "start", "step")
		testtool.Must(t, err)
		if err := NewView(unasked{steadyPast{t: t, now: 100 * 24 * time.Hour}}).ReadSteps(ctx, q, nil); !errors.Is(err, context.Canceled) {
			t.Errorf("the read ends with %v", err)
		}
		synctest.Wait()
	})
}
