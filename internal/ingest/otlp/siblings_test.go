package otlp

// This file tests the rules on workers whose SDK starts each series at its first measurement, as JavaScript's does.

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// siblings is a pool whose workers also have an up-down counter g of 75, and now and then count an error in e.
type siblings struct {
	pool
	// turn is how long all traffic stays with one route. There is no end of routes if the pool has only one.
	turn time.Duration
	// collides has workers often begin a route in the same millisecond.
	collides bool
	// hasOneStart dates the totals by their process's start instead, as Go's SDK does.
	hasOneStart bool
	// hasBareGauge adds a gauge with no start time, in which all the workers look like one quick process.
	hasBareGauge bool
}

// tracked is the series of one instrument, by their attribute.
type tracked map[int]*struct {
	start time.Duration
	total int
}

func (t tracked) add(key int, at time.Duration, amount int) {
	if t[key] == nil {
		t[key] = &struct {
			start time.Duration
			total int
		}{start: at}
	}
	t[key].total += amount
}

// report returns the instrument's metric, or nothing if it has no points.
func (t tracked) report(name string, at time.Duration, isDelta bool) []string {
	var points []string
	for _, key := range slices.Sorted(maps.Keys(t)) {
		s := t[key]
		if s.total == 0 {
			continue
		}
		points = append(points, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %s}`,
			begin*time.Second+s.start, begin*time.Second+at, valued(s.total, "status", strconv.Itoa(key))))
	}
	temporality := 2
	if isDelta {
		temporality = 1
		for key, s := range t {
			if s.total == 0 {
				delete(t, key)
			}
			s.start, s.total = at, 0
		}
	}
	if len(points) == 0 {
		return nil
	}
	return []string{metric(name, "sum", temporality, points...)}
}

func (p siblings) life(rng *rand.Rand, id string, start, end time.Duration) (all []delivery) {
	const step = 20 * time.Millisecond
	requests, errors, gauge := tracked{}, tracked{}, tracked{}
	start += time.Duration(rng.Int64N(1e6)) // No agent tells processes apart whose series have the very same start.
	gauge.add(0, start, 75)
	for now, last := start+step, start; last < end; {
		reported := last
		last = min(last+p.interval+time.Duration(rng.Int64N(6e6)), end)
		for ; now < last; now += step {
			route := int(now / p.turn)
			if p.routes > 1 {
				route %= p.routes
			}
			used := now
			if p.collides && now%p.turn < step && now-step > reported {
				used = now.Truncate(p.turn) + time.Duration(rng.IntN(3))*time.Millisecond
			}
			if p.hasOneStart && !p.isDelta {
				used = start
			}
			requests.add(route, min(used, now), 10)
			if rng.IntN(3000) == 0 {
				errors.add(rng.IntN(4), now, 1)
			}
		}
		metrics := slices.Concat(requests.report("n", last, p.isDelta), errors.report("e", last, p.isDelta),
			[]string{strings.Replace(gauge.report("g", last, false)[0], "true", "false", 1)})
		if p.hasBareGauge {
			metrics = append(metrics, metric("bare", "gauge", 0, fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": 1}`, begin*time.Second+last)))
		}
		rng.Shuffle(len(metrics), func(i, j int) { metrics[i], metrics[j] = metrics[j], metrics[i] })
		all = append(all, delivery{at: last, body: request(id, metrics...)})
	}
	return all
}

func TestSeriesThatStartAtTheirFirstUseGiveNoWrongFigure(t *testing.T) {
	for _, seed := range seedsWith(340, 374, 588, 593, 613, 705, 772, 786, 914, 988, 1450, 1560, 1900, 1901, 4502) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSiblings(t, seed)
		})
	}
}

func TestWorkersThatComeAndGoGiveNoWrongFigure(t *testing.T) {
	for _, seed := range []uint64{2952, 4682, 7267, 8632, 19192, 25377, 33217, 35397, 43672, 47842, 74427, 127522} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkSiblings(t, seed) })
	}
}

// checkSiblings draws a pool, and judges its epochs.
func checkSiblings(t *testing.T, seed uint64) {
	t.Helper()
	rng := rand.New(rand.NewPCG(seed, 14))
	p := siblings{turn: []time.Duration{7, 23, 100}[rng.IntN(3)] * time.Second, pool: pool{
		workers: 1 + rng.IntN(3), interval: []time.Duration{5, 10, 30, 60}[rng.IntN(4)] * time.Second, routes: 1 + 3*rng.IntN(2),
		isDelta: rng.IntN(2) == 0, hasIDs: rng.IntN(4) == 0, restarts: rng.IntN(4) == 0, isForked: rng.IntN(4) == 0,
	}}
	p.collides, p.hasBareGauge = rng.IntN(2) == 0, seed%3 == 1
	if seed%5 == 2 {
		p.restarts, p.isBrief, p.hasOneStart = true, rng.IntN(4) > 0, rng.IntN(2) == 0
	}
	tr := &trial{rig: newTimedRig(), t: t, pending: p.deliveries(rng, p.life)}
	want, flagged, allowed := float64(p.workers), 0, 0.1
	if p.isBrief && p.interval == epochLength { // It passes for a sender with no timer.
		allowed = 0.26
	}
	for opens := time.Duration(0); opens < poolEnds; opens += epochLength {
		f := tr.playEpoch(opens)
		switch {
		case opens < p.interval+2*epochLength: // Some worker has yet to report.
		case opens < calmUntil && p.isForked: // Its second report may miss a close, and one that has reported once is not missed.
		case !strings.Contains(f.flagged, "g") && f.g != 75*want:
			t.Errorf("%+v: at %v g is %v with no flag", p, opens, f.g)
		case strings.Contains(f.flagged, "n"):
			if opens >= calmUntil {
				flagged++
			}
		case math.Abs(f.n-5000*want) > 5000*want*allowed:
			t.Errorf("%+v: at %v n is %v with no flag", p, opens, f.n)
		}
		if happened := 5000 * want * float64(tr.clock) / float64(epochLength); tr.counted > happened {
			t.Fatalf("%+v: by %v the epochs hold %v of %v", p, tr.clock, tr.counted, happened)
		}
	}
	if !p.restarts && !p.isDelta && flagged > 6 {
		t.Errorf("%+v: %d epochs are flagged", p, flagged)
	}
}

func TestAWorkersFirstErrorEndsNoSeriesOfAnother(t *testing.T) {
	s := script{}
	for start, failed := range map[int]int{2: 190, 12: 244} {
		s.report("", start+60, 500, 60, func(at int) []string {
			metrics := []string{upDown("g", point(start, at, valued(7)))}
			if at > failed {
				metrics = append(metrics, metric("errors", "sum", 2, point(failed, at, valued(1))))
			}
			return metrics
		})
	}
	epochs := s.play(500)
	epochs.wantRight(t, 140, "g", 14)
	if total := epochs.total("errors"); total != 2 {
		t.Errorf("the errors add up to %v", total)
	}
}

func TestATotalThatIsDatedAnewPassesForNoOtherWorkers(t *testing.T) {
	for _, workers := range [][]int{{2}, {2, 7}} {
		s := script{}
		for _, start := range workers {
			s.report("", start+10, 300, 10, func(at int) []string {
				metrics := []string{metric("other", "sum", 2, point(start, at, valued(at)))}
				if start == 2 {
					metrics = append(metrics, metric("n", "sum", 2, point(at-2, at, valued(at-start))))
				}
				return metrics
			})
		}
		if total := s.play(300).total("n"); total > 290 {
			t.Errorf("with %d workers the epochs add up to %v", len(workers), total)
		}
	}
}

func TestASeriesThatIsNewInAnEarlyLastReportGivesNoWrongFigure(t *testing.T) {
	for _, interval := range []int{30, 60} {
		for exits := 2; exits < interval; exits += 3 {
			t.Run(fmt.Sprint(interval, exits), func(t *testing.T) {
				s, first := withOtherService(200), 20+interval
				old := func(at int) string { return point(20, at, valued(10*interval, "route", "old")) }
				s.post(first, request("a", metric("n", "sum", 2, old(first))))
				s.post(first+exits, request("a", metric("n", "sum", 2, old(first+exits), point(20, first+exits, valued(10*exits, "route", "new")))))
				epochs := s.play(200)
				epochs.each(first, "n", func(opens int, value float64, flagged bool) {
					if opens+10 <= first+interval+exits && !flagged && math.Abs(value-200) > 5 || !flagged && value > 205 {
						t.Errorf("at %d s n is %v with no flag", opens, value)
					}
				})
			})
		}
	}
}
