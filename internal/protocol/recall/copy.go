package recall

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

const (
	// pagesAtOnce hides the round trips that each page spends on its lost fragments.
	pagesAtOnce = 4
	// maxReferrals bounds how often a reader is sent on to an earlier one.
	maxReferrals = 16
	// A copy that nobody waits for takes one small page each calmGap, or stripeRate times as much for a stripe.
	stripeRate = 6
)

// read asks for a record's pieces from start up to end. The reader names by hash the pieces
// that it has, so a holder of an earlier version copies only what was added.
type read struct {
	key
	names      []string
	start, end int
	// calm asks for a small page, and mayRefer allows the reader to be sent on to an earlier one.
	calm, mayRefer bool
	known          []uint64
	// toward, if not nil, has a node that lacks the record pass the read on to one nearer to that point.
	toward *ident.ID
}

func (m read) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(appendNames(m.key.append(b), m.names), m.start), m.end)
	b = wire.AppendInt(wire.AppendBool(wire.AppendBool(b, m.calm), m.mayRefer), len(m.known))
	for _, hash := range m.known {
		b = binary.BigEndian.AppendUint64(b, hash)
	}
	if b = wire.AppendBool(b, m.toward != nil); m.toward != nil {
		b = m.toward.Append(b)
	}
	return b
}

func readRead(r *wire.Reader) read {
	m := read{key: readKey(r), names: readNames(r), start: r.Int(maxPieces), end: r.Int(maxPieces), calm: r.Bool(), mayRefer: r.Bool()}
	m.key, m.known = m.selecting(m.names), make([]uint64, r.Int(min(maxPieces, r.Len())))
	for i := range m.known {
		m.known[i] = r.Uint64()
	}
	if r.Bool() {
		m.toward = new(ident.ReadID(r))
	}
	return m
}

// copying is a record being read from a peer, page by page.
type copying struct {
	service *Service
	key     key
	names   []string
	from    link.Peer
	// toward is the read's, until some node has answered it.
	toward *ident.ID
	// ackBy is that of the first call.
	ackBy time.Duration
	calm  bool
	// referrals is how many more times the reader may be sent on to an earlier one.
	referrals int
	// stopped ends the copy early. Done gets the checked pieces, or nil.
	stopped func() bool
	done    func(pieces [][]byte)

	// known is pieces that need not travel, and hashes their names.
	known  [][]byte
	hashes []uint64
	pieces [][]byte
	size   int
	// reading pages are on their way. The next begins at piece next, and has stride pieces.
	reading, next, stride int
	failed                bool
}

func (c *copying) start() {
	c.known = c.service.known(c.key)
	for _, piece := range c.known {
		c.hashes = append(c.hashes, xxhash.Sum64(piece))
	}
	c.read(0, maxPieces, hasty)
}

// read asks for the pieces from start up to end, when it is their turn.
func (c *copying) read(start, end int, t temper) {
	sv, first := c.service, c.pieces == nil
	c.reading++
	if wait := sv.placing.calmAt - sv.Now.Mono; c.calm && wait > 0 && !c.stopped() {
		sv.After(wait, func() {
			c.reading--
			c.read(start, end, t)
		})
		return
	}
	if c.stopped() {
		sv.After(0, c.fail)
		return
	}
	if c.calm {
		sv.placing.calmAt = sv.Now.Mono + sv.Link.Timeout(c.from) // by then the page has come, and set the pace
	}
	m := read{c.key, c.names, start, end, c.calm, first && c.referrals > 0, c.hashes, c.toward}
	sv.call(&call{op: opRead, to: c.from, temper: t, passable: c.toward != nil, ackBy: c.ackBy, until: sv.Now.Mono + 2*patience, done: func(r reply) {
		c.reading--
		c.pace(r.Len())
		if c.toward, c.ackBy, c.from = nil, 0, r.from.Peer; r.Bool() {
			if c.from = link.ReadPeer(r.Reader); r.ok() && m.mayRefer {
				c.referrals--
				c.read(start, end, t)
				return
			}
			r.Fail("unasked referral")
		}
		r.Reader = readPacked(r.Reader)
		n := c.readPage(r.Reader, start, end)
		switch {
		case c.failed || !r.ok():
			c.fail()
		case first:
			c.stride, c.next = max(n*7/8, 1), n
			c.proceed()
		case start+n < end:
			c.read(start+n, end, patient)
		default:
			c.proceed()
		}
	}}, m.append(nil))
}

// pace holds back the node's next calm page in proportion to the bytes of this one.
func (c *copying) pace(size int) {
	if p, wait := &c.service.placing, calmGap*time.Duration(size)/calmPageSize; c.calm {
		if c.key.lane != engine.Headline {
			wait /= stripeRate
		}
		p.calmAt = max(p.calmAt, c.service.Now.Mono) + wait
	}
}

func (c *copying) fail() {
	if !c.failed {
		c.failed = true
		c.done(nil)
	}
}

// proceed keeps several pages on their way, each of about as many pieces as the first.
func (c *copying) proceed() {
	for c.next < len(c.pieces) && (c.reading == 0 || c.reading < pagesAtOnce && !c.calm) {
		start := c.next
		c.next = min(start+c.stride, len(c.pieces))
		c.read(start, c.next, patient)
	}
	switch {
	case c.reading > 0:
	case c.key.matches(c.pieces):
		c.done(c.pieces)
	default:
		c.fail()
	}
}

// readPage takes at least one piece, and returns how many.
func (c *copying) readPage(r *wire.Reader, start, end int) int {
	count, n := r.Int(maxPieces), r.Int(maxPieces)
	if c.pieces == nil {
		c.pieces = make([][]byte, count)
	}
	if n == 0 || count != len(c.pieces) || start+n > min(end, count) {
		r.Fail("wrong number of pieces")
	}
	for i := start; i < start+n && r.Err() == nil; i++ {
		if at := r.Int(len(c.known)); at > 0 {
			c.pieces[i] = c.known[at-1]
		} else {
			c.pieces[i] = bytes.Clone(r.Bytes(link.MaxMessage))
		}
		if c.size += len(c.pieces[i]); c.size > maxRecordBytes {
			r.Fail("the record is too large")
		}
	}
	return n
}
