package member

import (
	"math"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

// processes is what this node has itself heard of a contact's processes. From it, one
// that starts on an empty disk learns that it had a predecessor.
type processes struct {
	boot             uint32
	latest, previous sighting
	// restartedAt is when the latest was first heard, if it followed another.
	restartedAt time.Duration
}

// sighting is when a process that has not said goodbye was last heard, if one was.
type sighting struct {
	heard bool
	at    time.Duration
}

// HeardProcess records which of a contact's processes is up now.
func (t *Table) HeardProcess(from link.Sender) {
	c := t.contact(from.ID)
	if c == nil {
		return
	}
	p := &c.processes
	if p.boot != from.Boot {
		if p.boot != 0 {
			p.restartedAt = t.now.Mono
		}
		p.boot, p.latest, p.previous = from.Boot, sighting{heard: true}, p.latest
	}
	p.latest.at = t.now.Mono
}

func (t *Table) saidGoodbye(id ident.ID) {
	if c := t.contact(id); c != nil {
		c.processes.latest.heard = false
	}
}

// SaidGoodbye reports whether the last process that this node has heard of a contact's has said goodbye.
func (c Contact) SaidGoodbye() bool { return c.processes.boot != 0 && !c.processes.latest.heard }

// HasSaidGoodbye is SaidGoodbye of a node, if that is a contact.
func (t *Table) HasSaidGoodbye(id ident.ID) bool {
	c := t.contact(id)
	return c != nil && c.SaidGoodbye()
}

// RestartedAfter reports whether this node has heard one of a contact's processes follow another since a monotonic time.
func (c Contact) RestartedAfter(at time.Duration) bool { return c.processes.restartedAt > max(at, 0) }

// HasHeard reports whether this node has itself heard a contact.
func (t *Table) HasHeard(id ident.ID) bool {
	c := t.contact(id)
	return c != nil && c.processes.boot != 0
}

func (t *Table) readPredecessor(r *wire.Reader) {
	at := t.now.Mono - time.Duration(r.Int(math.MaxInt32))*ageUnit
	if r.Err() == nil && (!t.predecessor.heard || at > t.predecessor.at) {
		t.predecessor = sighting{true, at}
	}
}

// Predecessor returns when a peer last heard this node's previous process, if any has said so.
func (t *Table) Predecessor() (at time.Duration, ok bool) {
	return t.predecessor.at, t.predecessor.heard
}
