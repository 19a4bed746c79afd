package sim_test

import (
	"testing"
	"time"

	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestHeavyLossWakesNodesSeldom(t *testing.T) {
	testtool.Long(t)
	s, err := scenario.New(scenario.Options{Seed: 1, Nodes: 12, Epochs: 12})
	testtool.Must(t, err)
	s.Settlement = &scenario.Settlement{Every: 3 * time.Second, SeriesShardBytes: 64}
	w := sim.New(s, sim.Options{Engine: rollcall.New, Unchecked: true})
	wakes := func() (n int) {
		for i := range s.Nodes {
			n += w.Wakes(i)
		}
		return n
	}
	rate := func(seconds int) int {
		before := wakes()
		testtool.Must(t, w.RunUntil(w.Now()+time.Duration(seconds)*time.Second))
		return (wakes() - before) / seconds / len(s.Nodes)
	}
	calm := rate(50)
	heal := w.Impair(scenario.LinkFault{From: scenario.Everyone(), To: scenario.Everyone(), Loss: 0.6})
	rate(10)
	if lossy := rate(10); lossy > 100 {
		t.Errorf("a node wakes %d times a second at 60%% loss, and %d without", lossy, calm)
	}
	heal()
	rate(30)
	if healed := rate(20); healed > 10 {
		t.Errorf("a node still wakes %d times a second after the loss has ended", healed)
	}
}
