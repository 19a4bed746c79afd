package past_test

import (
	"fmt"
	"math/big"
	"testing"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	processes "peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

func clientOf(t testing.TB, f *processes.Fleet, node int) *client.Client {
	t.Helper()
	url := f.URL(node)
	if url == "" {
		t.Fatalf("node %d is not running", node) // an empty address would mean the host's default agent
	}
	c, err := client.New(client.Config{Address: url})
	testtool.Must(t, err)
	t.Cleanup(c.Close)
	return c
}

func answer(t testing.TB, c *client.Client, q client.Query) api.Answer {
	t.Helper()
	a, err := c.Answer(t.Context(), q)
	testtool.Must(t, err)
	return a
}

func addCounters(sums map[string]*big.Int, counters map[string]api.Counter) {
	for name, c := range counters {
		if sums[name] == nil {
			sums[name] = new(big.Int)
		}
		sums[name].Add(sums[name], c.Sum)
	}
}

// An agent that has lost everything gives the same history, window and regions as another gave while they were new.
func TestThePastOnRealProcesses(t *testing.T) {
	testtool.Long(t)
	const first, last = 3, 6
	// Each node writes too many series for a headline.
	o := scenario.Options{Seed: 1, Nodes: 8, Epochs: 100, SeriesOptions: scenario.SeriesOptions{PerNode: 600}}
	s := fleettest.Scenario(t, o)
	f := fleettest.Start(t, s)
	live := map[string]*big.Int{}
	for epoch := int64(first); epoch <= last; epoch++ {
		testtool.Must(t, f.AwaitFinal(epoch))
		addCounters(live, answer(t, clientOf(t, f, 0), client.Query{Epoch: new(f.Base() + epoch)}).Counters)
	}
	if len(live) < 5 {
		t.Fatalf("the counters are %v", live)
	}
	f.Kill(5)
	testtool.Must(t, f.Revive(5, scenario.EmptyDisk))
	testtool.Must(t, f.AwaitFinal(f.Epoch()+1))

	c, got := clientOf(t, f, 5), map[string]map[string]*big.Int{"window": {}, "regions": {}, "history": {}}
	q := client.Query{Epoch: new(f.Base() + last), Window: (last - first + 1) * s.Epoch}
	window := answer(t, c, q)
	if *window.Window != (api.Window{FirstEpoch: f.Base() + first, Epochs: last - first + 1}) {
		t.Errorf("the window is %+v", window.Window)
	}
	addCounters(got["window"], window.Counters)
	q.ByRegion = true
	for _, r := range answer(t, c, q).Regions {
		addCounters(got["regions"], r.Counters)
	}
	history, err := c.History(t.Context(), client.Query{After: new(f.Base() + first - 1)})
	testtool.Must(t, err)
	for _, a := range history {
		if a.Epoch <= f.Base()+last {
			addCounters(got["history"], a.Counters)
		}
	}
	for what, sums := range got {
		if fmt.Sprint(sums) != fmt.Sprint(live) {
			t.Errorf("the %s add up to %v, and the epochs to %v", what, sums, live)
		}
	}
}
