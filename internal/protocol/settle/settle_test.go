package settle

import (
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

var (
	schedules = flag.Int("schedules", 40, "how many random schedules to run")
	firstSeed = flag.Int("first-seed", 0, "the seed of the first")
)

const (
	day = 24 * time.Hour
	// healsWithin is the promise, from the later of a heal and the end of a write's minute.
	healsWithin = 2 * time.Minute
)

// wellKept reports whether all that has to outlive a node is on another that runs.
func (f *fleet) wellKept(n *testNode) bool {
	for key, weight := range n.store.All() {
		if key.Level == Process && !slices.ContainsFunc(f.up(), func(o *testNode) bool { return o != n && o.store.rows[key].Weight >= weight }) {
			return false
		}
	}
	return len(n.log) == 0
}

// fault does one thing that may happen to a fleet. A disk goes only if each process's row on it has another copy.
func (f *fleet) fault(images map[*testNode]map[Key]Row) {
	up := f.up()
	n := up[f.rand.IntN(len(up))]
	switch x := f.rand.IntN(12); {
	case x == 0:
		for _, o := range f.nodes {
			o.side = f.rand.IntN(3)
		}
	case x == 1:
		for _, o := range f.nodes {
			o.side = int(min(o.ID.Region^n.ID.Region, 1))
		}
	case x == 2:
		for _, o := range f.nodes {
			o.side = 0
		}
	case x == 3:
		images[n] = maps.Clone(n.store.rows)
	case x == 4 && len(f.nodes) < 60:
		for range 1 + f.rand.IntN(8) {
			f.add(n.ID.Region).side = n.side
		}
	case x == 5:
		for _, o := range f.nodes {
			if o.service == nil && f.rand.IntN(3) > 0 {
				o.start()
			}
		}
	case len(up) == 1:
	case x == 6:
		f.stop(slices.DeleteFunc(up, func(o *testNode) bool { return o == n || f.rand.IntN(3) > 0 })...)
	case x == 7 && f.wellKept(n):
		n.crash()
		n.wipe()
	case x == 8 && f.wellKept(n) && images[n] != nil:
		n.crash()
		n.store = &Memory{rows: maps.Clone(images[n])}
	case x == 9:
		for _, o := range up {
			o.crash()
		}
		n.start()
	default:
		n.crash()
	}
}

// endFaults heals and starts all at the end of the minute, and waits for as long as is promised.
func (f *fleet) endFaults() {
	f.run(time.Minute - f.now.Wall%time.Minute)
	for _, n := range f.nodes {
		if n.side = 0; n.service == nil {
			n.start()
		}
	}
	f.run(healsWithin)
}

func TestRandomFaultsLoseAndDoubleNothing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, uint64(seed), [][]int{{1}, {2}, {14}, {3, 3, 3}, {1, 9}, {1, 1, 2, 4, 9, 1, 2}}[seed%6]...)
			f.loss, f.claims = []float64{0, 0.1, 0.2}[f.rand.IntN(3)], []int{0, directReaders + 1, regionReaders + 1}[f.rand.IntN(3)]
			f.skip(time.Hour - time.Duration(f.rand.IntN(6))*time.Minute)
			images := map[*testNode]map[Key]Row{}
			for range 30 {
				f.epoch()
				for range f.rand.IntN(3) {
					f.run(time.Duration(f.rand.IntN(4000)) * time.Millisecond)
					f.fault(images)
				}
			}
			f.endFaults()
			f.nodes[f.rand.IntN(len(f.nodes))].expect(nil)
		})
	}
}

func TestEachSideOfACutReadsItsOwnWrites(t *testing.T) {
	f := newFleet(t, 1, 6, 6, 3)
	for _, n := range f.nodes[:6] {
		n.side = 1
	}
	f.epochs(12)
	f.run(time.Minute)
	for reader, nodes := range map[int]int{0: 6, 14: 9} {
		if got := len(f.nodes[reader].window(0, never)); got != 12*nodes {
			t.Errorf("a side of %d nodes reads %d writes of 12 epochs", nodes, got)
		}
	}
}

func TestANodeThatWasAwayForDaysDelivers(t *testing.T) {
	for _, away := range []time.Duration{7 * time.Hour, 3 * day, LateFor - time.Hour} {
		f := newFleet(t, 2, 5, 4)
		late := f.nodes[0]
		f.epochs(6)
		late.side = 1
		f.epochs(12)
		late.crash()
		f.run(time.Minute)
		f.skip(away)
		f.run(keepLateFor + time.Minute)
		late.side = 0
		late.start()
		f.run(healsWithin)
		f.nodes[5].expect(nil)
		if len(late.log) > 0 {
			t.Errorf("after %v, %d rows are not reported as taken", away, len(late.log))
		}
	}
}

func TestHistoryOutlastsEveryNodeAndThenExpires(t *testing.T) {
	f := newFleet(t, 3, 4, 4, 4)
	for range 30 {
		f.epochs(2)
		f.run(time.Minute)
		f.skip(day)
	}
	f.run(keepLateFor)
	for _, old := range f.up() {
		f.add(old.ID.Region)
		f.run(20 * time.Second)
		f.stop(old)
	}
	f.run(healsWithin)
	for _, n := range f.up() {
		n.crash()
		n.start()
	}
	reader := f.up()[0]
	reader.expect(nil)
	for _, n := range f.up() {
		keys, _, _ := Query{Shard: TopShard(0), To: never, epochs: testEpochs}.cover(n.service.held(TopShard(0)).rows, nil)
		if slices.ContainsFunc(keys, func(k Row) bool { return k.Span != Day }) {
			t.Errorf("a month is not read from days alone: %v", keys)
		}
	}
	f.skip(HistoryFor + day)
	f.run(time.Minute)
	for _, n := range f.up() {
		if len(n.store.rows) > 0 || len(n.service.shards) > 0 {
			t.Errorf("a node still has %d rows on %d shards", len(n.store.rows), len(n.service.shards))
		}
	}
}

func TestAFleetWhoseClocksAreWrongForAWhileKeepsItsHistory(t *testing.T) {
	f := newFleet(t, 10, 3, 3)
	f.epochs(6)
	f.skip(time.Hour)
	f.run(time.Minute)
	f.now.Wall += 365 * day
	f.run(10 * time.Minute)
	for _, n := range f.nodes {
		n.crash()
		n.start()
	}
	f.run(10 * time.Minute)
	f.now.Wall -= 365 * day
	for _, n := range f.nodes {
		n.crash()
		n.start()
	}
	f.nodes[0].expect(nil)
}

func TestAnHourIsWholeThoughTheClocksJumpedAheadInIt(t *testing.T) {
	f := newFleet(t, 17, 3)
	f.epochs(60)
	f.run(keepLateFor)
	f.now.Wall += 8 * time.Hour
	f.run(15 * time.Minute)
	f.now.Wall -= 8 * time.Hour
	for _, n := range f.nodes { // A link takes no datagram that is older than one it has had, until a handshake.
		n.link = link.New(n.Peer, n.boot, testEpochs.Length, &f.now, n)
		n.service.Link = n.link
	}
	f.epochs(90)
	f.skip(time.Hour)
	f.run(healsWithin)
	f.nodes[0].expect(nil)
}

func TestAScaleInKeepsTheOpenMinute(t *testing.T) {
	f := newFleet(t, 4, 12, 12)
	f.epochs(15)
	if took := f.stop(slices.Concat(f.nodes[2:12], f.nodes[13:])...); took > 2*time.Second {
		t.Errorf("the stops took %v", took)
	}
	f.run(30*time.Second + healsWithin)
	f.nodes[0].expect(nil)
}

func TestAScaleInByStepsKeepsTheOpenMinute(t *testing.T) {
	for seed := range uint64(20) {
		f := newFleet(t, seed, 4, 4, 3)
		f.epochs(7)
		for batch := range slices.Chunk(f.nodes[1:], 4) {
			f.run(3 * time.Second)
			f.stop(batch...)
		}
		f.run(time.Minute + healsWithin)
		f.nodes[0].expect(nil)
	}
}

func TestAHurriedStopPassesOnTheRowsThatNoOtherNodeHas(t *testing.T) {
	f := newFleet(t, 11, 4)
	f.epochs(15)
	for _, n := range f.nodes[:3] {
		n.service.Pass()
		n.step()
		f.run(100 * time.Millisecond)
		n.crash()
		for _, o := range f.up() {
			o.service.Gone(n.Peer)
		}
		f.run(time.Minute)
	}
	f.run(time.Minute)
	f.nodes[3].expect(nil)
}

func TestAnOpenMinuteIsSoonOnTwoOtherNodes(t *testing.T) {
	f := newFleet(t, 12, 20, 2, 1)
	f.epochs(9)
	f.run(mostPhase + time.Second)
	for _, n := range f.nodes {
		others := slices.DeleteFunc(f.up(), func(o *testNode) bool { return o == n || o.store.rows[n.minute.Key].Weight != n.minute.Weight })
		if len(others) != 2 {
			t.Errorf("the row of %v is on %d other nodes", n.Addr, len(others))
		}
	}
}

func TestAReplicaThatLosesItsDiskIsSoonRefilled(t *testing.T) {
	for victim := range 3 {
		f := newFleet(t, 13, 3)
		f.epochs(6)
		f.run(time.Hour)
		n := f.nodes[victim]
		n.crash()
		n.wipe()
		n.start()
		for _, o := range f.nodes {
			o.service.Heard(link.Sender{Peer: n.Peer, Boot: n.boot})
		}
		f.run(2 * beat)
		for _, o := range f.nodes {
			if _, err := n.store.Get(o.minute.Key); err != nil {
				t.Errorf("node %d lacks the row of %v", victim, o.Addr)
			}
		}
	}
}

func TestAReplicaThatDeclinesFromANewAddressIsPassedOver(t *testing.T) {
	f := newFleet(t, 16, 5, 2)
	f.epochs(12)
	for _, n := range f.nodes[:4] {
		n.link.Move(link.AddrOf(netip.AddrPortFrom(n.Addr.AddrPort().Addr(), 2)))
		n.service.room.floors[readDays], n.service.room.roomierUntil = int64(testStart/time.Second), clock.Never // so that it declines
	}
	f.epochs(12)
	f.run(healsWithin)
	for _, n := range f.nodes {
		if len(n.log) > 0 {
			t.Errorf("%v has %d untaken rows", n.Addr, len(n.log))
		}
		for _, sh := range n.service.shards {
			for _, tie := range sh.ties {
				if slices.ContainsFunc(f.nodes[:4], func(o *testNode) bool { return o.ID == tie.ID }) {
					t.Errorf("%v is still tied to %v for %+v", n.Addr, tie.Addr, sh.name)
				}
			}
		}
	}
	f.nodes[6].expect(nil)
}

func TestNodesThatAreNoReplicasDropOthersRows(t *testing.T) {
	f := newFleet(t, 5, 3)
	f.epochs(12)
	for range 30 {
		f.add(f.nodes[0].ID.Region)
	}
	f.run(15 * time.Minute)
	copies := map[Key]int{}
	for _, n := range f.nodes {
		for key := range n.store.All() {
			copies[key]++
		}
	}
	for key, n := range copies {
		if want := key.Shard().copies(); n < want || n > want+1 {
			t.Errorf("%+v has %d copies, on a shard with %d replicas", key, n, want)
		}
	}
	f.nodes[9].expect(nil)
}

func TestACeilingDropsOldHistoryAndNoRowThatIsUntaken(t *testing.T) {
	f := newFleet(t, 6, 3)
	for range 20 {
		f.epochs(6)
		f.run(time.Minute)
		f.skip(time.Hour)
	}
	f.run(time.Minute)
	n := f.nodes[0]
	n.store.Ceiling = n.store.bytes / 2
	f.run(2 * beat) // Later it leaves the keeping to its roomier peers.
	if n.store.Excess() > 0 || n.store.bytes < n.store.Ceiling/2 {
		t.Fatalf("%d bytes are kept under a ceiling of %d", n.store.bytes, n.store.Ceiling)
	}
	f.run(20 * time.Minute)
	n.expect(nil)

	n.side, n.store.Ceiling = 1, 1
	f.epochs(12)
	f.run(keepLateFor)
	n.side, n.log = 0, map[Key]Row{}
	f.run(healsWithin)
	f.nodes[1].expect(nil)
}

func TestANodeWithLittleRoomDoesNotKeepLateRowsOut(t *testing.T) {
	for small := 1; small < 5; small++ {
		f := newFleet(t, 14, 5)
		f.epochs(6)
		f.nodes[0].side = 1
		for hour := range 5 {
			f.epochs(6)
			f.run(time.Minute)
			if store := f.nodes[small].store; hour == 0 {
				store.Ceiling = store.bytes + 1
			}
			f.skip(time.Hour)
		}
		f.run(time.Minute)
		f.nodes[0].side = 0
		f.run(healsWithin)
		f.nodes[0].expect(nil)
	}
}

func TestAFleetWithLittleRoomKeepsItsLastMinutes(t *testing.T) {
	f := newFleet(t, 15, 3)
	for _, n := range f.nodes {
		n.store.Ceiling = 3000
	}
	f.epochs(120)
	f.run(time.Minute)
	end := int64(f.now.Wall/time.Second) - 60
	if all, last := f.nodes[0].window(0, never), f.nodes[0].window(end-60, end); len(all) == len(f.written) || len(last) != 18 {
		t.Errorf("it has %d of %d writes, and %d of the last minute's 18", len(all), len(f.written), len(last))
	}
}

func TestRowsThatAStoreHasLostAreSentAgain(t *testing.T) {
	f := newFleet(t, 7, 3, 3)
	f.epochs(12)
	f.run(time.Minute)
	for _, n := range f.nodes[:2] {
		clear(n.store.rows)
	}
	for _, n := range f.nodes {
		n.expect(nil)
	}
}

func TestAReadTakesLiveRowsWhereTheTreeHasLess(t *testing.T) {
	f := newFleet(t, 8, 4, 4)
	start := int64(testStart / time.Second)
	for epoch := range uint32(9) {
		f.run(testEpochs.Length)
		key := Key{Source: Source{Level: Live}, Period: Period{Start: start + 10*int64(epoch)}}
		f.nodes[epoch%8].service.Put(Row{Key: key, Weight: 1, Body: encodeWrites([]uint32{3 * epoch})})
	}
	f.run(2 * beat)
	if got := f.nodes[0].window(start+20, start+80); !slices.Equal(got, []uint32{6, 9, 12, 15, 18, 21}) {
		t.Errorf("epochs 2 to 7 have the writes %v", got)
	}
	rows, err := f.nodes[1].read(Query{Shard: TopShard(0), From: start, To: start + 120, Step: 60})
	if err != nil || len(rows) != 2 || rows[1].Start != start+60 || len(decodeWrites(rows[0])) != 6 {
		t.Errorf("by the minute: %v, %v", rows, err)
	}
	f.run(time.Minute)
	f.skip(day)
	f.run(time.Minute)
	if got := f.nodes[2].window(0, never); len(got) != 9 {
		t.Errorf("a day later there are %d writes", len(got))
	}
}

func TestAGroupGivesEachRegionApart(t *testing.T) {
	f := newFleet(t, 9, 3)
	region := f.nodes[0].ID.Region
	f.add(region ^ 1)
	f.epochs(6)
	f.run(time.Minute)
	counts := map[uint32]int{}
	for metricShard := range metricShardsInUse {
		rows, err := f.nodes[1].read(Query{Shard: GroupShard(region, metricShard), To: never})
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			counts[row.ID.Region] += len(decodeWrites(row))
		}
	}
	if !maps.Equal(counts, map[uint32]int{region: 18, region ^ 1: 6}) {
		t.Errorf("the regions have %v writes", counts)
	}
}

func FuzzMessages(f *testing.F) {
	key := Key{Source: Source{Level: Fleet}, Period: Period{Start: int64(testStart / time.Second), Span: Minute}}
	q := request{shard: key.Shard(), flags: checks, rows: []Row{{Key: key, Weight: 1}}, check: check{to: key.End()}}
	f.Add(byte(0), q.append([]byte{0, 1}, Source{}))
	f.Add(byte(1), Query{Shard: key.Shard(), To: never, Step: 60}.append([]byte{0, 1, fetches, byte(local)}))
	f.Add(byte(2), (&response{flags: differs | renames}).append([]byte{0, 1, 0}))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		fl := newFleet(t, 1, 2)
		fl.nodes[1].crash()
		n := fl.nodes[0]
		n.service.Figures = opaque{}
		_ = n.service.Handle(link.Sender{Peer: fl.nodes[1].Peer}, link.KindRows+link.Kind(kind%3), body)
		readResponse(wire.NewReader(body))
		n.step()
		fl.run(2 * time.Minute)
	})
}

// opaque is Figures that can read no body.
type opaque struct{}

func (opaque) Add([]Row) ([]byte, error)                             { return nil, wire.ErrMalformed }
func (opaque) Join([]Row) ([]byte, error)                            { return nil, wire.ErrMalformed }
func (opaque) Combine([]Row) ([]byte, error)                         { return nil, wire.ErrMalformed }
func (opaque) Over([]Row, []string, ...string) ([]byte, error)       { return nil, wire.ErrMalformed }
func (opaque) BestOver([][]Row, []string, ...string) ([]byte, error) { return nil, wire.ErrMalformed }
func (opaque) JoinBest([][]Row) ([]byte, error)                      { return nil, wire.ErrMalformed }
func (opaque) Reopen([]byte, int64) []byte                           { return nil }
func (opaque) Owing(Key) []byte                                      { return nil }
func (opaque) Nothing(Period) []byte                                 { return nil }
func (opaque) Amounts([]byte) Amounts                                { return Amounts{} }
func (opaque) Brief(body []byte) []byte                              { return body }
func (opaque) Lacking([]Row, []string, []string) []int               { return nil }
func (opaque) Split([]byte) (none [MetricShards][]byte, _ error) {
	return none, wire.ErrMalformed
}
