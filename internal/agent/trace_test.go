package agent

import (
	"net/netip"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

func TestTheReasonsOfTwoMatesDoNotLeadInACircle(t *testing.T) {
	mate := engine.Tie{Peer: link.Peer{Addr: link.AddrOf(netip.MustParseAddrPort("10.0.0.2:7479"))}, Role: engine.Mate}
	for want, giver := range map[string]engine.Tie{"the network is split": {}, "from 10.0.0.2:7479, so trace that node next": mate} {
		side := traced{took: true, traffic: api.Traffic{ReceivedDatagrams: 3}, Trace: engine.Trace{
			Contributed: true, Included: true,
			Messages: []engine.Message{{Tie: mate, Kind: link.KindOffer, Acked: true}},
			Totals:   []engine.Held{{Counted: 2, Expected: 5, Giver: giver}},
		}}
		if reason := side.reason(); !strings.HasSuffix(reason, want) {
			t.Errorf("the reason is %q, want %q", reason, want)
		}
	}
}
