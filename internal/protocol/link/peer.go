package link

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// Addr says how to reach a process. For a reachable one it is a UDP address. One that peers cannot reach
// unasked, as behind a NAT, is the guest of a reachable host: it has the host's UDP address, and a tag of its own.
// Unlike netip.AddrPort an Addr holds no pointer, which spares the garbage collector the contact tables.
type Addr struct {
	ip [16]byte
	// guest is zero for a reachable process.
	guest uint32
	// port is last, so that no padding lies between the fields, and a map hashes them at once.
	port uint16
}

// AddrOf converts an address, dropping its IPv6 zone.
func AddrOf(a netip.AddrPort) Addr { return Addr{ip: a.Addr().As16(), port: a.Port()} }

// AddrPort returns the UDP address, which for a guest is its host's.
func (a Addr) AddrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.ip).Unmap(), a.port)
}

// Reachable reports whether peers reach the process unasked. Only such a one may carry or keep anything for others.
func (a Addr) Reachable() bool { return a.guest == 0 }

// Guest returns the address of a process, named by its boot, that has the host at a.
func (a Addr) Guest(boot uint32) Addr { return Addr{a.ip, max(boot, 1), a.port} }

// At returns a guest's address once it has taken the host at another.
func (a Addr) At(host Addr) Addr { return host.Guest(a.guest) }

// Host returns the address of a guest's host, and any other address as it is.
func (a Addr) Host() Addr { return Addr{ip: a.ip, port: a.port} }

// Same reports whether two addresses lead to one process. A guest keeps its tag when it takes another host.
func (a Addr) Same(b Addr) bool { return a.process() == b.process() }

// process is what the addresses that are the Same have in common.
func (a Addr) process() Addr {
	if a.Reachable() {
		return a
	}
	return Addr{guest: a.guest}
}

func (a Addr) String() string {
	if a.Reachable() {
		return a.AddrPort().String()
	}
	return fmt.Sprintf("guest %08x of %v", a.guest, a.AddrPort())
}

// maxAddrSize is the encoded size of an IPv6 address, to which a guest's adds guestTagSize.
const maxAddrSize, guestTagSize = 1 + 16 + 2, 4

// Append appends the IP address and any guest's tag after their length, then the port.
func (a Addr) Append(b []byte) []byte {
	var buf [16 + guestTagSize]byte
	field := append(buf[:0], a.ip[bitIf(!a.is6(), 12):]...)
	if !a.Reachable() {
		field = binary.BigEndian.AppendUint32(field, a.guest)
	}
	return binary.BigEndian.AppendUint16(wire.AppendBytes(b, field), a.port)
}

// ReadAddr reads what Append wrote.
func ReadAddr(r *wire.Reader) (a Addr) {
	field := r.Bytes(16 + guestTagSize)
	if size := len(field) - guestTagSize; size == 4 || size == 16 {
		field, a.guest = field[:size], binary.BigEndian.Uint32(field[size:])
	}
	ip, ok := netip.AddrFromSlice(field)
	if !ok {
		r.Fail("bad IP address")
	}
	a.ip, a.port = ip.As16(), r.Uint16()
	return a
}

// Peer is a node and the address that it advertises.
type Peer struct {
	ID   ident.ID
	Addr Addr
}

// Reachable reports whether the node may be a parent or a replica.
func (p Peer) Reachable() bool { return p.Addr.Reachable() }

// Is reports whether two peers are one node at the Same address.
func (p Peer) Is(other Peer) bool { return p.ID == other.ID && p.Addr.Same(other.Addr) }

// Append appends the id and the address.
func (p Peer) Append(b []byte) []byte { return p.Addr.Append(p.ID.Append(b)) }

// ReadPeer reads what Append wrote.
func ReadPeer(r *wire.Reader) Peer {
	id := ident.ReadID(r)
	return Peer{ID: id, Addr: ReadAddr(r)}
}

// Sender is the process that a message came from.
type Sender struct {
	Peer
	// Boot tells the processes of one node apart.
	Boot uint32
	// Sent is the sender's wall clock at sending, to the millisecond.
	Sent time.Duration
}
