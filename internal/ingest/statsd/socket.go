package statsd

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"peerstat/internal/host/listen"
	"peerstat/internal/host/udp"
)

// socket is one of a listener's.
type socket struct {
	conn
	reader reader
	// overflow explains its discards.
	overflow *refusal
	// discarded is how many of the kernel's discards have been accounted for, and passed how many came before the last datagram.
	// The first runs ahead while datagrams wait in the socket.
	discarded, passed uint32
	// reached is when the last of its datagrams in the current delivery arrived, or zero.
	reached time.Time
}

// conn and reader are what UDP and Unix sockets have in common.
type conn interface {
	LocalAddr() net.Addr
	SetReadDeadline(time.Time) error
	Discarded() (n uint32, known bool)
	Close() error
}

type reader interface {
	Read() ([]udp.Datagram, error)
	ReadNow() ([]udp.Datagram, error)
}

// UnixPath returns the path in a Unix socket's address, as DogStatsD's clients write that.
func UnixPath(address string) (path string, isUnix bool) {
	address = strings.TrimSpace(address)
	path = strings.TrimPrefix(strings.TrimPrefix(address, "unix://"), "unixgram://")
	return path, path != address || filepath.IsAbs(path)
}

// openSockets returns the UDP sockets first. After a failure none is left open.
func openSockets(addresses []string) ([]*socket, error) {
	var ports, paths []string
	for _, address := range addresses {
		if path, isUnix := UnixPath(address); isUnix && filepath.IsAbs(path) {
			paths = append(paths, path)
		} else if strings.Contains(address, "://") {
			return nil, fmt.Errorf("%q: write HOST:PORT for UDP, or unix:///PATH for a Unix datagram socket", address)
		} else {
			ports = append(ports, address)
		}
	}
	sockets, err := listen.All(ports, openUDP)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		c, err := udp.ListenUnix(path, maxDatagram)
		if err != nil {
			listen.Close(sockets)
			return nil, err
		}
		sockets = append(sockets, &socket{conn: c, reader: c, overflow: socketFull})
	}
	return sockets, nil
}

func openUDP(address string) (*socket, net.Addr, error) {
	c, err := udp.Listen(address)
	if err != nil {
		return nil, nil, err
	}
	_ = c.SetReadBuffer(socketBuffer) // Where that is too much, the usual size stays.
	r, err := udp.NewReader(c, readBatch, maxDatagram)
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return &socket{conn: c, reader: r, overflow: overflow}, c.LocalAddr(), nil
}

// interrupt ends a read that waits, and returns when. From then on a Unix socket's senders get an error, so nothing that it accepted is lost.
func (s *socket) interrupt() time.Time {
	// These fail only if the socket has closed, and so does the read.
	if c, isUnix := s.conn.(*udp.UnixConn); isUnix {
		_ = c.CloseRead()
	}
	now := time.Now()
	_ = s.SetReadDeadline(now)
	return now
}
