package settle

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"
)

// How long rows are kept. Minutes go by whole hours, and hours by whole days.
const (
	// MinutesFor is how long minutes and live answers are kept.
	MinutesFor = 6 * time.Hour
	// LateFor is how long the hours of single processes are, and so how late a row may come and still count.
	LateFor = 7 * 24 * time.Hour
	// OpenFor is the age from which no row can be added to, since hours go by whole days.
	OpenFor = LateFor + 24*time.Hour
	// HistoryFor is how long the hours and days of regions and of the fleet are.
	HistoryFor = 35 * 24 * time.Hour
)

const (
	// keepLateFor is how long a node keeps its own expired minutes after a start or a Put, in case more of their hour follow.
	keepLateFor = 10 * time.Minute
	// A peer is roomier if its ceiling is about four times as high. It is remembered for roomierLasts.
	roomierBits, roomierLasts = 2, time.Hour
	// Rows age at most fastestAgeing times as fast as time passes. A whole fleet whose clocks are wrong
	// by a year then loses the oldest 17 hours in ten minutes, and not everything at once.
	fastestAgeing = 100
	// maxEvictions bounds the periods that one beat gives up for room.
	maxEvictions = 64
)

type expiry struct {
	// newest is the wall time that rows' ages are counted to, as of the monotonic time agedAt.
	newest, agedAt time.Duration
	// floor is the time, in seconds since 1970, up to which rows have been given up for room.
	floor int64
	// roomierUntil is until when some peer is known to have far more room.
	roomierUntil time.Duration
	// lateUntil is when the node's own expired minutes may go.
	lateUntil time.Duration
	failed    uint64
}

// age moves on towards the time of the latest answer, if there is one.
func (x *expiry) age(answered, now time.Duration) {
	if limit := x.newest + fastestAgeing*min(now-x.agedAt, time.Hour); x.newest > 0 {
		if answered > limit+time.Hour { // If the clock comes back, the node's hour must be made of its minutes from before and after.
			x.lateUntil = now + MinutesFor
		}
		answered = min(cmp.Or(answered, x.newest), limit)
	}
	x.newest, x.agedAt = answered, now
}

// agedTo returns the time that stored rows' ages were counted to, or zero if the first answer may set it. That is their newest hour.
// But a long gap between the hours in which nodes ran may be a jump of the clocks, so rows age past it as they would have with no restart.
func agedTo(heaviest map[Period]uint64, wall time.Duration) (newest time.Duration) {
	var hours []time.Duration
	for p, weight := range heaviest {
		hour := time.Duration(p.In(Hour).Start) * time.Second
		if p.Span <= Hour && weight >= OnTime {
			hours = append(hours, hour)
		}
		if p.Span == Hour {
			newest = max(newest, hour)
		}
	}
	slices.Sort(hours)
	hours = slices.Compact(hours)
	for i, hour := range hours {
		next, later := wall, hours[i+1:]
		if len(later) > 0 {
			next = later[0]
		}
		// Of the first and the last of those hours, the node may have seen only a moment.
		aged := fastestAgeing * time.Duration(max(0, len(later)-2)) * time.Hour
		if next-hour > OpenFor && aged <= HistoryFor {
			return min(hour+aged, max(hour, newest))
		}
	}
	return newest
}

// expired allows for a clock that has come back since the latest answer.
func (s *Service) expired(k Key) bool { return k.expiredAt(min(s.expiry.newest, s.Now.Wall)) }

// revive is for when the fleet's clocks have come back. Rows that had expired by them are offered and added up again.
func (s *Service) revive() {
	for _, sh := range s.shelves {
		sh.summed, sh.summedTo = nil, 0
		for _, t := range sh.ties {
			sh.reset(t, s.compared(sh.name))
		}
	}
}

func (k Key) expiredAt(wall time.Duration) bool {
	whole, kept := k.In(Day), LateFor
	switch {
	case k.Span <= Minute:
		whole, kept = k.In(Hour), MinutesFor
	case k.Level == Region || k.Level >= Fleet:
		kept = HistoryFor
	}
	return whole.End() <= int64((wall-kept)/time.Second)
}

func (k Key) isAheadOf(wall time.Duration) bool { return k.Start > int64((wall+time.Hour)/time.Second) }

// hasRoomFor reports whether the node would keep a row of another's. One from the future is offered again in its time.
func (s *Service) hasRoomFor(k Key) bool {
	return !s.expired(k) && s.evictedWith(k) > s.expiry.floor && !k.isAheadOf(s.Now.Wall)
}

// evictedWith returns the floor at which a row is given up for room. A day is made from its hours alone, so while they can grow it goes
// with the first. Otherwise it would hide late writes to the rest, until those outweighed it and took its place.
func (s *Service) evictedWith(k Key) int64 {
	if k.Span == Day && !s.expired(Key{Period: k.Period}) {
		return k.Start + Hour.Seconds()
	}
	return k.End()
}

// cramped reports whether the node should leave the keeping to roomier ones. Late rows could not pass through it,
// since it has given up those that they would be added to. Where all have the same ceiling, none is cramped.
func (s *Service) cramped() bool {
	return s.Now.Mono < s.expiry.roomierUntil && s.expiry.floor > int64((s.Now.Wall-LateFor)/time.Second)
}

func (s *Service) capacityBits() byte { return byte(bits.Len64(uint64(s.Store.Capacity()))) }

// expire drops the rows that are too old, once their hours and days are saved. While the store is over
// its ceiling it drops the oldest too, but for the node's own that no peer has taken.
func (s *Service) expire() {
	was := s.expiry.newest
	if s.expiry.age(s.Newest(), s.Now.Mono); s.expiry.newest < was.Truncate(time.Hour) {
		s.revive()
	}
	for _, sh := range s.shelves {
		old := func(e *entry) bool { return s.expired(e.Key) && (!s.isOwn(e) || s.Now.Mono >= s.expiry.lateUntil) }
		anyExpired := false
		for run := range sh.runs {
			anyExpired = anyExpired || s.expired(run[0].Key)
		}
		if !anyExpired {
			continue
		}
		needed := map[Key]bool{}
		for _, m := range s.sums(sh) {
			for _, key := range m.parts {
				needed[key] = true
			}
		}
		gone := map[Key]bool{}
		for i := range sh.rows {
			if e := &sh.rows[i]; old(e) && !needed[e.Key] && !s.backsUnsavedSum(sh, e.Key) {
				if gone[e.Key] = true; e.given && !e.taken && (e.Span != Minute || !sh.reopenHour(e.Key)) {
					s.take(sh, e) // It can never count.
				}
			}
		}
		s.drop(sh, func(e *entry) bool { return gone[e.Key] })
		maps.DeleteFunc(sh.summed, func(k Key, _ uint64) bool { return s.expired(k) })
	}
	s.shed()
	for i := 0; i < maxEvictions && s.Store.Excess() > 0; i++ {
		s.evict()
	}
	s.shelves = slices.DeleteFunc(slices.Clone(s.shelves), func(sh *shelf) bool {
		for _, t := range sh.ties {
			t.cut = len(sh.rows) == 0
		}
		return len(sh.rows) == 0
	})
}

// backsUnsavedSum reports whether a row is on disk, and the hour or day that is to replace it is not.
func (s *Service) backsUnsavedSum(sh *shelf, key Key) bool {
	whole, ok := key.rolledInto()
	return ok && sh.find(whole) != nil && !s.Store.Saved(whole) && s.Store.Saved(key)
}

// isPassingOn reports whether a row that a stopped peer has left here is still on its way to a keeper.
func (sh *shelf) isPassingOn(e *entry) bool {
	return e.entrusted && !e.taken && slices.ContainsFunc(sh.ties, func(t *tie) bool { return !t.checked || (e.unsent|e.unsure)&t.bit != 0 })
}

// evict gives up the period that ended first, once keepers have been offered what peers left of it. A node by itself has no peer to wait for.
func (s *Service) evict() {
	now := int64(s.Now.Wall / time.Second)
	spare := func(e *entry) bool { return e.End() <= now && (e.taken || !s.isOwn(e) || s.Fleet() <= 1) }
	oldest := int64(never)
	for _, sh := range s.shelves {
		for i := range sh.rows {
			if e := &sh.rows[i]; s.evictedWith(e.Key) < oldest && spare(e) {
				oldest = s.evictedWith(e.Key)
			}
		}
	}
	if oldest == never || slices.ContainsFunc(s.shelves, func(sh *shelf) bool {
		return slices.ContainsFunc(sh.rows, func(e entry) bool { return s.evictedWith(e.Key) == oldest && sh.isPassingOn(&e) })
	}) {
		return
	}
	s.expiry.floor = max(s.expiry.floor, oldest)
	for _, sh := range s.shelves {
		s.drop(sh, func(e *entry) bool { return s.evictedWith(e.Key) == oldest && spare(e) })
	}
}
