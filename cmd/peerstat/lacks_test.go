package main

import (
	"testing"

	"peerstat/api"
)

func TestTheHistorySaysWhatItLacks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2).settle()
	eventually(t, "a node in reach of its fleet lacks nothing", func() bool {
		h := get[api.History](n.nodes[1], "/v1/history")
		return len(h.Answers) > 0 && h.Lacks == nil
	})
	stranded := n.start("--join", listenUDP(t).LocalAddr().String())
	after := stranded.status().Epoch - 20
	h := get[api.History](stranded, "/v1/history?after=%d", after)
	if len(h.Answers) > 0 || len(h.Lacks) != 1 || h.Lacks[0].FirstEpoch != after+1 || h.Lacks[0].LastEpoch < after+15 {
		t.Errorf("a node that has reached no peer has, after epoch %d, %+v", after, h)
	}
}
