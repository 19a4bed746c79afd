package faults

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// zoned is a wide fleet of 80 sites. The first is the root's, and the next seven are the other hubs.
type zoned struct {
	*fleet
	rosters map[int]*roster.Roster
	dead    []int
}

const zonedSites = 80

// nearSites may be leads, if the fleet's names say that they are near the root.
var nearSites = span(total.MaxHubs, total.MaxHubs+4)

// startZoned returns such a fleet once its carriers have settled, midway through epoch 3.
func startZoned(t *testing.T, o scenario.Options, named bool) *zoned {
	t.Helper()
	testtool.Long(t)
	sizes := slices.Concat([]int{16}, slices.Repeat([]int{4}, total.MaxHubs-1), slices.Repeat([]int{2}, zonedSites-total.MaxHubs))
	o.Day, o.Sites = scenario.Lossy, zonedSites
	s := inRegions(t, o, sizes...)
	for _, site := range append([]int{0}, nearSites...) {
		if named {
			s.Regions[site] = fmt.Sprint("near/", site)
		}
	}
	f := &zoned{rosters: map[int]*roster.Roster{}}
	f.fleet = startWith(t, s, sim.Options{Configure: func(machine int, cfg *node.Config) {
		cfg.Engine = func(h *engine.Host) engine.Engine {
			f.rosters[machine] = h.Roster
			e := rollcall.New(h)
			e.(engine.Tracer).KeepTraces()
			return e
		}
	}})
	f.until(f.midway(3))
	return f
}

// sendersTo returns, for each site, how many nodes of other sites have offered their parts of an epoch to parents there.
func (f *zoned) sendersTo(epoch int64) map[int]int {
	senders := map[int]int{}
	for _, m := range without(f.all, f.dead...) {
		var sites []int
		for _, sent := range f.traceOf(m, epoch).Messages {
			site := slices.IndexFunc(f.s.Regions, func(name string) bool { return ident.RegionOf(name) == sent.ID.Region })
			toParent := sent.Kind == link.KindOffer && !sent.Incoming && (sent.Role == engine.Parent || sent.Role == engine.Standby)
			if toParent && site != f.s.Nodes[m].Region && !slices.Contains(sites, site) {
				sites = append(sites, site)
				senders[site]++
			}
		}
	}
	return senders
}

// wantCarriedIn demands that nine heads in ten have sent their parts to some sites.
func (f *zoned) wantCarriedIn(epoch int64, sites ...int) {
	f.t.Helper()
	senders, there := f.sendersTo(epoch), 0
	for _, site := range sites {
		there += senders[site]
	}
	if !total.NearlyAll(there, 2*(zonedSites-total.MaxHubs-len(sites))) {
		f.t.Errorf("in epoch %d only %d heads sent to %v: %v", epoch, there, sites, senders)
	}
}

func TestLeadsCarryTheZonesAndAreReplaced(t *testing.T) {
	each(t, map[string]time.Duration{"before the close": -50 * ms, "with their zones' parts": 120 * ms}, func(t *testing.T, at time.Duration) {
		f := startZoned(t, scenario.Options{}, true)
		f.until(f.Close(4) + at)
		f.wantCarriedIn(3, nearSites...)
		f.dead = f.machinesIn(nearSites[:2]...)
		for _, m := range f.dead {
			f.Kill(m)
		}
		rest := without(f.all, f.dead...)
		if a := f.final(4, rest); a.Total.Counted < len(rest) {
			t.Errorf("the total counts %d, and %d live", a.Total.Counted, len(rest))
		}
		// The heads turn to their own zones, and only those zones' carriers to the root.
		if senders := f.sendersTo(4); senders[0] > 2*total.MaxHubs+zonedSites/4 {
			t.Errorf("%d nodes have sent to the root's site: %v", senders[0], senders)
		}
		f.want(6, rest, len(rest), len(f.all))
		f.wantCarriedIn(6, nearSites[2:]...)
		f.check()
	})
}

func TestBusyZonesOutliveTheRootsAreaAndAllTheirLeads(t *testing.T) {
	t.Parallel()
	f := startZoned(t, scenario.Options{CPU: scenario.CPU{Cost: 400 * time.Microsecond, Batch: true}}, true)
	cut := slices.DeleteFunc(slices.Clone(f.all), func(m int) bool { return !strings.HasPrefix(f.s.Regions[f.s.Nodes[m].Region], "near/") })
	f.until(f.Close(4) - 100*ms)
	f.wantCarriedIn(3, nearSites...)
	heal := f.Cut(scenario.Nodes(cut...))
	f.want(4, cut, len(cut), len(f.all))
	f.want(4, without(f.all, cut...), len(f.all)-len(cut), len(f.all))
	heal()
	f.wantWhole(f.At(f.Now())+1, f.all)
	f.check()
}

// Two sites each take the other for their lead, and every other site that is no hub sends to the first.
func TestLeadsThatNameEachOtherLeaveNobodyOut(t *testing.T) {
	t.Parallel()
	const first, second, hasLeads = 20, 21, 1 << 9
	f := startZoned(t, scenario.Options{}, false)
	f.until(f.Open(4) + 3*time.Second)
	for _, m := range without(f.all, f.machinesIn(span(0, total.MaxHubs)...)...) {
		lead := first
		if f.s.Nodes[m].Region == first {
			lead = second
		}
		oneZone := append(wire.AppendInt(nil, hasLeads), 0, 1, 0)
		f.With(m, func(*node.Node, clock.Time) {
			f.rosters[m].TakeRider(link.Peer{}, f.Base()+4, wire.NewReader(binary.BigEndian.AppendUint32(oneZone, ident.RegionOf(f.s.Regions[lead]))))
		})
	}
	f.wantWhole(4, f.all)
	f.wantCarriedIn(4, first)
	f.wantWhole(5, f.all)
	f.check()
}

// The carriers give the root up and its deputy does not, as when a root is back from a pause. Only those next in line then have every zone.
func TestTheDeputyOfABusyWideFleetMakesTheTotalThatTheRootCannot(t *testing.T) {
	t.Parallel()
	f := startZoned(t, scenario.Options{CPU: scenario.CPU{Cost: time.Millisecond, Batch: true}}, false)
	root := aim.CastOf(f.s, 5).Roots()[0]
	f.until(f.Close(5) - 100*ms)
	f.Impair(scenario.LinkFault{From: scenario.Nodes(without(f.all, f.machinesIn(0)...)...), To: scenario.Nodes(root), Loss: 1})
	f.wantWhole(5, f.all)
	if first := f.traceOf(100, 5).Totals[0]; first.Counted < len(f.all) || first.At > 3*time.Second || first.Maker == f.addressOf(root) {
		t.Errorf("the first total counts %d nodes, after %v, and %v made it", first.Counted, first.At, first.Maker)
	}
	f.check()
}
