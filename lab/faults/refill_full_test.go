package faults

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// writeLarge gives the open epoch a headline of about 50 KB, so that an hour of them does not fit a history.
func (f *fleet) writeLarge(machine int, random *rand.Rand) {
	b := &summary.Batch{Counters: map[string]uint64{}, Gauges: map[string]float64{}, Distributions: map[string][]float64{}}
	for i := range 159 {
		b.Counters[fmt.Sprintf("c%d_%0120d", i, i)] = random.Uint64() >> 20
	}
	for i := range 32 {
		b.Gauges[fmt.Sprintf("g%d_%0120d", i, i)] = random.Float64()
	}
	for i := range 24 {
		name := fmt.Sprintf("d%d_%0120d", i, i)
		for range 600 {
			b.Distributions[name] = append(b.Distributions[name], float64(random.Uint64()>>random.IntN(50)))
		}
	}
	if _, err := f.Write(machine, b); err != nil {
		f.t.Fatal(err)
	}
}

func TestAFullHistoryMakesRoomForTheEpochsThatItMissed(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const sleeper, restarts, sleeps, wakes = 1, 2, 350, 355
	f, random := unfed(t, 4), rand.New(rand.NewPCG(1, 1))
	for epoch := int64(2); epoch <= wakes+3; epoch++ {
		f.until(f.Open(epoch) + 6*time.Second)
		f.writeLarge(0, random)
		switch epoch {
		case sleeps:
			f.Pause(sleeper)
		case wakes:
			f.Resume(sleeper)
			f.restart(restarts, scenario.EmptyDisk)
		}
	}
	for _, m := range []int{sleeper, restarts} {
		f.refilled(m)
		f.until(f.Now() + f.Length)
		counted, lacks := f.refilled(m)
		if counted[3] > 0 {
			t.Fatalf("the history is not full, with totals of %d bytes", len(f.latest(m).Total.Bytes()))
		}
		if counted[sleeps+1] != 3 || len(counted) < 100 || len(lacks) > 0 {
			t.Errorf("#%d has %d answers, one of %d nodes from the pause, and lacks %d", m, len(counted), counted[sleeps+1], len(lacks))
		}
		if a := f.Answer(m, 3); !strings.Contains(a.Reason, "too old") {
			t.Errorf("#%d says of an epoch that it had no room for: %s", m, a.Reason)
		}
	}
}
