package testtool

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
)

// As many ports again, above these, stand for claims on them.
const firstPort, lastingPorts = 20_000, 6384

// Each process takes its ports in turn from a place of its own, so it is given none twice.
var (
	startPort = rand.N(int64(lastingPorts))
	portsUsed atomic.Int64
)

// LastingAddress returns a free loopback address for a process that is to come back on it. Its
// port is below those that the kernel hands out, and is claimed until the test ends, so no other test is given it while the process is away.
func LastingAddress(t testing.TB) string {
	t.Helper()
	// A child that was forked meanwhile would hold the trial sockets, and so the port, until it had started.
	if runtime.GOOS == "linux" { // Elsewhere net takes this lock itself.
		// The first use of a process forks a probe of the kernel without the lock.
		self, err := os.FindProcess(os.Getpid())
		Must(t, err)
		Must(t, self.Release())
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	for range lastingPorts { // Another program may hold a long run of them.
		port := firstPort + (startPort+portsUsed.Add(1))%lastingPorts
		claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port+lastingPorts))
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		address := fmt.Sprint("127.0.0.1:", port)
		udp, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		tcp, err := net.Listen("tcp", address)
		Must(t, udp.Close())
		if err == nil {
			Must(t, tcp.Close())
			return address
		}
	}
	t.Fatal("no free port was found")
	return ""
}

// SocketPath returns a new path that is short enough for a Unix socket, as one with the test's name may not be.
func SocketPath(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "socket")
	Must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir + "/s"
}
