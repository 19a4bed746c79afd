package alert

import (
	"testing"

	"peerstat/internal/testtool/known"
)

func TestNodesThatChangePlacesInOneEpochResolveNothing(t *testing.T) {
	known.Bug(t, "An alert ends when two nodes change places", `2\d resolved`, func(t *testing.T) {
		w := newWorld(t, 12)
		away, slow := w.machines[0], w.machines[3]
		away.down, slow.slow = true, []string{"/a"}
		w.until(20)
		away.down, slow.down = false, true
		if w.until(30); w.lastWord() != "firing" {
			t.Errorf("the webhook has heard %q", w.heard)
		}
	})
}

func TestANodeThatPagedAloneAndLostItsDiskIsResolved(t *testing.T) {
	known.Bug(t, "A page from a side that is lost is never resolved", `heard \["12 firing /a"\]`, func(t *testing.T) {
		w := newWorld(t, 9)
		lone := w.bystander()
		lone.side = "alone"
		w.until(5)
		lone.slow = []string{"/a"}
		w.until(20)
		lone.side, lone.slow, lone.answers, lone.disk = "", nil, nil, nil
		lone.start(lone.config)
		if w.until(60); w.lastWord() != "resolved" {
			t.Errorf("the webhook has heard %q", w.heard)
		}
	})
}
