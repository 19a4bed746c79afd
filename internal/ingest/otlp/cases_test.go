package otlp

// This file has a short script for each way in which a figure has been wrong, or growth lost.

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

// A script has what happens in each second since the receiver's start.
type script map[int][]func(*rig)

// post sends a request at a time.
func (s script) post(at int, text string) {
	s.do(at, func(r *rig) { r.post(jsonFormat, "", []byte(text)) })
}

func (s script) do(at int, action func(*rig)) { s[at] = append(s[at], action) }

// report sends one process's metrics at an interval.
func (s script) report(instance string, from, to, interval int, metrics func(at int) []string) {
	for at := from; at <= to; at += interval {
		s.post(at, request(instance, metrics(at)...))
	}
}

// restart stops the agent cleanly, and starts it with other choices.
func (s script) restart(at int, change func(*Config)) {
	s.do(at, func(r *rig) {
		r.stop()
		state := r.State()
		r.start()
		change(&r.cfg)
		r.Resume(state)
	})
}

// timeline has each epoch's summary, by the second in which it opens.
type timeline map[int]*summary.Summary

func (s script) play(seconds int) timeline {
	r, epochs := newTimedRig(), timeline{}
	for second := range seconds {
		r.clock = time.Duration(second) * time.Second
		for _, action := range s[second] {
			action(r)
		}
		switch second % 10 {
		case 8:
			r.tick()
		case 9:
			r.end()
			epochs[second-9] = r.last
		}
	}
	return epochs
}

// figure returns a metric's sum or count in an epoch, and whether it is flagged.
func (l timeline) figure(opens int, name string) (value float64, flagged bool) {
	for i := range l[opens].Metrics {
		switch m := &l[opens].Metrics[i]; {
		case m.Name != name, m.Kind.IsLate():
		case m.Nodes == 0:
			return 0, m.Incomplete > 0
		case m.Kind == summary.Histogram:
			return float64(m.Count()), m.Incomplete > 0
		default:
			return m.Sum(), m.Incomplete > 0
		}
	}
	return 0, false
}

// each calls check with a metric's figure in each epoch from one on.
func (l timeline) each(from int, name string, check func(opens int, value float64, flagged bool)) {
	for _, opens := range slices.Sorted(maps.Keys(l)) {
		if value, flagged := l.figure(opens, name); opens >= from {
			check(opens, value, flagged)
		}
	}
}

func (l timeline) wantRightOrFlagged(t *testing.T, from int, name string, want float64) {
	t.Helper()
	l.each(from, name, func(opens int, value float64, flagged bool) {
		if !flagged && math.Abs(value-want) > want/20 {
			t.Errorf("at %d s %s is %v with no flag, want %v", opens, name, value, want)
		}
	})
}

func (l timeline) wantRight(t *testing.T, from int, name string, want float64) {
	t.Helper()
	l.each(from, name, func(opens int, value float64, flagged bool) {
		if flagged || math.Abs(value-want) > want/20 {
			t.Errorf("at %d s %s is %v (flagged: %v), want %v", opens, name, value, flagged, want)
		}
	})
}

func (l timeline) wantNeverAbove(t *testing.T, name string, most float64) {
	t.Helper()
	l.each(0, name, func(opens int, value float64, _ bool) {
		if value > most*1.05 {
			t.Errorf("at %d s %s is %v, which is over %v", opens, name, value, most)
		}
	})
}

// total is what a running total of the answers has, which includes their late growth.
func (l timeline) total(name string) (sum float64) {
	l.each(0, name, func(opens int, value float64, _ bool) { sum += value + lateIn(l[opens], name) })
	return sum
}

func lateIn(s *summary.Summary, name string) float64 {
	for _, m := range s.Metrics {
		if m.Name == name && m.Kind.IsLate() {
			return amountOf(&m)
		}
	}
	return 0
}

// playAndSettle also returns what each minute's window has of the counter n.
func (s script) playAndSettle(seconds int) (epochs timeline, minutes []float64) {
	var sink *node
	s.do(0, func(r *rig) { sink = r.sink })
	epochs, minutes = s.play(seconds), make([]float64, (seconds+59)/60)
	epochs.each(0, "n", func(opens int, value float64, _ bool) { minutes[opens/60] += value })
	for at, dated := range sink.Dated() {
		minutes[(at-begin*time.Second)/time.Minute] += dated.Metric(summary.Counter, "n").Sum()
	}
	return epochs, minutes
}

// longAgo is when an old process started.
const longAgo = -1800

func valued(value int, attribute ...string) string {
	if len(attribute) == 0 {
		return fmt.Sprint(`"asInt": `, value)
	}
	return fmt.Sprintf(`"asInt": %d, "attributes": [{"key": %q, "value": {"stringValue": %q}}]`, value, attribute[0], attribute[1])
}

// oldSum is an old process's counter, which grows by 100 an epoch.
func oldSum(name string, at int, attribute ...string) string {
	return metric(name, "sum", 2, point(longAgo, at, valued(10*(at-longAgo), attribute...)))
}

func oldHistogram(name string, at int) string {
	return metric(name, "histogram", 2, point(longAgo, at, fmt.Sprint(`"count": `, 900_000+10*at)))
}

func onlyOldSum(at int) []string { return []string{oldSum("n", at)} }

func TestAnOldTotalThatWasNotFollowedIsNoGrowth(t *testing.T) {
	t.Run("the agent dropped it", func(t *testing.T) {
		s := script{}
		s.report("a", 3, 400, 60, func(at int) []string {
			return []string{oldSum("n", at), oldSum("noise.n", at), oldHistogram("noise.h", at)}
		})
		s.restart(141, func(c *Config) { c.Rules = relabel.Rules{} })
		epochs := s.play(400)
		for _, name := range []string{"noise.n", "noise.h"} {
			epochs.wantNeverAbove(t, name, 100)
			epochs.wantRightOrFlagged(t, 180, name, 100)
			epochs.wantRight(t, 300, name, 100)
		}
	})
	t.Run("the sender dropped it", func(t *testing.T) {
		s := script{}
		s.report("a", 3, 123, 60, onlyOldSum)
		s.report("a", 183, 400, 60, func(at int) []string { return []string{oldSum("n", at), oldHistogram("h", at)} })
		epochs := s.play(400)
		epochs.wantNeverAbove(t, "h", 100)
		epochs.wantRightOrFlagged(t, 180, "h", 100)
		epochs.wantRight(t, 300, "h", 100)
	})
}

func TestResumedSeriesTakeTheNewChoiceOfLabels(t *testing.T) {
	s := script{}
	s.report("a", 3, 100, 10, func(at int) []string { return []string{oldSum("n", at, "card", "1234")} })
	s.restart(41, func(c *Config) {
		c.Resource, c.Rules.DropLabels = []string{"service.instance.id"}, relabel.Patterns{"card"}
	})
	epochs := s.play(100)
	epochs.wantRightOrFlagged(t, 10, "n", 100)
	for opens := 40; opens < 100; opens += 10 {
		if series := epochs[opens].Metrics[0].Series; len(series) != 1 || series[0].Labels.String() != `{service.instance.id="a"}` {
			t.Errorf("at %d s the series are %v", opens, series)
		}
	}
}

func TestDeltasThatComeNewestFirstAreFlagged(t *testing.T) {
	s, report := script{}, func(at int) []string { return []string{metric("n", "sum", 1, point(at-60, at, valued(600)))} }
	s.report("a", 63, 123, 60, report)
	for i, at := range []int{303, 243, 183} {
		s.post(304+i, request("a", report(at)...))
	}
	s.report("a", 363, 543, 60, report)
	epochs := s.play(600)
	epochs.wantRightOrFlagged(t, 60, "n", 100)
	epochs.wantRight(t, 480, "n", 100)
	if total := epochs.total("n"); total != 9*600 {
		t.Errorf("the epochs add up to %v", total)
	}
}

// The JavaScript SDK starts a series at its first measurement. Here all the traffic moves to a new one.
func TestASeriesWithAStartOfItsOwnKeepsStepWithTheOthers(t *testing.T) {
	const moved = 163
	for _, temporality := range []int{1, 2} {
		s := script{}
		s.report("a", 63, 400, 60, func(at int) []string {
			since := map[int]int{1: at - 60, 2: longAgo}[temporality]
			var points []string
			if since < moved {
				points = append(points, point(since, at, valued(10*(min(at, moved)-since), "status", "200")))
			}
			if from := max(since, moved); at > moved {
				points = append(points, point(from, at, valued(10*(at-from), "status", "503")))
			}
			return []string{metric("n", "sum", temporality, points...)}
		})
		s.play(400).wantRight(t, 120, "n", 100)
	}
}

func TestAGaugeAndItsReplacementAreNotAddedWithoutAFlag(t *testing.T) {
	s := script{}
	for instance, life := range map[string][2]int{"old": {1, 32}, "new": {34, 80}} {
		s.report(instance, life[0], life[1], 1, func(at int) []string { return []string{metric("g", "gauge", 0, point(life[0]-1, at, valued(40)))} })
	}
	epochs := s.play(80)
	epochs.wantRightOrFlagged(t, 0, "g", 40)
	epochs.wantRight(t, 60, "g", 40)
}

func TestAStepOfASendersClockIsFlagged(t *testing.T) {
	for _, step := range []int{-8, 20} {
		s := script{}
		s.report("a", 3, 600, 60, func(at int) []string {
			date := at
			if at > 150 {
				date += step
			}
			return []string{metric("n", "sum", 2, point(longAgo, date, valued(10*(at-longAgo))))}
		})
		epochs := s.play(600)
		epochs.wantRightOrFlagged(t, 60, "n", 100)
		epochs.wantRight(t, 400, "n", 100)
	}
}

func TestWhatASlowSenderLosesIsFlaggedInEveryEpoch(t *testing.T) {
	t.Run("a series", func(t *testing.T) {
		s, long := script{}, strings.Repeat("q", 300)
		s.report("a", 3, 300, 60, func(at int) []string {
			return []string{oldSum("n", at), oldSum("n", at, "query", long), metric("g", "gauge", 0, point(longAgo, at, valued(1)), point(longAgo, at, valued(9, "query", long)))}
		})
		epochs := s.play(300)
		epochs.wantRightOrFlagged(t, 0, "n", 200)
		epochs.wantRightOrFlagged(t, 0, "g", 10)
	})
	t.Run("a request", func(t *testing.T) {
		s := script{}
		s.report("a", 3, 400, 60, onlyOldSum)
		s.report("b", 4, 184, 60, func(int) []string { return []string{"{"} })
		s.play(240).wantRightOrFlagged(t, 0, "n", 200)
		s.play(400).wantRight(t, 270, "n", 100)
	})
}

func TestGaugesThatMergeAcrossRequestsAreFlagged(t *testing.T) {
	s := script{}
	for user, value := range map[string]int{"u1": 40, "u2": 2} {
		s.report("a", 3, 50, 10, func(at int) []string {
			return []string{metric("g", "gauge", 0, point(longAgo, at, valued(value, "user", user)))}
		})
	}
	s.play(50).wantRightOrFlagged(t, 0, "g", 42)
}

func TestShortProcessesThatOverlapAllCount(t *testing.T) {
	r, lives := newTimedRig(), []time.Duration{291, 99, 379, 362, 22, 20, 221, 376, 159, 100, 175, 21, 96, 181, 203, 101, 100, 95, 189, 123}
	for i, life := range lives {
		r.clock = time.Second + time.Duration(i)*100*time.Millisecond
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1}`, r.now()-life*time.Millisecond, r.now())))))
	}
	r.close()
	if got := figuresOf(r.last).n; got != float64(len(lives)) {
		t.Errorf("%v of %d are counted", got, len(lives))
	}
}

func TestAReportOfManyMinutesIsSpreadOverThem(t *testing.T) {
	for _, interval := range []int{300, 600} {
		for _, temporality := range []int{1, 2} {
			s := script{}
			s.report("a", 3, 6*interval, interval, func(at int) []string {
				since := map[int]int{1: at - interval, 2: longAgo}[temporality]
				return []string{metric("n", "sum", temporality, point(since, at, valued(10*(at-since))))}
			})
			epochs := s.play(6 * interval)
			epochs.wantNeverAbove(t, "n", 100)
			epochs.wantRight(t, 3*interval, "n", 100)
		}
	}
}

// partOfDeltas is one request of a report, with routes that each grew by so much.
func partOfDeltas(name string, at, interval, first, routes, growth int) string {
	points := make([]string, routes)
	for i := range points {
		points[i] = point(at-interval, at, valued(growth, "route", fmt.Sprint(first+i)))
	}
	return request("a", metric(name, "sum", 1, points...))
}

func TestALostOrLatePartOfABusyDeltaReportIsFlagged(t *testing.T) {
	testtool.Long(t)
	const lost = 1000
	for _, interval := range []int{2, 5, 10, 20, 60} {
		for _, late := range []int{lost, 6, 10, 25} {
			for phase := 1; phase < 10; phase += 4 {
				for name, want := range map[string]float64{"n": 2000, "other": 1000} {
					t.Run(fmt.Sprint(interval, " ", late, " ", phase, " ", name), func(t *testing.T) {
						s := script{}
						for at := 60 + phase; at < 800; at += interval {
							delay := 0
							if at == 300+phase {
								delay = late
							}
							s.post(at, partOfDeltas("n", at, interval, 0, 10, 10*interval))
							s.post(at+delay, partOfDeltas(name, at, interval, 10, 10, 10*interval))
						}
						epochs := s.play(780)
						epochs.wantRightOrFlagged(t, 130, name, want)
						epochs.wantRight(t, 700, name, want)
					})
				}
			}
		}
	}
}

// Each request adds 1,500 bytes, and a route has two in a report on average.
func TestAFewLargeDeltasAreNoBusySeries(t *testing.T) {
	s, random, flagged := script{}, rand.New(rand.NewPCG(1, 1)), 0
	s.report("a", 13, 5000, 10, func(at int) []string {
		var routes [5]int
		for range 5 + random.IntN(11) {
			routes[random.IntN(len(routes))] += 1500
		}
		var points []string
		for route, bytes := range routes {
			if bytes > 0 {
				points = append(points, point(at-10, at, valued(bytes, "route", fmt.Sprint(route))))
			}
		}
		return []string{metric("n", "sum", 1, points...)}
	})
	s.play(5000).each(30, "n", func(_ int, _ float64, flag bool) {
		if flag {
			flagged++
		}
	})
	if flagged > 5 {
		t.Errorf("%d of 500 epochs are flagged", flagged)
	}
}

func TestALostPartOfADeltaReportIsFlaggedSoonAfterARestart(t *testing.T) {
	s := script{}
	for at := 13; at < 300; at += 10 {
		s.post(at, partOfDeltas("n", at, 10, 0, 5, 200))
		if at != 223 {
			s.post(at, partOfDeltas("n", at, 10, 5, 5, 200))
		}
	}
	s.restart(200, func(*Config) {})
	s.play(300).wantRightOrFlagged(t, 210, "n", 2000)
}

// A report that has lost the part with those series is the same bytes.
func TestQuietSeriesThatADeltaReportLacksAreTakenForIdle(t *testing.T) {
	s := script{}
	for at := 63; at < 300; at += 60 {
		s.post(at, partOfDeltas("n", at, 60, 0, 100, 3))
		if at != 183 {
			s.post(at, partOfDeltas("n", at, 60, 100, 100, 3))
		}
	}
	s.play(300).each(120, "n", func(opens int, value float64, flagged bool) {
		want := 100.0
		if 180 <= opens && opens < 240 {
			want = 50
		}
		if flagged || math.Abs(value-want) > want/20 {
			t.Errorf("at %d s n is %v (flagged: %v), want %v", opens, value, flagged, want)
		}
	})
}

// A sender whose second route was idle for that minute sends the same bytes, and is flagged too.
func TestALostPartOfADeltaReportIsFlagged(t *testing.T) {
	s := script{}
	for at := 63; at < 300; at += 60 {
		for _, route := range []string{"/a", "/b"} {
			if at != 183 || route == "/a" {
				s.post(at, request("a", metric("n", "sum", 1, point(at-60, at, valued(300, "route", route)))))
			}
		}
	}
	s.play(300).wantRightOrFlagged(t, 120, "n", 100)
}

func TestAHistogramWithANewStartAndALowerBucketHasBegunAnew(t *testing.T) {
	s := script{}
	for at, c := range map[int][3]int{13: {3, 10, 0}, 23: {3, 20, 0}, 34: {24, 5, 95}} {
		buckets := fmt.Sprintf(`"count": %d, "explicitBounds": [1], "bucketCounts": [%d, %d]`, c[1]+c[2], c[1], c[2])
		s.post(at, request("", metric("h", "histogram", 2, point(c[0], at, buckets))))
	}
	if total := s.play(50).total("h"); total != 120 {
		t.Errorf("the epochs add up to %v of 120", total)
	}
}

func TestLateGrowthMakesNoEpochTooHigh(t *testing.T) {
	gap, backlog, restart, crash, stall := script{}, script{}, script{}, script{}, script{}
	gap.report("a", 1, 29, 2, onlyOldSum)
	gap.report("a", 131, 239, 2, onlyOldSum)
	for at := 1; at < 240; at += 2 {
		backlog.post(max(at, 131*min(at/30, 1)), request("a", onlyOldSum(at)...))
	}
	for _, s := range []script{restart, crash, stall} {
		s.report("a", 33, 213, 60, onlyOldSum)
	}
	restart.restart(103, func(*Config) {})
	crash.do(103, func(r *rig) {
		note := <-r.checkpoints
		r.start()
		r.Recall(note)
		r.Recover(&books{batchCheckpoints: r.sink.batchCheckpoints})
	})
	stall.do(108, func(r *rig) {
		r.sink.stall = func() { r.clock += 2 * time.Second }
	})
	for name, c := range map[string]struct {
		script
		want string
	}{
		"after a gap":     {gap, "2380 [580 600 600 600]"},
		"after a backlog": {backlog, "2340 [580 600 560 600]"}, // It goes on 4 s further behind.
		"at a restart":    {restart, "1500 [0 300 600 600]"},
		"after a crash":   {crash, "1500 [0 300 600 600]"},
		"past the close":  {stall, "1500 [0 300 600 600]"},
	} {
		t.Run(name, func(t *testing.T) {
			epochs, minutes := c.playAndSettle(240)
			epochs.wantRightOrFlagged(t, 30, "n", 100)
			epochs.wantNeverAbove(t, "n", 100)
			if got := fmt.Sprint(epochs.total("n"), minutes); got != c.want {
				t.Errorf("the answers and the minutes have %s, want %s", got, c.want)
			}
		})
	}
}

// That release wrote the file after this sender's reports at 3 and 13 s.
func TestTheLastReleasesStateOpens(t *testing.T) {
	state, err := os.ReadFile("testdata/state-78fb152")
	testtool.Must(t, err)
	s := script{}
	s.do(20, func(r *rig) { r.Resume(state) })
	s.report("a", 23, 100, 10, func(at int) []string { return []string{oldSum("n", at), oldHistogram("h", at)} })
	epochs := s.play(100)
	for _, name := range []string{"n", "h"} {
		epochs.wantRight(t, 40, name, 100)
		if total := epochs.total(name); total != 800 {
			t.Errorf("%s adds up to %v", name, total)
		}
	}
}

func TestARepeatIsKnownAfterAStopThatIsTooLongForTheTotals(t *testing.T) {
	s, report := script{}, request("a", metric("n", "sum", 1, point(2, 3, valued(100))))
	s.post(3, report)
	s.do(5, func(r *rig) {
		r.stop()
		note := <-r.Checkpoints()
		r.start()
		r.Recall(note)
	})
	s.post(45, report)
	if total := s.play(60).total("n"); total != 100 {
		t.Errorf("the epochs add up to %v", total)
	}
}

func TestAGaugeThatWaitedForTheAgentIsFlaggedAndNotRejected(t *testing.T) {
	s, report := script{}, func(at int) []string { return []string{metric("g", "gauge", 0, point(longAgo, at, valued(40)))} }
	s.report("a", 3, 13, 10, report)
	s.restart(41, func(*Config) {})
	s.post(42, request("a", report(23)...))
	s.do(43, func(r *rig) {
		if drops := r.sink.Drops(); len(drops) > 0 {
			t.Errorf("the drops are %v", drops)
		}
	})
	s.play(50).wantRightOrFlagged(t, 0, "g", 40)
}

func TestARepeatOfAProcessThatHasBeenReplacedChangesNothing(t *testing.T) {
	s := script{}
	for start, end := range map[int]int{3: 33, 33: 200} {
		s.report("a", start+10, end, 10, func(at int) []string { return []string{metric("n", "sum", 2, point(start, at, valued(10*(at-start))))} })
	}
	s.post(104, request("a", metric("n", "sum", 2, point(3, 33, valued(300)))))
	s.play(200).wantRight(t, 10, "n", 100)
}

// A new process that observes its predecessor's total sends the same bytes, and for it the rise is all the growth.
func TestOfAProcessThatOutgrowsItsPredecessorAtOnceTheRiseCountsFlagged(t *testing.T) {
	for instance, want := range map[string]float64{"": 100, "b": 120} {
		s := script{}
		s.post(13, request("", metric("n", "sum", 2, point(3, 13, valued(10)))))
		s.post(23, request("", metric("n", "sum", 2, point(3, 23, valued(20)))))
		s.post(34, request(instance, metric("n", "sum", 2, point(24, 34, valued(100)))))
		epochs := s.play(50)
		epochs.wantRightOrFlagged(t, 30, "n", 100)
		if total := epochs.total("n"); total != want {
			t.Errorf("with the id %q the epochs add up to %v, want %v", instance, total, want)
		}
	}
}
