// Package recall holds what is too costly to gossip every epoch, and fetches it from peers
// when someone asks: past totals, and records of past figures.
//
//   - A record is a lane's regions or a shard's layers (record.go). Roots hand
//     the first to a replica (seed.go, collect.go), as carriers do a zone's (zones.go), and package past makes the others.
//     Its replicas are drawn afresh for each epoch (draw.go). They store it (store.go), see to it that
//     the others have it (place.go) and replace those that fail (repair.go) or stop (handover.go).
//   - Any node sends a read towards a replica, or failing that searches for one, and checks the
//     copy against the total's fingerprint (fetch.go, walk.go, copy.go, serve.go).
//   - Every node archives the totals that it sees (archive.go). A restarted one fills the gaps, when asked to,
//     from settlement's history shard of answers (history.go, unity.go).
//
// Like the node that drives it, a Service is a pure state machine and is not safe
// for concurrent use. Its callbacks run inside its own methods and must not call the node.
package recall
