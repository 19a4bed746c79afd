package link

import (
	"testing"
	"time"
)

func TestPatienceGrowsOnlyWhileLossIsHeavy(t *testing.T) {
	const tries = 4
	for loss, heavy := range map[float64]bool{0.1: false, 0.6: true} {
		n := newNetwork(t, ipv4)
		n.fate = n.path(5*ms, loss, 100)
		for range 100 {
			n.tell(&Channel{}, nil)
			n.run(100 * ms)
		}
		if got := n.a.Patience(tries); heavy && got < 2*tries || !heavy && got != tries {
			t.Errorf("at %.0f%% loss, %d tries are to say as much as %d", 100*loss, got, tries)
		}
		n.run(30 * time.Second)
		if got := n.a.Patience(tries); got != tries {
			t.Errorf("long after %.0f%% loss, %d tries are to say as much as %d", 100*loss, got, tries)
		}
	}
}
