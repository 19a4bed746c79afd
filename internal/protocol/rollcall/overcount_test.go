package rollcall

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// An agent of 78fb152 can add a shard to itself.
func TestAShardThatCountsMoreNodesThanThereAreIsNeverShown(t *testing.T) {
	f := settled(t, 15, 2*time.Second)
	p := f.shardRoot()
	doubled := *p.shard().total
	doubled.counted, doubled.fingerprint = 2*doubled.counted, 2*doubled.fingerprint
	doubled.layers = slices.Concat(doubled.layers, doubled.layers)
	h := header{epoch: uint16(secondEpoch & 0xffff), lane: testLanes[1], role: lead, serial: 1, rank: doubled.finish().rank()}
	if err := p.hear(link.KindTotal, news{whole: doubled.append(nil)}.append(h.append(nil), nil)); err != nil {
		t.Fatal(err)
	}
	f.until(f.now.Mono + 5*time.Second)
	f.wantWhole(secondEpoch)
}

func TestAShardThatIsAheadOfItsHeadlineIsShownWithIt(t *testing.T) {
	f := newFleet(t, 1, 12)
	f.meddle = func(m message) error {
		ofHeadline := m.kind != link.KindProbe && m.kind != link.KindHints && engine.Lane(m.body[2]) == engine.Headline
		if ofHeadline && f.now.Mono < closeOf(firstEpoch)+2*time.Second {
			m.body = slices.Clone(m.body)
			f.after(2*time.Second, func() { _ = m.deliver() })
			return nil
		}
		return m.deliver()
	}
	f.until(closeOf(firstEpoch) + 8*time.Second)
	f.wantWhole(firstEpoch)
}
