package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"peerstat/internal/base/wire"
)

const (
	// SealOverhead is what encryption adds: a version byte and a tag.
	SealOverhead = 1 + 16
	// MaxPayload keeps a sealed datagram within 1,232 bytes, the most that every IPv6 path carries.
	MaxPayload = 1232 - SealOverhead
	// MaxBody is the longest message that Send takes, whatever the address family.
	MaxBody = MaxPayload - maxHeaderSize - frameOverhead

	// fixedHeaderSize is all of a header but its addresses: flags, id, boot, time stamp and check.
	fixedHeaderSize = 1 + 12 + 4 + 5 + 2
	maxHeaderSize   = fixedHeaderSize + maxSenderAddrSize + maxAddrSize
	// maxSenderAddrSize is an IPv6 address and a port.
	maxSenderAddrSize = 16 + 2
	// maxExtraSize is a frame of kindExtra with every field.
	maxExtraSize  = 2 + 1 + 2
	frameOverhead = 1 + 2
	reliableBit   = 0x80
	// usualPort is left out of a header.
	usualPort = 7479
)

// route says how a datagram travels.
type route uint8

const (
	direct      route = iota
	toRelay           // hop is the destination
	fromRelay         // hop is the relay
	toLastRelay       // as toRelay, from a relay that needs one itself
)

// The bits of a header's first byte.
const (
	routeBits = 3
	// askBit asks for replies through a relay.
	askBit = 1 << (iota + 1)
	// regionBit, ipv6Bit and portBit each say that the header has that field.
	regionBit
	ipv6Bit
	portBit
	newcomerBit
)

// The flags of a header's extra fields. Those follow it as a frame, so they cost nothing if there are none, and can grow.
const (
	guestBit = 1 << iota
	carriedBit
	limitBit
	guessBit
)

// header opens every datagram. A relay changes only its route and hop.
type header struct {
	route route
	ask   bool
	hop   Addr
	from  Sender
	// abroad is false if the sender is in the destination's region, which is then left out.
	abroad bool
	to     uint16 // see Endpoint.check
	// carried is set if a relay is the usual way to the destination, which then takes the datagram as direct.
	carried bool
	// newcomer is the sender's Endpoint.Newcomer.
	newcomer bool
	// guess is set while the sender has yet to find out whether it is reached at its address.
	guess bool
	// limit is the longest payload that the sender wants, or zero.
	limit int
}

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (a Addr) is6() bool { return !netip.AddrFrom16(a.ip).Is4In6() }

// senderSize returns how many bytes of a header the sender's address takes.
func (a Addr) senderSize() int { return 4 + int(bitIf(a.is6(), 12)+bitIf(a.port != usualPort, 2)) }

func (h header) append(b []byte) []byte {
	addr := h.from.Addr
	flags := bitIf(h.ask, askBit) | bitIf(h.abroad, regionBit) | bitIf(addr.is6(), ipv6Bit) | bitIf(addr.port != usualPort, portBit)
	b = append(b, flags|bitIf(h.newcomer, newcomerBit)|byte(h.route))
	if h.route != direct {
		b = h.hop.Append(b)
	}
	if h.abroad {
		b = binary.BigEndian.AppendUint32(b, h.from.ID.Region)
	}
	b = append(binary.BigEndian.AppendUint64(b, h.from.ID.Node), addr.ip[bitIf(!addr.is6(), 12):]...)
	if addr.port != usualPort {
		b = binary.BigEndian.AppendUint16(b, addr.port)
	}
	b = binary.BigEndian.AppendUint32(b, h.from.Boot)
	ms := h.from.Sent.Milliseconds()
	b = binary.BigEndian.AppendUint32(append(b, byte(ms>>32)), uint32(ms))
	b = binary.BigEndian.AppendUint16(b, h.to)
	extra := bitIf(!addr.Reachable(), guestBit) | bitIf(h.carried, carriedBit) | bitIf(h.limit > 0, limitBit) | bitIf(h.guess, guessBit)
	switch {
	case h.limit > 0:
		return binary.BigEndian.AppendUint16(append(b, byte(kindExtra), 3, extra), uint16(h.limit))
	case extra != 0:
		return append(b, byte(kindExtra), 1, extra)
	}
	return b
}

// longest returns the most bytes that the header takes on its way. A relay puts its own address in it.
func (h header) longest() int {
	var buf [maxHeaderSize + guestTagSize + maxExtraSize]byte
	size := len(h.append(buf[:0]))
	if h.route != direct {
		size += max(maxAddrSize-len(h.hop.Append(buf[:0])), 0)
	}
	return size
}

// readHeader reads a header at a node of the given region, and also returns how many bytes of the
// datagram follow the hop. The time stamp has 40 bits, and is taken to be the one nearest to wall.
func readHeader(r *wire.Reader, region uint32, wall time.Duration) (h header, afterHop int) {
	h, afterHop = readOrigin(r, region, wall)
	h.to = r.Uint16()
	if peek := *r; peek.Len() > 0 && Kind(peek.Byte()) == kindExtra {
		_, _, body := readFrame(r)
		extra := wire.NewReader(body)
		flags := extra.Uvarint()
		if flags&guestBit != 0 {
			h.from.Addr = h.from.Addr.Guest(h.from.Boot)
		}
		if h.carried, h.guess = flags&carriedBit != 0, flags&guessBit != 0; flags&limitBit != 0 {
			h.limit = int(extra.Uint16())
		}
	}
	return h, afterHop
}

// readOrigin reads a header as far as the time stamp. That much is the same in every format.
func readOrigin(r *wire.Reader, region uint32, wall time.Duration) (h header, afterHop int) {
	flags := r.Byte()
	h = header{route: route(flags & routeBits), ask: flags&askBit != 0, abroad: flags&regionBit != 0, newcomer: flags&newcomerBit != 0}
	if h.route != direct {
		h.hop = ReadAddr(r)
	}
	afterHop = r.Len()
	if h.abroad {
		region = r.Uint32()
	}
	h.from.ID.Region, h.from.ID.Node = region, r.Uint64()
	h.from.Addr = Addr{ip: [16]byte{10: 0xff, 11: 0xff}, port: usualPort}
	skip := int(bitIf(flags&ipv6Bit == 0, 12))
	copy(h.from.Addr.ip[skip:], r.Take(16-skip))
	if flags&portBit != 0 {
		h.from.Addr.port = r.Uint16()
	}
	h.from.Boot = r.Uint32()
	now := wall.Milliseconds()
	h.from.Sent = time.Duration(now+(int64(r.Fixed(5))-now)<<24>>24) * time.Millisecond
	return h, afterHop
}

func readFrame(r *wire.Reader) (kind Kind, reliable bool, body []byte) {
	first := r.Byte()
	return Kind(first &^ reliableBit), first&reliableBit != 0, r.Bytes(MaxPayload)
}

// HeaderSize returns where a plaintext datagram's frames begin.
func HeaderSize(payload []byte) int {
	r := wire.NewReader(payload)
	readHeader(r, 0, 0)
	return len(payload) - r.Len()
}

// Describe splits a plaintext datagram's bytes by kind of message. The first
// message is charged with the header, so the sizes add up to len(payload).
func Describe(payload []byte, each func(kind string, bytes int)) {
	r := wire.NewReader(payload[HeaderSize(payload):])
	for left := len(payload); left > 0; left = r.Len() {
		kind, _, _ := readFrame(r)
		each(kind.String(), left-r.Len())
	}
}

// OnlySettles reports whether a plaintext datagram has nothing but settlement's messages and their acknowledgements.
func OnlySettles(payload []byte) bool {
	return onlySettles(*wire.NewReader(payload[HeaderSize(payload):]))
}

func onlySettles(frames wire.Reader) bool {
	for frames.Len() > 0 {
		kind, _, body := readFrame(&frames)
		if ack := wire.NewReader(body); kind == kindAck {
			_, _, _ = ack.Uvarint(), ack.Uint16(), ack.Bytes(MaxPayload)
			kind = Kind(ack.Byte())
		}
		if !kind.Settles() {
			return false
		}
	}
	return true
}
