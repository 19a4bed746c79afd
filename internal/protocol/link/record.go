package link

import (
	"slices"
	"time"
)

// Records are kept for one to two recordLifetimes after the last datagram, and for at most twice maxRecords peers.
const recordLifetime, maxRecords = 10 * time.Minute, 512

// Record is what has lately passed between this node and one peer. It is for operators, and no decision rests on it.
// Its times are monotonic, and zero for never.
type Record struct {
	Peer
	// HeardAt is the last datagram that came directly, and RelayedAt the last that came through a third node.
	HeardAt, RelayedAt time.Duration
	// AckedAt is the last acknowledgement that needed no relay either way, which took RoundTrip.
	AckedAt, RoundTrip time.Duration
	// Unanswered counts the tries since then. The first was at AskedAt, and the last at TriedAt.
	Unanswered       int
	AskedAt, TriedAt time.Duration
	// Ignored counts those after which the peer was heard directly. A peer that is down or cut off both ways has none.
	Ignored int

	boot uint32
	// tried is set from a try until the peer is next heard.
	tried bool
}

// records is nil unless they are kept.
type records = *recent[Addr, *Record]

// KeepRecords makes the endpoint keep a Record of each peer from now on.
func (e *Endpoint) KeepRecords() { e.records = new(recent[Addr, *Record]) }

// Records returns them, in order of id.
func (e *Endpoint) Records() (list []Record) {
	if e.records == nil {
		return nil
	}
	for _, r := range e.records.young {
		list = append(list, *r)
	}
	for addr, r := range e.records.old {
		if e.records.young[addr] == nil {
			list = append(list, *r)
		}
	}
	slices.SortFunc(list, func(a, b Record) int { return a.ID.Compare(b.ID) })
	return list
}

func (e *Endpoint) recordOf(peer Peer) *Record {
	r, _ := e.records.get(peer.Addr)
	if r == nil || r.Peer != peer {
		r = &Record{Peer: peer}
	}
	e.records.put(peer.Addr, r, e.now.Mono, recordLifetime, maxRecords)
	return r
}

func (e *Endpoint) recordHeard(h header) {
	if e.records == nil {
		return
	}
	r := e.recordOf(h.from.Peer)
	if r.boot != 0 && r.boot != h.from.Boot {
		r.Unanswered, r.Ignored, r.tried = 0, 0, false // the tries were for an earlier process
	}
	r.boot = h.from.Boot
	if h.route != direct {
		r.RelayedAt = e.now.Mono
		return
	}
	if r.tried {
		r.Ignored++
	}
	r.HeardAt, r.tried = e.now.Mono, false
}

func (e *Endpoint) recordTry(t *Transfer) {
	t.tries++
	if e.records == nil {
		return
	}
	r := e.recordOf(t.to)
	if r.Unanswered == 0 {
		r.AskedAt = e.now.Mono
	}
	r.Unanswered, r.TriedAt, r.tried = r.Unanswered+1, e.now.Mono, true
}

// recordAck takes any acknowledgement, even of a message that has been cancelled.
func (e *Endpoint) recordAck(h header, roundTrip time.Duration) {
	if e.records == nil || h.route != direct || h.ask {
		return
	}
	r := e.recordOf(h.from.Peer)
	r.AckedAt, r.RoundTrip = e.now.Mono, e.Unpaused(roundTrip)
	r.Unanswered, r.Ignored, r.tried = 0, 0, false
}

// Outcome returns how often a message has been tried, and when it was acknowledged if it has been.
func (t *Transfer) Outcome() (tries int, ackedAt time.Duration, acked bool) {
	return t.tries, t.ackedAt, t.acked
}

// Message returns the kind and the length of a message that is on its way.
func (t *Transfer) Message() (kind Kind, bytes int) { return t.kind, len(t.body) }
