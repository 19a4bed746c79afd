package node_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

// oldCall returns a frame with a clone's call as far as 78fb152 reads and writes it, and the start that it states if its sender is running.
func oldCall(f frame) (short frame, started time.Duration) {
	r := wire.NewReader(f.body)
	if link.Kind(f.kind&^0x80) != link.KindClone || r.Uvarint() == 0 || r.Uvarint() != 1 {
		return f, 0
	}
	running, at := r.Bool(), r.Varint()
	for range r.Int(32) {
		link.ReadAddr(r)
	}
	if running {
		started = time.Duration(min(at, 2*origin.Milliseconds())) * ms
	}
	return frame{f.kind, f.body[:len(f.body)-r.Len()]}, started
}

// 78fb152 says nothing of what it has confirmed, and drops its open epoch as soon as an older process calls.
func TestAProcessThatWakesLeavesItsNameToAReplacementOfTheLastRelease(t *testing.T) {
	const twin, hung = 2, 3
	n, replaced := newNetwork(t, 4), time.Duration(0)
	n.rewrite = func(d datagram) []byte {
		if replaced == 0 && (d.from == twin || d.to == twin) {
			return nil
		}
		header, frames := split(d.payload)
		for i := 0; i < len(frames) && d.from+d.to == twin+hung; i++ {
			short, started := oldCall(frames[i])
			frames[i] = short
			if d.from == hung && started != 0 && started <= origin+replaced {
				t.Fatalf("at %v the woken process calls as the older", n.now)
			}
		}
		return join(header, frames...)
	}
	n.until(3*length + length/2)
	all := n.hosts
	n.hosts, n.flying = all[:hung], slices.DeleteFunc(n.flying, func(d datagram) bool { return d.to == hung || d.from == hung })
	cfg := config(hung)
	cfg.Addr, cfg.Seed, replaced = address(twin), 9, n.now
	n.start(cfg, twin, address(0))

	write := func(host int, requests uint64) bool {
		for n.hosts[host].Undecided(n.clock()) {
			n.until(n.now + ms)
		}
		r, err := n.hosts[host].Record(n.clock(), nil, &summary.Batch{Counters: map[string]uint64{"requests": requests}})
		return err == nil && r.Counted
	}
	for epoch := int64(5); epoch <= 7; epoch++ {
		n.until(time.Duration(epoch)*length + 2*time.Second)
		second := write(twin, 1000)
		n.hosts = all
		if first := write(hung, 1); first || !second {
			t.Fatalf("epoch %d: the woken process confirms a write: %v, and its replacement: %v", epoch, first, second)
		}
		n.until(time.Duration(epoch+1)*length + time.Second)
		if m := n.hosts[0].Answer(n.clock(), base+epoch).Total.Summary().Metric(summary.Counter, "requests"); m == nil || m.Total().Int64() != 1000 {
			t.Errorf("epoch %d: the requests are %+v", epoch, m)
		}
	}
}
