package sim

import (
	"net/netip"
	"time"

	"peerstat/internal/protocol/link"
	"peerstat/lab/scenario"
)

// A hidden machine has a NAT of the strictest kind to itself. Each peer sees it at another port, which
// takes datagrams only from that peer's usual port, and only while the mapping is in use.

const (
	// knockPort is where knocks come from. Nothing listens there.
	knockPort = 999
	// A NAT's outside ports are the natPorts from firstNATPort on.
	firstNATPort, natPorts = 10_000, 50_000
)

// private is the address that every hidden machine has on its own network.
var private = netip.MustParseAddrPort("192.168.0.10:7479")

// ownAddress returns the address that the machine's interface has.
func (m *machine) ownAddress() netip.AddrPort {
	if m.shard.world.s.Nodes[m.index].Hidden {
		return private
	}
	return Address(m.index)
}

func (m *machine) outsidePort(peer int) uint16 {
	return uint16(firstNATPort + (m.shard.world.s.Mapping(m.index, m.shard.now)*7919+peer)%natPorts)
}

// sourcePort returns the port from which a peer sees a datagram come, and keeps the mapping for it.
func (m *machine) sourcePort(peer int, payload []byte) uint16 {
	switch {
	case link.IsKnock(payload):
		return knockPort
	case !m.shard.world.s.Nodes[m.index].Hidden:
		return port
	case m.mappings == nil:
		m.mappings = map[int32]mapping{}
	}
	m.mappings[int32(peer)] = mapping{m.outsidePort(peer), m.shard.now}
	return m.outsidePort(peer)
}

// mapping is a NAT's outside port for one peer, and when the hidden machine last sent through it.
type mapping struct {
	port   uint16
	usedAt time.Duration
}

// admits reports whether an arriving datagram gets to the machine's socket.
func (m *machine) admits(e event) bool {
	if !m.shard.world.s.Nodes[m.index].Hidden {
		return e.toPort == port
	}
	held := m.mappings[e.from]
	return e.fromPort == port && e.toPort == held.port && held.port == m.outsidePort(int(e.from)) && m.shard.now < held.usedAt+scenario.NATTimeout
}
