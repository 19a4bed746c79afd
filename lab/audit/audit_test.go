package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/lab/audit/drive"
	"peerstat/lab/audit/judge"
	"peerstat/lab/audit/record"
)

// TestShortAudit runs the short plans on real agents and demands clean records. It then plants
// faults in copies of those records, and demands that each is found.
func TestShortAudit(t *testing.T) {
	defer beginPlaying(t)()
	binary := build(t)
	untested := slices.DeleteFunc(slices.Clone(judge.Promises), func(p judge.Promise) bool { return slices.Contains(beyondShort, p) })
	for name, plants := range map[string][]plant{"short": plants, "short-labelled": labelledPlants, "short-overload": overloadPlants, "short-stops": stopPlants} {
		report := audit(t, binary, name, plants)
		untested = slices.DeleteFunc(untested, func(p judge.Promise) bool { return report.Tested[p] > 0 })
	}
	if len(untested) > 0 {
		t.Errorf("never tested: %q", untested)
	}
}

// playing is held for reading by each test that has real agents. Judging planted faults would starve those, so it waits for them all.
var playing sync.RWMutex

// beginPlaying begins a test that plays plans, and returns what ends the play.
func beginPlaying(t *testing.T) (end func()) {
	testtool.Long(t)
	t.Parallel()
	playing.RLock()
	return playing.RUnlock
}

func awaitPlays() {
	playing.Lock()
	defer playing.Unlock()
}

func build(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "peerstat")
	if text, err := exec.Command("go", "build", "-o", binary, "peerstat/cmd/peerstat").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return binary
}

// audit demands a clean record of a plan, and that each of some faults is found in a copy of it.
func audit(t *testing.T, binary, name string, plants []plant) *judge.Report {
	plan, events := run(t, binary, name)
	report, err := judge.Check(events, nil)
	must(t, err)
	if report.Violations() > 0 {
		var late record.Micros
		for _, e := range events {
			if e.Usage != nil {
				late = max(late, e.Usage.ProxyLate)
			}
		}
		t.Errorf("%s: %d violations, on a machine that held datagrams up by at most %.3f s", name, report.Violations(), late.Seconds())
		report.PrintViolations(t.Output())
	}
	if testing.Verbose() { // Otherwise one plan's tables would push the next failure out of a log that is cut short.
		report.PrintTables(t.Output())
	}
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			t.Parallel()
			awaitPlays()
			f := &forgery{T: t, plan: plan, origin: events[0].Epoch, events: slices.Grow(slices.Clone(events), 8)} // so that pointers into it stay good
			plant.forge(f)
			forged, err := judge.Check(f.events, nil)
			must(t, err)
			switch {
			case plant.breaks == nothing && forged.Violations() > report.Violations():
				t.Errorf("want no violation, got %v", forged.Broken)
			case plant.breaks != nothing && forged.Broken[plant.breaks] <= report.Broken[plant.breaks]:
				t.Errorf("want a violation of %q, got %v", plant.breaks, forged.Broken)
			}
		})
	}
	return report
}

// run plays a plan. With go test -artifacts, the record and the agents' logs are kept.
func run(t *testing.T, binary, name string) (*record.Plan, []record.Event) {
	plan, err := record.LoadPlan("plans/" + name + ".json")
	must(t, err)
	out, host := filepath.Join(t.ArtifactDir(), name), fmt.Sprintf("127.88.%d.%d", 1+rand.IntN(254), 1+rand.IntN(254)) // apart from other runs
	must(t, drive.Run(t.Context(), drive.Config{
		Plan: plan, Binary: binary, Hosts: []string{host}, Port: 10000, DataDir: t.TempDir(), OutDir: out,
	}))
	events, err := record.Load(out)
	must(t, err)
	return plan, events
}

// beyondShort are the promises that need 10 s epochs, a machine's clock, a large fleet or time to heal.
var beyondShort = []judge.Promise{judge.Solved, judge.Latecomers, judge.LastCall, judge.WrongClocks, judge.MendedClocks, judge.NeverAbove, judge.Heals, judge.Readable}

func TestClocksAreNotSetUnasked(t *testing.T) {
	plan, err := record.LoadPlan("plans/machines-labelled.json")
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
