package prom

import (
	"testing"

	"peerstat/api"
)

func TestHealthSaysWhatIsSentAndHowLate(t *testing.T) {
	traffic := api.Traffic{SentBytes: 500, SentBytesByKind: map[string]uint64{"total": 300, "ack": 200}, LatenessSeconds: 0.75}
	expect(t, get(t, &script{status: api.Status{Traffic: traffic}, answers: []api.Answer{none}}, "/metrics"), map[string]float64{
		`peerstat_gossip_message_bytes_total{kind="total"}`: 300,
		`peerstat_gossip_message_bytes_total{kind="ack"}`:   200,
		`peerstat_gossip_lateness_seconds`:                  0.75,
	})
}
