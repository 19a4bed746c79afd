package settle

import (
	"errors"
	"slices"
	"testing"
	"time"

	"peerstat/internal/protocol/link"
)

func TestAFetchThatComesThreeTimesGetsOneReply(t *testing.T) {
	f := newFleet(t, 1, 2)
	reader, replica := f.nodes[0], f.nodes[1]
	replica.service.Joined = func() bool { return false } // so that it sends no rows of its own accord
	replica.putLongMinute(100_000)
	fetch := Query{Shard: TopShard(0), To: never}.append([]byte{0, 1, fetches, byte(local)})
	for range 3 {
		reader.link.Send(replica.Peer, link.KindRead, fetch)
		reader.step()
		f.run(100 * time.Millisecond)
	}
	if f.run(time.Minute); f.bytes < 400_000 || f.bytes > 600_000 {
		t.Errorf("a reply of 400 KB took %d bytes", f.bytes)
	}
}

func TestASlowReadSaysSoAndEndsOnceNobodyWaits(t *testing.T) {
	f := newFleet(t, 1, 1)
	n, loaded := f.nodes[0], 0
	n.putLongMinute(10)
	f.run(time.Minute)
	var job, done func()
	n.service.Store, n.service.Offload = counting{n.store, &loaded}, func(j, d func()) { job, done = j, d }
	_, err := n.read(Query{Shard: TopShard(0), To: never})
	if !errors.Is(err, ErrUnreached) || err.Error() != errTooSlow.Error() {
		t.Errorf("the read ended with %v", err)
	}
	job()
	if done(); loaded > 0 || len(n.service.unreadable.keys) > 0 {
		t.Errorf("%d rows were loaded for nobody, and %d taken to be unreadable", loaded, len(n.service.unreadable.keys))
	}
}

// counting is a store of rows of 1 MiB, which counts those that are read.
type counting struct {
	Store
	read *int
}

func (c counting) Get(key Key) (Row, error) {
	*c.read++
	return Row{Key: key, Weight: 1, Body: make([]byte, 1<<20)}, nil
}

func (counting) Size(Key) int64 { return 1 << 20 }

func TestLiveRowsThatCannotFitAMessageAreNotAllLoaded(t *testing.T) {
	var index []entry
	for i := range uint32(40) {
		index = append(index, entry{Key: LiveKey(testEpochs, int64(i/10), uint8(i%10), 1), weight: 1})
	}
	read, q := 0, Query{Shard: TopShard(0), To: never, Step: Verbatim}
	if _, _, err := q.answer(index, nil, counting{read: &read}, nil); !errors.Is(err, ErrTooLarge) || read > 0 {
		t.Errorf("%d MiB were loaded, for the result %v", read, err)
	}
	q.To = EpochOf(testEpochs, 1).Start
	if rows, _, err := q.answer(index, nil, counting{read: &read}, nil); err != nil || len(rows) != 10 {
		t.Errorf("one epoch has %d rows: %v", len(rows), err)
	}
}

// putLongMinute gives a node a row of the fleet's with so many writes, of four bytes each.
func (n *testNode) putLongMinute(writes int) {
	list := make([]uint32, writes)
	for i := range list {
		list[i] = uint32(i)
	}
	n.service.Put(Row{Key: Key{Source: Source{Level: Fleet}, Period: Period{Start: int64(testStart / time.Second), Span: Minute}}, Weight: 1, Body: encodeWrites(list)})
}

// hanging is a store whose reads wait until thaw is closed.
type hanging struct {
	Store
	entered, thaw chan struct{}
}

func (h hanging) Get(Key) (Row, error) {
	h.entered <- struct{}{}
	<-h.thaw
	return Row{}, ErrNoRow
}

func TestAReplicaWhoseDiskHangsLeavesReadsToTheOthers(t *testing.T) {
	for hung := range 5 {
		f, q := newFleet(t, 1, 5), Query{Shard: TopShard(0), To: never}
		f.nodes[0].putLongMinute(10)
		f.run(5 * time.Minute)
		s := f.nodes[hung].service
		disk := hanging{s.Store, make(chan struct{}, 100), make(chan struct{})}
		s.Store, s.Offload = disk, func(job, _ func()) {
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				job()
			}()
			select {
			case <-disk.entered:
			case <-ended:
			}
		}
		for i, n := range f.nodes {
			if rows, err := n.read(q); len(decodeWrites(rows...)) != 10 {
				t.Errorf("with the disk of #%d hung, #%d reads %v (%v)", hung, i, rows, err)
			}
		}
		close(disk.thaw)
	}
}

func TestAReadOfOneNodeLeavesOutItsNeighbours(t *testing.T) {
	f := newFleet(t, 25, 12)
	f.epochs(12)
	shared := 0
	for _, n := range f.nodes {
		q := Query{Shard: Source{ID: n.ID}.Shard(), To: never}
		isOthers := func(r Row) bool { return r.ID != n.ID }
		if all, _ := n.read(q); slices.ContainsFunc(all, isOthers) {
			shared++
		}
		q.Of = n.ID
		if rows, err := f.nodes[0].read(q); len(rows) == 0 || slices.ContainsFunc(rows, isOthers) {
			t.Errorf("for %v the read gives %d rows, and %v", n.ID, len(rows), err)
		}
	}
	if shared == 0 {
		t.Error("no shard has two nodes")
	}
}
