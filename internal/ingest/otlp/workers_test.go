package otlp

// This file tests the rules on a service whose workers restart, and may share one resource. The agent has no fault.

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// pool is some workers that each count 500 a second in the counter n.
type pool struct {
	workers  int
	interval time.Duration
	// routes is how many series there are. All of a report's growth is in one of them.
	routes                    int
	isDelta, hasIDs, restarts bool
	// isForked starts the workers together, just before a close.
	isForked bool
	// isBrief has each process that restarts do so within its second interval.
	isBrief bool
}

const poolEnds = 700 * time.Second

// life returns the reports of one process.
func (p pool) life(rng *rand.Rand, id string, start, end time.Duration) (all []delivery) {
	totals := map[int]int64{}
	for last := start; last < end; {
		at, since, temporality := min(last+p.interval+time.Duration(rng.Int64N(6e6)), end), start, 2
		if p.isDelta {
			since, temporality = last, 1
			clear(totals)
		}
		totals[rng.IntN(p.routes)] += (at - last).Milliseconds() / 2
		var points []string
		for _, route := range slices.Sorted(maps.Keys(totals)) {
			points = append(points, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %s}`,
				begin*time.Second+since, begin*time.Second+at, valued(int(totals[route]), "status", strconv.Itoa(route))))
		}
		all, last = append(all, delivery{at: at, body: request(id, metric("n", "sum", temporality, points...))}), at
	}
	return all
}

func (p pool) deliveries(rng *rand.Rand, life func(rng *rand.Rand, id string, start, end time.Duration) []delivery) (all []delivery) {
	for worker := range p.workers {
		start := within(rng, time.Second, epochLength)
		if p.isForked {
			start = epochLength - time.Duration(rng.Int64N(50e6))
		}
		for start < poolEnds {
			end, id := poolEnds, ""
			if p.restarts {
				end = min(end, start+within(rng, 80*time.Second, 250*time.Second))
			}
			if p.restarts && p.isBrief {
				end = min(poolEnds, start+within(rng, p.interval, 2*p.interval))
			}
			if p.hasIDs {
				id = fmt.Sprint(worker, " ", start)
			}
			all, start = append(all, life(rng, id, start, end)...), end+10*time.Millisecond
		}
	}
	slices.SortStableFunc(all, byArrival)
	return all
}

// playEpoch delivers an epoch's reports, and returns its figures.
func (tr *trial) playEpoch(opens time.Duration) figures {
	tr.deliver(opens + epochLength - tr.lead())
	tr.tick()
	tr.deliver(opens + epochLength)
	tr.clock = opens
	tr.end()
	f := figuresOf(tr.last)
	tr.counted += f.n
	return f
}

func TestWorkersThatRestartGiveNoWrongFigure(t *testing.T) {
	for _, seed := range seedsWith(259, 301, 841, 1370, 3881) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 13))
			p := pool{
				workers: max(1, rng.IntN(4)), interval: []time.Duration{2, 5, 10, 15, 30, 60}[rng.IntN(6)] * time.Second, routes: 1 + 3*rng.IntN(2),
				isDelta: rng.IntN(2) == 0, hasIDs: rng.IntN(2) == 0, restarts: rng.IntN(5) < 3, isForked: rng.IntN(4) == 0,
			}
			tr := &trial{rig: newTimedRig(), t: t, pending: p.deliveries(rng, p.life)}
			want, flagged := 5000*float64(p.workers), 0
			for opens := time.Duration(0); opens < poolEnds; opens += epochLength {
				f := tr.playEpoch(opens)
				switch {
				case opens < calmUntil:
				case f.flagged != "gh":
					flagged++
				case math.Abs(f.n-want) > want/10:
					t.Errorf("%+v: at %v n is %v with no flag, want %v", p, opens, f.n, want)
				}
				if happened := want * float64(tr.clock) / float64(epochLength); tr.counted > happened {
					t.Fatalf("%+v: by %v the epochs hold %v of %v", p, tr.clock, tr.counted, happened)
				}
			}
			if steady := !p.restarts && (p.hasIDs || p.workers == 1); steady && flagged > 2*p.workers {
				t.Errorf("%+v: %d epochs are flagged", p, flagged)
			}
		})
	}
}
