package otlp

// This file has restarts of processes that share their resource with their predecessors.

import (
	"fmt"
	"strings"
	"testing"
)

func upDown(name string, points ...string) string {
	return strings.Replace(metric(name, "sum", 2, points...), "true", "false", 1)
}

func TestAProcessThatReturnsWithAShorterIntervalIsNotCountedBesideItself(t *testing.T) {
	for _, workers := range []int{1, 2} {
		for _, counts := range []bool{false, true} {
			t.Run(fmt.Sprint(workers, counts), func(t *testing.T) {
				s := script{}
				for w := range workers {
					for _, life := range [][3]int{{1 + w, 185, 60}, {186 + w, 700, 5}} {
						s.report("", life[0]+life[2], life[1], life[2], func(at int) []string {
							metrics := []string{upDown("g", point(life[0], at, valued(7)))}
							if counts {
								metrics = append(metrics, metric("n", "sum", 2, point(life[0], at, valued(10*(at-life[0])))))
							}
							return metrics
						})
					}
				}
				epochs := s.play(700)
				epochs.wantRightOrFlagged(t, 130, "g", float64(7*workers))
				epochs.wantRight(t, 600, "g", float64(7*workers))
				if counts {
					epochs.wantRightOrFlagged(t, 130, "n", float64(100*workers))
				}
			})
		}
	}
}

func TestAWorkersOldTotalThatReturnsWithANewStartGivesOnlyItsRise(t *testing.T) {
	s := script{}
	for _, start := range []int{1, 4} {
		s.report("", start+10, 300, 10, func(at int) []string {
			metrics := []string{metric("other", "sum", 2, point(start, at, valued(at)))}
			switch {
			case start == 4 || at < 90:
				return append(metrics, metric("n", "sum", 2, point(start, at, valued(10*(at-start)))))
			case at > 100:
				return append(metrics, metric("n", "sum", 2, point(91, at, valued(10*(at-start)))))
			}
			return metrics
		})
	}
	epochs := s.play(300)
	epochs.wantRight(t, 150, "n", 200)
	if total := epochs.total("n"); total > 2*2900 {
		t.Errorf("the epochs add up to %v", total)
	}
}

func TestASeriesThatBeganLateShortensNoSpanOfTheNextProcess(t *testing.T) {
	for _, late := range []int{28, 43, 58} {
		s := script{}
		for _, at := range []int{63, 78} {
			s.post(at, request("", metric("n", "sum", 2, point(3, at, valued(10*(at-3), "status", "200"))),
				upDown("g", point(3, at, valued(1, "route", "a")), point(late, at, valued(1, "route", "b")))))
		}
		s.report("", 138, 300, 60, func(at int) []string {
			return []string{metric("n", "sum", 2, point(78, at, valued(1, "status", "503")), point(79, at, valued(10*(at-78), "status", "200")))}
		})
		epochs := s.play(300)
		epochs.wantNeverAbove(t, "n", 100)
		epochs.wantRightOrFlagged(t, 60, "n", 100)
	}
}

func TestAProcessWhoseSecondReportIsLateIsMissed(t *testing.T) {
	s := script{}
	total := func(start, at int) string { return metric("n", "sum", 2, point(start, at, valued(10*(at-start)))) }
	s.report("a", 12, 200, 10, func(at int) []string { return []string{total(2, at)} })
	for _, at := range []int{69, 100, 130, 160, 190} {
		s.post(at, request("b", total(39, at)))
	}
	s.play(200).wantRightOrFlagged(t, 60, "n", 200)
}

func TestAProcessWhoseFirstReportSpansAKnownIntervalIsMissed(t *testing.T) {
	total := func(start, at int) string { return metric("n", "sum", 2, point(start, at, valued(10*(at-start)))) }
	// One is that of the service's other process, and one the default.
	for _, interval := range []int{30, 60} {
		for _, fault := range []string{"late", "lost", "crash"} {
			t.Run(fmt.Sprint(interval, fault), func(t *testing.T) {
				s, first := script{}, 129
				s.report("a", 32, 330, 30, func(at int) []string { return []string{total(2, at)} })
				s.post(first, request("b", total(first-interval, first)))
				next := map[string]int{"late": first + interval + 1, "lost": first + 2*interval, "crash": 999}[fault]
				s.report("b", next, 330, interval, func(at int) []string { return []string{total(first-interval, at)} })
				s.play(330).wantRightOrFlagged(t, 120, "n", 200)
			})
		}
	}
}

func TestAProcessThatReportsOnceIsMissedForAnIntervalUnlessItIsAJob(t *testing.T) {
	total := func(start, at int) string { return metric("n", "sum", 2, point(start, at, valued(10*(at-start)))) }
	for attribute, rightFrom := range map[string]int{"peerstat.job": 150, "k8s.cronjob.name": 150, "k8s.job.name": 150, "host.name": 170} {
		s := script{}
		s.report("a", 32, 330, 30, func(at int) []string { return []string{total(2, at)} })
		s.post(129, strings.Replace(request("b", total(109, 129)), `"attributes": [`, `"attributes": [{"key": "`+attribute+`", "value": {"stringValue": "x"}},`, 1))
		epochs := s.play(330)
		epochs.wantRight(t, rightFrom, "n", 100)
		epochs.each(150, "n", func(opens int, _ float64, flagged bool) {
			if opens < rightFrom && !flagged {
				t.Errorf("with %s the epoch at %d s has no flag", attribute, opens)
			}
		})
	}
}

func TestAnOldTotalInAProcessesFirstDeltaIsFlagged(t *testing.T) {
	const rate = 1_000_000
	for _, interval := range []int{2, 10, 60} {
		s := script{}
		for _, life := range [][2]int{{3, 183}, {184, 500}} {
			s.report("", life[0]+interval, life[1], interval, func(at int) []string {
				growth := rate * interval
				if at == life[0]+interval {
					growth += 5e9
				}
				return []string{metric("n", "sum", 1, point(at-interval, at, valued(growth)))}
			})
		}
		epochs := s.play(500)
		epochs.wantRightOrFlagged(t, 3+interval, "n", 10*rate)
		epochs.wantRight(t, 330, "n", 10*rate)
	}
}

func TestASeriesThatIsNewInASecondReportCountsHoweverSoonThatComes(t *testing.T) {
	const start = 20
	for exits := 82; exits <= 140; exits += 3 {
		t.Run(fmt.Sprint(exits), func(t *testing.T) {
			s := script{}
			busy := func(at int) string { return metric("n", "sum", 2, point(start, at, valued(10*(at-start)))) }
			s.post(80, request("a", busy(80)))
			s.post(exits, request("a", busy(exits), metric("errors", "sum", 2, point(start, exits, valued(300)))))
			if got := s.play(300).total("errors"); got != 300 {
				t.Errorf("the errors add up to %v", got)
			}
		})
	}
}
