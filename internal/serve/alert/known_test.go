package alert

import (
	"testing"

	"peerstat/internal/testtool/known"
)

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
