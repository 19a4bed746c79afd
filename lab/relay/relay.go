// Package relay is a faulty network for real agents on one machine.
//
// Every node has a port on the relay, which it advertises. A datagram that
// reaches node B's port from node A's socket leaves A's port for B's socket, so
// each side sees only advertised addresses. In between, a [Network] decides how
// many copies arrive and when.
//
// A starved relay would add delay and loss that nobody asked for, so it
// measures both: see [Health]. All methods are safe for concurrent use.
package relay

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/internal/host/udp"
)

const (
	// maxDatagram is above the largest legal datagram, so that an oversized one is noticed.
	maxDatagram = 1500
	// maxHeld caps the copies waiting out their delay, at about 1.5 GB.
	maxHeld = 1 << 20
	// maxBacklog caps one sender's datagrams waiting to be counted.
	maxBacklog = 4096
	// countEvery is how often the backlogs are counted.
	countEvery = 250 * time.Millisecond
	// attachGrace is how long a datagram from an unknown socket waits for Attach,
	// since a new process may speak before its launcher has learned its address.
	attachGrace = 50 * time.Millisecond
)

// Datagram is one datagram as its sender sent it.
type Datagram struct {
	From, To int
	At       time.Time // when the kernel received it
	Payload  []byte
}

// Network is the model that a relay applies.
type Network interface {
	// Fate appends a delay for each copy that is to arrive: none for a lost
	// datagram. Calls for one sender never overlap.
	Fate(d Datagram, delays []time.Duration) []time.Duration
	// Arrive is told when a copy reaches its receiver's link. It returns how long the copy
	// queues there, or false if it is lost. Calls for one receiver never overlap.
	Arrive(d Datagram, at time.Time) (wait time.Duration, ok bool)
	// Count is told of every datagram, lost or not, a little later and off the
	// forwarding path. Calls never overlap.
	Count(d Datagram)
}

// Relay forwards datagrams between numbered nodes.
type Relay struct {
	network Network
	ports   []*port
	// senders maps the UDP port of a node's own socket to the node's number plus one.
	senders [1 << 16]atomic.Int32

	held, overflow, strays, oversized atomic.Int64
	lateness                          histogram

	countMu sync.Mutex
	done    chan struct{}
	running sync.WaitGroup
}

// port is one node's place on the relay.
type port struct {
	conn *udp.Conn
	// reader gives the kernel's stamps. Delays count from those, so time spent
	// queued for the relay is part of the delay and not added to it.
	reader *udp.Reader
	target atomic.Pointer[netip.AddrPort] // the node's own socket, nil while it is down

	arriving sync.Mutex // guards the node's calls to Arrive

	mu      sync.Mutex // guards the node's calls to Fate, and what follows
	delays  []time.Duration
	backlog []Datagram
}

func openPort() (*port, error) {
	conn, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	reader, err := udp.NewReader(conn, 1, maxDatagram)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &port{conn: conn, reader: reader}, nil
}

// New opens a loopback port for each of n nodes and starts forwarding.
func New(n int, network Network) (*Relay, error) {
	r := &Relay{network: network, done: make(chan struct{})}
	for range n {
		p, err := openPort()
		if err != nil {
			r.Close()
			return nil, fmt.Errorf("opening relay port %d of %d: %w", len(r.ports)+1, n, err)
		}
		r.ports = append(r.ports, p)
	}
	for node := range r.ports {
		r.running.Go(func() { r.read(node) })
	}
	r.running.Go(r.countUntilClosed)
	return r, nil
}

// Addr returns the address that a node advertises.
func (r *Relay) Addr(node int) netip.AddrPort {
	return r.ports[node].conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// Attach tells the relay where a node's own loopback socket is.
func (r *Relay) Attach(node int, socket netip.AddrPort) {
	r.senders[socket.Port()].Store(int32(node + 1))
	r.ports[node].target.Store(&socket)
}

// Detach tells the relay that a node's socket has closed. Copies already on
// their way from it still arrive, and a later Attach is not undone.
func (r *Relay) Detach(node int, socket netip.AddrPort) {
	r.senders[socket.Port()].CompareAndSwap(int32(node+1), 0)
	if target := r.ports[node].target.Load(); target != nil && *target == socket {
		r.ports[node].target.CompareAndSwap(target, nil)
	}
}

// Close stops forwarding. Every datagram has been counted when it returns. Call it once.
func (r *Relay) Close() {
	close(r.done)
	for _, p := range r.ports {
		_ = p.conn.Close() // a UDP socket has nothing to flush
	}
	r.running.Wait()
	r.Flush()
}

// read takes the datagrams addressed to one node until its port closes.
func (r *Relay) read(to int) {
	for {
		read, err := r.ports[to].reader.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		arrival := read[0]
		if len(arrival.Payload) == maxDatagram {
			r.oversized.Add(1)
			continue
		}
		d := Datagram{To: to, At: arrival.At, Payload: bytes.Clone(arrival.Payload)}
		if !r.admit(d, arrival.From) {
			r.admitLater(d, arrival.From)
		}
	}
}

func (r *Relay) admitLater(d Datagram, source netip.AddrPort) {
	d.At = d.At.Add(attachGrace)
	r.hold(d.At, func() {
		if !r.admit(d, source) {
			r.strays.Add(1)
		}
	})
}

// admit schedules a datagram's copies, or reports false if its source is no node.
func (r *Relay) admit(d Datagram, source netip.AddrPort) bool {
	from := int(r.senders[source.Port()].Load()) - 1
	if from < 0 {
		return false
	}
	d.From = from
	sender := r.ports[from]

	sender.mu.Lock()
	sender.delays = r.network.Fate(d, sender.delays[:0])
	for _, delay := range sender.delays {
		due := d.At.Add(delay)
		r.hold(due, func() { r.arrive(d, due) })
	}
	sender.backlog = append(sender.backlog, d)
	full := len(sender.backlog) >= maxBacklog
	sender.mu.Unlock()

	if full {
		r.count(sender)
	}
	return true
}

// hold runs f at the given time. The runtime keeps a timer heap per core, so no queue is shared.
func (r *Relay) hold(until time.Time, f func()) {
	if r.held.Add(1) > maxHeld {
		r.held.Add(-1)
		r.overflow.Add(1)
		return
	}
	time.AfterFunc(time.Until(until), func() {
		f()
		r.held.Add(-1)
	})
}

// arrive delivers a copy as soon as the receiver's link has room for it.
func (r *Relay) arrive(d Datagram, due time.Time) {
	receiver := r.ports[d.To]
	receiver.arriving.Lock()
	wait, ok := r.network.Arrive(d, due)
	receiver.arriving.Unlock()
	due = due.Add(wait)
	switch {
	case !ok:
	case time.Until(due) <= 0:
		r.deliver(d, due)
	default:
		r.hold(due, func() { r.deliver(d, due) })
	}
}

func (r *Relay) deliver(d Datagram, due time.Time) {
	target := r.ports[d.To].target.Load()
	if target == nil {
		return
	}
	// The agent that a write wakes often preempts the writer, so writes to a busy port must not queue for a lock.
	switch err := r.ports[d.From].conn.SendNow(*target, d.Payload); {
	case err == nil:
		r.lateness.add(time.Since(due))
	case !errors.Is(err, net.ErrClosed):
		r.overflow.Add(1)
	}
}

func (r *Relay) countUntilClosed() {
	ticker := time.NewTicker(countEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.Flush()
		case <-r.done:
			return
		}
	}
}

// Flush has the network count every datagram received so far.
func (r *Relay) Flush() { r.count(r.ports...) }

// count takes its lock once. Under overload every reader queues for it, and a flush that queued for each port would hardly advance.
func (r *Relay) count(ports ...*port) {
	r.countMu.Lock()
	defer r.countMu.Unlock()
	for _, p := range ports {
		p.mu.Lock()
		backlog := p.backlog
		p.backlog = nil
		p.mu.Unlock()
		for _, d := range backlog {
			r.network.Count(d)
		}
	}
}
