package prom

import (
	"math/big"
	"testing"

	"peerstat/api"
)

func TestFoldedTotalsCoverTheEpochsThatDoNotListAGroup(t *testing.T) {
	// Each epoch lists one tenant, at 1. The rest is folded, or may pass a match.
	epoch := func(tenant int, other, unsure int64) api.Answer {
		c := grouped(1, tenant)
		if other > 0 {
			c.Sum, c.Other = big.NewInt(1+other), &api.Counter{Sum: big.NewInt(other)}
		}
		if unsure > 0 {
			c.SumAtMost = big.NewInt(1 + other + unsure)
		}
		return counting(api.Converged, map[string]api.Counter{"m": c, "exact": grouped(1, tenant)})
	}
	s := running(epoch(1, 20, 0), epoch(2, 300, 0), epoch(3, 0, 4000), epoch(4, 0, 0))
	expect(t, get(t, s, "/metrics/fleet?by=tenant"), map[string]float64{
		`peerstat_fleet_total{metric="m",tenant="1"}`:              1,
		`peerstat_fleet_total{metric="m",peerstat_group="other"}`:  320,
		`peerstat_folded_total{metric="m",peerstat_group="other"}`: 4000,
		`peerstat_folded_total{metric="m",tenant="1"}`:             4300,
		`peerstat_folded_total{metric="m",tenant="2"}`:             4020,
		`peerstat_folded_total{metric="m",tenant="3"}`:             320,
		`peerstat_folded_total{metric="m",tenant="4"}`:             4320,
	}, `peerstat_folded_total{metric="exact",tenant="1"}`)
}
