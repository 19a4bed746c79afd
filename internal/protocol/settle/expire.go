package settle

import (
	"cmp"
	"maps"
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
	// Rows age at most fastestAgeing times as fast as time passes. A whole fleet whose clocks are wrong
	// by a year then loses the oldest 17 hours in ten minutes, and not everything at once.
	fastestAgeing = 100
	// maxLag is over a hundred years, in hours.
	maxLag = 1 << 20
)

type expiry struct {
	// newest is the wall time that rows' ages are counted to, as of the monotonic time agedAt.
	newest, agedAt time.Duration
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
func (s *Service) expired(k Key) bool { return k.expiredAt(s.agedTo()) }

func (s *Service) agedTo() time.Duration { return min(s.expiry.newest, s.Now.Wall) }

// lag returns by how many whole hours the node ages its rows behind its clock.
func (s *Service) lag() int {
	if s.expiry.newest == 0 {
		return 0
	}
	return min(int((s.Now.Wall-s.agedTo())/time.Hour), maxLag)
}

// followLag is told the lag of a peer that gives this node a shard to keep. A new disk cannot see that all clocks have jumped ahead,
// and would refuse the history as too old. So it ages its rows as the peer does, unless it knows that nodes ran in the time between.
func (s *Service) followLag(hours int) {
	lag := time.Duration(hours) * time.Hour
	theirs := s.Now.Wall - lag
	if hours <= s.lag()+1 || theirs <= 0 {
		return
	}
	for _, e := range s.entries {
		if start := time.Duration(e.Start) * time.Second; e.Span == Hour && e.plainWeight(e.weight) >= OnTime && theirs < start && start < theirs+lag/2 {
			return
		}
	}
	s.expiry.newest, s.expiry.agedAt = theirs, s.Now.Mono
	s.revive()
}

// revive is for when the fleet's clocks have come back. Rows that had expired by them are offered and added up again.
func (s *Service) revive() {
	for _, sh := range s.shards {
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
	case k.isInterim():
		whole, kept = k.Booked.hour().period(), interimFor
	case k.class() != treeHours:
		kept = HistoryFor
	}
	return whole.End() <= int64((wall-kept)/time.Second)
}

func (k Key) isAheadOf(wall time.Duration) bool { return k.Start > int64((wall+time.Hour)/time.Second) }

// expire drops the rows that are too old, once their hours and days are saved.
func (s *Service) expire() {
	was := s.expiry.newest
	if s.expiry.age(s.Newest(), s.Now.Mono); s.expiry.newest < was.Truncate(time.Hour) {
		s.revive()
	}
	for _, sh := range s.shards {
		sh.forgetFlaws()
		old := func(e *entry) bool { // A flawed minute is not in its hour, so it is kept as long as that.
			return s.expired(e.Key) && (!s.isOwn(e) || s.Now.Mono >= s.expiry.lateUntil) && (!sh.isFlawed(e.Key) || s.expired(e.hour()))
		}
		anyExpired := false
		for run := range sh.runs {
			anyExpired = anyExpired || s.expired(run[0].Key) || slices.ContainsFunc(run, func(e entry) bool { return e.isInterim() && s.expired(e.Key) })
		}
		if !anyExpired {
			continue
		}
		gone, isNeeded := map[Key]bool{}, s.neededRows(sh, s.sums(sh))
		for i := range sh.rows {
			if e := &sh.rows[i]; old(e) && !isNeeded(e.Key) {
				if gone[e.Key] = true; e.given && !e.taken && (e.Span != Minute || !sh.reopenHour(e.Key)) {
					s.take(sh, e, floors{}) // It can never count.
				}
			}
		}
		s.drop(sh, func(e *entry) bool { return gone[e.Key] })
		maps.DeleteFunc(sh.summed, func(k Key, _ uint64) bool { return s.expired(k) })
	}
	s.shed()
	s.noteKeeping()
	s.makeRoom()
	s.markWholes()
	s.shards = slices.DeleteFunc(slices.Clone(s.shards), func(sh *shard) bool {
		for _, t := range sh.ties {
			t.cut = len(sh.rows) == 0
		}
		return len(sh.rows) == 0
	})
}

// neededRows returns a test for the rows of a shard that are parts of some due sums, or are on disk while the hour or day that has them is not.
func (s *Service) neededRows(sh *shard, due []*sum) func(Key) bool {
	unsummed := map[Key]bool{}
	for _, m := range due {
		for _, key := range m.parts {
			unsummed[key] = true
		}
	}
	return func(key Key) bool {
		whole, ok := key.rolledInto()
		return unsummed[key] || ok && sh.find(whole) != nil && !s.Store.Saved(whole) && s.Store.Saved(key)
	}
}
