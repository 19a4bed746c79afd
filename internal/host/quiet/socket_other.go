//go:build !linux

package quiet

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// SendTo sends a datagram on a non-blocking socket, whose family ipv4 tells.
func SendTo(fd uintptr, ipv4 bool, to netip.AddrPort, datagram []byte) error {
	if ipv4 {
		return unix.Sendto(int(fd), datagram, 0, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	}
	return unix.Sendto(int(fd), datagram, 0, &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())})
}

// ReceiveFrom reads a datagram from a non-blocking socket. An IPv4 source is not mapped.
func ReceiveFrom(fd uintptr, buf []byte) (n int, from netip.AddrPort, err error) {
	n, sa, err := unix.Recvfrom(int(fd), buf, 0)
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		from = netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port))
	case *unix.SockaddrInet6:
		from = netip.AddrPortFrom(netip.AddrFrom16(sa.Addr).Unmap(), uint16(sa.Port))
	}
	return n, from, err
}
