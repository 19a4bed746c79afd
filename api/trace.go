package api

// Trace is one node's part in a recent epoch. Its times are seconds after the epoch's close.
type Trace struct {
	Epoch int64 `json:"epoch"`
	// Final is true once the epoch's deadline has passed.
	Final bool `json:"final"`
	// Counted is true if the node is known to be in a total that has most of the fleet. Otherwise Reason says why not.
	Counted bool   `json:"counted"`
	Reason  string `json:"reason,omitempty"`
	// Messages are those about the epoch that the node sent, and the offers that it got, oldest first.
	Messages []TracedMessage `json:"messages"`
	// OmittedMessages counts later ones, which were not kept.
	OmittedMessages int `json:"omitted_messages,omitempty"`
	// SilentChildren offered something in the epoch before, and were not heard in this one.
	SilentChildren []Node `json:"silent_children,omitempty"`
	// Totals are those that the node held, in turn. The last is its answer.
	Totals []TracedTotal `json:"totals"`
	// Stripes has the last total of each series shard, if labelled series travel apart.
	Stripes []TracedTotal `json:"stripes,omitempty"`
	// Traffic is all gossip from this epoch's close to the next, and the worst lateness in that time.
	Traffic Traffic `json:"traffic"`
	// Missed lists the epochs that are still traced, have ended, and did not count the node.
	Missed []int64 `json:"missed_epochs,omitempty"`
}

// Node is another agent.
type Node struct {
	// Name is absent if this node does not have it, and the peer did not say within about a second.
	Name    string `json:"name,omitempty"`
	Address string `json:"address"`
	// Region is absent if this node has not learnt its name yet.
	Region string `json:"region,omitempty"`
	// Role is "parent", "standby", "child", "mate" or "bridge", or absent.
	Role string `json:"role,omitempty"`
}

// TracedMessage is one message to or from a peer.
type TracedMessage struct {
	AtSeconds float64 `json:"at_seconds"`
	// Direction is "sent" or "received".
	Direction string `json:"direction"`
	// Kind is "offer", "total" or "state". The kinds may change between releases.
	Kind string `json:"kind"`
	Peer Node   `json:"peer"`
	// Nodes is how many a total counts, or how many have been offered to or by the peer so far.
	Nodes int `json:"nodes,omitempty"`
	// The rest are only for what was sent. AckedSeconds is absent if no acknowledgement came.
	Bytes        int      `json:"bytes,omitempty"`
	Tries        int      `json:"tries,omitempty"`
	AckedSeconds *float64 `json:"acked_seconds,omitempty"`
}

// TracedTotal is a total that a node held. A series shard that had none has only its number.
type TracedTotal struct {
	Stripe      int     `json:"stripe,omitempty"`
	AtSeconds   float64 `json:"at_seconds"`
	Counted     int     `json:"counted"`
	Expected    int     `json:"expected,omitempty"`
	Fingerprint string  `json:"fingerprint,omitempty"`
	// Maker is the address of the node that added it up.
	Maker string `json:"maker,omitempty"`
	// Giver is the peer that it came from, and is absent if this node made it.
	Giver *Node `json:"giver,omitempty"`
	// Included is true if it is known to count this node.
	Included bool `json:"included"`
}

// Peers lists a node's parents, children and contacts, and whoever else it has had to do with in the last minute.
type Peers struct {
	Peers []Peer `json:"peers"`
}

// Peer is what a node knows of the link to another.
type Peer struct {
	Node
	// ID is a hash of its region and a hash of its name.
	ID string `json:"id"`
	// Contact is true if it is in the node's table of contacts.
	Contact bool      `json:"contact"`
	State   PeerState `json:"state"`
	// RoundTripSeconds is that of its last direct acknowledgement.
	RoundTripSeconds *float64 `json:"round_trip_seconds,omitempty"`
	// These say how long ago it was last heard directly, was heard through a relay, and acknowledged directly.
	HeardSecondsAgo   *float64 `json:"heard_seconds_ago,omitempty"`
	RelayedSecondsAgo *float64 `json:"relayed_seconds_ago,omitempty"`
	AckedSecondsAgo   *float64 `json:"acked_seconds_ago,omitempty"`
	// Unanswered counts the tries since that acknowledgement.
	Unanswered int `json:"unanswered"`
}

// PeerState is the state of a link, as far as the node's usual traffic shows it.
type PeerState string

// The states of a link.
const (
	PeerUp PeerState = "up"
	// PeerSlow acknowledges later than distance explains.
	PeerSlow PeerState = "slow"
	// PeerOneWay is heard, but does not acknowledge what this node sends.
	PeerOneWay PeerState = "one-way"
	// PeerRelayed is heard only through a third node.
	PeerRelayed PeerState = "relayed"
	// PeerSilent does not answer, or has said goodbye.
	PeerSilent PeerState = "silent"
	// PeerUntried is known only from other nodes.
	PeerUntried PeerState = "untried"
)
