package otlp

// This file tests healthy senders at the usual intervals: gauges whose series come and go, and a process's first reports.

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
)

// movingWorkers returns the reports of ten workers, of which some change their state now and then. A state with none is left out.
// startOf gives a point's start time from when its state last appeared.
func movingWorkers(rng *rand.Rand, interval, until int, hasCompany bool, startOf func(appeared int) string) script {
	s, first := script{}, 1+rng.IntN(10)
	workers, appeared, stays := [3]int{10}, [3]int{first, first, first}, 3
	s.report("a", first+interval, until, interval, func(at int) []string {
		if stays--; stays == 0 {
			before := workers
			workers, stays = [3]int{}, 2+rng.IntN(1+30/interval)
			workers[rng.IntN(3)] += 5
			workers[rng.IntN(3)] += 5
			for state := range before {
				if before[state] == 0 {
					appeared[state] = at - 1
				}
			}
		}
		var points []string
		for state, n := range workers {
			if n > 0 {
				points = append(points, fmt.Sprintf(`{%s "timeUnixNano": @%d, %s}`, startOf(appeared[state]), at, valued(n, "state", strconv.Itoa(state))))
			}
		}
		metrics := []string{metric("g", "gauge", 0, points...)}
		if hasCompany {
			metrics = append(metrics, metric("n", "sum", 2, point(first, at, fmt.Sprint(`"asInt": `, at))))
		}
		return metrics
	})
	return s
}

func TestAGaugeThatMovesBetweenSeriesNeverCountsTwice(t *testing.T) {
	for name, startOf := range map[string]func(int) string{
		"the process's start": func(int) string { return `"startTimeUnixNano": @1,` },
		"its own start":       func(appeared int) string { return fmt.Sprintf(`"startTimeUnixNano": @%d,`, appeared) },
		"no start":            func(int) string { return "" },
	} {
		for _, interval := range []int{1, 2, 5, 10, 15, 60} {
			for seed := range uint64(6) {
				t.Run(fmt.Sprint(name, " ", interval, " ", seed), func(t *testing.T) {
					until := 100 + 15*interval
					movingWorkers(rand.New(rand.NewPCG(seed, 1)), interval, until, seed%2 == 0, startOf).play(until).wantRightOrFlagged(t, 10+2*interval, "g", 10)
				})
			}
		}
	}
}

func TestWorkersWithASeriesEachAreNotTakenForAGaugeThatMoves(t *testing.T) {
	s := script{}
	for worker := range 5 {
		s.report("", 6+worker, 200, 5, func(at int) []string {
			return []string{metric("g", "gauge", 0, point(1+worker, at, valued(2, "pid", strconv.Itoa(worker))))}
		})
	}
	s.play(200).wantRight(t, 30, "g", 10)
}

func TestNoEpochIsShortWithNoFlagBetweenAProcesssFirstReports(t *testing.T) {
	for _, temporality := range []int{1, 2} {
		for _, interval := range []int{7, 12, 15, 25, 30, 45, 60} {
			for start := 1; start <= 10; start++ {
				t.Run(fmt.Sprint(temporality, " ", interval, " ", start), func(t *testing.T) {
					s, until := script{}, 150+4*interval
					s.report("a", start+interval, until, interval, func(at int) []string {
						from := []int{1: at - interval, 2: start}[temporality]
						return []string{metric("n", "sum", temporality, point(from, at, fmt.Sprint(`"asInt": `, 100*(at-from))))}
					})
					epochs := s.play(until)
					epochs.wantRightOrFlagged(t, (start+interval)/10*10+10, "n", 1000)
					epochs.wantRight(t, 100+2*interval, "n", 1000) // By then its reports have fallen in every part of an epoch.
				})
			}
		}
	}
}

func TestAShortJobsTotalCountsUpToTheStatedSize(t *testing.T) {
	for total, want := range map[int]string{10_000: "counter n=10000", 10_001: "counter n=0 incomplete"} {
		r := newRig()
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(7, 8, fmt.Sprint(`"asInt": `, total))))))
		if got := r.close(); got != want {
			t.Errorf("a total of %d in a second gives %q, want %q", total, got, want)
		}
	}
}
