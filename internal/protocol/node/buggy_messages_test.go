package node_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/recall"
)

// buggy makes messages that are well formed and whose digests fit, with odd values in their fields.
type buggy struct {
	*rand.Rand
	serial int
	log    []string
}

func oneOf[T any](b *buggy, all ...T) T { return all[b.IntN(len(all))] }

// or returns the sound value as a rule.
func (b *buggy) or(sound, most int) int {
	if b.IntN(4) > 0 {
		return sound
	}
	return min(oneOf(b, 0, 1, 2, 3, 5, 63, 64, 65, 1000, most/2+1, most-1, most), most)
}

func (b *buggy) region() string {
	return oneOf(b, "fra", "fra", "sin", "sin", "", "FRA", "gru", "\xff", strings.Repeat("z", 128))
}

func (b *buggy) peer() link.Peer {
	c := config(b.IntN(6))
	return oneOf(b, link.Peer{ID: ident.Of(c.Region, c.Name), Addr: link.AddrOf(c.Addr)}, link.Peer{ID: ident.Of(c.Region, "x"), Addr: link.AddrOf(c.Addr)}, link.Peer{})
}

func (b *buggy) summary(epoch int64, at ident.Prefix, counted int) *summary.Summary {
	var readings summary.Readings
	for i := range b.IntN(4) {
		labels, _ := summary.NewLabels(oneOf(b, nil, map[string]string{"route": fmt.Sprint(i)}))
		_ = readings.Add(&summary.Batch{Labels: labels, Gauges: map[string]float64{oneOf(b, "latency", "requests"): 1},
			Counters: map[string]uint64{oneOf(b, "requests", "hits"): oneOf[uint64](b, 1, math.MaxInt64/4)}, Distributions: map[string][]float64{"size": {1e308, 2}}})
	}
	s := readings.Freeze(summary.Origin{ID: at.First(), Name: "x", Epoch: epoch})
	if b.IntN(3) > 0 {
		s = oneOf(b, s.Headline, s.HeadlineWithLabels)(summary.Names{})
	}
	if s.Prefix, s.Counted = at, counted; counted == 0 {
		s.Metrics = nil
	}
	s.Idle = b.or(0, summary.MaxNodes-counted)
	s.Feeding, s.Incomplete, s.SeriesShards, s.Clones = b.or(counted, counted), b.or(0, counted), b.or(s.SeriesShards, summary.MaxNodes), b.or(0, summary.MaxNodes)
	s.Leaving, s.Stopping = b.or(0, counted), b.or(0, counted)
	s.Fingerprint = oneOf(b, b.Uint64(), b.Uint64(), 1, 0)
	if b.IntN(12) == 0 {
		s.Epochs = oneOf(b, 1, 2, 1<<19)
		s.FirstEpoch = epoch - int64(s.Epochs) + 1
	}
	return s
}

func (b *buggy) prefix() ident.Prefix {
	id := b.peer().ID
	return oneOf(b, ident.Fleet, ident.Fleet, ident.Fleet, ident.Fleet, id.Prefix(ident.RegionDepth), id.Prefix(ident.LeafDepth))
}

func (b *buggy) rows(counted int) (rows []total.Region) {
	const most = math.MaxInt32 / 8
	for i := range oneOf(b, 0, 1, 2, 2, 2, 4) {
		r := total.Region{Name: []string{"fra", "sin"}[i%2], Counted: b.or(counted/2, most), Idle: b.or(0, most), Expected: b.or(counted/2, most)}
		if b.IntN(3) == 0 {
			r.Name, r.Leaving, r.Stopping, r.Clones = b.region(), b.or(0, most), b.or(0, most), b.or(0, most)
		}
		rows = append(rows, r)
	}
	return rows
}

func (b *buggy) header(epoch int64, lane, counted, idle, recounts int, digest uint64) []byte {
	b.serial++
	role := oneOf(b, 0, 1, 3, 4)
	h := wire.AppendInt(append(binary.BigEndian.AppendUint16(nil, uint16(epoch)), byte(lane)), oneOf(b, 0, 0, 4, b.IntN(2048))<<3|role)
	h = wire.AppendInt(wire.AppendInt(wire.AppendInt(h, b.or(b.serial+100, math.MaxInt32)), b.or(0, 15)), counted+idle)
	if counted+idle == 0 {
		return h
	}
	return binary.BigEndian.AppendUint64(wire.AppendInt(wire.AppendInt(h, idle), recounts), digest)
}

func (b *buggy) roll() (keys roll.Roll) {
	for range 1 + b.IntN(3) {
		keys = keys.Plus(roll.Of(oneOf(b, roll.KeyOf(b.peer().ID, b.IntN(4) > 0), roll.Key(b.Uint64()), math.MaxUint64)))
	}
	return keys
}

func (b *buggy) book(m []byte) []byte {
	pages := b.IntN(3)
	m = wire.AppendInt(m, pages)
	for range pages {
		m = b.roll().Append(binary.BigEndian.AppendUint32(m, ident.RegionOf(b.region())), roll.Bases{})
	}
	return m
}

func (b *buggy) news(h, whole []byte, onto uint64, revision []byte) frame {
	m := wire.AppendBytes(h, whole)
	if revision == nil {
		m = append(m, 0)
	} else {
		m = wire.AppendBytes(binary.BigEndian.AppendUint64(append(m, 1), onto), revision)
	}
	blocks := b.IntN(3)
	m = wire.AppendInt(b.book(b.book(append(b.peer().Addr.Append(m), 0))), blocks)
	for range blocks {
		m = wire.AppendBytes(b.prefix().Append(m), b.roll().Append(nil, roll.Bases{})[b.IntN(2):])
	}
	return frame{byte(link.KindTotal), m}
}

func (b *buggy) message(epoch int64, held *total.Total) []frame {
	counted, recounts := b.or(6, summary.MaxNodes), b.or(0, 8)
	version := func(recounts int, t *total.Total) []byte {
		return wire.AppendBytes(wire.AppendInt(nil, recounts), t.Bytes())
	}
	switch b.IntN(7) {
	case 0, 1:
		s, rows := b.summary(epoch, b.prefix(), counted), b.rows(counted)
		b.log = append(b.log, fmt.Sprintf("total %+v %+v", s.Head, rows))
		whole := version(recounts, total.New(s, rows))
		return []frame{b.news(b.header(epoch, 0, counted, s.Idle, recounts, xxhash.Sum64(whole)|1), whole, 0, nil)}
	case 2:
		if held == nil {
			return nil
		}
		s, rows := b.summary(held.Epoch, ident.Fleet, b.or(1, 1000)), b.rows(2)
		b.log = append(b.log, fmt.Sprintf("revision %+v %+v", s.Head, rows))
		revision := held.AppendRevision(nil, s.Append(nil), rows)
		v, err := held.ReadRevision(revision, summary.Decode)
		if err != nil {
			return nil
		}
		next, err := held.Revise(v)
		if err != nil {
			return nil
		}
		return []frame{b.news(b.header(held.Epoch, 0, next.Counted, next.Idle, 0, xxhash.Sum64(version(0, next))|1), nil, xxhash.Sum64(version(0, held))|1, revision)}
	case 3:
		lane, size := b.or(1, 127), b.or(100, math.MaxInt32)
		var frames []frame
		var digests []byte
		var fingerprint uint64
		for range oneOf(b, 0, 1, 1, 1, 2, 3) {
			s := b.summary(epoch+int64(b.or(0, 1)), b.prefix(), counted)
			b.log = append(b.log, fmt.Sprintf("layer %+v", s.Head))
			encoded := s.Append(nil)
			sum := binary.BigEndian.AppendUint64(nil, xxhash.Sum64(encoded))
			layer := append(append(append(binary.AppendVarint(nil, epoch), byte(lane)), sum...), 0)
			frames, digests, fingerprint = append(frames, frame{byte(link.KindLayer), wire.AppendBytes(append(layer, sum...), encoded)}), append(digests, sum...), fingerprint+s.Fingerprint
		}
		whole := binary.BigEndian.AppendUint64(append(wire.AppendInt(wire.AppendInt(nil, recounts), counted), 0), oneOf(b, fingerprint, fingerprint, 0, 7))
		whole = append(wire.AppendInt(wire.AppendInt(wire.AppendInt(b.peer().Append(whole), size), b.or(size, size)), len(digests)/8), digests...)
		b.log = append(b.log, fmt.Sprintf("outline lane %d counted %d size %d", lane, counted, size))
		return append([]frame{b.news(b.header(epoch, lane, counted, 0, recounts, xxhash.Sum64(whole)|1), whole, 0, nil)}, frames...)
	case 4:
		region := b.region()
		s := b.summary(epoch+int64(b.IntN(3)), ident.Of(region, oneOf(b, "x", "edge-0", "edge-2")).Prefix(ident.LeafDepth), b.or(1, summary.MaxNodes))
		b.log = append(b.log, fmt.Sprintf("leaf %q %+v", region, s.Head))
		return []frame{{byte(link.KindHandOver), wire.AppendBytes(nil, append(append(s.Append(nil), region...), byte(len(region))))}}
	case 5:
		region, keys := b.region(), b.roll()
		s := b.summary(epoch, ident.Of(region, "x").Prefix(oneOf(b, ident.RegionDepth, 5, ident.LeafDepth)), keys.Counted())
		s.Idle = len(keys) - s.Counted
		b.log = append(b.log, fmt.Sprintf("offer %q %+v", region, s.Head))
		return []frame{{byte(link.KindOffer), wire.AppendBytes(keys.Append(wire.AppendBytes(append(b.header(epoch, b.or(0, 127), 0, 0, 0, 0), 1), region), roll.Bases{}), s.Append(nil))}}
	}
	kind, m := link.KindFloors, b.floors(epoch)
	if b.IntN(2) == 0 {
		kind, m = link.KindRoster, b.entries(epoch)
	}
	b.log = append(b.log, fmt.Sprintf("%v %x", kind, m))
	return []frame{{byte(kind), m}}
}

// date appends a time near an epoch, or any.
func (b *buggy) date(m []byte, epoch int64) []byte {
	return binary.AppendVarint(m, int64(b.or(int(epoch*10_000), math.MaxInt/4_000_000)))
}

func (b *buggy) floors(epoch int64) []byte {
	rows := 1 + b.IntN(2)
	m := append(binary.BigEndian.AppendUint32([]byte{byte(b.IntN(16))}, 7), 0, byte(rows))
	for range rows {
		item := b.date(wire.AppendInt(wire.AppendInt(wire.AppendBytes(nil, b.region()), b.or(3, summary.MaxNodes)), b.or(0, total.MaxFalls)), epoch)
		item = append(wire.AppendInt(b.date(b.date(item, epoch), epoch), b.or(0, summary.MaxNodes)), byte(b.IntN(2)))
		for range 5 {
			item = wire.AppendInt(item, b.or(1, summary.MaxNodes))
		}
		m = wire.AppendBytes(m, item)
	}
	return m
}

func (b *buggy) entries(epoch int64) []byte {
	id, bits := ident.Of(b.region(), oneOf(b, "x", "edge-0", "edge-2")), b.or(0, 8)
	entry := b.date(append(binary.BigEndian.AppendUint64(nil, id.Node), byte(b.IntN(6))), epoch)
	entry = append(wire.AppendInt(entry, b.or(0, math.MaxInt32/2)), 0, 0, 0, 0)
	part := wire.AppendBytes(append(id.Prefix(b.or(0, 11)).Append(nil), byte(b.IntN(6)), 1), entry)
	part = append(wire.AppendInt(wire.AppendInt(b.date(part, epoch), b.or(3, summary.MaxNodes)), b.or(0, total.MaxFalls)), 0, byte(bits))
	return wire.AppendBytes(append(binary.AppendVarint([]byte{byte(b.IntN(4))}, epoch), 1), append(part, make([]byte, 4<<bits)...))
}

// The asks whose replies carry figures, as internal/protocol/messages.md numbers them.
const askRead, askTotals = 1, 4

// reply makes the answer to an ask, or returns nil if that carries no figures.
func (b *buggy) reply(ask []byte) []byte {
	r := wire.NewReader(ask)
	m := append(binary.BigEndian.AppendUint32(nil, r.Uint32()), 1)
	switch r.Byte() {
	case askTotals:
		counted := b.or(6, summary.MaxNodes)
		s, rows := b.summary(base+1+b.Int64N(4), b.prefix(), counted), b.rows(counted)
		covers := oneOf(b, 0, 0, 1, 1, 2, 3, 64)
		s.SeriesShards = min(covers, 1) * oneOf(b, covers, 1, 5)
		b.log = append(b.log, fmt.Sprintf("entry with %d covers %+v %+v", covers, s.Head, rows))
		m = wire.AppendInt(wire.AppendBytes(append(m, 1), total.New(s, rows).Bytes()), covers)
		for range covers {
			m = binary.BigEndian.AppendUint64(wire.AppendInt(m, b.or(counted, summary.MaxNodes)), oneOf[uint64](b, 0, 7))
		}
		return append(m, 0, 0, 0, 0)
	case askRead:
		epoch, _, form, version := r.Varint(), r.Byte(), recall.Form(r.Byte()), r.Uint64()
		at := ident.Fleet
		if form == recall.Regions {
			at = ident.Of(b.region(), "x").Prefix(oneOf(b, ident.RegionDepth, ident.LeafDepth))
		}
		s := b.summary(epoch, at, b.or(4, summary.MaxNodes))
		s.Fingerprint = version
		b.log = append(b.log, fmt.Sprintf("piece of form %d %+v", form, s.Head))
		return wire.AppendBytes(append(m, 0, 0, 1, 1, 0), s.Append(nil))
	}
	return nil
}

// forgeReplies returns a network's rewrite that replaces some replies which fit one datagram.
func (b *buggy) forgeReplies() func(datagram) []byte {
	asks := map[uint32][]byte{}
	return func(d datagram) []byte {
		header, frames := split(d.payload)
		for i, f := range frames {
			r := wire.NewReader(f.body)
			if r.Uvarint(); f.kind&0x80 == 0 || r.Uvarint() != 1 || r.Len() < 5 {
				continue
			}
			body := r.Rest()
			switch id := binary.BigEndian.Uint32(body); link.Kind(f.kind &^ 0x80) {
			case link.KindAsk:
				asks[id] = body
			case link.KindReply:
				if forged := b.reply(asks[id]); forged != nil && b.IntN(2) == 0 {
					frames[i].body = slices.Concat(f.body[:len(f.body)-len(body)], forged)
				}
			}
		}
		return join(header, frames...)
	}
}
