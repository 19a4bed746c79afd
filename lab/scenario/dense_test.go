package scenario_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"peerstat/lab/scenario"
)

func dense(nodes int, plan string) (*scenario.Scenario, error) {
	o := scenario.Dense.Usual()
	o.Seed, o.Nodes, o.Plan = 1, nodes, plan
	return scenario.New(o)
}

func TestTheDenseDayFollowsItsPlan(t *testing.T) {
	s, err := dense(200_000, ".pk")
	if err != nil {
		t.Fatal(err)
	}
	type atClose struct {
		measured int64
		action   scenario.Action
	}
	got := map[atClose]int{}
	for _, e := range s.Events {
		got[atClose{s.Calendar().At(e.At-s.Epoch/2) - s.Warmup, e.Action}]++
	}
	want := map[atClose]int{
		{1, scenario.Pause}: 200, {1, scenario.Resume}: 200,
		{2, scenario.Pause}: 200, {2, scenario.Resume}: 200, {2, scenario.Kill}: 4000, {2, scenario.Start}: 4000,
	}
	if !maps.Equal(got, want) {
		t.Errorf("the events are %v", got)
	}
	sizes := map[int]int{}
	for _, n := range s.Nodes {
		sizes[n.Region]++
	}
	if len(sizes) != 40 || sizes[0] != 5000 || sizes[39] != 5000 || s.Delay(0, 1) != scenario.MinDelay || s.Delay(0, 199_999) < 90*time.Millisecond {
		t.Errorf("the regions have %v nodes, and the last is %v from the first", sizes, s.Delay(0, 199_999))
	}
	if _, err := dense(100, "..h"); err == nil || !strings.Contains(err.Error(), `"..h"`) {
		t.Errorf("a plan with an unknown letter: %v", err)
	}
}

func TestAHostsLinkQueuesABurstAndDropsWhatDoesNotFit(t *testing.T) {
	var line scenario.Line
	cpu, carried, last := &scenario.CPU{HostRate: 10_000}, 0, time.Duration(0)
	for range 10_000 {
		if through, ok := line.EnterHost(time.Minute, cpu); ok {
			carried, last = carried+1, through-time.Minute
		}
	}
	if carried < 8000 || carried == 10_000 || last != time.Duration(carried)*100*time.Microsecond {
		t.Errorf("it carried %d datagrams in %v", carried, last)
	}
}
