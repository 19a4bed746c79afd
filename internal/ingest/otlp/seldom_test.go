package otlp

// This file tests senders of deltas whose series start at their first measurements, which may come well into an interval.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/testtool/known"
)

func pointOver(from, to time.Duration, value, status int) string {
	return fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %s}`,
		begin*time.Second+from, begin*time.Second+to, valued(value, "status", strconv.Itoa(status)))
}

// reportsFrom returns a process's reports, one an epoch. The function gives the metrics of the ith.
func reportsFrom(start time.Duration, metrics func(i int, last, at time.Duration) []string) (all []delivery) {
	for i, last := 0, start; last < poolEnds; i, last = i+1, last+epochLength {
		all = append(all, delivery{at: last + epochLength, body: request("", metrics(i, last, last+epochLength)...)})
	}
	return all
}

// checkHealthy wants each epoch after the first minute right, and not flagged.
func checkHealthy(t *testing.T, all []figures, want float64) {
	t.Helper()
	for i, f := range all[6:] {
		if f.flagged != "gh" || math.Abs(f.n-want) > want/20 {
			t.Errorf("epoch %d is flagged or wrong: %+v, want %v", 6+i, f, want)
			return
		}
	}
}

func TestAPeriodicJobIsNoSignOfACrash(t *testing.T) {
	for _, every := range []int{1, 2, 3} {
		for _, late := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
			t.Run(fmt.Sprint(every, late), func(t *testing.T) {
				reports := reportsFrom(3*time.Second, func(i int, last, at time.Duration) []string {
					metrics := []string{metric("busy", "sum", 1, pointOver(last, at, 5000, 0))}
					if i%every == 0 {
						metrics = append(metrics, metric("n", "sum", 1, pointOver(last+late, at, 120, 0)))
					}
					return metrics
				})
				for i, f := range playStints(t, pool{}, nil, reports...)[4:] {
					if f.flagged != "gh" {
						t.Fatalf("epoch %d is flagged", 4+i)
					}
				}
			})
		}
	}
}

// seldomGauges returns two workers' reports. Each has a gauge in every other, and its requests go round some routes.
func seldomGauges(routes int) (all []delivery) {
	for _, start := range []time.Duration{2 * time.Second, 5500 * time.Millisecond} {
		all = append(all, reportsFrom(start, func(i int, last, at time.Duration) []string {
			from := last
			if routes > 1 {
				from += 10 * time.Millisecond
			}
			metrics := []string{metric("n", "sum", 1, pointOver(from, at, 5000, i%routes))}
			if i%2 == 0 {
				metrics = append(metrics, metric("seldom", "gauge", 0, pointOver(last+epochLength/2, at, 7, 0)))
			}
			return metrics
		})...)
	}
	return all
}

func TestAGaugeThatSkipsReportsIsNoNewWorker(t *testing.T) {
	checkHealthy(t, playStints(t, pool{}, nil, seldomGauges(1)...), 10000)
}

func TestAGaugeThatSkipsReportsIsNoNewWorkerThoughNoDeltaFollowsOn(t *testing.T) {
	known.Bug(t, "Healthy OTLP workers with no id can stay flagged", "is flagged", func(t *testing.T) {
		checkHealthy(t, playStints(t, pool{}, nil, seldomGauges(2)...), 10000)
	})
}

func TestACrashIsMissedThoughTheNextProcessIsSlowToServe(t *testing.T) {
	const start, crash, boot = 3 * time.Second, 184500 * time.Millisecond, 500 * time.Millisecond
	p := pool{interval: epochLength, routes: 1, isDelta: true}
	next := p.life(rand.New(rand.NewPCG(1, 1)), "", crash+epochLength, poolEnds)
	next = append(next, delivery{at: crash + epochLength, body: request("", metric("n", "sum", 1, pointOver(crash+boot, crash+epochLength, 4750, 0)))})
	checkCrash(t, playStints(t, p, []stint{{start, crash}}, next...), 5000)
}

func TestAPoolsGaugeIsSoonTrustedAfterAWorkerIsReplaced(t *testing.T) {
	known.Bug(t, "Healthy OTLP workers with no id can stay flagged", "is flagged", func(t *testing.T) {
		const s = time.Second
		var reports []delivery
		for _, st := range []stint{{2 * s, 47 * s}, {47 * s, poolEnds}, {5500 * time.Millisecond, poolEnds}} {
			life := reportsFrom(st.start, func(i int, last, at time.Duration) []string {
				observed := last
				if i == 0 {
					observed = at
				}
				return []string{metric("n", "sum", 1, pointOver(last, at, 5000, 0)), metric("g", "gauge", 0, pointOver(observed, at, 7, 0))}
			})
			reports = append(reports, slices.DeleteFunc(life, func(d delivery) bool { return d.at >= st.crash })...)
		}
		for i, f := range playStints(t, pool{}, nil, reports...)[12:] {
			if f.flagged != "h" {
				t.Fatalf("epoch %d is flagged: %+v", 12+i, f)
			}
		}
	})
}
