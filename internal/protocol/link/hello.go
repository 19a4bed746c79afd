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
	// Referrals is what the peer's Endpoint.Refer gave in reply to a Join.
	Referrals string
}

// IsOutOfStep reports whether the two clocks differ by so much that one side refuses the other's datagrams.
func (w Welcome) IsOutOfStep() bool { return w.Ahead.Abs() > maxLead+w.RoundTrip/2 }

// ReferralRoom is the most bytes of referrals in a Welcome. A Join is padded by as many, so that no reply is longer.
const ReferralRoom = 200

// A seed that is short of CPU passes over the joins that have waited for longestBacklog. Their replies would come too late to be taken, and hold up those of newer ones.
const longestBacklog = 3 * time.Second

// handshake is the body of a Hello and of its replies, so none is longer than the request.
type handshake struct {
	epoch   time.Duration // the sender's
	flags   int
	boot    uint32        // the asker's, like the rest
	sent    time.Duration // monotonic
	asked   Addr
	vouched bool // the sender's
	claim   Addr // only with tested
	// referrals are in the replies to a hello that joins.
	referrals []byte
}

// The flags of a handshake.
const (
	// atSource has the welcome go to the hello's source.
	atSource = 1 << iota
	// tested does the same, and asks for a knock at the claim.
	tested
	// quiet marks a hello that is only a test, whose replies the owner is not told of.
	quiet
	// hosts is the sender's Endpoint.mayHost.
	hosts
	// joins asks for referrals.
	joins
	// crowded marks a welcome whose knock has referrals.
	crowded
)

// Hello asks whoever is at an address to identify itself. With toSource the reply goes to where the datagram
// came from, which tests the advertised address. A node that chooses its address has a better test.
func (e *Endpoint) Hello(to Addr, toSource bool) { e.hello(to, e.handshake(toSource)) }

// Join is Hello to a seed, which may refer the node to other peers in its reply.
func (e *Endpoint) Join(seed Addr, toSource bool) {
	m := e.handshake(toSource)
	m.flags |= joins
	e.hello(seed, m)
}

func (e *Endpoint) handshake(toSource bool) handshake {
	switch {
	case e.tests():
		return handshake{flags: tested, claim: e.self.Addr}
	case toSource && e.self.Reachable():
		return handshake{flags: atSource}
	}
	return handshake{}
}

// HelloAfar is Hello to a peer that may be on another network. It tests the address though a peer has just knocked, since that may be a neighbour.
func (e *Endpoint) HelloAfar(to Addr) {
	if l := &e.locator; l.proven && l.rest == 0 {
		l.restUntil = e.now.Mono
	}
	e.Hello(to, false)
}

func (e *Endpoint) hello(to Addr, m handshake) {
	// A node whose clock the fleet vouches for only asks because its total is late, as it is on a starved host.
	if e.Vouched && !e.Punctual() || !e.affordExtra(kindHello, 0) {
		e.drop("allowance")
		return
	}
	m.boot, m.sent, m.asked = e.boot, e.now.Mono, to
	next, h := e.address(to, header{})
	e.sendHandshake(next, h, kindHello, m)
}

// sendHandshake sends a message alone in a datagram, which goes the way that h says.
func (e *Endpoint) sendHandshake(to Addr, h header, kind Kind, m handshake) {
	h.from, h.abroad, h.limit, h.newcomer = e.sender(), true, e.sizer.limit, e.Newcomer
	b := binary.BigEndian.AppendUint32(nil, uint32(e.epoch.Milliseconds()))
	b = binary.BigEndian.AppendUint32(wire.AppendInt(b, m.flags&(atSource|tested|quiet|joins|crowded)|int(bitIf(e.mayHost(), hosts))), m.boot)
	b = m.asked.Append(binary.AppendVarint(b, m.sent.Microseconds()))
	b = wire.AppendBool(b, e.Vouched)
	if m.flags&tested != 0 {
		b = m.claim.Append(b)
	}
	if m.flags&joins != 0 {
		b = wire.AppendBytes(b, m.referrals)
	}
	if kind == kindHello {
		// The reply's header may be longer than this one.
		b = append(b, make([]byte, maxSenderAddrSize-e.self.Addr.senderSize()+maxExtraSize+int(bitIf(m.flags&joins != 0, ReferralRoom+1)))...)
	}
	e.transmit(to, h, wire.AppendBytes([]byte{byte(kind)}, b))
}

// IsKnock reports whether a plaintext datagram must be sent from a port to which no peer has ever sent.
// An owner that cannot open one must drop the next datagram too: a welcome without its knock says that the peer is unreachable.
func IsKnock(payload []byte) bool {
	at := HeaderSize(payload)
	return at < len(payload) && Kind(payload[at]) == kindKnock
}

func (e *Endpoint) receiveHandshake(source Addr, h header, frames *wire.Reader) {
	kind, _, body := readFrame(frames)
	r := wire.NewReader(body)
	m := handshake{epoch: time.Duration(r.Uint32()) * time.Millisecond, flags: int(r.Uvarint()), boot: r.Uint32()}
	m.sent, m.asked, m.vouched = time.Duration(r.Varint())*time.Microsecond, ReadAddr(r), r.Bool()
	if m.flags&tested != 0 {
		m.claim = ReadAddr(r)
	}
	if m.flags&joins != 0 {
		m.referrals = r.Bytes(ReferralRoom)
	}
	switch roundTrip := e.now.Mono - m.sent; {
	case r.Err() != nil:
		e.drop("malformed")
		return
	case kind == kindHello && m.flags&joins != 0 && e.Saturated() && e.now.Wall-h.from.Sent > longestBacklog:
		e.drop("stale")
	case kind == kindHello:
		if m.referrals = nil; e.isFromPeer(h, m) {
			m.referrals = e.refer(source, h, m, r.Len())
		}
		e.answerHello(source, h, m)
	case m.boot != e.boot || roundTrip < 0 || roundTrip > maxAge:
		e.drop("stale")
	default:
		if !h.carried && m.asked.Reachable() {
			e.noteWay(h, m.asked)
		}
		if e.welcomes(kind, h.from, m) {
			e.welcomed(h, m)
		}
	}
	if !e.sameEpoch(m) {
		e.drop("other_epoch_length")
	} else if e.isFromPeer(h, m) {
		e.noteNewcomer(h)
	}
}

// Epoch returns the length of the node's epochs.
func (e *Endpoint) Epoch() time.Duration { return e.epoch }

func (e *Endpoint) sameEpoch(m handshake) bool { return m.epoch == e.epoch.Truncate(time.Millisecond) }

// isFromPeer reports whether a handshake is no replay, and comes from a process that this one can work with.
func (e *Endpoint) isFromPeer(h header, m handshake) bool {
	age := e.now.Wall - h.from.Sent
	return e.sameEpoch(m) && h.from.Boot != e.boot && age <= maxAge && age >= -maxLead
}

// refer asks the owner for referrals, if the hello wants them and is padded for them. The asker may in turn be named to others,
// unless it has only guessed its address and the hello came from another. Such a guess is as a rule a private address.
func (e *Endpoint) refer(source Addr, h header, m handshake, padding int) []byte {
	if e.Refer == nil || m.flags&joins == 0 || padding <= ReferralRoom {
		return nil
	}
	return e.Refer(h.from, h.from.Reachable() && (m.flags&hosts != 0 || source == h.from.Addr))
}

func (e *Endpoint) answerHello(source Addr, h header, m handshake) {
	from, reply, to := h.from.Addr, header{}, source
	switch {
	case h.carried:
		reply, m.flags = header{route: toRelay, hop: from, carried: true}, m.flags&(quiet|joins)
	case m.flags&tested != 0 && (e.ways.lacks(m.claim) || !e.self.Reachable()):
		m.flags &= quiet | joins // this node cannot judge
	case m.flags&tested != 0:
		e.sendHandshake(m.claim, reply, kindKnock, m)
		m.flags, m.referrals = m.flags|int(bitIf(len(m.referrals) > 0, crowded)), nil // Only the knock is taken for a reply.
	case m.flags&atSource == 0 && from.Reachable() && !e.ways.lacks(from):
		to = from
	}
	e.sendHandshake(to, reply, kindWelcome, m)
	if !h.carried && m.flags&quiet == 0 && h.from.Boot != e.boot {
		e.greetedAt(m.asked, source)
	}
}

// welcomes takes what a reply says of the node's address, and reports whether it is the one that the owner is told of.
func (e *Endpoint) welcomes(kind Kind, from Sender, m handshake) bool {
	e.rateLimiter.unheard = 0
	switch {
	case m.flags&tested == 0 || from.Boot == e.boot:
	case kind == kindKnock:
		e.knocked(m)
	default:
		e.missed(m, from.Peer)
		return false
	}
	return m.flags&quiet == 0
}

func (e *Endpoint) welcomed(h header, m handshake) {
	roundTrip := e.now.Mono - m.sent
	e.followPeer(e.ahead(h.from, roundTrip), roundTrip)
	if e.sameEpoch(m) {
		m.epoch = e.epoch
	}
	if m.epoch == e.epoch && m.flags&atSource == 0 && h.from.Boot != e.boot {
		e.timed(h, roundTrip)
	}
	e.owner.Welcomed(Welcome{
		From: h.from, Asked: m.asked, Epoch: m.epoch, AtSource: m.flags&atSource != 0, Vouched: m.vouched,
		Ahead: e.ahead(h.from, roundTrip), RoundTrip: roundTrip, Referrals: string(m.referrals),
	})
}
