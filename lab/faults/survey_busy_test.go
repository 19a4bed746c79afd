package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// Crashes use up a busy host's budget for upkeep. A survey's questions are reads, and must not wait for that.
func TestASurveyOnBusyHostsHearsEveryRunningNode(t *testing.T) {
	t.Parallel()
	busy := scenario.Options{CPU: scenario.CPU{Cost: 600 * time.Microsecond, PerCore: 100, Batch: true}}
	a := startAiling(t, inRegions(t, busy, 150, 100, 50), 1000, 1)
	running := a.all
	for round := range 4 {
		dead := []int{10 + round, 40 + round, 70 + round, 160 + round, 200 + round, 260 + round}
		crash(a.fleet, dead)
		running = without(running, dead...)
		a.until(a.Close(a.At(a.Now())) + 3*time.Second)
		page, _ := a.page(5, onlyProblems)
		if page.Health.Heard != len(running) {
			t.Errorf("%d of %d running nodes are heard", page.Health.Heard, len(running))
		}
	}
}
