package link

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/wire"
)

func TestALaterReleaseMayAddFlagsAndFieldsToTheHeader(t *testing.T) {
	n := newNetwork(t, ipv4)
	payload := n.a.headerTo(n.b.self).append(nil)
	payload[0] |= 0xc0
	payload = wire.AppendBytes(append(payload, byte(kindExtra)), append(wire.AppendInt(nil, 1<<10), "a new field"...))
	n.b.Receive(n.a.self.Addr.AddrPort(), wire.AppendBytes(append(payload, byte(KindState)), "news"))
	if len(n.b.got) != 1 || string(n.b.got[0]) != "news" || len(n.b.Drops()) > 0 {
		t.Errorf("it got %q, and dropped %v", n.b.got, n.b.Drops())
	}
}

func TestAReplayDoesNotRedirectAGuestsDatagrams(t *testing.T) {
	n := newNetwork(t, ipv4)
	outside := netip.MustParseAddrPort("192.0.2.1:40000")
	n.a.Move(n.relay.self.Addr.Guest(n.a.boot))
	n.a.Send(n.b.self, KindState, nil)
	n.a.Flush()
	n.b.Receive(outside, n.sent[0].payload)
	n.b.Receive(stranger, n.sent[0].payload)
	if next, carried := n.b.wayTo(n.a.self.Addr); next != AddrOf(outside) || carried {
		t.Errorf("the way to the guest is %v", next)
	}
	n.now.Mono += wayLasts
	if next, carried := n.b.wayTo(n.a.self.Addr); next != n.relay.self.Addr || !carried {
		t.Errorf("once its NAT may have forgotten, the way to the guest is %v", next)
	}
}

func TestATestOfAnAddressDrawsNoLargerReplies(t *testing.T) {
	n := newNetwork(t, ipv4, "[fd00::%d]:7000")
	n.a.Choose()
	n.b.sizer.limit, n.b.sizer.retestAt = 1000, time.Hour
	n.a.Hello(n.b.self.Addr, false)
	n.run(time.Second)
	if len(n.sent) != 3 || !IsKnock(n.sent[1].payload) || max(len(n.sent[1].payload), len(n.sent[2].payload)) > len(n.sent[0].payload) {
		t.Errorf("the exchange was %+v", n.sent)
	}
	if len(n.a.welcomes) != 1 || !n.a.mayHost() {
		t.Errorf("the owner got %+v", n.a.welcomes)
	}
}

// The relay is a neighbour, whose knock is slower than its welcome. The seed's welcome comes between them, and its knock never does.
func TestANeighboursLateKnockDoesNotPutOffTheSeedsTrial(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.a.Choose()
	n.a.Hello(n.relay.self.Addr, false)
	n.a.Hello(n.b.self.Addr, false)
	for range 1000 {
		n.run(ms)
		n.flying = slices.DeleteFunc(n.flying, func(d datagram) bool { return d.from == n.b && IsKnock(d.payload) })
		for i, d := range n.flying {
			if IsKnock(d.payload) {
				n.flying[i].at = max(d.at, 30*ms)
			}
		}
	}
	if n.a.self.Reachable() {
		t.Errorf("after a second the node still advertises %v", n.a.self.Addr)
	}
}

func TestANeighboursEarlyKnockDoesNotPutOffTheSeedsTrial(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.a.Choose()
	n.a.Hello(n.relay.self.Addr, false)
	n.run(50 * ms)
	n.a.HelloAfar(n.b.self.Addr)
	for range 1000 {
		n.run(ms)
		n.flying = slices.DeleteFunc(n.flying, func(d datagram) bool { return d.from == n.b && IsKnock(d.payload) })
	}
	if n.a.self.Reachable() {
		t.Errorf("after a second the node still advertises %v", n.a.self.Addr)
	}
}

// swallowAbove loses sealed datagrams over a size.
func (n *network) swallowAbove(size int) {
	n.fate = func(_, _ *end) []time.Duration {
		if n.size+SealOverhead > size {
			return nil
		}
		return []time.Duration{5 * ms}
	}
}

func TestTheSizeThatGetsThroughIsFoundAndGivenUp(t *testing.T) {
	for passes, want := range map[int]int{1192: 1152, 1100: 1024, 548: 512} {
		for _, length := range []int{MaxBody + 10, 100 * MaxBody} {
			n := newNetwork(t, ipv4)
			n.swallowAbove(passes)
			body := n.message(length)
			n.wantDelivered(n.deliver(body), body, 3*time.Second)
			n.run(2 * sizingRest)
			if size, to, ok := n.a.Limit(); length > 2*MaxBody && (size != want || to != n.b.self || !ok) {
				t.Errorf("where %d bytes pass, the limit is %d to %v (%v)", passes, size, to, ok)
			}
			n.swallowAbove(sizes[0])
			n.run(4 * sizingRest)
			if size, _, ok := n.a.Limit(); ok {
				t.Errorf("on a sound path the limit stays %d", size)
			}
		}
	}
}

func TestAMessageThatIsSentOnceGetsThroughTheNextTimeAndSoDoesItsReply(t *testing.T) {
	n := newNetwork(t, ipv4)
	n.swallowAbove(1100)
	body := n.message(MaxBody)
	for range 2 {
		n.a.Send(n.b.self, KindState, body)
		n.run(time.Second)
	}
	n.b.Send(n.a.self, KindState, body)
	if n.run(10 * ms); len(n.b.got) != 1 || len(n.a.got) != 1 || !bytes.Equal(n.a.got[0], body) || !bytes.Equal(n.b.got[0], body) {
		t.Errorf("%d messages and %d replies have come, or they have changed", len(n.b.got), len(n.a.got))
	}
}
