package otlp

// This file tests the rules on workers that send deltas under one resource, and whose reports end at about the same time.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// forked is workers that start one after another. Each counts about 500 a second, and now and then a rare status.
type forked struct {
	workers         int
	interval, apart time.Duration
	// grain is how fine their dates are.
	grain time.Duration
	// exits is when the first is replaced, if ever.
	exits time.Duration
}

func (f forked) life(rng *rand.Rand, worker int, start, end time.Duration) (all []delivery) {
	for last := start; last < end; {
		at := min(last+f.interval+time.Duration(rng.Int64N(3e6)), end)
		pointOf := func(value int64, status int) string {
			return fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %s}`,
				begin*time.Second+last.Truncate(f.grain), begin*time.Second+at.Truncate(f.grain), valued(int(value), "status", strconv.Itoa(status)))
		}
		points := []string{pointOf(max((at-last).Milliseconds()/2-int64(10*worker), 0), 0)}
		for status := 1; status < 4; status++ {
			if rng.IntN(3) == 0 {
				points = append(points, pointOf(int64(1+worker), status))
			}
		}
		rng.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
		all, last = append(all, delivery{at: at, body: request("", metric("n", "sum", 1, points...))}), at
	}
	return all
}

func (f forked) deliveries(rng *rand.Rand) (all []delivery) {
	first := within(rng, time.Second, 3*time.Second)
	for worker := range f.workers {
		start := first + time.Duration(worker)*f.apart
		if worker == 0 && f.exits > 0 {
			all, start = f.life(rng, worker, start, f.exits), f.exits+10*time.Millisecond
		}
		all = append(all, f.life(rng, worker, start, poolEnds)...)
	}
	slices.SortStableFunc(all, byArrival)
	return all
}

func TestWorkersWhoseDeltasEndTogetherStayApart(t *testing.T) {
	for _, seed := range seedsWith(777, 1404, 1591, 3085, 6324) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 15))
			f := forked{
				workers: 2 + rng.IntN(2), interval: []time.Duration{15, 30, 60}[rng.IntN(3)] * time.Second,
				apart: []time.Duration{1, 20, 3000}[rng.IntN(3)] * time.Millisecond, grain: []time.Duration{1, time.Millisecond}[rng.IntN(2)],
				exits: time.Duration(rng.IntN(2)) * within(rng, 70*time.Second, 200*time.Second),
			}
			tr, want, flagged := &trial{rig: newTimedRig(), t: t, pending: f.deliveries(rng)}, 5000*float64(f.workers), 0
			for opens := time.Duration(0); opens < poolEnds; opens += epochLength {
				switch got := tr.playEpoch(opens); {
				case opens < f.interval+epochLength: // Some worker has yet to report.
				case strings.Contains(got.flagged, "n"):
					flagged++
				case math.Abs(got.n-want) > want/20:
					t.Errorf("%+v: at %v n is %v with no flag", f, opens, got.n)
				}
			}
			if f.exits == 0 && flagged > 6 {
				t.Errorf("%+v: %d epochs are flagged", f, flagged)
			}
		})
	}
}

func TestAWorkersIdleDeltaIsNotMissedAfterTheAgentsRestart(t *testing.T) {
	s := script{}
	for _, first := range []int{12, 14} {
		s.report("", first, 400, 10, func(at int) []string {
			return []string{metric("n", "sum", 1, point(at-10, at, valued(100)), point(at-10, at, valued(1, "status", strconv.Itoa(at/10%4))))}
		})
	}
	s.restart(109, func(*Config) {})
	s.play(400).wantRight(t, 130, "n", 202)
}

// A Collector that removes an attribute leaves twins, and may split them over two requests.
func TestTwinsPassForNoOtherWorkers(t *testing.T) {
	t.Run("one began late", func(t *testing.T) {
		s := script{}
		for at := 33; at < 400; at += 30 {
			early, late := point(at-30, at, valued(3000)), point(at-9, at, valued(1))
			if at == 123 {
				s.post(at, request("a", metric("n", "sum", 1, early)))
				s.post(at, request("a", metric("n", "sum", 1, late)))
			} else {
				s.post(at, request("a", metric("n", "sum", 1, early, late)))
			}
		}
		s.play(400).wantRight(t, 60, "n", 1000)
	})
	t.Run("their start never moves", func(t *testing.T) {
		s := script{}
		s.report("a", 33, 400, 30, func(at int) []string {
			return []string{metric("n", "sum", 1, point(3, at, valued(1200)), point(3, at, valued(1800)))}
		})
		s.play(400).wantRight(t, 60, "n", 1000)
	})
}
