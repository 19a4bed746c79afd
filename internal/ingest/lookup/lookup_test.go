package lookup

import (
	"fmt"
	"testing"
)

func TestAFloodLeavesTheBusyEntriesAndStaysInBounds(t *testing.T) {
	const room, size = 1 << 20, 100
	table, key := New[int](room), func(i int) []byte { return fmt.Append(nil, "series ", i) }
	for i := range 100_000 {
		table.Put(key(i), i, size)
		table.Put(key(i), i, size)
		if v, ok := table.Get(key(i % 100)); !ok || v != i%100 {
			t.Fatalf("after %d entries, busy entry %d is %d, %t", i, i%100, v, ok)
		}
		if held := table.Len(); held*(entryBytes+size) > room {
			t.Fatalf("it holds %d entries", held)
		}
	}
	if _, ok := table.Get(key(100)); ok {
		t.Error("an entry that was never asked for has outlasted the flood")
	}
}

func TestOnlyKeysThatComeAgainTakeRoom(t *testing.T) {
	table, key := New[int](1<<30), func(i int) []byte { return fmt.Append(nil, "series ", i) }
	for i := range 200_000 {
		table.Put(key(-i-1), i, 200)
	}
	if table.Len() > 4000 {
		t.Errorf("it holds %d keys that came once", table.Len())
	}
	const series = 20_000
	for i := range 4 * series { // The filter may start again once.
		if _, ok := table.Get(key(i % series)); ok {
			continue
		}
		if table.Put(key(i%series), i, 200); i >= 3*series {
			t.Fatalf("series %d has come three times, and is not held", i%series)
		}
	}
}

func TestTheLastValueOfAKeyWins(t *testing.T) {
	table, raw := New[int](1000), []byte("a")
	for i := range 50 {
		table.Put(raw, i, 0)
		table.Put(fmt.Append(nil, i), 0, 10*i)
		if v, ok := table.Get(raw); ok && v != i {
			t.Fatalf("got %d after %d was put", v, i)
		}
	}
	table.Put(raw, 1, 0)
	raw[0] = 'b'
	if _, ok := table.Get([]byte("a")); !ok {
		t.Error("the table did not copy its key")
	}
	table.Clear()
	if _, ok := table.Get([]byte("a")); ok {
		t.Error("Clear left an entry")
	}
}
