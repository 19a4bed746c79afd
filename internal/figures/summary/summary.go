// Package summary holds what a cluster of nodes knows about one epoch, and the
// one rule by which such knowledge is combined.
//
// A node adds each Batch to its Readings and at the close freezes them into a
// Summary of itself, which it splits into a headline and series shards. Merge adds summaries
// only when their clusters are disjoint, so no node is ever counted twice or in part.
// In every Summary a metric covers each counted node that reported it, or says that
// it is incomplete, or is absent; Locate tells why.
//
// A labelled metric is a list of series. Past a budget the light values of one label
// are folded into one, which keeps every total exact; Metric.Query bounds what a group
// may have lost by it.
//
// A Summary is immutable once built and safe to share. Readings and Batch are not
// safe for concurrent use.
package summary

import (
	"slices"

	"peerstat/internal/base/ident"
)

// Ceilings on a Summary. Those on the number of metrics are methods of Kind.
const (
	// MaxSize is the most bytes that an encoded Summary takes.
	MaxSize = 32_000_000
	// MaxHeadlineSize is the most bytes that an encoded headline takes.
	MaxHeadlineSize = 200_000
	// MaxNodes is the most nodes that a Summary covers, counted or idle.
	MaxNodes = 1<<22 - 1
	// MaxObservations is the most that one node adds to one distribution in an
	// epoch, weights included. Times MaxNodes it is within sketch.MaxCount.
	MaxObservations = 1 << 40
	// MaxDropped is the most dropped metrics that a Summary names.
	MaxDropped = 32
	// TopNodes is how many of a metric's highest nodes a region's Summary names.
	TopNodes = 5
)

// Head says whom a Summary covers.
type Head struct {
	Epoch  int64
	Prefix ident.Prefix
	// Counted nodes have their readings in the summary. Idle ones are up but sit
	// out the epoch. Leaving ones are counted now for the last time.
	Counted, Idle, Leaving int
	// Of the counted nodes, Feeding ones had any reading, and Incomplete ones lost input without
	// knowing of which metrics.
	Feeding, Incomplete int
	// Of the counted and idle nodes, Stopping ones stopped cleanly and handed their readings over.
	Stopping int
	// Clones are further processes that were seen to use a covered node's identity.
	Clones int
	// Strangers is set if any covered node hears an agent that has the network's key and that it cannot work with.
	Strangers bool
	// Awaiting counted nodes know of another process of their name, which may have writes of the epoch.
	Awaiting int
	// Provisional counted nodes are new, or back from a clean stop, so nodes beyond a cut may not expect them.
	Provisional int
	// Dormant counted nodes hold a vote that may have ended, since they have been out of quorums.
	Dormant int
	Votes   Votes
	// MissesPeers is set if any covered node has lost its vote, as by a clean stop, and has yet to hear some node that it remembers as running.
	MissesPeers bool
	// Dated is set if any covered node has taken a write in the epoch that names its own time, and so is in no live answer.
	Dated bool
	// Clocks, Lots and Samples are those of the counted nodes. They end the encoding, so DecodeHead leaves them out.
	Clocks  Clocks
	Lots    Lots
	Samples Samples
	// SeriesShards is the number of series shards that the nodes propose: a power of two, or 0 if
	// the headline holds everything. A merge takes the highest.
	SeriesShards int
	// Fingerprint is the sum of the counted nodes' marks.
	Fingerprint uint64
	// Epochs is how many epochs a window adds up, from FirstEpoch to Epoch. Both are 0
	// in the summary of one epoch. See Over.
	Epochs     int
	FirstEpoch int64
}

// Summary is the readings of some of one cluster's nodes in one epoch.
type Summary struct {
	Head
	// Metrics are sorted by kind, then name.
	Metrics []Metric
	// Dropped names, in the same order, metrics that counted nodes were given but that found
	// no room on the node or in a merge. MoreDropped says that there are others too.
	Dropped     []Key
	MoreDropped bool

	headline bool        // what it lacks is in the series shards
	cuts     []cut       // which metrics it may have left out: one for each kind, or none at all
	refusers map[Key]int // how many nodes refused each of Dropped
}

// Idle returns the summary of a node that sits out the epoch.
func Idle(id ident.ID, epoch int64) *Summary {
	return &Summary{Head: Head{Epoch: epoch, Prefix: id.Prefix(ident.LeafDepth), Idle: 1}}
}

// Metric returns the named metric, or nil if the summary does not hold it.
func (s *Summary) Metric(kind Kind, name string) *Metric {
	key := Key{kind, name}
	i, found := slices.BinarySearchFunc(s.Metrics, key, func(m Metric, k Key) int { return m.compare(k) })
	if !found {
		return nil
	}
	return &s.Metrics[i]
}

// Names returns the set of the summary's metrics.
func (s *Summary) Names() Names {
	keys := make([]Key, len(s.Metrics))
	for i := range s.Metrics {
		keys[i] = s.Metrics[i].Key
	}
	return Names{keys}
}
