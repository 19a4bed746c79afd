package recorder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"runtime"
	"slices"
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
	// slots find a cell by its key's hash, with linear probing. They are a power of two, and at most half are used.
	slots        []slot
	cells        []cell
	keys         []byte
	observations []observation
	overflowed   map[*metric]bool
}

// slot has a cell's number plus one, or is free.
type slot struct {
	hash uint32
	cell int32
}

// cell is a series. Its key is keys[start:end]. A set has a cell for each member, which begins the key.
type cell struct {
	metric     *metric
	start, end int32
	// count is a counter's sum, or the number of observations.
	count uint64
}

type observation struct {
	cell  int32
	value float64
}

func newTable() table { return table{slots: make([]slot, 8), overflowed: map[*metric]bool{}} }

func (t *table) size() int { return len(t.keys) + 48*len(t.cells) + 16*len(t.observations) }

// find returns the number of a series' cell, which it adds if need be. It fails if the table is full.
func (t *table) find(of *prefix, values []string, member ...string) (number int32, ok bool) {
	if t.size() > fullBytes {
		t.overflowed[of.metric] = true
		return 0, false
	}
	key, hash := of.key, of.hash
	if len(values)+len(member) > 0 {
		start := len(t.keys)
		key = appendKey(append(appendKey(t.keys, member), key...), values)
		t.keys, key = key[:start], key[start:]
		hash = of.hashOf(key)
	}
	for at := hash; ; at++ {
		s := &t.slots[at&uint32(len(t.slots)-1)]
		if s.cell == 0 {
			*s = slot{hash, int32(len(t.cells) + 1)}
			return t.add(of.metric, key), true
		}
		if c := &t.cells[s.cell-1]; s.hash == hash && c.metric == of.metric && bytes.Equal(t.keys[c.start:c.end], key) {
			return s.cell - 1, true
		}
	}
}

// add appends the cell that has just been given a slot.
func (t *table) add(m *metric, key []byte) (number int32) {
	t.cells = append(t.cells, cell{metric: m, start: int32(len(t.keys)), end: int32(len(t.keys) + len(key))})
	t.keys = append(t.keys, key...)
	if old := t.slots; 2*len(t.cells) > len(old) {
		t.slots = make([]slot, 2*len(old))
		for _, s := range old {
			for at := s.hash; s.cell != 0; at++ {
				if free := &t.slots[at&uint32(len(t.slots)-1)]; free.cell == 0 {
					*free = s
					break
				}
			}
		}
	}
	return int32(len(t.cells) - 1)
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
		if c.metric.kind == distribution {
			targets[i].values = slices.Grow(targets[i].values, int(targets[i].count)-len(targets[i].values))
		}
	}
	for _, o := range t.observations {
		targets[o.cell].values = append(targets[o.cell].values, o.value)
	}
	for m := range t.overflowed {
		of(m).lost = errTooFast
	}
	clear(t.slots)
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
