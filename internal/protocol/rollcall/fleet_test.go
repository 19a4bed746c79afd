package rollcall

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/roster"
)

const (
	ms          = time.Millisecond
	tick        = 5 * ms
	epochLength = 10 * time.Second
	// firstEpoch opens at the monotonic time zero.
	firstEpoch int64 = 180_000_000
)

var (
	testEpochs = clock.Epochs{Length: epochLength}
	testLanes  = []engine.Lane{engine.Headline, engine.SeriesShard(0, 1)}
)

// closeOf returns the monotonic time at which an epoch closes.
func closeOf(epoch int64) time.Duration { return testEpochs.Close(epoch - firstEpoch) }

// fleet is up to 31 engines on real links, with no node around them. Node i counts 4^i requests, so a
// total shows whom it counts and how often. Everything that an engine tells its host is checked against that.
type fleet struct {
	t         testing.TB
	rng       *rand.Rand
	now       clock.Time
	processes []*process
	shape     Shape
	regionOf  func(index int) string
	// zones are the shares of each zone sum, by its fingerprint.
	zones map[uint64][][]byte
	// events are what happens at each tick.
	events map[time.Duration][]func()
	// delays returns the delay of each copy of a datagram.
	delays func(from, to *process) []time.Duration
	// meddle, if set, stands between the links and the engines.
	meddle func(m message) error
	// garbled is set once messages have been damaged, after which figures prove nothing.
	garbled bool
	// ballast is how many further counters each node has in its shard.
	ballast int
	layers  map[uint64][]byte
	// totals are given to every process, since a node takes part only once its floors have caught up.
	totals []*total.Total
}

// process is one life of a node.
type process struct {
	*Engine
	f     *fleet
	index int
	next  time.Duration
	dead  bool
	// counted is the first epoch that it does not sit out.
	counted int64
	// begun and closed are the last epochs for which the engine has been told so.
	begun, closed int64
	// answers are the nodes of the latest total of each lane, as bits.
	answers map[answerKey]uint32
}

type answerKey struct {
	epoch int64
	lane  engine.Lane
}

type message struct {
	to   *process
	from link.Sender
	kind link.Kind
	body []byte
}

func (m message) deliver() error { return m.to.Handle(m.from, m.kind, m.body) }

func regionOf(index int) string { return []string{"fra", "fra", "sin", "fra", "syd"}[index%5] }
func idOf(index int) ident.ID   { return ident.Of(regionOf(index), fmt.Sprint("edge-", index)) }

func newFleet(t testing.TB, seed uint64, nodes int) *fleet {
	return newFleetIn(t, seed, nodes, regionOf, Default)
}

func newFleetIn(t testing.TB, seed uint64, nodes int, regionOf func(index int) string, shape Shape) *fleet {
	f := &fleet{
		shape: shape, regionOf: regionOf, zones: map[uint64][][]byte{},
		t: t, rng: rand.New(rand.NewPCG(seed, 1)), now: clock.Time{Wall: testEpochs.Open(firstEpoch)},
		events: map[time.Duration][]func(){}, layers: map[uint64][]byte{},
		delays: func(_, _ *process) []time.Duration { return []time.Duration{tick} },
	}
	for i := range nodes {
		f.start(i, i)
	}
	return f
}

// start starts a process of a node at an address, and makes it known to all the others.
func (f *fleet) start(index, address int) *process {
	p := &process{f: f, index: index, counted: firstEpoch, answers: map[answerKey]uint32{}}
	p.begun = max(testEpochs.At(f.now.Wall-testEpochs.Deadline(0)), firstEpoch-1)
	p.closed = p.begun
	self := link.Peer{ID: ident.Of(f.regionOf(index), fmt.Sprint("edge-", index)), Addr: link.AddrOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(address)}), 7479))}
	h := &engine.Host{
		Self: self, Boot: f.rng.Uint32(), Region: f.regionOf(index), Epochs: testEpochs, Now: &f.now, Rand: f.rng,
		Contacts: member.NewTable(self.ID, &f.now, f.rng), Established: func() summary.Names { return summary.Names{} },
		Publish: p.published, Included: p.included, Outlined: p.outlined, Revised: func(*total.Total, uint64, [][]byte) {}, Rooted: p.rooted, Offload: p.offload,
		Layered: func(l engine.Layer) { f.layers[l.Digest] = l.Encoded },
	}
	h.Link = link.New(self, h.Boot, epochLength, &f.now, (*owner)(p))
	h.Roster = roster.New(roster.Host{Region: h.Region, Epochs: testEpochs, Now: &f.now, Link: h.Link, Contacts: h.Contacts})
	h.Introduce = func(func(ident.ID) float64) ([]link.Peer, time.Duration) { return nil, clock.Never } // All know of all.
	for _, t := range f.totals {
		h.Roster.Raise(t)
	}
	p.Engine = f.shape.New(h).(*Engine)
	for _, other := range f.processes {
		h.Contacts.Heard(other.h.Self)
		other.h.Contacts.Heard(self)
		other.dead = other.dead || other.h.Self == self
	}
	f.processes = append(f.processes, p)
	return p
}

func (f *fleet) after(d time.Duration, do func()) {
	at := f.now.Mono + max(d.Truncate(tick), tick)
	f.events[at] = append(f.events[at], do)
}

func (f *fleet) until(end time.Duration) {
	for ; f.now.Mono < end; f.now.Mono, f.now.Wall = f.now.Mono+tick, f.now.Wall+tick {
		for _, do := range f.events[f.now.Mono] {
			do()
		}
		delete(f.events, f.now.Mono)
		for _, p := range f.processes {
			if p.next <= f.now.Mono || f.now.Mono%time.Second == 0 {
				p.step()
			}
		}
	}
}

func (p *process) step() {
	if p.dead {
		return
	}
	p.followCalendar()
	p.h.Link.Step()
	p.next = min(p.Step(), p.h.Link.Next())
	p.h.Link.CallBy(p.next)
	p.h.Link.Flush()
	p.checkKnown()
}

func (p *process) followCalendar() {
	now := p.f.now.Mono
	for closeOf(p.begun+1)-engine.Lead <= now {
		p.begun++
		p.beginLanes(p.begun)
	}
	for closeOf(p.closed+1) <= now {
		p.closed++
		p.closeLanes(p.closed)
	}
	ended := testEpochs.At(p.f.now.Wall - testEpochs.Deadline(0))
	if p.round(ended, engine.Headline) != nil {
		p.End(ended)
	}
}

func (p *process) beginLanes(epoch int64) {
	r := engine.Round{Epoch: epoch, Close: closeOf(epoch), Deadline: testEpochs.Deadline(epoch - firstEpoch), Counted: epoch >= p.counted}
	p.Begin(r)
	p.BeginSeriesShard(r, testLanes[1])
}

func (p *process) closeLanes(epoch int64) {
	for _, lane := range testLanes {
		p.CloseSeriesShard(epoch, lane, p.own(epoch, lane))
	}
}

// own returns the process's summary of itself.
func (p *process) own(epoch int64, lane engine.Lane) *summary.Summary {
	if epoch < p.counted {
		return summary.Idle(p.h.Self.ID, epoch)
	}
	counters := map[string]uint64{"requests": 1 << (2 * p.index)}
	for i := range p.f.ballast * int(lane) {
		counters[fmt.Sprintf("ballast_%d_%s", i, strings.Repeat("x", 100))] = 1
	}
	var readings summary.Readings
	if err := readings.Add(&summary.Batch{Counters: counters}); err != nil {
		p.f.t.Fatal(err)
	}
	return readings.Freeze(summary.Origin{ID: p.h.Self.ID, Name: "edge", Boot: p.h.Boot, Epoch: epoch})
}

// offload runs a job on another goroutine while the fleet goes on, so the race detector sees what they share.
func (p *process) offload(job, done func()) {
	finished := make(chan struct{})
	go func() {
		job()
		close(finished)
	}()
	p.f.after(time.Duration(p.f.rng.Int64N(int64(300*ms))), func() {
		<-finished
		if !p.dead {
			done()
			p.step()
		}
	})
}

// nodesIn returns the nodes that some summaries count between them, as bits, and demands that each is counted once.
func (p *process) nodesIn(epoch int64, counted int, fingerprint uint64, all ...*summary.Summary) (nodes uint32) {
	var requests uint64
	heads := 0
	for _, s := range all {
		if m := s.Metric(summary.Counter, "requests"); m != nil {
			requests += m.Total().Uint64()
		}
		p.demand(s.Epoch == epoch, "figures of epoch %d are given for %d", s.Epoch, epoch)
		heads, fingerprint = heads+s.Counted, fingerprint-s.Fingerprint
	}
	for i := range 32 {
		p.demand(requests>>(2*i)&3 <= 1, "node %d is counted twice", i)
		nodes |= uint32(requests>>(2*i)&1) << i
	}
	p.demand(bits.OnesCount32(nodes) == counted && heads == counted && fingerprint == 0, "nodes %b are said to be %d and %d, or have another fingerprint", nodes, counted, heads)
	return nodes
}

func (p *process) demand(holds bool, format string, args ...any) {
	if !holds && !p.f.garbled {
		p.f.t.Helper()
		p.f.t.Fatalf("at %v on node %d: %s", p.f.now.Mono, p.index, fmt.Sprintf(format, args...))
	}
}

func (f *fleet) decode(all ...[]byte) (decoded []*summary.Summary) {
	for _, encoded := range all {
		s, err := summary.Decode(encoded)
		if err == nil {
			decoded = append(decoded, s)
		} else if !f.garbled {
			f.t.Fatal(err)
		}
	}
	return decoded
}

func (p *process) published(t *total.Total) {
	if !slices.ContainsFunc(p.f.totals, func(o *total.Total) bool { return o.Digest == t.Digest }) {
		p.f.totals = append(p.f.totals, t)
		for _, other := range p.f.processes {
			other.h.Roster.Raise(t)
		}
	}
	nodes := p.nodesIn(t.Epoch, t.Counted, t.Fingerprint, t.Summary())
	p.answers[answerKey{t.Epoch, engine.Headline}] = nodes
	counted, up := map[string]int{}, map[string]int{}
	var started uint32
	for _, other := range p.f.processes {
		started |= 1 << other.index
	}
	for i := range 32 {
		counted[p.f.regionOf(i)] += int(nodes >> i & 1)
		up[p.f.regionOf(i)] += int(started >> i & 1)
	}
	idle := 0
	for _, row := range t.Regions() {
		p.demand(row.Counted == counted[row.Name] && row.Present() <= up[row.Name], "%+v is no row of nodes %b", row, nodes)
		idle += row.Idle
		delete(counted, row.Name)
	}
	for region, nodes := range counted {
		p.demand(nodes == 0, "%s has no row", region)
	}
	p.demand(idle == t.Idle, "the rows have %d idle nodes, and the total %d", idle, t.Idle)
}

func (p *process) included(t *total.Total) {
	nodes := p.nodesIn(t.Epoch, t.Counted, t.Fingerprint, t.Summary())
	p.demand(nodes>>p.index&1 == 1 && t.Epoch >= p.counted, "it is told that it is among nodes %b", nodes)
}

func (p *process) outlined(o engine.Outline) {
	var layers [][]byte
	for _, digest := range o.Layers {
		layers = append(layers, p.f.layers[digest])
	}
	p.answers[answerKey{o.Epoch, o.Lane}] = p.nodesIn(o.Epoch, o.Counted, o.Fingerprint, p.f.decode(layers...)...)
}

func (p *process) rooted(b engine.Breakdown) {
	if b.OfZone {
		p.f.zones[b.Fingerprint] = b.Shares
		return
	}
	var shares [][]byte
	for _, piece := range b.Shares {
		if ref, found := engine.ZoneRefIn(piece); found {
			shares = append(shares, p.f.zones[ref.Fingerprint]...)
		} else {
			shares = append(shares, piece)
		}
	}
	want := p.answers[answerKey{b.Epoch, b.Lane}]
	got := p.nodesIn(b.Epoch, bits.OnesCount32(want), b.Fingerprint, p.f.decode(shares...)...)
	p.demand(got == want, "the shares have nodes %b, and the total %b", got, want)
}

// checkKnown demands that whoever the engine lists is in its latest total.
func (p *process) checkKnown() {
	for epoch := p.closed - 1; epoch <= p.closed; epoch++ {
		nodes := p.answers[answerKey{epoch, engine.Headline}]
		for _, other := range p.f.processes {
			if nodes>>other.index&1 == 0 && p.Counts(epoch, other.h.Self.ID) {
				p.demand(false, "node %d is listed among nodes %b", other.index, nodes)
			}
		}
	}
}

// wantWhole demands that in both lanes every live process has a total of every live process that is counted.
func (f *fleet) wantWhole(epoch int64) {
	f.t.Helper()
	var want uint32
	for _, p := range f.processes {
		if !p.dead && epoch >= p.counted {
			want |= 1 << p.index
		}
	}
	for _, p := range f.processes {
		for _, lane := range testLanes {
			if got := p.answers[answerKey{epoch, lane}]; !p.dead && got&want != want {
				f.t.Fatalf("epoch %d, lane %d: node %d has nodes %b of %b", epoch-firstEpoch, lane, p.index, got, want)
			}
		}
	}
}

// owner is a process as its link sees it.
type owner process

func (o *owner) Transmit(to netip.AddrPort, payload []byte) {
	payload = bytes.Clone(payload)
	for _, p := range o.f.processes {
		if p.dead || p.h.Self.Addr.AddrPort() != to {
			continue
		}
		for _, delay := range o.f.delays((*process)(o), p) {
			o.f.after(delay, func() {
				if !p.dead {
					p.followCalendar()
					p.h.Link.Receive(o.h.Self.Addr.AddrPort(), payload)
					p.step()
				}
			})
		}
	}
}

func (o *owner) Handle(from link.Sender, kind link.Kind, body []byte) error {
	m := message{(*process)(o), from, kind, body}
	switch {
	case kind < link.FirstEngineKind:
		return nil
	case o.f.meddle != nil:
		return o.f.meddle(m)
	}
	return m.deliver()
}

func (o *owner) Heard(from link.Sender)                       { o.h.Contacts.Heard(from.Peer) }
func (o *owner) Silent(link.Peer)                             {}
func (o *owner) Welcomed(link.Welcome)                        {}
func (o *owner) Timed(ident.ID, time.Duration, time.Duration) {}
func (o *owner) Relay(link.Peer, bool) (link.Peer, bool)      { return link.Peer{}, false }
