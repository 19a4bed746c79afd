package otlp

// This file tests the epochs around the agent's restart.

import (
	"fmt"
	"testing"
)

// twoGauges has two processes report a gauge of 7, in the first and the sixth second of each epoch.
func twoGauges(until int) script {
	s := script{}
	for instance, first := range map[string]int{"a": 1, "b": 6} {
		s.report(instance, first, until, 10, func(at int) []string { return []string{metric("g", "gauge", 0, point(0, at, valued(7)))} })
	}
	return s
}

func TestAGaugeThatLacksAReportAtAStopIsFlagged(t *testing.T) {
	for stops, lacks := range map[int]bool{50: true, 53: true, 57: false} {
		s := twoGauges(stops)
		s.do(stops, func(r *rig) {
			r.stop()
			r.start() // The old process's promises end with it.
		})
		if value, flagged := s.play(60).figure(50, "g"); flagged != lacks || !flagged && value != 14 {
			t.Errorf("with a stop at %d s g is %v (flagged: %v)", stops, value, flagged)
		}
	}
}

func TestAnEpochThatCountsOnlyAfterItsFillIsFlagged(t *testing.T) {
	s := twoGauges(53)
	s.restart(53, func(*Config) {})
	s.do(53, func(r *rig) { r.sink.sitsOut = true })
	s.do(69, func(r *rig) { r.sink.sitsOut = false })
	s.post(69, request("a", metric("g", "gauge", 0, point(0, 69, valued(7)))))
	s.play(70).wantRightOrFlagged(t, 60, "g", 14)
}

// missFirstReport has a process start beside "a", and the agent restart over its first report.
func missFirstReport(t *testing.T, instance string, interval, lostIntervals int) {
	t.Helper()
	s, ends := script{}, 135+6*interval
	total := func(start int) func(int) []string {
		return func(at int) []string { return []string{metric("n", "sum", 2, point(start, at, valued(10*(at-start))))} }
	}
	s.report("a", 2+interval, ends, interval, total(2))
	s.restart(134+interval, func(*Config) {})
	s.report(instance, 135+2*interval, ends, interval, total(135))
	s.do(ends+1, (*rig).stop)
	epochs := s.play(ends + 15)
	if got, want := epochs.total("n"), float64(10*((ends-2)/interval*interval+(6-lostIntervals)*interval)); got != want {
		t.Errorf("the epochs add up to %v of %v", got, want)
	}
	epochs.wantRightOrFlagged(t, 140+2*interval, "n", 200)
}

func TestARestartOverAProcessesFirstReportLosesNothing(t *testing.T) {
	for _, interval := range []int{10, 30, 60} {
		missFirstReport(t, "b", interval, 0)
	}
}

// It looks like a known total whose start time has moved.
func TestARestartOverTheFirstReportOfAWorkerWithNoIDLosesTwoIntervalsFlagged(t *testing.T) {
	missFirstReport(t, "a", 60, 2)
}

func TestAFirstReportCountsOnceThoughItsStartMovesAcrossARestart(t *testing.T) {
	for _, restarts := range []int{30, 100} {
		s := script{}
		s.post(65, request("a", metric("n", "sum", 2, point(5, 65, valued(600)))))
		s.restart(restarts, func(*Config) {})
		s.post(125, request("a", metric("n", "sum", 2, point(6, 125, valued(1200)))))
		if got := s.play(300).total("n"); got > 1200 {
			t.Errorf("the epochs add up to %v", got)
		}
	}
}

func TestARestartOverTheFirstReportOfAllLosesNothing(t *testing.T) {
	s := script{}
	s.restart(64, func(*Config) {})
	s.report("a", 125, 185, 60, func(at int) []string { return []string{metric("n", "sum", 2, point(5, at, valued(10*(at-5))))} })
	s.do(186, (*rig).stop)
	if got := s.play(190).total("n"); got != 1800 {
		t.Errorf("the epochs add up to %v of 1800", got)
	}
}

func TestAYoungTotalThatMovesToAnotherResourceAcrossARestartCountsOnce(t *testing.T) {
	s := script{}
	s.post(65, request("a", metric("n", "sum", 2, point(5, 65, valued(600)))))
	s.restart(100, func(*Config) {})
	s.post(125, request("b", metric("n", "sum", 2, point(5, 125, valued(1200)))))
	if got := s.play(300).total("n"); got > 1200 {
		t.Errorf("the epochs add up to %v", got)
	}
}

func TestARestartKeepsFractions(t *testing.T) {
	s := script{}
	s.report("a", 11, 301, 10, func(at int) []string {
		return []string{metric("n", "sum", 2, point(1, at, fmt.Sprint(`"asDouble": `, 0.015*float64(at-1))))}
	})
	for at := 45; at < 300; at += 50 {
		s.restart(at, func(*Config) {})
	}
	if got := s.play(310).total("n"); got != 4 {
		t.Errorf("the epochs add up to %v of 4.5", got)
	}
}
