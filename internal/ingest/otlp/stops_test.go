package otlp

// This file tests the epochs around the agent's restart that are not filled.

import "testing"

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
