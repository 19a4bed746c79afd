package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Those that stand in for the stalled carriers have only their own roster shards' rolls of the epoch before.
func TestAfterAMassStallEachNodeOfALargeRegionKnowsWhoOfItsRosterShardIsCounted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const size, epoch = 1100, 3
	s := inRegions(t, scenario.Options{Day: scenario.Stall, Epochs: 1}, size, size)
	cast, closes := aim.CastOf(s, epoch), s.Calendar().Close(epoch)
	for _, region := range []int{0, size} {
		for _, head := range cast.Region(region)[:2] {
			s.Add(scenario.Freeze(head, scenario.Span{From: closes - 200*ms, To: closes + 3*time.Second})...)
		}
	}
	engines, all := map[ident.ID]engine.Lister{}, roll.Book{}
	f := startWith(t, s, sim.Options{NoContacts: true, Engine: func(h *engine.Host) engine.Engine {
		e := rollcall.New(h)
		engines[h.Self.ID] = e.(engine.Lister)
		all.Add(h.Self.ID.Region, roll.Of(roll.KeyOf(h.Self.ID, true)))
		return e
	}})
	f.until(closes + 9*time.Second)
	uninformed := 0
	for id, e := range engines {
		if !e.Roll(f.Base() + epoch).Holds(all.Of(id.Region).Within(id.Prefix(roster.ShardDepth(size)))) {
			uninformed++
		}
	}
	if uninformed > 0 {
		t.Errorf("%d nodes lack some of their roster shard's roll", uninformed)
	}
	f.wantWhole(epoch, f.all)
	f.check()
}
