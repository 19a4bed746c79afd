package node_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
)

const (
	ms     = time.Millisecond
	length = 10 * time.Second
	// origin is when the tests' epoch 0 opens.
	origin = 1_800_000_000 * time.Second
	base   = int64(origin / length)
	delay  = 5 * ms
)

// network is a few nodes whose datagrams a test can read and rewrite, which the simulator does not allow.
type network struct {
	t     testing.TB
	now   time.Duration
	hosts []*host
	// rewrite, if set, sees each datagram as it is sent, and returns what travels or nil.
	rewrite func(d datagram) []byte
	// arrived, if set, is called after each datagram has been received.
	arrived func(d datagram)
	flying  []datagram
}

type datagram struct {
	at       time.Duration
	from, to int
	payload  []byte
}

type host struct {
	*node.Node
	net   *network
	index int
	addr  netip.AddrPort
	// sent counts bytes.
	sent    int
	answers []node.Answer
}

// address is IPv6 for odd hosts.
func address(host int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf([]string{"10.0.0.%d:7479", "[fd00::%d]:7479"}[host%2], host+1))
}

func config(host int) node.Config {
	return node.Config{
		Name: fmt.Sprint("edge-", host), Region: []string{"fra", "fra", "sin"}[host%3],
		Addr: address(host), Epoch: length, Seed: uint64(host), Engine: rollcall.New,
	}
}

// newNetwork starts nodes a second into epoch 0, joining through the first.
func newNetwork(t testing.TB, nodes int) *network {
	n := &network{t: t, now: time.Second}
	for i := range nodes {
		n.hosts = append(n.hosts, &host{net: n, index: i, addr: address(i)})
	}
	for i := range nodes {
		n.start(config(i), i, address(0))
	}
	return n
}

func (n *network) start(cfg node.Config, host int, seeds ...netip.AddrPort) {
	h, err := n.hosts[host], error(nil)
	if h.Node, err = node.New(cfg, n.clock(), (*output)(h)); err != nil {
		n.t.Fatal(err)
	}
	h.SetSeeds(n.clock(), seeds)
}

func (n *network) clock() clock.Time { return clock.Time{Mono: n.now, Wall: origin + n.now} }

// until runs the network up to a time.
func (n *network) until(end time.Duration) {
	for steps := 0; ; steps++ {
		if steps > 1e6 {
			n.t.Fatalf("the network does not rest at %v", n.now)
		}
		h := slices.MinFunc(n.hosts, func(a, b *host) int { return int(min(a.Next(), end) - min(b.Next(), end)) })
		switch due := min(h.Next(), end); {
		case len(n.flying) > 0 && n.flying[0].at < due:
			d := n.flying[0]
			n.flying, n.now = n.flying[1:], max(n.now, d.at)
			if n.receive(d.to, d.from, d.payload); n.arrived != nil {
				n.arrived(d)
			}
		case due < end:
			n.now = max(n.now, due)
			h.Tick(n.clock())
		default:
			n.now = end
			return
		}
	}
}

func (n *network) receive(to, from int, payload []byte) {
	n.hosts[to].Receive(n.clock(), address(from), payload)
}

// write runs to the middle of an epoch and gives each node readings: node i counts 2^i requests.
func (n *network) write(epoch int64) {
	n.until(time.Duration(epoch)*length + length/2)
	for i, h := range n.hosts {
		b := summary.Batch{
			Gauges: map[string]float64{"latency": float64(i)}, Counters: map[string]uint64{"requests": 1 << i},
			Distributions: map[string][]float64{"size": {1, 2, float64(i)}},
		}
		if _, err := h.Record(n.clock(), nil, &b); err != nil {
			n.t.Fatal(err)
		}
	}
}

// wantWhole demands that every node has by now an answer that counts every node's requests once.
func (n *network) wantWhole(epoch int64) {
	n.t.Helper()
	for i, h := range n.hosts {
		a := h.Answer(n.clock(), base+epoch)
		if a.Status != node.Converged || a.Total.Counted != len(n.hosts) ||
			a.Total.Summary().Metric(summary.Counter, "requests").Total().Int64() != 1<<len(n.hosts)-1 {
			n.t.Fatalf("epoch %d: node %d says %+v; drops %v", epoch, i, a, h.Status(n.clock()).Drops)
		}
	}
}

func (h *host) drops() (sum uint64) {
	for _, count := range h.Status(h.net.clock()).Drops {
		sum += count
	}
	return sum
}

// output is the host as its node sees it.
type output host

func (o *output) Answer(a node.Answer) { o.answers = append(o.answers, a) }
func (o *output) Problem(node.Problem) {}

func (o *output) Send(to netip.AddrPort, payload []byte) {
	n := o.net
	if o.sent += len(payload); len(payload) > link.MaxPayload {
		n.t.Fatalf("a datagram of %d bytes", len(payload))
	}
	d := datagram{at: n.now + delay, from: o.index, payload: bytes.Clone(payload)}
	if d.to = slices.IndexFunc(n.hosts, func(h *host) bool { return h.addr == to }); d.to >= 0 && n.rewrite != nil {
		d.payload = n.rewrite(d)
	}
	if d.to >= 0 && d.payload != nil {
		n.flying = append(n.flying, d)
	}
}

// frame is one message in a datagram.
type frame struct {
	// kind has its top bit set if the body opens with a transfer's id and number of fragments.
	kind byte
	body []byte
}

// split takes a sound datagram apart.
func split(payload []byte) (header []byte, frames []frame) {
	size := link.HeaderSize(payload)
	header = payload[:size:size]
	for r := wire.NewReader(payload[size:]); r.Len() > 0; {
		frames = append(frames, frame{r.Byte(), r.Bytes(link.MaxPayload)})
	}
	return header, frames
}

func join(header []byte, frames ...frame) []byte {
	for _, f := range frames {
		header = wire.AppendBytes(append(header, f.kind), f.body)
	}
	return header
}
