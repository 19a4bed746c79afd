package total

import "peerstat/internal/figures/summary"

// NearlyAll reports whether some nodes are at least 90% of a number of them.
// An answer is converged only if it covers nearly all the nodes that are expected.
func NearlyAll(nodes, of int) bool { return summary.NearlyAll(nodes, of) }
