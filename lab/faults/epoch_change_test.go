package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// changeEpoch restarts some machines with an epoch length, a gap apart, or all at once if that is zero.
func (w *writers) changeEpoch(machines []int, length, gap time.Duration) {
	if gap == 0 {
		for _, m := range machines {
			w.Stop(m)
		}
	}
	for _, m := range machines {
		if gap > 0 {
			w.Stop(m)
		}
		for w.Running(m) {
			w.until(w.Now() + 100*ms)
		}
		w.ChangeEpoch(m, length)
		w.Start(m, scenario.SameDisk)
		w.until(w.Now() + gap)
	}
}

func TestAFleetWithANewEpochLengthOwesNothing(t *testing.T) {
	each(t, map[string]time.Duration{"at once": 0, "in turn": 6 * time.Second, "slowly": time.Minute}, func(t *testing.T, gap time.Duration) {
		w := startMidMinute(t, inRegions(t, ordinary, 3, 2, 1))
		w.changeEpoch(w.all, 5*time.Second, gap)
		clear(w.confirmed)
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 20*time.Minute, 0)
	})
}

func TestANodeThatKeepsItsEpochLengthIsOwedByThoseThatChange(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3, 2, 1))
	w.changeEpoch(span(0, 5), 5*time.Second, 6*time.Second)
	w.Kill(5)
	clear(w.confirmed)
	if r, _ := w.read(w.writeFor(5*time.Minute)-2*time.Minute, time.Minute); r.Final || r.Window.Owed != 12 || r.Expected != 6 {
		t.Errorf("a minute expects %d, and owes %d (final: %v)", r.Expected, r.Window.Owed, r.Final)
	}
	if absent, _ := w.members(0, roster.Query{Absent: true, Limit: 10}); len(absent) != 1 || absent[0].LastSeen.Before(time.Unix(0, int64(w.Open(w.Base())))) {
		t.Errorf("the absent are %+v", absent)
	}
	testtool.Must(t, w.forgetNodes(0, 5))
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 20*time.Minute, 0)
	for _, m := range span(0, 5) {
		if drops := w.Status(m).Drops; drops["malformed"]+drops["row_failed"] > 0 {
			t.Errorf("#%d has dropped %v", m, drops)
		}
	}
}

func TestAChangeOfEpochLengthThatIsUndoneLeavesNothingOwed(t *testing.T) {
	type change struct {
		nodes       int
		length, gap time.Duration
	}
	each(t, map[string]change{
		"all in turn": {4, 4 * time.Second, 6 * time.Second}, "all slowly": {4, 4 * time.Second, 40 * time.Second}, "all at once": {4, 4 * time.Second, 0},
		"to longer ones": {4, 20 * time.Second, 6 * time.Second}, "half": {2, 4 * time.Second, 6 * time.Second}, "most": {3, 4 * time.Second, 6 * time.Second},
	}, func(t *testing.T, c change) {
		w := startMidMinute(t, inRegions(t, ordinary, 2, 1, 1))
		w.changeEpoch(w.all[:c.nodes], c.length, c.gap)
		w.until(w.Now() + 2*time.Minute)
		w.changeEpoch(w.all[:c.nodes], 0, c.gap)
		w.expectFinal(w.writeFor(6*time.Minute)-2*time.Minute, 20*time.Minute, 0)
		for _, m := range w.all {
			if problems := w.Status(m).Problems; len(problems) > 0 {
				t.Errorf("#%d has %v", m, problems)
			}
		}
		w.Leave(3)
		w.wantWhole(w.At(w.Now())+3, span(0, 3))
	})
}
