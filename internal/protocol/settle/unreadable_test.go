package settle

import (
	"errors"
	"iter"
	"slices"
	"testing"
	"time"
)

// failing is a store that cannot read some rows, until they are put again.
type failing struct {
	Store
	keys map[Key]bool
}

func (f failing) Get(key Key) (Row, error) {
	if f.keys[key] {
		return Row{}, errors.New("too many open files")
	}
	return f.Store.Get(key)
}

func (f failing) Put(row Row) {
	delete(f.keys, row.Key)
	f.Store.Put(row)
}

// failReads makes the rows that a node holds unreadable, until mend is called.
func (n *testNode) failReads() (mend func()) {
	disk := failing{n.store, map[Key]bool{}}
	for key := range n.store.All() {
		disk.keys[key] = true
	}
	n.service.Store = disk
	return func() { clear(disk.keys) }
}

func TestRowsThatNoReplicaCanReadAreNotTakenForAbsent(t *testing.T) {
	for seed := range uint64(4) {
		f, q := newFleet(t, seed, 8), Query{Shard: TopShard(0), To: never}
		f.nodes[0].putLongMinute(10)
		f.run(5 * time.Minute)
		var mends []func()
		for _, n := range f.nodes {
			mends = append(mends, n.failReads())
		}
		for round := range 3 { // By the second, the replicas have left the keeping to nodes that hold nothing.
			for i, n := range f.nodes {
				if rows, err := n.read(q); !errors.Is(err, ErrUnreached) {
					t.Fatalf("seed %d, round %d: #%d reads %v (%v)", seed, round, i, rows, err)
				}
			}
			f.run(time.Minute)
		}
		for _, mend := range mends {
			mend()
		}
		for i, n := range f.nodes {
			if rows, err := n.read(q); len(decodeWrites(rows...)) != 10 {
				t.Errorf("seed %d: afterwards #%d reads %v (%v)", seed, i, rows, err)
			}
			f.run(beat)
		}
	}
}

func TestALateWriteCountsThoughAReplicaCannotReadItsRows(t *testing.T) {
	for ailing := range 5 {
		f := newFleet(t, 1, 5)
		f.epochs(12)
		f.nodes[0].crash() // so that the late row has a key of its own
		f.nodes[0].start()
		f.run(5 * time.Minute)
		f.nodes[ailing].failReads()
		f.nodes[0].writeLate(1)
		f.epochs(18)
		f.run(healsWithin)
		f.nodes[0].expect(nil)
	}
}

func TestAStopOwnsUpToRowsThatItCannotReadAndPassesOnTheOthers(t *testing.T) {
	f := newFleet(t, 1, 2)
	n, peer := f.nodes[0], f.nodes[1]
	peer.side = 1
	f.epochs(6)
	f.run(time.Minute)
	unread, mend := n.minute.Key, n.failReads()
	f.epochs(2)
	peer.side = 0
	n.service.Pass()
	n.findTargets()
	f.run(3 * time.Second)
	if _, err := peer.store.Get(n.minute.Key); err != nil {
		t.Error("a row that can be read has not left")
	}
	if !slices.Contains(n.service.Stranded(), unread) || n.service.Progress() > LastCopies {
		t.Error("the only copy of a row passes for handed over")
	}
	mend()
	f.run(3 * beat)
	if _, err := peer.store.Get(unread); err != nil || len(n.service.Stranded()) > 0 {
		t.Errorf("with the disk mended, %v are stranded (%v)", n.service.Stranded(), err)
	}
}

// unlisted is a store that cannot tell which rows it has, until isListed is set.
type unlisted struct {
	Store
	isListed bool
}

func (u *unlisted) IsListed() bool { return u.isListed }

func (u *unlisted) All() iter.Seq2[Key, uint64] {
	if !u.isListed {
		return new(Memory).All()
	}
	return u.Store.All()
}

func TestRowsThatCannotBeListedAreNotTakenForAbsent(t *testing.T) {
	f, q := newFleet(t, 1, 1), Query{Shard: TopShard(0), To: never}
	n := f.nodes[0]
	n.putLongMinute(10)
	f.run(time.Minute)
	disk, host := &unlisted{Store: n.store}, n.service.Host
	host.Store = disk
	n.service = New(host)
	if rows, err := n.read(q); !errors.Is(err, ErrUnreached) {
		t.Errorf("it reads %v (%v)", rows, err)
	}
	disk.isListed = true
	f.run(2 * beat)
	if rows, err := n.read(q); len(decodeWrites(rows...)) != 10 {
		t.Errorf("afterwards it reads %v (%v)", rows, err)
	}
}
