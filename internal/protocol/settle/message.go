package settle

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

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
	// Small rows are mostly the same heads and names. So a request of up to maxPacked bytes is compressed
	// if that helps, unless it is one row of over smallRow.
	maxPacked, smallRow = 2 * requestBytes, 4 << 10
)

// The flags of a request. The usual ones fit into the first byte.
const (
	checks      = 1 << iota // it has a check
	wantsToDrop             // the sender holds rows that it does not make
	stops                   // it is stopping
	bare                    // it is only one row, in the short form
	lastResort              // it is stopping, and knows no peer that has joined
	spareCopy               // the sender sees to the row's other copies itself
	packed                  // all that follows the flags is compressed
	oneSided                // its sums may be of one side of a cut
	orphans                 // a holder of the shard has stopped
	hasMarks                // it ends with marks of dropped rows
)

// request gives a replica rows, offers it others, and may check that it has all the rest.
type request struct {
	shard Shard
	flags uint64
	// named is a hash of the replicas that the receiver last named. Before it has, it is of those that the sender expects, which are not sent.
	named    uint16
	expected []link.Peer
	rows     []Row
	// needed is how many of them the receiver is known to lack. The others go only if they are small. It is not sent.
	needed int
	// offers are rows without their bodies.
	offers []Row
	// patch, if not nil, goes in the place of the first row. isMisfit is set by a receiver that has failed to apply one.
	patch    *patch
	isMisfit bool
	// oneSidedFor is in whole seconds, and goes with the flag oneSided.
	oneSidedFor time.Duration
	check       check
	// marks are those of dropped.go.
	marks []Row
}

// check is a digest of the keys and weights of some of a shard's rows.
type check struct {
	// It covers the periods that lie between from and to, and the sources that have one of these hashes, if there are any.
	from, to int64
	scope    []uint32
	digest   uint64
	// lag is by how many whole hours the sender ages its rows behind its clock.
	lag int
}

// The flags of a response.
const (
	differs      = 1 << iota // the check has failed, and buckets follow
	releases                 // the sender is no replica, and all that are have the receiver's rows
	renames                  // the replicas are not those last named, and follow
	unsaved                  // the sender is stopping, and the receiver's disk has not taken the rows in time
	prompt                   // the receiver's store is Prompt
	plain                    // it has no floors and wants nothing, so those fields are left out
	takesPatches             // it applies a patch in the last offer
	misfit                   // it has tried to, and lacks a base
)

// response is the reply to a request.
type response struct {
	flags byte
	// floors say which rows the replica has no room for.
	floors floors
	// capacity is the number of bits in its ceiling.
	capacity byte
	// wanted has a bit for each offer.
	wanted []byte
	named  []link.Peer
	// buckets are the digests of the parts of the check.
	buckets map[int]uint64
}

func (a *response) wants(offer int) bool { return a.wanted[offer/8]&(1<<(offer%8)) != 0 }

func (s Source) hash() uint32 {
	return uint32(ident.Mix(s.ID.Node, uint64(s.ID.Region)<<32|uint64(s.Boot), uint64(s.Level)))
}

func (c *check) covers(e *entry) bool {
	return e.Start >= c.from && e.End() <= c.to && (len(c.scope) == 0 || slices.Contains(c.scope, e.hash()))
}

// bucket numbers the part of a shard that is compared as one: a quarter of an hour's minutes, or a day's hours.
func (p Period) bucket() int {
	if p.Span <= Minute {
		return int(p.Start/900) << 1
	}
	return int(p.Start/Day.Seconds())<<1 | 1
}

// A digest has 48 bits. In a fleet of 200,000, two that should differ are then equal about once in centuries.
const digestBytes, digestMask = 6, 1<<48 - 1

func appendDigest(b []byte, digest uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(digest>>32)), uint32(digest))
}

// appendSeconds takes a byte less for whole minutes, which a check's times nearly always are.
func appendSeconds(b []byte, seconds int64) []byte {
	if seconds%60 == 0 {
		return binary.AppendUvarint(b, uint64(seconds/60)<<1)
	}
	return binary.AppendUvarint(b, uint64(seconds)<<1|1)
}

func readSeconds(r *wire.Reader) int64 {
	n := r.Uvarint()
	if n&1 == 0 {
		return int64(n>>1) * 60
	}
	return int64(n >> 1)
}

// digests returns the digest of each bucket that a check covers, and their sum.
func (sh *shard) digests(c *check) (buckets map[int]uint64, sum uint64) {
	buckets = map[int]uint64{}
	for i := range sh.rows {
		if e := &sh.rows[i]; c.covers(e) && !sh.isSought(e.Key) {
			hash := ident.Mix(ident.Mix(e.ID.Node, uint64(e.ID.Region)<<32|uint64(e.Boot), uint64(e.Level)), uint64(e.Booked)<<34+uint64(e.Start)<<2+uint64(e.Span), e.weight)
			buckets[e.bucket()], sum = (buckets[e.bucket()]+hash)&digestMask, (sum+hash)&digestMask
		}
	}
	return buckets, sum
}

func hashPeers(peers []link.Peer) uint16 { return uint16(xxhash.Sum64(appendPeers(nil, peers))) }

func appendRows(b []byte, rows []Row) []byte {
	b = wire.AppendInt(b, len(rows))
	for _, row := range rows {
		b = wire.AppendBytes(binary.AppendUvarint(row.Append(b), row.Weight), row.Body)
	}
	return b
}

func readRows(r *wire.Reader, limit int) []Row {
	return readList(r, limit, func() Row { return Row{Key: ReadKey(r), Weight: r.Uvarint(), Body: bytes.Clone(r.Bytes(r.Len()))} })
}

func readShard(r *wire.Reader) Shard {
	name := Shard(readSource(r))
	if name.Level == Process || name.Level == Live {
		r.Fail("no such shard")
	}
	return name
}

// appendBare writes the usual request's one row. Its weight is as a rule just over OnTime, and its source the sender's process.
func appendBare(b []byte, row Row, sender Source) []byte {
	if weight := (row.Weight ^ OnTime) << 1; row.Source == sender {
		b = binary.AppendUvarint(b, weight)
	} else {
		b = row.Source.Append(binary.AppendUvarint(b, weight|1))
	}
	return wire.AppendBytes(row.appendTimes(b), row.Body)
}

func readBare(r *wire.Reader, source Source) Row {
	weight := r.Uvarint()
	if weight&1 != 0 {
		source = readSource(r)
	}
	return Row{Key: readTimes(r, source), Weight: weight>>1 ^ OnTime, Body: bytes.Clone(r.Bytes(r.Len()))}
}

// append writes a request of some process's.
func (q *request) append(b []byte, from Source) []byte {
	flagsAt := len(b)
	if q.marks != nil {
		q.flags |= hasMarks
	}
	b = binary.AppendUvarint(b, q.flags)
	restAt := len(b)
	if rows, offers := q.sent(); len(rows) == 1 && len(offers) == 0 && rows[0].Weight < 1<<63 {
		b[flagsAt] |= bare
		b = appendBare(b, rows[0], from)
	} else {
		b = appendRows(appendRows(Source(q.shard).Append(b), rows), offers)
	}
	if q.flags&oneSided != 0 {
		b = wire.AppendInt(b, int(q.oneSidedFor/time.Second))
	}
	if c := &q.check; q.flags&checks != 0 {
		b = binary.BigEndian.AppendUint16(b, q.named)
		b = wire.AppendInt(appendSeconds(appendSeconds(b, c.to), c.to-c.from), len(c.scope))
		for _, hash := range c.scope {
			b = binary.BigEndian.AppendUint32(b, hash)
		}
		if b = appendDigest(b, c.digest); c.lag > 0 || q.marks != nil {
			b = wire.AppendInt(b, c.lag)
		}
	}
	if q.marks != nil {
		b = appendRows(b, q.marks)
	}
	if rest := b[restAt:]; len(rest) <= smallRow || len(q.rows) > 1 && len(rest) <= maxPacked {
		if block := wire.AppendBytes(nil, snappy.Encode(nil, rest)); len(block) < len(rest) {
			b[flagsAt] |= packed
			b = append(b[:restAt], block...)
		}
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

func readRequest(r *wire.Reader, from Source) *request {
	q := &request{flags: r.Uvarint()}
	if q.flags&packed != 0 {
		unpack(r)
	}
	if q.flags&bare != 0 {
		q.rows = []Row{readBare(r, from)}
		q.shard = q.rows[0].Shard()
	} else {
		q.shard, q.rows, q.offers = readShard(r), readRows(r, maxRows), readRows(r, maxOffers)
	}
	if q.flags&oneSided != 0 {
		q.oneSidedFor = time.Duration(r.Int(int(mergesIn/time.Second))) * time.Second
	}
	if c := &q.check; q.flags&checks != 0 {
		q.named, c.to = r.Uint16(), readSeconds(r)
		c.from, c.scope, c.digest = c.to-readSeconds(r), readList(r, maxScope, r.Uint32), r.Fixed(digestBytes)
		if r.Len() > 0 {
			c.lag = r.Int(maxLag)
		}
	}
	if q.flags&hasMarks != 0 {
		q.marks = readMarks(r)
	}
	for _, row := range slices.Concat(q.rows, q.offers) {
		if row.Shard() != q.shard || (row.Level >= Live) != (row.Span == Epoch) || row.Booked != 0 && (row.Level > Fleet || row.Span == Day) {
			r.Fail("a row is on the wrong shard")
		}
	}
	return q
}

func (a *response) append(b []byte) []byte {
	if a.floors == (floors{}) && len(a.wanted) == 0 {
		b = append(b, a.flags|plain, a.capacity)
	} else {
		b = wire.AppendBytes(a.floors.append(append(b, a.flags, a.capacity)), a.wanted)
	}
	if a.flags&renames != 0 {
		b = appendPeers(b, a.named)
	}
	if a.flags&differs != 0 {
		b = wire.AppendInt(b, len(a.buckets))
		last := 0
		for _, bucket := range slices.Sorted(maps.Keys(a.buckets)) {
			b, last = appendDigest(wire.AppendInt(b, bucket-last), a.buckets[bucket]), bucket
		}
	}
	return b
}

func readResponse(r *wire.Reader) *response {
	a := &response{flags: r.Byte(), capacity: r.Byte(), buckets: map[int]uint64{}}
	if a.flags&plain == 0 {
		a.floors, a.wanted = readFloors(r), r.Bytes(maxOffers/8)
	}
	a.flags &^= plain
	if a.flags&renames != 0 {
		a.named = readPeers(r)
	}
	if a.flags&differs != 0 {
		bucket := 0
		for range r.Int(r.Len()) {
			bucket += int(r.Uvarint())
			a.buckets[bucket] = r.Fixed(digestBytes)
		}
	}
	return a
}
