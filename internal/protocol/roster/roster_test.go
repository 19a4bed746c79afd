package roster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const rigEpoch = 1000

// rig is a roster whose link leads only to its peer, with no delay or loss.
type rig struct {
	*Roster
	now   *clock.Time
	peer  *rig
	inbox [][]byte
	sent  int
}

func (g *rig) Transmit(_ netip.AddrPort, payload []byte) {
	g.peer.inbox, g.sent = append(g.peer.inbox, slices.Clone(payload)), g.sent+len(payload)
}
func (g *rig) Heard(link.Sender)                            {}
func (g *rig) Silent(link.Peer)                             {}
func (g *rig) Welcomed(link.Welcome)                        {}
func (g *rig) Timed(ident.ID, time.Duration, time.Duration) {}
func (g *rig) Relay(link.Peer, bool) (link.Peer, bool)      { return link.Peer{}, false }

// newPair returns two nodes of a region of 500, in the epoch after rigEpoch.
func newPair() (a, b *rig) {
	now := &clock.Time{Mono: time.Hour, Wall: testEpochs.Close(rigEpoch) + time.Second}
	a, b = &rig{now: now}, &rig{now: now}
	a.peer, b.peer = b, a
	for i, g := range []*rig{a, b} {
		name := fmt.Sprint("edge-", i)
		self := link.Peer{ID: ident.Of("fra", name), Addr: link.AddrOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), 7479))}
		g.Roster = New(Host{
			Region: "fra", Label: Label{Name: name}, Epochs: testEpochs, Now: now, Link: link.New(self, 1, testEpochs.Length, now, g),
			Contacts: member.NewTable(self.ID, now, rand.New(rand.NewPCG(1, 1))), LeftOut: func(int64, int) Cause { return Counted },
			Problems: func() []Problem { return []Problem{{"log_unsaved", "the disk is full"}} },
		})
		g.put(floor{Count: total.Count{Name: "fra", Expected: 500}, id: self.ID.Region, named: g.closeOf(rigEpoch)})
		g.followFloors()
		g.home.behind = false
	}
	a.host.Contacts.Heard(b.host.Link.Self())
	b.host.Contacts.Heard(a.host.Link.Self())
	return a, b
}

func (g *rig) run(d time.Duration) {
	for end := g.now.Mono + d; g.now.Mono < end; {
		g.now.Mono, g.now.Wall = g.now.Mono+10*time.Millisecond, g.now.Wall+10*time.Millisecond
		for _, o := range []*rig{g, g.peer} {
			for _, payload := range o.inbox {
				o.host.Link.Receive(o.peer.host.Link.Self().Addr.AddrPort(), payload)
			}
			o.inbox = nil
			o.host.Link.Step()
			o.Step(Self{Joined: true})
			o.host.Link.CallBy(clock.Never)
			o.host.Link.Flush()
		}
	}
}

func keysOf(nodes int) (keys roll.Roll) {
	for i := range nodes {
		keys = append(keys, roll.KeyOf(ident.Of("fra", fmt.Sprint("edge-", i)), true))
	}
	return roll.Of(keys...)
}

func (g *rig) see(epoch int64, keys roll.Roll) {
	g.sight(epoch, roll.Book{{Region: g.self.Region, Roll: keys}}, true)
}

func TestAnExchangeSendsOnlyTheBucketsThatDiffer(t *testing.T) {
	a, b := newPair()
	keys := keysOf(500)
	a.see(rigEpoch, keys)
	b.see(rigEpoch, keys)
	a.run(time.Second)
	for i, g := range []*rig{a, b} {
		g.home.put(g.home.forgotten(keys[100+200*i], rigEpoch+1), 0)
	}
	a.home.behind, a.sent, b.sent = true, 0, 0
	a.run(time.Second)
	whole := len(appendEntries(nil, a.home.entries, false))
	if a.tallyOf(a.home, rigEpoch+2).expected != 498 || b.tallyOf(b.home, rigEpoch+2).expected != 498 || a.home.behind || a.sent+b.sent > whole/4 {
		t.Errorf("they have %+v and %+v after %d bytes, and a shard has %d", a.home.cached, b.home.cached, a.sent+b.sent, whole)
	}
}

func TestAnExchangeDropsTheNodesThatAHorizonHasPassedAndNoOthers(t *testing.T) {
	for _, staleAsks := range []bool{true, false} {
		stale, current := newPair()
		keys := keysOf(500)
		stale.see(rigEpoch-500, keys)
		current.see(rigEpoch, keys.Minus(keys[7:8]))
		current.home.trim(testEpochs.Open(rigEpoch - 400))
		stale.home.behind, current.home.behind = staleAsks, !staleAsks
		stale.run(time.Second)
		if len(stale.home.entries) != 499 || len(current.home.entries) != 499 {
			t.Errorf("if the stale copy asks (%v), they end with %d and %d", staleAsks, len(stale.home.entries), len(current.home.entries))
		}
	}
}

func TestACountFallsOnlyByACopyThatHasHadItsNames(t *testing.T) {
	for names, want := range map[int]total.Count{500: {Name: "fra", Expected: 499, Falls: 1}, 499: {Name: "fra", Expected: 500, Held: 1}} {
		g, _ := newPair()
		keys := keysOf(names)
		g.see(rigEpoch-2, keys)
		g.tallyOf(g.home, rigEpoch-2)
		g.home.put(g.home.forgotten(keys[0], rigEpoch-1), 0)
		want.Fingerprint = g.home.tally(rigEpoch, clock.Never).fingerprint * want.Falls
		if got := g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 400}}, nil); !slices.Equal(got, []total.Count{want}) {
			t.Errorf("with %d names the census is %+v", names, got)
		}
	}
}

func TestACopyMadeFromOneRollTakesNoRunningNodeForANewcomer(t *testing.T) {
	g, _ := newPair()
	keys := keysOf(500)
	stop := g.home.sighting(keys[0], rigEpoch-1)
	stop.state, stop.since = stopped, 0
	g.home.put(stop, 0)
	g.see(rigEpoch-1, keys)
	g.tallyOf(g.home, rigEpoch-1)
	if got := g.Census(rigEpoch, nil, nil); got[0].Expected != 500 {
		t.Errorf("the census is %+v", got)
	}
}

func TestSavedStateKeepsTheRosterAndCountsForEarlierReleases(t *testing.T) {
	a, b := newPair()
	a.see(rigEpoch, keysOf(500))
	a.run(time.Second)
	var whole, counts Saved
	in := wire.NewReader(a.AppendTrailer(a.AppendCounts(nil), []string{"seed:7479"}))
	whole.ReadCounts(in, 2)
	counts = whole
	if whole.ReadTrailer(in); in.Err() != nil || in.Len() > 0 || len(counts.floors) != 1 || counts.floors[0].Expected != 500 {
		t.Fatalf("%v, with %d bytes left and %+v", in.Err(), in.Len(), counts)
	}
	b.home.entries = nil
	if b.Restore(&whole, nil, b.now.Wall); b.pushDigest(b.home) != a.pushDigest(a.home) || b.Digest() != a.Digest() || len(b.Recalled.Seeds) != 1 {
		t.Errorf("it has %d entries, and recalls %+v", len(b.home.entries), b.Recalled)
	}
}

// FuzzMessages hands one body to a roster as every kind of message, as a rider and as saved state. Its list must still end, once.
func FuzzMessages(f *testing.F) {
	seed, _ := newPair()
	seed.see(rigEpoch, keysOf(5))
	seed.run(time.Second)
	shard := entriesMessage(isLabelled, rigEpoch, seed.partOf(seed.home, asking, 0, rigEpoch, 1), part{prefix: seed.home.prefix, entries: seed.home.entries})
	survey := question{epoch: rigEpoch, survey: &surveyQuestion{last: math.MaxUint32, within: time.Second}}
	for _, body := range [][]byte{
		routed{seed.self, 2, seed.peer.host.Link.Self(), link.KindList, survey.append(nil)}.append(nil), new(seed.ownHealth(survey)).append(account{}.append(nil, 1)),
		shard, seed.floorsMessage(wantsReply, nil), seed.AppendOffer(nil, seed.self, rigEpoch, nil, new(Told), false), seed.AppendTrailer(nil, nil),
		routed{seed.self, 2, seed.host.Link.Self(), link.KindRoster, shard}.append(nil),
		routed{seed.self, 2, seed.peer.host.Link.Self(), link.KindList, question{shard: seed.home.prefix, epoch: rigEpoch}.append(nil)}.append(nil),
	} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		g, peer := newPair()
		from, ended := link.Sender{Peer: peer.host.Link.Self()}, 0
		g.see(rigEpoch, keysOf(20))
		rows := []total.Region{{Name: "fra", Counted: 10}}
		makeTotal := func() *total.Total {
			made, err := total.Decode(total.NewWithCensus(summary.Idle(g.self, rigEpoch), rows, g.Census(rigEpoch, rows, nil)).Bytes())
			if err != nil {
				t.Fatal(err)
			}
			return made
		}
		g.List(makeTotal(), Query{Limit: MaxPage}, func(List) { ended++ })
		for kind := link.KindFloors; kind <= link.KindLines; kind++ {
			_ = g.Handle(from, kind, body) // most are malformed
		}
		g.TakeRider(from.Peer, rigEpoch, wire.NewReader(body))
		var saved, again Saved
		in := wire.NewReader(body)
		if saved.ReadTrailer(in); in.Err() == nil {
			g.Restore(&saved, nil, g.now.Wall)
		}
		g.Raise(makeTotal())
		g.Advance(rigEpoch+1, makeTotal())
		g.run(9 * time.Second)
		in = wire.NewReader(g.AppendTrailer(nil, nil))
		if again.ReadTrailer(in); ended != 1 || in.Err() != nil {
			t.Errorf("the list ended %d times, and the saved state gives %v", ended, in.Err())
		}
	})
}

// A late report from a copy that has missed a leave makes a revision put the count back, so that the copy agrees with it.
func TestACopyThatHasMissedTheCauseOfAFallAsksForIt(t *testing.T) {
	stale, current := newPair()
	keys := keysOf(500)
	stale.see(rigEpoch-1, keys)
	current.see(rigEpoch-1, keys)
	stale.run(time.Second)
	leave := current.home.sighting(keys[7], rigEpoch-1)
	leave.bury(left, current.closeOf(rigEpoch-1))
	current.home.put(leave, 0)

	whole := summary.Idle(stale.self, rigEpoch)
	whole.Counted = 499
	revised := total.NewWithCensus(whole, []total.Region{{Name: "fra", Counted: 499}}, []total.Count{{Name: "fra", Expected: 500, Falls: 1}})
	stale.Raise(revised)
	if current.Raise(revised); current.exchanges.owed {
		t.Error("the copy that knows of the leave asks too")
	}
	stale.run(time.Second)
	if got := stale.tallyOf(stale.home, rigEpoch+1).expected; got != 499 {
		t.Errorf("it reports %d in the next epoch", got)
	}
}

func TestACopyThatHasMissedStopsInALargeRegionOutranksNoOther(t *testing.T) {
	current := report{shard: ident.ID{}.Prefix(3), tally: tally{expected: 132}, known: 140, version: 5, isHome: true}
	stale := current
	stale.expected, stale.known = 137, 142
	if got := withReport([]report{stale}, current, true); got[0].expected != current.expected {
		t.Errorf("it passes on %+v", got)
	}
}

func TestACopyAtHomeThatDisagreesKeepsItsSayAndCompares(t *testing.T) {
	for _, missed := range []int64{0, 1} {
		g, _ := newPair()
		g.see(rigEpoch-2, keysOf(501))
		g.home.version = rigEpoch - 2 - missed
		for epoch := int64(rigEpoch - 1); epoch <= rigEpoch; epoch++ {
			stale := total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: epoch, Counted: 500}}, []total.Region{wholeFra}, []total.Count{{Name: "fra", Expected: 500}})
			g.home.rolled, g.exchanges.owed = epoch, false
			g.Advance(epoch+1, stale)
			// Only a copy that has had every total is as good as those that agree.
			if o := g.reportOf(g.home, epoch+1); !o.isHome || !g.exchanges.owed || (o.version == epoch) != (missed == 0) {
				t.Errorf("having missed %d totals, it reports %+v of epoch %d", missed, o, epoch)
			}
		}
	}
}

func TestACopyFromDiskLearnsHowLongANodeHasBeenSilent(t *testing.T) {
	old, current := newPair()
	for i, g := range []*rig{old, current} {
		g.see(rigEpoch-20, keysOf(500))
		g.home.entries[7].missed = int32(2 + 16*i)
	}
	old.home.behind, current.home.version = true, rigEpoch-1
	if old.run(time.Second); old.home.entries[7].missed != 18 {
		t.Errorf("it has %+v", old.home.entries[7])
	}
}

func TestStateThatIsTooOldToCountMakesNoNodeAnOldMember(t *testing.T) {
	g, _ := newPair()
	if g.Restore(&Saved{}, nil, time.Second); len(g.home.entries) > 0 {
		t.Errorf("it has %+v", g.home.entries)
	}
}

// The file is from a region of 40, in which two nodes had crashed.
func TestTheLastReleasesRollGivesTheRegionsKeys(t *testing.T) {
	trailer, err := os.ReadFile("testdata/trailer-25870f5")
	if err != nil {
		t.Fatal(err)
	}
	g, _ := newPair()
	g.list = nil
	saved := Saved{floors: []floor{{Count: total.Count{Name: "fra", Expected: 40}, id: g.self.Region}}}
	saved.ReadTrailer(wire.NewReader(trailer))
	g.Restore(&saved, nil, g.now.Wall)
	// Two more have started on that release since, and are upgraded too.
	for _, key := range keysOf(42).Minus(keysOf(40)).Plus(keysOf(38)) {
		g.home.put(entry{key: key, stamp: g.now.Wall}, 0)
	}
	if census := g.Census(rigEpoch+1, []total.Region{{Name: "fra", Counted: 40}}, nil); census[0].Expected != 42 {
		t.Errorf("the census is %+v", census)
	}
}

func TestASideThatHadLostItsMemoryLowersNoCount(t *testing.T) {
	g, _ := newPair()
	g.see(rigEpoch-5, keysOf(500))
	g.home.version = rigEpoch - 5
	g.round(rigEpoch).reports = []report{{shard: g.home.prefix, tally: tally{expected: 3}, known: 3, version: rigEpoch - 1, isHome: true}}
	if census := g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 4}}, nil); census[0].Expected != 500 || census[0].Falls != 0 {
		t.Errorf("the census is %+v", census)
	}
}

func TestACopyThatHasMissedALeaveDoesNotConfirmItsOwnCount(t *testing.T) {
	g, _ := newPair()
	g.see(rigEpoch-1, keysOf(500))
	g.tallyOf(g.home, rigEpoch-1)
	g.home.put(entry{key: keysOf(500)[7], state: left, stamp: g.closeOf(rigEpoch - 1), until: g.closeOf(rigEpoch - 1)}, 0)
	g.home.version, g.home.rolled = rigEpoch-1, rigEpoch
	heard := []total.Region{{Name: "fra", Counted: 499}}
	g.Advance(rigEpoch+1, total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: rigEpoch, Counted: 499}}, heard, []total.Count{{Name: "fra", Expected: 500}}))
	g.round(rigEpoch + 1).reports = []report{{shard: g.home.prefix, tally: tally{expected: 500}, known: 500, version: rigEpoch, isHome: true}}
	if census := g.Census(rigEpoch+1, heard, nil); census[0].Expected != 499 {
		t.Errorf("the census is %+v", census)
	}
}

func TestARevisionAddsNoNewcomerTwice(t *testing.T) {
	g, _ := newPair()
	g.see(rigEpoch, keysOf(500))
	g.list[0].dated = g.closeOf(rigEpoch)
	g.round(rigEpoch).reports = []report{{shard: g.home.prefix, tally: tally{expected: 499, added: 2}, known: 499, version: rigEpoch - 1, isHome: true}}
	if census := g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 490}}, nil); census[0].Expected != 500 {
		t.Errorf("the census is %+v", census)
	}
}

// Two versions of one total have left floors of 500 and 501. A copy under the lower has 500 names, of which one is the higher's further node.
func TestANodeThatTheMakersFloorHasIsNotAddedAgain(t *testing.T) {
	for floor, want := range map[int]int{500: 501, 501: 501} {
		reporter, maker := newPair()
		reporter.see(rigEpoch-1, keysOf(501)[1:])
		for _, g := range []*rig{reporter, maker} {
			g.list[0].Fingerprint, g.list[0].named, g.list[0].dated = 1, g.closeOf(rigEpoch-1), g.closeOf(rigEpoch-1)
		}
		maker.list[0].Expected = floor
		sent, _ := readReport(wire.NewReader(reporter.reportOf(reporter.home, rigEpoch).append(nil, rigEpoch)), rigEpoch)
		maker.round(rigEpoch).reports = []report{sent}
		if census := maker.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 2}}, nil); census[0].Expected != want {
			t.Errorf("with a floor of %d, the census is %+v", floor, census)
		}
	}
}

func TestASmallFleetsMakerKeepsANodeThatABetterRankedReportLacks(t *testing.T) {
	for _, isNews := range []bool{true, false} {
		g, _ := newPair()
		g.list[0].Expected = 7
		g.followFloors()
		g.see(rigEpoch-int64(oneIf(!isNews)), keysOf(7))
		g.home.version = rigEpoch - 2
		g.round(rigEpoch).reports = []report{{shard: g.home.prefix, tally: tally{expected: 6}, known: 6 + 4*oneIf(isNews), falls: 1, version: rigEpoch - 1, isHome: true}}
		if census := g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 4}}, nil); census[0].Expected != 7 {
			t.Errorf("the census is %+v (news: %v)", census, isNews)
		}
	}
}

func TestACopyFromAnOldDiskOutranksNoOther(t *testing.T) {
	g, _ := newPair()
	g.list[0].Expected = 4
	g.followFloors()
	g.see(rigEpoch-30, keysOf(11))
	g.learn(g.home, []entry{g.upNow()}, rigEpoch)
	g.round(rigEpoch).reports = []report{{shard: g.home.prefix, tally: tally{expected: 4}, known: 4, version: rigEpoch - 1, isHome: true}}
	if census := g.Census(rigEpoch, []total.Region{{Name: "fra", Counted: 4}}, nil); census[0].Expected != 4 {
		t.Errorf("the census is %+v", census)
	}
}

func TestARegionThatHasMissedAnOrderAsksForIt(t *testing.T) {
	g, told := newPair()
	rows := []total.Region{{Name: "fra", Counted: 500}}
	counting := func(epoch int64, falls int) *total.Total {
		return total.NewWithCensus(&summary.Summary{Head: summary.Head{Epoch: epoch, Counted: 500}}, rows, []total.Count{{Name: "fra", Expected: 500, Falls: falls}})
	}
	told.list[0].order = order{closed: g.closeOf(rigEpoch - 1), keep: 400}
	for falls, want := range []order{{}, told.list[0].order} {
		g.Raise(counting(rigEpoch-1+int64(falls), falls))
		if g.run(time.Second); g.home.obeyed != want {
			t.Errorf("after a total with %d falls it has obeyed %+v", falls, g.home.obeyed)
		}
	}
}
