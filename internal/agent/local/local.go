// Package local is what a running agent offers to the other parts of its process:
// feeders write through a Sink and displays read through a Source. Both are safe
// for concurrent use, and only Source.Query and Source.Refill wait on the network.
package local

import (
	"context"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
)

// Sink takes readings, and accounts of the input that could not be taken.
type Sink interface {
	// Record adds all the batches to the open epoch, or none. If epoch is not nil it must be the open one.
	// They are neither kept nor changed.
	Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error)
	// Backdated returns a sink for readings that only settle, as of a wall time.
	Backdated(at time.Duration) Sink
	// Drop counts n discarded things in the status. Reasons are constants, such as "statsd_tagged_gauge".
	Drop(reason string, n uint64)
	// Report shows a problem in the status and logs it when it is new. Codes are constants.
	Report(code, message string)
	// Resolve withdraws a reported problem.
	Resolve(code string)
}

// Source gives answers with the quantiles q. Callers must not modify the maps and slices in them.
type Source interface {
	// Query returns the answer that q asks for: of q.Epoch, or else the newest. It may wait for figures that
	// the node must fetch, and is not converged if they cannot be had. The answer's memory is set aside until
	// ctx ends, so pass a request's context. The error is query.ErrBusy, a query.ErrTooLarge or the context's.
	Query(ctx context.Context, q query.Query) (api.Answer, error)
	// Refill has the node fetch the final answers that it missed, and waits for that until ctx ends.
	Refill(ctx context.Context)
	// The next three give only the metrics that every node holds, and take only a few quantiles.

	// Latest returns the newest answer that is at most two epochs old, or one that is not converged.
	Latest(q []float64) api.Answer
	// Answer returns what the node knows of one epoch.
	Answer(epoch int64, q []float64) api.Answer
	// History returns the final answers of the epochs above after, oldest first.
	History(after int64, q []float64) []api.Answer
	// Regions returns every expected region of an epoch's answer, sorted by name.
	Regions(epoch int64) []api.Region
	Status() api.Status
}
