package roster

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A majority is enough for what can be taken back, such as a floor or a verdict on a clock. Both sides of a cut can have one:
// one leaves out the nodes that have stopped, and the other has them back, or has new ones. So all else needs a quorum.
//
// The invariant is that at most one side of a cut is a quorum, and that only a quorum's total may
//
//   - count a miss towards ageing a node out, or end the wait for one that has stopped (review.go),
//   - let a node cover vacant ids (Knows),
//   - make a process awaited, or a voter (Attend), or
//   - let a window be called final.
//
// So a side that is no quorum never becomes one by waiting or by growing. It takes the absent nodes, or an operator who forgets them.
//
// A process votes once two quorums in a row have counted it. It loses the vote when it stops cleanly, or when quorums have gone on
// without it for its lease. A quorum is a majority whose voters outnumber the absent nodes that may still vote.
// A voter that has not been in a quorum for its lease cannot tell whether any has gone on. It is dormant, and counts only beside nodes that know of none.
// A fleet that starts, or has just grown tenfold, has too few voters. It needs nearly all its nodes, and no sign that voters run elsewhere.

const (
	// A fleet keeps its quorum while it loses under half of its voters within a lease. A small one does that by chance,
	// and in a large one it may take long for a total to reach most nodes. So the lease grows with the fleet, from shortLease to longLease epochs.
	shortLease, longLease, nodesPerLeaseEpoch = 3, 30, 16
	// For trialEpochs after its first, a new node loses its vote with the first total that it misses. So nodes that keep crashing take few votes along.
	trialEpochs = 2
	// The state of a process that has crashed was saved up to savedWithin before.
	savedWithin = 70 * time.Second
	// never is the age of a quorum that a node has not seen.
	never = 1 << 20
)

func (r *Roster) leaseAmong(nodes int) int {
	return min(max(nodes/nodesPerLeaseEpoch, shortLease), longLease, r.silentEpochs())
}

// votelessAfter returns how many quorums must lack a node for its lease to have ended, even if the fleet was twice as large then.
func (r *Roster) votelessAfter() int32 { return int32(r.leaseAmong(2*r.Running())) + 1 }

// isVoteless reports whether a node is expected, and has lost its vote. One of an earlier release keeps that until it ages out.
func (r *Roster) isVoteless(h *held, e *entry) bool {
	missed := max(e.missed, h.absentFor)
	if e.state != up || missed == 0 || e.label != nil && e.label.ForgetAfter == 0 {
		return false
	}
	wasOnTrial := e.isSilent() && e.basis == firstStart && h.epochOf(e.counted) <= h.firstEpoch(e)+trialEpochs
	return missed >= r.votelessAfter() || wasOnTrial && e.missed > 1 // The first total to lack it may have crossed a cut, and gained it there.
}

func (r *Roster) voteless(h *held, epoch int64) (nodes int) {
	for i := range h.entries {
		nodes += oneIf(r.isVoteless(h, &h.entries[i]) && h.entries[i].since < h.closeOf(epoch))
	}
	return nodes
}

// Vote is what a process leaves to the next on its disk.
type Vote struct {
	IsVoter bool
	// MustWatch is set if the next process must hear the nodes that it remembers, unless it votes.
	MustWatch bool
	// At is the opening of the last epoch in which a quorum counted the node as one of its own, or zero.
	At time.Duration
}

// voter is this process's part in quorums.
type voter struct {
	isVoter bool
	// at is Vote's At, and lease is in epochs. among is how many voters the last quorum had that the process has seen.
	at    time.Duration
	among int
	lease int
	// proposedIn is the last epoch in which a quorum counted the process before it voted.
	proposedIn int64
	watch      watch
	// hasWatched is set once the process has begun a watch.
	hasWatched bool
}

// watch is what a node that has lost its quorum has yet to hear of the fleet. The nodes that it remembers as running may have run on without it.
// A large fleet is never all in one total, so each needs to be heard only once. The node watches for the names of its own shard,
// and for nearly all of each region that it knows, whose own nodes watch for the rest.
type watch struct {
	// since is when the watch began, or zero if there is none.
	since   time.Duration
	regions []uint32
}

// IsQuorum reports whether a total's nodes are the one side that may act for the fleet.
func (r *Roster) IsQuorum(t *total.Total) bool {
	present, absent := t.Counted+t.Idle, r.absentVoters(t)
	switch {
	case r.Unsure || !r.IsMajority(t):
		return false
	case r.votersIn(t) > absent:
		return true
	}
	return total.NearlyAll(present, present+absent+r.StoppedBefore(t)) && (absent == 0 || !t.MissesPeers)
}

// absentVoters returns how many nodes that a total lacks may be running, and may vote.
func (r *Roster) absentVoters(t *total.Total) int {
	present, voteless := t.Counted+t.Idle, r.view(t).fleet.Voteless
	// A shard's report may be older than the return of a node that has no vote. As a rule that one is dormant, or watches.
	if !r.isSmall && t.MissesPeers {
		voteless = max(voteless-(present-r.votersIn(t)), 0)
	} else if !r.isSmall {
		voteless = max(voteless-t.Dormant+r.dormantVoters(t), 0)
	}
	return max(r.MayBeRunning(t)-present-voteless, 0)
}

func (r *Roster) votersIn(t *total.Total) int { return t.Counted - t.Provisional + r.dormantVoters(t) }

func (r *Roster) dormantVoters(t *total.Total) int {
	return t.Dormant * oneIf(t.Votes.Oldest-t.Votes.Lull < max(r.voter.lease, shortLease))
}

// Attend takes a majority's total that has this process, and reports whether the quorum is sure to wait for it from then on.
// That takes two in a row, as it does to admit a process, because a node that changes sides can carry its peers' part of one total across a cut.
func (r *Roster) Attend(t *total.Total) (isRenewed bool) {
	v := &r.voter
	switch {
	case !r.IsQuorum(t):
		if t.MissesPeers && !v.hasWatched && !v.isVoter { // The watch must outlast the disks of those who began it.
			r.beginWatch()
		}
		return false
	case !v.isVoter && v.proposedIn != t.Epoch-1:
		v.proposedIn = max(v.proposedIn, t.Epoch)
		return false
	case v.isVoter && r.votedIn() < t.Epoch-1:
		v.proposedIn = t.Epoch
	}
	r.renewVote(t.Epoch)
	return v.proposedIn != t.Epoch
}

func (r *Roster) renewVote(epoch int64) {
	v := &r.voter
	v.isVoter, v.at, v.lease, v.watch = true, r.host.Epochs.Open(epoch), r.leaseAmong(r.Running()), watch{}
}

func (r *Roster) isOnTrial() bool {
	own, found := r.home.get(r.ownKey())
	return !found || r.votedIn() <= r.home.firstEpoch(&own)+trialEpochs
}

// Cast puts the process's vote into the head of its summary of itself. No vote lasts for long, since an operator may have forgotten its node.
func (r *Roster) Cast(own *summary.Head) {
	v := &r.voter
	if v.isVoter && (r.host.Now.Wall >= v.at+max(r.SilentFor(), DefaultForgetAfter) || r.isOnTrial() && r.ageOf(r.votedIn(), own.Epoch) > 0) {
		r.loseVote()
	}
	own.MissesPeers, own.Votes.Lull = v.watch.since != 0, r.ageOf(max(r.decided, r.votedIn()), own.Epoch)
	switch age := r.ageOf(r.votedIn(), own.Epoch); {
	case own.Counted == 0:
	case !v.isVoter:
		own.Provisional = 1
	case age >= v.lease:
		own.Provisional, own.Dormant, own.Votes.Oldest = 1, 1, age
	}
}

func (r *Roster) votedIn() int64 { return r.host.Epochs.At(r.voter.at) }

// ageOf returns the age of one epoch in the summaries of another.
func (r *Roster) ageOf(then, now int64) int { return int(min(max(now-1-then, 0), never)) }

func (r *Roster) loseVote() {
	r.voter.isVoter, r.voter.proposedIn = false, 0
	r.beginWatch()
}

// RanUntil takes the last epoch in the write log. Nodes that crash together have saved their votes at different times, and must not seem to have left one by one.
func (r *Roster) RanUntil(epoch int64) {
	v, at := &r.voter, r.host.Epochs.Open(epoch-1)
	if v.isVoter && v.at < at && at <= min(v.at+savedWithin, r.host.Now.Wall) {
		v.at = at
	}
}

// Vote returns what to save. A process that has begun to stop has given up its vote.
func (r *Roster) Vote(isStopping bool) Vote {
	v := &r.voter
	return Vote{IsVoter: v.isVoter && !isStopping, MustWatch: v.isVoter || v.proposedIn != 0 || v.watch.since != 0, At: v.at}
}

// RestoreVote follows Restore.
func (r *Roster) RestoreVote(saved Vote) {
	r.voter = voter{isVoter: saved.IsVoter, at: saved.At, among: r.Running() * oneIf(saved.IsVoter), lease: r.leaseAmong(r.Running())}
	if saved.MustWatch && !saved.IsVoter {
		r.beginWatch()
	}
}

// decide takes the last total of an epoch. A process that has lost half of its last quorum's voters begins to watch for them,
// or enough newcomers around it would pass for a fleet that starts.
func (r *Roster) decide(t *total.Total) {
	switch v, voters := &r.voter, r.votersIn(t); {
	case v.among > 0 && 2*voters <= v.among && voters <= r.absentVoters(t) && r.absentVoters(t) > 0:
		v.among = 0
		r.beginWatch()
	case r.IsQuorum(t):
		r.decided, v.among = t.Epoch, voters
	}
}

// found admits the process at once if a total has it, has no voter and lacks nobody. No older voter can have missed such a total.
func (r *Roster) found(t *total.Total) {
	hasSelf := func(s *seen) bool {
		return s.digest == t.Digest && (s.roll.Has(r.ownKey()) || s.roll.Has(r.ownKey()|1))
	}
	if !r.voter.isVoter && r.votersIn(t)+r.absentVoters(t)+r.StoppedBefore(t) == 0 && r.IsQuorum(t) && slices.ContainsFunc(r.round(t.Epoch).rolls, hasSelf) {
		r.renewVote(t.Epoch)
	}
}

func (r *Roster) beginWatch() {
	w := watch{since: r.host.Now.Wall}
	for _, f := range r.list {
		w.regions = append(w.regions, f.id)
	}
	r.voter.watch, r.voter.hasWatched = w, true
}

// hear takes a total, once its rolls and its census have been taken. The watch ends when every node has been heard,
// or has stopped, left, lost its vote or been forgotten.
func (r *Roster) hear(v *view) {
	if t, self := v.total, &r.voter; self.isVoter && r.ageOf(r.votedIn(), t.Epoch)-t.Votes.Lull >= self.lease {
		r.loseVote()
	}
	w := &r.voter.watch
	if w.since == 0 {
		return
	}
	w.since = min(w.since, r.host.Now.Wall) // The clock may have gone back.
	w.regions = slices.DeleteFunc(w.regions, func(id uint32) bool {
		f := r.of(id)
		return total.NearlyAll(total.RowIn(v.rows, f.Name).Present(), f.Expected-f.Stopped-total.CountIn(v.census, f.Name).Voteless)
	})
	isUnheard := func(e entry) bool {
		return e.state == up && e.stamp < w.since && e.key != r.ownKey() && !r.isVoteless(r.home, &e)
	}
	if len(w.regions) == 0 && !slices.ContainsFunc(r.home.entries, isUnheard) {
		*w = watch{}
	}
}

// Absent returns the running nodes that a total lacks, by region and name. A region whose names are not all at hand has one entry, with no name.
func (r *Roster) Absent(t *total.Total) (absent []Identity) {
	rows := r.view(t).rows
	for i := range r.list {
		f := &r.list[i]
		present := total.RowIn(rows, f.Name).Present()
		if present >= f.Expected-f.Stopped {
			continue
		}
		var nodes []Identity
		if h := r.copyOf(ident.ID{Region: f.id}.Prefix(ident.RegionDepth)); r.isSmall && h != nil {
			for _, e := range h.entries {
				// A copy of another region is told only who is silent.
				if e.state == up && h.epochOf(e.stamp) < t.Epoch && (h == r.home || present == 0 || e.isSilent()) {
					nodes = append(nodes, Identity{cmp.Or(e.label, new(Label)).Name, f.Name})
				}
			}
		}
		if slices.SortFunc(nodes, func(a, b Identity) int { return cmp.Compare(a.Name, b.Name) }); nodes == nil || nodes[0].Name == "" {
			nodes = []Identity{{Region: f.Name}}
		}
		absent = append(absent, nodes...)
	}
	return absent
}
