package series

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

const testEpoch = 7

// star is stores that have all had an outline from the first, which made its layer. Datagrams take no time.
type star struct {
	t        testing.TB
	now      clock.Time
	peers    []*peer
	flying   []func()
	headline *summary.Summary
	layer    engine.Layer
}

type peer struct {
	*Store
	link.Owner // only Transmit and Handle matter
	star       *star
	sent       int
	recounts   int
	notices    int
	mute       bool
}

func (p *peer) Transmit(to netip.AddrPort, payload []byte) {
	payload, p.sent = bytes.Clone(payload), p.sent+len(payload)
	if p.mute {
		return
	}
	p.star.flying = append(p.star.flying, func() { p.star.peers[to.Port()].host.Link.Receive(to, payload) })
}

func (p *peer) Handle(from link.Sender, kind link.Kind, body []byte) error {
	if kind == link.KindComing {
		p.notices++
	}
	return p.Store.Handle(from, kind, body)
}
func (*peer) Heard(link.Sender)                            {}
func (*peer) Silent(link.Peer)                             {}
func (*peer) Timed(ident.ID, time.Duration, time.Duration) {}
func (*peer) Relay(link.Peer, bool) (link.Peer, bool)      { return link.Peer{}, false }

// newStar makes one shard of these metrics, each with so many series.
func newStar(t testing.TB, peers, values int, metrics ...string) *star {
	var r summary.Readings
	for v := range values {
		b := &summary.Batch{Counters: map[string]uint64{}}
		for _, name := range metrics {
			b.Counters[name] = uint64(v)<<20 + 1
		}
		b.Labels, _ = summary.NewLabels(map[string]string{"route": fmt.Sprintf("%x", ident.Mix(uint64(v), 0, 0))})
		if err := r.Add(b); err != nil {
			t.Fatal(err)
		}
	}
	own := r.Freeze(summary.Origin{ID: ident.Of("fra", "a"), Name: "a", Epoch: testEpoch})
	encoded := own.Append(nil)
	s := &star{t: t, now: clock.Time{Wall: time.Hour}, headline: own.Headline(summary.Names{})}
	s.layer = engine.Layer{Epoch: testEpoch, Lane: engine.SeriesShard(0, 1), Digest: xxhash.Sum64(encoded), Encoded: encoded}
	for i := range peers {
		p := &peer{star: s}
		self := link.Peer{ID: ident.Of(fmt.Sprint("region", i), "n"), Addr: link.AddrOf(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)))}
		p.Store = New(Host{
			Now: &s.now, Link: link.New(self, 1, time.Second, &s.now, p),
			Abroad: func() (link.Peer, bool) { return link.Peer{}, false }, AskReplicas: func(int64, engine.Lane) {},
			Offload: func(job, done func()) { job(); done() }, Recount: func(int64, engine.Lane) { p.recounts++ },
		})
		s.peers = append(s.peers, p)
		p.Outlined(s.outline(own.Fingerprint))
	}
	return s
}

func (s *star) outline(fingerprint uint64) engine.Outline {
	root := s.peers[0].self()
	return engine.Outline{
		Epoch: testEpoch, Lane: s.layer.Lane, Counted: 1, Fingerprint: fingerprint,
		Layers: []uint64{s.layer.Digest}, Size: len(s.layer.Encoded), Largest: len(s.layer.Encoded), From: root, Root: root,
	}
}

// read has the peers ask for metrics, and returns how many hold them after some time.
func (s *star) read(peers []*peer, wait time.Duration, metrics ...string) (replicas int) {
	for _, p := range peers {
		p.Figures(s.headline, metrics, Follow)
	}
	for end := s.now.Mono + wait; s.now.Mono < end; s.now.Mono, s.now.Wall = s.now.Mono+2*time.Millisecond, s.now.Wall+2*time.Millisecond {
		flying := s.flying
		s.flying = nil
		for _, arrive := range flying {
			arrive()
		}
		for _, p := range s.peers {
			p.host.Link.Step()
			p.Step(testEpoch + 1)
			p.host.Link.Flush()
		}
	}
	for _, p := range peers {
		if f, state := p.Figures(s.headline, metrics, Peek); state == Current {
			replicas++
			for _, name := range metrics {
				if m, _ := f.Metric(summary.Counter, name); m == nil || len(m.Series) == 0 {
					s.t.Errorf("%s is not among the figures", name)
				}
			}
		}
	}
	return replicas
}

func TestAReaderIsSentOnlyTheMetricsThatItWants(t *testing.T) {
	s := newStar(t, 2, 1000, "a", "b", "c", "d")
	s.peers[0].Layered(s.layer)
	if s.read(s.peers[1:], time.Second, "b") != 1 || s.peers[0].sent > len(s.layer.Encoded)*8/10 {
		t.Errorf("%d bytes were sent of a layer of %d", s.peers[0].sent, len(s.layer.Encoded))
	}
	if _, state := s.peers[1].Figures(s.headline, nil, Peek); state != Absent {
		t.Errorf("with one metric of four, the state of all is %d", state)
	}
	if s.read(s.peers[1:], time.Second) != 1 {
		t.Error("the other metrics did not come")
	}
}

func TestAShardsOnlyMetricIsServed(t *testing.T) {
	s := newStar(t, 2, 1000, "a")
	if s.peers[0].Layered(s.layer); s.read(s.peers[1:], time.Second, "a") != 1 {
		t.Error("it did not come")
	}
}

// The link's own retries come late, or never on a node that takes its slow links for a queue.
func TestAReaderThatAsksAgainIsSentAShortLayerAtOnce(t *testing.T) {
	s := newStar(t, 2, 3, "a")
	root, reader := s.peers[0], s.peers[1]
	root.Layered(s.layer)
	root.mute = true
	root.takeRequest(reader.self(), request{key: key{testEpoch, s.layer.Lane, s.layer.Digest, 0}, mask: everything, reader: reader.self()})
	s.read(nil, 5*time.Second)
	if root.mute = false; s.read(s.peers[1:], 10*time.Millisecond) != 1 {
		t.Error("it did not come in reply")
	}
}

func TestOnlyALongLayerIsWorthANotice(t *testing.T) {
	for values, worth := range map[int]bool{3: false, 1000: true} {
		s := newStar(t, 2, values, "a")
		root, reader := s.peers[0], s.peers[1]
		root.Layered(s.layer)
		root.takeRequest(reader.self(), request{key: key{testEpoch, s.layer.Lane, s.layer.Digest, 0}, mask: everything, reader: reader.self()})
		s.now.Mono += noticeGap // as on a slow link, nothing has been acknowledged
		if s.read(nil, 10*time.Millisecond); reader.notices > 0 != worth {
			t.Errorf("a layer of %d bytes had %d notices", len(s.layer.Encoded), reader.notices)
		}
	}
}

func TestReadersShareTheSending(t *testing.T) {
	s := newStar(t, 60, 4000, "a")
	s.peers[0].Layered(s.layer)
	replicas := s.read(s.peers[1:], time.Second)
	busiest := slices.MaxFunc(s.peers, func(a, b *peer) int { return a.sent - b.sent }).sent
	if replicas != 59 || busiest > budget*12/10 || 59*len(s.layer.Encoded) < 3*budget {
		t.Errorf("%d of 59 hold a layer of %d bytes, and one node sent %d", replicas, len(s.layer.Encoded), busiest)
	}
}

func TestALargeRevisionIsNotPromisedToEveryReader(t *testing.T) {
	s := newStar(t, 20, 10, "a")
	revised, relay := s.outline(1), s.peers[1]
	revised.Layers, revised.Size = append(revised.Layers, 1), revised.Size+budget/4
	for _, p := range s.peers {
		p.Outlined(revised)
	}
	relay.Layers(testEpoch, revised.Lane, nil, Follow)
	for _, p := range s.peers[2:] {
		relay.takeRequest(p.self(), request{key: key{testEpoch, revised.Lane, 1, 0}, mask: everything, reader: p.self()})
	}
	if len(relay.clients) != 3 {
		t.Errorf("%d readers were promised a quarter of the budget each", len(relay.clients))
	}
}

func TestFiguresThatAreNotTheOutlinesAreNotServed(t *testing.T) {
	s := newStar(t, 2, 10, "a")
	s.peers[0].Layered(s.layer)
	if s.peers[1].Outlined(s.outline(12345)); s.read(s.peers[1:], time.Second) != 0 {
		t.Error("a layer of other nodes was served")
	}
	s = newStar(t, 2, 10, "a")
	s.layer.Encoded = newStar(t, 1, 11, "a").layer.Encoded
	if s.peers[0].Layered(s.layer); s.read(s.peers[1:], time.Second) != 0 {
		t.Error("a layer with another digest was served")
	}
}

func TestALayerThatNobodyHoldsIsCountedAfresh(t *testing.T) {
	s := newStar(t, 2, 10, "a")
	if s.read(s.peers[1:], 2*time.Second) != 0 || s.peers[0].recounts+s.peers[1].recounts == 0 {
		t.Error("it was served, or no recount was asked for")
	}
}

func TestHistoryHasNoNodeAskForARecountOfWhatMayStillBeHad(t *testing.T) {
	s := newStar(t, 2, 10, "a")
	root, replica := s.peers[0], s.peers[1]
	root.Layered(s.layer)
	root.mute = true
	replica.Layers(testEpoch, s.layer.Lane, nil, Spare)
	if s.read(nil, 10*time.Second); root.sent == 0 || root.recounts+replica.recounts > 0 {
		t.Error("the silent root was not asked, or a recount was")
	}
	if s.read(s.peers[1:], 5*time.Second); replica.recounts == 0 {
		t.Error("a reader that came later had no recount")
	}

	s = newStar(t, 2, 10, "a")
	root, replica = s.peers[0], s.peers[1]
	replica.Layers(testEpoch, s.layer.Lane, nil, Spare)
	s.read(nil, 1500*time.Millisecond)
	root.Take(testEpoch, s.layer.Lane, [][]byte{s.layer.Encoded})
	if s.read(nil, 5*time.Second); replica.Layers(testEpoch, s.layer.Lane, nil, Peek) == nil || root.recounts+replica.recounts > 0 {
		t.Error("a layer that a new root got from its replicas was not served, or a recount was asked for")
	}
}

func TestHistoryHasALayerThatIsGoneCountedAfresh(t *testing.T) {
	s := newStar(t, 1, 10, "a")
	if s.read(nil, 3*time.Second); s.peers[0].recounts == 0 {
		t.Error("the root's next process asked for no recount")
	}
	s = newStar(t, 2, 10, "a")
	s.peers[0].Store = New(s.peers[0].host) // It has not had the outline.
	s.peers[1].Layers(testEpoch, s.layer.Lane, nil, Spare)
	if s.read(nil, 3*time.Second); s.peers[1].recounts == 0 {
		t.Error("a replica that is refused asked for no recount")
	}
}

func TestThePlanFollowsTheSizeWithoutSwinging(t *testing.T) {
	plan := Plan{Shards: 1}
	var got []int
	for epoch, size := range []int{10, 140, 390, 410, 590, 140, 610, 1e6, 90, 0} {
		outlines := make([]engine.Outline, plan.Shards)
		outlines[0] = engine.Outline{Epoch: int64(epoch), Size: 3 * size, Largest: size}
		for i := range outlines {
			outlines[i].Counted = 2
		}
		plan.Measure(outlines, 3, 100)
		got = append(got, plan.Shards)
	}
	if want := []int{1, 1, 4, 4, 4, 4, 8, engine.MaxSeriesShards, 1, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if plan.Headline(&total.Total{Epoch: 20, Counted: 2, Expected: 3}); plan.Shards != 0 {
		t.Error("shards are planned after a total that has none")
	}
}

func TestAMinorityOnlyRaisesThePlan(t *testing.T) {
	var plan Plan
	var got []int
	for epoch, size := range []int{390, 10, 790} {
		plan.Headline(&total.Total{Epoch: int64(epoch), Counted: 1, Expected: 3, SeriesShards: 1 - epoch%2})
		plan.Measure([]engine.Outline{{Epoch: int64(epoch), Counted: 1, Size: size, Largest: size}}, 3, 100)
		got = append(got, plan.Shards)
	}
	if want := []int{4, 4, 8}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzHandle(f *testing.F) {
	s := newStar(f, 2, 3, "a")
	k := key{testEpoch, s.layer.Lane, s.layer.Digest, 0}
	f.Add(newPiece(k, 5, s.layer.Encoded).message)
	f.Add(notice{1, true}.append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newStar(t, 2, 3, "a")
		s.read(s.peers[1:], 0, "a")
		for _, kind := range []link.Kind{link.KindWant, link.KindLayer, link.KindComing} {
			_ = s.peers[1].Handle(link.Sender{Peer: s.peers[0].self()}, kind, body)
		}
		s.peers[1].Step(testEpoch)
	})
}

func TestAMetricThatAShardOfOtherNodesLacksIsNotLeftOut(t *testing.T) {
	s := newStar(t, 1, 3, "a", "rare")
	whole, _ := summary.Decode(s.layer.Encoded)
	lacking := whole.Select(func(k summary.Key) bool { return k.Name == "a" })
	names := func() (found []string) {
		for m, replica := range FiguresOf([]*summary.Summary{s.headline, lacking}, []string{"a", "rare", "unknown"}).Metrics() {
			found = append(found, fmt.Sprint(m.Name, " ", m.Nodes, " ", replica == lacking))
		}
		return found
	}
	if got := names(); !slices.Equal(got, []string{"a 1 true"}) {
		t.Errorf("over the headline's nodes, the metrics are %q", got)
	}
	lacking.Fingerprint++
	if got := names(); !slices.Equal(got, []string{"a 1 true", "rare 0 true"}) {
		t.Errorf("over other nodes, the metrics are %q", got)
	}
}

func TestATotalOfNoNodeGivesNoFigures(t *testing.T) {
	s := newStar(t, 1, 600, "hits")
	idle := summary.Idle(ident.Of("fra", "b"), testEpoch).Append(nil)
	s.layer.Digest, s.layer.Encoded = xxhash.Sum64(idle), idle
	o := s.outline(0)
	o.Counted = 0
	s.peers[0].Layered(s.layer)
	s.peers[0].Outlined(o)
	if replicas := s.read(s.peers, 2*DoubtShort); replicas > 0 {
		t.Error("a shard that counts no node was read for a headline that counts one")
	}
}
