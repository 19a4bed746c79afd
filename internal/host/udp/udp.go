// Package udp is what the agent's sockets need beyond package net: an account of the datagrams
// that the kernel had no room for, the time at which each arrived, and sending that never waits.
//
// Only Linux counts overflows. Elsewhere a Reader counts the datagrams that came when the buffer may have been full.
// A UnixConn gives the same account of a Unix datagram socket.
package udp

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"peerstat/internal/host/quiet"
)

// socketBuffer rides out a burst while the process waits for a core, or the link for its turn.
// Linux grants at most net.core.rmem_max and wmem_max.
const socketBuffer = 4 << 20

// Conn is a UDP socket.
type Conn struct {
	*net.UDPConn
	raw  syscall.RawConn
	ipv4 bool // whether the socket is of that family

	// Uncounted is set if the kernel does not tell of overflows. A test may set it before NewReader.
	Uncounted bool
	suspected atomic.Uint32
	// sinceWait counts the datagrams that ReadWaiting has read since it last found none.
	sinceWait int

	mu       sync.Mutex
	reported uint32 // the kernel's count of overflows at the last call of Overflowed
}

// Listen opens a socket. A wildcard address, 0.0.0.0 included, takes both IPv4 and IPv6.
func Listen(address string) (*Conn, error) {
	packets, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	c := &Conn{UDPConn: packets.(*net.UDPConn), ipv4: packets.LocalAddr().(*net.UDPAddr).IP.To4() != nil}
	if c.raw, err = c.SyscallConn(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_, counted := c.Discarded()
	c.Uncounted = !counted
	// The default sizes work too, only less well in a flood.
	_ = c.SetReadBuffer(socketBuffer)
	_ = c.SetWriteBuffer(socketBuffer)
	return c, nil
}

// SendNow sends a datagram, or fails with EAGAIN if the kernel has no room. Package net would
// wait for room, and for other writers. The address must have no zone.
func (c *Conn) SendNow(to netip.AddrPort, datagram []byte) error {
	var sent error
	err := c.raw.Control(func(fd uintptr) {
		sent = quiet.SendTo(fd, c.ipv4 && to.Addr().Is4(), to, datagram)
	})
	if sent != nil {
		return fmt.Errorf("to %s: %w", to, sent)
	}
	return err
}

// ReadWaiting waits for a datagram, and then passes all that are waiting, up to most, to each. They are cut off at the length
// of buf, and valid only during the call. Sources have no zone, and IPv4 ones are not mapped. It is not safe for concurrent use.
func (c *Conn) ReadWaiting(buf []byte, most int, each func(from netip.AddrPort, datagram []byte)) error {
	var failed error
	err := c.raw.Read(func(fd uintptr) (done bool) {
		for read := range most {
			n, from, err := quiet.ReceiveFrom(fd, buf)
			if errors.Is(err, syscall.EAGAIN) {
				if read == 0 {
					c.sinceWait = 0
				}
				return read > 0
			}
			if err != nil {
				failed = err
				return true
			}
			c.sinceWait++
			each(from, buf[:n])
		}
		return true
	})
	if c.sinceWait >= most {
		quiet.WakeMonitor() // While the caller never has to wait, others run only by preempting it.
	}
	return cmp.Or(err, failed)
}

// Discarded returns how many datagrams the kernel has discarded so far, as a rule for want of room.
// The count wraps around. It is unknown once the socket has closed.
func (c *Conn) Discarded() (n uint32, known bool) {
	if c.Uncounted {
		return c.suspected.Load(), true
	}
	_ = c.raw.Control(func(fd uintptr) { n, known = overflows(fd) })
	return n, known
}

// Overflowed returns how much Discarded has grown since the last call. It is safe for concurrent use.
func (c *Conn) Overflowed() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.reported
	if n, known := c.Discarded(); known {
		c.reported = n
	}
	return uint64(c.reported - before)
}
