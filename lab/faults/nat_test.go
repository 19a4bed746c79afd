package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// The machines of edgeFleet: a data centre, a site with one reachable node, and two sites with none.
var (
	edgeReachable = span(0, 6)
	edgeGuests    = span(6, 30)
)

const edgeSiteHost, edgeBorrower = 5, 20

func edgeFleet(t *testing.T, o scenario.Options) *scenario.Scenario {
	s := inRegions(t, o, 5, 9, 10, 6)
	for _, m := range edgeGuests {
		s.Nodes[m].Hidden = true
	}
	s.RebindEvery = 25 * time.Second
	return s
}

// hostOf returns the machine whose guest another is, or -1 if that is reachable.
func (f *fleet) hostOf(machine int) (host int) {
	f.With(machine, func(n *node.Node, _ clock.Time) {
		host = slices.IndexFunc(f.all, func(m int) bool { return !n.Addr().Reachable() && n.Addr().AddrPort() == sim.Address(m) })
	})
	return host
}

func TestGuestsAreCountedAndCarryNothing(t *testing.T) {
	t.Parallel()
	l := startLabelledIn(t, smallSeriesShards, edgeFleet(t, lossy))
	for epoch := int64(2); epoch < 6; epoch++ {
		l.after(epoch, l.Length*3/2+100*ms)
		l.wantWhole(epoch, l.all)
		l.wantRead(epoch, every(3, edgeGuests), l.all)
		if roots := without(l.rootsOf(epoch, 99), edgeReachable...); len(roots) > 0 {
			t.Errorf("epoch %d: the guests %v have made series shards", epoch, roots)
		}
	}
	for _, m := range l.all {
		if host := l.hostOf(m); (host < 0) != (m <= edgeSiteHost) || host > edgeSiteHost {
			t.Errorf("the host of #%d is #%d", m, host)
		}
		if i := slices.IndexFunc(l.Contacts(m), func(c int32) bool { return c > edgeSiteHost }); i >= 0 {
			t.Errorf("#%d has the contacts %v", m, l.Contacts(m))
		}
	}
	l.wantWholeWindow(edgeBorrower, 5, 4)
	l.wantNoComplaints(l.all)
}

func TestGuestsOutliveTheirHosts(t *testing.T) {
	each(t, map[string]int{"their site's only reachable node": edgeSiteHost + 1, "a borrowed one": edgeBorrower}, func(t *testing.T, guest int) {
		s := edgeFleet(t, lossy)
		s.Thorough = true
		f := start(t, s)
		f.until(f.Close(4) - 20*ms)
		host := f.hostOf(guest)
		f.Kill(host)
		rest := without(f.all, host)
		for epoch := int64(4); epoch <= 7; epoch++ {
			f.want(epoch, rest, len(rest), len(f.all))
		}
		if now := f.hostOf(guest); now == host || now < 0 {
			t.Errorf("#%d has died, and the host of #%d is #%d", host, guest, now)
		}
		f.wantNoComplaints(rest)
		f.check()
	})
}

func TestGuestsThatStopLoseNothing(t *testing.T) {
	t.Parallel()
	f := startWith(t, edgeFleet(t, lossy), sim.Options{Unfed: true})
	f.until(f.midway(4))
	f.confirm(f.all)
	site := span(24, 30)
	f.stop(site...)
	f.wantRequests(f.final(4, without(f.all, site...)), len(f.all), len(site))
	f.startAll(site, scenario.SameDisk)
	f.wantWhole(8, f.all)
}

// They have the same private address too, and neither can reach the other.
func TestClonesBehindNATFindEachOther(t *testing.T) {
	t.Parallel()
	s := edgeFleet(t, lossy)
	twin := s.AddSpare(edgeBorrower, s.Nodes[edgeBorrower].Region)
	f := start(t, s)
	f.until(f.midway(3))
	f.Do(scenario.Event{Action: scenario.Start, Node: twin, Disk: scenario.EmptyDisk})
	for epoch := int64(5); epoch <= 8; epoch++ {
		f.want(epoch, append(without(f.all), twin), len(f.all), len(f.all)+1)
	}
	f.wantLogged(edgeBorrower, node.ProblemClash)
	f.wantLogged(twin, node.ProblemClash)
}

func TestAGuestThatRestartsSpreadsNoPrivateAddress(t *testing.T) {
	t.Parallel()
	l := startLabelledIn(t, 0, edgeFleet(t, lossy))
	l.until(l.midway(8))
	for _, m := range every(2, edgeGuests) {
		l.restart(m, scenario.SameDisk)
	}
	for range 30 {
		l.until(l.Now() + 100*ms)
		for m, h := range l.hosts {
			if h.Contacts.Len() > len(edgeReachable) {
				t.Fatalf("#%d has the contacts %v and %v", m, h.Contacts.Home(), h.Contacts.Far())
			}
		}
	}
	l.wantWhole(9, l.all)
}

func TestLossMakesNoNodeAGuestAndShowsNoSmallMTU(t *testing.T) {
	t.Parallel()
	l := startLabelled(t, scenario.Options{Loss: new(0.3)}, 15, 10, 5)
	for at := time.Duration(0); at < 4*l.Length; at += 500 * ms {
		l.after(0, at)
		for _, m := range l.all {
			if l.hostOf(m) >= 0 || l.shows(m, node.ProblemMTU) {
				t.Fatalf("at %v the host of #%d is #%d, and it shows %v", l.Now(), m, l.hostOf(m), l.Status(m).Problems)
			}
		}
	}
}

func TestSeriesCrossAPathThatLosesLargeDatagrams(t *testing.T) {
	type path struct{ mtu, seriesShardBytes, suffix int }
	each(t, map[string]path{
		"a wide tunnel, with long labels": {1100, 0, 40}, "a tunnel, in the headline": {800, 0, 0}, "the least MTU, in series shards": {576, smallSeriesShards, 0},
	}, func(t *testing.T, p path) {
		l := startSharded(t, p.seriesShardBytes, lossy, 10, 6, 4)
		l.suffix = strings.Repeat("x", p.suffix)
		named := func() bool {
			return slices.ContainsFunc(l.all, func(m int) bool { return l.shows(m, node.ProblemMTU) })
		}
		l.after(3, 5*time.Second)
		tunnel := scenario.Regions(2)
		mend := l.Impair(scenario.LinkFault{From: tunnel, To: tunnel.Others(), MTU: p.mtu})
		for epoch := int64(4); epoch <= 7; epoch++ {
			l.after(epoch, l.Length*3/2+100*ms)
			l.wantWhole(epoch, l.all)
			l.wantRead(epoch, []int{0, 12, 18}, l.all)
		}
		if !named() {
			t.Error("no node names the cause")
		}
		mend()
		l.plain = true
		if l.after(20, 0); named() {
			t.Error("a node still names the cause")
		}
	})
}

func TestRandomSchedulesBehindNAT(t *testing.T) {
	testtool.Long(t)
	seeds(t, 30, func(seed uint64) {
		s := scenario.BehindNAT(seed)
		s.Thorough = true
		play(t, s)
	})
}
