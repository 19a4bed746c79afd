package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// spell is five minutes in which all clocks are ahead. The agents then restart so many times.
type spell struct {
	ahead    time.Duration
	restarts int
}

var spells = map[string]spell{
	"an hour": {time.Hour, 0}, "three hours": {3 * time.Hour, 0}, "a day": {24 * time.Hour, 0},
	"an hour and a restart": {time.Hour, 1}, "a day and a restart": {24 * time.Hour, 1}, "a day and two restarts": {24 * time.Hour, 2},
}

func (w *writers) runAhead(s spell) {
	for _, m := range w.all {
		w.StepClock(m, s.ahead)
	}
	w.writeFor(5 * time.Minute)
	for _, m := range w.all {
		w.StepClock(m, -s.ahead)
	}
	for range s.restarts {
		for _, m := range w.all {
			w.Stop(m)
		}
		w.writeFor(30 * time.Second)
		for _, m := range w.all {
			w.Start(m, scenario.SameDisk)
		}
		w.writeFor(2 * time.Minute)
	}
}

func TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead(t *testing.T) {
	each(t, spells, func(t *testing.T, s spell) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		from := w.writeFor(2 * time.Minute)
		w.runAhead(s)
		w.writeFor(2 * time.Minute)
		heal := w.Cut(scenario.Nodes(reused))
		if r, lacks := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); r.Final || r.Window.Owed != 6 || lacks != 6 {
			t.Errorf("a minute lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
		}
		heal()
		end := w.writeFor(4*time.Minute) - 2*time.Minute
		w.expectFinal(end, end-from, 0)
	})
}

func TestAMinuteIsBackAfterAllClocksHaveBeenAhead(t *testing.T) {
	each(t, spells, func(t *testing.T, s spell) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		end := w.writeFor(5*time.Minute) - 2*time.Minute
		w.expectFinal(end, time.Minute, 0)
		w.runAhead(s)
		w.writeFor(2 * time.Minute)
		w.expectFinal(end, time.Minute, 0)
	})
}

func TestACutOffNodeIsOwedInAMinuteThatItHasRunInBefore(t *testing.T) {
	testtool.Long(t)
	type relived struct {
		restarts int
		away     scenario.Group
	}
	cases := map[string]relived{"a node": {0, scenario.Nodes(reused)}, "after a restart": {1, scenario.Nodes(reused)}, "a region": {0, scenario.Regions(1)}}
	each(t, cases, func(t *testing.T, c relived) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		from := w.writeFor(time.Minute)
		w.runAhead(spell{10 * time.Minute, c.restarts})
		w.writeFor(6*time.Minute - time.Duration(c.restarts)*150*time.Second)
		heal := w.Cut(c.away)
		if r, lacks := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); r.Final || lacks == 0 {
			t.Errorf("a minute lacks %d writes, and owes %d (final: %v)", lacks, r.Window.Owed, r.Final)
		}
		heal()
		end := w.writeFor(4*time.Minute) - 2*time.Minute
		w.expectFinal(end, end-from, 0)
	})
}

// It is the step back that is wrong here, and one node sleeps through its first minutes.
func TestMinutesAreFinalAgainAfterAllClocksHaveBeenBehind(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"for a minute": time.Minute, "for three": 3 * time.Minute, "for good": 12 * time.Minute}, func(t *testing.T, lasts time.Duration) {
		w := startWriters(t, 0)
		w.until(w.midway(5))
		from := w.writeFor(time.Minute)
		end := w.writeFor(12 * time.Minute)
		w.Pause(reused)
		for _, m := range w.all {
			w.StepClock(m, -10*time.Minute)
		}
		w.until(w.Now() + lasts/2)
		w.Resume(reused)
		w.writeFor(lasts / 2)
		for _, m := range w.all {
			w.StepClock(m, 10*time.Minute)
		}
		w.writeFor(3 * time.Minute)
		w.expectFinal(end, end-from, 0)
	})
}

func TestACutOffNodeIsOwedInTheMinuteThatTheClocksComeBackTo(t *testing.T) {
	each(t, map[string]int64{"its first epoch": 0, "its second": 1, "its third": 2}, func(t *testing.T, nth int64) {
		w := startWriters(t, 0)
		w.until(w.midway(12 - w.Base()%6 + nth))
		w.runAhead(spell{ahead: 3 * time.Minute})
		end := w.writeFor(20*time.Second) + time.Minute
		heal := w.Cut(scenario.Nodes(reused))
		w.writeFor(3 * time.Minute)
		if r, lacks := w.read(end, time.Minute); r.Final && lacks > 0 {
			t.Errorf("a final minute lacks %d writes", lacks)
		}
		heal()
		w.writeFor(3 * time.Minute)
		w.expectFinal(end, time.Minute, 0)
	})
}

// The first step back dates the process's start by a wrong clock, which a peer confirms. The second dates it rightly again.
func TestANodeDoesNotAwaitItselfAfterStepsOfItsClock(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(3) {
		w := startMidMinute(t, inRegions(t, ordinary, 2, 2, 1))
		w.until(w.Now() + 3*phase*time.Second)
		for _, step := range []struct {
			machine    int
			by, lasted time.Duration
		}{{4, -15, 5}, {3, -15, 14}, {4, 15, 10}, {3, 15, 20}, {3, 70, 4}, {3, -70, 0}} {
			w.StepClock(step.machine, step.by*time.Second)
			w.until(w.Now() + step.lasted*time.Second)
		}
		w.expectFinal(w.writeFor(4*time.Minute)-2*time.Minute, 4*time.Minute, 0)
	}
}
