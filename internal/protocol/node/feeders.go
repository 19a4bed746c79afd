package node

// HoldsNamedWrites reports whether a feeder is waiting for the replicas' reply. Unlike ChecksLog it has nobody asked.
func (n *Node) HoldsNamedWrites() bool { return n.book.Checking() && n.trusted() && !n.exit.Stopping() }
