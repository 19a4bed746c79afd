package settle

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A read gives up after readFor. It asks another node in place of one that has not replied within slowAfter and two round trips.
	readFor, slowAfter = 8 * time.Second, 300 * time.Millisecond
	// A result is shared with those who ask the same within shareFor, as far as maxSharedBytes allow.
	shareFor, maxSharedBytes = 2 * time.Second, 16 << 20
	// maxReads bounds the different reads under way, and maxWaiters those who wait for one.
	maxReads, maxWaiters = 2048, 2048
	// In a fleet of over directReaders, reads go through the region's keeper, so that no node is asked by all.
	// In one of over regionReaders they also go through the block's and the group's.
	directReaders, regionReaders = 500, 5000
	// maxHints bounds the shelves whose keepers are remembered from one read to the next.
	maxHints = 2048
)

// errBusy refuses a read for want of room.
var errBusy = errors.New("too many different windows are being read at once")

// local is the stage of a read that the node answers from its own rows. At History it asks the keepers,
// and at a lower level the first keeper of its own shelf there, who reads for it.
const local = Live

type reads struct {
	open  []*read
	hints map[Shelf][]link.Peer
}

// read is one query at one stage, under way or lately done.
type read struct {
	// key is the encoded query and its stage.
	key     string
	waiters []func([]Row, error)
	rows    []Row
	// until is when it gives up, and later when its result is no longer shared.
	until time.Duration
}

// Read asks a shelf's keepers, and takes the answer of the one whose rows weigh most. It calls done once.
// The rows are shared, and must not be changed.
func (s *Service) Read(q Query, done func([]Row, error)) {
	stage := History
	if q.Shelf.Level > Region {
		stage = s.stageAfter(Cluster)
	}
	q.Metrics = slices.Compact(slices.Sorted(slices.Values(q.Metrics)))
	s.read(q, stage, done)
}

func (s *Service) stageAfter(stage Level) Level {
	switch fleet := s.Fleet(); {
	case stage == History:
		return local
	case stage < Group && fleet > regionReaders:
		return stage + 1
	case stage < Region && fleet > directReaders:
		return Region
	}
	return History
}

func (s *Service) read(q Query, stage Level, done func([]Row, error)) {
	s.expireReads()
	key := string(q.append([]byte{byte(stage)}))
	switch at := slices.IndexFunc(s.reads.open, func(r *read) bool { return r.key == key }); {
	case at < 0 && len(s.reads.open) < maxReads:
	case at < 0 || len(s.reads.open[at].waiters) >= maxWaiters:
		done(nil, errBusy)
		return
	case s.reads.open[at].waiters == nil:
		done(s.reads.open[at].rows, nil)
		return
	default:
		s.reads.open[at].waiters = append(s.reads.open[at].waiters, done)
		return
	}
	r := &read{key: key, waiters: []func([]Row, error){done}, until: s.Now.Mono + readFor}
	s.reads.open = append(s.reads.open, r)
	s.after(readFor, func() { s.finish(r, nil, ErrUnreached) })
	if stage == local {
		s.readLocal(q, func(rows []Row, err error) { s.finish(r, rows, err) })
		return
	}
	w := &search{read: r, query: q, shelf: q.Shelf, stage: stage}
	if stage < History {
		w.shelf = Source{ID: s.Link.Self().ID}.Shelf()
		for w.shelf.Level < stage {
			if w.shelf.Level == Block {
				w.shelf.Slice = q.Shelf.Slice
			}
			w.shelf = Source(w.shelf).Shelf()
		}
	}
	w.known = slices.Concat(s.held(w.shelf).known(), s.reads.hints[w.shelf])
	s.stepSearch(w)
}

func (s *Service) finish(r *read, rows []Row, err error) {
	waiters := r.waiters
	if waiters == nil {
		return
	}
	r.waiters, r.rows, r.until = nil, rows, s.Now.Mono+shareFor
	if err != nil {
		r.until = s.Now.Mono
	}
	for _, done := range waiters {
		done(rows, err)
	}
}

func (s *Service) expireReads() {
	bytes := 0
	for i, r := range slices.Backward(s.reads.open) {
		for _, row := range r.rows {
			bytes += len(row.Body)
		}
		if r.waiters == nil && (r.until <= s.Now.Mono || bytes > maxSharedBytes) {
			s.reads.open = slices.Delete(s.reads.open, i, i+1)
		}
	}
}

// search finds the keepers of a shelf, and what each one's rows weigh in a query's time.
type search struct {
	*read
	query    Query
	shelf    Shelf
	stage    Level
	known    []link.Peer
	asked    []*candidate
	fetching bool
}

type candidate struct {
	link.Peer
	weight                uint64
	replied, slow, failed bool
}

func (w *search) candidate(p link.Peer) *candidate {
	if at := slices.IndexFunc(w.asked, func(c *candidate) bool { return c.Peer == p }); at >= 0 {
		return w.asked[at]
	}
	return nil
}

// stepSearch asks the nearest nodes known. Once all have replied, it fetches from the heaviest.
func (s *Service) stepSearch(w *search) {
	if w.waiters == nil || w.fetching {
		return
	}
	n, self := w.shelf.copies(), s.Link.Self()
	if w.stage < History {
		n = 1
	}
	keepers, _ := s.choose(w.shelf, n, w.known, func(p link.Peer) bool {
		c := w.candidate(p)
		return c != nil && (c.failed || c.slow && !c.replied)
	})
	if len(keepers) == 0 && s.Fleet() <= 1 {
		keepers = []link.Peer{self}
	}
	waiting := false
	for _, p := range keepers {
		if w.candidate(p) == nil {
			s.weigh(w, p)
		}
		waiting = waiting || !w.candidate(p).replied
	}
	var best *candidate
	for _, c := range w.asked {
		// A node that is no longer a keeper may have rows that the new ones have yet to get.
		if c.replied && !c.failed && (c.weight > 0 || slices.Contains(keepers, c.Peer)) && (best == nil || c.weight > best.weight) {
			best = c
		}
	}
	if waiting || best == nil {
		return
	}
	if len(s.reads.hints) == 0 || len(s.reads.hints) >= maxHints {
		s.reads.hints = map[Shelf][]link.Peer{}
	}
	s.reads.hints[w.shelf], w.fetching = keepers, true
	s.fetch(w, best)
}

// The forms of a KindRead.
const (
	weighs  = iota // which keepers does the receiver know, and what do its rows weigh?
	fetches        // what does it read at this stage?
)

func (s *Service) weigh(w *search, p link.Peer) {
	c, q := &candidate{Peer: p}, Query{Shelf: w.shelf}
	w.asked, w.known = append(w.asked, c), append(w.known, p)
	if w.stage == History {
		q.From, q.To = w.query.From, w.query.To
	}
	if p == s.Link.Self() {
		c.replied, c.weight = true, s.held(q.Shelf).weigh(q)
		return
	}
	s.after(slowAfter+2*s.Link.RoundTrip(p), func() {
		c.slow = true
		s.stepSearch(w)
	})
	s.call(p, link.KindRead, q.append([]byte{weighs, 0}), 0, func(r *reply) {
		if c.failed = r == nil; r != nil {
			c.weight, w.known = r.Uvarint(), append(w.known, readPeers(r.Reader)...)
			c.replied, c.failed = true, r.Err() != nil || r.flags&declines != 0 && c.weight == 0
		}
		s.stepSearch(w)
	})
}

func (s *Service) fetch(w *search, from *candidate) {
	next := s.stageAfter(w.stage)
	done := func(rows []Row, err error) {
		if !errors.Is(err, ErrUnreached) {
			s.finish(w.read, rows, err)
			return
		}
		from.failed, w.fetching = true, false
		s.stepSearch(w)
	}
	if from.Peer == s.Link.Self() {
		s.read(w.query, next, done)
		return
	}
	s.call(from.Peer, link.KindRead, w.query.append([]byte{fetches, byte(next)}), readFor, func(r *reply) {
		if r == nil {
			done(nil, ErrUnreached)
			return
		}
		switch failure, rows := string(r.Bytes(r.Len())), readRows(r.Reader, r.Len()); {
		case r.Err() != nil || failure == ErrUnreached.Error():
			done(nil, ErrUnreached)
		case failure != "":
			done(nil, errors.New(failure))
		default:
			done(rows, nil)
		}
	})
}

func (s *Service) serveRead(from link.Sender, r *wire.Reader) {
	id, form, stage, q := r.Uint16(), r.Byte(), Level(r.Byte()), readQuery(r)
	switch {
	case r.Err() != nil:
	case form == weighs:
		sh := s.held(q.Shelf)
		named, _ := s.choose(q.Shelf, q.Shelf.copies(), sh.known(), nil)
		s.replyNow(from.Peer, appendPeers(binary.AppendUvarint(s.replyHead(id), sh.weigh(q)), named))
	case form != fetches || stage <= Block || stage == Fleet || stage > local:
		r.Fail("unknown read")
	default:
		s.read(q, stage, func(rows []Row, err error) {
			body := appendRows(append(s.replyHead(id), 0), rows)
			if err == nil && len(body) > link.MaxMessage {
				err = ErrTooLarge
			}
			if err != nil {
				body = appendRows(wire.AppendBytes(s.replyHead(id), err.Error()), nil)
			}
			s.Link.Deliver(from.Peer, link.KindKept, body, s.paceOf(body), s.Now.Mono+readFor)
		})
	}
}
