package roster

import (
	"cmp"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
)

// Earlier is what the roster knows of the other processes of this node's name. Epochs that it does not know are zero.
type Earlier struct {
	// Exists is set if one ran before this one. Ran is the last epoch in which it is known to have, which may be too early.
	Exists bool
	Ran    int64
	// Born is the first epoch in which the name is known.
	Born int64
	// Ended is the last epoch in which the name stopped, left or was forgotten. IsNext is set if none has been seen between that and this one.
	Ended  int64
	IsNext bool
	// IsSure is set if the roster has heard enough to say whether one exists.
	IsSure bool
	// IsVouched is set once an operator has taken copies for the whole fleet, so that those from before this one have ended.
	IsVouched bool
}

// Earlier is valid once the node has joined. It is of the processes before one that started at some time, or before this one if that is zero.
func (r *Roster) Earlier(started time.Duration) (was Earlier) {
	own, found := r.home.get(r.ownKey())
	if was.IsVouched = r.floorSync.vouchedAt != 0; !found || !r.own.announced {
		return was
	}
	own.rest = own.rest.join(r.home.restOf(&own))
	started = cmp.Or(started, r.started())
	first := r.home.firstEpoch(&own)
	mayBeThis := own.since == r.closeOf(first-1)+satOut && first >= r.host.Epochs.FirstInFlight(started)
	was.Born, was.Exists = first, first < r.host.Epochs.At(started) && !mayBeThis
	if was.Exists && own.since > 0 && own.basis != firstIdle { // Any other may be of 25870f5, which has no rows to deliver.
		was.Ran = r.home.epochOf(own.since + 1)
	}
	if own.counted > 0 && own.counted <= r.closeOf(r.host.Epochs.At(started)) {
		was.Ran = max(was.Ran, r.home.epochOf(own.counted))
	}
	if own.rest.from > 0 {
		seenIn := r.home.epochOf(own.rest.to)
		mayBeThis = own.rest.to == r.closeOf(seenIn) && seenIn >= r.host.Epochs.FirstInFlight(started) // It sits out the epochs in flight.
		was.Ended, was.IsNext = r.home.epochOf(own.rest.from), own.rest.to == 0 || own.rest.to >= started || mayBeThis
		if !was.IsNext {
			was.Ran = max(was.Ran, seenIn)
		}
	}
	was.Exists = was.Exists || was.Ran > 0
	was.IsSure = was.Exists || !r.home.behind || r.exchanges.isAnswered
	return was
}

// remind returns the entry of a process that has announced itself to a replica abroad, and does not know that its name is older.
// If no older node of its region runs, no exchange would tell it.
func (r *Roster) remind(h *held, from ident.ID, told part) (reminder part, ok bool) {
	if h == r.home || told.turn != telling || len(told.entries) != 1 || told.entries[0].state != up || told.entries[0].key != roll.KeyOf(from, true) {
		return reminder, false
	}
	held, found := h.get(told.entries[0].key)
	return part{prefix: h.prefix, entries: []entry{held}}, found && held.since < told.entries[0].since
}

// rest is a node's latest stop, leave or forgetting, and its first sighting after that. It outlasts the return that overwrites the state.
type rest struct{ from, to time.Duration }

func (a rest) join(b rest) rest {
	if a.from < b.from {
		a, b = b, a
	}
	if b.to > a.from && (a.to == 0 || b.to < a.to) {
		a.to = b.to
	}
	return a
}

// restOf returns what an entry's state says of the node's rest. One that has aged out may still be running.
func (b *shard) restOf(e *entry) rest {
	if e.state == up || e.state == gone && b.epochOf(e.until) > b.epochOf(e.stamp)+1 {
		return rest{to: e.stamp}
	}
	return rest{from: e.stamp}
}

// noteRest follows the join of two entries.
func (b *shard) noteRest(joined, first, second *entry) {
	if first.rest.from+second.rest.from == 0 && first.state == up && second.state == up {
		return
	}
	parts := [...]rest{first.rest, second.rest, b.restOf(first), b.restOf(second)}
	joined.rest = rest{from: max(parts[0].from, parts[1].from, parts[2].from, parts[3].from)}
	for _, part := range parts {
		joined.rest = joined.rest.join(part)
	}
	if joined.rest.from == 0 || joined.rest.to > 0 && joined.stamp > joined.rest.to+remembers(b.epochs) {
		joined.rest = rest{}
	}
}
