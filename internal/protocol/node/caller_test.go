package node_test

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
)

func TestALoneNodeTellsACallerFromAReplay(t *testing.T) {
	var recorded [][]byte
	before := newNetwork(t, 2)
	before.rewrite = func(d datagram) []byte {
		if d.to == 0 {
			recorded = append(recorded, d.payload)
		}
		return nil
	}
	before.until(2 * length)

	for name, c := range map[string]struct {
		datagram func(int) []byte
		want     node.AnswerStatus
	}{
		"one datagram, again and again":  {func(int) []byte { return recorded[0] }, node.Converged},
		"a caller whose clock is behind": {func(i int) []byte { return recorded[i] }, node.Partial},
	} {
		n := newNetwork(t, 1)
		n.rewrite = func(datagram) []byte { return nil }
		for i := range 8 {
			n.until(time.Minute + time.Duration(i)*length/2)
			n.receive(0, 1, c.datagram(i))
		}
		if a := n.hosts[0].Latest(n.clock()); a.Status != c.want {
			t.Errorf("%s: it says %+v", name, a)
		}
	}
}
