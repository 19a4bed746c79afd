package roster

import (
	"slices"
	"time"
)

// foundWithin is how long the rest of a fleet may take to find seeds that have come back on empty disks. Until then those look like a new fleet.
const foundWithin = 5 * time.Second

// RollsTake is how long after a close a process may start, and still be in that epoch's roll.
const RollsTake = time.Second

// Predecessor returns the last epoch that is known to count an earlier process of this node's name, or zero if none is known.
// It is sure once the roster has the names from before this process. Once this process has been counted, it knows only the first such epoch.
func (r *Roster) Predecessor() (counted int64, sure bool) {
	own, found := r.home.get(r.ownKey())
	started := r.host.Epochs.At(r.started())
	isOlder := func(e entry) bool { return e.since < r.closeOf(started-1) }
	isJustAfterClose := r.started() < r.closeOf(started-1)+min(RollsTake, r.host.Epochs.Length/2)
	hasRun := own.rest.join(r.home.restOf(&own)).from > 0 || own.counted > 0 && own.counted <= r.closeOf(started)
	if found && isOlder(own) && (hasRun || !isJustAfterClose || !r.beganBySittingOut(own, started-1)) {
		if counted = r.home.epochOf(own.since + 1); own.counted <= r.closeOf(started) {
			counted = max(counted, r.home.epochOf(own.counted))
		}
	}
	if r.now() < r.own.born+min(foundWithin, r.host.Epochs.Length) && counted == 0 && (r.own.wasFounder || !slices.ContainsFunc(r.home.entries, isOlder)) {
		return counted, false
	}
	return counted, r.sum == 0 || found && r.hasEarlierNames()
}

// RanBefore reports whether this node's name is known from before an epoch opened. It is sure when Predecessor is.
func (r *Roster) RanBefore(epoch int64) bool {
	own, found := r.home.get(r.ownKey())
	return found && own.since < r.closeOf(epoch-1) && !r.beganBySittingOut(own, epoch-1)
}

// beganBySittingOut reports whether a name was first seen in the roll of an epoch that did not count it. It may have started after that close.
func (r *Roster) beganBySittingOut(e entry, epoch int64) bool {
	return e.since == r.closeOf(epoch-1)+satOut
}

// hasEarlierNames reports whether the roster has the names from before this process.
func (r *Roster) hasEarlierNames() bool {
	return r.own.hadEarlierNames && r.hasAllNames(r.home) || !r.home.behind && !r.lacksOlderNames(r.home)
}

// keepEarlierNames remembers hasEarlierNames once a majority's total is settled, since whatever the copy misses afterwards is about later times.
// That holds unless the region turns out to have more nodes than the copy knows.
func (r *Roster) keepEarlierNames() {
	r.own.hadEarlierNames = r.hasEarlierNames() && r.now() >= r.own.born+foundWithin
}
