// Package stop takes a node out of its fleet without losing what it holds, and does the peer's part when others stop.
//
// A Machine has two jobs. While its node runs, it keeps the summaries that stopping peers hand over, and gives them to the node to add up.
// After Stop or Leave, it gives peers every summary, row and record that the node holds, says goodbye, and is Done within Limit of its signal.
// What no peer has taken by then is in the write log, for the next process.
//
// It sends messages of link.KindHandOver and goodbyes, and has the engine, the records and the clones each retire in their turn.
// It never reads a reading, an answer or the roster: Host tells it what it needs of those.
package stop

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/settle"
)

// Host is what a Machine needs of its node. Its functions may ask the Machine how far it is, but must tell it nothing.
type Host struct {
	Region   string
	Epochs   clock.Epochs
	Now      *clock.Time
	Link     *link.Endpoint
	Contacts *member.Joiner
	// Engine is nil if the engine has no place to give up.
	Engine  engine.Retirer
	Records Records
	Rows    Rows
	Clones  Clones
	Own     Own
	Fleet   Fleet
}

// Own is the node's own part in the epochs.
type Own struct {
	// Joined reports whether the node may contribute and answer.
	Joined func() bool
	// Lasts reports whether a later process can find the node's rows on its disk.
	Lasts func() bool
	// Open returns the epoch that takes readings, and First the first that the node takes part in.
	Open, First func() int64
	// EndWith keeps the node out of all epochs after one.
	EndWith func(last int64)
	// Freeze ends the readings of the epochs in flight, up to that one, and returns the node's summaries of them.
	Freeze func() []*summary.Summary
	// Goodbye is told of each peer that the node says goodbye to.
	Goodbye func(to link.Peer)
	// Adopt adds another node's summary to an epoch that has begun.
	Adopt func(region string, s *summary.Summary)
	// Resumed is told that the engine has taken its abdication back, and Relieved that the node has given up its place in the tree.
	Resumed, Relieved func()
}

// Fleet is what the node knows of the others.
type Fleet struct {
	// Expected returns how many nodes the fleet is expected to have.
	Expected func() int
	// Ended is told of each summary that is handed to this node.
	Ended func(summary.Head)
	// LastMajority returns how many were in the last majority's total that counted this node, and its monotonic time.
	LastMajority func() (nodes int, at time.Duration)
	// Absent returns how many nodes that total lacked which were not known to have stopped.
	Absent func() int
	// Counts reports whether a node is known to be in a majority's total of an epoch in flight.
	Counts func(epoch int64, id ident.ID) bool
	// Unfinished returns the last epoch that has begun, closes by a monotonic time, and lacks nodes that were running.
	Unfinished func(closesBy time.Duration) (epoch int64, ok bool)
}

// Records are the past figures that the node holds for the fleet. The methods are those of recall.Service.
type Records interface {
	Retire() bool
	Stays(peer link.Peer)
	Gone(peer link.Peer)
	IsCopying(peer ident.ID) bool
	Unplaced() int
	HasLastCopy() bool
}

// Rows are what the node holds of the settled view. The methods are those of settle.Service.
type Rows interface {
	Pass()
	Progress() settle.Progress
	AwaitedUntil() time.Duration
	MovedAt() time.Duration
	Stranded() []settle.Key
	Stays(peer link.Peer)
	Joining(peer link.Peer)
	Gone(peer link.Peer)
	// Untaken returns how many rows of the node's own readings no peer has.
	Untaken() int
}

// Clones are the other processes of the node's name. The methods are those of clone.Arbiter.
type Clones interface {
	Count() int
	AnyUndecided() bool
	Concede() (outranked bool)
	Stop(until time.Duration)
	Told() bool
	Warn(to link.Peer, epoch int64, fed bool)
}

// Machine is one node's part in stops, its own and its peers'.
type Machine struct {
	host     Host
	self     ident.ID
	now      *clock.Time
	link     *link.Endpoint
	exit     exit
	handOver handOver
}

// New returns the machine of a node that is running.
func New(h Host) *Machine {
	return &Machine{host: h, self: h.Link.Self().ID, now: h.Now, link: h.Link}
}

// Running reports whether the node has neither begun to hand over nor been told to leave.
func (m *Machine) Running() bool { return m.exit.phase == running }

// Stopping reports whether the node has begun to hand over. It must take no more readings.
func (m *Machine) Stopping() bool { return m.exit.stopping }

// ForGood reports whether the node has been told to leave the fleet.
func (m *Machine) ForGood() bool { return m.exit.forGood }

// Silent reports whether the node has left the engine, which must send and take nothing.
func (m *Machine) Silent() bool { return m.exit.silent }

// Done reports whether the process may exit.
func (m *Machine) Done() bool { return m.exit.phase == done }

// After reports whether the node's summary of an epoch must say that it then leaves, or stops.
func (m *Machine) After(epoch int64) (leaves, stops bool) {
	x := &m.exit
	return x.forGood && epoch == x.last, x.stopping && epoch == x.last
}

// Heard takes each datagram from a peer, before the node's other parts do.
func (m *Machine) Heard(from link.Sender) { m.warnOfLeaf(from) }

// HeardGoodbye takes a peer's goodbye.
func (m *Machine) HeardGoodbye(from link.Sender) {
	m.closedBy(from)
	if m.host.Engine != nil {
		m.host.Engine.Retired(from)
	}
}
