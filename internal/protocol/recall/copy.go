package recall

import (
	"bytes"
	"encoding/binary"
	"slices"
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
	// A copy that nobody waits for takes one small page each calmGap, or shardRate times as much for a shard.
	calmGap, shardRate = 10 * time.Second, 6
)

// cause is why a record is read. Numbers are part of the wire format.
type cause uint8

const (
	// asking is for a user who waits, so its pages carry parity.
	asking cause = iota
	// mending follows the offer of a repair. Its pages are small and far apart.
	mending
	// taking follows any other offer, and is served only while that stands.
	taking
	// collecting is taking, by a reader that may be sent to the sources of some pieces.
	collecting
)

// read asks for a record's pieces from start up to end. The reader names by hash the pieces
// that it has, so a replica of an earlier version copies only what was added.
type read struct {
	key
	names      []string
	start, end int
	cause      cause
	// mayRefer allows the reader to be sent on to an earlier one.
	mayRefer bool
	known    []uint64
	// toward, if not nil, has a node that lacks the record pass the read on to one nearer to that point.
	toward *ident.ID
}

func (m read) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(appendNames(m.key.append(b), m.names), m.start), m.end)
	b = appendHashes(wire.AppendBool(append(b, byte(m.cause)), m.mayRefer), m.known)
	b = wire.AppendBool(b, m.toward != nil)
	if m.toward != nil {
		b = m.toward.Append(b)
	}
	return b
}

func readRead(r *wire.Reader) read {
	m := read{key: readKey(r), names: readNames(r), start: r.Int(maxPieces), end: r.Int(maxPieces), cause: cause(r.Int(int(collecting))), mayRefer: r.Bool()}
	m.key, m.known = m.selecting(m.names), readHashes(r)
	if r.Bool() {
		m.toward = new(ident.ReadID(r))
	}
	return m
}

func appendHashes(b []byte, hashes []uint64) []byte {
	b = wire.AppendInt(b, len(hashes))
	for _, hash := range hashes {
		b = binary.BigEndian.AppendUint64(b, hash)
	}
	return b
}

func readHashes(r *wire.Reader) []uint64 {
	hashes := make([]uint64, r.Int(min(maxPieces, r.Len())))
	for i := range hashes {
		hashes[i] = r.Uint64()
	}
	return hashes
}

// placesOf returns where each hash first comes. A breakdown may have thousands.
func placesOf(hashes []uint64) map[uint64]int {
	places := make(map[uint64]int, len(hashes))
	for i, hash := range slices.Backward(hashes) {
		places[hash] = i
	}
	return places
}

// copying is a record being read from a peer, page by page.
type copying struct {
	service *Service
	key     key
	names   []string
	from    link.Peer
	// toward is the read's, until some node has answered it.
	toward *ident.ID
	// ackBy is that of the first call, and hasOther that of each.
	ackBy    time.Duration
	hasOther func() bool
	cause    cause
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
	// elsewhere are the pieces that the peer has only named, and collected those that their sources have sent.
	elsewhere, collected []reference
	// reading pages are on their way. The next begins at piece next, and has stride pieces.
	reading, next, stride int
	failed                bool
}

func (c *copying) calm() bool { return c.cause == mending }

func (c *copying) start() {
	c.startWith(c.service.known(c.key))
}

func (c *copying) startWith(known [][]byte) {
	c.known, c.hashes, c.pieces, c.size = known, nil, nil, 0
	for _, piece := range c.known {
		c.hashes = append(c.hashes, xxhash.Sum64(piece))
	}
	c.read(0, maxPieces, hasty)
}

// read asks for the pieces from start up to end, when it is their turn.
func (c *copying) read(start, end int, t temper) {
	sv, first := c.service, c.pieces == nil
	c.reading++
	if wait := sv.placing.calmAt - sv.Now.Mono; c.calm() && wait > 0 && !c.stopped() {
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
	if c.calm() {
		sv.placing.calmAt = sv.Now.Mono + sv.Link.Timeout(c.from) // by then the page has come, and set the pace
	}
	m := read{c.key, c.names, start, end, c.cause, first && c.referrals > 0, c.hashes, c.toward}
	sv.call(&call{op: opRead, to: c.from, temper: t, passable: c.toward != nil, hasOther: c.hasOther, ackBy: c.ackBy, until: sv.Now.Mono + 2*patience, done: func(r reply) {
		c.reading--
		c.pace(r.Len())
		c.toward, c.ackBy, c.from = nil, 0, r.from.Peer
		if r.Bool() {
			c.from = link.ReadPeer(r.Reader)
			if r.ok() && m.mayRefer {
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
	if p, wait := &c.service.placing, calmGap*time.Duration(size)/calmPageSize; c.calm() {
		if c.key.lane != engine.Headline {
			wait /= shardRate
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
	for c.next < len(c.pieces) && (c.reading == 0 || c.reading < pagesAtOnce && !c.calm()) {
		start := c.next
		c.next = min(start+c.stride, len(c.pieces))
		c.read(start, c.next, patient)
	}
	switch {
	case c.reading > 0:
	case len(c.elsewhere) > 0:
		c.collect()
	case c.key.matches(c.pieces):
		c.done(c.pieces)
	default:
		c.fail()
	}
}

// In a page each piece has a tag. It is spelt out, referred to its source, or one that the reader has named.
const spelt, referred, firstKnown = 0, 1, 2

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
		switch tag := r.Int(firstKnown + len(c.known) - 1); {
		case tag == spelt:
			c.pieces[i] = bytes.Clone(r.Bytes(link.MaxMessage))
		case tag >= firstKnown:
			c.pieces[i] = c.known[tag-firstKnown]
		case c.cause == collecting:
			c.elsewhere = append(c.elsewhere, reference{i, link.ReadPeer(r), r.Uint64()})
		default:
			r.Fail("an unasked reference")
		}
		c.size += len(c.pieces[i])
		if c.size > maxRecordBytes {
			r.Fail("the record is too large")
		}
	}
	return n
}
