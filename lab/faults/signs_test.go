package faults

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func TestAFinalAnswerOutlastsANewSeed(t *testing.T) {
	t.Parallel()
	f := unfed(t, 1)
	before := f.wantWhole(4, f.all)
	f.With(0, func(n *node.Node, now clock.Time) { n.SetSeeds(now, []netip.AddrPort{sim.Address(0), sim.Address(77)}) })
	f.until(f.Now() + time.Minute)
	if after := f.Answer(0, 4); !reflect.DeepEqual(after, before) {
		t.Errorf("it said %+v, and now says %+v", before, after)
	}
}

func (f *fleet) save(machine int) (state []byte) {
	f.With(machine, func(n *node.Node, _ clock.Time) { state = n.Save() })
	return state
}

// wantDoubt demands that each of the machines ends an epoch on a partial answer that counts all it expects, and says why.
func (f *fleet) wantDoubt(epoch int64, machines []int, words string) {
	f.t.Helper()
	f.final(epoch, machines)
	for _, m := range machines {
		if a := f.Answer(m, epoch); a.Status != node.Partial || !strings.Contains(a.Doubt, words) {
			f.t.Fatalf("epoch %d: #%d says %+v", epoch, m, a)
		}
	}
}

// hearStranger has a machine hear an agent of another release every 5 s, until a time.
func (f *fleet) hearStranger(machine int, stranger netip.AddrPort, until time.Duration) {
	for f.Now() < until {
		f.With(machine, func(n *node.Node, now clock.Time) { n.HeardStranger(now, stranger) })
		f.until(f.Now() + 5*time.Second)
	}
}

func TestOneNodeThatHearsAnotherReleaseMakesItsSidePartial(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 30, 10))
	f.wantWhole(3, f.all)
	f.hearStranger(35, sim.Address(99), f.Close(6)+time.Second)
	f.wantDoubt(6, f.all, "another release")
	f.wantWhole(10, f.all)
	f.wantDoubt(6, f.all, "another release")
}

func TestSilentNodesDoNotAgeOutWhileAnotherReleaseIsHeard(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	f := start(t, inRegions(t, minutes, 10))
	f.until(f.midway(3))
	for _, m := range span(7, 10) {
		f.Kill(m)
	}
	f.hearStranger(4, sim.Address(9), f.Close(60))
	f.want(60, span(0, 7), 7, 10)
}

func TestExpectOverrulesAnotherRelease(t *testing.T) {
	t.Parallel()
	f := startWith(t, inRegions(t, lossy, 10), sim.Options{Configure: func(_ int, cfg *node.Config) { cfg.Expect = 10 }})
	f.until(f.midway(2))
	f.hearStranger(4, sim.Address(99), f.Close(4)+time.Second)
	f.wantWhole(4, f.all)
}

// backdated returns saved state as if it were older.
func backdated(state []byte, by time.Duration) []byte {
	second, size := binary.Varint(state[1:])
	return append(binary.AppendVarint(state[:1:1], second-int64(by/time.Second)), state[1+size:]...)
}

// The two nodes have no seeds, and state so old that its counts are dropped.
func TestSavedContactsThatDoNotAnswerMakeASidePartial(t *testing.T) {
	each(t, map[string]bool{"until the cut heals": true, "until an operator says so": false}, func(t *testing.T, heals bool) {
		saved := map[int][]byte{}
		f := startWith(t, inRegions(t, ordinary, 12), sim.Options{Configure: func(m int, cfg *node.Config) { cfg.Saved = saved[m] }})
		side := []int{4, 5}
		f.until(f.midway(3))
		heal := f.Cut(scenario.Nodes(side...))
		f.s.Seeds = nil
		for _, m := range side {
			saved[m] = backdated(f.save(m), roster.Memory)
			f.restart(m, scenario.EmptyDisk)
		}
		f.wantDoubt(6, side, "saved state")
		if heals {
			heal()
			f.wantWhole(10, f.all)
			return
		}
		for _, m := range side {
			f.With(m, func(n *node.Node, now clock.Time) { testtool.Must(t, n.ForgetSeeds(now)) })
		}
		f.wantWhole(10, side)
	})
}

func TestDisksFromBeforeTheFleetGrewWaitForItsNewSeeds(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 12)
	first, later := span(0, 3), span(3, 12)
	for _, m := range later {
		s.Nodes[m].Spare = true
	}
	s.Seeds = []int{0}
	saved := map[int][]byte{}
	f := startWith(t, s, sim.Options{Configure: func(m int, cfg *node.Config) { cfg.Saved = saved[m] }})
	f.wantWhole(3, first)
	for _, m := range first {
		saved[m] = f.save(m)
	}
	for _, m := range later {
		f.Start(m, scenario.EmptyDisk)
	}
	f.wantWhole(7, span(0, 12))
	s.Seeds = []int{0, 5, 10}
	heal := f.Cut(scenario.Nodes(first...))
	for _, m := range first {
		f.restart(m, scenario.EmptyDisk)
	}
	if a := f.final(11, first); a.Status != node.Partial || !slices.Contains(a.UnreachedSeeds, sim.Address(5).String()) {
		t.Errorf("they say %+v", a)
	}
	heal()
	f.wantWhole(15, span(0, 12))
}

// The nodes with the old length stop expecting those that have gone ahead, and then bring that count with them.
func TestASlowChangeOfEpochLengthKeepsTheExpectedCount(t *testing.T) {
	t.Parallel()
	changed := map[int]bool{}
	f := startWith(t, inRegions(t, lossy, 10), sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
		if changed[m] {
			cfg.Epoch = 5 * time.Second
		}
	}})
	for m := range 10 {
		f.until(f.midway(4 + 8*int64(m)))
		changed[m] = true
		f.stop(m)
		f.Start(m, scenario.SameDisk)
		f.until(f.Now() + 40*time.Second)
		if a := f.latest(0); m > 0 && (a.Total == nil || a.Total.Counted != m+1 || a.Expected != 10 || a.Departed != 0) {
			t.Fatalf("with %d changed: %+v", m+1, a)
		}
	}
}
