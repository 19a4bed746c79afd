package roster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

const (
	// witnesses is how many peers of its shard a process tells that it has started or ends, besides the replicas.
	witnesses = 3
	// renewEpochs is how often a process tells its primary its label again, in case all the replicas have lost it at once.
	renewEpochs = 60
	// A goodbye from a region of up to fewNodes gives its entry to peers abroad too, since none at home may stay.
	fewNodes = 32
	// callerLasts is for how long a process of a stopped node is remembered.
	callerLasts = 5 * time.Minute
)

// Self is what a node says of its process.
type Self struct {
	// Joined is set while peers agree with its clock, and have told it what to expect.
	Joined bool
	// First is the first epoch that it takes part in.
	First int64
	// Ends is set once it takes no more readings. Last is then its last epoch, and ForGood is set if it leaves.
	Ends, ForGood bool
	Last          int64
	// Uncovered is the first epoch whose vacant ids it has yet to cover, or zero.
	Uncovered int64
	// Clones is how many other processes of its name are running.
	Clones int
	// Outlived is set if an older one runs, so that the name does not end with this process.
	Outlived bool
}

// own is what the process has said of itself.
type own struct {
	Self
	announced, hasEnded bool
	// isFounder is set if it joined a fleet that had had no total, until it has announced itself.
	isFounder, wasFounder bool
	// hadEarlierNames is set once the roster has had the names from before it for good.
	hadEarlierNames bool
	// born is when it started, and renewAt when it next tells its primary.
	born, renewAt time.Duration
	// firstStarted is the earliest start that it has announced, by any clock that it has had, or zero.
	firstStarted time.Duration
	// end is the entry that says that it has ended.
	end entry
}

func (r *Roster) ownKey() roll.Key { return roll.KeyOf(r.self, true) }

func (r *Roster) ownEntry(as state, stamp time.Duration) entry {
	label := r.host.Label
	return entry{key: r.ownKey(), label: &label, state: as, stamp: stamp, since: millis(r.host.Epochs.Open(r.host.Epochs.At(label.Started)))}
}

// redate dates the label as said now. Until it is announced, the start follows the clock, which may have been wrong at boot.
func (r *Roster) redate() {
	l := &r.host.Label
	if l.Said = millis(r.host.Now.Wall); !r.own.announced {
		l.Started = max(millis(r.host.Now.Wall-(r.now()-r.own.born)), 0)
	}
}

// upNow returns the entry that says that this process is the one running.
func (r *Roster) upNow() entry {
	r.redate()
	r.own.firstStarted = r.started()
	return r.ownEntry(up, millis(r.host.Now.Wall))
}

// started returns the time from which the name's entry may be of this process. It keeps the lowest date, even that of a wrong clock.
func (r *Roster) started() time.Duration {
	return min(r.host.Label.Started, cmp.Or(r.own.firstStarted, clock.Never))
}

// stepOwn keeps the process's own entry true.
func (r *Roster) stepOwn(s Self) time.Duration {
	o := &r.own
	lostClone := s.Clones < o.Clones
	o.Self, o.isFounder = s, o.isFounder || s.Joined && r.sum == 0
	o.wasFounder = o.wasFounder || o.isFounder
	if !s.Joined || r.sum == 0 {
		return clock.Never
	}
	if s.Ends {
		r.announceEnd()
		return clock.Never
	}
	if r.IsWide() && !r.isPlaced {
		return clock.Never
	}
	renewal := renewEpochs * r.host.Epochs.Length
	switch held, _ := r.home.get(r.ownKey()); {
	case !o.announced && o.isFounder && !r.isSmall:
		// All nodes are new, and none has a stop to undo. So they tell only their primaries, and not all at once.
		r.learn(r.home, []entry{r.upNow()}, 0)
		o.announced, o.isFounder, r.home.behind = true, false, false
		o.renewAt = r.now() + time.Duration(r.random.Int64N(int64(r.host.Epochs.Length/2)))
	case !o.announced, lostClone, held.state != up && held.stamp < millis(r.host.Now.Wall), held.key == 0:
		// Another process of this name may have ended, or an operator have been mistaken.
		r.home.behind = r.home.behind && !o.isFounder
		r.announce(r.home, r.upNow())
		o.announced, o.isFounder, o.renewAt = true, false, r.now()+renewal
	case r.now() >= o.renewAt:
		o.renewAt = r.now() + renewal/2 + time.Duration(r.random.Int64N(int64(renewal)))
		if !r.isSmall {
			r.toReplicas(r.home.prefix, 1, part{prefix: r.home.prefix, entries: []entry{r.upNow()}})
		}
	}
	return o.renewAt
}

// announceEnd dates the end within the last epoch, after any sighting of this process.
func (r *Roster) announceEnd() {
	o := &r.own
	closed := r.closeOf(o.Last)
	stamp := min(max(millis(r.host.Now.Wall), r.closeOf(o.Last-1)+time.Millisecond), closed)
	// One that sits its last epoch out is seen in it, if it is still there at the close.
	isSeenSince := o.First > o.Last && stamp == closed && o.end.stamp < closed
	if o.hasEnded && !isSeenSince {
		return
	}
	if o.end = r.ownEntry(stopped, stamp); o.ForGood {
		o.end.bury(left, closed)
	}
	if o.end.stop.ephemeral = r.host.Label.Ephemeral; o.Uncovered > 0 {
		o.end.uncovered = max(r.closeOf(o.Uncovered-1), stamp-time.Hour+time.Minute)
	}
	if held, _ := r.home.get(o.end.key); o.First > o.Last {
		o.end.counted = held.counted
	} else {
		o.end.counted = closed
	}
	keeps := !o.hasEnded && !r.isSmall
	isPrimary := keeps && r.isPrimary()
	o.hasEnded = true
	if !o.Outlived {
		r.announce(r.home, o.end)
	}
	for _, h := range slices.Clone(r.shards) {
		// A shard whose region is present has a primary, which will find the next replica.
		if keeps && (h == r.home && isPrimary || h != r.home && r.pushes(h)) {
			r.push(h)
		}
	}
}

// announce joins an entry, and tells those who must not miss it.
func (r *Roster) announce(h *held, e entry) {
	r.learn(h, []entry{e}, r.closed+1)
	if joined, ok := h.get(e.key); ok {
		e.since = joined.since
	}
	p := part{prefix: h.prefix, entries: []entry{e}}
	peers := r.pick(r.host.Contacts.In(h.prefix), witnesses)
	switch {
	case r.isSmall:
		peers = append(peers, r.pick(r.host.Contacts.Far(), witnesses)...)
	case e.state == stopped && r.host.Link.Strained() && len(peers) == witnesses:
		// A deploy has no CPU to spare. A replica that misses a stop only expects the node for longer.
	default:
		r.toReplicas(h.prefix, replicas, p)
	}
	body := entriesMessage(isLabelled, r.closed, p)
	for _, peer := range peers {
		r.send(peer, link.KindRoster, body)
	}
}

// Goodbye is told of each peer that the process says goodbye to. Its entry then shares that datagram.
func (r *Roster) Goodbye(to link.Peer) {
	if r.own.hasEnded && !r.own.Outlived && (r.shares(r.home, to.ID) || r.of(r.self.Region).Expected <= fewNodes) {
		r.send(to, link.KindRoster, entriesMessage(isLabelled, r.closed, part{prefix: r.home.prefix, entries: []entry{r.own.end}}))
	}
}

// caller is a process of a stopped node, with the time of its first datagram.
type caller struct {
	boot  uint32
	since time.Duration
}

// Heard takes each datagram. One that a stopped node sends after any stop would be over is a new process's, whose word of its start may have been lost.
// That one may be stopping in its turn, so it must be heard for longer than the end of a stop takes, and is dated from before that.
func (r *Roster) Heard(from link.Sender) {
	const longestStop, stopEndsIn = 30 * time.Second, 5 * time.Second
	for _, h := range r.shards {
		if !h.prefix.Has(from.ID) {
			continue
		}
		e, _ := h.get(roll.KeyOf(from.ID, true))
		if !e.hasStopped() {
			continue
		}
		c, isKnown := r.callers[from.ID]
		if !isKnown || c.boot != from.Boot {
			c = caller{from.Boot, from.Sent}
			r.callers[from.ID] = c
		}
		if wasUp := from.Sent - longestStop; from.Sent >= c.since+stopEndsIn && wasUp > h.closeOf(h.epochOf(e.stamp)) {
			e.state, e.stamp, e.missed, e.until, e.stop = up, millis(max(wasUp, c.since)), 0, 0, stop{}
			r.learn(h, []entry{e}, r.closed+1)
		}
	}
}

// dropCallers forgets those that have had the time to show that they run.
func (r *Roster) dropCallers() {
	maps.DeleteFunc(r.callers, func(_ ident.ID, c caller) bool { return (r.host.Now.Wall - c.since).Abs() > callerLasts })
}

// IsAway reports whether a node is known to have stopped, or to be missing from a majority's total.
func (r *Roster) IsAway(id ident.ID) bool {
	return r.lacksRegion(id.Region) || slices.ContainsFunc(r.shards, func(h *held) bool {
		e, found := h.get(roll.KeyOf(id, true))
		return found && h.prefix.Has(id) && (e.state != up || e.isSilent())
	})
}

// lacksRegion reports whether the latest majority's total has no node of a region, so that none of them can say who is missing.
func (r *Roster) lacksRegion(region uint32) bool {
	v, name := r.majority, r.of(region).Name
	return v != nil && v.shows(name) && total.RowIn(v.rows, name).Present() == 0
}

// Adopted takes the head of a summary that a node has handed to this one. It says when the node has ended, even if nothing else does.
func (r *Roster) Adopted(head summary.Head) {
	id := head.Prefix.First()
	if head.Stopping+head.Leaving == 0 || r.sum == 0 {
		return
	}
	if h := r.copyFor(r.shardOf(id), true); h != nil {
		e := h.sighting(roll.KeyOf(id, true), head.Epoch)
		if e.state, e.basis, e.counted = stopped, firstCounted, r.closeOf(head.Epoch); head.Leaving > 0 {
			e.bury(left, r.closeOf(head.Epoch))
		}
		r.learn(h, []entry{e}, r.closed+1)
	}
}

// ForgetNode makes the whole fleet stop expecting a node that an epoch's total lacks. One that has stopped departs.
func (r *Roster) ForgetNode(m Member, epoch int64) {
	switch h, e := r.copyFor(r.shardOf(m.ID), true), m.entry; {
	case h == nil:
	case e.hasStopped():
		h.forgetStop(&e, epoch)
		r.announce(h, e)
	default:
		r.announce(h, h.forgotten(e.key, epoch))
	}
}
