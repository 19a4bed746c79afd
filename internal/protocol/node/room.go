package node

// MakeRoomWith has the jobs beside the node call wait before each heavy step that is not part of a live answer. It returns once there is memory for that.
func (n *Node) MakeRoomWith(wait func()) { n.settlement.turns.BeginWith(wait) }
