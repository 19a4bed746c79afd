package recall

// group calls done once it has been closed and everything added to it has finished.
type group struct {
	pending int
	done    func()
}

func newGroup(done func()) *group { return &group{pending: 1, done: done} }

func (g *group) add() { g.pending++ }

// finish ends one thing that was added. One more call closes the group.
func (g *group) finish() {
	g.pending--
	if g.pending == 0 {
		g.done()
	}
}
