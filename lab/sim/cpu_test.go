package sim_test

import (
	"reflect"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestSharedCoresGiveTheSameRunOnAnyNumberOfRealOnes(t *testing.T) {
	testtool.Long(t)
	s := build(t, scenario.Options{Seed: 1, Nodes: 2000, CPU: scenario.CPU{Cost: 2 * time.Millisecond, PerCore: 7}})
	record := func(cores int) *check.Record {
		w := sim.New(s, sim.Options{Engine: shipped(t), Cores: cores, Unchecked: true})
		runUntil(t, w, 2*time.Second)
		return w.Record()
	}
	one, three := record(1), record(3)
	if one.Traffic[0].Datagrams == 0 || !reflect.DeepEqual(one.Traffic, three.Traffic) {
		t.Errorf("one core sends %d datagrams, and three send %d", one.Traffic[0].Datagrams, three.Traffic[0].Datagrams)
	}
}

func TestSharingACoreTakesTime(t *testing.T) {
	wait := func(perCore int) time.Duration {
		s := build(t, scenario.Options{Seed: 1, Nodes: 40, Epochs: 1, CPU: scenario.CPU{Cost: 2 * time.Millisecond, PerCore: perCore}})
		return check.Run(run(t, s, sim.Options{Engine: shipped(t)})).Wait.Median
	}
	// At the close each of the 40 must have a tick before any total can count them all.
	if alone, shared := wait(1), wait(40); shared < alone+40*2*time.Millisecond {
		t.Errorf("the wait is %v with a core each, and %v on one core", alone, shared)
	}
}

func TestNodesThatTakeDatagramsInBatchesKeepEveryPromise(t *testing.T) {
	testtool.Long(t)
	report := func(batch bool) *check.Report {
		cpu := scenario.CPU{Cost: 300 * time.Microsecond, Batch: batch}
		s := build(t, scenario.Options{Seed: 1, Nodes: 78, Day: scenario.Real, Epochs: 4, CPU: cpu})
		return check.Run(run(t, s, sim.Options{Engine: shipped(t)}))
	}
	batched, single := report(true), report(false)
	if len(batched.Violations) > 0 || batched.Bytes.Datagrams == single.Bytes.Datagrams {
		t.Errorf("one by one a node sends %v datagrams. In batches:\n%s", single.Bytes.Datagrams, batched)
	}
}
