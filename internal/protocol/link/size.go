package link

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
)

// Some paths lose every datagram above a size, as a tunnel inside a tunnel does. A node that suspects one sends its peer
// padded datagrams of several sizes, and the peer says which came. The largest becomes the node's limit, which its headers
// state. Both it and its peers then cut what is longer into pieces. So nothing above this file knows of sizes.

// sizes are those of the sealed datagrams that are tried. The least fits the 576 bytes that every IPv4 path carries.
var sizes = [...]int{MaxPayload + SealOverhead, 1152, 1024, 768, 512}

const (
	// stallsToDoubt is how often a peer must answer a probe and not get the message before the path is tested.
	// Under strain a queue is the likelier cause, but the retries on such a path may be what strains the node.
	stallsToDoubt, strainedStalls = 2, 6
	// SafeBody is the longest message that is sent only once with no test. Such a message can show no stall, so a longer one has its path tested, once in doubtLasts.
	SafeBody, doubtLasts = 900, 10 * time.Minute
	// sizingRest lies between two tests. A limit is tested again after that, and after twice as long each time.
	sizingRest = 2 * time.Second
	// sizingGap is the most time between the rounds of a test, unless replies have met a queue.
	sizingGap = 100 * time.Millisecond
	// maxPartial bounds the datagrams of which some pieces have come, and maxPieces the pieces of one.
	maxPartial, maxPieces = 256, 8
	// pieceOverhead is a piece's frame, serial number, index and count.
	pieceOverhead = frameOverhead + 4
)

type sizer struct {
	// limit is the longest payload that gets to culprit, or zero. A second test makes it confirmed.
	limit     int
	culprit   Peer
	confirmed bool
	retestGap time.Duration
	retestAt  time.Duration

	// A test of the path to peer is under way while it has rounds left. Otherwise the next may begin at nextAt.
	peer   Peer
	rounds int
	nextAt time.Duration
	// best is the largest size that has come in it, and echoes how often that has.
	best, echoes int
	tested       recent[Addr, bool]

	serial  uint16
	partial []partial
}

// partial is a datagram of which some pieces have come.
type partial struct {
	boot   uint32
	serial uint16
	sent   time.Duration
	pieces [][]byte
}

// Limit returns the largest UDP payload that gets to a peer, if larger ones have been seen to vanish on the way there.
func (e *Endpoint) Limit() (size int, to Peer, ok bool) {
	return e.sizer.limit + SealOverhead, e.sizer.culprit, e.sizer.confirmed
}

// echoesToLimit is how often a size must come while no larger one does. Loss alone does that once in 250,000 tests.
func (e *Endpoint) echoesToLimit() int { return 2 * e.paths.triesToDoubt() }

// sizingRounds is enough for that many echoes, if half of them are lost.
const sizingRounds = 40

// stalled notes that a peer has answered a probe, and has got no more of a message.
func (e *Endpoint) stalled(t *Transfer) {
	if t.stalls++; t.stalls >= stallsToDoubt && !e.Strained() || t.stalls >= strainedStalls {
		e.testSize(t.to)
	}
}

// doubtSize is told of each message that is sent only once.
func (e *Endpoint) doubtSize(to Peer, size int) {
	if size <= SafeBody || e.Strained() {
		return
	}
	if _, tested := e.sizer.tested.get(to.Addr); !tested {
		e.testSize(to)
	}
}

// testSize begins a test, unless one is under way or has just ended.
func (e *Endpoint) testSize(to Peer) {
	if s := &e.sizer; s.rounds == 0 && e.now.Mono >= s.nextAt && e.Punctual() {
		s.peer, s.rounds, s.nextAt, s.best, s.echoes = to, sizingRounds, e.now.Mono, 0, 0
		s.tested.put(to.Addr, true, e.now.Mono, doubtLasts, maxPaths)
	}
}

// nextSizing returns when stepSizing next has work.
func (e *Endpoint) nextSizing() (at time.Duration, ok bool) {
	s := &e.sizer
	if s.rounds > 0 {
		return s.nextAt, true
	}
	return s.retestAt, s.limit > 0
}

func (e *Endpoint) stepSizing() {
	s := &e.sizer
	if at, ok := e.nextSizing(); !ok || e.now.Mono < at {
		return
	}
	if s.rounds == 0 {
		s.retestAt = e.now.Mono + sizingRest
		e.testSize(s.culprit)
		return
	}
	// A peer that has echoed nothing after a few rounds has gone.
	if s.rounds--; s.rounds == 0 || s.best == 0 && s.rounds < sizingRounds-8 {
		e.endSizing(0)
		return
	}
	// Most paths are sound, so the first two rounds try only the largest size, and wait for its echo.
	tried, gap := sizes[:], e.Timeout(s.peer)
	if s.rounds >= sizingRounds-2 {
		tried = tried[:1]
	} else if s.best > 0 {
		gap = min(gap, sizingGap+e.Queueing())
	}
	s.nextAt = e.now.Mono + gap
	for _, size := range tried {
		if size >= s.best && e.affordExtra(kindSize, size) {
			next, h := e.address(s.peer.Addr, e.headerTo(s.peer))
			body := binary.BigEndian.AppendUint16(nil, uint16(size))
			body = append(body, make([]byte, size-SealOverhead-h.longest()-frameOverhead-len(body))...)
			e.transmit(next, h, wire.AppendBytes([]byte{byte(kindSize)}, body))
		}
	}
}

// receiveSize echoes a padded datagram's size, or takes the echo.
func (e *Endpoint) receiveSize(from Peer, kind Kind, body []byte) {
	r, s := wire.NewReader(body), &e.sizer
	switch size := int(r.Uint16()); {
	case r.Err() != nil || !slices.Contains(sizes[:], size):
	case kind == kindSize:
		e.queue(from, Addr{}, byte(kindSized), body[:2], nil)
	case s.rounds == 0 || from.ID != s.peer.ID || size < s.best:
	default:
		if size > s.best {
			s.best, s.echoes = size, 0
		}
		e.rateLimiter.unheard = 0
		if s.echoes++; size == sizes[0] {
			e.endSizing(0)
		} else if s.echoes >= e.echoesToLimit() {
			e.endSizing(size - SealOverhead)
		}
	}
}

// endSizing takes the limit that a test has found, or zero. The node keeps the lowest of any path.
func (e *Endpoint) endSizing(limit int) {
	s := &e.sizer
	s.rounds, s.nextAt = 0, e.now.Mono+sizingRest
	switch {
	case s.limit > 0 && s.peer == s.culprit:
		s.limit, s.confirmed, s.retestGap = limit, limit > 0, min(2*s.retestGap, doubtLasts)
	case limit > 0 && (s.limit == 0 || limit < s.limit):
		s.limit, s.culprit, s.retestGap = limit, s.peer, sizingRest
	default:
		return
	}
	s.retestAt = e.now.Mono + s.retestGap
}

// sendFrames transmits frames for a peer, in pieces if they are longer than either end's limit.
func (e *Endpoint) sendFrames(peer, next Addr, h header, frames []byte) {
	known, _ := e.ways.known.get(peer.process())
	limit := MaxPayload
	for _, stated := range [...]int{e.sizer.limit, known.limit} {
		if stated > 0 {
			limit = min(limit, max(stated, sizes[len(sizes)-1]-SealOverhead))
		}
	}
	if len(frames)+maxHeaderSize+maxExtraSize+guestTagSize <= limit || h.longest()+len(frames) <= limit {
		e.transmit(next, h, frames)
		return
	}
	e.sizer.serial++
	count, index := ceilDiv(len(frames), limit-h.longest()-pieceOverhead), 0
	for piece := range slices.Chunk(frames, ceilDiv(len(frames), count)) {
		body := append(binary.BigEndian.AppendUint16(nil, e.sizer.serial), byte(index), byte(count))
		e.transmit(next, h, wire.AppendBytes([]byte{byte(kindPiece)}, append(body, piece...)))
		index++
	}
}

// joinPiece takes a piece, and returns the datagram's frames if it was the last to come.
func (e *Endpoint) joinPiece(from Sender, body []byte) []byte {
	r, s := wire.NewReader(body), &e.sizer
	serial, index, count, piece := r.Uint16(), int(r.Byte()), int(r.Byte()), r.Rest()
	if len(piece) == 0 || index >= count || count > maxPieces {
		e.drop("malformed")
		return nil
	}
	at := slices.IndexFunc(s.partial, func(p partial) bool {
		return p.boot == from.Boot && p.serial == serial && p.sent == from.Sent && len(p.pieces) == count
	})
	if at < 0 {
		s.partial = slices.DeleteFunc(s.partial, func(p partial) bool { return e.now.Wall-p.sent > maxAge })
		s.partial = append(s.partial[max(len(s.partial)+1-maxPartial, 0):], partial{from.Boot, serial, from.Sent, make([][]byte, count)})
		at = len(s.partial) - 1
	}
	pieces := s.partial[at].pieces
	if pieces[index] = bytes.Clone(piece); slices.ContainsFunc(pieces, func(p []byte) bool { return p == nil }) {
		return nil
	}
	s.partial = slices.Delete(s.partial, at, at+1)
	return slices.Concat(pieces...)
}
