package testtool

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// LastingAddress returns a free loopback address for a process that is to come back on it. Its
// port is below those that the kernel hands out, so no other test is given it while the process is away.
func LastingAddress(t testing.TB) string {
	t.Helper()
	const first, end = 20_000, 32_768
	for range 100 {
		address := fmt.Sprint("127.0.0.1:", first+rand.N(end-first))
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
