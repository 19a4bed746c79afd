package rollcall

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// newSummingFleet returns a fleet whose root has gateways, which make zone sums of some 15 regions of one or two nodes.
func newSummingFleet(t testing.TB, seed uint64) *fleet {
	shape := Default
	shape.AlwaysSums = true
	return newFleetIn(t, seed, 31, func(index int) string { return fmt.Sprint("site", max(index-12, 0)%15+min(max(index-12, 0), 1)) }, shape)
}

func (f *fleet) hasZoneSumIn(epoch int64) bool {
	return slices.ContainsFunc(f.processes, func(p *process) bool {
		r := p.round(epoch, engine.Headline)
		return r != nil && r.isMaker() && len(r.total.zoneSums) > 0
	})
}

func TestACalmFleetIsWholeWithZoneSums(t *testing.T) {
	f := newSummingFleet(t, 1)
	for epoch := firstEpoch + 1; epoch < firstEpoch+3; epoch++ {
		f.until(closeOf(epoch) + 3*time.Second)
		if f.wantWhole(epoch); !f.hasZoneSumIn(epoch) {
			t.Errorf("epoch %d has no zone sum", epoch-firstEpoch)
		}
	}
}

func FuzzNoFaultCountsANodeTwiceInZoneSums(fuzz *testing.F) {
	for seed := range uint64(10) {
		fuzz.Add(seed)
	}
	fuzz.Fuzz(func(t *testing.T, seed uint64) {
		f := newSummingFleet(t, seed)
		clones := f.rng.IntN(3) == 0
		f.storm(clones)
		f.until(closeOf(firstEpoch+3) + 5*time.Second)
		if !clones {
			f.wantWhole(firstEpoch + 3)
		}
	})
}

// zoneSumOf returns the sum of one counted node in each of some regions.
func zoneSumOf(t testing.TB, regions ...string) *part {
	t.Helper()
	var plan zonePlan
	for _, name := range regions {
		id := ident.Of(name, "edge")
		s := new(summary.Readings).Freeze(summary.Origin{ID: id, Name: "edge", Epoch: firstEpoch})
		leaf := &part{roll: roll.Of(roll.KeyOf(id, true)), head: s.Head, encoded: s.Append(nil)}
		plan.parts, plan.pages = append(plan.parts, leaf), append(plan.pages, offered{name, leaf})
	}
	slices.SortFunc(plan.pages, func(a, b offered) int { return a.head.Prefix.Compare(b.head.Prefix) })
	if plan.add(firstEpoch, summary.Names{}, link.Peer{ID: idOf(0), Addr: newFleet(t, 1, 1).processes[0].h.Self.Addr}); plan.result == nil {
		t.Fatal("the regions do not add up")
	}
	return plan.result
}

func TestAZoneSumThatItsPagesDoNotFitIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(z *zone){
		"sound":             nil,
		"no page":           func(z *zone) { z.pages = nil },
		"a page too few":    func(z *zone) { z.pages = z.pages[:2] },
		"a region twice":    func(z *zone) { z.pages[2] = z.pages[1] },
		"out of order":      func(z *zone) { z.pages[1], z.pages[2] = z.pages[2], z.pages[1] },
		"an idle key":       func(z *zone) { z.pages[1].roll = roll.Of(3) },
		"a node that stops": func(z *zone) { z.pages[1].head.Stopping = 1 },
	} {
		z := zoneSumOf(t, "fra", "sin", "syd")
		if spoil != nil {
			spoil(z.zone)
		}
		b := appendZoneSums(nil, []*part{z}, func(b []byte, _ uint32, nodes roll.Roll) []byte { return nodes.Append(b, roll.Bases{}) })
		_, err := readZoneSums(wire.NewReader(b), firstEpoch, func(in *wire.Reader, _ uint32) (roll.Roll, error) { return roll.Read(in, nil, nil) })
		if (err == nil) != (spoil == nil) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

func TestAnUnreadableZoneSumGivesWayToOtherParts(t *testing.T) {
	f := newFleet(t, 1, 1)
	f.until(closeOf(firstEpoch) - time.Second)
	r := f.processes[0].round(firstEpoch, engine.Headline)
	bad, good := zoneSumOf(t, "ams", "sin", "syd"), zoneSumOf(t, "ams", "sin")
	bad.encoded, bad.summands, good.summands = bad.encoded[:len(bad.encoded)-1], nil, nil
	r.bag.addZoneSum(bad)
	r.bag.addZoneSum(good)
	f.garbled = true // These nodes count no requests.
	if f.until(closeOf(firstEpoch) + 3*time.Second); r.rank.counted != 3 || r.wantsMore() {
		t.Errorf("the total counts %d nodes, and %d are pending", r.rank.counted, r.bag.pending())
	}
}
