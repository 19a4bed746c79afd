package alert

import (
	"strings"
	"testing"
)

func TestARequestThatArrivesLateIsNotTheLastWord(t *testing.T) {
	for want, routes := range map[string][2][]string{"firing /a": {{"/a"}, nil}, "resolved /a": {nil, {"/a"}}} {
		w := newWorld(t, 6)
		w.allSlow(routes[0]...)
		w.run(12)
		first, gate := w.senders()[0], make(chan struct{})
		w.gate.Store(&gate)
		w.allSlow(routes[1]...)
		for first.waiting = true; !first.outboxes[first.config.receivers[0].id].busy; {
			w.run(1)
		}
		<-gate
		w.run(2 * turn)
		w.allSlow(routes[0]...)
		w.run(16)
		close(gate)
		first.waiting = false
		if w.run(2); !strings.HasSuffix(w.heard[len(w.heard)-1], want) {
			t.Errorf("the webhook has heard %q, and the last should be %s", w.heard, want)
		}
	}
}
