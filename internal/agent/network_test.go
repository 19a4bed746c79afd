//go:build linux

package agent

import (
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
)

// patience bounds every wait. It is no measure of speed.
const patience = 20 * time.Second

func eventually(t *testing.T, a *Agent, what string, ok func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting until %s; the drops are %v", what, a.Status().Drops)
		}
	}
}

var testKey = seal.NewKey()

// prepare returns an agent that is not running yet.
func prepare(t *testing.T, cfg Config) *Agent {
	t.Helper()
	if cfg.KeyFile == "" {
		cfg.KeyFile = testtool.File(t, testKey)
	}
	cfg.Region, cfg.Epoch, cfg.Engine, cfg.Log = "fra", time.Second, rollcall.New, slog.New(slog.DiscardHandler)
	a, err := New(t.Context(), cfg)
	testtool.Must(t, err)
	t.Cleanup(a.Close)
	return a
}

func start(t *testing.T, cfg Config) *Agent {
	t.Helper()
	a := prepare(t, cfg)
	go a.Run(t.Context())
	t.Cleanup(func() { crash(a) })
	return a
}

// crash ends a running agent where it stands, and waits for the last write of its history.
func crash(a *Agent) {
	a.Close()
	<-a.writes.ended
}

func awaitCount(t *testing.T, agents ...*Agent) {
	t.Helper()
	for _, a := range agents {
		eventually(t, a, "all are counted", func() bool {
			answer := a.Latest()
			return answer.Total != nil && answer.Total.Counted == len(agents)
		})
	}
}

// burst sends n of the largest datagrams in one call on the node, as a large total does.
func burst(a *Agent, to netip.AddrPort, n int) {
	a.drive(func(clock.Time) {
		for range n {
			output{a}.Send(to, make([]byte, link.MaxPayload))
		}
	})
}

// sink counts the datagrams that reach the address which it returns.
func sink(t *testing.T) (netip.AddrPort, *atomic.Uint64) {
	t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testtool.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	testtool.Must(t, conn.SetReadBuffer(4<<20))
	received := new(atomic.Uint64)
	go func() {
		for buf := make([]byte, seal.MaxDatagram); ; received.Add(1) {
			if _, err := conn.Read(buf); err != nil {
				return
			}
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort(), received
}

// stockBuffer is what a kernel with its default settings grants.
const stockBuffer = 212992

func startWithStockBuffer(t *testing.T) *Agent {
	t.Helper()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	testtool.Must(t, a.socket.conn.SetWriteBuffer(stockBuffer))
	return a
}

func TestAStalledLinkHoldsUpNothingAndItsDropsAreCounted(t *testing.T) {
	if !testtool.Isolated(t, "tc qdisc add dev lo root tbf rate 8bit burst 2k limit 100m") {
		return
	}
	a := startWithStockBuffer(t)
	to, _ := sink(t)
	const sent = 10_000
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		burst(a, to, sent)
	}()
	select {
	case <-returned:
	case <-time.After(patience):
		t.Fatal("the send blocks with the node's mutex held")
	}
	awaitCount(t, a)
	eventually(t, a, "all that the kernel has not taken are counted", func() bool {
		return a.Status().Drops["send_overflow"] >= sent-2*stockBuffer/seal.MaxDatagram
	})
}

func TestABurstLargerThanTheSendBufferIsNotLost(t *testing.T) {
	if !testtool.Isolated(t, "tc qdisc add dev lo root tbf rate 100mbit burst 32k limit 100m") {
		return
	}
	a := startWithStockBuffer(t)
	to, received := sink(t)
	const sent = 1500
	for round := range uint64(3) {
		burst(a, to, sent)
		eventually(t, a, "all have arrived", func() bool { return received.Load() == (round+1)*sent })
	}
	if drops := a.Status().Drops; len(drops) > 0 {
		t.Errorf("the drops are %v", drops)
	}
}

func dial(t *testing.T, a *Agent) net.Conn {
	t.Helper()
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(a.bind))
	testtool.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// An agent that is not running yet stands for one that is paused.
func TestEveryDatagramSentToAPausedAgentIsAccountedFor(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	testtool.Must(t, a.socket.conn.SetReadBuffer(8<<10))
	conn := dial(t, a)
	const sent = 500
	for range sent {
		_, err := conn.Write([]byte("short"))
		testtool.Must(t, err)
	}
	go a.Run(t.Context())
	eventually(t, a, "each is read or counted as lost", func() bool {
		drops := a.Status().Drops
		return drops["receive_overflow"] > 0 && drops["receive_overflow"]+drops["bad_size"] == sent
	})
}

// The kernel cuts a datagram to the reader's buffer, so a good one with bytes added could pass for whole.
func TestEmptyAndOversizeDatagramsAreRefused(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	conn := dial(t, a)
	largest := a.socket.ring.Load().Seal(nil, make([]byte, link.MaxPayload))
	for _, datagram := range [][]byte{{}, append(largest, 0), append(largest, make([]byte, 60_000)...)} {
		_, err := conn.Write(datagram)
		testtool.Must(t, err)
	}
	eventually(t, a, "all are refused", func() bool { return a.Status().Drops["bad_size"] == 3 })
	if traffic := a.Status().Traffic; traffic.ReceivedDatagrams > 0 {
		t.Errorf("one was opened: %+v", traffic)
	}
}

// Every datagram to a closed port draws an ICMP error, which must not fail a later call on the socket.
func TestICMPErrorsCostOtherPeersNothing(t *testing.T) {
	if !testtool.Isolated(t) {
		return
	}
	for _, bind := range []string{"127.0.0.1:0", ":0"} {
		a := start(t, Config{Name: "a", Bind: bind, Advertise: "127.0.0.1"})
		to, received := sink(t)
		const sent = 50
		for range sent {
			burst(a, netip.MustParseAddrPort("127.0.0.1:9"), 1)
			burst(a, to, 1)
		}
		eventually(t, a, "all have arrived", func() bool { return received.Load() == sent })
		if drops := a.Status().Drops; len(drops) > 0 {
			t.Errorf("bound to %s, the drops are %v", bind, drops)
		}
	}
}

func TestAnUnroutablePeerIsCounted(t *testing.T) {
	if !testtool.Isolated(t) {
		return
	}
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	burst(a, netip.MustParseAddrPort("10.9.0.1:7479"), 1)
	burst(a, netip.MustParseAddrPort("[::1]:7479"), 1)
	if drops := a.Status().Drops; drops["send_failed"] != 2 {
		t.Errorf("the drops are %v", drops)
	}
}

// A wildcard socket sees IPv4 peers as IPv4-mapped addresses. Its datagrams leave from 127.0.0.1,
// which is neither the address that its peers ask for nor the one that it advertises.
func TestWildcardAndMappedAddressesOnAHostWithSeveral(t *testing.T) {
	if !testtool.Isolated(t) {
		return
	}
	agents := []*Agent{
		start(t, Config{Name: "a", Bind: ":7001", Advertise: "127.0.0.2"}),
		start(t, Config{Name: "b", Bind: "0.0.0.0:7002", Advertise: "::ffff:127.0.0.3", Join: []string{"127.0.0.9:7001"}}),
		start(t, Config{Name: "c", Bind: "[::ffff:127.0.0.4]:7003", Join: []string{"[::ffff:127.0.0.8]:7002"}}),
		start(t, Config{Name: "d", Bind: "127.0.0.5:7004", Join: []string{"127.0.0.7:7001"}}),
	}
	awaitCount(t, agents...)
	for _, a := range agents {
		if s := a.Status(); !netip.MustParseAddrPort(s.Advertise).Addr().Is4() || len(s.Problems) > 0 || s.Drops["send_failed"] > 0 {
			t.Errorf("%s advertises %s, with problems %v and drops %v", s.Name, s.Advertise, s.Problems, s.Drops)
		}
	}
}

func TestAnInterfaceThatIsDownIsNotAdvertised(t *testing.T) {
	if !testtool.Isolated(t,
		"ip link add off0 type veth peer name off1", "ip address add 10.1.0.1/24 dev off0",
		"ip link add idle0 type veth peer name idle1", "ip address add 10.2.0.1/24 dev idle0", "ip link set idle0 up", // no carrier
		"ip link add on0 type veth peer name on1", "ip address add 10.3.0.1/24 dev on0", "ip link set on0 up", "ip link set on1 up",
	) {
		return
	}
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if on, err := net.InterfaceByName("on0"); err == nil && on.Flags&net.FlagRunning != 0 {
			break // the kernel notes a carrier a moment after it comes
		}
	}
	if a := prepare(t, Config{Name: "a", Bind: ":7479"}); a.Status().Advertise != "10.3.0.1:7479" {
		t.Errorf("it advertises %s", a.Status().Advertise)
	}
}
