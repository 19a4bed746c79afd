package otlp

// This file tests pools of workers with no ids as they start and crash. The agent has no fault.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

// stint is a process's life. It sends no last report.
type stint struct{ start, crash time.Duration }

// playStints returns each epoch's figures.
func playStints(t *testing.T, p pool, stints []stint, more ...delivery) (all []figures) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, s := range stints {
		more = append(more, slices.DeleteFunc(p.life(rng, "", s.start, poolEnds), func(d delivery) bool { return d.at >= s.crash })...)
	}
	slices.SortStableFunc(more, byArrival)
	tr := &trial{rig: newTimedRig(), t: t, pending: more}
	for opens := time.Duration(0); opens < poolEnds-time.Minute; opens += epochLength {
		all = append(all, tr.playEpoch(opens))
	}
	return all
}

// checkCrash wants each epoch after the first two minutes right or flagged, and the last not flagged.
func checkCrash(t *testing.T, all []figures, want float64) {
	t.Helper()
	for i, f := range all[12:] {
		if f.flagged == "gh" && math.Abs(f.n-want) > want/20 {
			t.Errorf("epoch %d has %v with no flag, want %v", 12+i, f.n, want)
		}
	}
	if all[len(all)-1].flagged != "gh" {
		t.Error("the last epoch is flagged")
	}
}

func TestAWorkerThatBeganBeforeTheFirstReportIsNoCauseForDoubt(t *testing.T) {
	const s = time.Second
	// An old total makes the resource one of which more reports are expected at once.
	all := playStints(t, pool{interval: 30 * s, routes: 1}, []stint{{3 * s, poolEnds}, {13 * s, poolEnds}},
		delivery{at: 33 * s, body: request("", metric("old", "sum", 2, `{"startTimeUnixNano": "1", "timeUnixNano": "`+fmt.Sprint(int64(begin*s+33*s))+`", "asInt": 5000000000}`))})
	for i, f := range all[6:] {
		if f.flagged != "gh" || math.Abs(f.n-10000) > 100 {
			t.Errorf("epoch %d has %+v", 6+i, f)
		}
	}
}

func TestOneNewcomerDoesNotStandForAWholePoolThatCrashed(t *testing.T) {
	const s = time.Second
	for _, workers := range []time.Duration{2, 4} {
		var stints []stint
		for i := range workers {
			crash := 209*s + i*2*s
			stints = append(stints, stint{(2 + 2*i) * s, min(crash, 211*s)}, stint{crash, poolEnds})
		}
		checkCrash(t, playStints(t, pool{interval: 10 * s, routes: 1}, stints), 5000*float64(workers))
	}
}

func TestDeltasThatAreLostSoonAfterAReportAreMissed(t *testing.T) {
	const s = time.Second
	for _, interval := range []time.Duration{10 * s, 30 * s, 60 * s} {
		for percent := time.Duration(8); percent < 30; percent += 5 {
			for _, start := range []time.Duration{s, 4 * s, 7 * s} {
				p, crash := pool{interval: interval, routes: 1, isDelta: true}, start+180*s+interval*percent/100
				stints := []stint{{start, crash}, {crash, poolEnds}}
				checkCrash(t, playStints(t, p, stints), 5000)
				checkCrash(t, playStints(t, p, append(stints, stint{start + interval/2, poolEnds})), 10000)
			}
		}
	}
}

// lazyLife returns a process's deltas. Each report has one or two of four series, which start at their first measurements.
func lazyLife(rng *rand.Rand, start, end time.Duration) (all []delivery) {
	for last, tick := start, start+epochLength; tick < end; tick += epochLength {
		at, routes := tick+time.Duration(rng.Int64N(2e6)), rng.Perm(4)[:1+rng.IntN(2)]
		var points []string
		for _, route := range routes {
			points = append(points, fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", %s}`,
				begin*time.Second+last+time.Duration(rng.Int64N(10e6)), begin*time.Second+at, valued(5000/len(routes), "status", strconv.Itoa(route))))
		}
		all, last = append(all, delivery{at: at, body: request("", metric("n", "sum", 1, points...))}), at
	}
	return all
}

func TestForkedWorkersWhoseSeriesStartLateAreFlaggedOnlyForALoss(t *testing.T) {
	testtool.Long(t)
	const loss = 20
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 15))
		var reports []delivery
		workers, losesOne := 2+rng.IntN(3), seed%2 == 1
		for i := range workers {
			life := lazyLife(rng, 3*time.Second+time.Duration(rng.Int64N(4e6)), poolEnds)
			if i == 0 && losesOne {
				life = slices.Delete(life, loss-1, loss+rng.IntN(3))
			}
			reports = append(reports, life...)
		}
		all := playStints(t, pool{}, nil, reports...)
		checkCrash(t, all, 5000*float64(workers))
		if i := slices.IndexFunc(all[5:], func(f figures) bool { return f.flagged != "gh" }); i >= 0 && (!losesOne || 5+i < loss) {
			t.Errorf("seed %d: epoch %d is flagged", seed, 5+i)
		}
	}
}

func TestWorkersThatReportSomeTensOfMillisecondsApartAreNotFlagged(t *testing.T) {
	known.Bug(t, "Healthy OTLP workers with no id can stay flagged", "is flagged", func(t *testing.T) {
		for seed := range uint64(5) {
			rng := rand.New(rand.NewPCG(seed, 15))
			var reports []delivery
			for i := range time.Duration(3) {
				reports = append(reports, lazyLife(rng, 3*time.Second+i*jitter*2/3, poolEnds)...)
			}
			checkCrash(t, playStints(t, pool{}, nil, reports...), 15000)
		}
	})
}

func TestAWorkerThatHasNeverReportedTwiceInARowIsMissed(t *testing.T) {
	p, rng := pool{interval: 30 * time.Second, routes: 1, isDelta: true}, rand.New(rand.NewPCG(1, 1))
	first, second := p.life(rng, "", 5*time.Second, poolEnds), p.life(rng, "", 5*time.Second+3*time.Millisecond, poolEnds)
	// Both lose their second reports, and one its fourth.
	checkCrash(t, playStints(t, p, nil, slices.Concat(first[:1], first[2:], second[:1], second[2:3], second[4:])...), 10000)
}

func TestACrashIsMissedThoughTheSenderOnceLostAReport(t *testing.T) {
	const s = time.Second
	for start := s; start < 10*s; start += s {
		p, rng, crash := pool{interval: 10 * s, routes: 1}, rand.New(rand.NewPCG(1, 1)), start+180*s+1600*time.Millisecond
		first := slices.DeleteFunc(p.life(rng, "", start, poolEnds), func(d delivery) bool { return d.at >= crash })
		checkCrash(t, playStints(t, p, []stint{{crash + 400*time.Millisecond, poolEnds}}, slices.Delete(first, 1, 2)...), 5000)
	}
}
