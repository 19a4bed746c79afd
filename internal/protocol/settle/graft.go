package settle

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A sum outlives its parts if all the keepers of some process's row lose their disks. Sums of the rest are then lighter for good,
// and so cannot bring it a late row. But every sum names the late rows in it. So the node that makes the lighter sum
// fetches those that the heavier does not name, and grafts them onto that. The result is an ordinary sum: it weighs what its
// processes' rows do together, and gives way to one that is made from more, should the parts come back.

const (
	// A sum that is lighter for less than graftAfter is only waiting for its parts. After each failure the wait doubles, up to longestCheckGap.
	graftAfter = 2 * beat
	// maxScions is how many late rows are fetched at once.
	maxScions = 32
)

// Part names a process's row within sums, and says which shelf has it.
type Part struct {
	region  uint32
	cluster uint16
	source  uint32
}

// Part returns the name of a process's rows.
func (s Source) Part() Part {
	return Part{s.ID.Region, uint16(s.ID.Node >> (64 - clusterBits)), s.hash()}
}

// Compare orders names.
func (p Part) Compare(o Part) int {
	return cmp.Or(cmp.Compare(p.region, o.region), cmp.Compare(p.cluster, o.cluster), cmp.Compare(p.source, o.source))
}

// AppendParts appends names that are in order. The first of each shelf takes ten bytes, and any other four.
func AppendParts(b []byte, names []Part) []byte {
	var firsts, others []byte
	shelves := 0
	for ; len(names) > 0; shelves++ {
		p := names[0]
		n := sort.Search(len(names), func(i int) bool { return names[i].shelf() != p.shelf() })
		firsts = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(firsts, p.region), p.cluster), p.source)
		others = wire.AppendInt(others, n-1)
		for _, other := range names[1:n] {
			others = binary.BigEndian.AppendUint32(others, other.source)
		}
		names = names[n:]
	}
	return append(append(wire.AppendInt(b, shelves), firsts...), others...)
}

// ReadParts reads what AppendParts wrote, which ends the input.
func ReadParts(r *wire.Reader, limit int) (names []Part) {
	firsts := readList(r, limit, func() Part { return Part{r.Uint32(), r.Uint16() % (1 << clusterBits), r.Uint32()} })
	if r.Len() == 0 {
		return firsts
	}
	limit -= len(firsts)
	for _, p := range firsts {
		others := readList(r, limit, func() Part { return Part{p.region, p.cluster, r.Uint32()} })
		names, limit = append(append(names, p), others...), limit-len(others)
	}
	return names
}

func (p Part) shelf() Shelf {
	return Shelf{Level: Cluster, ID: ident.ID{Region: p.region, Node: uint64(p.cluster) << (64 - clusterBits)}}
}

// grafts are the sums that this node makes, and that outweigh the parts which it has, and those that have displaced another.
type grafts struct {
	of   map[Key]*graft
	busy bool
	// waitingBytes is the size of peers' sums that are being compared with the copies held.
	waitingBytes int
}

type graft struct {
	// parts and held are what those and the node's copy of the sum weighed when last seen.
	parts, held uint64
	// outweighed is set if a keeper may have a heavier copy yet.
	outweighed bool
	// dueAt is when it is next looked at, which is never if nothing has changed since.
	dueAt time.Duration
	// wait is how long that was put off after the last failure.
	wait time.Duration
	// displaced is a copy with late rows that the one held lacks (displace.go).
	displaced *Row
}

func (s *Service) graftOf(key Key) *graft {
	if s.grafts.of == nil {
		s.grafts.of = map[Key]*graft{}
	}
	if s.grafts.of[key] == nil {
		s.grafts.of[key] = &graft{dueAt: clock.Never}
	}
	return s.grafts.of[key]
}

// takesGrafts reports whether a row is a sum that names its late rows.
func (k Key) takesGrafts() bool { return Cluster <= k.Level && k.Level <= Fleet && k.Span < Day }

// slices yields the keys of the rows that a sum becomes. A block's is one for each slice.
func (k Key) slices(yield func(Key) bool) {
	for yield(k) && k.Level == Block && k.Slice < Slices-1 {
		k.Slice++
	}
}

// noteParts is told what the parts of a sum that this node makes weigh.
func (s *Service) noteParts(sum Key, parts uint64) {
	for key := range sum.slices {
		if held := s.held(key.Shelf()).weight(key); held > parts && key.takesGrafts() {
			if g := s.graftOf(key); g.parts != parts || g.held != held {
				g.parts, g.held, g.dueAt = parts, held, min(g.dueAt, s.Now.Mono+graftAfter)
			}
		}
	}
}

// markHeavier has a response say of which of a request's sums the shelf has heavier copies.
// A group's keeper that has yet to compare its rows with the others' must allow for theirs.
func (sh *shelf) markHeavier(q *request, a *response) {
	unsure := sh.name.Level == Group && q.flags&spareCopy == 0 && !sh.isAgreed()
	for i, row := range slices.Concat(q.offers, q.rows) {
		if row.takesGrafts() && (sh.weight(row.Key) > row.Weight || unsure && i >= len(q.offers)) {
			a.flags, a.heavier = a.flags|outweighs, append(a.heavier, make([]byte, i/8+1-len(a.heavier))...)
			a.heavier[i/8] |= 1 << (i % 8)
		}
	}
}

// noteHeavier takes what markHeavier has said.
func (s *Service) noteHeavier(sh *shelf, q *request, a *response) {
	for i, row := range slices.Concat(q.offers, q.rows) {
		if i/8 >= len(a.heavier) {
			return
		}
		if e := sh.find(row.Key); a.heavier[i/8]&(1<<(i%8)) != 0 && e != nil && e.takesGrafts() && s.makes(e) {
			g := s.graftOf(e.Key)
			g.outweighed, g.dueAt = true, min(g.dueAt, s.Now.Mono+graftAfter)
		}
	}
}

// graft sees to the sum that has been due the longest, and goes on while there are more.
func (s *Service) graft() {
	for key, g := range s.grafts.of {
		if g.displaced != nil {
			s.sides.mark(key, s.Now.Mono+followsIn)
		}
	}
	if s.grafts.busy || s.stopping || !s.HasRoom() {
		return
	}
	maps.DeleteFunc(s.grafts.of, func(key Key, g *graft) bool {
		isIdle := g.held == 0 && g.dueAt == clock.Never // A keeper says again that it has more, once the sum has changed.
		return g.displaced == nil && (isIdle || !s.held(key.below()).first) || s.held(key.Shelf()).find(key) == nil
	})
	var key Key
	var next *graft
	for k, g := range s.grafts.of {
		if g.dueAt <= s.Now.Mono && (next == nil || cmp.Or(cmp.Compare(g.dueAt, next.dueAt), key.Compare(k)) < 0) {
			key, next = k, g
		}
	}
	if next == nil {
		return
	}
	s.grafts.busy, next.dueAt = true, clock.Never
	step := s.compareNames
	if next.displaced != nil {
		step = s.restore
	}
	step(key, next, func(ok bool) {
		if s.grafts.busy = false; ok {
			next.wait = 0
		} else {
			next.wait = min(max(2*next.wait, graftAfter), longestCheckGap)
			next.dueAt = min(next.dueAt, s.Now.Mono+next.wait)
		}
		if !s.yields() {
			s.graft()
		}
	})
}

// compareNames finds the late rows that a sum's parts have, and the sum lacks. It calls done once, with false if it should be tried again.
func (s *Service) compareNames(key Key, g *graft, done func(ok bool)) {
	keys := []Key{key}
	for _, e := range s.held(key.below()).of(key.Period) {
		keys = append(keys, e.Key)
	}
	var sum Row
	var late, absent []Part
	var missed misses
	store, figures := s.Store, s.Figures
	s.Offload(func() {
		rows := missed.get(store, keys...)
		if missed.any() {
			return
		}
		sum = rows[0]
		for _, part := range rows[1:] {
			names, _ := figures.Late(part)
			late = append(late, names...)
		}
		if has, all := figures.Late(sum); all {
			absent = lacking(late, has)
		}
	}, func() {
		switch s.missed(missed); {
		case missed.any():
			done(false)
		case g.outweighed && late != nil:
			s.fetchHeavier(key, g, done)
		case len(absent) > 0:
			s.fetchScions(sum, absent, func(grown Row, ok bool) {
				if grown.Weight > sum.Weight {
					s.takeGraft(grown, g)
				}
				done(ok)
			})
		default:
			done(true)
		}
	})
}

// fetchHeavier has the node hold the keepers' copy of a sum.
func (s *Service) fetchHeavier(key Key, g *graft, done func(ok bool)) {
	g.outweighed = false
	s.Read(queryOf(key.Shelf(), key.Period, key.hash()), func(rows []Row, _ error) {
		at := slices.IndexFunc(rows, func(row Row) bool { return row.Key == key })
		if at >= 0 {
			s.takeGraft(rows[at], g)
			g.dueAt = s.Now.Mono
		}
		g.outweighed = g.outweighed || at < 0
		done(at >= 0)
	})
}

// takeGraft stores a sum that outweighs its parts, and has it looked at again.
func (s *Service) takeGraft(sum Row, g *graft) {
	if s.stopping || !s.hasRoomFor(sum.Key) {
		return
	}
	if sh := s.shelf(sum.Shelf()); s.keep(sh, sum) != nil {
		s.offer(sh)
		g.dueAt = s.Now.Mono
	}
}

// fetchScions reads some late rows from their keepers, and adds them to a sum that lacks them.
// It calls done once, with the sum as it was if none was added, and with false if none was found.
func (s *Service) fetchScions(sum Row, names []Part, done func(grown Row, ok bool)) {
	s.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] }) // Some may be lost by now.
	names = names[:min(len(names), maxScions)]
	scions, left := map[Key]Row{}, len(names)
	for _, name := range names {
		s.Read(queryOf(name.shelf(), sum.Period, name.source), func(rows []Row, _ error) {
			for _, row := range rows {
				if row.Level == Process && row.Period == sum.Period && row.Part() == name && row.Weight > scions[row.Key].Weight {
					scions[row.Key] = row
				}
			}
			if left--; left == 0 {
				s.addScions(sum, slices.SortedFunc(maps.Values(scions), func(a, b Row) int { return a.Compare(b.Key) }), done)
			}
		})
	}
}

func (s *Service) addScions(sum Row, scions []Row, done func(grown Row, ok bool)) {
	if len(scions) == 0 {
		done(sum, false)
		return
	}
	var grown Row
	var err error
	figures := s.Figures
	s.Offload(func() { grown, err = figures.Graft(sum, scions) }, func() {
		if err != nil || len(grown.Body) > MaxBody {
			grown = sum
			s.expiry.failed++
		}
		done(grown, true)
	})
}

// queryOf asks for one period's row of the source that has some hash, as it is.
func queryOf(shelf Shelf, p Period, source uint32) Query {
	return Query{Shelf: shelf, From: p.Start, To: p.End(), Step: Verbatim, Metrics: []string{hashName(source)}}
}

func hashName(source uint32) string { return string(binary.BigEndian.AppendUint32(nil, source)) }
