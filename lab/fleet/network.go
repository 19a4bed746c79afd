package fleet

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/link"
	"peerstat/lab/check"
	"peerstat/lab/relay"
	"peerstat/lab/scenario"
)

// network is a scenario as a [relay.Network]. It also keeps the scenario's clock and counts its traffic.
type network struct {
	// scenario is replaced, never changed, when a link is cut or healed.
	scenario atomic.Pointer[scenario.Scenario]
	// base is the real number of epoch 0. Until it is set, time stands still at the origin.
	base atomic.Int64
	// serials counts each sender's datagrams.
	serials []uint64
	// up and down are each node's link.
	up, down []line
	ring     *seal.Ring

	mu      sync.Mutex // guards what follows, and replacing the scenario
	traffic map[int64]*traffic
	// kinds splits what each node has sent in the latest epoch that it sent in.
	kinds  []kindsSent
	opened []byte
}

// traffic is one epoch's counts, and most is the highest of its Sent.
type traffic struct {
	check.Traffic
	most int64
}

type kindsSent struct {
	epoch int64
	bytes map[string]int64
}

func newNetwork(s *scenario.Scenario, ring *seal.Ring) *network {
	n := &network{serials: make([]uint64, len(s.Nodes)), ring: ring, traffic: make(map[int64]*traffic)}
	n.up, n.down, n.kinds = make([]line, len(s.Nodes)), make([]line, len(s.Nodes)), make([]kindsSent, len(s.Nodes))
	n.scenario.Store(s)
	return n
}

// begin makes the epoch that is open at the given time epoch 0.
func (n *network) begin(at time.Time) {
	n.base.Store(n.scenario.Load().Calendar().At(time.Duration(at.UnixNano())))
}

// since returns how long after the origin a moment is.
func (n *network) since(at time.Time) time.Duration {
	base := n.base.Load()
	if base == 0 {
		return 0
	}
	return time.Duration(at.UnixNano()) - n.scenario.Load().Calendar().Open(base)
}

// amend replaces the link faults by what edit makes of a copy of them.
func (n *network) amend(edit func([]scenario.LinkFault) []scenario.LinkFault) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := *n.scenario.Load()
	s.Links = edit(slices.Clone(s.Links))
	n.scenario.Store(&s)
}

// Fate implements [relay.Network].
func (n *network) Fate(d relay.Datagram, delays []time.Duration) []time.Duration {
	n.serials[d.From]++
	s := n.scenario.Load()
	carried, room := n.up[d.From].enter(d.At, len(d.Payload)+check.Headers, s.Bandwidth)
	if !room {
		n.overflowed(d.At)
		return delays
	}
	first, queued := len(delays), carried.To
	delays = s.Fate(delays, d.From, d.To, max(0, n.since(d.At))+queued, n.serials[d.From])
	for i := first; i < len(delays); i++ {
		delays[i] += queued
	}
	return delays
}

// Arrive implements [relay.Network]. The time that the datagram itself takes has been charged at the sender's end.
func (n *network) Arrive(d relay.Datagram, at time.Time) (time.Duration, bool) {
	carried, room := n.down[d.To].enter(at, len(d.Payload)+check.Headers, n.scenario.Load().Bandwidth)
	if !room {
		n.overflowed(at)
	}
	return carried.From, room
}

func (n *network) overflowed(at time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	t, _ := n.trafficAt(at)
	t.Overflowed++
}

// trafficAt returns the counts of the epoch that a moment is in. The caller holds mu.
func (n *network) trafficAt(at time.Time) (*traffic, int64) {
	s := n.scenario.Load()
	epoch := s.Calendar().At(max(0, n.since(at)))
	if n.traffic[epoch] == nil {
		n.traffic[epoch] = &traffic{Traffic: check.Traffic{Sent: make([]int64, len(s.Nodes)), Kinds: make(map[string]int64)}}
	}
	return n.traffic[epoch], epoch
}

// Count implements [relay.Network].
func (n *network) Count(d relay.Datagram) {
	s := n.scenario.Load()
	size := int64(len(d.Payload) + check.Headers)

	n.mu.Lock()
	defer n.mu.Unlock()
	t, epoch := n.trafficAt(d.At)
	payload, err := n.ring.Open(n.opened[:0], d.Payload)
	if err == nil && link.OnlySettles(payload) {
		t.Settle(d.From, size)
		return
	}
	t.Datagrams++
	t.Sent[d.From] += size
	if s.Nodes[d.From].Region != s.Nodes[d.To].Region {
		t.CrossRegion += size
	}
	own := &n.kinds[d.From]
	if own.bytes == nil || epoch > own.epoch {
		*own = kindsSent{epoch, map[string]int64{}}
	}
	if t.Sent[d.From] > t.most && epoch == own.epoch {
		t.most, t.Busiest = t.Sent[d.From], own.bytes
	}
	add := func(kind string, bytes int) {
		t.Kinds[kind] += int64(bytes)
		own.bytes[kind] += int64(bytes)
	}
	if err != nil {
		add("unreadable", int(size))
		return
	}
	n.opened = payload
	link.Describe(payload, add)
	add(check.Envelope, int(size)-len(payload))
}

// trafficUntil returns a copy of the counts for epochs 0 to last. Forgotten epochs are zero.
func (n *network) trafficUntil(last int64) []check.Traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := make([]check.Traffic, last+1)
	for epoch, t := range n.traffic {
		if epoch <= last {
			all[epoch] = t.Traffic
			all[epoch].Sent, all[epoch].Kinds, all[epoch].Busiest = slices.Clone(t.Sent), maps.Clone(t.Kinds), maps.Clone(t.Busiest)
			all[epoch].Settling = slices.Clone(t.Settling)
		}
	}
	return all
}

func (n *network) forget(before int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.traffic, func(epoch int64, _ *traffic) bool { return epoch < before })
}
