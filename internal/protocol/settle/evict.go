package settle

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"peerstat/internal/base/wire"
)

// A store that is over its ceiling evicts rows. Detail goes first: rows whose figures a coarser row has. After that,
// only a pool of rows that takes more than its share does, so that a flood of new minutes cannot push out the history.

const (
	// maxEvictions bounds the periods that one beat evicts.
	maxEvictions = 64
	// A peer is roomier if its ceiling is about four times as high. It is remembered for roomierLasts.
	roomierBits, roomierLasts = 2, time.Hour
	// Minutes are not mere detail for recentFor, since most windows begin or end among them.
	recentFor = time.Hour + freshFor
	// A store is nearly full once all but its detail takes nearlyFullPercent of the ceiling. That is measured every measureGap.
	nearlyFullPercent, measureGap = 80, time.Minute
	// A warning lasts for warnsFor after its cause, since a store is at its fullest only at the end of each hour.
	warnsFor = 24 * time.Hour
)

// class is a set of rows that are evicted oldest first. The numbers are sent.
type class uint8

// The tree's rows are those that are only added up. Readers need the others.
const (
	liveEpochs class = iota
	treeMinutes
	readMinutes
	finalAnswers
	treeHours
	readHours
	readDays
	// monthEnds are the readers' hours of a month's first and last day, in which the months of all time zones begin.
	monthEnds
	classes
)

// isRead reports whether readers use a row.
func (k Key) isRead() bool { return k.Level == Region || k.Level >= Fleet }

func (k Key) class() class {
	switch isRead := k.isRead(); {
	case k.Level == Live:
		return liveEpochs
	case k.Level == Answer:
		return finalAnswers
	case k.Span == Day:
		return readDays
	case k.Span == Hour && isRead && time.Unix(k.Start+Day.Seconds(), 0).UTC().Day() <= 2:
		return monthEnds
	case k.Span == Hour && isRead:
		return readHours
	case k.Span == Hour:
		return treeHours
	case isRead:
		return readMinutes
	}
	return treeMinutes
}

// pool is some classes, which keep a share of the ceiling whatever the others need. The shares add up to all of it.
type pool struct {
	classes []class
	eighths int64
}

var (
	minutePool  = &pool{[]class{liveEpochs, treeMinutes, readMinutes, finalAnswers}, 4}
	treePool    = &pool{[]class{treeHours}, 1}
	historyPool = &pool{[]class{readHours, readDays, monthEnds}, 3}
)

// eviction is the rows of some classes that end by a time, in seconds since 1970.
type eviction struct {
	classes []class
	until   int64
	// pool must be over its share. It is nil for detail.
	pool *pool
	// loses is set if some total may then be short.
	loses bool
}

// closedDays returns the end of the days that can no longer grow.
func (s *Service) closedDays() int64 {
	return Period{Start: int64((s.agedTo() - LateFor) / time.Second)}.In(Day).Start
}

// evictions returns them in the order in which they are tried. The tree's rows stay until they have had the time to reach the readers'.
func (s *Service) evictions() []eviction {
	ago := func(age time.Duration) Period { return Period{Start: int64((s.Now.Wall - age) / time.Second)} }
	minutes, now, settled := []class{liveEpochs, treeMinutes, readMinutes}, ago(0).Start, ago(freshFor)
	closedDays := s.closedDays()
	return []eviction{
		{classes: minutes, until: ago(recentFor).Start},
		{classes: []class{readHours}, until: closedDays},
		{classes: minutes, until: settled.In(Hour).Start, pool: minutePool},
		{classes: []class{liveEpochs}, until: settled.Start, pool: minutePool},
		{classes: []class{treeMinutes}, until: settled.Start, pool: minutePool, loses: true},
		{classes: []class{liveEpochs, readMinutes, finalAnswers}, until: now, pool: minutePool, loses: true},
		{classes: treePool.classes, until: settled.Start, pool: treePool, loses: true},
		{classes: []class{monthEnds}, until: closedDays, pool: historyPool, loses: true},
		{classes: []class{treeHours, readHours, readDays, monthEnds}, until: settled.Start, pool: historyPool, loses: true},
	}
}

// floors has, for each class, the time in seconds since 1970 up to which a node has evicted its rows.
type floors [classes]int64

func (f *floors) raise(to floors) {
	for c := range f {
		f[c] = max(f[c], to[c])
	}
}

// append leaves out the zeros at the end.
func (f floors) append(b []byte) []byte {
	n := len(f)
	for n > 0 && f[n-1] == 0 {
		n--
	}
	b = wire.AppendInt(b, n)
	for _, floor := range f[:n] {
		b = binary.AppendUvarint(b, uint64(floor))
	}
	return b
}

func readFloors(r *wire.Reader) (f floors) {
	for c := range r.Int(len(f)) {
		f[c] = int64(r.Uvarint())
	}
	return f
}

// Room says whether a node's ceiling lets it keep the history for as long as it should.
type Room uint8

const (
	// Roomy means that it does, though perhaps with less detail.
	Roomy Room = iota
	// NearlyFull means that it may soon have to evict more than detail.
	NearlyFull
	// Overfull means that it lately has.
	Overfull
)

// room is what a node knows of its store's ceiling.
type room struct {
	floors floors
	// evicted counts rows.
	evicted uint64
	// The node has had rows of the history's metric shard 0 from keptFrom to keptTo, with no break of over freshFor.
	keptFrom, keptTo time.Duration
	// roomierUntil is until when some peer is known to have far more room.
	roomierUntil time.Duration
	// The store is next measured at measureAt. It counts as NearlyFull or Overfull until the other times.
	measureAt, nearlyFullUntil, overfullUntil time.Duration
}

// Room returns the node's.
func (s *Service) Room() Room {
	switch {
	case s.Now.Mono < s.room.overfullUntil:
		return Overfull
	case s.Now.Mono < s.room.nearlyFullUntil:
		return NearlyFull
	}
	return Roomy
}

// EvictedTo is the Step of a Query that asks up to when a replica of the history has evicted its minutes. That time is the Start of the one row of the result.
const EvictedTo = -3

// evictedTo answers such a query. A new replica gives zero: it may be a stand-in in a cut that no answer has shown yet, and never have had those minutes.
func (s *Service) evictedTo() []Row {
	row := Row{Key: Key{Source: Source(TopShard(0)), Period: Period{Span: Epoch}}, Weight: 1}
	if s.Now.Mono-s.room.keptTo <= freshFor && s.room.keptTo-s.room.keptFrom > freshFor {
		row.Start = s.room.floors[liveEpochs]
	}
	return []Row{row}
}

func (s *Service) noteKeeping() {
	if len(s.held(TopShard(0)).rows) == 0 {
		return
	}
	if s.Now.Mono-s.room.keptTo > freshFor {
		s.room.keptFrom = s.Now.Mono
	}
	s.room.keptTo = s.Now.Mono
}

// hasRoomFor reports whether the node would keep a row of another's. One from the future is offered again in its time.
func (s *Service) hasRoomFor(k Key) bool {
	return !s.expired(k) && !s.isBelow(s.room.floors, k) && !k.isAheadOf(s.Now.Wall)
}

func (s *Service) isBelow(f floors, k Key) bool { return s.evictedWith(k) <= f[k.class()] }

// evictedWith returns the floor at which a row is evicted. A day is made from its hours alone, so while they can grow it goes
// with the first. Otherwise it would hide late writes to the rest, until those outweighed it and took its place.
// The tree's dated rows go by their booking, so that new ones reach whatever is left of their date.
func (s *Service) evictedWith(k Key) int64 {
	switch class := k.class(); {
	case class == readDays && !s.expired(Key{Period: Period{Start: k.Start, Span: Hour}}):
		return k.Start + Hour.Seconds()
	case class == treeMinutes || class == treeHours:
		return max(k.End(), k.Booked.period().End())
	}
	return k.End()
}

// cramped reports whether the node should leave the keeping to roomier ones. Late rows could not pass through it,
// since it has given up those that they would be added to. Where all have the same ceiling, none is cramped.
func (s *Service) cramped() bool {
	return s.Now.Mono < s.room.roomierUntil && slices.Max(s.room.floors[:]) > int64((s.Now.Wall-LateFor)/time.Second)
}

func (s *Service) capacityBits() byte { return byte(bits.Len64(uint64(s.Store.Capacity()))) }

func (s *Service) entries(yield func(*shard, *entry) bool) {
	for _, sh := range s.shards {
		for i := range sh.rows {
			if !yield(sh, &sh.rows[i]) {
				return
			}
		}
	}
}

func (s *Service) takes(ev eviction, e *entry) bool {
	return slices.Contains(ev.classes, e.class()) && max(e.End(), s.evictedWith(e.Key)) <= ev.until
}

// usage is the bytes that the rows of each class take, but for detail.
type usage [classes]int64

func (u *usage) of(some ...class) (bytes int64) {
	for _, c := range some {
		bytes += u[c]
	}
	return bytes
}

func (s *Service) measure(evictions []eviction) *usage {
	var used usage
	var all int64
	for _, e := range s.entries {
		if !slices.ContainsFunc(evictions, func(ev eviction) bool { return ev.pool == nil && s.takes(ev, e) }) {
			size := s.Store.Cost(e.Key)
			used[e.class()], all = used[e.class()]+size, all+size
		}
	}
	if s.room.measureAt = s.Now.Mono + measureGap; all > s.nearlyFull() {
		s.room.nearlyFullUntil = s.Now.Mono + warnsFor
	}
	return &used
}

func (s *Service) nearlyFull() int64 {
	return int64(float64(s.Store.Capacity()) * nearlyFullPercent / 100)
}

// makeRoom evicts rows while the store is over its ceiling. It stays over it while the only rows to blame are the node's own, and no peer has them.
func (s *Service) makeRoom() {
	if s.Store.Capacity()+s.Store.Excess() <= s.nearlyFull() {
		return
	}
	var used *usage
	evictions, left, isPacking := s.evictions(), maxEvictions, sync.OnceValue(s.packMinutes)
	if s.Now.Mono >= s.room.measureAt {
		s.measure(evictions)
	}
	for _, ev := range evictions {
		for s.Store.Excess() > 0 {
			if ev.pool != nil {
				if used == nil {
					used = s.measure(evictions)
				}
				if used.of(ev.pool.classes...) <= s.Store.Capacity()/8*ev.pool.eighths {
					break
				}
			}
			if ev.pool == minutePool && isPacking() {
				return
			}
			oldest := s.oldestSpare(ev)
			if oldest == never {
				break
			}
			if left--; left < 0 || !s.evict(ev, oldest, used) {
				return
			}
		}
	}
}

// packMinutes reports whether the store is making room by packing them.
func (s *Service) packMinutes() bool {
	keys := slices.SortedFunc(maps.Keys(s.subtotals.held), Key.Compare)
	for _, e := range s.entries {
		if e.Span <= Minute {
			keys = append(keys, e.Key)
		}
	}
	return s.Store.Pack(keys)
}

// isSpare reports whether an eviction may take a row. The node's own must be on a peer first, unless it has none.
func (s *Service) isSpare(ev eviction, e *entry) bool {
	return s.takes(ev, e) && (e.taken || !s.isOwn(e) || s.Fleet() <= 1)
}

func (s *Service) oldestSpare(ev eviction) int64 {
	oldest := int64(never)
	for _, e := range s.entries {
		if s.isSpare(ev, e) {
			oldest = min(oldest, s.evictedWith(e.Key))
		}
	}
	return oldest
}

// isPassingOn reports whether a row that a stopped peer has left here is still on its way to a replica.
func (sh *shard) isPassingOn(e *entry) bool {
	return e.entrusted && !e.taken && slices.ContainsFunc(sh.ties, func(t *tie) bool { return !t.checked || (e.unsent|e.unsure)&t.bit != 0 })
}

// evict raises some floors, drops the rows that go with that, and takes them out of a usage if one is given.
// It reports false, and drops none, if any has yet to be added up or passed on.
func (s *Service) evict(ev eviction, floor int64, used *usage) bool {
	for _, c := range ev.classes {
		s.room.floors[c] = max(s.room.floors[c], floor)
	}
	goes := func(e *entry) bool { return s.isSpare(ev, e) && s.evictedWith(e.Key) == floor }
	if ev.loses {
		s.markEvicted(goes)
	}
	for _, sh := range s.shards {
		if !slices.ContainsFunc(sh.rows, func(e entry) bool { return goes(&e) }) {
			continue
		}
		// A backfill can keep an hour due for good. What a region's or the fleet's hour lacks also comes from below.
		isNeeded := s.neededRows(sh, slices.DeleteFunc(s.sums(sh), func(m *sum) bool { return m.Level > Process && sh.find(m.Key) != nil }))
		if slices.ContainsFunc(sh.rows, func(e entry) bool { return goes(&e) && (isNeeded(e.Key) || sh.isPassingOn(&e)) }) {
			return false
		}
	}
	for _, sh := range s.shards {
		s.drop(sh, func(e *entry) bool {
			if !goes(e) {
				return false
			}
			if s.room.evicted++; used != nil {
				used[e.class()] -= s.Store.Cost(e.Key)
			}
			return true
		})
	}
	return true
}
