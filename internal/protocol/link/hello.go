package link

import (
	"encoding/binary"
	"time"

	"peerstat/internal/base/wire"
)

// Welcome is a peer's reply to Hello. It arrives whatever the two clocks and epoch
// lengths are, so that a node can find out why nothing else does.
type Welcome struct {
	From Sender
	// Asked is the address that the Hello went to.
	Asked Addr
	// Epoch is the peer's epoch length.
	Epoch time.Duration
	// Ahead is how far the peer's clock seemed to be ahead, over this RoundTrip.
	Ahead, RoundTrip time.Duration
	// AtSource is set if the reply went to the Hello's source, not to the advertised address.
	AtSource bool
	// Vouched is the peer's Endpoint.Vouched.
	Vouched bool
}

// handshake is the body of both a Hello and its Welcome, so the reply is no longer than the request.
type handshake struct {
	epoch    time.Duration // the sender's
	atSource bool
	boot     uint32        // the asker's, like the rest
	sent     time.Duration // monotonic
	asked    Addr
	vouched  bool // the sender's
}

// Hello asks whoever is at an address to identify itself. With atSource the reply
// goes to where the datagram came from, which tests the advertised address.
func (e *Endpoint) Hello(to Addr, atSource bool) {
	// A node whose clock the fleet vouches for only asks because its total is late, as it is on a starved host.
	if e.Vouched && !e.Punctual() || !e.affordExtra(kindHello, 0) {
		e.drop("allowance")
		return
	}
	e.sendHandshake(to, kindHello, handshake{atSource: atSource, boot: e.boot, sent: e.now.Mono, asked: to})
}

func (e *Endpoint) sendHandshake(to Addr, kind Kind, m handshake) {
	b := binary.BigEndian.AppendUint32(nil, uint32(e.epoch.Milliseconds()))
	b = binary.BigEndian.AppendUint32(wire.AppendBool(b, m.atSource), m.boot)
	b = m.asked.Append(binary.AppendVarint(b, m.sent.Microseconds()))
	b = wire.AppendBool(b, e.Vouched)
	if kind == kindHello {
		// The reply's header may hold a longer address than this one's.
		b = append(b, make([]byte, maxSenderAddrSize-e.self.Addr.senderSize())...)
	}
	e.transmit(to, header{from: e.sender(), abroad: true}, wire.AppendBytes([]byte{byte(kind)}, b))
}

func (e *Endpoint) receiveHandshake(source Addr, h header, frames *wire.Reader) {
	kind, _, body := readFrame(frames)
	r := wire.NewReader(body)
	m := handshake{epoch: time.Duration(r.Uint32()) * time.Millisecond, atSource: r.Bool(), boot: r.Uint32()}
	m.sent, m.asked = time.Duration(r.Varint())*time.Microsecond, ReadAddr(r)
	m.vouched = r.Len() > 0 && r.Bool()
	roundTrip := e.now.Mono - m.sent
	sameEpoch := m.epoch == e.epoch.Truncate(time.Millisecond)
	switch {
	case r.Err() != nil:
		e.drop("malformed")
	case kind == kindHello && m.atSource:
		e.sendHandshake(source, kindWelcome, m)
	case kind == kindHello:
		e.sendHandshake(h.from.Addr, kindWelcome, m)
	case m.boot != e.boot || roundTrip < 0 || roundTrip > maxAge:
		e.drop("stale")
	default:
		e.allowance.unheard = 0
		e.followPeer(e.ahead(h.from, roundTrip), roundTrip)
		if sameEpoch {
			m.epoch = e.epoch
		}
		if sameEpoch && !m.atSource && h.from.Boot != e.boot {
			e.timed(h, roundTrip)
		}
		e.owner.Welcomed(Welcome{
			From: h.from, Asked: m.asked, Epoch: m.epoch, AtSource: m.atSource, Vouched: m.vouched,
			Ahead: e.ahead(h.from, roundTrip), RoundTrip: roundTrip,
		})
	}
	if r.Err() == nil && !sameEpoch {
		e.drop("other_epoch_length")
	}
}
