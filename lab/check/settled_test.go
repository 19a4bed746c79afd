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

func TestOnlyWritesWithNoCopyAreExcused(t *testing.T) {
	t.Parallel()
	if report := check.Run(crashAndCut(t, scenario.EmptyDisk, nil)); len(report.Violations) > 0 || report.Lost < 4 || report.Lost > 5 {
		t.Errorf("with a lost disk, the five writes of its open epoch may go: %d may, with %v", report.Lost, report.Violations)
	}
	if !breaks(crashAndCut(t, scenario.SameDisk, func(_ int, cfg *node.Config) { cfg.Book = nil }), check.Heals) {
		t.Error("nodes that keep no log pass")
	}
}
