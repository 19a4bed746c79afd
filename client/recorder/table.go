package recorder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A table of fillingBytes asks to be drained at once, and one of fullBytes loses further readings.
	fillingBytes = 16 << 20
	fullBytes    = 64 << 20
)

var errTooFast = errors.New("they came faster than they could be sent")

// stripes lets each CPU record into a table of its own, so that goroutines rarely wait for each other.
type stripes struct {
	all []stripe
	// local gives back the stripe that this CPU used last, or else the next in turn.
	local sync.Pool
	turn  atomic.Uint32
	// filling is signalled when a table should be drained early.
	filling chan struct{}
}

type stripe struct {
	mu           sync.Mutex
	table, spare table
}

func (s *stripes) init() {
	s.all, s.filling = make([]stripe, runtime.GOMAXPROCS(0)), make(chan struct{}, 1)
	for i := range s.all {
		s.all[i].table, s.all[i].spare = newTable(), newTable()
	}
	s.local.New = func() any { return s.next() }
}

func (s *stripes) next() *stripe { return &s.all[s.turn.Add(1)%uint32(len(s.all))] }

func (s *stripes) lock() *stripe {
	one, _ := s.local.Get().(*stripe)
	if !one.mu.TryLock() { // Two CPUs have come to share it, so this one moves on.
		one = s.next()
		one.mu.Lock()
	}
	return one
}

func (s *stripes) unlock(one *stripe) {
	filling := one.table.size() > fillingBytes
	one.mu.Unlock()
	s.local.Put(one)
	if filling {
		signal(s.filling)
	}
}

// drain empties the tables, and returns their readings. Only one goroutine may call it.
func (s *stripes) drain() map[*metric]*readings {
	for i := range s.all {
		one := &s.all[i]
		one.mu.Lock()
		one.table, one.spare = one.spare, one.table
		one.mu.Unlock()
	}
	all := map[*metric]*readings{}
	for i := range s.all {
		s.all[i].spare.moveTo(func(m *metric) *readings {
			if all[m] == nil {
				all[m] = &readings{}
			}
			return all[m]
		})
	}
	return all
}

// table holds readings in a few flat buffers, which are used again after each drain.
type table struct {
	seed maphash.Seed
	// index finds a cell by its key's hash. Cells whose hashes are equal take the numbers that follow.
	index        map[uint64]int32
	cells        []cell
	keys         []byte
	observations []observation
	overflowed   map[*metric]bool
}

// cell is a series. Its key is keys[start:end]. A set has a cell for each member, which begins the key.
type cell struct {
	metric     *metric
	start, end int32
	count      uint64
}

type observation struct {
	cell  int32
	value float64
}

func newTable() table {
	return table{seed: maphash.MakeSeed(), index: map[uint64]int32{}, overflowed: map[*metric]bool{}}
}

func (t *table) size() int { return len(t.keys) + 48*len(t.cells) + 16*len(t.observations) }

// find returns the number of a series' cell, which it adds if need be. It fails if the table is full.
func (t *table) find(m *metric, values []string, member ...string) (number int32, ok bool) {
	if t.size() > fullBytes {
		t.overflowed[m] = true
		return 0, false
	}
	start := len(t.keys)
	t.keys = appendKey(appendKey(t.keys, member), values)
	key := t.keys[start:]
	for hash := maphash.Bytes(t.seed, key) + m.salt; ; hash++ {
		i, found := t.index[hash]
		if !found {
			i = int32(len(t.cells))
			t.index[hash], t.cells = i, append(t.cells, cell{metric: m, start: int32(start), end: int32(len(t.keys))})
			return i, true
		}
		if c := &t.cells[i]; c.metric == m && bytes.Equal(t.keys[c.start:c.end], key) {
			t.keys = t.keys[:start]
			return i, true
		}
	}
}

func (t *table) moveTo(of func(*metric) *readings) {
	targets := make([]*series, len(t.cells))
	for i, c := range t.cells {
		key := t.keys[c.start:c.end]
		if c.metric.kind == set {
			length, n := binary.Uvarint(key)
			s := of(c.metric).of(key[n:][length:])
			s.members = append(s.members, string(key[n:][:length]))
			continue
		}
		targets[i] = of(c.metric).of(key)
		targets[i].count = plus(targets[i].count, c.count)
	}
	for _, o := range t.observations {
		targets[o.cell].values = append(targets[o.cell].values, o.value)
	}
	for m := range t.overflowed {
		of(m).lost = errTooFast
	}
	clear(t.index)
	clear(t.overflowed)
	t.cells, t.keys, t.observations = t.cells[:0], t.keys[:0], t.observations[:0]
}

// appendKey appends the key of a series: each value after its length.
func appendKey(key []byte, values []string) []byte {
	for _, v := range values {
		key = append(binary.AppendUvarint(key, uint64(len(v))), v...)
	}
	return key
}

// valuesOf is the inverse of appendKey.
func valuesOf(key string) (values []string) {
	for key != "" {
		length, n := binary.Uvarint([]byte(key))
		values, key = append(values, key[n:][:length]), key[n:][length:]
	}
	return values
}

// plus adds without wrapping round, so that a sum which is too large is noticed.
func plus(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// signal wakes the reader of a channel that has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
