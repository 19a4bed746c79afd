package sim

import (
	"bytes"
	"fmt"
	"net/netip"
	"time"

	"peerstat/internal/protocol/link"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

const (
	port = 7479
	// maxDatagram is the most UDP payload that a node may send, sealing included.
	maxDatagram = 1232
	// overhead is what sealing and the IP and UDP headers add to a payload.
	overhead = link.SealOverhead + check.Headers
	// A node that sends more than this in one epoch is running away, and would take
	// the simulator's memory with it. The limit grows with the fleet because everyone greets the seeds.
	floodBase, floodPerMachine = 100e6, 100e3
	maxQueueing                = 2 * time.Second
)

// Address returns a machine's address.
func Address(machine int) netip.AddrPort {
	n := machine + 1
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), port)
}

// machineAt returns the machine that has the IP address, if any has.
func (w *World) machineAt(addr netip.AddrPort) (int, bool) {
	ip := addr.Addr().As16()
	machine := int(ip[13])<<16 + int(ip[14])<<8 + int(ip[15]) - 1
	return machine, machine >= 0 && machine < len(w.machines) && Address(machine).Addr() == addr.Addr()
}

// Send is for node.Output.
func (m *machine) Send(addr netip.AddrPort, payload []byte) {
	sh, s := m.shard, m.shard.world.s
	if sh.err != nil {
		return
	}
	if sealed := len(payload) + link.SealOverhead; sealed > maxDatagram {
		m.fail(fmt.Errorf("a datagram of %d bytes is over the limit of %d", sealed, maxDatagram))
		return
	}
	if tap := sh.world.options.Tap; tap != nil {
		tap(sh.now, m.index, addr, payload)
	}
	settles := link.OnlySettles(payload)
	traffic, size := m.count(payload, settles), len(payload)+overhead
	if sent := m.sent[len(m.sent)-1] + traffic.settling[m.index]; sent > floodBase+floodPerMachine*int64(len(s.Nodes)) {
		m.fail(fmt.Errorf("the node floods the network: %d bytes in one epoch, by kind %v", sent, m.kinds))
		return
	}
	to, exists := sh.world.machineAt(addr)
	if exists && s.Nodes[to].Region != s.Nodes[m.index].Region && !settles {
		traffic.crossRegion += int64(size)
	}
	carried, room := m.up.Enter(sh.now, size, s.Bandwidth)
	if !room {
		traffic.overflowed++
	}
	if !exists || !room {
		return
	}
	from := m.sourcePort(to, payload)
	if s.Swallows(m.index, to, size, sh.now) {
		return
	}
	if m.crossesHosts(to) {
		if carried.To, room = m.host.up.EnterHost(carried.To, s.CPU); !room {
			traffic.overflowed++
			return
		}
	}
	var queued time.Duration
	if capacity := s.Capacity; capacity > 0 {
		queued = max(sh.busyUntil-sh.now, 0)
		if queued > maxQueueing {
			return
		}
		sh.busyUntil = sh.now + queued + time.Second/time.Duration(capacity)
	}
	m.serial, m.sentBytes = m.serial+1, m.sentBytes+len(payload)
	sh.delays = s.Fate(sh.delays[:0], m.index, to, carried.To, m.draws.Next(to, sh.now))
	for _, delay := range sh.delays {
		sh.post(event{at: carried.To + queued + delay, from: int32(m.index), to: int32(to), serial: m.serial, payload: bytes.Clone(payload), fromNewcomer: !m.hasConverged && !settles, fromPort: from, toPort: addr.Port()})
	}
}

// host is the link that the machines of several cores share. They are all in one shard.
type host struct{ up, down scenario.Line }

func (m *machine) crossesHosts(other int) bool {
	return m.host != nil && m.host != m.shard.world.machines[other].host
}

// holdsUp puts an arriving datagram on the machine's link, and reports whether it must wait there or is lost.
// The time that the datagram itself takes has been charged at the sender's end.
func (m *machine) holdsUp(e event) bool {
	carried, room := m.down.Enter(e.at, len(e.payload)+overhead, m.shard.world.s.Bandwidth)
	if room && m.crossesHosts(int(e.from)) {
		carried.From, room = m.host.down.EnterHost(carried.From, m.shard.world.s.CPU)
	}
	switch {
	case !room:
		m.shard.trafficNow().overflowed++
	case carried.From == e.at:
		return false
	default:
		e.at, e.admitted = carried.From, true
		m.shard.queue.push(e)
	}
	return true
}

// traffic is what one shard's machines sent in one epoch.
type traffic struct {
	crossRegion, datagrams, overflowed int64
	kinds, leading                     byKind
	busiest                            sender
	// settling is what each machine sent for settlement, which is in no other count.
	settling map[int]int64
}

// sender is what one machine sent in one epoch.
type sender struct {
	machine int
	bytes   int64
	kinds   byKind
}

func (s sender) outdoes(other sender) bool {
	return s.bytes > other.bytes || s.bytes == other.bytes && s.machine < other.machine
}

// byKind counts bytes or datagrams by kind of message. There are too few kinds to repay a map.
type byKind []kindBytes

type kindBytes struct {
	kind  string
	bytes int64
}

func (k *byKind) add(kind string, bytes int) {
	for i := range *k {
		if held := &(*k)[i]; held.kind == kind {
			held.bytes += int64(bytes)
			return
		}
	}
	*k = append(*k, kindBytes{kind, int64(bytes)})
}

func (k byKind) addTo(sum map[string]int64) {
	for _, held := range k {
		sum[held.kind] += held.bytes
	}
}

func (sh *shard) trafficNow() *traffic {
	epoch := int(sh.world.s.Calendar().At(sh.now))
	for len(sh.traffic) <= epoch {
		sh.traffic = append(sh.traffic, traffic{})
	}
	return &sh.traffic[epoch]
}

// count adds a datagram to what the machine and its shard have sent in this epoch, and returns the shard's.
func (m *machine) count(payload []byte, settles bool) *traffic {
	t, epoch := m.shard.trafficNow(), int(m.shard.world.s.Calendar().At(m.shard.now))
	for len(m.sent) <= epoch {
		m.sent, m.kinds = append(m.sent, 0), make(byKind, 0, len(m.kinds))
	}
	if settles {
		if t.settling == nil {
			t.settling = map[int]int64{}
		}
		t.settling[m.index] += int64(len(payload) + overhead)
		return t
	}
	add := func(kind string, bytes int) {
		t.kinds.add(kind, bytes)
		m.kinds.add(kind, bytes)
	}
	add(check.Envelope, overhead)
	leading := check.Ack
	link.Describe(payload, func(kind string, bytes int) {
		if add(kind, bytes); leading == check.Ack {
			leading = kind
		}
	})
	t.leading.add(leading, 1)
	t.datagrams++
	m.sent[epoch] += int64(len(payload) + overhead)
	if self := (sender{m.index, m.sent[epoch], m.kinds}); self.outdoes(t.busiest) {
		t.busiest = self
	}
	return t
}
