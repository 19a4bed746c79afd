package total

// NearlyAll reports whether some nodes are at least 90% of a number of them.
// An answer is converged only if it covers nearly all the nodes that are expected.
func NearlyAll(nodes, of int) bool { return 10*nodes >= 9*of }
