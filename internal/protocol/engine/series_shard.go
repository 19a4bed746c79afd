package engine

import (
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

// Lane names one of an epoch's aggregations. Each has a root of its own.
type Lane uint8

// Headline is the lane whose total goes to every node. All other lanes are series shards.
const Headline Lane = 0

// MaxSeriesShards is the most series shards that an epoch's series are split into.
const MaxSeriesShards = 64

// SeriesShard returns the lane of series shard i of n, where n is a power of two. Splits into
// different numbers of shards share no lane, so their parts cannot be mixed.
func SeriesShard(i, n int) Lane { return Lane(n + i) }

// Outline is what every node learns of a series shard's total: whom it counts, and the names of its figures.
type Outline struct {
	Epoch       int64
	Lane        Lane
	Counted     int
	Fingerprint uint64
	// Layers are the digests of the summaries that add up to the total, the first and then each
	// revision. Add them in this order with summary.Extend.
	Layers []uint64
	// Recount differs between outlines that were counted afresh. Their layers may be the same, and their replicas not.
	Recount int
	// Size is the bytes of all the layers, and Largest those of the largest.
	Size, Largest int
	// From is the peer that the outline came from, and Root the node that made its last layer.
	// Following From from node to node leads to Root, over links that have worked in this epoch.
	From, Root link.Peer
	// Remote is set if From is behind a slow link that may be the only way to Root.
	Remote bool
}

// Layer is the figures that a root has added to a series shard's total.
type Layer struct {
	Epoch int64
	Lane  Lane
	// Digest is the xxHash64 of Encoded, which is a summary of the fleet.
	Digest  uint64
	Encoded []byte
}

// Sharder is an Engine that also aggregates series shards. End ends them with their epoch.
type Sharder interface {
	// BeginSeriesShard is Begin for a series shard. It may come late, even after the close.
	BeginSeriesShard(r Round, lane Lane)
	// CloseSeriesShard is Close for a series shard. A counted node with no series in it hands over a summary with no metrics.
	CloseSeriesShard(epoch int64, lane Lane, own *summary.Summary)
	// Recount says that one of a series shard's layers cannot be fetched. The shard is collected afresh if the way to it has gone.
	Recount(epoch int64, lane Lane)
}

// Adopter is an Engine that can get another node's readings into the total.
type Adopter interface {
	// Adopt takes one other node's summary of itself, at any time after the lane has begun.
	// It is counted once, however many nodes adopt it.
	Adopt(epoch int64, lane Lane, region string, leaf *summary.Summary)
}
