package settle

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A read gives up after searchFor, or after readFor if a node has taken it on. On busy hosts a long reply may be nearly there.
	searchFor, readFor = 8 * time.Second, 13 * time.Second
	// A result is shared with those who ask the same within shareFor, as far as maxSharedBytes allow.
	shareFor, maxSharedBytes = 2 * time.Second, 16 << 20
	// maxReads bounds the different reads under way, and maxWaiters those who wait for one.
	maxReads, maxWaiters = 2048, 2048
	// In a fleet of over directReaders, reads go through the region's replica, so that no node is asked by all.
	// In one of over regionReaders they also go through the block's and the group's.
	directReaders, regionReaders = 500, 5000
)

// errBusy refuses a read for want of room.
var errBusy = errors.New("too many different windows are being read at once")

// A read has stages. From Block to Group a node asks the primary of its own shard at that level to read for it, and
// at Fleet that of the shard to be read. At History it asks all that shard's replicas, and at local it reads its own rows.
const local = Live

type reads struct {
	open  []*read
	hints map[Shard]hint
	// hung counts the reads that the disk holds up, and that have been left to other replicas.
	hung int
	// served has the fetches that got a long reply, and when that lapses.
	served map[fetchID]time.Duration
}

type fetchID struct {
	reader link.Peer
	boot   uint32
	id     uint16
}

// serveOnce reports whether a fetch is new. The link may deliver one several times, and a long reply to each would shut out other readers.
func (r *reads) serveOnce(fetch fetchID, until time.Duration) bool {
	_, again := r.served[fetch]
	if len(r.served) == 0 {
		r.served = map[fetchID]time.Duration{}
	}
	if !again && len(r.served) < maxReads {
		r.served[fetch] = until
	}
	return !again
}

// read is one query at one stage, under way or lately done.
type read struct {
	// key is the encoded query and its stage.
	key     string
	waiters []func([]Row, error)
	rows    []Row
	// until is when it gives up, and later when its result is no longer shared.
	until time.Duration
	// isTaken reports whether a replica is working on it. Ended is set once it has a result.
	isTaken func() bool
	ended   atomic.Bool
}

// Read asks a shard's replicas, and takes the answer of the one whose rows weigh most. It calls done once.
// A cluster's newest rows may be anywhere, so for those it joins the answers of all whom it asks. A source may then come twice.
// The rows are shared, and must not be changed.
func (s *Service) Read(q Query, done func([]Row, error)) {
	stage := Fleet
	if q.Shard.Level > Region {
		stage = s.stageAfter(Cluster)
	} else if q.Shard.Level == Cluster {
		stage = History
	}
	q.Metrics = slices.Compact(slices.Sorted(slices.Values(q.Metrics)))
	s.read(q, stage, done)
}

func (s *Service) stageAfter(stage Level) Level {
	switch fleet := s.Fleet(); {
	case stage >= Fleet:
		return stage + 1
	case stage < Group && fleet > regionReaders:
		return stage + 1
	case stage < Region && fleet > directReaders:
		return Region
	}
	return Fleet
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
	s.after(readFor, func() {
		if r.waiters != nil && r.isTaken() {
			s.finish(r, nil, errTooSlow)
		}
		s.finish(r, nil, ErrUnreached)
	})
	if stage != local && (!s.held(q.Shard).isAgreed() || s.readsOneSided(q)) {
		s.search(r, q, stage)
		return
	}
	r.isTaken = func() bool { return true }
	s.readKept(q, &r.ended, func(rows []Row, err error) {
		if stage != local && errors.Is(err, ErrUnreached) {
			s.search(r, q, stage)
		} else {
			s.finish(r, rows, err)
		}
	})
}

// isAgreed reports whether the node is the primary, and the others had the same rows when last checked.
// What is read of the answers is final, and a cluster is read for its newest rows, so for those that is too long ago.
func (sh *shard) isAgreed() bool {
	return sh.first && sh.name != AnswersShard && sh.name.Level != Cluster && len(sh.ties) > 0 && !slices.ContainsFunc(sh.ties, func(t *tie) bool { return !t.checked || !t.agreed })
}

func (s *Service) finish(r *read, rows []Row, err error) {
	waiters := r.waiters
	if waiters == nil {
		return
	}
	r.ended.Store(true)
	r.waiters, r.rows, r.until = nil, rows, s.Now.Mono+shareFor
	if err != nil {
		r.until = s.Now.Mono
	}
	for _, done := range waiters {
		done(rows, err)
	}
}

func (s *Service) expireReads() {
	maps.DeleteFunc(s.reads.served, func(_ fetchID, until time.Duration) bool { return until <= s.Now.Mono })
	bytes := 0
	for i, r := range slices.Backward(s.reads.open) {
		if bytes += bytesOf(r.rows); r.waiters == nil && (r.until <= s.Now.Mono || bytes > maxSharedBytes) {
			r.rows = nil // The read's timers still hold it, for up to readFor.
			s.reads.open = slices.Delete(s.reads.open, i, i+1)
		}
	}
}

func (s *Service) serveRead(from link.Sender, r *wire.Reader) {
	id, form, stage, q := r.Uint16(), r.Byte(), Level(r.Byte()), readQuery(r)
	hasMarks := r.Len() > 0 && r.Bool()
	switch {
	case r.Err() != nil:
	case form == weighs:
		sh := s.held(q.Shard)
		named, _ := s.choose(q.Shard, q.Shard.copies(), sh.known(), nil)
		body := appendPeers(binary.AppendUvarint(s.replyHead(id), sh.weigh(q)), named)
		if isOneSided := q.To > 0 && s.readsOneSided(q); isOneSided || s.isAiling() {
			body = wire.AppendBool(wire.AppendBool(body, s.isAiling()), isOneSided)
		}
		s.replyNow(from.Peer, body)
	case form != fetches || stage <= Block || stage > local:
		r.Fail("unknown read")
	default:
		until := s.Now.Mono + readFor // By then the reader has given up, and its reply would only delay those of others.
		s.read(q, stage, func(rows []Row, err error) {
			if s.Now.Mono >= until {
				return
			}
			body := fetchReply(s.replyHead(id), rows, err, hasMarks)
			if len(body) > link.MaxBody && !s.reads.serveOnce(fetchID{from.Peer, from.Boot, id}, until) {
				return
			}
			if t := s.Link.Deliver(from.Peer, link.KindKept, body, s.paceOf(body), until); t.Flowing() {
				s.after(until-s.Now.Mono, t.Cancel)
			}
		})
	}
}

// fetchReply adds the rows or the failure of a read to the head of a reply. It copies no rows that cannot fit.
func fetchReply(head []byte, rows []Row, err error, doubtsInFull bool) []byte {
	const mostPerRow = 48
	if bytes := bytesOf(rows); err == nil && bytes <= link.MaxMessage {
		body := append(make([]byte, 0, len(head)+bytes+mostPerRow*(1+len(rows))), head...)
		if body = appendDoubts(appendRows(append(body, 0), rows), rows, doubtsInFull); len(body) <= link.MaxMessage {
			return body
		}
	}
	return appendRows(wire.AppendBytes(head, cmp.Or(err, ErrTooLarge).Error()), nil)
}

func bytesOf(rows []Row) (bytes int) {
	for _, row := range rows {
		bytes += row.Size()
	}
	return bytes
}
