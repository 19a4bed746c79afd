package settle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// noise returns bytes that do not compress.
func noise(seed byte, length int) []byte {
	b := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b) // It never fails.
	return b
}

// labelled is writes whose rows all begin with the same labels, but for the results of reads.
type labelled struct {
	writes
	labels []byte
}

func (l labelled) bare(rows []Row) []Row {
	rows = loaded(rows)
	for i := range rows {
		rows[i].Body = bytes.TrimPrefix(rows[i].Body, l.labels)
	}
	return rows
}

func (l labelled) Add(rows []Row) ([]byte, error) {
	sum, err := l.writes.Add(l.bare(rows))
	return slices.Concat(l.labels, sum), err
}

func (l labelled) Split(body []byte) ([MetricShards][]byte, error) {
	bodies, err := l.writes.Split(bytes.TrimPrefix(body, l.labels))
	bodies[1] = slices.Concat(l.labels, bodies[1])
	return bodies, err
}

func (l labelled) BestOver(periods [][]Row, _ []string, _ ...string) ([]byte, error) {
	return l.writes.Add(l.bare(slices.Concat(periods...)))
}

// Each node is a region, so each replicates all the others' rows.
func TestBusyHostsSettleMinutesOfMegabytes(t *testing.T) {
	const size = 2 << 20
	f, labels := newFleet(t, 1, 1, 1, 1), noise(0, size)
	minutes := func(n int) {
		for range 6 * n {
			f.strainedEpoch(0, true)
			for _, n := range f.up() {
				n.service.Figures = labelled{writes{f}, labels}
				n.minute.Weight, n.minute.Body = n.minute.Weight+1, append(n.minute.Body, encodeWrites([]uint32{uint32(len(f.written))})...)
				f.written, n.log[n.minute.Key] = append(f.written, n.minute.Start), Row{Key: n.minute.Key, Weight: n.minute.Weight, Body: slices.Concat(labels, n.minute.Body)}
				n.service.Put(n.log[n.minute.Key])
				n.step()
			}
		}
	}
	minutes(3)
	f.bytes = 0
	if minutes(1); f.bytes > size/10 {
		t.Errorf("a minute with no new label took %d bytes", f.bytes)
	}
	f.nodes[1].side = 1
	minutes(1)
	f.nodes[1].side = 0
	written := len(f.written)
	minutes(2)
	f.nodes[0].expect(func(write uint32) bool { return int(write) >= written })
}

// largePair returns two nodes that add nothing up, and the key of a row of the first's open minute.
func largePair(t *testing.T) (f *fleet, from, to *testNode, open Key) {
	f = newFleet(t, 1, 2)
	for _, n := range f.nodes {
		n.service.Figures = opaque{}
	}
	f.epochs(6)
	f.run(beat)
	from, to = f.nodes[0], f.nodes[1]
	return f, from, to, OwnKey(from.ID, from.boot, testEpochs, testEpochs.At(f.now.Wall))
}

// costOf gives a node a row, and returns the bytes that bring it to its peer.
func (n *testNode) costOf(row Row, to *testNode) int {
	f := n.fleet
	f.t.Helper()
	f.bytes = 0
	n.service.Put(row)
	n.step()
	f.run(beat + time.Second)
	if got := to.store.rows[row.Key]; got.Weight != row.Weight || !bytes.Equal(got.Body, row.Body) {
		f.t.Fatalf("the peer has %d bytes that weigh %d, and not %d that weigh %d", len(got.Body), got.Weight, len(row.Body), row.Weight)
	}
	return f.bytes
}

func (k Key) minutesAgo(n int64) Key {
	k.Start -= 60 * n
	return k
}

func TestAnOpenMinuteSendsEachNewLabelOnce(t *testing.T) {
	const page = 200 << 10
	_, from, to, key := largePair(t)
	for i := range 6 {
		if cost := from.costOf(Row{Key: key, Weight: uint64(i + 1), Body: noise(1, page*(i+1))}, to); i > 1 && cost > page*5/4 {
			t.Errorf("version %d took %d bytes", i, cost)
		}
	}
}

func TestARowArrivesThoughThePeersBaseIsNotTheSenders(t *testing.T) {
	for name, spoil := range map[string]func(*Memory, Row){
		"gone": func(m *Memory, base Row) { m.Delete(base.Key) },
		"different": func(m *Memory, base Row) {
			m.Put(Row{Key: base.Key, Weight: base.Weight, Body: noise(2, len(base.Body))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, from, to, key := largePair(t)
			base := Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(1, 200<<10)}
			from.costOf(base, to)
			spoil(to.store, base)
			from.costOf(Row{Key: key.minutesAgo(8), Weight: 1, Body: append(base.Body, 1)}, to)
			if cost := from.costOf(Row{Key: key.minutesAgo(7), Weight: 1, Body: append(base.Body, 2)}, to); cost > 10<<10 {
				t.Errorf("the next row took %d bytes", cost)
			}
		})
	}
}

// serveAsBefore answers rows as be262857 does, which ignores the bodies of offers.
func serveAsBefore(s *Service, from link.Sender, body []byte) {
	r := wire.NewReader(body)
	if id := r.Uint16(); id != 0 {
		s.serveRequest(from, id, readRequest(r, Source{ID: from.ID, Boot: from.Boot}), func(to link.Peer, reply []byte) {
			reply[len(s.replyHead(id))] &^= takesPatches
			s.replyNow(to, reply)
		})
	}
}

func TestAPeerThatIsRolledBackGetsRowsWhole(t *testing.T) {
	const size = 200 << 10
	_, from, to, key := largePair(t)
	from.costOf(Row{Key: key.minutesAgo(9), Weight: 1, Body: make([]byte, size)}, to)
	to.serveRows = serveAsBefore
	for i := range int64(2) {
		if cost := from.costOf(Row{Key: key.minutesAgo(8 - i), Weight: 1, Body: make([]byte, size)}, to); cost < size || cost > size*5/4 {
			t.Errorf("row %d took %d bytes", i, cost)
		}
	}
}

func TestARowThatTakesLongToApplyArrivesAndIsNotSentWhole(t *testing.T) {
	const size = 200 << 10
	f, from, to, key := largePair(t)
	from.costOf(Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(1, size)}, to)
	offload := to.service.Offload
	to.service.Offload = func(job, done func()) { f.after(3*applyWithin, func() { offload(job, done) }) }
	f.bytes = 0
	from.service.Put(Row{Key: key.minutesAgo(8), Weight: 1, Body: noise(1, size+1)})
	if f.run(time.Minute); len(to.store.rows[key.minutesAgo(8)].Body) != size+1 || f.bytes > size/2 {
		t.Errorf("the peer has %d bytes of it, and %d were sent", len(to.store.rows[key.minutesAgo(8)].Body), f.bytes)
	}
}

func TestVersionsOfTheOpenMinuteDoNotShutOutEndedOnes(t *testing.T) {
	f, from, to, key := largePair(t)
	from.service.Put(Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(0, 2<<20)})
	for i := range byte(40) { // Each takes the link longer than the next takes to come.
		from.service.Put(Row{Key: key, Weight: uint64(i + 1), Body: noise(i+1, 2<<20)})
		from.service.Release()
		from.step()
		f.run(50 * time.Millisecond)
	}
	if to.store.rows[key.minutesAgo(9)].Weight == 0 {
		t.Error("the ended minute has not arrived")
	}
}

func TestAStopSendsPatchesToo(t *testing.T) {
	const size = 1 << 20
	f, from, to, key := largePair(t)
	from.costOf(Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(1, size)}, to)
	f.bytes = 0
	from.service.Stop()
	from.service.Put(Row{Key: key, Weight: 1, Body: noise(1, size+1)})
	if f.stop(from); len(to.store.rows[key].Body) != size+1 || f.bytes > size/10 {
		t.Errorf("the peer has %d bytes of it, and %d were sent", len(to.store.rows[key].Body), f.bytes)
	}
}

func TestALargeRowLeavesThoughItsReplicasHaveJustFailed(t *testing.T) {
	f := newFleet(t, 19, 20)
	f.epochs(8)
	f.run(beat)
	n := f.nodes[0]
	for _, t := range n.service.held(n.minute.Shard()).ties {
		f.nodes[t.Addr.AddrPort().Addr().As4()[3]].crash()
	}
	f.epoch()
	row := Row{Key: n.minute.Key, Weight: n.minute.Weight + 1, Body: noise(1, 200<<10)}
	n.service.Put(row)
	n.step()
	f.run(4600 * time.Millisecond)
	if !slices.ContainsFunc(f.up(), func(o *testNode) bool { return o != n && o.store.rows[row.Key].Weight == row.Weight }) {
		t.Error("it is on its node alone")
	}
}

// packingStore makes room by packing, as long as it is asked to.
type packingStore struct {
	*Memory
	asked *int
}

func (p packingStore) Pack([]Key) bool {
	if *p.asked++; *p.asked == 3 {
		p.Ceiling = 0
	}
	return true
}

func TestAFullStoreEvictsNoRecentMinuteWhileItPacksThem(t *testing.T) {
	f, asked := newFleet(t, 1, 1), 0
	n := f.nodes[0]
	n.service.Store = packingStore{n.store, &asked}
	if f.epochs(60); asked > 0 {
		t.Fatal("a store with room has been asked to pack")
	}
	n.store.Ceiling = n.store.bytes / 4
	f.run(healsWithin)
	if n.expect(nil); n.service.Status().Evicted > 0 {
		t.Errorf("%d rows were evicted", n.service.Status().Evicted)
	}
}

// The peer takes the patch, and its replies are lost for longer than the sender waits.
func TestAPatchWhoseReplyIsLostIsNotSentAgain(t *testing.T) {
	const size = 200 << 10
	f, from, to, key := largePair(t)
	to.serveRows = func(s *Service, from link.Sender, body []byte) {
		if len(body) > size {
			body = slices.Concat([]byte{^body[0]}, body[1:]) // The sender has no call of that id.
		}
		s.serveSync(from, wire.NewReader(body))
	}
	f.bytes = 0
	from.service.Put(Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(1, size)})
	if f.run(time.Minute); to.store.rows[key.minutesAgo(9)].Weight == 0 || f.bytes > size*3/2 {
		t.Errorf("%d bytes were sent", f.bytes)
	}
}

// The hosts turn busy just after the row has set out, and then datagrams wait for the CPU as timers do.
func TestBusyHostsDoNotTakeTheirOwnDelayForAQueue(t *testing.T) {
	f, from, to, key := largePair(t)
	f.bytes = 0
	f.delay = func() time.Duration {
		if f.bytes > 200<<10 {
			return 40 * time.Millisecond
		}
		return 0
	}
	from.service.Put(Row{Key: key.minutesAgo(9), Weight: 1, Body: noise(1, 4<<20)})
	for range 3 * beat / time.Second {
		for range 3 {
			from.link.NoteTimer(100 * time.Millisecond)
		}
		from.service.Answered(testEpochs.At(f.now.Wall)-1, true)
		f.run(time.Second)
	}
	if to.store.rows[key.minutesAgo(9)].Weight == 0 {
		t.Errorf("4 MB have not arrived in %v", 3*beat)
	}
}
