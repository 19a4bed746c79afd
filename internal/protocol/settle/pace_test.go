package settle

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// strainedEpoch is an epoch in which every node's timers run late, and each takes so many writes.
func (f *fleet) strainedEpoch(writes int, timely bool) {
	f.run(testEpochs.Length - f.now.Wall%testEpochs.Length)
	closed := testEpochs.At(f.now.Wall) - 1
	for _, n := range f.up() {
		n.link.NoteTimer(60 * time.Millisecond)
		n.link.NoteTimer(60 * time.Millisecond)
		if timely {
			n.service.Answered(closed, true)
		}
		key := OwnKey(n.ID, n.boot, testEpochs, closed)
		if n.minute.Key != key {
			n.minute = Row{Key: key}
		}
		n.minute.Weight, n.minute.Body = n.minute.Weight+1, slices.Clone(n.minute.Body)
		for range writes {
			n.minute.Body = binary.BigEndian.AppendUint32(n.minute.Body, uint32(len(f.written)))
			f.written = append(f.written, key.Start)
		}
		n.service.Put(n.minute)
		n.step()
	}
}

func (f *fleet) strainedFor(span time.Duration, writes int, timely bool) {
	for range span / testEpochs.Length {
		f.strainedEpoch(writes, timely)
	}
}

func TestHostsThatStayBusyCatchUpOnceTheirAnswersAreTimely(t *testing.T) {
	f := newFleet(t, 1, 6, 2, 1)
	f.strainedFor(2*time.Minute, 3000, false)
	f.strainedFor(healsWithin, 0, true)
	f.nodes[0].expect(nil)
}

// backlog gives a node some rows for a shard, of about the most bytes that are charged in full.
func (n *testNode) backlog(of Source, rows int) {
	for i := range int64(rows) {
		key := Key{Source: of, Period: Period{Start: int64(testStart/time.Second) - 60*(i+1), Span: Minute}}
		n.service.Put(Row{Key: key, Weight: 1, Body: make([]byte, 60<<10)})
	}
}

// strainedPair returns two nodes that add nothing up, and whose timers have been late for a minute.
func strainedPair(t *testing.T, timely bool) (f *fleet, from, to *testNode) {
	f = newFleet(t, 1, 2)
	for _, n := range f.nodes {
		n.service.Figures = opaque{}
	}
	f.strainedFor(time.Minute, 0, timely)
	return f, f.nodes[0], f.nodes[1]
}

func TestAStrainedNodeYieldsOnceAnAnswerIsLate(t *testing.T) {
	f, n, _ := strainedPair(t, true)
	n.backlog(Source{ID: n.ID, Boot: 1}, 340)
	rate := func(timely bool) int {
		f.strainedEpoch(0, timely)
		f.strainedEpoch(0, timely)
		f.bytes = 0
		f.strainedFor(30*time.Second, 0, timely)
		return f.bytes / 30
	}
	if got := rate(true); got < strainedRate/2 || got > strainedRate*5/4 {
		t.Errorf("while its answers are timely it sends %d bytes a second", got)
	}
	if got := rate(false); got > 2*yieldRate {
		t.Errorf("while they are late it sends %d bytes a second", got)
	}
}

func TestAStrainedNodeWithTimelyAnswersSendsEachClosedEpoch(t *testing.T) {
	f := newFleet(t, 1, 6, 2, 1)
	f.strainedFor(time.Minute, 0, true)
	for range 6 {
		f.strainedEpoch(1000, true)
		f.run(3 * time.Second)
		for _, n := range f.nodes {
			has := func(o *testNode) bool {
				return o != n && o.service.held(n.minute.Shard()).weight(n.minute.Key) == n.minute.Weight
			}
			if !slices.ContainsFunc(f.nodes, has) {
				t.Fatalf("epoch %d of a minute is on its node alone", n.minute.Weight)
			}
		}
	}
}

func TestNoRowLeavesWhileAnOverloadIsNew(t *testing.T) {
	f, _, _ := strainedPair(t, true)
	f.strainedFor(20*time.Second, 10, false)
	f.bytes = 0
	if f.strainedEpoch(10, false); f.bytes > 0 {
		t.Errorf("%d bytes were sent", f.bytes)
	}
	if f.strainedFor(time.Minute, 10, false); f.bytes == 0 {
		t.Error("nothing is sent though it lasts")
	}
}

func TestABacklogOnLowShardsDoesNotShutOutAHighOne(t *testing.T) {
	f, n, replica := strainedPair(t, false)
	for cluster := range uint64(4) {
		n.backlog(Source{ID: ident.ID{Region: n.ID.Region, Node: cluster << 60}, Boot: 1}, 34)
	}
	f.strainedFor(time.Minute, 0, false)
	n.backlog(Source{Level: Fleet}, 1)
	f.strainedFor(5*time.Minute, 0, false)
	if len(replica.service.held(TopShard(0)).rows) == 0 {
		t.Error("the fleet's row has not left")
	}
}

func TestADeadReplicaGetsFewRequests(t *testing.T) {
	f := newFleet(t, 1, 2)
	n, replica := f.nodes[0], f.nodes[1]
	f.epochs(3)
	replica.crash()
	for cluster := range uint64(200) {
		key := Key{Source: Source{ID: ident.ID{Region: n.ID.Region, Node: cluster << 54}, Boot: 1}, Period: MinuteOf(testEpochs, testEpochs.At(testStart-time.Minute))}
		n.service.Put(Row{Key: key, Weight: 1, Body: []byte{}})
	}
	most := 0
	for range 100 {
		f.run(100 * time.Millisecond)
		most = max(most, len(n.service.calls.open))
	}
	if most == 0 || most > window/requestWeight {
		t.Errorf("%d requests to a dead replica were open at once", most)
	}
}

// queuingPair returns a node that has just begun to send its peer 6 MB, which takes a second.
func queuingPair(t *testing.T) (f *fleet, from, to *testNode) {
	f, from, to = strainedPair(t, true)
	from.service.Put(Row{Key: Key{Source: Source{ID: from.ID, Boot: 1}, Period: Period{Start: int64(testStart / time.Second), Span: Minute}}, Weight: 1, Body: noise(0, 6<<20)})
	for !from.link.IsDelivering(link.KindRows) {
		f.run(time.Millisecond)
	}
	f.bytes = 0
	return f, from, to
}

func TestAStopWithdrawsTheRowsThatQueue(t *testing.T) {
	f, n, _ := queuingPair(t)
	n.service.Stop()
	if f.run(2 * time.Second); f.bytes > 100_000 {
		t.Errorf("%d more bytes were sent", f.bytes)
	}
	if f.stop(n); f.bytes < 6<<20 {
		t.Errorf("the stop then passed on only %d bytes", f.bytes)
	}
}

func TestAStrainedNodeFindsThatAReplicaIsBack(t *testing.T) {
	f, n, replica := strainedPair(t, true)
	n.service.passOver(replica.Peer)
	f.strainedFor(20*time.Second, 0, true)
	if n.service.passed[replica.Peer] != nil {
		t.Error("it still passes the replica over")
	}
}

func TestAReplyEndsWhenItsReaderHasGivenUp(t *testing.T) {
	f := newFleet(t, 1, 2)
	reader, replica := f.nodes[0], f.nodes[1]
	replica.service.Offload = func(job, done func()) {
		f.after(readFor-100*time.Millisecond, func() {
			job()
			done()
			replica.step()
		})
	}
	replica.service.Joined = func() bool { return false } // so that it sends no rows of its own accord
	replica.putLongMinute(1_500_000)
	reader.service.call(replica.Peer, link.KindRead, Query{Shard: TopShard(0), To: never}.append([]byte{fetches, byte(local)}), readFor, func(*reply) {})
	reader.step()
	if f.run(time.Minute); f.bytes < 100_000 || f.bytes > 2_000_000 {
		t.Errorf("%d bytes of its 6 MB were sent", f.bytes)
	}
}

func TestWholeAnswersThatTakeHalfAnEpochKeepTheRate(t *testing.T) {
	f, n, _ := strainedPair(t, true)
	for range 3 {
		f.strainedEpoch(0, false)
		if f.run(testEpochs.Length / 2); n.service.rate() != strainedRate {
			t.Fatalf("it sends %d bytes a second", n.service.rate())
		}
		n.service.Answered(testEpochs.At(f.now.Wall)-1, true)
	}
}

// A node and its primary are neighbours, and may well vanish together.
func TestAStrainedNodesClosedEpochIsSoonOnTwoOthers(t *testing.T) {
	f := newFleet(t, 1, 6, 2, 1)
	f.strainedFor(time.Minute, 0, true)
	for range 6 {
		f.strainedEpoch(10, true)
		f.run(4 * time.Second)
		for _, n := range f.nodes {
			others := slices.DeleteFunc(f.up(), func(o *testNode) bool { return o == n || o.store.rows[n.minute.Key].Weight != n.minute.Weight })
			if len(others) < 2 {
				t.Fatalf("epoch %d of a minute is on %d other nodes", n.minute.Weight, len(others))
			}
		}
	}
}

// On a busy host the row is made late, or an answer ends the yielding, just after the beat.
func TestAStrainedNodesRowLeavesAsSoonAsItCan(t *testing.T) {
	const late = mostPhase + 100*time.Millisecond
	for _, isAnswerLate := range []bool{false, true} {
		f := newFleet(t, 1, 6, 2, 1)
		f.strainedFor(time.Minute, 0, true)
		f.strainedEpoch(0, !isAnswerLate)
		f.strainedEpoch(1, !isAnswerLate)
		f.run(late)
		for _, n := range f.nodes {
			if isAnswerLate {
				n.service.Answered(testEpochs.At(f.now.Wall)-1, true)
			} else {
				n.minute.Weight++
				n.service.Put(n.minute)
			}
			n.step()
		}
		f.run(time.Second)
		for _, n := range f.nodes {
			if !slices.ContainsFunc(f.nodes, func(o *testNode) bool { return o != n && o.store.rows[n.minute.Key].Weight == n.minute.Weight }) {
				t.Fatalf("with a late answer (%v) the row of %v has not left", isAnswerLate, n.Addr)
			}
		}
	}
}
