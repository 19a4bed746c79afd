package api

import (
	"math"
	"math/big"
)

// Metrics are the figures of a set of nodes. Each kind has a name space of its own.
type Metrics struct {
	// Gauges have one reading per node and set of labels, and their quantiles are over those.
	Gauges   map[string]Spread  `json:"gauges,omitzero"`
	Counters map[string]Counter `json:"counters,omitzero"`
	// Distributions have many observations per node, and their quantiles are over observations.
	Distributions map[string]Spread `json:"distributions,omitempty"`
	// Histograms are observations that arrived in buckets.
	Histograms map[string]Spread `json:"histograms,omitempty"`
	// Sets count different members.
	Sets map[string]Set `json:"sets,omitempty"`
	// Late is growth of counters and histograms that came in these epochs but belongs to others, and so is in none of the figures above.
	// Add it to a running total of answers. A settled window has none, since it has such growth at its own time.
	Late *Metrics `json:"late,omitempty"`
	// Dropped is set when the nodes reported more metrics than a network carries.
	Dropped *Dropped `json:"dropped,omitempty"`
}

// Spread describes the values of a gauge, a distribution or a histogram, or of one of its groups.
// A group has Labels, and none of the fields that count nodes.
type Spread struct {
	Labels map[string]string `json:"labels,omitzero"`
	// Count is the number of values: series for a gauge, and otherwise observations.
	Count uint64 `json:"count"`
	// CountAtMost is set when folding may have taken some values: the true count is from Count up to it.
	CountAtMost uint64 `json:"count_at_most,omitzero"`
	// Nodes is how many counted nodes reported the metric.
	Nodes int `json:"nodes"`
	// Incomplete is how many counted nodes know that they lost some of the metric's input.
	Incomplete int `json:"incomplete,omitzero"`
	// Coverage is the nodes that reported the metric whole, over the expected number of nodes.
	Coverage float64 `json:"coverage"`
	// Intermittent says that in some epoch of a window no node reported the metric, so it counts none.
	Intermittent bool `json:"intermittent,omitzero"`
	// FilledEpochs is how many of a window's missing epochs the metric speaks for: the first in which it has readings, as after
	// a backfill, and all after it. It is all of them if every epoch is missing, or in a step that follows such steps of
	// the metric. Its groups and regions have the same. See Answer.Seconds.
	FilledEpochs int `json:"filled_epochs,omitzero"`
	// Counted and Fingerprint are set when the metric covers another set of nodes than the answer.
	Counted     int    `json:"counted,omitzero"`
	Fingerprint string `json:"fingerprint,omitzero"`
	// AbsentLabels are named by match= or by=, but no series of the metric has them.
	AbsentLabels []string `json:"absent_labels,omitempty"`
	// Folded is set on Other: how many of its values are there because folding gave up their labels.
	Folded uint64 `json:"folded,omitzero"`
	// Sum is null when it is unknown or beyond the range of a float64. Mean is right beyond that range too.
	// With CountAtMost it is a lower bound, or null if the metric has negative values.
	Sum *float64 `json:"sum"`
	// SumAtMost is set with CountAtMost, if the sum has a proved upper bound.
	SumAtMost *float64 `json:"sum_at_most,omitzero"`
	// Mean, Min and Max are NaN, and null in JSON, when Count is 0, CountAtMost is above it, or a histogram does not tell them.
	Mean      float64    `json:"mean"`
	Min       float64    `json:"min"`
	Max       float64    `json:"max"`
	Quantiles []Quantile `json:"quantiles"`
	// Shares come with le=.
	Shares []Share `json:"shares,omitempty"`
	// Tail comes with by=, on the metric and on each region's share of it. TailShare is a group's or a region's share of that tail.
	Tail      *Tail      `json:"tail,omitzero"`
	TailShare *TailShare `json:"tail_share,omitzero"`
	// Top lists up to five nodes with a gauge's highest readings, highest first. It comes with by=region.
	Top []NodeReading `json:"top,omitempty"`
	// Other holds what was folded, and the groups beyond top=. With Groups it adds up to the metric.
	Other *Spread `json:"other,omitzero"`
	// Groups come with by=, the highest Count first, or with sort= the highest quantile or share of the tail.
	// With by=node, a metric that has no such label lists its highest nodes, by the labels node and region, and has no Other.
	Groups []Spread `json:"groups,omitzero"`
}

// Quantile is an estimate with the bounds that hold for it.
type Quantile struct {
	Q float64 `json:"q"`
	// Value is NaN, and absent in JSON, when buckets or folding allow none within the promised rank error.
	// That never befalls a gauge or a distribution that is asked for without labels.
	Value float64 `json:"value"`
	// RankError is e such that, of n values, at most (Q+e)·n lie below Value and at least (Q-e)·n at or below it.
	RankError float64 `json:"rank_error"`
	// Low and High bracket the true quantile. An unbounded end is an infinity, and null in JSON.
	Low  float64 `json:"low"`
	High float64 `json:"high"`
}

// HasValue reports whether the quantile has a Value, and not only a bracket.
func (q Quantile) HasValue() bool { return !math.IsNaN(q.Value) }

// Share is the share of the values that are at or below Le. The truth is from Low to High.
type Share struct {
	Le    float64 `json:"le"`
	Share float64 `json:"share"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
	// Bucket is set when Le falls inside one of a histogram's buckets that has values.
	Bucket *Bucket `json:"bucket,omitzero"`
}

// Tail is a metric's highest values in the whole answer: those from its Q-quantile up.
type Tail struct {
	Q float64 `json:"q"`
	// From is the lowest value in the tail. A histogram's tail is the buckets above From, which is null if that is all of them.
	From *float64 `json:"from"`
	// UnlistedAtMost comes with Groups. Every group with a larger share of the tail is among them.
	UnlistedAtMost *float64 `json:"unlisted_at_most,omitzero"`
}

// TailShare is the share of a Tail's values that belong to a group. The truth is from Low to High.
type TailShare struct {
	Share float64 `json:"share"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

// Bucket has the nearest limits at which a histogram's share is exact. An end that has none is nil.
type Bucket struct {
	Low  *float64 `json:"low"`
	High *float64 `json:"high"`
}

// CountsNodes reports whether Nodes and Coverage say anything. For some groups they are not known.
func (s Spread) CountsNodes() bool { return s.Nodes+s.Incomplete+s.Counted > 0 || s.Intermittent }

// CountsNodes reports whether Count and Coverage say anything. For some groups they are not known.
func (c Counter) CountsNodes() bool { return c.Count+c.Incomplete+c.Counted > 0 || c.Intermittent }

// Counter is the total of a counter, or of one of its groups.
// A group has Labels, and none of the fields that count nodes.
type Counter struct {
	Labels map[string]string `json:"labels,omitzero"`
	// Count is how many counted nodes reported the metric.
	Count int `json:"count"`
	// Incomplete is how many counted nodes know that they lost some of the metric's input.
	Incomplete int `json:"incomplete,omitzero"`
	// Coverage is the nodes that reported the metric whole, over the expected number of nodes.
	Coverage float64 `json:"coverage"`
	// Intermittent says that in some epoch of a window no node reported the metric, so it counts none.
	Intermittent bool `json:"intermittent,omitzero"`
	// FilledEpochs is how many of a window's missing epochs the metric speaks for: the first in which it has readings, as after
	// a backfill, and all after it. It is all of them if every epoch is missing, or in a step that follows such steps of
	// the metric. Its groups and regions have the same. See Answer.Seconds.
	FilledEpochs int `json:"filled_epochs,omitzero"`
	// Counted and Fingerprint are set when the metric covers another set of nodes than the answer.
	Counted     int    `json:"counted,omitzero"`
	Fingerprint string `json:"fingerprint,omitzero"`
	// AbsentLabels are named by match= or by=, but no series of the metric has them.
	AbsentLabels []string `json:"absent_labels,omitempty"`
	// Sum is exact unless SumAtMost is set. It is a JSON number in full digits, and may pass 2^64.
	Sum *big.Int `json:"sum"`
	// SumAtMost is set when folding may have taken some of the sum: the truth is from Sum up to it.
	SumAtMost *big.Int `json:"sum_at_most,omitzero"`
	// Other holds what was folded, and the groups beyond top=. With Groups it adds up to the metric.
	Other *Counter `json:"other,omitzero"`
	// Groups come with by=, the highest Sum first.
	Groups []Counter `json:"groups,omitzero"`
}

// Dropped names metrics that were left out, whole.
type Dropped struct {
	Gauges        []string `json:"gauges,omitempty"`
	Counters      []string `json:"counters,omitempty"`
	Distributions []string `json:"distributions,omitempty"`
	Histograms    []string `json:"histograms,omitempty"`
	Sets          []string `json:"sets,omitempty"`
	// More is true when others were left out too.
	More bool `json:"more"`
	// Reason says what the limit is.
	Reason string `json:"reason"`
}

// NodeReading is one node's reading of a gauge.
type NodeReading struct {
	Name   string  `json:"name"`
	Region string  `json:"region"`
	Value  float64 `json:"value"`
}
