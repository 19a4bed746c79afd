// Package api holds the JSON bodies of the agent's HTTP routes. It imports only
// the standard library, so that any program may use it.
//
//	POST /v1/readings  Readings, or an array of them -> Receipt
//	GET  /v1/exit      Exit, once the agent has stopped
//	GET  /v1/answer    Answer
//	GET  /v1/watch     Answer, one per Server-Sent Event
//	GET  /v1/history   History
//	GET  /v1/missing   Missing
//	GET  /v1/status    Status
//	POST /v1/leave     no body -> Done
//	POST /v1/forget    Forget -> Done
//	GET  /healthz, /readyz
//
// A request that fails gets an Error, except that /v1/answer replies 503 with an
// Answer whose status is NotConverged. A token travels as
// "Authorization: Bearer TOKEN". Later versions may add fields to any reply.
package api

import "time"

// DefaultAddress is where an agent serves HTTP unless told otherwise.
const DefaultAddress = "127.0.0.1:7480"

// MaxBody is the largest request body that an agent takes, in bytes.
const MaxBody = 4 << 20

// Readings is one write to the open epoch. An agent takes all of it or none.
type Readings struct {
	// Epoch, if set, must be the open epoch.
	Epoch *int64 `json:"epoch,omitempty"`
	// Labels belong to every reading of this write. An empty value is an absent label.
	Labels map[string]string `json:"labels,omitempty"`
	// Gauges are finite; the epoch's last write wins.
	Gauges map[string]float64 `json:"gauges,omitempty"`
	// Counters are at most 2^63-1; the epoch's writes add up.
	Counters map[string]uint64 `json:"counters,omitempty"`
	// Distributions hold finite observations that each count once.
	Distributions map[string][]float64 `json:"distributions,omitempty"`
	// Weighted adds to the distributions of the same names.
	Weighted map[string][]Observation `json:"weighted,omitempty"`
	// Sets hold members, of which the different ones are counted. An empty list counts the node as reporting the set.
	Sets map[string][]string `json:"sets,omitempty"`
	// Incomplete names metrics of which the writer lost some input in this epoch.
	Incomplete *Names `json:"incomplete,omitempty"`
	// Promise says when the writer will write again.
	Promise *Promise `json:"promise,omitempty"`
	// Feeder names the request, so that it is taken only once. One of a request's writes may have it.
	Feeder *Feeder `json:"feeder,omitempty"`
	// At, in place of Epoch, dates all of a request's readings up to six days back.
	// They then reach windows, and no epoch's answer. They may have no gauges.
	At time.Time `json:"at,omitzero"`
	// Late, with At, is for readings that have just missed their epoch. Their counters and distributions are then also in
	// the open epoch's answer as Metrics.Late, so that running totals get them. Without At it has no effect.
	Late *Late `json:"late,omitempty"`
}

// Late says from when to when late readings were made, so that they raise no rate of a later time. Each defaults to the request's At.
type Late struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

// FirstTryHeader is "true" if a named request's readings have never been sent before.
// An agent that has lost its record of earlier requests then need not mark them incomplete.
const FirstTryHeader = "Peerstat-First-Try"

// SkipNewSeriesHeader is "true" if a request should be taken without its new series of a full metric that never folds.
// Otherwise such a series has the whole request refused.
const SkipNewSeriesHeader = "Peerstat-Skip-New-Series"

// Feeder names a request, so that it can be sent again until it has a receipt.
type Feeder struct {
	// ID tells this writer from the node's others, in at most 128 bytes.
	ID string `json:"id"`
	// Sequence counts the writer's requests from 1. A request with none has no readings, and asks for the highest.
	Sequence uint64 `json:"sequence,omitzero"`
	// Position is the writer's own note of how far it has read its input, in at most 2,048 bytes. It is logged with the readings.
	// With no Sequence it is where the writer would start, and the agent gives that from then on if it has no other.
	Position string `json:"position,omitzero"`
}

// Promise lets an answer show that a writer was paused or killed partway through an epoch.
type Promise struct {
	// Feeder tells this writer from the node's others. Its next promise replaces this one.
	Feeder string `json:"feeder"`
	// Seconds is how long the promise holds.
	Seconds float64 `json:"seconds"`
	// Otherwise are incomplete in an epoch that closes after that. With none, the writer has finished.
	Otherwise Names `json:"otherwise"`
}

// Names lists metrics by kind.
type Names struct {
	Gauges        []string `json:"gauges,omitempty"`
	Counters      []string `json:"counters,omitempty"`
	Distributions []string `json:"distributions,omitempty"`
	Sets          []string `json:"sets,omitempty"`
}

// Observation stands for Weight observations of one value. Weight is at least 1.
type Observation struct {
	Value  float64 `json:"value"`
	Weight uint64  `json:"weight"`
}

// Receipt says which epoch took a write.
type Receipt struct {
	Epoch int64 `json:"epoch"`
	// Counted is false when the node knows that the write will reach no answer, and Reason then says why.
	Counted bool   `json:"counted"`
	Reason  string `json:"reason,omitempty"`
	// Awaited is true if windows are known to wait for this node. Otherwise a counted write may reach a window that is final already.
	Awaited bool `json:"awaited"`
	// Logged is true if a counted write is in the agent's log, and so outlasts a crash of the agent.
	Logged bool `json:"logged"`
	// Saved is true if the write asked for a sync, and would now outlast a power cut too.
	Saved bool `json:"saved,omitzero"`
	// Disk says why a counted write is not logged, or not saved. Do not send it again under another number.
	Disk string `json:"disk,omitzero"`
	// Skipped says which series were left out, if the request had SkipNewSeriesHeader. Their metrics are incomplete.
	Skipped string `json:"skipped,omitzero"`
	// Duplicate is true if an earlier request had this Feeder and sequence number. Nothing was added.
	Duplicate bool `json:"duplicate,omitzero"`
	// Feeder is the writer's highest before this request, unless this one's number is the next. It has no number if the agent knows none.
	// A request that only asks gets none while the agent is checking its log, and should be repeated.
	Feeder *Feeder `json:"feeder,omitempty"`
	// Only a write with a Promise gets these two. Boot tells the agent's process from its others.
	Boot uint32 `json:"boot,omitzero"`
	// LeftOut is the last epoch whose final answer may lack that process, as after a pause or a cut.
	LeftOut int64 `json:"left_out,omitzero"`
}

// Exit is the last word of a process that has stopped or left. One that crashes has none.
type Exit struct {
	Boot uint32 `json:"boot"`
	// HandedOver is false if no peer is known to have some confirmed readings, of this node or of others. Windows may lack them until the agent is back with its folder.
	HandedOver bool `json:"handed_over"`
}

// Forget asks the network to stop expecting nodes that are gone.
type Forget struct {
	// Region is expected to have only Keep nodes from now on.
	Region string `json:"region,omitzero"`
	Keep   int    `json:"keep,omitzero"`
	// Names, in place of Keep, are up to 100 nodes that are gone. Region is then needed only if two missing nodes share a name.
	Names []string `json:"names,omitzero"`
	// Seeds, in place of a region, says that an answer's UnreachedSeeds are gone.
	Seeds bool `json:"seeds,omitzero"`
}

// Done acknowledges a leave or a forget.
type Done struct {
	Message string `json:"message"`
}

// Error is the body of a request that failed.
type Error struct {
	// Message names the cause and, where there is one, the remedy.
	Message string `json:"error"`
	// Epoch is the open epoch, when a write named another.
	Epoch *int64 `json:"epoch,omitempty"`
}

func (e *Error) Error() string { return e.Message }
