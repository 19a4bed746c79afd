package limit

import (
	"net/netip"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/testtool"
)

func TestAWholeFetchEndsALongWaitThoughPeersAlwaysHaveNews(t *testing.T) {
	now, g := at(0), NewGate(testEpoch, 1)
	s := NewService(Host{Epochs: clock.Epochs{Length: testEpoch}, Now: &now}, g)
	for ; now.Mono <= longestPause; now = at(now.Mono + time.Second) {
		s.down.fetch = fetch{next: 200, until: now.Mono + testEpoch}
		if s.followPage(link.Peer{}, 0, true); g.caughtUp != (now.Mono == longestPause) {
			t.Fatalf("after %v the gate decides quotas: %v", now.Mono, g.caughtUp)
		}
	}
}

func TestANewAgentWaitsForAsLongAsItHearsOfALedger(t *testing.T) {
	const last = longestPause - testEpoch
	source := link.Peer{ID: ident.ID{Region: 1, Node: 2}, Addr: link.AddrOf(netip.MustParseAddrPort("10.0.0.2:7946"))}
	for name, word := range map[string]func(s *Service) []byte{
		"a referral": func(*Service) []byte { return wire.AppendBool(source.Append([]byte{formReferral}), true) },
		"a list": func(s *Service) []byte {
			s.Problem = func(string, string) {}
			s.advance(0)
			return append([]byte{formList, 0, 0, 0, 0, 0}, (&list{rank: rank{s.open - 1, 3}}).encode()...)
		},
		"a report": func(s *Service) []byte {
			return (&report{serial: uint64(s.Now.Mono), epoch: s.Epochs.At(s.Now.Wall) - 1, takeBy: s.Now.Wall.Milliseconds(), source: &source}).encode()
		},
	} {
		now, g := at(0), NewGate(testEpoch, 1)
		never, nobody := func() bool { return false }, func() (link.Peer, bool) { return link.Peer{}, false }
		s := NewService(Host{Epochs: clock.Epochs{Length: testEpoch}, Now: &now, Link: &link.Endpoint{}, Giver: nobody, Senior: nobody, Contact: nobody, Alone: never, Stopping: never}, g)
		for ; now.Mono < last+ledgerWait; now = at(now.Mono + time.Second) {
			if now.Mono <= last && now.Mono%testEpoch == 0 {
				s.down.fetch.until = now.Mono + 1 // so that it sends nothing
				testtool.Must(t, s.Handle(link.Sender{}, word(s)))
			}
			if s.Step(); g.caughtUp {
				t.Fatalf("with %s in each epoch, the agent gives up after %v", name, now.Mono)
			}
		}
		if s.Step(); !g.caughtUp {
			t.Errorf("the agent still waits, long after %s", name)
		}
	}
}
