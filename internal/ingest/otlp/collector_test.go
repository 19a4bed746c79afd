package otlp

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// burst is so many requests with one status and duration.
type burst struct {
	status  int
	seconds float64
	count   int
}

// exponentialOf returns the fields of an exponential histogram's point, at the finest scale at which it has 160 buckets or fewer.
func exponentialOf(bursts []burst) string {
	for scale := 20; ; scale-- {
		counts := map[int]int{}
		for _, b := range bursts {
			counts[int(math.Ceil(math.Ldexp(math.Log2(b.seconds), scale)))-1] += b.count
		}
		indexes := slices.Sorted(maps.Keys(counts))
		if first, last := indexes[0], indexes[len(indexes)-1]; last-first < 160 {
			var buckets []string
			for i := first; i <= last; i++ {
				buckets = append(buckets, fmt.Sprint(counts[i]))
			}
			return fmt.Sprintf(`"scale": %d, "positive": {"offset": %d, "bucketCounts": [%s]}`, scale, first, strings.Join(buckets, ","))
		}
	}
}

// totalsOf returns the running totals of some bursts, with one point in each metric: the counter n, and the histograms h and x.
func totalsOf(bursts []burst, start, at time.Duration) (metrics []string) {
	var sums, explicit, exponential []string
	for _, status := range []int{200, 503} {
		own, count, slow := slices.DeleteFunc(slices.Clone(bursts), func(b burst) bool { return b.status != status }), 0, 0
		for _, b := range own {
			if count += b.count; b.seconds > 0.05 {
				slow += b.count
			}
		}
		if count == 0 {
			continue
		}
		head := fmt.Sprintf(`"startTimeUnixNano": "%d", "timeUnixNano": "%d", "attributes": [{"key": "status", "value": {"intValue": %d}}]`,
			begin*time.Second+start, begin*time.Second+at, status)
		sums = append(sums, metric("n", "sum", 2, fmt.Sprintf(`{%s, "asInt": %d}`, head, count)))
		explicit = append(explicit, metric("h", "histogram", 2, fmt.Sprintf(`{%s, "count": %d, "explicitBounds": [0.05], "bucketCounts": [%d, %d]}`, head, count, count-slow, slow)))
		exponential = append(exponential, metric("x", "exponentialHistogram", 2, fmt.Sprintf(`{%s, "count": %d, %s}`, head, count, exponentialOf(own))))
	}
	gauge := metric("g", "gauge", 0, fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": 75}`, begin*time.Second+at))
	return slices.Concat(sums, explicit, exponential, []string{gauge, strings.Replace(gauge, `"g"`, `"other"`, 1)})
}

// A service on a starved host reports through a Collector, which cuts its reports into batches of five points and sends those side by side.
func TestBatchesThatOvertakeEachOtherLoseNoGrowth(t *testing.T) {
	const lastsFor = 300 * time.Second
	for seed := range *schedules / 10 {
		rng := rand.New(rand.NewPCG(seed, 5))
		stall := func(most time.Duration) time.Duration {
			if rng.IntN(8) == 0 {
				return within(rng, 0, most)
			}
			return within(rng, 0, 20*time.Millisecond)
		}
		worst, start := within(rng, time.Second, 30*time.Second), within(rng, 10*time.Second, 20*time.Second)
		bursts := []burst{{200, 0.01, 900}, {200, 0.1, 30}, {200, 0.2, 30}, {503, 40, 40}}
		servedAt := []time.Duration{start + stall(worst), within(rng, 60*time.Second, 100*time.Second), 0, 0}
		servedAt[2] = servedAt[1] + within(rng, 0, 3*time.Second)
		servedAt[3] = servedAt[2] + within(rng, 0, 3*time.Second)
		var pending []delivery
		var batch []string
		for at := start + epochLength/4; at < lastsFor; at += epochLength/4 + stall(worst/2) {
			served, _ := slices.BinarySearch(servedAt, at)
			for batch = append(batch, totalsOf(bursts[:served], start, at)...); len(batch) >= 5; batch = batch[5:] {
				pending = append(pending, delivery{at: at + stall(worst), body: request("a", batch[:5]...)})
			}
		}
		slices.SortStableFunc(pending, byArrival)
		tr, counted := &trial{rig: newTimedRig(), pending: pending}, map[string]float64{}
		for opens := time.Duration(0); opens < lastsFor+2*worst; opens += epochLength {
			if rng.IntN(8) == 0 { // The agent stalls too.
				tr.deliver(opens + within(rng, 0, epochLength))
			} else {
				tr.deliver(opens + epochLength - tr.lead())
				tr.tick()
				tr.deliver(opens + epochLength)
			}
			tr.clock = opens
			tr.end()
			for i := range tr.last.Metrics {
				if m := &tr.last.Metrics[i]; m.Nodes > 0 {
					counted[m.Name] += amountOf(m)
				}
			}
		}
		if counted["n"] != 1000 || counted["h"] != 1000 || counted["x"] != 1000 {
			t.Errorf("seed %d: the epochs hold %v, %v and %v of 1000", seed, counted["n"], counted["h"], counted["x"])
		}
	}
}
