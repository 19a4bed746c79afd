package quiet

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sockaddr has room for an address of either family. In both, the port is the second field.
type sockaddr [unix.SizeofSockaddrInet6]byte

const portAt, ipv4At, ipv6At = 2, 4, 8

// SendTo sends a datagram on a non-blocking socket, whose family ipv4 tells.
func SendTo(fd uintptr, ipv4 bool, to netip.AddrPort, datagram []byte) error {
	var sa sockaddr
	if ipv4 {
		binary.NativeEndian.PutUint16(sa[:], unix.AF_INET)
		*(*[4]byte)(sa[ipv4At:]) = to.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(sa[:], unix.AF_INET6)
		*(*[16]byte)(sa[ipv6At:]) = to.Addr().As16()
	}
	binary.BigEndian.PutUint16(sa[portAt:], to.Port())
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)), 0,
		uintptr(unsafe.Pointer(&sa)), uintptr(len(sa)))
	if errno != 0 {
		return errno
	}
	return nil
}

// ReceiveFrom reads a datagram from a non-blocking socket. An IPv4 source is not mapped.
func ReceiveFrom(fd uintptr, buf []byte) (int, netip.AddrPort, error) {
	var sa sockaddr
	size := uint32(len(sa))
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(len(buf)), 0,
		uintptr(unsafe.Pointer(&sa)), uintptr(unsafe.Pointer(&size)))
	if errno != 0 {
		return 0, netip.AddrPort{}, errno
	}
	ip := netip.AddrFrom16([16]byte(sa[ipv6At:]))
	if binary.NativeEndian.Uint16(sa[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(sa[ipv4At:]))
	}
	return int(n), netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(sa[portAt:])), nil
}
