package clone

import (
	"encoding/binary"

	"peerstat/internal/base/wire"
)

// claims reports whether this process has confirmed readings for the open epoch, and stands by them.
func (a *Arbiter) claims() bool {
	open := a.calendar.State(a.calendar.Open())
	return open.Fed && open.Counts
}

// claim is what a clone's call says of the epoch that was open for it.
type claim struct {
	epoch int64
	// confirmed is set if it has confirmed readings for that epoch, and before if it has for the one before.
	confirmed, before bool
}

func (c claim) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBool(binary.AppendVarint(b, c.epoch), c.confirmed), c.before)
}

func readClaim(r *wire.Reader) claim {
	return claim{epoch: r.Varint(), confirmed: r.Bool(), before: r.Bool()}
}

// yieldClosed leaves a closed epoch to a process that has readings for it, if this one has yet to put itself into it.
func (a *Arbiter) yieldClosed(theirs claim) {
	for epoch := a.calendar.Oldest(); epoch < a.calendar.Open(); epoch++ {
		claimed := theirs.confirmed && epoch == theirs.epoch || theirs.before && epoch == theirs.epoch-1
		if claimed && !a.calendar.State(epoch).Frozen {
			a.yieldThrough(epoch)
		}
	}
}

// settleClaim has one of two processes sit out the open epoch: the one that has confirmed nothing for it, or failing that the younger.
func (a *Arbiter) settleClaim(theirs claim, older bool) {
	a.yieldClosed(theirs)
	open := a.calendar.Open()
	confirmed := theirs.confirmed && theirs.epoch == open
	yields := older
	switch {
	case confirmed && !a.claims():
		yields = true
	case confirmed:
		a.calendar.Spoil(open) // Neither could know of the other, and one's writes are lost.
	case a.claims():
		yields = false
	}
	if yields {
		a.calendar.SitOutThrough(open)
	}
}

// settleLastClaim is settleClaim for a process that stops, and so hands over the epoch that is open by its own clock.
func (a *Arbiter) settleLastClaim(theirs claim, older bool) {
	switch open := a.calendar.Open(); {
	case theirs.epoch == open:
		a.settleClaim(theirs, older)
	case theirs.epoch == open+1 && older && !a.claims():
		a.calendar.SitOutThrough(theirs.epoch)
	default:
		a.yieldClosed(theirs)
	}
}

// yieldThrough has the process sit out an epoch and those before it, unless it has readings for one that is not frozen yet.
func (a *Arbiter) yieldThrough(epoch int64) {
	for e := a.calendar.Oldest(); e <= epoch; e++ {
		if s := a.calendar.State(e); s.Fed && !s.Frozen && s.Counts {
			return
		}
		a.calendar.SitOutThrough(e)
	}
}
