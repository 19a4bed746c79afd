package udp

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/host/quiet"
	"peerstat/internal/testtool"
)

func TestWaitingDatagramsAreReadInOrderWithTheirSource(t *testing.T) {
	for _, c := range []struct{ bind, reach string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		t.Run(c.bind, func(t *testing.T) {
			conn, err := Listen(c.bind)
			if err != nil && c.reach == "::1" {
				t.Skip("needs IPv6:", err)
			}
			testtool.Must(t, err)
			defer conn.Close()
			testtool.Must(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
			self := netip.AddrPortFrom(netip.MustParseAddr(c.reach), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			for _, text := range []string{"a", "", "cut off", "d", "e"} {
				testtool.Must(t, conn.SendNow(self, []byte(text)))
			}
			const want, most = "a,,cut,d,e,", 3
			got := ""
			for len(got) < len(want) {
				read := 0
				testtool.Must(t, conn.ReadWaiting(make([]byte, 3), most, func(from netip.AddrPort, datagram []byte) {
					read++
					got += string(datagram) + ","
					if from != self {
						t.Errorf("a datagram from %v came from %v", self, from)
					}
				}))
				if read == 0 || read > most {
					t.Fatalf("one call read %d datagrams", read)
				}
			}
			if got != want {
				t.Errorf("read %q; want %q", got, want)
			}
			testtool.Must(t, conn.Close())
			if err := conn.ReadWaiting(nil, most, nil); !errors.Is(err, net.ErrClosed) {
				t.Errorf("after Close a read gives %v", err)
			}
		})
	}
}

func TestAReaderThatNeverWaitsLetsOthersRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would wake the monitor too.
	conn, err := Listen("127.0.0.1:0")
	testtool.Must(t, err)
	defer conn.Close()
	var othersRan atomic.Bool
	other, err := quiet.NewTimer(func() { othersRan.Store(true) })
	testtool.Must(t, err)
	defer other.Close()
	self, buf := conn.LocalAddr().(*net.UDPAddr).AddrPort(), make([]byte, 1)
	first, err := quiet.NewTimer(func() { _ = conn.SendNow(self, buf) })
	testtool.Must(t, err)
	defer first.Close()
	first.Reset(100 * time.Millisecond) // by when the runtime's monitor sleeps
	other.Reset(200 * time.Millisecond)
	for began := time.Now(); !othersRan.Load(); {
		testtool.Must(t, conn.ReadWaiting(buf, 64, func(netip.AddrPort, []byte) {}))
		testtool.Must(t, conn.SendNow(self, buf))
		if time.Since(began) > 10*time.Second {
			t.Fatal("a timer waited for as long as datagrams kept coming")
		}
	}
}
