package otlp

// This file tests a process that crashes and is soon replaced, which leaves a hole in its sender's time.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

// relay is a process that counts 500 a second in n until it crashes, and the one that follows it.
type relay struct {
	interval, start, crash time.Duration
	// The second process starts after down, and first measures after boot more.
	down, boot time.Duration
	// lost is the number of a report that is lost, or zero.
	lost int
	// isLazy starts each series at its first measurement. turn is how long all traffic stays with one series.
	isDelta, isLazy, hasIDs, hasGauge bool
	turn                              time.Duration
}

func newRelay(rng *rand.Rand) relay {
	sometimes := func() bool { return rng.IntN(2) == 0 }
	p := relay{
		interval: []time.Duration{2, 5, 10, 10, 15, 30, 60}[rng.IntN(7)] * time.Second, start: within(rng, time.Second, 11*time.Second),
		down: within(rng, 0, time.Second/2), boot: within(rng, 0, time.Second), turn: []time.Duration{7 * time.Second, time.Hour}[rng.IntN(2)],
		isDelta: sometimes(), isLazy: sometimes(), hasIDs: rng.IntN(4) == 0, hasGauge: sometimes(),
	}
	p.crash = p.start + 250*time.Second + within(rng, 0, p.interval/time.Duration(1+2*rng.IntN(2)))
	if sometimes() {
		p.lost = 2 + rng.IntN(int(249*time.Second/p.interval)-1)
	}
	return p
}

func (p relay) life(rng *rand.Rand, id string, start, serves, end time.Duration) (all []delivery) {
	const step = 20 * time.Millisecond
	requests := tracked{}
	for now, last := serves+step, start; last+p.interval < end; {
		began := start
		if p.isDelta {
			began = last
		}
		last += p.interval + time.Duration(rng.Int64N(3e6))
		for ; now < last; now += step {
			if p.isLazy {
				began = now
			}
			requests.add(int(now/p.turn)%4, began, 10)
		}
		metrics := requests.report("n", last, p.isDelta)
		if p.hasGauge {
			metrics = append(metrics, metric("g", "gauge", 0, fmt.Sprintf(`{"timeUnixNano": "%d", "asInt": 75}`, begin*time.Second+last)))
		}
		if !p.hasIDs {
			id = ""
		}
		all = append(all, delivery{at: last, body: request(id, metrics...)})
	}
	return all
}

func (p relay) deliveries(rng *rand.Rand) []delivery {
	first := p.life(rng, "first", p.start, p.start, p.crash)
	if p.lost > 0 {
		first = slices.Delete(first, p.lost-1, p.lost)
	}
	return append(first, p.life(rng, "second", p.crash+p.down, p.crash+p.down+p.boot, poolEnds)...)
}

func TestAQuickRestartGivesNoWrongFigure(t *testing.T) {
	for _, seed := range seedsWith() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 16))
			p := newRelay(rng)
			all := playStints(t, pool{}, nil, p.deliveries(rng)...)
			// Nothing was served from the crash until the boot's end.
			least, most := 5000*0.95-float64(countAt(p.down+p.boot)), 5000*1.05
			for i, f := range all[20:] {
				if !strings.Contains(f.flagged, "n") && (f.n < least || f.n > most) {
					t.Errorf("%+v: epoch %d has %v with no flag", p, 20+i, f.n)
				}
			}
			if strings.Contains(all[len(all)-2].flagged, "n") && strings.Contains(all[len(all)-1].flagged, "n") {
				t.Errorf("%+v: the last epochs are flagged", p)
			}
		})
	}
}

// sparseLife returns the deltas of a process that has a few events an interval, each in a series of its own. One report is held up by a stall.
func sparseLife(rng *rand.Rand, start, interval time.Duration, stalled int) (all []delivery) {
	for i, last := 1, start; last < poolEnds; i++ {
		at := last + interval + time.Duration(rng.Int64N(3e6))
		if i == stalled {
			at += interval / 8
		}
		var points []string
		if i <= 3 { // More reports are expected once a series has followed on.
			points = append(points, pointOver(last, at, 1, 0))
		}
		for event := range 1 + rng.IntN(3) {
			points = append(points, pointOver(within(rng, last, at), at, 1, 10*i+event))
		}
		all, last = append(all, delivery{at: at, body: request("", metric("n", "sum", 1, points...))}), at
	}
	return all
}

func TestASenderOfFewEventsIsSoonTrustedAfterAStall(t *testing.T) {
	testtool.Long(t)
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 17))
		interval := []time.Duration{2, 5, 10, 30}[rng.IntN(4)] * time.Second
		all := playStints(t, pool{}, nil, sparseLife(rng, within(rng, time.Second, 9*time.Second), interval, 6)...)
		// One may be short, if the reports have drifted across a close.
		if flagged := slices.DeleteFunc(all[35:], func(f figures) bool { return f.flagged == "gh" }); len(flagged) > 1 {
			t.Errorf("seed %d: %d late epochs are flagged", seed, len(flagged))
		}
	}
}
