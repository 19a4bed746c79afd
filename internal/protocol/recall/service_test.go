package recall

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/roster"
)

const sampleEpoch = 1000

// rig is one Service whose datagrams go nowhere.
type rig struct {
	link.Owner
	service *Service
	now     clock.Time
	peer    link.Sender
}

func (*rig) Transmit(netip.AddrPort, []byte)         {}
func (*rig) Silent(link.Peer)                        {}
func (*rig) Relay(link.Peer, bool) (link.Peer, bool) { return link.Peer{}, false }

func (g *rig) Handle(from link.Sender, kind link.Kind, body []byte) error {
	return g.service.Handle(from, kind, body)
}

func peerAt(region, name, addr string) link.Peer {
	return link.Peer{ID: ident.Of(region, name), Addr: link.AddrOf(netip.MustParseAddrPort(addr))}
}

func newRig() *rig {
	epochs, self := clock.Epochs{Length: 10 * time.Second}, peerAt("fra", "a", "10.0.0.1:1")
	g := &rig{now: clock.Time{Wall: epochs.Close(sampleEpoch + 2)}, peer: link.Sender{Peer: peerAt("fra", "b", "10.0.0.2:1")}}
	contacts := member.NewTable(self.ID, &g.now, rand.New(rand.NewPCG(1, 1)))
	contacts.Heard(g.peer.Peer)
	g.service = New(Host{
		Self: self, Name: "a", Region: "fra", Epochs: epochs, Now: &g.now, Link: link.New(self, 1, epochs.Length, &g.now, g),
		Contacts: contacts, Roster: &roster.Floors{}, Archive: NewArchive(epochs),
		Joined:       func() bool { return true },
		Best:         func(int64) (Entry, bool) { return Entry{}, false },
		Parts:        func(int64, engine.Lane) [][]byte { return nil },
		Layers:       func(int64, engine.Lane) [][]byte { return nil },
		HeldLayers:   func(int64, engine.Lane) [][]byte { return nil },
		LayerReaders: func(int64, engine.Lane) []link.Peer { return nil },
		Giver:        func() (link.Peer, bool) { return link.Peer{}, false },
		Offload:      func(job, done func()) { job(); done() },
	})
	return g
}

func (g *rig) step(d time.Duration) {
	g.now.Mono, g.now.Wall = g.now.Mono+d, g.now.Wall+d
	g.service.Link.Step()
	for g.service.Step(); g.service.Link.HandleLocal(); {
		g.service.Step()
	}
	g.service.Link.Flush()
}

// sample is a total of two regions, each with one counted node of two, and what it was made of.
type sample struct {
	key
	total  *total.Total
	pieces [][]byte
}

func regionPart(t testing.TB, region, name string, epoch int64, boot uint32) *summary.Summary {
	t.Helper()
	leaf := new(summary.Readings).Freeze(summary.Origin{ID: ident.Of(region, name), Name: name, Boot: boot, Epoch: epoch})
	part, err := summary.Merge(epoch, RegionPrefix(region), []*summary.Summary{leaf}, summary.Names{})
	if err != nil {
		t.Fatal(err)
	}
	return part
}

func newSample(t testing.TB, epoch int64, boot uint32) (s sample) {
	t.Helper()
	var parts []*summary.Summary
	var rows []total.Region
	for _, region := range []string{"fra", "gru"} {
		part := regionPart(t, region, "a", epoch, boot)
		parts, s.pieces = append(parts, part), append(s.pieces, part.Append(nil))
		rows = append(rows, total.Region{Name: region, Counted: 1, Expected: 2})
	}
	whole, err := summary.Merge(epoch, ident.Fleet, parts, summary.Names{})
	if err != nil {
		t.Fatal(err)
	}
	s.total, s.key = total.New(whole, rows), key{epoch: epoch, version: whole.Fingerprint}
	return s
}

// root makes a service the root of a sample.
func (s sample) root(sv *Service) {
	sv.Rooted(engine.Breakdown{Epoch: s.epoch, Fingerprint: s.version, Shares: s.pieces, Made: true})
}

func TestRegionsThatDoNotAddUpAreRefused(t *testing.T) {
	good := newSample(t, sampleEpoch, 1)
	if sums, err := Sums(good.pieces, nil); err != nil || len(sums) != 2 || !good.matches(good.pieces) {
		t.Fatal(sums, err)
	}
	fra, gru := good.pieces[0], good.pieces[1]
	for name, pieces := range map[string][][]byte{
		"one missing":     {fra},
		"one twice":       {fra, fra},
		"one too many":    {fra, gru, gru},
		"another process": {fra, newSample(t, sampleEpoch, 2).pieces[1]},
		"another epoch":   {fra, newSample(t, sampleEpoch+1, 1).pieces[1]},
	} {
		if good.matches(pieces) {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestARootAddsItsRevisionToTheEarlierShares(t *testing.T) {
	g, s := newRig(), newSample(t, sampleEpoch, 1)
	s.root(g.service)
	b, c := regionPart(t, "fra", "b", sampleEpoch, 1), regionPart(t, "gru", "c", sampleEpoch, 1)
	revised := key{epoch: sampleEpoch, version: s.version + b.Fingerprint + c.Fingerprint}
	g.service.Revised(s.total, revised.version, [][]byte{b.Append(nil), c.Append(nil)})
	g.step(0)
	r := g.service.lookUp(revised)
	if r == nil || !revised.matches(r.pieces) {
		t.Fatalf("the breakdown is %+v", r)
	}
	sums, err := Sums(r.pieces, nil)
	if err != nil || len(sums) != 2 || sums[0].Counted != 2 || sums[1].Counted != 2 {
		t.Errorf("the regions are %+v (%v)", sums, err)
	}
}

func TestStoreDropsTheOldestWhenFull(t *testing.T) {
	var s store
	piece := make([]byte, 300<<10)
	for epoch := range int64(100) {
		for _, r := range []*record{{key: key{epoch: epoch}, tier: headlineRegions}, {key: key{epoch: epoch, version: 1}, tier: cached}} {
			r.pieces = [][]byte{piece}
			if s.put(r); s.used[r.tier] > budgets[r.tier] {
				t.Fatalf("tier %d has %d bytes", r.tier, s.used[r.tier])
			}
		}
	}
	left := s.sorted()
	if first, last := left[0].epoch, left[len(left)-1].epoch; first < 70 || first > 77 || last != 99 {
		t.Errorf("epochs %d to %d are left", first, last)
	}
}

func TestOldSingleEpochsGiveWayOnlyWhereTheyAreMany(t *testing.T) {
	for _, c := range []struct {
		size   int
		oldest int64
	}{{10 << 10, 0}, {50 << 10, 40}, {90 << 10, 50}} {
		var s store
		pieces := [][]byte{make([]byte, c.size)}
		for epoch := range int64(100) {
			s.put(&record{key: key{epoch: epoch, form: Layers}, tier: shardFigures, pieces: pieces})
		}
		s.shedSingles(50)
		if len(s.records) != int(100-c.oldest) || s.records[key{epoch: c.oldest, form: Layers}] == nil {
			t.Errorf("of %d bytes each, %d records are left, not the epochs from %d", c.size, len(s.records), c.oldest)
		}
	}
}

func TestOnlyTheFinalVersionIsKept(t *testing.T) {
	sv := newRig().service
	lost, won := newSample(t, sampleEpoch, 1), newSample(t, sampleEpoch, 2)
	won.root(sv)
	lost.root(sv)
	sv.Final(sampleEpoch, Entry{Total: won.total})
	if left := sv.store.sorted(); len(left) != 1 || left[0].key != won.key || sv.store.used != [tiers]int{headlineRegions: left[0].size()} {
		t.Errorf("%d records of %v bytes are left", len(left), sv.store.used)
	}
}

func TestAnArchivedTotalNeverChanges(t *testing.T) {
	a, first := newRig().service.Archive, newSample(t, sampleEpoch, 1).total
	heavier := *newSample(t, sampleEpoch, 2).total
	heavier.Counted++
	a.Add(Entry{Total: first, Covers: []Cover{{2, 7}, {}}})
	a.Add(Entry{Total: &heavier, Covers: []Cover{{3, 1}, {3, 1}}})
	a.Add(Entry{Total: first, Covers: []Cover{{1, 8}, {2, 9}}})
	if e, _ := a.Get(sampleEpoch); e.Total != first || !slices.Equal(e.Covers, []Cover{{2, 7}, {2, 9}}) {
		t.Errorf("the entry counts %d, and its shards %v", e.Counted, e.Covers)
	}
}

// FuzzMessages hands a service with queries under way one body as every ask and as
// the reply to every ask of its own. Each query must still end, once.
func FuzzMessages(f *testing.F) {
	held, wanted := newSample(f, sampleEpoch-1, 1), newSample(f, sampleEpoch, 1)
	g := newRig()
	for _, seed := range [][]byte{
		nil,
		held.append(wire.AppendInt(g.peer.ID.Append(nil), 3)),
		read{key: held.key, names: []string{"a"}, end: 3, mayRefer: true}.append(nil),
		read{key: wanted.key, end: 3, toward: &g.peer.ID}.append(binary.BigEndian.AppendUint32(g.peer.Append(nil), 7)),
		append(appendSites(wanted.append(nil), sitesAmong(wanted.total.Regions(), wanted.key)), byte(repairing)),
		append(appendSites(wanted.append(nil), sitesAmong(wanted.total.Regions(), wanted.key)), byte(seeding)),
		read{end: maxPieces}.page(wanted.pieces, nil, pageSize),
		read{end: 1}.page(wanted.pieces, nil, pageSize),
		g.peer.Append([]byte{1}),
	} {
		f.Add(seed, uint8(0))
		f.Add(seed, uint8(1))
	}
	f.Fuzz(func(t *testing.T, body []byte, honest uint8) {
		g := newRig()
		sv, ended := g.service, 0
		held.root(sv)
		sv.Archive.Add(Entry{Total: held.total})
		sv.Fetch(Query{Total: wanted.total, Version: wanted.version}, func(pieces [][]byte, err error) {
			ended++
			if err == nil && (!wanted.matches(pieces) || len(pieces) != 2) {
				t.Errorf("the breakdown is %x", pieces)
			}
		})
		for round := range 4 {
			g.step(time.Millisecond)
			for o := range opCollect + 2 {
				_ = sv.Handle(g.peer, link.KindAsk, append([]byte{0, 0, byte(round), byte(o), byte(o)}, body...)) // most are malformed
			}
			for _, c := range slices.Clone(sv.calls.open) {
				reply := body
				if round < int(honest%4) && c.op == opLocate {
					reply = []byte{holdsBit, 0} // "I hold it" lets the next round in deeper.
				}
				_ = sv.Handle(link.Sender{Peer: c.to}, link.KindReply, slices.Concat(binary.BigEndian.AppendUint32(nil, c.id), []byte{1}, reply))
			}
		}
		for range 100 {
			g.step(300 * time.Millisecond)
		}
		if ended != 1 || len(sv.pulls)+len(sv.fetches) != 0 {
			t.Errorf("the query ended %d times, and %d pulls remain", ended, len(sv.pulls))
		}
	})
}

func TestAStrainedRootKeepsAShardsHeavyRegions(t *testing.T) {
	for _, late := range []time.Duration{0, 100 * time.Millisecond} {
		for _, padding := range []int{0, heavyRegions} {
			g, s := newRig(), newSample(t, sampleEpoch, 1)
			sv, y := g.service, key{epoch: sampleEpoch, lane: engine.SeriesShard(0, 1), version: s.version}
			g.now.Wall = sv.Epochs.Close(sampleEpoch) + 3*time.Second
			for range 2 {
				sv.Link.CallBy(g.now.Mono)
				g.step(late)
			}
			before := sv.calls.lastID
			sv.seed(sv.hold(y, append(s.pieces, make([]byte, padding)), sv.sitesOf(s.total, y)), func() {})
			g.step(0)
			if sought := sv.calls.lastID > before; sought != (late == 0 || padding == 0) {
				t.Errorf("with timers %v late and %d more bytes, it looks for replicas: %v", late, padding, sought)
			}
			if g.step(time.Second); sv.calls.lastID == before {
				t.Errorf("with timers %v late and %d more bytes, it never looks for replicas", late, padding)
			}
		}
	}
}
