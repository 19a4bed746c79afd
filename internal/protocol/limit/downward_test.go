package limit

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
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
