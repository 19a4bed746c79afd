package udp

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// overflows asks the kernel for its count. The one that SO_RXQ_OVFL attaches to datagrams
// would not do: it tells of a burst's losses only if another datagram follows.
func overflows(fd uintptr) (n uint32, ok bool) {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS], errno == 0
}

func askForGaps(fd uintptr) error {
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
}

// overflowsBefore reads the count as it stood when a datagram was queued, if the control message is that.
func overflowsBefore(header unix.Cmsghdr, data []byte) (n uint32, ok bool) {
	if header.Type != unix.SO_RXQ_OVFL || len(data) != 4 {
		return 0, false
	}
	return binary.NativeEndian.Uint32(data), true
}

// unixControlBytes holds a time and a sender. With more room, a sender could leave open files in this process.
var unixControlBytes = unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{}))) + unix.CmsgSpace(unix.SizeofUcred)

func askForProcess(fd uintptr) error {
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PASSCRED, 1)
}

// processOf reads the sender's id, if the control message is that.
func processOf(header unix.Cmsghdr, data []byte) (id int32, ok bool) {
	if header.Type != unix.SCM_CREDENTIALS || len(data) != unix.SizeofUcred {
		return 0, false
	}
	return int32(binary.NativeEndian.Uint32(data)), true
}

// unixQueueLength returns net.unix.max_dgram_qlen, up to a length that no sender's buffer reaches.
// It fills a socket to find out, since a confined service cannot read /proc/sys.
func unixQueueLength() (length int) {
	const enough = 1024
	var pair [2]int
	for i := range pair {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return 0
		}
		defer unix.Close(fd)
		pair[i] = fd
	}
	_ = unix.Bind(pair[0], &unix.SockaddrUnix{}) // The kernel picks a name. After a failure the first send fails.
	to, _ := unix.Getsockname(pair[0])
	for length <= enough && unix.Sendto(pair[1], nil, 0, to) == nil {
		length++
	}
	return max(length-1, 0)
}
