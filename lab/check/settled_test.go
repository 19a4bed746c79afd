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

// vanishing runs five ephemeral nodes that age out in 30 s. Node 4 vanishes, and node 2 is cut off for a time.
// It returns the record and the minutes of a read from before the time for healing.
func vanishing(t *testing.T, at time.Duration, cut scenario.Span, cpu scenario.CPU, more ...scenario.Event) (*check.Record, []check.Window) {
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 5, Sites: 1, Epochs: 42, CPU: cpu})
	testtool.Must(t, err)
	s.Add(append(more, scenario.Event{At: at, Action: scenario.Kill, Node: 4})...)
	s.Links = append(s.Links, scenario.Cut(scenario.Nodes(2), cut))
	s.Settlement = &scenario.Settlement{
		Every: 2 * time.Second, Calm: 5 * time.Minute, ForgetAfter: 30 * time.Second, Ephemeral: true,
	}
	for _, at := range []time.Duration{400 * time.Second, 430 * time.Second} { // Only the second is after the time for healing.
		s.Settlement.Audits = append(s.Settlement.Audits, scenario.Audit{At: at, Window: time.Hour, Ago: time.Minute, Minutes: true, Steps: true})
	}
	rec, err := sim.Run(t.Context(), s, sim.Options{Engine: rollcall.New})
	testtool.Must(t, err)
	if violations := check.Run(rec).Violations; len(violations) > 0 {
		t.Fatalf("the sound run has %v", violations)
	}
	return rec, rec.Processes[0].Audits[0].Windows
}

// Node 4 is written off in the third minute. A fault excuses another node's writes only if it has made that node age out too.
func TestAWriteOffExcusesNoNodeThatWasInReach(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cut, lasts time.Duration
		cpu        scenario.CPU
		lacking    string
	}{
		"a node that was cut off long before":   {cut: 41 * time.Second, lasts: 12 * time.Second, lacking: "2.1"},
		"a node that was cut off briefly":       {cut: 127 * time.Second, lasts: 2 * time.Second, lacking: "2.1"},
		"a node that was cut off for an epoch":  {cut: 127 * time.Second, lasts: 12 * time.Second, lacking: "2.1"},
		"another, long after the cut":           {cut: 41 * time.Second, lasts: 2 * time.Second, lacking: "1.1"},
		"another, in the minute of the cut":     {cut: 127 * time.Second, lasts: 12 * time.Second, lacking: "1.1"},
		"another, after the hosts have starved": {cut: 127 * time.Second, lasts: 2 * time.Second, lacking: "1.1", cpu: scenario.CPU{Cost: time.Millisecond, PerCore: 5}},
	} {
		rec, windows := vanishing(t, 125*time.Second, scenario.Span{From: c.cut, To: c.cut + c.lasts}, c.cpu)
		at := slices.IndexFunc(windows, func(w check.Window) bool { return w.Final && w.WrittenOff == 1 && w.ByProcess[c.lacking] > 0 })
		if at < 0 {
			t.Fatalf("%s: the sound run has %+v", name, windows)
		}
		w := &windows[at]
		if w.WrittenOff = 2; !breaks(rec, check.WriteOffs) {
			t.Errorf("%s: two write-offs pass", name)
		}
		w.Writes, w.WrittenOff = w.Writes-w.ByProcess[c.lacking], 1
		if delete(w.ByProcess, c.lacking); !breaks(rec, check.ShortShows) {
			t.Errorf("%s: its lost writes are not found", name)
		}
	}
}

// Node 4 vanishes as the third minute ends, and ages out in the fourth.
func TestANodeIsWrittenOffInJustTheMinutesThatItOwes(t *testing.T) {
	t.Parallel()
	rec, windows := vanishing(t, 165*time.Second, scenario.Span{From: 161 * time.Second, To: 162 * time.Second}, scenario.CPU{})
	wantJustTheseWriteOffs(t, rec, windows, map[int]int{1: 0, 2: 1, 3: 1})
}

// wantJustTheseWriteOffs demands that the checker refuses any other count for some minutes.
func wantJustTheseWriteOffs(t *testing.T, rec *check.Record, windows []check.Window, byMinute map[int]int) {
	t.Helper()
	for minute, want := range byMinute {
		w := &windows[minute]
		if !w.Final || w.WrittenOff != want {
			t.Fatalf("minute %d of the sound run is %+v", minute, w)
		}
		for _, w.WrittenOff = range []int{1 - want, 2, want} {
			if breaks(rec, check.WriteOffs) == (w.WrittenOff == want) {
				t.Errorf("minute %d, which has %d written off, is misjudged with %d", minute, want, w.WrittenOff)
			}
		}
	}
}

// Node 4 vanishes in the third minute, and its name is back at once. Pauses leave only the rows that others have stored to tell what it delivered.
func TestAReplacedNodeIsWrittenOffInJustTheMinuteThatItDidNotDeliver(t *testing.T) {
	t.Parallel()
	rec, _ := vanishing(t, 135*time.Second, scenario.Span{From: 131 * time.Second, To: 132 * time.Second}, scenario.CPU{},
		scenario.Event{At: 81 * time.Second, Action: scenario.Pause, Node: 1}, scenario.Event{At: 82 * time.Second, Action: scenario.Resume, Node: 1},
		scenario.Event{At: 137 * time.Second, Action: scenario.Start, Node: 4, Disk: scenario.EmptyDisk, DiskOf: 4})
	wantJustTheseWriteOffs(t, rec, rec.Processes[0].Audits[1].Windows, map[int]int{1: 0, 2: 1})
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
