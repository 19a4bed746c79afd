package summary

import "time"

// Promise is a feeder's word that it will write again soon. A feeder that is paused, killed or
// behind cannot say so before the close, so it says beforehand what its silence would mean.
// The agent keeps promises; Readings ignores them.
type Promise struct {
	// Feeder tells this feeder from the node's others. Its next promise replaces this one.
	Feeder string
	// Within is how long the promise holds, and may be negative.
	Within time.Duration
	// Otherwise is written to an epoch that closes after that. It is kept, so it must not be
	// changed. If it is empty, the feeder has finished.
	Otherwise []*Batch
	// Further is for how many more epochs Otherwise is written, while the feeder stays silent.
	// With any, the metrics that it has as Missing are missed through a restart of the agent too.
	Further int
	// IsHeartbeat has Otherwise written also if the next promise comes late, but before the close. It is for a
	// feeder that does not number its writes, and so may have lost some without knowing.
	IsHeartbeat bool
}
