package link

import (
	"testing"
	"time"

	"peerstat/internal/base/ident"
)

func TestRepliesThatAreSteadilyLateShowNoQueue(t *testing.T) {
	for growth, want := range map[time.Duration]bool{0: false, 40 * ms: true} {
		n := newNetwork(t, ipv4)
		for i := range 6 {
			n.run(100 * ms)
			n.a.delay.noteReply(ident.ID{Node: uint64(i)}, time.Second+time.Duration(i)*growth, n.now.Mono)
		}
		if got := n.a.BehindQueue(); got != want {
			t.Errorf("each reply is %v later than the last, and it sees a queue: %v", growth, got)
		}
	}
}
