package udp

import (
	"io/fs"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"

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

// Machine returns a number for an address that this process has bound, and the network cards that it sees. A reboot keeps it, and a clone
// of the machine gets another. Only cards with a device count, since containers on different hosts may have equal ones. With none it is zero.
func Machine(bound netip.AddrPort) uint32 { return machine(os.DirFS("/sys/class/net"), bound) }

func machine(cards fs.FS, bound netip.AddrPort) uint32 {
	devices, _ := fs.Glob(cards, "*/device") // The pattern is sound.
	var addresses []string
	for _, device := range devices {
		address, err := fs.ReadFile(cards, path.Join(path.Dir(device), "address"))
		if err != nil {
			return 0
		}
		addresses = append(addresses, string(address))
	}
	if slices.Sort(addresses); addresses == nil {
		return 0
	}
	return uint32(xxhash.Sum64String(strings.Join(addresses, "")+bound.String())) | 1
}
