package settle

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A request has at most maxRows rows and maxOffers offers.
	maxRows, maxOffers = 256, 512
	// A check names up to maxScope sources, and otherwise covers all.
	maxScope = 8
	// A request of several rows is compressed if it has up to maxPacked bytes. Small rows are mostly the same heads and names.
	maxPacked = 16 << 10
)

// The flags of a request.
const (
	checks      = 1 << iota // it has a check
	wantsToDrop             // the sender holds rows that it does not make
	stops                   // it is stopping
	bare                    // it is only one row of the sender's own, with no shelf and no id
	lastResort              // it is stopping, and knows no peer that has joined
	spareCopy               // the sender sees to the row's other copies itself
	packed                  // all that follows the flags is compressed
	oneSided                // its sums may be of one side of a cut
)

// request gives a keeper rows, offers it others, and may check that it has all the rest.
type request struct {
	shelf Shelf
	flags byte
	// named is a hash of the keepers that the receiver last named.
	named uint16
	rows  []Row
	// needed is how many of them the receiver is known to lack. The others go only if they are small. It is not sent.
	needed int
	// offers are rows without their bodies.
	offers []Row
	check  check
}

// check is a digest of the keys and weights of some of a shelf's rows.
type check struct {
	// It covers the periods that lie between from and to, and the sources that have one of these hashes, if there are any.
	from, to int64
	scope    []uint32
	digest   uint64
}

// The flags of a response.
const (
	differs   = 1 << iota // the check has failed, and buckets follow
	releases              // the sender is no keeper, and all that are have the receiver's rows
	renames               // the keepers are not those last named, and follow
	unsaved               // the sender is stopping, and the receiver's disk has not taken the rows in time
	prompt                // the receiver's store is Prompt
	outweighs             // the keepers may have heavier copies of some sums, and their bits follow
)

// response is the reply to a request.
type response struct {
	flags byte
	// floor is the time before which the keeper has no room for rows.
	floor int64
	// capacity is the number of bits in its ceiling.
	capacity byte
	// wanted has a bit for each offer.
	wanted []byte
	// heavier has one for each offer, and then for each row.
	heavier []byte
	named   []link.Peer
	// buckets are the digests of the parts of the check.
	buckets map[int]uint64
}

func (s Source) hash() uint32 {
	return uint32(ident.Mix(s.ID.Node, uint64(s.ID.Region)<<32|uint64(s.Boot), uint64(s.Level)))
}

func (c *check) covers(e *entry) bool {
	return e.Start >= c.from && e.End() <= c.to && (len(c.scope) == 0 || slices.Contains(c.scope, e.hash()))
}

// bucket numbers the part of a shelf that is compared as one: a quarter of an hour's minutes, or a day's hours.
func (p Period) bucket() int {
	if p.Span <= Minute {
		return int(p.Start/900) << 1
	}
	return int(p.Start/Day.Seconds())<<1 | 1
}

// digests returns the digest of each bucket that a check covers, and their sum.
func (sh *shelf) digests(c *check) (buckets map[int]uint64, sum uint64) {
	buckets = map[int]uint64{}
	for i := range sh.rows {
		if e := &sh.rows[i]; c.covers(e) {
			hash := ident.Mix(ident.Mix(e.ID.Node, uint64(e.ID.Region)<<32|uint64(e.Boot), uint64(e.Level)), uint64(e.Start)<<2|uint64(e.Span), e.weight)
			buckets[e.bucket()] += hash
			sum += hash
		}
	}
	return buckets, sum
}

func hashPeers(peers []link.Peer) uint16 { return uint16(xxhash.Sum64(appendPeers(nil, peers))) }

func appendRows(b []byte, rows []Row) []byte {
	b = wire.AppendInt(b, len(rows))
	for _, row := range rows {
		b = appendDated(row.Source.Append(b), row)
	}
	return b
}

// appendDated appends all of a row but its source.
func appendDated(b []byte, row Row) []byte {
	return wire.AppendBytes(binary.AppendUvarint(row.append(b), row.Weight), row.Body)
}

func readDated(r *wire.Reader, source Source) Row {
	return Row{Key: Key{source, readPeriod(r)}, Weight: r.Uvarint(), Body: bytes.Clone(r.Bytes(r.Len()))}
}

func readRows(r *wire.Reader, limit int) []Row {
	return readList(r, limit, func() Row { return readDated(r, readSource(r)) })
}

func readShelf(r *wire.Reader) Shelf {
	name := Shelf(readSource(r))
	if name.Level == Process || name.Level == Live {
		r.Fail("no such shelf")
	}
	return name
}

// append writes a request of a node's. The usual one, which has only the node's own minute, has a short form.
func (q *request) append(b []byte, from ident.ID) []byte {
	flagsAt := len(b)
	if len(q.rows) == 1 && len(q.offers) == 0 && q.rows[0].Source == (Source{ID: from, Boot: q.rows[0].Boot}) {
		b = appendDated(binary.BigEndian.AppendUint32(append(b, q.flags|bare), q.rows[0].Boot), q.rows[0])
	} else {
		b = appendRows(appendRows(Source(q.shelf).Append(append(b, q.flags)), q.rows), q.offers)
	}
	if c := &q.check; q.flags&checks != 0 {
		b = binary.BigEndian.AppendUint16(b, q.named)
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, int(c.to)), int(c.to-c.from)), len(c.scope))
		for _, hash := range c.scope {
			b = binary.BigEndian.AppendUint32(b, hash)
		}
		b = binary.BigEndian.AppendUint64(b, c.digest)
	}
	if rest := b[flagsAt+1:]; len(q.rows) > 1 && len(rest) <= maxPacked {
		b[flagsAt] |= packed
		b = wire.AppendBytes(b[:flagsAt+1], snappy.Encode(nil, rest))
	}
	return b
}

// unpack has a reader go on with what its next field decompresses to.
func unpack(r *wire.Reader) {
	block := r.Bytes(r.Len())
	if n, err := snappy.DecodedLen(block); err == nil && n <= maxPacked {
		if plain, err := snappy.Decode(nil, block); err == nil {
			*r = *wire.NewReader(plain)
			return
		}
	}
	r.Fail("rows do not decompress")
}

func readRequest(r *wire.Reader, from ident.ID) *request {
	q := &request{flags: r.Byte()}
	if q.flags&packed != 0 {
		unpack(r)
	}
	if q.flags&bare != 0 {
		q.rows = []Row{readDated(r, Source{ID: from, Boot: r.Uint32()})}
		q.shelf = q.rows[0].Shelf()
	} else {
		q.shelf, q.rows, q.offers = readShelf(r), readRows(r, maxRows), readRows(r, maxOffers)
	}
	if c := &q.check; q.flags&checks != 0 {
		q.named, c.to = r.Uint16(), int64(r.Uvarint())
		c.from, c.scope, c.digest = c.to-int64(r.Uvarint()), readList(r, maxScope, r.Uint32), r.Uint64()
	}
	for _, row := range slices.Concat(q.rows, q.offers) {
		if row.Shelf() != q.shelf || (row.Level >= Live) != (row.Span == Epoch) {
			r.Fail("a row is on the wrong shelf")
		}
	}
	return q
}

func (a *response) append(b []byte) []byte {
	b = wire.AppendBytes(binary.AppendUvarint(append(b, a.flags, a.capacity), uint64(a.floor)), a.wanted)
	if a.flags&renames != 0 {
		b = appendPeers(b, a.named)
	}
	if a.flags&differs != 0 {
		b = wire.AppendInt(b, len(a.buckets))
		last := 0
		for _, bucket := range slices.Sorted(maps.Keys(a.buckets)) {
			b, last = binary.BigEndian.AppendUint64(wire.AppendInt(b, bucket-last), a.buckets[bucket]), bucket
		}
	}
	if a.flags&outweighs != 0 {
		b = wire.AppendBytes(b, a.heavier)
	}
	return b
}

func readResponse(r *wire.Reader) *response {
	a := &response{flags: r.Byte(), capacity: r.Byte(), floor: int64(r.Uvarint()), wanted: r.Bytes(maxOffers / 8), buckets: map[int]uint64{}}
	if a.flags&renames != 0 {
		a.named = readPeers(r)
	}
	if a.flags&differs != 0 {
		bucket := 0
		for range r.Int(r.Len()) {
			bucket += int(r.Uvarint())
			a.buckets[bucket] = r.Uint64()
		}
	}
	if a.flags&outweighs != 0 {
		a.heavier = r.Bytes((maxOffers + maxRows) / 8)
	}
	return a
}
