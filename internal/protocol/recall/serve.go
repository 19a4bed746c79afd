package recall

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// A node that has served a record to maxReaders within readersFor sends further ones on to those.
	// So a record that every node wants spreads down a tree.
	maxReaders = 3
	readersFor = 10 * time.Second
	// A record of up to cutAbove is sent as it is, whatever is wanted of it. Of at most maxCuts that are to be cut down, cutsAtOnce are decoded.
	cutAbove            = 4 << 10
	maxCuts, cutsAtOnce = 256, 2
	// passTries is how many nearer nodes are tried in turn with a read.
	passTries = 3
)

func (sv *Service) serveRead(q request) {
	if m := readRead(q.Reader); q.Err() == nil {
		sv.route(q, m)
	}
}

// servePass takes a read that another node was asked, and answers its reader.
func (sv *Service) servePass(q request) {
	reader, id, m := link.ReadPeer(q.Reader), q.Uint32(), readRead(q.Reader)
	if q.Err() == nil {
		q.from, q.id = link.Sender{Peer: reader}, id
		sv.route(q, m)
	}
}

func (sv *Service) route(q request, m read) {
	serve := func(pieces [][]byte, _ error) { sv.servePieces(q, m, pieces) }
	selected, whole, f := sv.lookUp(m.key), sv.lookUp(m.selecting(nil)), sv.fetching(m.key)
	switch {
	case m.cause >= taking && !sv.isOffering(q.from.ID):
		q.decline() // the reader was slow, and another has been offered the record since
	case selected != nil:
		serve(selected.pieces, nil)
	case whole != nil:
		sv.cut(whole, m, serve)
	case m.toward != nil:
		sv.pass(q, m, sv.nearer(m.toward.Node, passTries))
	case f != nil && len(f.waiters) < maxWaiters:
		// A reader that has been sent on may get here before the record does.
		f.waiters = append(f.waiters, serve)
	default:
		q.decline()
	}
}

// nearer returns the n live contacts of the node's region that are nearest to a point, as far as they are nearer than itself.
// A guest holds nothing, so to it they all are.
func (sv *Service) nearer(point uint64, n int) []member.Contact {
	near := sv.Contacts.Nearest(sv.Self.ID.Prefix(ident.RegionDepth), point, n)
	return slices.DeleteFunc(near, func(c member.Contact) bool { return c.ID.Node^point >= sv.Self.ID.Node^point && sv.Self.Reachable() })
}

func (sv *Service) pass(q request, m read, next []member.Contact) {
	if len(next) == 0 {
		q.decline()
		return
	}
	sv.ask(next[0].Peer, opPass, m.append(binary.BigEndian.AppendUint32(q.from.Append(nil), q.id)), hasty, patience, func(r reply) {
		if !r.ok() {
			sv.pass(q, m, next[1:])
		}
	})
}

// cut caches a record with only the metrics and labels that a read names.
func (sv *Service) cut(whole *record, m read, done func([][]byte, error)) {
	switch waiters := sv.cuts[m.key]; {
	case whole.size() <= cutAbove:
		done(whole.pieces, nil)
	case len(waiters) >= maxWaiters || waiters == nil && len(sv.cuts) >= maxCuts:
		done(nil, ErrBusy)
	default:
		if sv.cuts == nil {
			sv.cuts = map[key][]func([][]byte, error){}
		}
		sv.cuts[m.key] = append(waiters, done)
		if waiters != nil {
			return
		}
		pieces := whole.pieces
		sv.cutting.Run(func(next func()) {
			sv.Offload(func() { pieces = cut(pieces, m.names) }, func() {
				waiters, err := sv.cuts[m.key], ErrNotHeld
				delete(sv.cuts, m.key)
				if pieces != nil {
					sv.cache(m.key, pieces)
					err = nil
				}
				for _, done := range waiters {
					done(pieces, err)
				}
				next()
			})
		})
	}
}

func (sv *Service) servePieces(q request, m read, pieces [][]byte) {
	limit := pageSize
	if m.cause == mending {
		limit = calmPageSize
	}
	if m.start >= min(m.end, len(pieces)) {
		q.decline()
	} else if earlier, ok := sv.store.records[m.key].refer(q.from.Peer, m.mayRefer, sv.Now.Mono); ok {
		q.answer(earlier.Append(wire.AppendBool(nil, true)))
	} else {
		q.answerPage(m.key, m.cause, func() []byte { return m.page(pieces, sv.sourcesFor(m), limit) })
	}
}

// refer returns an earlier reader that can serve this one, or else notes this one as a reader.
func (r *record) refer(reader link.Peer, may bool, now time.Duration) (earlier link.Peer, ok bool) {
	if r == nil || !may {
		return link.Peer{}, false
	}
	if now >= r.readersUntil {
		r.readers, r.readersUntil = nil, now+readersFor
	}
	switch {
	case slices.Contains(r.readers, reader):
	case len(r.readers) < maxReaders:
		r.readers = append(r.readers, reader)
	default:
		earlier = r.readers[0]
		r.readers = append(r.readers[1:], earlier)
		return earlier, true
	}
	return link.Peer{}, false
}

// page returns a read's first pieces. Those that have a source are only referred to.
func (m read) page(pieces [][]byte, sources []link.Peer, limit int) []byte {
	var body []byte
	n, known := 0, placesOf(m.known)
	for i := m.start; i < min(m.end, len(pieces)); i++ {
		hash := xxhash.Sum64(pieces[i])
		if at, found := known[hash]; found {
			body = wire.AppendInt(body, firstKnown+at)
		} else if i < len(sources) && sources[i] != (link.Peer{}) {
			body = binary.BigEndian.AppendUint64(sources[i].Append(append(body, referred)), hash)
		} else if len(body) <= n*binary.MaxVarintLen16 || len(body)+len(pieces[i]) <= limit {
			body = wire.AppendBytes(append(body, spelt), pieces[i])
		} else {
			break
		}
		n++
	}
	page := append(wire.AppendInt(wire.AppendInt(nil, len(pieces)), n), body...)
	return appendPacked(wire.AppendBool(nil, false), page, m.form != Layers && len(page) > packAbove)
}
