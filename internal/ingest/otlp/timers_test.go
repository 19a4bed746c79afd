package otlp

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// restartFromDisk stops or kills the agent, and starts it with what its folder has.
func (s script) restartFromDisk(at int, crashes bool) {
	s.do(at, func(r *rig) {
		var state, note []byte
		if !crashes {
			r.stop()
			state = r.State()
		}
		select {
		case note = <-r.Checkpoints():
		default:
		}
		r.start()
		r.Resume(state)
		r.Recall(note)
	})
}

// withOtherService has another service count 100 an epoch in n, so that the metric is never absent.
func withOtherService(seconds int) script {
	s := script{}
	for at := 2; at < seconds; at += 2 {
		s.post(at, strings.Replace(request("b", metric("n", "sum", 1, point(at-2, at, valued(20)))), "cart", "kiosk", 1))
	}
	return s
}

// slowSum reports 100 an epoch in n, once a minute, from a process that starts at a time.
func (s script) slowSum(start, until, temporality int) {
	s.report("a", start+60, until, 60, func(at int) []string {
		since := map[int]int{1: at - 60, 2: start}[temporality]
		return []string{metric("n", "sum", temporality, point(since, at, valued(10*(at-since))))}
	})
}

func TestAQuickMetricSaysNothingOfASlowOneOfItsSender(t *testing.T) {
	for _, temporality := range []int{1, 2} {
		for _, fault := range []string{"none", "stop", "crash"} {
			for strikes := 250; strikes < 310; strikes += 10 {
				t.Run(fmt.Sprint(temporality, " ", fault, " ", strikes), func(t *testing.T) {
					s := withOtherService(600)
					s.report("a", 8, 600, 5, func(at int) []string { return []string{metric("g", "gauge", 0, point(3, at, valued(1)))} })
					s.slowSum(3, 600, temporality)
					if fault != "none" {
						s.restartFromDisk(strikes, fault == "crash")
					}
					epochs := s.play(600)
					epochs.wantRightOrFlagged(t, 60, "n", 200)
					epochs.wantRight(t, 500, "n", 200)
					if total := epochs.total("n"); total > 5980+5400 {
						t.Errorf("the epochs add up to %v", total)
					}
				})
			}
		}
	}
}

func TestTheEpochsOfAFirstReportAreFlaggedAfterARestart(t *testing.T) {
	for _, temporality := range []int{1, 2} {
		for strikes, crashes := range map[int]bool{80: false, 65: true} {
			s := withOtherService(300)
			s.slowSum(3, 300, temporality)
			s.restartFromDisk(strikes, crashes)
			s.play(300).wantRightOrFlagged(t, 70, "n", 200)
		}
	}
}

func TestOldWorkersWithOneResourceAllGiveTheirGauges(t *testing.T) {
	s := script{}
	for worker := range 4 {
		s.report("", 3+15*worker, 400, 60, func(at int) []string {
			return []string{metric("g", "gauge", 0, point(longAgo-10*worker, at, valued(250)))}
		})
	}
	s.play(400).wantRight(t, 200, "g", 1000)
}

// part returns one series' point of a report. It grows by 100 an epoch.
func part(route string, temporality, at, interval int) string {
	since := map[int]int{1: at - interval, 2: longAgo}[temporality]
	return request("a", metric("n", "sum", temporality, point(since, at, valued(10*(at-since), "route", route))))
}

func TestAPartOfEachReportThatComesLateIsWaitedFor(t *testing.T) {
	for _, temporality := range []int{1, 2} {
		for _, interval := range []int{5, 10, 20, 60} {
			for _, late := range []int{1, 6, 10} {
				for phase := 1; phase < 10; phase += 4 {
					t.Run(fmt.Sprint(temporality, " ", interval, " ", late, " ", phase), func(t *testing.T) {
						s := script{}
						for at := 60 + phase; at < 600; at += interval {
							s.post(at, part("a", temporality, at, interval))
							s.post(at+late, part("b", temporality, at, interval))
						}
						epochs := s.play(600)
						epochs.wantRightOrFlagged(t, 80, "n", 200)
						if late <= interval { // One that a later report overtakes stays flagged.
							epochs.wantRight(t, 300, "n", 200)
						}
					})
				}
			}
		}
	}
}

func TestTheSeriesOfOneMetricMayBeOnTwoTimers(t *testing.T) {
	for _, temporality := range []int{1, 2} {
		for _, order := range [][]int{{5, 60}, {60, 5}} {
			t.Run(fmt.Sprint(temporality, order), func(t *testing.T) {
				s := script{}
				for _, interval := range order {
					for at := 63; at < 600; at += interval {
						s.post(at, part(fmt.Sprint(interval), temporality, at, interval))
					}
				}
				epochs := s.play(600)
				epochs.wantRightOrFlagged(t, 70, "n", 200)
				epochs.wantRight(t, 300, "n", 200)
			})
		}
	}
}

func TestAnEqualDeltaIsFlaggedWhereWorkersAreKnownToShareTheirDates(t *testing.T) {
	s := script{}
	for worker := range 2 {
		s.report("", 13, 100, 10, func(at int) []string {
			return []string{metric("n", "sum", 1, point(at-10, at, valued(100+worker*(at-53)/10)))} // At 53 s they are equal.
		})
	}
	epochs := s.play(100)
	epochs.wantRightOrFlagged(t, 10, "n", 200)
	epochs.wantRight(t, 80, "n", 200)
}

func TestAGaugeIsHeldAtAnyIntervalUpToAnHour(t *testing.T) {
	for _, interval := range []int{60, 360, 1800, 3600} {
		for name, start := range map[string]func(at int) int{"old": func(int) int { return longAgo }, "moving": func(at int) int { return at - interval }} {
			for _, beside := range []bool{false, true} {
				t.Run(fmt.Sprint(interval, name, beside), func(t *testing.T) {
					s, end := script{}, 3*interval
					s.report("a", 3, end, interval, func(at int) []string { return []string{metric("g", "gauge", 2, point(start(at), at, valued(9000)))} })
					if beside {
						s.report("a", 5, end, 10, onlyOldSum)
					}
					s.play(end).wantRight(t, interval+10, "g", 9000)
				})
			}
		}
	}
}

// The report at 223 s is dated 40 s after the last, and has the growth of 60.
func TestAStepOfAllClocksIsFlagged(t *testing.T) {
	s := script{}
	s.report("a", 3, 183, 60, onlyOldSum)
	s.do(200, func(r *rig) { r.steps.Offset = func() time.Duration { return -20 * time.Second } })
	s.report("a", 223, 600, 60, func(at int) []string {
		return []string{metric("n", "sum", 2, point(longAgo, at, valued(10*(at+20-longAgo))))}
	})
	epochs := s.play(600)
	epochs.wantRightOrFlagged(t, 70, "n", 100)
	epochs.wantRight(t, 400, "n", 100)
}

func TestAGaugesSeriesThatCameTwiceDoesNotPassForCurrent(t *testing.T) {
	for _, gap := range []int{30, 120, 260, 1000} {
		s, again := script{}, 103+gap
		s.report("a", 3, 2*again, 10, func(at int) []string {
			points := []string{point(longAgo, at, valued(5, "queue", "main"))}
			if at == 103 || at == again {
				points = append(points, point(longAgo, at, valued(9000, "queue", "burst")))
			}
			return []string{metric("depth", "gauge", 2, points...)}
		})
		s.play(2*again).wantRightOrFlagged(t, again+5, "depth", 5)
	}
}

func TestAGaugeThatWasBeingHeldIsMissedAfterACrash(t *testing.T) {
	for _, strikes := range []int{65, 69, 85} {
		s := script{}
		s.report("a", 63, 400, 60, func(at int) []string { return []string{metric("g", "gauge", 0, point(3, at, valued(7)))} })
		for at := 2; at < 400; at += 2 {
			s.post(at, strings.Replace(request("b", metric("g", "gauge", 0, point(0, at, valued(7)))), "cart", "kiosk", 1))
		}
		s.restartFromDisk(strikes, true)
		epochs := s.play(400)
		epochs.wantRightOrFlagged(t, strikes+5, "g", 14)
		epochs.wantRight(t, 300, "g", 14)
	}
}
