package udp

import (
	"errors"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// Datagram is a payload, with what the kernel says about it.
type Datagram struct {
	Payload []byte
	From    netip.AddrPort
	// Process is the sender on a Unix socket. It is zero outside Linux, or for one that this PID namespace does not show.
	Process int32
	At      time.Time
	// Discarded is what Conn.Discarded was when the datagram was queued.
	Discarded uint32
}

// Reader reads several datagrams in one system call. It is not safe for concurrent use.
type Reader struct {
	conn      *ipv4.PacketConn // whose batches serve IPv6 as well
	messages  []ipv4.Message
	datagrams []Datagram
	// backlog is nil if the kernel counts overflows.
	backlog *backlog
}

// NewReader has the kernel note the arrival of each datagram from now on. A read
// gives up to batch datagrams, each cut off at size bytes.
func NewReader(c *Conn, batch, size int) (*Reader, error) {
	var asked, sized error
	var buffer int
	err := c.raw.Control(func(fd uintptr) {
		asked = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1), askForGaps(fd))
		buffer, sized = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	r := &Reader{conn: ipv4.NewPacketConn(c.UDPConn), messages: make([]ipv4.Message, batch)}
	for i := range r.messages {
		r.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, size)}, OOB: make([]byte, 128)}
	}
	if c.Uncounted {
		r.backlog = &backlog{buffer: buffer, suspected: &c.suspected}
	}
	return r, errors.Join(err, asked, sized)
}

// Read waits for at least one datagram. The result is valid until the next read.
func (r *Reader) Read() ([]Datagram, error) { return r.read(0) }

// ReadNow is Read, but fails if no datagram is waiting.
func (r *Reader) ReadNow() ([]Datagram, error) { return r.read(unix.MSG_DONTWAIT) }

func (r *Reader) read(flags int) ([]Datagram, error) {
	n, err := r.conn.ReadBatch(r.messages, flags)
	if err != nil {
		return nil, err
	}
	r.datagrams = r.datagrams[:0]
	for _, m := range r.messages[:n] {
		d := Datagram{Payload: m.Buffers[0][:m.N]}
		if from, ok := m.Addr.(*net.UDPAddr); ok {
			d.From = from.AddrPort()
		}
		if d.readControl(m.OOB[:m.NN]); r.backlog != nil {
			d.Discarded = r.backlog.take(d, time.Now())
		}
		r.datagrams = append(r.datagrams, d)
	}
	return r.datagrams, nil
}

func (d *Datagram) readControl(control []byte) {
	for len(control) >= unix.SizeofCmsghdr {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if header.Type == unix.SCM_TIMESTAMP && len(data) == int(unsafe.Sizeof(unix.Timeval{})) {
			d.At = time.Unix((*unix.Timeval)(unsafe.Pointer(&data[0])).Unix())
		} else if overflows, ok := overflowsBefore(header, data); ok {
			d.Discarded = overflows
		} else if process, ok := processOf(header, data); ok {
			d.Process = process
		}
		control = rest
	}
	if d.At.IsZero() {
		d.At = time.Now()
	}
}
