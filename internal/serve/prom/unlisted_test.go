package prom

import (
	"math"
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

func TestAFoldedGroupsValuesAboveALimitAreBounded(t *testing.T) {
	// acme keeps 10 fast values, and may have lost 3. Of the 50 in the other group, 5 are slow.
	acme := api.Spread{
		Labels: map[string]string{"tenant": "acme"}, Count: 10, CountAtMost: 13, Sum: new(100.0), Mean: math.NaN(),
		Shares: []api.Share{{Le: 20, Share: 1, Low: 10.0 / 13, High: 1}},
	}
	other := api.Spread{Count: 50, Shares: []api.Share{{Le: 20, Share: 0.9, Low: 0.9, High: 0.9}}}
	epoch := func(groups ...api.Spread) api.Answer {
		a := counting(api.Converged, nil)
		a.Distributions = map[string]api.Spread{"ms": {Count: 60, Groups: groups, Other: &other}}
		return a
	}
	const of = `{metric="ms",kind="distribution",tenant="acme"`
	s := running(epoch(), epoch(acme), epoch(), epoch(acme))
	s.answers[len(s.answers)-1] = epoch(acme) // The newest is not yet final.
	expect(t, get(t, s, "/metrics/fleet?by=tenant&le=20"), map[string]float64{
		`peerstat_observations_total` + of + `}`:                     20,
		`peerstat_observations_above_total` + of + `,le="20"}`:       0,
		`peerstat_observations_maybe_above_total` + of + `,le="20"}`: 2*3 + 2*5,
		`peerstat_fleet_per_second` + of + `}`:                       1,
		`peerstat_fleet_per_second_at_most` + of + `}`:               1.3,
		`peerstat_fleet_sum_at_most` + of + `}`:                      math.Inf(1),
	}, `peerstat_fleet_mean`+of+`}`)
}
