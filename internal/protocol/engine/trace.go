package engine

import (
	"time"

	"peerstat/internal/protocol/link"
)

// TracedEpochs is how many epochs that have ended a Tracer can still tell of.
const TracedEpochs = 30

// Tracer is an Engine that can tell an operator what it did. It sends nothing for that.
type Tracer interface {
	// KeepTraces makes it keep them from now on.
	KeepTraces()
	// Trace returns the node's part in an epoch, if it had one. The caller must not change it.
	Trace(epoch int64) (Trace, bool)
	// Ties returns the peers that the node works with now.
	Ties() []Tie
}

// Role is what a peer is to this node.
type Role string

// The roles.
const (
	NoRole Role = ""
	// The parent gives the total, and the standby gives it only if the parent may have failed.
	Parent  Role = "parent"
	Standby Role = "standby"
	Child   Role = "child"
	// A mate has the same children.
	Mate Role = "mate"
	// A bridge has shown a heavier total than the parents brought.
	Bridge Role = "bridge"
)

// Tie is a peer in a role.
type Tie struct {
	link.Peer
	Role Role
}

// Trace is one node's part in one epoch. Its times run from the close.
type Trace struct {
	Epoch int64
	// Ended is set once nothing will be added.
	Ended bool
	// Contributed is set if the node put its readings in, and Withheld if it came back too late to offer them.
	Contributed, Withheld bool
	// Included is set if its last total is known to count them, and Majority if that total has most of the fleet.
	Included, Majority bool
	// Messages are the headline's, oldest first. Omitted counts the later ones that found no room.
	Messages []Message
	Omitted  int
	// Absent are the children of the epoch before that offered nothing.
	Absent []link.Peer
	// Totals are the headline's in turn, and SeriesShards the last of each series shard.
	Totals, SeriesShards []Held
}

// Message is one that was sent, or an offer that came.
type Message struct {
	Tie
	At       time.Duration
	Incoming bool
	Kind     link.Kind
	// Nodes is how many have been offered to or by the peer so far, or how many a total counts.
	Nodes, Bytes int
	Tries        int
	Acked        bool
	AckedAt      time.Duration
}

// Held is a total that the node had. A series shard that had none has no nodes.
type Held struct {
	Lane              Lane
	At                time.Duration
	Counted, Expected int
	Fingerprint       uint64
	Maker             link.Addr
	// Giver is the zero Tie if the node made it.
	Giver Tie
	// Included is set if it is known to count this node.
	Included bool
}
