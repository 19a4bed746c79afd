package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// Clocks go three minutes back, and are put right 85 s later.
func TestMinutesThatAreLivedAgainSayThatTheyHaveGrown(t *testing.T) {
	type relapse struct {
		// The clocks of those nodes go back, once the fleet has run for so long. If it is a site, that is cut off meanwhile.
		nodes    []int
		after    time.Duration
		restarts bool
	}
	cases := map[string]relapse{
		"the fleet restarts":                    {span(0, 7), 6 * time.Minute, true},
		"the fleet runs on":                     {span(0, 7), 6 * time.Minute, false},
		"the fleet restarts into its beginning": {span(0, 7), 3 * time.Minute, true},
		"a site restarts into the beginning":    {span(4, 7), 3 * time.Minute, true},
	}
	each(t, cases, func(t *testing.T, c relapse) {
		w := startWriters(t, 0)
		w.until(w.midway(0))
		last := w.writeFor(c.after)
		first, before := last-c.after+time.Minute, map[int64]int{}
		for epoch, writes := range w.confirmed {
			before[epoch] = writes
		}
		heal := func() {}
		if len(c.nodes) < len(w.all) {
			heal = w.Cut(scenario.Nodes(c.nodes...))
		}
		for _, m := range c.nodes {
			if c.restarts {
				w.Kill(m)
			}
			if w.StepClock(m, -3*time.Minute); c.restarts {
				w.Start(m, scenario.SameDisk)
			}
		}
		w.writeFor(80 * time.Second)
		for _, m := range c.nodes {
			w.StepClock(m, 3*time.Minute)
		}
		heal()
		w.writeFor(3 * time.Minute)
		for end := first; end <= last+2*time.Minute; end += time.Minute {
			r, lacks := w.read(end, time.Minute)
			var added int64
			for epoch := r.Window.FirstEpoch; epoch < r.Window.FirstEpoch+6; epoch++ {
				if before[epoch] > 0 {
					added += int64(w.confirmed[epoch] - before[epoch])
				}
			}
			if got := r.Window; !r.Final || lacks > 0 || got.Amended < added || got.MostExpected > len(w.all) {
				t.Errorf("minute %v has grown by %d and lacks %d. It counts %d of %d, owes %d and has %d amendments (final: %v)",
					end-first, added, lacks, got.Counted, got.MostExpected, got.Owed, got.Amended, r.Final)
			}
		}
	})
}

// The log then ends with rows of tomorrow, though the node's latest epochs are of today.
func TestARestartAfterClocksThatBeganAheadTakesNoEpochForDelivered(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 0)
	w.until(w.midway(5))
	for _, m := range w.all {
		w.StepClock(m, -24*time.Hour)
	}
	w.writeFor(40 * time.Second)
	crash(w.fleet, w.all)
	w.startAll(w.all, scenario.SameDisk)
	end := w.writeFor(5*time.Minute) - 24*time.Hour - 2*time.Minute
	if r, lacks := w.read(end, time.Minute); lacks > 0 || r.Window.Counted != len(w.all) || r.Window.Amended > 0 {
		t.Errorf("a later minute lacks %d writes, counts %d nodes and has %d amendments", lacks, r.Window.Counted, r.Window.Amended)
	}
}
