// Package recall holds what is too costly to gossip every epoch, and fetches it from peers
// when someone asks: past totals, records of past figures, and the names of missing nodes.
//
//   - A record is a lane's regions or a stripe's layers (record.go). Roots hand
//     the first to a holder (seed.go, collect.go), and package past makes the others.
//     Its holders are drawn afresh for each epoch (draw.go). They store it (store.go), see to it that
//     the others have it (place.go) and replace those that fail (repair.go) or stop (handover.go).
//   - Any node sends a read towards a holder, or failing that searches for one, and checks the
//     copy against the total's fingerprint (fetch.go, walk.go, copy.go, serve.go).
//   - Every node archives the totals that it sees. A restarted one fills the gaps
//     when asked to, and a few archivists do so at once (archive.go, history.go, lacks.go, archivist.go).
//     What stopping peers and the disk give it is kept in trust until then (trust.go, saved.go).
//   - Every node leaves its name with a few watchers (watch.go, goodbye.go), who check on it
//     only when a query passes down the id prefixes of its region (missing.go, scan.go, probe.go).
//     A node that is up gives its own account (attendance.go), and the region's roll has the last word (roll.go).
//
// Like the node that drives it, a Service is a pure state machine and is not safe
// for concurrent use. Its callbacks run inside its own methods and must not call the node.
package recall

import "time"

// Missing lists nodes that are expected but not counted, and those that have lately gone.
type Missing struct {
	Nodes []Absentee
	// Truncated says that there may be more than are listed.
	Truncated bool
}

// Absentee is one missing node.
type Absentee struct {
	Name, Region string
	LastSeen     time.Time
	State        State
	// Reason says in plain words what is known of the cause.
	Reason string
}

// State says why a node is missing.
type State string

// The reasons for which a node is missing.
const (
	Restarted State = "restarted"
	Left      State = "left"
	Silent    State = "silent"
	// Late is a node that is up, and whose readings did not get into the answer.
	Late State = "late"
	// Stopped is a node that stopped cleanly, is no longer expected and has not been replaced.
	Stopped State = "stopped"
)
