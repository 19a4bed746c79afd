package settle

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// writes is Figures whose bodies list the numbers of writes, so that one counted twice or lost can be named.
// A write's number gives its metric shard.
type writes struct{ *fleet }

const metricShardsInUse = 3

func encodeWrites(list []uint32) []byte {
	body := []byte{}
	for _, w := range list {
		body = binary.BigEndian.AppendUint32(body, w)
	}
	return body
}

func decodeWrites(rows ...Row) (list []uint32) {
	for _, row := range rows {
		for w := range slices.Chunk(row.Body, 4) {
			list = append(list, binary.BigEndian.Uint32(w))
		}
	}
	slices.Sort(list)
	return list
}

func isMalformed(row Row) bool { return len(row.Body)%4 != 0 }

func (w writes) Add(rows []Row) ([]byte, error) {
	rows = loaded(rows)
	if at := slices.IndexFunc(rows, isMalformed); at >= 0 {
		return nil, &MalformedError{Key: rows[at].Key}
	}
	list := decodeWrites(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return w.misreads != nil && w.misreads(row.Key) })...)
	if slices.Contains(list, owed) {
		list = list[:slices.Index(list, owed)+1]
	}
	if len(slices.Compact(slices.Clone(list))) != len(list) {
		w.t.Errorf("a write counts twice in the sum of %+v and %d more", rows[0].Key, len(rows)-1)
	}
	return encodeWrites(list), nil
}

func (w writes) Join(rows []Row) ([]byte, error) { return w.Add(rows) }

func (w writes) Combine(rows []Row) ([]byte, error) { return w.Add(rows) }

func (w writes) Over(rows []Row, _ []string, _ ...string) ([]byte, error) { return w.Add(rows) }

func (w writes) BestOver(periods [][]Row, _ []string, _ ...string) ([]byte, error) {
	var bests []Row
	for _, rows := range periods {
		rows = loaded(rows)
		if at := slices.IndexFunc(rows, isMalformed); at >= 0 {
			return nil, &MalformedError{Key: rows[at].Key}
		}
		bests = append(bests, Row{Key: rows[0].Key, Body: w.best(rows)})
	}
	return w.Add(bests)
}

func (w writes) JoinBest(periods [][]Row) ([]byte, error) { return w.BestOver(periods, nil) }

func (w writes) best(rows []Row) (best []byte) {
	for _, level := range []Level{Fleet, History, Live} {
		view, _ := w.Add(slices.DeleteFunc(slices.Clone(rows), func(r Row) bool { return r.Level != level }))
		if len(view) >= len(best) {
			best = view
		}
	}
	return best
}

func (writes) Split(body []byte) (bodies [MetricShards][]byte, _ error) {
	bodies[0] = []byte{}
	for _, w := range decodeWrites(Row{Body: body}) {
		bodies[w%metricShardsInUse] = binary.BigEndian.AppendUint32(bodies[w%metricShardsInUse], w)
	}
	return bodies, nil
}

// owed is the number of no write. It stands for those of a row that could not be added.
const owed = math.MaxUint32

func (writes) Owing(Key) []byte { return encodeWrites([]uint32{owed}) }

func (writes) Nothing(Period) []byte { return []byte{} }

func (writes) Amounts(body []byte) Amounts { return Amounts{All: int64(len(body) / 4)} }

func (writes) Reopen([]byte, int64) []byte { return nil }

func (writes) Brief(body []byte) []byte { return body }

func (writes) Lacking([]Row, []string, []string) []int { return nil }

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// fleet runs services over real links and a simulated network.
type fleet struct {
	t      *testing.T
	rand   *rand.Rand
	now    clock.Time
	queue  events
	serial int
	nodes  []*testNode
	loss   float64
	// claims, if not zero, is the size that nodes take the fleet to have.
	claims int
	// written has the minute of each write, by its number.
	written []int64
	bytes   int
	// delay, if not nil, returns how much longer a datagram takes just now.
	delay func() time.Duration
	// heavy, if not nil, has every row count as a large one.
	heavy *heavyLoad
	// misreads, if not nil, picks the rows that are added up as empty ones, as by an earlier release.
	misreads func(Key) bool
}

const testStart = 1_800_000_000 * time.Second

var testEpochs = clock.Epochs{Length: 10 * time.Second}

type testNode struct {
	link.Peer
	fleet *fleet
	side  int
	store *Memory
	// log has the node's own rows until they are taken, as the write log does.
	log map[Key]Row
	// downAt is when it last went down. Contacts believe it to be up for a while.
	downAt, wakeAt time.Duration
	// These are nil or zero while the node is down.
	link    *link.Endpoint
	service *Service
	boot    uint32
	minute  Row
	// serveRows, if not nil, takes rows in the place of the service.
	serveRows func(*Service, link.Sender, []byte)
	// ignoresMarks has it answer fetches as releases before the marks of dropped rows do.
	ignoresMarks bool
}

func newFleet(t *testing.T, seed uint64, regions ...int) *fleet {
	f := &fleet{t: t, rand: rand.New(rand.NewPCG(seed, 1)), now: clock.Time{Mono: time.Hour, Wall: testStart}}
	for _, size := range regions {
		region := f.rand.Uint32()
		for range size {
			f.add(region)
		}
	}
	return f
}

func (f *fleet) add(region uint32) *testNode {
	i := len(f.nodes)
	n := &testNode{fleet: f, store: &Memory{}, log: map[Key]Row{}}
	// Ids share most of their first bits, so that a small fleet has shards with several sources.
	n.ID = ident.ID{Region: region, Node: f.rand.Uint64() & (0x8440<<48 | 1<<54 - 1)}
	n.Addr = link.AddrOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 1))
	f.nodes = append(f.nodes, n)
	n.start()
	return n
}

func (f *fleet) after(wait time.Duration, do func()) {
	f.serial++
	heap.Push(&f.queue, event{f.now.Mono + wait, f.serial, do})
}

func (f *fleet) run(span time.Duration) {
	moveTo := func(at time.Duration) { f.now.Mono, f.now.Wall = at, f.now.Wall+at-f.now.Mono }
	end := f.now.Mono + span
	for len(f.queue) > 0 && f.queue[0].at <= end {
		e := heap.Pop(&f.queue).(event)
		moveTo(e.at)
		e.do()
	}
	moveTo(end)
}

// skip moves the wall clock on, as if nothing had happened for a long time.
func (f *fleet) skip(span time.Duration) {
	f.now.Wall += span
	for _, n := range f.up() {
		n.service.expiry.newest = f.now.Wall
	}
}

// epoch has each running node take a write, and give settlement its minute so far at the close.
func (f *fleet) epoch() {
	f.run(testEpochs.Length - f.now.Wall%testEpochs.Length)
	for _, n := range f.up() {
		key := OwnKey(n.ID, n.boot, testEpochs, testEpochs.At(f.now.Wall)-1)
		if n.minute.Key != key {
			n.minute = Row{Key: key, Weight: OnTime}
		}
		n.minute.Weight++
		n.minute.Body = binary.BigEndian.AppendUint32(slices.Clone(n.minute.Body), uint32(len(f.written)))
		f.written, n.log[key] = append(f.written, key.Start), n.minute
		n.service.Put(n.minute)
	}
}

func (f *fleet) epochs(n int) {
	for range n {
		f.epoch()
	}
}

func (f *fleet) up() []*testNode {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *testNode) bool { return n.service == nil })
}

func (f *fleet) regionSize(region uint32) int {
	return len(slices.DeleteFunc(slices.Clone(f.nodes), func(n *testNode) bool { return n.ID.Region != region }))
}

func (n *testNode) start() {
	f := n.fleet
	n.boot, n.wakeAt = f.rand.Uint32(), clock.Never
	n.link = link.New(n.Peer, n.boot, testEpochs.Length, &f.now, n)
	boot := n.boot
	n.service = New(Host{
		Epochs: testEpochs, Now: &f.now, Rand: f.rand, Link: n.link, Boot: boot, Store: n.store, Figures: writes{f}, Contacts: n.contacts, RegionSize: f.regionSize,
		Joined: func() bool { return true },
		Newest: func() time.Duration { return f.now.Wall },
		Fleet:  func() int { return max(f.claims, len(f.nodes)) },
		Offload: func(job, done func()) {
			f.after(time.Duration(f.rand.IntN(20))*time.Millisecond, func() {
				if n.boot == boot {
					job()
					done()
					n.step()
				}
			})
		},
		Taken: func(key Key, weight uint64) {
			if n.log[key].Weight <= weight {
				delete(n.log, key)
			}
		},
	})
	if f.heavy != nil {
		f.heavy.weighDown(n)
	}
	for _, key := range slices.SortedFunc(maps.Keys(n.log), Key.Compare) {
		n.service.Put(n.log[key])
	}
	n.step()
}

func (n *testNode) crash() { n.link, n.service, n.boot, n.downAt = nil, nil, 0, n.fleet.now.Mono }

// stop stops some nodes together, each as soon as it has passed its rows on.
func (f *fleet) stop(nodes ...*testNode) (took time.Duration) {
	for _, n := range nodes {
		n.service.Pass()
		n.step()
	}
	for nodes = slices.Clone(nodes); len(nodes) > 0; took += 10 * time.Millisecond {
		if took > 20*time.Second {
			f.t.Fatalf("%d nodes have not stopped", len(nodes))
		}
		f.run(10 * time.Millisecond)
		nodes = slices.DeleteFunc(nodes, func(n *testNode) bool {
			progress := n.service.Progress()
			passed := progress == Passed || progress == NoTarget && !n.findTargets()
			if passed {
				n.crash()
			}
			return passed
		})
	}
	return took
}

// findTargets does what a stop's knocks do, and reports whether there are any.
func (n *testNode) findTargets() (found bool) {
	for _, o := range n.fleet.up() {
		if o.side == n.side && !o.service.stopping {
			n.service.Stays(o.Peer)
			found = true
		}
	}
	n.step()
	return found
}

func (n *testNode) wipe() { n.store, n.log = &Memory{}, map[Key]Row{} }

func (n *testNode) step() {
	n.link.Step()
	next := min(n.service.Step(), n.link.Next())
	n.link.CallBy(next)
	n.link.Flush()
	if boot := n.boot; next < n.wakeAt {
		n.wakeAt = next
		n.fleet.after(max(next-n.fleet.now.Mono, 0), func() {
			if n.boot == boot && n.wakeAt == next {
				n.wakeAt = clock.Never
				n.step()
			}
		})
	}
}

// contacts are a few of each region and of each distance at home. Those that have gone down stay for half a minute.
func (n *testNode) contacts(abroad bool) iter.Seq[link.Peer] {
	return func(yield func(link.Peer) bool) {
		count := map[[2]int]int{}
		for i := range n.fleet.nodes {
			o := n.fleet.nodes[(i+int(n.ID.Node%97))%len(n.fleet.nodes)]
			if o == n || o.side != n.side || o.service == nil && n.fleet.now.Mono > o.downAt+30*time.Second || abroad == (o.ID.Region == n.ID.Region) {
				continue
			}
			group := [2]int{int(o.ID.Region), n.ID.Shared(o.ID)}
			if abroad {
				group[1] = 0
			}
			if count[group]++; count[group] <= 3 && !yield(o.Peer) {
				return
			}
		}
	}
}

func (n *testNode) Transmit(to netip.AddrPort, payload []byte) {
	f, ip := n.fleet, to.Addr().As4()
	o := f.nodes[int(ip[2])<<8|int(ip[3])]
	if f.bytes += len(payload); o.side != n.side || f.rand.Float64() < f.loss {
		return
	}
	delay := time.Millisecond
	if o.ID.Region != n.ID.Region {
		delay = 50 * time.Millisecond
	}
	if f.delay != nil {
		delay += f.delay()
	}
	payload = slices.Clone(payload)
	f.after(delay, func() {
		if o.link != nil {
			o.link.Receive(n.Addr.AddrPort(), payload)
			o.step()
		}
	})
}

func (n *testNode) Handle(from link.Sender, kind link.Kind, body []byte) error {
	if kind == link.KindRows && n.serveRows != nil {
		n.serveRows(n.service, from, body)
		return nil
	}
	if kind == link.KindRead && n.ignoresMarks && n.serveWithoutMarks(from, body) {
		return nil
	}
	err := n.service.Handle(from, kind, body)
	if err != nil {
		n.fleet.t.Errorf("a %v message: %v", kind, err)
	}
	return err
}

func (*testNode) Heard(link.Sender)                            {}
func (*testNode) Silent(link.Peer)                             {}
func (*testNode) Welcomed(link.Welcome)                        {}
func (*testNode) Timed(ident.ID, time.Duration, time.Duration) {}
func (*testNode) Relay(link.Peer, bool) (link.Peer, bool)      { return link.Peer{}, false }

func (n *testNode) read(q Query) (rows []Row, err error) {
	done := false
	n.service.Read(q, func(r []Row, e error) { rows, err, done = r, e, true })
	n.step()
	for !done {
		n.fleet.run(10 * time.Millisecond)
	}
	return rows, err
}

// window returns the writes that a node reads between two times.
func (n *testNode) window(from, to int64) []uint32 {
	n.fleet.t.Helper()
	var all []Row
	for metricShard := range metricShardsInUse {
		rows, err := n.read(Query{Shard: TopShard(metricShard), From: from, To: to})
		if err != nil {
			n.fleet.t.Fatalf("reading metric shard %d: %v", metricShard, err)
		}
		all = append(all, rows...)
	}
	return decodeWrites(slices.DeleteFunc(all, Row.IsAbsent)...)
}

// expect fails unless a node reads each write once. Those that may be lost are excused.
func (n *testNode) expect(mayLose func(write uint32) bool) {
	f := n.fleet
	f.t.Helper()
	got, lost := n.window(0, never), ""
	if len(slices.Compact(slices.Clone(got))) != len(got) {
		f.t.Fatal("a write counts twice")
	}
	for w, minute := range f.written {
		if _, has := slices.BinarySearch(got, uint32(w)); !has && (mayLose == nil || !mayLose(uint32(w))) {
			lost += fmt.Sprintf(" %d@%d", w, (minute-int64(testStart/time.Second))/60)
		}
	}
	if lost != "" {
		f.t.Fatalf("of %d writes these are lost, with their minutes:%.300s", len(f.written), lost)
	}
}
