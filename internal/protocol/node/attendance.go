package node

import (
	"time"

	"peerstat/internal/protocol/roster"
)

// attendedEpochs is more than are in flight, or can be a node's latest answer.
const attendedEpochs = 8

// proofTakes is how long after a close, at most half an epoch, a counted node may still lack proof of that.
const proofTakes = 1500 * time.Millisecond

// attendance is the node's own account of whether the last few epochs count it.
type attendance [attendedEpochs]attended

type attended struct {
	epoch int64
	// among is the most nodes in any total that is known to count this one.
	among int
	// paused is set if the process did not run at the close.
	paused bool
}

func (a *attendance) of(epoch int64) attended {
	if at := a[uint64(epoch)%attendedEpochs]; at.epoch == epoch {
		return at
	}
	return attended{epoch: epoch}
}

func (a *attendance) set(at attended) { a[uint64(at.epoch)%attendedEpochs] = at }

// Included notes that a total of so many nodes counts this one.
func (a *attendance) Included(epoch int64, counted int) {
	at := a.of(epoch)
	at.among = max(at.among, counted)
	a.set(at)
}

// Paused notes that the process did not run at the closes of some epochs.
func (a *attendance) Paused(first, last int64) {
	for epoch := max(first, last-attendedEpochs+1); epoch <= last; epoch++ {
		at := a.of(epoch)
		at.paused = true
		a.set(at)
	}
}

// missed reports whether a total of so many nodes seems to lack this one: no total of over half that size is known to count it.
// Revisions add nodes to a total, but are taken not to double it.
func (a *attendance) missed(epoch int64, counted int) bool { return 2*a.of(epoch).among <= counted }

// AmongHalf reports whether a total of at least half of so many nodes is known to count this one.
func (a *attendance) AmongHalf(epoch int64, expected int) bool {
	return 2*a.of(epoch).among >= max(expected, 1)
}

// MissedForPause reports whether the process was paused at an epoch's close, and is not in its total of about so many nodes.
func (a *attendance) MissedForPause(epoch int64, counted int) bool {
	return a.of(epoch).paused && a.missed(epoch, counted)
}

// ownAbsence says why a total of so many nodes lacks this process, or roster.Counted if it is not known to.
func (n *Node) ownAbsence(epoch int64, counted int) roster.Cause {
	switch first := n.calendar.first; {
	case !n.attendance.missed(epoch, counted):
		return roster.Counted
	case first == epoch+1:
		return roster.SatOut
	case first > epoch:
		return roster.StartedSince
	case n.attendance.of(epoch).paused:
		return roster.Paused
	case n.now.Wall < n.epochs.Close(epoch)+min(proofTakes, n.cfg.Epoch/2):
		return roster.Counted
	}
	return roster.Unheard
}
