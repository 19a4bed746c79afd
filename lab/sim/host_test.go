package sim_test

import (
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// waitOnHosts returns the median wait of 64 nodes on eight hosts, where each has a core of its own.
func waitOnHosts(t *testing.T, rate, gauges int) time.Duration {
	cpu := scenario.CPU{Cost: time.Millisecond, PerCore: 1, HostRate: rate}
	s := build(t, scenario.Options{Seed: 1, Nodes: 64, Layout: scenario.Packed, Loss: new(0.0), Warmup: 4, Epochs: 1, Gauges: gauges, CPU: cpu})
	return check.Run(run(t, s, sim.Options{Engine: shipped(t)})).Wait.Median
}

func TestAHostsNodesWaitForTheLinkThatTheyShare(t *testing.T) {
	testtool.Long(t)
	// The root's host must take a part from each of the 35 regions elsewhere.
	if wide, narrow := waitOnHosts(t, scenario.UsualHostRate, 1), waitOnHosts(t, 100, 1); narrow < wide+200*time.Millisecond {
		t.Errorf("the wait is %v on wide links, and %v on narrow ones", wide, narrow)
	}
}

func TestOnlyOnHostsDoBytesCostTime(t *testing.T) {
	testtool.Long(t)
	const wide = 1_000_000
	if free, charged := waitOnHosts(t, 0, 40), waitOnHosts(t, wide, 40); charged < free+50*time.Millisecond {
		t.Errorf("the wait for a long headline is %v on plain cores, and %v on hosts", free, charged)
	}
}
