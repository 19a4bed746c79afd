package node_test

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"peerstat/internal/protocol/engine"
)

func TestTracesChangeNothingThatIsSentAndOldOnesGo(t *testing.T) {
	const epochs = engine.TracedEpochs + 10
	run := func(traced bool) (n *network, sent []datagram) {
		n = newNetwork(t, 7)
		loss := rand.New(rand.NewPCG(1, 2))
		n.rewrite = func(d datagram) []byte {
			sent = append(sent, d)
			if loss.IntN(10) == 0 {
				return nil
			}
			return d.payload
		}
		for _, h := range n.hosts {
			if traced {
				h.KeepTraces()
			}
		}
		for epoch := range int64(epochs) {
			n.write(epoch)
			for _, h := range n.hosts {
				if traced {
					h.Trace(n.clock(), base+epoch-1)
					h.Peers(n.clock())
				}
			}
		}
		return n, sent
	}
	_, plain := run(false)
	n, traced := run(true)
	if !reflect.DeepEqual(plain, traced) {
		t.Errorf("%d datagrams were sent with traces, and they differ from the %d without", len(traced), len(plain))
	}
	for i, h := range n.hosts {
		ended := 0
		for epoch := range int64(epochs) {
			trace, _ := h.Trace(n.clock(), base+epoch)
			if !trace.Ended {
				continue
			}
			ended++
			if !trace.Included || !trace.Majority || trace.Totals[len(trace.Totals)-1].Counted != len(n.hosts) {
				t.Errorf("node %d, epoch %d: %+v", i, epoch, trace)
			}
		}
		if ended != engine.TracedEpochs {
			t.Errorf("node %d keeps %d epochs", i, ended)
		}
	}
}

// An operation is one epoch of 30 nodes, after their traces have filled.
func BenchmarkTraces(b *testing.B) {
	for name, traced := range map[string]bool{"kept": true, "none": false} {
		b.Run(name, func(b *testing.B) {
			n := newNetwork(b, 30)
			for _, h := range n.hosts {
				if traced {
					h.KeepTraces()
				}
			}
			epoch := int64(0)
			for ; epoch < 2*engine.TracedEpochs; epoch++ {
				n.write(epoch)
			}
			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			for ; b.Loop(); epoch++ {
				n.write(epoch)
			}
			b.ReportMetric(float64(memory.HeapAlloc)/float64(len(n.hosts)), "heap-B/node")
		})
	}
}
