package udp

import (
	"net/netip"
	"os"

	"github.com/cespare/xxhash/v2"
)

// Seat returns a number for an address that this process has bound, in its network namespace and since its kernel's start.
// Another process that gets the same one therefore knows that this one has ended. It is zero where the system does not tell.
func Seat(bound netip.AddrPort) uint32 {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return 0
	}
	return uint32(xxhash.Sum64String(string(kernel)+network+bound.String())) | 1
}
