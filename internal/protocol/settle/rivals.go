package settle

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

// Weights order two sums, but do not show that one contains the other. An undated minute that lacks a node stays owed, but nothing
// awaits a dated write. So a booking's sum replaces a copy only if it has all of that copy's members (members.go).
//
// Until then it is a rival. As a rule a sum of both soon comes from below. If the rows of some members are lost, none can come,
// so the node fetches the members that only one of the two has, and adds them to the other until that contains both.

const (
	// Members are fetched for a rival that has stood for mergeAfter.
	mergeAfter = 4 * beat
	// One fetch asks at most maxFetches shards.
	maxFetches = 64
	// Peers' copies are left out while rivals take maxRivalBytes, and are offered again later. Each counts as rivalBytes more than its body.
	maxRivalBytes, rivalBytes = 16 << 20, 256
	// A copy that has proved to add nothing is not asked for again within containedFor, which spans two checks.
	containedFor = 2*longestCheckGap + time.Minute
)

// mergeRetry is the wait after each fetch that has failed.
var mergeRetry = clock.Backoff{First: mergeAfter, Longest: longestCheckGap}

type rivals struct {
	list  []*rival
	bytes int
	// contained has until when copies are known to add nothing.
	contained          map[version]time.Duration
	comparing, merging bool
}

type version struct {
	Key
	weight uint64
}

type rival struct {
	Row
	// stored is called if it replaces the copy held.
	stored func(*shard, *entry)
	// against is the weight of the copy with which it was last compared. Of the members of the two, apart are in only one.
	against uint64
	apart   ident.Ranges
	// The next fetch is due at mergeAt, and the one after that a wait later.
	mergeAt, wait time.Duration
}

// isRival reports whether a row's members must be compared with those of the copy held.
func (s *Service) isRival(sh *shard, row Row) bool {
	if !row.hasMembers() {
		return false
	}
	held := sh.weight(row.Key)
	return held != 0 && held != row.Weight && !s.unreadable.has(row.Key)
}

func (v *rivals) has(row Row) bool {
	return v.contained[version{row.Key, row.Weight}] != 0 || slices.ContainsFunc(v.list, func(r *rival) bool { return r.Weight == row.Weight && r.Key == row.Key })
}

// hasAny reports whether a shard has rivals. They are in memory alone, so peers must keep their copies meanwhile.
func (v *rivals) hasAny(name Shard) bool {
	return slices.ContainsFunc(v.list, func(r *rival) bool { return r.Shard() == name })
}

// admit stores a row now if it replaces the copy held, or later if it is a rival that proves to. It then calls stored.
func (s *Service) admit(row Row, stored func(*shard, *entry)) {
	sh, v := s.shard(row.Shard()), &s.rivals
	if !s.isRival(sh, row) {
		if e := s.keep(sh, row); e != nil {
			stored(sh, e)
		}
	} else if !v.has(row) {
		v.list = append(v.list, &rival{Row: row, stored: stored, mergeAt: s.Now.Mono + mergeAfter, wait: mergeAfter})
		v.bytes += len(row.Body) + rivalBytes
		s.compareRivals()
	}
}

func (v *rivals) remove(r *rival) {
	if at := slices.Index(v.list, r); at >= 0 {
		v.list, v.bytes = slices.Delete(v.list, at, at+1), v.bytes-len(r.Body)-rivalBytes
	}
}

// comparison is what a rival and the copy held have that the other lacks. Both are empty if either lists no members.
type comparison struct {
	*rival
	held          uint64
	gains, losses ident.Ranges
}

// compareRivals judges those that are new, or whose copy held has changed.
func (s *Service) compareRivals() {
	v := &s.rivals
	if v.comparing {
		return
	}
	var job []comparison
	for _, r := range v.list {
		if held := s.held(r.Shard()).weight(r.Key); len(job) < maxRows && (held == 0 || held != r.against) && !s.unreadable.has(r.Key) {
			job = append(job, comparison{rival: r})
		}
	}
	if job == nil {
		return
	}
	var missed misses
	store := s.Store
	v.comparing = true
	s.Offload(func() {
		for i, row := range job {
			for _, held := range missed.get(store, row.Key) {
				has, had := row.members(), held.members()
				if job[i].held = held.Weight; has != nil && had != nil {
					job[i].gains, job[i].losses = has.Minus(had), had.Minus(has)
				}
			}
		}
	}, func() {
		s.missed(missed)
		for _, c := range job {
			s.judge(c)
		}
		v.comparing = false
		s.compareRivals()
	})
}

func (s *Service) judge(c comparison) {
	v, held := &s.rivals, s.held(c.Shard()).weight(c.Key)
	switch {
	case held != c.held: // It has changed meanwhile.
	case c.gains != nil && c.losses != nil:
		c.against, c.apart = held, c.gains.Union(c.losses)
	case c.gains == nil && (c.losses != nil || c.Weight <= held):
		v.remove(c.rival)
		v.noteContained(c.Row, s.Now.Mono)
	default:
		v.remove(c.rival)
		if s.hasRoomFor(c.Key) {
			sh, weight := s.shard(c.Shard()), max(c.Weight, held+1) // It is no heavier if the copy held has a later version of some member's row.
			c.stored(sh, s.keep(sh, Row{Key: c.Key, Weight: weight, Body: c.Body}))
		}
	}
}

func (v *rivals) noteContained(row Row, now time.Duration) {
	if v.contained == nil {
		v.contained = map[version]time.Duration{}
	}
	v.contained[version{row.Key, row.Weight}] = now + containedFor
}

// mergeRivals fetches members for the rival that has been due the longest, and goes on while there are more.
// Once that has failed, no window is final that has the rival's key.
func (s *Service) mergeRivals() {
	v := &s.rivals
	maps.DeleteFunc(v.contained, func(_ version, until time.Duration) bool { return until <= s.Now.Mono })
	var next *rival
	for _, r := range v.list {
		if r.wait > mergeAfter {
			s.sides.mark(r.Key, s.Now.Mono+followsIn)
		}
		if r.apart != nil && r.mergeAt <= s.Now.Mono && (next == nil || r.mergeAt < next.mergeAt) {
			next = r
		}
	}
	if next == nil || v.merging || s.stopping || !s.HasRoom() {
		return
	}
	v.merging = true
	s.fetchMembers(next.Key, next.apart, func(members []Row) {
		s.merge(next, members, func(hasGrown bool) {
			if v.merging = false; !hasGrown {
				next.wait = mergeRetry.Next(next.wait)
			}
			if next.mergeAt = s.Now.Mono + next.wait; !s.yields() {
				s.mergeRivals()
			}
		})
	})
}

// fetchMembers reads some of a sum's members from their replicas. It draws the shards, since some have lost their rows.
func (s *Service) fetchMembers(sum Key, members ident.Ranges, done func([]Row)) {
	var queries []Query
	for bounds := range slices.Chunk(members, 2) {
		if name := shardOfMember(bounds[0]); queries == nil || queries[len(queries)-1].Shard != name {
			queries = append(queries, Query{Shard: name, From: sum.Start, To: sum.End()})
		}
		if q := &queries[len(queries)-1]; len(q.Members) < 2*maxMemberRanges {
			q.Members = append(q.Members, bounds...)
		}
	}
	s.Rand.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	queries = queries[:min(len(queries), maxFetches)]
	var all []Row
	left := len(queries)
	for _, q := range queries {
		s.Read(q, func(rows []Row, _ error) {
			all = append(all, rows...)
			if left--; left == 0 {
				slices.SortFunc(all, func(a, b Row) int { return cmp.Or(a.Compare(b.Key), cmp.Compare(b.Weight, a.Weight)) })
				done(slices.CompactFunc(all, func(a, b Row) bool { return a.Source == b.Source }))
			}
		})
	}
}

// merge adds to a rival, and to the copy held, the members that each lacks. It calls done once.
func (s *Service) merge(r *rival, members []Row, done func(hasGrown bool)) {
	var grown [2]Row
	var missed misses
	var err error
	store, figures := s.Store, s.Figures
	s.Offload(func() {
		for i, sum := range append([]Row{r.Row}, missed.get(store, r.Key)...) {
			if grown[i], err = sum.with(members, figures); err != nil {
				return
			}
		}
	}, func() {
		if s.missed(missed); err != nil {
			s.expiry.failed++
		}
		if grown[0].Weight != 0 {
			s.rivals.remove(r)
		}
		for _, row := range grown {
			if row.Weight != 0 {
				s.admit(row, func(sh *shard, _ *entry) { s.offer(sh) })
			}
		}
		done(grown[0].Weight+grown[1].Weight != 0)
	})
}
