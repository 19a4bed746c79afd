package faults

import (
	"fmt"
	"testing"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// calmDatagrams is what a node sends in an epoch on the cold day's hosts, if the fleet has started at little cost.
const calmDatagrams = 21

// startCrowded plays a day that starts at the full cost. The checker demands whole answers for two epochs from the one given.
func startCrowded(t *testing.T, day scenario.Day, seed uint64, wholeFrom int64) {
	o := day.Usual()
	o.Seed, o.Warmup, o.Epochs = seed, wholeFrom, 2
	r := play(t, plan(t, o))
	sent := 0.0
	for _, e := range r.Epochs[1:6] {
		sent += e.Bytes.Datagrams / 5
	}
	if sent > 2*calmDatagrams {
		known.Errorf(t, "a node sent %.1f datagrams an epoch while the fleet was starting:\n%s", sent, r)
	}
}

// A start on crowded hosts is an overload that nothing else ends.
func TestACrowdedFleetThatStartsAtOnceIsSoonWholeAndSendsLittleMeanwhile(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	startCrowded(t, scenario.Cold, 1, scenario.Cold.Usual().Warmup)
}

func TestAHostThatIsSlowerThanTheRestRecoversFromAStart(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	startCrowded(t, scenario.Unequal, 1, 9)
}

// About one fleet in sixteen shows it.
func TestAHostThatIsSlowerThanTheRestIsWholeAMinuteAfterAStart(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A saturated host among healthy ones can be left out for over a minute after a start", `promise 3`, untilOneFails(48, func(t *testing.T, seed uint64) {
		startCrowded(t, scenario.Unequal, 204+seed, scenario.Unequal.Usual().Warmup)
	}))
}

func TestEveryEpochBehindASharedQueueIsWhole(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := scenario.Queue.Usual()
			o.Seed = 501 + seed
			play(t, plan(t, o))
		})
	}
}
