package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

// forward passes what arrives at front on to target, each datagram from a new port that takes no reply.
func forward(front net.PacketConn, target string) {
	buf := make([]byte, seal.MaxDatagram)
	for {
		size, _, err := front.ReadFrom(buf)
		if err != nil {
			return
		}
		if conn, err := net.Dial("udp", target); err == nil {
			_, _ = conn.Write(buf[:size]) // a failure is a loss
			conn.Close()
		}
	}
}

func TestANATChangesEverySourcePort(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	fronts := []net.PacketConn{listenUDP(t), listenUDP(t), listenUDP(t)}
	for _, front := range fronts {
		p := n.add("--advertise", front.LocalAddr().String(), "--join", fronts[0].LocalAddr().String())
		go forward(front, p.bind)
	}
	n.settle().check(unstalled(func() int64 { return n.feed() }))
}

func TestAnUnreachableNodeSaysSoAndSpoilsNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2).settle()
	hidden := n.start("--advertise", listenUDP(t).LocalAddr().String())
	hidden.saysOnce("unreachable")
	n.check(n.feed())
	if a := get[api.Answer](hidden, "/v1/answer"); a.Status != api.NotConverged {
		t.Errorf("the unreachable node answers %+v", a)
	}
}

func TestIPv6(t *testing.T) {
	t.Parallel()
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		t.Skipf("this machine has no IPv6 loopback: %v", err)
	}
	probe.Close()
	n := newNetwork(t, 3, "--bind", "[::1]:0", "--http", "[::1]:0")
	n.settle().check(n.feed())
}

// names resolves every name to whatever was stored last.
type names struct{ atomic.Pointer[[]netip.Addr] }

func (n *names) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	if addrs := n.Load(); addrs != nil {
		return slices.Clone(*addrs), nil
	}
	return nil, errors.New("no such host")
}

func TestAJoinNameFailsThenMisleadsThenHasSeveralAddresses(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2).settle()
	seed := netip.MustParseAddrPort(n.nodes[0].bind)
	_, port, err := net.SplitHostPort(seed.String())
	testtool.Must(t, err)
	resolver := new(names)
	a, err := agent.New(t.Context(), agent.Config{
		Name: "late", Region: "fra", Network: "default", Bind: "127.0.0.1:0", Join: []string{"seeds.test:" + port}, KeyFile: n.key,
		Epoch: time.Second, Engine: shipped, Resolver: resolver, Log: slog.New(slog.DiscardHandler),
	})
	testtool.Must(t, err)
	defer a.Close()
	go a.Run(t.Context())
	unresolved := func() bool {
		return slices.ContainsFunc(a.Status().Problems, func(p api.Problem) bool { return p.Code == "join_unresolved" })
	}
	staysSilent := func() {
		t.Helper()
		for range 3 {
			nextEpoch()
			if answer := a.Latest(); answer.Total != nil {
				t.Fatalf("a node that has reached no peer answers %+v", answer)
			}
		}
	}
	eventually(t, "the name is reported", unresolved)
	staysSilent()

	nobody := netip.MustParseAddr("127.0.0.2")
	mute, err := net.ListenPacket("udp", net.JoinHostPort(nobody.String(), port))
	testtool.Must(t, err)
	defer mute.Close()
	resolver.Store(&[]netip.Addr{nobody})
	eventually(t, "the name resolves", func() bool { return !unresolved() })
	staysSilent()

	resolver.Store(&[]netip.Addr{netip.IPv6Loopback(), nobody, seed.Addr()})
	eventually(t, "the node is counted", func() bool { return get[api.Answer](n.nodes[1], "/v1/answer").Counted == 3 })
}
