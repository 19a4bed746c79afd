package faults

import (
	"maps"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// summing is a wide fleet that makes zone sums, though it is too small to need them.
type summing struct {
	*fleet
	// carriers are the machines that have made zone sums, and used those whose sums a total has, by epoch.
	carriers, used map[int64]map[int]bool
	// forgetful carriers keep no shares.
	forgetful map[int]bool
}

func startSumming(t *testing.T, s *scenario.Scenario) *summing {
	t.Helper()
	testtool.Long(t)
	f := &summing{carriers: map[int64]map[int]bool{}, used: map[int64]map[int]bool{}, forgetful: map[int]bool{}}
	shape := rollcall.Default
	shape.AlwaysSums = true
	f.fleet = startWith(t, s, sim.Options{Configure: func(machine int, cfg *node.Config) {
		cfg.Engine = func(h *engine.Host) engine.Engine {
			rooted := h.Rooted
			h.Rooted = func(b engine.Breakdown) {
				if f.note(machine, b); !b.OfZone || !f.forgetful[machine] {
					rooted(b)
				}
			}
			return shape.New(h)
		}
	}})
	return f
}

func (f *summing) note(machine int, b engine.Breakdown) {
	epoch := b.Epoch - f.Base()
	if f.carriers[epoch] == nil {
		f.carriers[epoch], f.used[epoch] = map[int]bool{}, map[int]bool{}
	}
	if b.OfZone {
		f.carriers[epoch][machine] = true
	}
	for _, piece := range b.Shares {
		if ref, found := engine.ZoneRefIn(piece); found {
			f.used[epoch][slices.IndexFunc(f.all, func(m int) bool { return f.addressOf(m) == ref.Carrier.Addr })] = true
		}
	}
}

// inZones returns a lossy fleet of 200 nodes in 80 sites, which has had a total of zone sums in epoch 2, and that epoch's carriers.
func inZones(t *testing.T) (f *summing, carriers []int) {
	t.Helper()
	f = startSumming(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 200, Sites: 80}))
	f.until(f.midway(3))
	f.wantZoneSums(2)
	return f, slices.Sorted(maps.Keys(f.carriers[2]))
}

func (f *summing) wantZoneSums(epoch int64) {
	f.t.Helper()
	if len(f.used[epoch]) == 0 {
		f.t.Fatalf("the total of epoch %d has no zone sum, of those that %v have made", epoch, f.carriers[epoch])
	}
}

func requestsOf(figures series.Figures) int64 {
	if m, _ := figures.Metric(summary.Counter, "requests"); m != nil {
		return m.Total().Int64()
	}
	return 0
}

// wantRegions demands that a machine's breakdown of an epoch counts so many nodes, and adds up.
func (f *summing) wantRegions(machine int, epoch int64, nodes int) {
	f.t.Helper()
	r := f.ask(machine, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true})
	counted, requests := 0, requestsOf(r.Figures)
	for _, region := range r.Regions {
		counted, requests = counted+region.Counted, requests-requestsOf(region.Figures)
		if region.Counted > 0 && requestsOf(region.Figures) == 0 {
			f.t.Errorf("%s has %d nodes and no requests", region.Name, region.Counted)
		}
	}
	if counted != nodes || requests != 0 {
		f.t.Errorf("the regions of epoch %d count %d nodes of %d, and lack %d requests", epoch, counted, nodes, requests)
	}
}

func TestZonesWhoseCarriersDieBeforeTheCloseAreCounted(t *testing.T) {
	t.Parallel()
	f, carriers := inZones(t)
	f.until(f.Close(3) - 50*ms)
	f.wantAfterKilling(carriers, len(f.all)-len(carriers))
}

func TestTheBreakdownOfZoneSumsOutlastsTheirCarriers(t *testing.T) {
	t.Parallel()
	f, _ := inZones(t)
	for f.until(f.Close(3)); len(f.used[3]) == 0 && f.Now() < f.Close(4); {
		f.until(f.Now() + 10*ms)
	}
	f.until(f.Now() + 300*ms) // A courier may be abroad. No replica has the shares for a second.
	f.wantZoneSums(3)
	f.wantAfterKilling(slices.Sorted(maps.Keys(f.used[3])), len(f.all))
}

// wantAfterKilling demands that the other machines' answer for epoch 3, and its breakdown, count so many nodes.
func (f *summing) wantAfterKilling(machines []int, counted int) {
	f.t.Helper()
	for _, m := range machines {
		f.Kill(m)
	}
	rest := without(f.all, machines...)
	f.want(3, rest, counted, len(f.all))
	f.wantRegions(rest[len(rest)-1], 3, counted)
	f.check()
}

// Each carrier is deaf to other nodes, so no sum of a zone has all of it, and they overlap.
func TestZoneSumsThatOverlapLeaveNobodyOut(t *testing.T) {
	t.Parallel()
	f, carriers := inZones(t)
	f.until(f.Close(3) - 50*ms)
	var heals []func()
	for i, carrier := range carriers {
		unheard := slices.DeleteFunc(span(100, 200), func(m int) bool { return m%len(carriers) != i })
		heals = append(heals, f.Impair(scenario.LinkFault{From: scenario.Nodes(slices.Concat(unheard, carriers)...), To: scenario.Nodes(carrier), OneWay: true, Loss: 1}))
	}
	f.wantWhole(3, f.all)
	f.wantZoneSums(3)
	for _, heal := range heals {
		heal()
	}
	f.wantRegions(199, 3, len(f.all))
	f.check()
}

func TestZonesThatACutSplitsAtTheCloseAreWholeAfterTheHeal(t *testing.T) {
	t.Parallel()
	f, _ := inZones(t)
	f.until(f.Close(3) - 50*ms)
	heal := f.Cut(scenario.Regions(slices.DeleteFunc(span(0, 80), func(site int) bool { return site%2 == 0 })...))
	f.until(f.Close(3) + 3*time.Second)
	heal()
	f.wantWhole(3, f.all)
	f.wantRegions(199, 3, len(f.all))
	f.check()
}

func TestLateSitesAreAddedToZoneSumsOnceAfterTheRootDies(t *testing.T) {
	t.Parallel()
	f := startSumming(t, plan(t, scenario.Options{Day: scenario.Lossy, Nodes: 200, Sites: 80}))
	root, paused := f.root(), f.machinesIn(span(45, 80)...)
	f.until(f.Close(4) - 100*ms)
	for _, m := range paused {
		f.Pause(m)
	}
	f.until(f.Close(4) + 2500*ms)
	f.wantZoneSums(4)
	f.Kill(root)
	for _, m := range paused {
		f.Resume(m)
	}
	f.want(4, without(f.all, root), len(f.all), len(f.all))
	f.wantRegions(100, 4, len(f.all))
	f.check()
}

func TestABreakdownThatLacksAZoneFails(t *testing.T) {
	t.Parallel()
	f, carriers := inZones(t)
	for _, m := range carriers[:len(carriers)-1] {
		f.forgetful[m] = true
	}
	f.wantWhole(3, f.all)
	var failure error
	done := false
	f.With(199, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(f.Base() + 3), ByRegion: true}, func(_ node.Result, err error) { failure, done = err, true })
	})
	if f.until(f.Now() + 15*time.Second); !done || failure == nil {
		t.Errorf("the read has ended: %v, with the error %v", done, failure)
	}
	f.wantRegions(199, 2, len(f.all))
}

func TestTheBreakdownOfZoneSumsOutlastsARollingRestart(t *testing.T) {
	t.Parallel()
	f, _ := inZones(t)
	f.until(f.Close(3) + time.Second)
	f.wantZoneSums(3)
	for turn := range 8 {
		f.restartCleanly(slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return m%8 != turn }))
		f.until(f.Now() + 3*time.Second)
	}
	f.until(f.Now() + 5*time.Second)
	f.wantRegions(0, 2, len(f.all))
	f.wantRegions(199, 3, len(f.all))
}

// Each carrier's site is cut off as soon as its sum has left, so it never learns that the fleet's total has that.
func TestTheSharesOfCarriersThatAreCutOffAreReadAfterTheHeal(t *testing.T) {
	t.Parallel()
	f, _ := inZones(t)
	heals := map[int]func(){}
	for f.until(f.Close(3)); f.Now() < f.Close(3)+time.Second && len(f.used[3]) == 0; f.until(f.Now() + ms) {
		for _, m := range slices.Sorted(maps.Keys(f.carriers[3])) {
			if site := f.s.Nodes[m].Region; heals[site] == nil {
				heals[site] = f.Cut(scenario.Regions(site))
			}
		}
	}
	rest := without(f.all, f.machinesIn(slices.Collect(maps.Keys(heals))...)...)
	counted := f.final(3, rest).Total.Counted
	f.wantZoneSums(3)
	f.until(f.Now() + 100*time.Second) // Longer than a node caches what it has let go of.
	for _, heal := range heals {
		heal()
	}
	f.until(f.Now() + 12*time.Second)
	f.wantRegions(rest[len(rest)-1], 3, counted)
}

func TestAFleetWithZoneSumsGrowsPastSixtyFourSitesAndShrinksAgain(t *testing.T) {
	s := loneSites(t, 80)
	for _, m := range span(45, 80) {
		s.Nodes[m].Spare = true
	}
	f := startSumming(t, s)
	f.until(f.Open(3) + time.Second)
	f.startAll(span(45, 80), scenario.EmptyDisk)
	for epoch := int64(4); epoch <= 6; epoch++ {
		f.wantWhole(epoch, span(0, 80))
		f.wantRegions(1, epoch, 80)
	}
	f.wantZoneSums(6)
	for _, m := range span(45, 80) {
		f.Leave(m)
	}
	last := f.At(f.Now()) + 4
	for epoch := last - 3; epoch <= last; epoch++ {
		f.wantRegions(1, epoch, f.final(epoch, f.all).Total.Counted)
	}
	if f.wantWhole(last, f.all).Total.HasRest() {
		t.Error("the fleet is still wide")
	}
	f.check()
}
