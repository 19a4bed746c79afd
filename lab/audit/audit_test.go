package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"peerstat/lab/audit/drive"
	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// TestShortAudit runs the short plan on real agents and demands a clean record. It then plants
// faults in copies of that record, and demands that each is found.
func TestShortAudit(t *testing.T) {
	binary, out := filepath.Join(t.TempDir(), "peerstat"), t.TempDir()
	if text, err := exec.Command("go", "build", "-o", binary, "peerstat/cmd/peerstat").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	plan, err := record.LoadPlan("plans/short.json")
	must(t, err)
	host := fmt.Sprintf("127.88.%d.%d", 1+rand.IntN(254), 1+rand.IntN(254)) // apart from other runs
	must(t, drive.Run(t.Context(), drive.Config{
		Plan: plan, Binary: binary, Hosts: []string{host}, Port: 10000, DataDir: t.TempDir(), OutDir: out,
	}))
	events, err := record.Load(out)
	must(t, err)
	report, err := judge.Check(events, nil)
	must(t, err)
	var text strings.Builder
	report.Print(&text)
	if t.Log("\n" + text.String()); report.Violations() > 0 {
		t.Fatalf("%d violations", report.Violations())
	}
	for _, promise := range judge.Promises {
		if report.Tested[promise] == 0 && !slices.Contains(beyondShort, promise) {
			t.Errorf("never tested: %s", promise)
		}
	}
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			t.Parallel()
			f := &forgery{T: t, plan: plan, origin: events[0].Epoch, events: slices.Clone(events)}
			plant.forge(f)
			report, err := judge.Check(f.events, nil)
			must(t, err)
			if report.Broken[plant.breaks] == 0 {
				t.Errorf("want a violation of %q, got %v", plant.breaks, report.Broken)
			}
		})
	}
}

// beyondShort are the promises that need 10 s epochs or a machine's clock.
var beyondShort = []judge.Promise{judge.Latecomers, judge.WrongClocks, judge.MendedClocks}

func TestClocksAreNotSetUnasked(t *testing.T) {
	plan, err := record.LoadPlan("plans/machines.json")
	must(t, err)
	for want, config := range map[string]drive.Config{
		"--set-clock":    {Hosts: make([]string, 40)},
		"several":        {Hosts: make([]string, 1), SetClock: true},
		"whole machines": {Hosts: make([]string, 10), SetClock: true},
	} {
		config.Plan, config.Origin, config.Keys = plan, 1, []string{"old", "new"} // a past origin leaves no step to take
		if err := drive.Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %s, got %v", want, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// What plans/short.json does, in epochs since the origin.
const (
	steady       = 2 // a node that nothing happens to
	calm         = 2 // an epoch in which everyone is counted
	settled      = 13
	restarted    = 4 // a node that restarts
	restartEpoch = 3
	cutNode      = 20
	cutEpoch     = 6
	lossEpoch    = 16
)

var plants = []struct {
	name   string
	breaks judge.Promise
	forge  func(*forgery)
}{
	{"a node counted twice", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.roll0.sum", 4<<(steady*record.SlotBits)) }},
	{"one write lost", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.roll0.sum", -1<<(steady*record.SlotBits)) }},
	{"a total off by one", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counters.requests.sum", 1) }},
	{"counted too high", judge.ExactlyOnce, func(f *forgery) { f.add(calm, "counted", 1) }},
	{"another epoch's readings", judge.ExactlyOnce, func(f *forgery) {
		f.set(calm, "counters", f.body(f.final(steady, settled))["counters"])
	}},
	{"a wrong mean", judge.Figures, func(f *forgery) { f.set(calm, "gauges.latency_ms.mean", 1) }},
	{"a wrong median", judge.Quantiles, func(f *forgery) {
		f.set(calm, "gauges.latency_ms.quantiles", json.RawMessage(`[{"q":0.5,"value":1,"low":0,"high":1e9,"rank_error":0.01}]`))
	}},
	{"too loose a bound", judge.Quantiles, func(f *forgery) {
		f.set(calm, "gauges.latency_ms.quantiles", json.RawMessage(`[{"q":0.5,"value":1,"low":0,"high":1e9,"rank_error":0.5}]`))
	}},
	{"figures though not converged", judge.NoFigures, func(f *forgery) { f.set(calm, "status", "not converged") }},
	{"a restarted node counted", judge.Restarts, func(f *forgery) { f.add(restartEpoch, "counters.roll0.sum", 1<<(restarted*record.SlotBits)) }},
	{"a wrong status", judge.Status, func(f *forgery) { f.set(calm, "status", "partial") }},
	{"a lowered expected", judge.Expected, func(f *forgery) { f.add(cutEpoch, "expected", -3) }},
	{"a reused fingerprint", judge.Fingerprints, func(f *forgery) {
		f.set(calm, "fingerprint", f.body(f.final(steady, settled))["fingerprint"])
	}},
	{"a final that differs", judge.Converges, func(f *forgery) { f.set(settled, "restarting", 1) }},
	{"a final that changes", judge.Finality, func(f *forgery) { f.set(calm, "restarting", 1) }},
	{"connected nodes left out", judge.ConvergesBeyond, func(f *forgery) {
		f.final(steady, cutEpoch).Hash = f.final(cutNode, cutEpoch).Hash
	}},
	{"a silent side", judge.Sides, func(f *forgery) { f.silence(record.Numbered, cutNode, cutEpoch) }},
	{"no answer at heavy loss", judge.HeavyLoss, func(f *forgery) { f.silence(record.Numbered, steady, lossEpoch) }},
	{"a silent stream", judge.Watch, func(f *forgery) { f.silence(record.Watched, steady, calm) }},
	{"a silent stream at heavy loss", judge.Watch, func(f *forgery) { f.silence(record.Watched, steady, lossEpoch) }},
	{"an event sent twice", judge.Watch, func(f *forgery) { f.events = append(f.events, *f.last(record.Watched, settled)) }},
	{"a late event with a young age", judge.Finality, func(f *forgery) {
		late := *f.final(steady, cutEpoch)
		late.Kind, late.Hash = record.Watched, f.final(cutNode, cutEpoch).Hash
		late.At, late.Sent, late.Age, late.Final = late.At+record.Second, 0, 1, false
		f.events = append(f.events, late)
	}},
	{"a wrong clock counted", judge.WrongClocks, func(f *forgery) { f.stepClock(steady, calm) }},
	{"a wrong clock's write said to count", judge.Receipts, func(f *forgery) { f.stepClock(steady, calm) }},
	{"a connected node's write said not to count", judge.Receipts, func(f *forgery) { f.first(record.Receipt, calm+0.1).Counted = false }},
	{"a mended clock left out", judge.MendedClocks, func(f *forgery) {
		f.stepClock(steady, cutEpoch-1)
		for i := range f.events { // everyone ends on the answer of the cut-off side
			if e := &f.events[i]; e.Kind == record.Numbered && e.Epoch == f.origin+cutEpoch {
				e.Hash = f.final(cutNode, cutEpoch).Hash
			}
		}
	}},
	{"a restarted node's own final", judge.CatchesUp, func(f *forgery) {
		f.set(restartEpoch, "restarting", 9)
		e := f.final(steady, restartEpoch)
		e.Node, e.Process = restarted, f.final(restarted, settled).Process
	}},
	{"a whole region called short", judge.Shortfalls, func(f *forgery) {
		f.set(calm, "short_regions", json.RawMessage(`[{"name":"r00","counted":8,"expected":9}]`))
	}},
	{"a newer answer passed over", judge.Fresh, func(f *forgery) {
		f.first(record.Newest, settled+2).Hash = f.final(steady, settled).Hash
	}},
	{"a lighter replacement", judge.Replacements, func(f *forgery) {
		f.add(settled, "counted", -1)
		f.final(steady, settled).Kind = record.Watched
	}},
	{"a stale newest", judge.Fresh, func(f *forgery) { f.first(record.Newest, settled).Hash = f.final(steady, calm).Hash }},
	{"a short breakdown", judge.Regions, func(f *forgery) { f.set(calm, "regions", []struct{}{}) }},
	{"a late reading", judge.RightEpoch, func(f *forgery) {
		write := f.last(record.Write, calm+0.6)
		for i := range f.events {
			if e := &f.events[i]; e.Token == write.Token && e.Kind == record.Receipt {
				e.Epoch = f.origin + settled
			}
		}
		f.add(settled, "counters.roll0.sum", 1<<(steady*record.SlotBits))
	}},
	{"a receipt for another epoch", judge.Receipts, func(f *forgery) { f.first(record.Receipt, calm).Epoch += 2 }},
	{"a slow stop", judge.Stops, func(f *forgery) { f.anywhere(record.Exit, 11).At += 4 * record.Second }},
	{"a crash", judge.Serves, func(f *forgery) { f.anywhere(record.Signal, 11).Kind = record.Up }},
	{"a wrong HTTP code", judge.Serves, func(f *forgery) { f.final(steady, calm).Code = http.StatusServiceUnavailable }},
	{"a large datagram", judge.Datagrams, func(f *forgery) { f.first(record.Sample, calm).Usage = &record.Usage{Largest: 1233} }},
	{"a key kept", judge.Rotation, func(f *forgery) { f.last(record.Sample, 99).Usage = f.first(record.Sample, calm).Usage }},
}

// forgery is a copy of a clean record, to be spoilt. It works on node steady unless it says otherwise.
type forgery struct {
	*testing.T
	plan   *record.Plan
	origin int64
	events []record.Event
}

func (f *forgery) find(match func(record.Event) bool) *record.Event {
	i := slices.IndexFunc(f.events, match)
	if i < 0 {
		f.Fatal("the record lacks the event to be forged")
	}
	return &f.events[i]
}

func (f *forgery) moment(epochs float64) record.Micros {
	return f.plan.Opens(f.origin) + f.plan.Span(epochs)
}

func (f *forgery) anywhere(kind record.Kind, after float64) *record.Event {
	return f.find(func(e record.Event) bool { return e.Kind == kind && e.At > f.moment(after) })
}

func (f *forgery) first(kind record.Kind, after float64) *record.Event {
	return f.find(func(e record.Event) bool { return e.Kind == kind && e.Node == steady && e.At > f.moment(after) })
}

func (f *forgery) last(kind record.Kind, before float64) (last *record.Event) {
	for i, e := range f.events {
		if e.Kind == kind && e.Node == steady && e.At < f.moment(before) {
			last = &f.events[i]
		}
	}
	return last
}

func (f *forgery) final(node int, epoch int64) *record.Event {
	return f.find(func(e record.Event) bool {
		return e.Kind == record.Numbered && e.Node == node && e.Epoch == f.origin+epoch && e.Final
	})
}

// object is JSON of any shape, since a forgery may change any field.
type object = map[string]any

func (f *forgery) body(sighting *record.Event) (answer object) {
	text := f.find(func(e record.Event) bool { return e.Kind == record.Body && e.Hash == sighting.Hash }).Text
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	must(f.T, decoder.Decode(&answer))
	return answer
}

// edit changes one field of the first final answer of an epoch.
func (f *forgery) edit(epoch int64, path string, change func(old any) any) {
	final := f.final(steady, epoch)
	answer, names := f.body(final), strings.Split(path, ".")
	parent, name := answer, names[len(names)-1]
	for _, step := range names[:len(names)-1] {
		parent = parent[step].(object)
	}
	parent[name] = change(parent[name])
	text, err := json.Marshal(answer)
	must(f.T, err)
	final.Hash = "forged"
	f.events = append(f.events, record.Event{Kind: record.Body, Hash: final.Hash, Text: string(text)})
}

func (f *forgery) set(epoch int64, path string, value any) {
	f.edit(epoch, path, func(any) any { return value })
}

func (f *forgery) add(epoch int64, path string, amount int64) {
	f.edit(epoch, path, func(old any) any {
		sum, _ := new(big.Int).SetString(string(old.(json.Number)), 10)
		return sum.Add(sum, big.NewInt(amount))
	})
}

// stepClock records that a node's clock was wrong for three quarters of an epoch.
func (f *forgery) stepClock(node int, at float64) {
	from := f.moment(at).Seconds()
	fault := record.Fault{Do: record.Clock, Nodes: record.Nodes{node, node}, From: from, To: f.moment(at + 0.75).Seconds(), Ahead: 4}
	f.events = append(f.events, record.Event{Kind: record.Trouble, Fault: &fault})
}

// silence removes what a node said of an epoch in one way.
func (f *forgery) silence(kind record.Kind, node int, epoch int64) {
	hash := f.final(node, epoch).Hash
	f.events = slices.DeleteFunc(f.events, func(e record.Event) bool { return e.Kind == kind && e.Node == node && e.Hash == hash })
}
