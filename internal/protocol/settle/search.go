package settle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A peer is slow if it has not taken a request within slowAfter and two round trips. To replace one that is
	// fetched from has the rows sent twice, so it must also have missed so many tries that loss does not explain it.
	slowAfter, fetchTries = 300 * time.Millisecond, 4
	// A primary that has been found is asked without a search for hintLasts. At most maxHints are remembered.
	hintLasts, maxHints = time.Minute, 2048
	// If the heaviest rows cannot be had, the replicas are asked again after askAgainAfter.
	askAgainAfter = 2 * time.Second
)

type hint struct {
	link.Peer
	foundAt time.Duration
}

// search finds the node that takes a read to its next stage: a shard's primary, or at History the heaviest of all its replicas.
type search struct {
	*read
	query    Query
	shard    Shard
	stage    Level
	known    []link.Peer
	asked    []*candidate
	fetching *candidate
	// least is the most that any candidate has said its rows weigh. Lighter ones lack some, and are not read in their place.
	least uint64
	// pausing is set until the candidates are asked again.
	pausing bool
}

type candidate struct {
	link.Peer
	weight                uint64
	replied, slow, failed bool
	// oneSided is as in Row.
	oneSided bool
}

// beats reports whether a candidate's rows are better to read than another's.
func (c *candidate) beats(other *candidate) bool {
	return c.weight > other.weight || c.weight == other.weight && c.replied && other.oneSided && !c.oneSided
}

func (s *Service) search(r *read, q Query, stage Level) {
	w := &search{read: r, query: q, shard: q.Shard, stage: stage}
	r.isTaken = func() bool { return w.fetching != nil && !w.fetching.slow }
	if stage < Fleet {
		w.shard = Source{ID: s.Link.Self().ID}.Shard()
		for w.shard.Level < stage {
			if w.shard.Level == Block {
				w.shard.MetricShard = q.Shard.MetricShard
			}
			w.shard = Source(w.shard).Shard()
		}
	}
	s.after(searchFor, func() {
		if w.fetching == nil || w.fetching.slow {
			s.finish(r, nil, ErrUnreached)
		}
	})
	w.known = s.held(w.shard).known()
	if h, ok := s.reads.hints[w.shard]; ok && stage < History {
		if w.known = append(w.known, h.Peer); s.Now.Mono < h.foundAt+hintLasts && s.passed[h.Peer] == nil {
			w.asked = []*candidate{{Peer: h.Peer, replied: true}}
			s.fetch(w, w.asked[0])
		}
	}
	if w.asksWidely() && q.Step != weightsOnly && !s.Link.Strained() {
		for _, p := range s.bystanders() {
			s.weigh(w, p)
		}
	}
	s.stepSearch(w)
}

func (w *search) asksWidely() bool {
	return w.stage == History && (w.shard == AnswersShard || w.shard.Level == Cluster)
}

func (w *search) candidate(p link.Peer) *candidate {
	if at := slices.IndexFunc(w.asked, func(c *candidate) bool { return c.Peer == p }); at >= 0 {
		return w.asked[at]
	}
	return nil
}

func (w *search) hasFailed(p link.Peer) bool {
	c := w.candidate(p)
	return c != nil && c.failed
}

// stepSearch asks the nearest nodes known, and fetches once they have replied. Any node can pass a read on, so a slow
// primary is replaced. But only replicas have the rows, so at History one of them must reply.
func (s *Service) stepSearch(w *search) {
	if w.waiters == nil || w.fetching != nil && !w.fetching.slow {
		return
	}
	best, waiting, late := s.bestReply(w, s.replicasToAsk(w))
	if waiting || best == nil || best == w.fetching {
		return
	}
	if best.weight < w.least {
		s.askAgain(w)
		return
	}
	if late && best.weight == 0 { // A slow one may have the only rows. Those that would replace it are asked meanwhile, since they may be silent too.
		standIns, _ := s.nearestKnown(w, true)
		for _, p := range standIns {
			if w.candidate(p) == nil {
				s.weigh(w, p)
			}
		}
		return
	}
	if w.stage == History && w.shard.Level == Cluster {
		s.fetchAll(w, best)
		return
	}
	if len(s.reads.hints) == 0 || len(s.reads.hints) >= maxHints {
		s.reads.hints = map[Shard]hint{}
	}
	if w.stage < History && best.Peer != s.Link.Self() {
		s.reads.hints[w.shard] = hint{best.Peer, s.Now.Mono}
	}
	s.fetch(w, best)
}

// nearestKnown returns the nearest nodes that a search knows of and that have not failed, and those passed over because they declined to keep the shard.
func (s *Service) nearestKnown(w *search, skipSlow bool) (nearest, declined []link.Peer) {
	n := 1
	if w.stage == History {
		n = w.shard.copies()
	}
	nearest, _ = s.choose(w.shard, n, w.known, func(p link.Peer) bool {
		if a := s.passed[p]; a != nil && a.declined {
			declined = append(declined, p)
		}
		c := w.candidate(p)
		return c != nil && (c.failed || c.slow && skipSlow)
	})
	return nearest, declined
}

// replicasToAsk returns the nodes whose replies a search needs. At History that includes replicas that have declined,
// because they may have been unable to give their stand-ins the rows.
func (s *Service) replicasToAsk(w *search) []link.Peer {
	replicas, former := s.nearestKnown(w, w.stage < History)
	if len(replicas) == 0 && (w.stage < History || s.Fleet() <= 1) {
		replicas = []link.Peer{s.Link.Self()}
	}
	if w.stage == History {
		if s.isAiling() {
			former = append(former, s.Link.Self())
		}
		replicas = append(replicas, slices.DeleteFunc(former, w.hasFailed)...)
	}
	return replicas
}

// bestReply asks the replicas that have not been asked, and returns the node to fetch from, or nil.
// It also reports whether a reply is still worth waiting for, and whether any replica has yet to reply.
func (s *Service) bestReply(w *search, replicas []link.Peer) (best *candidate, waiting, late bool) {
	for _, p := range replicas {
		if w.candidate(p) == nil {
			s.weigh(w, p)
		}
		c := w.candidate(p)
		waiting, late = waiting || !c.replied && !c.slow, late || !c.replied
		if best == nil && c.replied && !c.failed {
			best = c
		}
	}
	for _, c := range w.asked { // One that is no longer a replica may have rows that the new ones have yet to get.
		waiting = waiting || w.asksWidely() && !c.replied && !c.slow && !c.failed
		if best != nil && !c.failed && c.beats(best) {
			best = c
		}
	}
	return best, waiting, late
}

// askAgain begins a search anew after a pause, in which the heaviest replica may recover or the others catch up.
func (s *Service) askAgain(w *search) {
	if w.pausing {
		return
	}
	w.pausing = true
	s.after(askAgainAfter, func() {
		w.pausing, w.asked = false, slices.DeleteFunc(w.asked, func(c *candidate) bool { return c.replied && c != w.fetching })
		s.stepSearch(w)
	})
}

// The forms of a KindRead.
const (
	weighs  = iota // which replicas does the receiver know, and what do its rows weigh?
	fetches        // what does it read at this stage?
)

// ask sends a candidate a request, and notes if it is slow to take it.
func (s *Service) ask(w *search, c *candidate, body []byte, patience time.Duration, done func(*reply)) {
	t := s.call(c.Peer, link.KindRead, body, patience, done)
	var watch func()
	wait := func() { s.after(slowAfter+2*(s.Link.RoundTrip(c.Peer)+s.Link.Stretch()), watch) }
	watch = func() {
		switch {
		case w.waiters == nil || c.failed || t.Acked():
		case t.Unpaid(), c.replied && t.Misses() <= fetchTries && !t.Overdue():
			wait()
		default:
			c.slow = true
			delete(s.reads.hints, w.shard)
			s.stepSearch(w)
		}
	}
	wait()
}

func (s *Service) weigh(w *search, p link.Peer) {
	c, q := &candidate{Peer: p}, Query{Shard: w.shard}
	w.asked, w.known = append(w.asked, c), append(w.known, p)
	if w.stage == History {
		q.From, q.To = w.query.From, w.query.To
	}
	if p == s.Link.Self() {
		c.replied, c.weight, c.oneSided = true, s.held(q.Shard).weigh(q), q.To > 0 && s.readsOneSided(q)
		w.noteWeight(c)
		return
	}
	isFormer := s.passed[p] != nil && !w.asksWidely()
	s.ask(w, c, q.append([]byte{weighs, 0}), 0, func(r *reply) {
		if c.failed = r == nil; r != nil {
			c.weight, w.known = r.Uvarint(), append(w.known, readPeers(r.Reader)...)
			c.replied, c.slow, c.failed = true, false, r.Err() != nil || r.flags&declines != 0 && c.weight == 0
			// One that declines for another cause than its disk may have a stale copy, whose expired rows outweigh sound ones.
			if isAiling := r.Len() > 0 && r.Bool(); isFormer && r.flags&declines != 0 && !isAiling {
				c.failed = true
			}
			c.oneSided = r.Len() > 0 && r.Bool()
			w.noteWeight(c)
		}
		s.stepSearch(w)
	})
}

func (w *search) noteWeight(c *candidate) {
	if w.stage == History && !c.failed {
		w.least = max(w.least, c.weight)
	}
}

func (s *Service) fetch(w *search, from *candidate) {
	w.fetching = from
	s.fetchFrom(w, from, func(rows []Row, err error) {
		if !errors.Is(err, ErrUnreached) {
			s.finish(w.read, rows, err)
			return
		}
		if from.failed = true; w.fetching == from {
			w.fetching = nil
		}
		s.stepSearch(w)
	})
}

// fetchAll ends a search with the rows of the best candidate, and of each that has others. It fails if the best does.
func (s *Service) fetchAll(w *search, best *candidate) {
	sources := []*candidate{best}
	for _, c := range w.asked {
		if c.weight > 0 && !slices.ContainsFunc(sources, func(o *candidate) bool { return o.weight == c.weight }) {
			sources = append(sources, c)
		}
	}
	var all []Row
	var failure error
	left := len(sources)
	w.fetching = new(candidate) // It is never slow, so no other is tried.
	for _, from := range sources {
		s.fetchFrom(w, from, func(rows []Row, err error) {
			if all = append(all, rows...); from == best {
				failure = err
			}
			if left--; left == 0 {
				s.finish(w.read, all, failure)
			}
		})
	}
}

func (s *Service) fetchFrom(w *search, from *candidate, done func([]Row, error)) {
	next := s.stageAfter(w.stage)
	if from.Peer == s.Link.Self() {
		s.read(w.query, next, done)
		return
	}
	body, hasMarks := w.query.append([]byte{fetches, byte(next)}), s.hasMarksFor(w.query)
	if hasMarks {
		if !w.query.Cuts { // The query has left that field out.
			body = wire.AppendBool(body, false)
		}
		body = wire.AppendBool(body, true)
	}
	s.ask(w, from, body, readFor, func(r *reply) {
		if r == nil {
			done(nil, ErrUnreached)
			return
		}
		switch failure, rows := string(r.Bytes(r.Len())), readRows(r.Reader, r.Len()); {
		case r.Err() != nil || failure == ErrUnreached.Error() || failure == errTooSlow.Error():
			done(nil, ErrUnreached)
		case failure == ErrTooLarge.Error():
			done(nil, ErrTooLarge)
		case strings.HasPrefix(failure, ErrCut.Error()):
			done(nil, fmt.Errorf("%w%s", ErrCut, strings.TrimPrefix(failure, ErrCut.Error())))
		case failure != "":
			done(nil, errors.New(failure))
		case !readDoubts(r.Reader, rows) && hasMarks:
			done(s.withOwnMarks(w.query, rows))
		default:
			done(rows, nil)
		}
	})
}
