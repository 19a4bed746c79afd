package faults

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// wantNormal demands that an epoch was as quick as a bad day's should be.
func (f *fleet) wantNormal(r *check.Report, epoch int64) {
	f.t.Helper()
	if wait := r.Epochs[epoch].Wait; wait.Pairs == 0 || wait.P99 > time.Second {
		f.t.Errorf("epoch %d is not normal: %+v", epoch, wait)
	}
}

func TestHeavyLoss(t *testing.T) {
	testtool.Long(t)
	type storm struct {
		loss     float64
		answered bool
	}
	each(t, map[string]storm{"30%": {0.3, true}, "60%": {0.6, false}}, func(t *testing.T, c storm) {
		f := start(t, plan(t, scenario.Options{Nodes: 150}))
		f.until(f.Open(3))
		end := f.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), OneWay: true, Loss: c.loss})
		for epoch := int64(3); epoch <= 6; epoch++ {
			f.until(f.Deadline(epoch) + 100*ms)
			for _, m := range f.all {
				if a := f.Answer(m, epoch); c.answered && a.Total == nil {
					t.Fatalf("#%d has no answer for epoch %d: %s", m, epoch, a.Reason)
				}
			}
		}
		f.until(f.Close(8) - ms)
		end()
		f.wantWhole(10, f.all)
		f.wantNormal(f.check(), 10)
	})
}

func survivesAThirdDying(t *testing.T, seed uint64, afterClose time.Duration) {
	f := start(t, plan(t, scenario.Options{Seed: seed, Nodes: 300, Day: scenario.Lossy}))
	f.until(f.Close(3) + afterClose)
	var live []int
	for _, m := range f.all {
		if m%10 < 3 {
			f.Kill(m)
		} else {
			live = append(live, m)
		}
	}
	if a := f.final(3, live); a.Total.Counted < len(live) {
		t.Errorf("%d are counted, and %d lived", a.Total.Counted, len(live))
	}
	f.want(5, live, 210, 300)
	f.wantNormal(f.check(), 5)
}

func TestAThirdOfTheNodesDieAtTheClose(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"just before": -30 * ms, "at it": 0, "just after": 40 * ms, "as totals spread": 150 * ms},
		func(t *testing.T, at time.Duration) { survivesAThirdDying(t, 0, at) })
}

// In this fleet a cell's members find different carriers in the next epoch, and the heaviest version lacks two of them.
func TestMembersLeftOutSeekTheCarrierThatTheySkipped(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	survivesAThirdDying(t, 17, 0)
}

func TestDuplicatedAndReplayedDatagramsChangeNoFigure(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	run := func(fault scenario.LinkFault) (fingerprints [4]uint64) {
		f := start(t, inRegions(t, lossy, mixed...))
		fault.From, fault.To = scenario.Everyone(), scenario.Everyone()
		f.Impair(fault)
		for i := range fingerprints {
			fingerprints[i] = f.wantWhole(3+int64(i), f.all).Total.Fingerprint
		}
		if drops := f.Status(0).Drops; fault.Replay > 0 && (drops["replayed"] == 0 || drops["stale"] == 0) {
			t.Errorf("the copies are not counted: %v", drops)
		}
		f.check()
		return fingerprints
	}
	if run(scenario.LinkFault{}) != run(scenario.LinkFault{Duplicate: 0.5, Replay: 0.5, ReplayWithin: 30 * time.Second}) {
		t.Error("the answers cover other processes")
	}
}
