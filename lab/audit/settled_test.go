package main

import (
	"encoding/json"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"testing"

	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// TestSettlingAudit is TestShortAudit for the plan that waits for windows to heal.
func TestSettlingAudit(t *testing.T) {
	defer beginPlaying(t)()
	report := audit(t, build(t), "short-settling", settledPlants)
	if report.Tested[judge.Heals] == 0 {
		t.Error("no window was read after the faults")
	}
}

// The plan is short-stops, with time to heal. No live answer has the epoch in which the whole fleet restarts.
func TestSettlingAuditOfStops(t *testing.T) {
	defer beginPlaying(t)()
	report := audit(t, build(t), "short-stops-settling", []plant{
		{"a stopped node's write is left out", judge.Heals, func(f *forgery) { f.changeSettled("by=region", "counters.requests.sum", f.pastDoubt(-1)) }},
	})
	if report.Tested[judge.Heals] == 0 {
		t.Error("no window was read after the stops")
	}
}

var settledPlants = []plant{
	// One node loses its disk, so the fleet's total may lack writes of any size. The third region's may not.
	{"writes count twice", judge.NeverAbove, func(f *forgery) {
		f.changeSettled("by=region", "counters.requests.sum", func(old any) any { return new(big.Int).Lsh(plus(0)(old).(*big.Int), 1) })
	}},
	{"a region has another's write", judge.NeverAbove, func(f *forgery) { f.changeSettled("by=region", "regions.2.counters.requests.sum", f.pastDoubt(1)) }},
	{"a region that was cut off has not healed", judge.Heals, func(f *forgery) { f.changeSettled("by=region", "regions.2.counters.requests.sum", f.pastDoubt(-1)) }},
	{"the last minute lacks a reading", judge.Heals, func(f *forgery) {
		f.changeSettled("step=1m", "answers", func(old any) any {
			last := old.([]any)[len(old.([]any))-1].(object)["distributions"].(object)["request_ms"].(object)
			last["count"] = plus(-1)(last["count"])
			return old
		})
	}},
	{"a minute is absent", judge.Heals, func(f *forgery) {
		f.changeSettled("step=1m", "answers", func(old any) any { return slices.Delete(old.([]any), 1, 2) })
	}},
	{"no window", judge.Readable, func(f *forgery) { f.lastSettled("by=route").Code = http.StatusServiceUnavailable }},
}

// lastSettled is the last read of the settled view whose path has some text, and whose last minute was past its deadline.
func (f *forgery) lastSettled(text string) (last *record.Event) {
	for i, e := range f.events {
		if e.Kind == record.Settled && strings.Contains(e.Query, text) && e.Sent%(60*record.Second) > f.plan.Span(1.5) {
			last = &f.events[i]
		}
	}
	return last
}

func (f *forgery) changeSettled(text, path string, change func(old any) any) {
	read := f.lastSettled(text)
	forged, err := json.Marshal(replace(f.decode(read.Text), strings.Split(path, "."), change))
	must(f.T, err)
	read.Text = string(forged)
}

// pastDoubt moves a total up or down by one more than the writes that got no reply, which may count or not. As a rule there are none.
func (f *forgery) pastDoubt(sign int64) func(any) any {
	unanswered := map[uint64]bool{}
	for _, e := range f.events {
		if e.Kind == record.Write {
			unanswered[e.Token] = true
		}
	}
	for _, e := range f.events {
		if e.Kind == record.Receipt {
			delete(unanswered, e.Token)
		}
	}
	step := big.NewInt(1)
	for token := range unanswered {
		step.Add(step, new(big.Int).SetUint64(token))
	}
	f.Logf("%d writes are in doubt", len(unanswered))
	return func(old any) any { return step.Add(plus(0)(old).(*big.Int), step.Mul(step, big.NewInt(sign))) }
}
