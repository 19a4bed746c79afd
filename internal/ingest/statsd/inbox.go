package statsd

import (
	"sync"
	"time"

	"peerstat/internal/host/udp"
)

const (
	// maxInbox is how many bytes may wait for the recorder: over a tenth of a second at a million lines a second.
	maxInbox = 8 << 20
	// arrivalBytes is the size of an arrival.
	arrivalBytes = 96
)

// inbox passes datagrams from the sockets' readers to the recorder. Linux's default buffer holds
// only 256 short ones, so the reader must not wait while the recorder waits for the node.
type inbox struct {
	// filled has a value when there is something to take.
	filled chan struct{}

	mu      sync.Mutex
	emptied sync.Cond
	waiting delivery
}

// delivery is some datagrams, in order of arrival.
type delivery struct {
	text     []byte
	arrivals []arrival
}

type arrival struct {
	end       int // of the payload in text
	from      sender
	at        time.Time
	discarded uint32
	socket    *socket
}

func newInbox() *inbox {
	in := &inbox{filled: make(chan struct{}, 1)}
	in.emptied.L = &in.mu
	return in
}

// put copies datagrams in. It waits while the inbox is full, and the kernel then counts what is lost.
func (in *inbox) put(s *socket, datagrams []udp.Datagram) {
	in.mu.Lock()
	w := &in.waiting
	for len(w.text)+arrivalBytes*len(w.arrivals) >= maxInbox {
		in.emptied.Wait()
	}
	for _, d := range datagrams {
		w.text = append(w.text, d.Payload...)
		w.arrivals = append(w.arrivals, arrival{len(w.text), sender{from: d.From, process: d.Process}, d.At, d.Discarded, s})
	}
	in.mu.Unlock()
	select {
	case in.filled <- struct{}{}:
	default:
	}
}

// take returns what waits, and reuses the memory of a delivery that is finished with.
func (in *inbox) take(finished delivery) delivery {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := in.waiting
	in.waiting = delivery{finished.text[:0], finished.arrivals[:0]}
	in.emptied.Broadcast()
	return taken
}
