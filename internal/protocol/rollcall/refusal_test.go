package rollcall

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

func TestATotalThatIsNotWhatItsHeaderSaysIsRefused(t *testing.T) {
	small := settled(t, 3, 2*time.Second).root()
	for name, v := range map[string]*version{
		"fewer nodes":   small.headline().total,
		"another epoch": settled(t, 9, 2*time.Second).root().round(firstEpoch, engine.Headline).total,
	} {
		p := settled(t, 7, 2*time.Second).root()
		held, claimed := p.headline().total, v.rank()
		claimed.counted = 9
		p.f.garbled = true
		err := p.hear(link.KindTotal, news{whole: v.append(nil)}.append(headerOf(1, 0, claimed), nil))
		if now := p.headline().total; now != held {
			t.Errorf("%s: it now has %d nodes of epoch %d; error %v", name, now.counted, now.total.Epoch-firstEpoch, err)
		}
	}
}

func TestWordThatATotalIsLostChangesNothingOnceItIsTooLateToRecount(t *testing.T) {
	f := settled(t, 7, 13*time.Second)
	p := f.root()
	lost := p.headline().rank
	lost.lost = true
	_ = p.hear(link.KindState, news{}.append(headerOf(1, 0, lost), nil))
	f.until(f.now.Mono + time.Second)
	for _, p := range f.processes {
		if !p.Counts(secondEpoch, p.h.Self.ID) {
			t.Errorf("node %d no longer knows that it is counted", p.index)
		}
	}
}

func TestEveryMessageMayGrow(t *testing.T) {
	f := newFleet(t, 1, 12)
	f.meddle = func(m message) error {
		m.body = wire.AppendBytes(bytes.Clone(m.body), "a newer version's field")
		err := m.deliver()
		if err != nil && !errors.Is(err, link.ErrEpoch) {
			t.Fatalf("%v: %v", m.kind, err)
		}
		return err
	}
	f.until(closeOf(secondEpoch) + 2*time.Second)
	f.wantWhole(secondEpoch)
}
