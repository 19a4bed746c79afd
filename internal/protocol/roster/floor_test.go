package roster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// count gives a roster the total that it would make of some rows in an epoch, and returns it.
func (g *rig) count(epoch int64, rows ...total.Region) *total.Total {
	s := &summary.Summary{Head: summary.Head{Epoch: epoch}}
	for _, row := range rows {
		s.Counted += row.Counted
	}
	made := total.NewWithCensus(s, rows, g.Census(epoch, rows, nil))
	g.Raise(made)
	return made
}

// exchange has a roster offer its floors to its peer, which replies if they differ.
func (g *rig) exchange() {
	g.floorSync.nextOffer = 0
	g.Compare(g.peer.host.Link.Self(), g.peer.Digest())
	g.run(time.Second)
}

var (
	wholeFra = total.Region{Name: "fra", Counted: 500}
	threeSin = total.Region{Name: "sin", Counted: 3}
)

func TestAForgottenRegionOutlivesOldCopiesAndOldTotals(t *testing.T) {
	for _, staleAsks := range []bool{true, false} {
		current, stale := newPair()
		old := current.count(rigEpoch-1, wholeFra, threeSin)
		stale.Raise(old)
		far := link.Peer{ID: ident.Of("sin", "a"), Addr: link.AddrOf(netip.MustParseAddrPort("10.0.0.9:7479"))}
		stale.host.Contacts.Heard(far)
		if stale.Fleet() != 503 || len(stale.host.Contacts.Far()) != 1 {
			t.Fatalf("it begins with %+v and %+v", stale.list, stale.host.Contacts.Far())
		}
		current.host.Contacts.Remove(stale.self.Prefix(ident.RegionDepth)) // so that it hears no rumour
		current.Forget(current.count(rigEpoch, wholeFra), "sin", 0)
		current.Raise(old)
		if staleAsks {
			stale.exchange()
		} else {
			current.exchange()
		}
		stale.Raise(old)
		for _, g := range []*rig{current, stale} {
			if g.Fleet() != 500 || len(g.Regions()) != 1 || len(g.host.Contacts.Far()) > 0 {
				t.Errorf("it ends with %+v and %+v", g.list, g.host.Contacts.Far())
			}
			if g.count(rigEpoch+1, wholeFra, total.Region{Name: "sin", Counted: 1}); g.Expected(far.ID.Region) != 1 {
				t.Errorf("the region cannot come back: %+v", g.list)
			}
		}
	}
}

func TestRegionsHaveACeiling(t *testing.T) {
	g, _ := newPair()
	for i := range ident.MaxRegions + 10 {
		name := fmt.Sprint(i)
		g.put(floor{Count: total.Count{Name: name, Expected: 1}, id: ident.RegionOf(name)})
	}
	g.followFloors()
	if census := g.Census(rigEpoch, []total.Region{{Name: "new", Counted: 1}}, nil); len(g.list) > 2*reach+1 || len(census) > 2*reach+3 || g.Fleet() != 499+ident.MaxRegions {
		t.Errorf("there are %d floors, and %d counts", len(g.list), len(census))
	}
	if g.Refusal("fra") != "" || !strings.Contains(g.Refusal("new"), "16384 regions") {
		t.Errorf("a full roster says %q and %q", g.Refusal("fra"), g.Refusal("new"))
	}
	for _, f := range g.list {
		if refusal := g.Refusal(f.Name); refusal != "" || len(g.list) < 2 {
			t.Errorf("of one of its %d regions it says %q", len(g.list), refusal)
		}
	}
}

func TestEmptiedRegionsCostNothingStayEmptyAndExpire(t *testing.T) {
	g, stale := newPair()
	stale.count(rigEpoch-500, wholeFra, total.Region{Name: "0", Counted: 1})
	for i := range 2000 {
		name := fmt.Sprint(i)
		g.put(floor{Count: total.Count{Name: name, Falls: 1}, id: ident.RegionOf(name), changed: g.closeOf(rigEpoch - 400)})
	}
	g.followFloors()
	if size := len(g.floorsMessage(0, nil)); size > 40 || g.Refusal("new") != "" || len(g.Census(rigEpoch, []total.Region{wholeFra}, nil)) != 1 {
		t.Errorf("the floors take %d bytes, and it says %q", size, g.Refusal("new"))
	}
	if stale.exchange(); g.Fleet() != 500 || stale.Digest() != g.Digest() {
		t.Errorf("after an exchange they expect %d and %d", g.Fleet(), stale.Fleet())
	}
	later, _ := newPair()
	later.now.Wall += Memory
	var saved Saved
	saved.ReadTrailer(wire.NewReader(g.AppendTrailer(nil, nil)))
	if later.Restore(&saved, nil, g.now.Wall); len(saved.floors) != 2001 || len(later.list) != 1 {
		t.Errorf("%d floors were saved, and %d are kept for ever", len(saved.floors), len(later.list))
	}
}

func TestOfTwoNamesWithOneHashTheSecondIsRefused(t *testing.T) {
	names := map[uint32]string{}
	var older, newer string
	for i := 0; older == ""; i++ {
		newer = fmt.Sprint("site-", i)
		older, names[ident.RegionOf(newer)] = names[ident.RegionOf(newer)], newer
	}
	a, b := newPair()
	a.count(rigEpoch, wholeFra, total.Region{Name: older, Counted: 5})
	b.count(rigEpoch, wholeFra, total.Region{Name: newer, Counted: 1})
	a.exchange()
	for _, g := range []*rig{a, b} {
		if g.Fleet() != 505 || g.Refusal(older) != "" || !strings.Contains(g.Refusal(newer), older) {
			t.Errorf("%+v says %q", g.list, g.Refusal(newer))
		}
	}
}

func TestNodesThatAgedOutInASlowUpgradeStayExpected(t *testing.T) {
	g, _ := newPair()
	for _, old := range []struct{ nodes, fellAt int }{{10, 0}, {6, 1e6}} {
		var saved Saved
		saved.ReadCounts(wire.NewReader(wire.AppendInt(wire.AppendInt(wire.AppendBytes([]byte{1}, "sin"), old.nodes), old.fellAt)), 1)
		g.Restore(&saved, nil, g.now.Wall)
	}
	if got := g.Expected(ident.RegionOf("sin")); got != 10 || !g.Seeded() {
		t.Errorf("%d are expected", got)
	}
}

// oddFloor returns a floor that is well formed, with any dates and any counts.
func oddFloor(random *rand.Rand, now time.Duration) floor {
	count := func() int { return []int{0, 1, 2, 5, 9, summary.MaxNodes}[random.IntN(6)] }
	date := func() time.Duration {
		return []time.Duration{0, now - 90*time.Second, now, now + 90*time.Second, math.MaxInt64 / 4}[random.IntN(5)]
	}
	f := floor{changed: date(), dated: date(), order: order{date(), count(), random.IntN(2) == 0}}
	f.Count = total.Count{Name: []string{"fra", "sin"}[random.IntN(2)], Expected: count(), Falls: []int{0, 1, total.MaxFalls}[random.IntN(3)]}
	for _, n := range f.lesser() {
		*n = count()
	}
	return f
}

// FuzzABuggyPeersFloors demands that a roster which has taken any floors goes on for an hour to write only what it can read.
func FuzzABuggyPeersFloors(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		g, peer := newPair()
		for epoch := int64(rigEpoch); epoch < rigEpoch+360; epoch++ {
			if epoch < rigEpoch+20 && random.IntN(4) == 0 {
				body := appendFloors(make([]byte, 5), []floor{oddFloor(random, g.now.Wall)}, g.now.Wall)
				if err := g.handleFloors(peer.host.Link.Self(), body); err != nil {
					t.Fatal(err)
				}
			}
			made := g.count(epoch, total.Region{Name: "ams", Counted: summary.MaxNodes / 2},
				total.Region{Name: "fra", Counted: 1 + random.IntN(3), Stopping: random.IntN(8) / 7, Leaving: random.IntN(16) / 15})
			if random.IntN(100) == 0 {
				g.Forget(made, "fra", 3)
			}
			g.now.Mono, g.now.Wall = g.now.Mono+testEpochs.Length, g.now.Wall+testEpochs.Length
			g.Advance(epoch+1, made)
			in := wire.NewReader(g.AppendTrailer(g.AppendCounts(nil), nil))
			var saved Saved
			saved.ReadCounts(in, 2)
			saved.ReadTrailer(in)
			if _, err := total.Decode(made.Bytes()); err != nil || in.Err() != nil {
				t.Fatalf("%v and %v in %+v", err, in.Err(), g.list)
			}
		}
	})
}

func TestACountByNamesEndsTheDoubtAboutAddedNodes(t *testing.T) {
	g, _ := newPair()
	g.see(rigEpoch-2, keysOf(500))
	g.put(floor{Count: total.Count{Name: "fra", Expected: 1000, Relieved: 500, Lacking: 1, Added: 500}, id: g.self.Region, dated: g.closeOf(rigEpoch - 1), named: g.closeOf(rigEpoch - 2)})
	g.followFloors()
	if made := g.count(rigEpoch, total.Region{Name: "fra", Counted: 400}); made.Expected != 500 || g.Fleet() != 500 {
		t.Errorf("the total expects %d, and the floors %d", made.Expected, g.Fleet())
	}
}

func TestAsManyOtherNamesDoNotCoverAFloor(t *testing.T) {
	whole, fresh := newPair()
	keys := keysOf(501)
	whole.see(rigEpoch-1, keys[1:])
	fresh.list[0].named = fresh.closeOf(rigEpoch - 5)
	fresh.Raise(whole.count(rigEpoch-1, wholeFra))
	fresh.see(rigEpoch-1, keys[:500])
	if made := fresh.count(rigEpoch, wholeFra); made.Expected != 501 {
		t.Errorf("its census is %+v", made.Census())
	}
}

// A node leaves, and its last epoch is revised after the next one's total has lowered the floor.
func TestALateRevisionDoesNotUndoALaterFall(t *testing.T) {
	ahead, behind := newPair()
	keys := keysOf(500)
	for _, g := range []*rig{ahead, behind} {
		g.see(rigEpoch-2, keys)
		g.count(rigEpoch-2, total.Region{Name: "fra", Counted: 400})
	}
	leaver := ahead.home.sighting(keys[7], rigEpoch-1)
	leaver.bury(left, ahead.closeOf(rigEpoch-1))
	ahead.home.put(leaver, 0)
	ahead.count(rigEpoch, total.Region{Name: "fra", Counted: 400})
	fallen := ahead.named("fra").Count
	if fallen.Expected != 499 || fallen.Falls != 1 {
		t.Fatalf("the floor is %+v", fallen)
	}
	behind.home.entries = nil
	behind.round(rigEpoch - 1).reports = []report{ahead.reportOf(ahead.home, rigEpoch-1)}
	for maker, g := range map[string]*rig{"has seen the fall": ahead, "has a report from a node that has": behind} {
		late := g.Census(rigEpoch-1, []total.Region{{Name: "fra", Counted: 401}}, nil)[0]
		if late.Expected != 500 || compareCounts(late, fallen) >= 0 {
			t.Errorf("a maker that %s counts %+v", maker, late)
		}
	}
}

func TestAReplicaLearnsFromATotalThatAWholeRegionLeaves(t *testing.T) {
	for leaving, want := range map[int]int{2: 3, 3: 0} {
		g, _ := newPair()
		g.see(rigEpoch-1, keysOf(500))
		h := g.hold(ident.Of("sin", "a").Prefix(ident.RegionDepth))
		for _, key := range keysOf(3) {
			h.put(h.sighting(key, rigEpoch-9), 0)
		}
		g.Advance(rigEpoch+1, g.count(rigEpoch, wholeFra, total.Region{Name: "sin", Counted: 3, Leaving: leaving}))
		if got := total.CountIn(g.count(rigEpoch+1, wholeFra).Census(), "sin"); got.Expected != want || got.Departed > 0 {
			t.Errorf("after %d of three have left, the count is %+v", leaving, got)
		}
	}
}
