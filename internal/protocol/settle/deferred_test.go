package settle

import (
	"slices"
	"testing"
)

// loaded returns rows with their bodies. One that the store no longer gives is empty, and its job's result is not used.
func loaded(rows []Row) []Row {
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i], _ = rows[i].Loaded()
	}
	return rows
}

// meddling is Figures that calls a function with the rows of each sum, before it adds them up.
type meddling struct {
	writes
	before func([]Row)
}

func (m meddling) Join(rows []Row) ([]byte, error) {
	m.before(rows)
	return m.Add(rows)
}

const writesInALargeRow = 1 << 18

// largeHour returns the sum that makes an hour of ten minutes of 1 MiB each.
func largeHour(store Store) *sum {
	hour := &sum{Row: Row{Key: Key{Period: Period{Start: 3600, Span: Hour}}}}
	for minute := range 10 {
		list := make([]uint32, writesInALargeRow)
		for i := range list {
			list[i] = uint32(minute*len(list) + i)
		}
		row := Row{Key: Key{Period: Period{Start: 3600 + 60*int64(minute), Span: Minute}}, Weight: 2, Body: encodeWrites(list)}
		store.Put(row)
		hour.inputs = append(hour.inputs, Row{Key: row.Key, Weight: row.Weight})
	}
	return hour
}

func TestASumHoldsFewOfItsLargeRowsAtOnce(t *testing.T) {
	store, held := new(Memory), 0
	hour := largeHour(store)
	hour.make(store, meddling{writes{&fleet{t: t}}, func(rows []Row) {
		for _, row := range rows {
			held += len(row.Body)
		}
	}})
	if held > keptBytes+4*writesInALargeRow {
		t.Errorf("it holds %d bytes", held)
	}
	if hour.err != nil || hour.missed.any() || hour.made[0].Weight != 20 || len(decodeWrites(hour.made...)) != 10*writesInALargeRow {
		t.Errorf("the hour has %d writes: %v", len(decodeWrites(hour.made...)), hour.err)
	}
}

func TestASumIsNotUsedIfADeferredRowGoesOrShrinks(t *testing.T) {
	for name, change := range map[string]func(Store, Key){
		"goes":    func(s Store, key Key) { s.Delete(key) },
		"shrinks": func(s Store, key Key) { s.Put(Row{Key: key, Weight: 1}) },
	} {
		store := new(Memory)
		hour := largeHour(store)
		hour.make(store, meddling{writes{&fleet{t: t}}, func(rows []Row) { change(store, rows[len(rows)-1].Key) }})
		if !hour.missed.any() || hour.missed.flawed != nil {
			t.Errorf("after a row %s, the misses are %+v", name, hour.missed)
		}
	}
}

func TestADeferredRowThatIsMalformedIsBlamedAsItIsStored(t *testing.T) {
	store := new(Memory)
	hour := largeHour(store)
	bad, _ := store.Get(hour.inputs[9].Key)
	bad.Body = append(bad.Body, 0)
	store.Put(bad)
	hour.make(store, writes{&fleet{t: t}})
	if !slices.Equal(hour.missed.flawed, []flaw{flawOf(bad, sought)}) || hour.made[0].Weight != 19 {
		t.Errorf("the flaws are %+v, and the sum weighs %d", hour.missed.flawed, hour.made[0].Weight)
	}
}
