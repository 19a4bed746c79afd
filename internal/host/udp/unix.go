package udp

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// UnixConn is a Unix datagram socket, read as a Reader reads UDP. Only one goroutine may read.
type UnixConn struct {
	conn      *net.UnixConn
	raw       syscall.RawConn
	payload   []byte
	control   [128]byte
	datagrams [1]Datagram
	queue     unixQueue
}

// ListenUnix makes a socket to which every user who can reach its folder may send. It replaces one that
// a dead process has left, but no live one and no other file. A datagram of over size bytes is discarded.
func ListenUnix(path string, size int) (*UnixConn, error) {
	if err := vacate(path); err != nil {
		return nil, err
	}
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	c := &UnixConn{conn: conn, payload: make([]byte, size)}
	var asked, sized error
	if c.raw, err = conn.SyscallConn(); err == nil {
		err = c.raw.Control(func(fd uintptr) {
			asked = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1), askForProcess(fd))
			c.queue.maxBytes, sized = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
		})
	}
	c.queue.maxLength = unixQueueLength()
	if err := errors.Join(err, asked, sized, os.Chmod(path, 0o666)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func vacate(path string) error {
	if most := len(unix.RawSockaddrUnix{}.Path) - 1; len(path) > most {
		return fmt.Errorf("%s is longer than the %d bytes that a socket's path may have", path, most)
	}
	if file, err := os.Lstat(path); err == nil && file.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists, and is no socket", path)
	}
	probe, err := net.Dial("unixgram", path)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	}
	if err == nil {
		_ = probe.Close() // Nothing was sent.
	}
	return nil
}

// Read waits for a datagram. The result is valid until the next read.
func (c *UnixConn) Read() ([]Datagram, error) { return c.read(true) }

// ReadNow is Read, but fails if no datagram is waiting.
func (c *UnixConn) ReadNow() ([]Datagram, error) { return c.read(false) }

func (c *UnixConn) read(wait bool) ([]Datagram, error) {
	var n, controlBytes, flags int
	var failed error
	err := c.raw.Read(func(fd uintptr) bool {
		n, controlBytes, flags, _, failed = unix.Recvmsg(int(fd), c.payload, c.control[:unixControlBytes], 0)
		return !wait || !errors.Is(failed, syscall.EAGAIN)
	})
	if err := errors.Join(err, failed); err != nil {
		return nil, err
	}
	d := &c.datagrams[0]
	*d = Datagram{Payload: c.payload[:n]}
	d.readControl(c.control[:controlBytes])
	if flags&unix.MSG_TRUNC != 0 {
		d.Payload = nil
		c.queue.suspected.Add(1)
	}
	c.queue.take(n, d.At, time.Now())
	d.Discarded = c.queue.suspected.Load()
	return c.datagrams[:], nil
}

// Discarded counts the datagrams that were too long, and those after which the socket may have had no room for another.
// The kernel tells only the sender when it has none, and most senders then drop the datagram.
func (c *UnixConn) Discarded() (n uint32, known bool) { return c.queue.suspected.Load(), true }

// CloseRead makes further sends fail. What has been sent can still be read.
func (c *UnixConn) CloseRead() error { return c.conn.CloseRead() }

// SetReadDeadline is as a net.Conn's.
func (c *UnixConn) SetReadDeadline(t time.Time) error { return c.conn.SetReadDeadline(t) }

// LocalAddr returns the socket's path.
func (c *UnixConn) LocalAddr() net.Addr { return c.conn.LocalAddr() }

// Close removes the socket's file too.
func (c *UnixConn) Close() error {
	return errors.Join(os.Remove(c.LocalAddr().String()), c.conn.Close())
}

// unixQueue works out what a socket held when each datagram arrived: all that were read only after that.
type unixQueue struct {
	// The socket is full with more than maxLength datagrams. A sender's usual buffer, which they are charged to, is at maxBytes.
	maxLength, maxBytes int
	suspected           atomic.Uint32

	held  []queued
	bytes int
}

type queued struct {
	read  time.Time
	bytes int
}

func (q *unixQueue) take(size int, arrived, now time.Time) {
	// The second test bounds the list, also if the clock is set back.
	for len(q.held) > 0 && (q.held[0].read.Before(arrived) || len(q.held) > q.maxLength) {
		q.bytes, q.held = q.bytes-q.held[0].bytes, q.held[1:]
	}
	charge := 2*size + perDatagram // The kernel rounds up to a power of two.
	q.bytes, q.held = q.bytes+charge, append(q.held, queued{now, charge})
	if len(q.held) > q.maxLength || q.bytes >= q.maxBytes {
		q.suspected.Add(1)
	}
}
