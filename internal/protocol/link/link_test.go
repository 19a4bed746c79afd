package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
)

const ms = time.Millisecond

// network joins three endpoints: a, b, and a relay.
type network struct {
	t           testing.TB
	now         clock.Time
	rng         *rand.Rand
	a, b, relay *end
	// fate returns the delay of each copy of a datagram.
	fate         func(from, to *end) []time.Duration
	sent, flying []datagram
	// size is that of the datagram whose fate is asked.
	size int
	more []*end
	// budget pays for what a tells b.
	budget Budget
}

type datagram struct {
	at       time.Duration
	from, to *end
	payload  []byte
}

// end is an endpoint and its owner.
type end struct {
	*Endpoint
	net      *network
	got      [][]byte
	refusal  error
	silences int
	welcomes []Welcome
}

// newNetwork gives the endpoints the addresses that a format makes of 1, 2 and 3.
func newNetwork(t testing.TB, formats ...string) *network {
	n := &network{t: t, now: clock.Time{Wall: 18e17}, rng: rand.New(rand.NewPCG(1, 1))}
	n.fate = func(_, _ *end) []time.Duration { return []time.Duration{5 * ms} }
	for i, e := range []**end{&n.a, &n.b, &n.relay} {
		addr := netip.MustParseAddrPort(fmt.Sprintf(formats[i%len(formats)], i+1))
		*e = &end{net: n}
		(*e).Endpoint = New(Peer{ID: ident.Of("fra", addr.String()), Addr: AddrOf(addr)}, uint32(i), 10*time.Second, &n.now, *e)
	}
	return n
}

const ipv4, ipv6 = "10.0.0.%d:7479", "[fd00::%d]:7479"

func (n *network) ends() []*end { return append([]*end{n.a, n.b, n.relay}, n.more...) }

func (n *network) add(region string) *end {
	e, addr := &end{net: n}, netip.MustParseAddrPort(fmt.Sprintf(ipv4, 10+len(n.more)))
	e.Endpoint = New(Peer{ID: ident.Of(region, addr.String()), Addr: AddrOf(addr)}, 7, 10*time.Second, &n.now, e)
	n.more = append(n.more, e)
	return e
}

func (n *network) run(d time.Duration) {
	for stop := n.now.Mono + d; n.now.Mono < stop; n.now.Mono, n.now.Wall = n.now.Mono+ms, n.now.Wall+ms {
		flying := n.flying
		n.flying = nil
		for _, d := range flying {
			if d.at > n.now.Mono {
				n.flying = append(n.flying, d)
			} else {
				d.to.Receive(d.from.self.Addr.AddrPort(), d.payload)
			}
		}
		for _, e := range n.ends() {
			if e.Next() <= n.now.Mono {
				e.Step()
			}
			e.Flush()
		}
	}
}

func (n *network) message(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(n.rng.Uint32())
	}
	return b
}

// deliver starts a transfer from a to b.
func (n *network) deliver(body []byte) *Transfer {
	return n.a.Deliver(n.b.self, KindOffer, body, Eager, n.now.Mono+time.Minute)
}

// wantDelivered runs until the transfer is acknowledged, and checks what b was handed.
func (n *network) wantDelivered(t *Transfer, body []byte, within time.Duration) {
	n.t.Helper()
	for stop := n.now.Mono + within; !t.Acked() && n.now.Mono < stop; {
		n.run(ms)
	}
	if !t.Acked() || len(n.b.got) == 0 || slices.ContainsFunc(n.b.got, func(got []byte) bool { return !bytes.Equal(got, body) }) {
		n.t.Fatalf("%d bytes: acknowledged %t, and handed over %d times, or changed", len(body), t.Acked(), len(n.b.got))
	}
}

func (e *end) Transmit(to netip.AddrPort, payload []byte) {
	n, described := e.net, 0
	Describe(payload, func(_ string, size int) { described += size })
	if len(payload)+SealOverhead > 1232 || described != len(payload) {
		n.t.Fatalf("a datagram of %d bytes, of which %d are described", len(payload), described)
	}
	d := datagram{from: e, payload: bytes.Clone(payload)}
	if at := slices.IndexFunc(n.ends(), func(o *end) bool { return o.self.Addr.AddrPort() == to }); at >= 0 {
		d.to, n.size = n.ends()[at], len(payload)
		for _, delay := range n.fate(e, d.to) {
			d.at = n.now.Mono + delay
			n.flying = append(n.flying, d)
		}
	}
	n.sent = append(n.sent, d)
}

func (e *end) Handle(_ Sender, _ Kind, body []byte) error {
	e.got = append(e.got, bytes.Clone(body))
	return e.refusal
}

func (e *end) Heard(Sender)                                 {}
func (e *end) Silent(Peer)                                  { e.silences++ }
func (e *end) Welcomed(w Welcome)                           { e.welcomes = append(e.welcomes, w) }
func (e *end) Timed(ident.ID, time.Duration, time.Duration) {}
func (e *end) Relay(Peer, bool) (Peer, bool)                { return e.net.relay.self, true }

// cutDirect leaves a and b only the relay.
func (n *network) cutDirect() {
	n.fate = func(from, to *end) []time.Duration {
		if from != n.relay && to != n.relay {
			return nil
		}
		return []time.Duration{5 * ms}
	}
}
