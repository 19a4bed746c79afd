package clone

import "peerstat/internal/base/wire"

// claims reports whether this process has confirmed readings for the open epoch, and stands by them.
func (a *Arbiter) claims() bool {
	open := a.calendar.State(a.calendar.Open())
	return open.Fed && open.Counts
}

// claim is what a clone's call says of the epoch that was open for it.
type claim struct {
	// stated is unset in a call from 78fb152, which yields to no claim.
	stated, confirmed bool
	epoch             int64
	// before is set if it has confirmed readings for the epoch before that.
	before bool
}

// readClaim reads the end of a call or a warning.
func readClaim(r *wire.Reader) claim {
	if r.Len() == 0 {
		return claim{}
	}
	return claim{stated: true, epoch: r.Varint(), confirmed: r.Bool(), before: r.Len() > 0 && r.Bool()}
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
	case a.claims() && theirs.stated:
		yields = false
	}
	if yields {
		a.calendar.SitOutThrough(open)
	}
}

// settleLastClaim is settleClaim for a process that stops, and so hands over the epoch that is open by its own clock.
func (a *Arbiter) settleLastClaim(theirs claim, older bool) {
	switch open := a.calendar.Open(); {
	case !theirs.stated || theirs.epoch == open:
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
