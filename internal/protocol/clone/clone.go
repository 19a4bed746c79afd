// Package clone decides which of the processes that have one region and name is counted in each epoch.
//
// All but the oldest sit out, so that each knows whether its readings count. But an epoch stays with a process that has
// confirmed writes for it, as a younger one may have while the oldest was away. A process that has just joined or woken
// therefore confirms nothing until it has heard the peers nearest to its name, or has waited a second or two for them.
//
// An Arbiter is told of pauses, of the peers that are heard, and of messages of link.KindClone. It calls the other processes,
// and warns peers of theirs. It changes only two things in its node, both through Calendar: it sits epochs out, and spoils one.
package clone

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// Host is what an Arbiter needs of its node. Its functions must not call the Arbiter.
type Host struct {
	Boot     uint32
	Epochs   clock.Epochs
	Now      *clock.Time
	Link     *link.Endpoint
	Contacts Contacts
	Calendar Calendar
	// Found is told of each call from a running clone, and Suspected of each new address at which there may be one.
	Found     func(at link.Addr)
	Suspected func()
}

// Contacts is what the node knows of its peers.
type Contacts interface {
	// Elsewhere returns another address at which a peer's name has been known.
	Elsewhere(p link.Peer) (link.Addr, bool)
	// HandOverTargets returns the peers that any process of this name turns to first.
	HandOverTargets() []link.Peer
	// HasHeard reports whether this process has heard a peer itself.
	HasHeard(id ident.ID) bool
	// Swap asks a peer for contacts.
	Swap(p link.Peer)
}

// Calendar is the node's epochs in flight.
type Calendar interface {
	// Oldest returns the first of them, and Open the one that takes readings.
	Oldest() int64
	Open() int64
	// State returns the zero State for an epoch that is not in flight. Just after the node has forgotten its readings, none is.
	State(epoch int64) State
	// SitOutThrough keeps the process out of an epoch and all before it.
	SitOutThrough(epoch int64)
	// Spoil marks an epoch in flight as lacking some of the name's writes.
	Spoil(epoch int64)
}

// State is a process's part in an epoch.
type State struct {
	// Counts is set unless it sits the epoch out.
	Counts bool
	// Fed is set once it has confirmed readings for the epoch, and Frozen once its summary is made.
	Fed, Frozen bool
}

// Arbiter is one process's dealings with the others of its name.
type Arbiter struct {
	host     Host
	now      *clock.Time
	calendar Calendar
	// started is when this process did, in Unix milliseconds.
	started  int64
	others   []clone
	nextCall time.Duration
	// suspected are the last addresses that have been called in vain.
	suspected []link.Addr
	// stopping is set by Stop, and lastCalls are those that the stop waits for.
	stopping  bool
	lastCalls map[link.Addr]*link.Transfer
	outlived  bool
	arrival   arrival
	vigil     vigil
}

// New returns the arbiter of a process that starts now.
func New(h Host) *Arbiter {
	return &Arbiter{host: h, now: h.Now, calendar: h.Calendar, started: h.Now.Wall.Milliseconds()}
}
