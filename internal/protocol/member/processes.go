package member

import (
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// processes is what this node has itself heard of a contact's processes.
type processes struct {
	// boot is that of the latest, and saidGoodbye is set once that has.
	boot        uint32
	saidGoodbye bool
	// restartedAt is when the latest was first heard, if it followed another.
	restartedAt time.Duration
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
		p.boot, p.saidGoodbye = from.Boot, false
	}
}

// HeardFrom takes each datagram. A process still sends some after its goodbye, and those must not make its node seem to be up again.
func (j *Joiner) HeardFrom(from link.Sender) {
	if c := j.contact(from.ID); c != nil && c.SaidGoodbye() && c.processes.boot == from.Boot {
		c.Seen = j.now.Mono // Nor must the word of a peer that has missed the goodbye.
		return
	}
	j.Heard(from.Peer)
	j.HeardProcess(from)
}

func (t *Table) saidGoodbye(id ident.ID) {
	if c := t.contact(id); c != nil {
		c.processes.saidGoodbye = true
	}
}

// SaidGoodbye reports whether the last process that this node has heard of a contact's has said goodbye.
func (c Contact) SaidGoodbye() bool { return c.processes.boot != 0 && c.processes.saidGoodbye }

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
