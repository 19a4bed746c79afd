package settle

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// garble makes some of the rows that a node has stored malformed.
func (n *testNode) garble(picks func(Key) bool) {
	for key := range n.store.All() {
		if row, _ := n.store.Get(key); picks(key) {
			n.store.Put(Row{Key: key, Weight: row.Weight, Body: append(slices.Clone(row.Body), 0)})
		}
	}
}

func (f *fleet) flawed() (keys []Key) {
	for _, n := range f.up() {
		keys = append(keys, n.service.Flawed()...)
	}
	return keys
}

func TestAMalformedCopyIsNeverReadAsEmptyAndIsReplaced(t *testing.T) {
	for spoiled := range 5 {
		f := newFleet(t, 1, 5)
		f.epochs(12)
		f.run(healsWithin)
		f.nodes[spoiled].garble(func(Key) bool { return true })
		f.nodes[spoiled].expect(nil)
		f.skip(time.Hour) // Hours are made of the minutes.
		f.run(longestCheckGap + healsWithin)
		if f.nodes[spoiled].expect(nil); slices.Contains(f.nodes[0].window(0, never), owed) || f.flawed() != nil {
			t.Errorf("with the copies of #%d spoiled, something is still owed, and %v are flawed", spoiled, f.flawed())
		}
	}
}

func TestAReadFailsWhileEveryCopyIsMalformedAndSumsAreMadeAgain(t *testing.T) {
	f := newFleet(t, 1, 5)
	f.epochs(6)
	f.run(healsWithin)
	for _, n := range f.nodes {
		n.garble(func(k Key) bool { return k.Level == Fleet })
	}
	if rows, err := f.nodes[0].read(Query{Shard: TopShard(0), To: never}); !errors.Is(err, ErrUnreached) && len(decodeWrites(rows...)) != len(f.written)/metricShardsInUse {
		t.Fatalf("it reads %v (%v)", rows, err)
	}
	for range metricShardsInUse {
		for i := range metricShardsInUse {
			_, _ = f.nodes[0].read(Query{Shard: TopShard(i), To: never}) // Only a read finds these.
		}
		f.run(healsWithin)
	}
	f.nodes[0].expect(nil)
}

func TestARowThatCannotBeAddedIsKeptAndOwed(t *testing.T) {
	for name, body := range map[string][]byte{"malformed": {1}, "too long": make([]byte, MaxBody+4)} {
		for _, weight := range []uint64{2, OnTime + 2} {
			f := newFleet(t, 1, 4)
			f.epochs(6)
			f.run(healsWithin)
			n := f.nodes[0]
			row := Row{Key: OwnKey(n.ID, n.boot+1, testEpochs, testEpochs.At(testStart)), Weight: weight, Body: body}
			if weight < OnTime {
				row.Key = DatedKey(row.Source, row.Period, MinuteOf(testEpochs, testEpochs.At(f.now.Wall)))
			}
			n.log[row.Key] = row
			n.service.Put(row)
			for _, later := range []time.Duration{0, time.Hour, 8 * time.Hour} {
				f.skip(later)
				f.run(keepLateFor + healsWithin)
				if f.nodes[1].expect(nil); !slices.Contains(f.nodes[1].window(0, never), owed) || !slices.Contains(f.flawed(), row.Key) {
					t.Fatalf("%s, %v later: nothing is owed, or the row is not among %v", name, later, f.flawed())
				}
			}
			if _, isLogged := n.log[row.Key]; len(body) > MaxBody && !isLogged {
				t.Errorf("%s: the log has let go of the only copy", name)
			}
		}
	}
}

// choking is Figures whose sums of processes' rows are too long with a certain write.
type choking struct {
	writes
	on uint32
}

func (c choking) Add(rows []Row) ([]byte, error) {
	if slices.Contains(decodeWrites(rows...), c.on) {
		return make([]byte, MaxBody+4), nil
	}
	return c.writes.Add(rows)
}

func TestASumThatIsTooLongOwesItsLargestPartUntilANodeCanMakeIt(t *testing.T) {
	f := newFleet(t, 1, 4)
	f.epochs(6)
	f.run(healsWithin)
	for _, n := range f.nodes {
		n.service.Figures = choking{writes{f}, uint32(len(f.written))}
	}
	f.nodes[0].writeLate(2)
	if f.run(healsWithin); !slices.Contains(f.nodes[1].window(0, never), owed) || f.flawed() == nil {
		t.Fatal("the write has vanished with no sign")
	}
	for _, n := range f.nodes {
		n.crash()
		n.start()
	}
	f.run(healsWithin)
	if f.nodes[1].expect(nil); slices.Contains(f.nodes[1].window(0, never), owed) {
		t.Error("something is still owed")
	}
}
