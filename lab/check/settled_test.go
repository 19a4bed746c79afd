package check_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// crashAndCut runs four nodes. One crashes late in an epoch and comes back on a disk, and another is cut off for a time.
func crashAndCut(t *testing.T, disk scenario.Disk, configure func(int, *node.Config)) *check.Record {
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 4, Epochs: 24})
	testtool.Must(t, err)
	const calm = 90 * time.Second
	s.Add(scenario.Restart(1, 49*time.Second, time.Second, disk)...)
	s.Links = append(s.Links, scenario.Cut(scenario.Nodes(2), scenario.Span{From: 65 * time.Second, To: calm}))
	s.Settlement = &scenario.Settlement{Every: 2 * time.Second, Calm: calm}
	for i := range 3 {
		s.Settlement.Audits = append(s.Settlement.Audits,
			scenario.Audit{At: calm + scenario.HealFor + time.Duration(i)*time.Second, Window: time.Hour, Ago: time.Minute, Minutes: true, ByRegion: i == 1, Steps: i == 2})
	}
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New, Configure: configure})
	testtool.Must(t, err)
	return rec
}

func breaks(rec *check.Record, rule check.Rule) bool {
	return slices.ContainsFunc(check.Run(rec).Violations, func(v check.Violation) bool { return v.Rule == rule })
}

func TestPlantedFaultsInWindowsAreFound(t *testing.T) {
	t.Parallel()
	const whole, byRegion, steps = 0, 1, 2
	for name, c := range map[string]struct {
		rule  check.Rule
		spoil func(audits []*check.Audit)
	}{
		"a write twice":           {check.NeverAbove, func(a []*check.Audit) { a[whole].Windows[0].Writes++ }},
		"a write of another":      {check.NeverAbove, func(a []*check.Audit) { a[whole].Windows[0].ByProcess["0.1"]++; a[whole].Windows[0].ByProcess["2.1"]-- }},
		"a write in another step": {check.NeverAbove, func(a []*check.Audit) { a[steps].Windows[0].Writes++; a[steps].Windows[1].Writes-- }},
		"a write lost":            {check.Heals, func(a []*check.Audit) { a[whole].Windows[0].Writes-- }},
		"a labelled write lost":   {check.Heals, func(a []*check.Audit) { a[whole].Windows[0].ByProcess["1.1"]-- }},
		"a step left out":         {check.Heals, func(a []*check.Audit) { a[steps].Windows = a[steps].Windows[1:] }},
		"no window":               {check.Heals, func(a []*check.Audit) { a[whole].Failure, a[whole].Windows = "no reply", nil }},
		"something owed":          {check.NothingOwed, func(a []*check.Audit) { a[whole].Windows[0].Owed = 1 }},
		"a node written off":      {check.WriteOffs, func(a []*check.Audit) { a[whole].Windows[0].WrittenOff = 1 }},
		"amendments":              {check.WriteOffs, func(a []*check.Audit) { a[whole].Windows[0].Amended += 100 }},
		"a wait with no debt":     {check.Waits, func(a []*check.Audit) { a[whole].Windows[0].Waits = true }},
		"a wait for a node that is back": {check.NothingOwed, func(a []*check.Audit) {
			a[whole].Windows[0].Owed, a[whole].Windows[0].WaitingFor = 1, []check.Name{{Region: "any", Node: "any"}}
		}},
		"one process made up for by a write-off": {check.ShortShows, func(a []*check.Audit) {
			a[whole].Windows[0].Final, a[whole].Windows[0].WrittenOff = true, 1
			a[whole].Windows[0].ByProcess["0.1"]--
		}},
		"a wrong quantile":        {check.RankError, func(a []*check.Audit) { a[whole].Windows[0].Values.Quantiles[4].Value *= 1.2 }},
		"regions that fall short": {check.Views, func(a []*check.Audit) { clear(a[byRegion].Windows[0].Regions) }},
		"a whole breakdown owed": {check.NothingOwed, func(a []*check.Audit) {
			a[byRegion].Windows[0].Owed, a[byRegion].Windows[0].Status = 1, check.Partial
		}},
		"short and final too soon": {check.ShortShows, func(a []*check.Audit) {
			a[whole].At, a[whole].Windows[0].Final = 0, true
			a[whole].Windows[0].Writes--
		}},
		"a final window shrinks": {check.Finality, func(a []*check.Audit) {
			a[whole].Windows[0].Final, a[byRegion].Windows[0].Final = true, true
			a[byRegion].Windows[0].Writes--
		}},
		"a final window grows": {check.Finality, func(a []*check.Audit) {
			a[whole].Windows[0].Final, a[byRegion].Windows[0].Final = true, true
			a[whole].Windows[0].Writes--
		}},
	} {
		rec := crashAndCut(t, scenario.SameDisk, nil)
		if report := check.Run(rec); len(report.Violations) > 0 || report.Lost > 0 {
			t.Fatalf("the sound run has %v, and may lose %d writes", report.Violations, report.Lost)
		}
		if c.spoil(rec.Processes[0].Audits); !breaks(rec, c.rule) {
			t.Errorf("%s is not found", name)
		}
	}
}

// Node 4 vanishes in the third minute and is written off. A cut of node 2 excuses only its own writes, and only if it is near and long.
func TestAWriteOffExcusesNoNodeThatWasInReach(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cut, lasts time.Duration
		lacking    string
	}{
		"a node that was cut off long before": {41 * time.Second, 12 * time.Second, "2.1"},
		"a node that was cut off briefly":     {127 * time.Second, 2 * time.Second, "2.1"},
		"another, long after the cut":         {41 * time.Second, 2 * time.Second, "1.1"},
		"another, in the minute of the cut":   {127 * time.Second, 12 * time.Second, "1.1"},
	} {
		s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 5, Sites: 1, Epochs: 42})
		testtool.Must(t, err)
		s.Add(scenario.Event{At: 125 * time.Second, Action: scenario.Kill, Node: 4})
		s.Links = append(s.Links, scenario.Cut(scenario.Nodes(2), scenario.Span{From: c.cut, To: c.cut + c.lasts}))
		s.Settlement = &scenario.Settlement{
			Every: 2 * time.Second, Calm: 5 * time.Minute, ForgetAfter: 30 * time.Second, Ephemeral: true,
		}
		for _, at := range []time.Duration{400 * time.Second, 430 * time.Second} { // Only the second is after the time for healing.
			s.Settlement.Audits = append(s.Settlement.Audits, scenario.Audit{At: at, Window: time.Hour, Ago: time.Minute, Minutes: true, Steps: true})
		}
		rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New})
		testtool.Must(t, err)
		windows := rec.Processes[0].Audits[0].Windows
		at := slices.IndexFunc(windows, func(w check.Window) bool { return w.Final && w.WrittenOff == 1 && w.ByProcess[c.lacking] > 0 })
		if at < 0 || len(check.Run(rec).Violations) > 0 {
			t.Fatalf("%s: the sound run has %v in %+v", name, check.Run(rec).Violations, windows)
		}
		w := &windows[at]
		w.Writes -= w.ByProcess[c.lacking]
		if delete(w.ByProcess, c.lacking); !breaks(rec, check.ShortShows) {
			t.Errorf("%s: its lost writes are not found", name)
		}
		if w.WrittenOff = 3; !breaks(rec, check.WriteOffs) {
			t.Errorf("%s: three write-offs pass", name)
		}
	}
}

func TestOnlyWritesWithNoCopyAreExcused(t *testing.T) {
	t.Parallel()
	if report := check.Run(crashAndCut(t, scenario.EmptyDisk, nil)); len(report.Violations) > 0 || report.Lost < 4 || report.Lost > 5 {
		t.Errorf("with a lost disk, the five writes of its open epoch may go: %d may, with %v", report.Lost, report.Violations)
	}
	if !breaks(crashAndCut(t, scenario.SameDisk, func(_ int, cfg *node.Config) { cfg.Book = nil }), check.Heals) {
		t.Error("nodes that keep no log pass")
	}
}
