package roster

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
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
// A quorum is a majority whose voters outnumber the absent nodes that may still vote. A process votes once two quorums in a row have
// counted it (vote.go). It loses the vote when it stops cleanly, or when quorums have gone on without it for its lease.
// A fleet that starts, or has just grown tenfold, has too few voters. It needs nearly all its nodes, and no sign that voters run elsewhere.

const (
	// A fleet keeps its quorum while it loses under half of its voters within a lease. A small one does that by chance,
	// and in a large one it may take long for a total to reach most nodes. So the lease grows with the fleet, from shortLease to longLease epochs.
	shortLease, longLease, nodesPerLeaseEpoch = 3, 30, 16
	// For trialEpochs after its first, a new node loses its vote with the first total that it misses. So nodes that keep crashing take few votes along.
	trialEpochs = 2
)

func (r *Roster) leaseAmong(nodes int) int {
	return min(max(nodes/nodesPerLeaseEpoch, shortLease), longLease, r.silentEpochs())
}

// votelessAfter returns how many quorums must lack a node for its lease to have ended, even if the fleet was twice as large then.
func (r *Roster) votelessAfter() int32 { return int32(r.leaseAmong(2*r.Running())) + 1 }

// isVoteless reports whether a node is expected, and has lost its vote. One of an earlier release keeps that until it ages out.
func (r *Roster) isVoteless(h *held, e *entry) bool {
	missed := max(e.missed, h.absentFor)
	if e.state != up || missed == 0 || e.hasNoLease() {
		return false
	}
	wasOnTrial := e.isSilent() && e.basis == firstStart && h.epochOf(e.counted) <= h.firstEpoch(e)+trialEpochs
	return missed >= r.votelessAfter() && !r.isMixed() || wasOnTrial && e.missed > 1 // The first total to lack it may have crossed a cut, and gained it there.
}

func (e *entry) hasNoLease() bool { return e.label != nil && e.label.ForgetAfter == 0 }

// isMixed reports whether recent quorums of a small fleet may have had a node of an earlier release. That one could not tell anyone that a vote has ended.
func (r *Roster) isMixed() bool {
	return r.isSmall && slices.ContainsFunc(r.shards, func(h *held) bool {
		return slices.ContainsFunc(h.entries, func(e entry) bool {
			return e.hasNoLease() && e.state == up && max(e.missed, h.absentFor) < r.votelessAfter()
		})
	})
}

func (r *Roster) voteless(h *held, epoch int64) (nodes int) {
	for i := range h.entries {
		nodes += oneIf(r.isVoteless(h, &h.entries[i]) && h.entries[i].since < h.closeOf(epoch))
	}
	return nodes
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
	present, absent, all := t.Counted+t.Idle, r.absentVoters(t), r.view(t).all
	switch {
	case r.Unsure || !r.IsMajority(t):
		return false
	// A dormant voter may not hear this total, and wake elsewhere. One that stops has given its summary to peers, who may take it to both sides of a cut.
	case holdersIn(t)-t.Dormant-all.Stopping-all.Leaving > absent+t.Dormant:
		return true
	}
	return total.NearlyAll(present, present+absent+r.StoppedBefore(t)) && (absent == 0 || !t.MissesPeers)
}

// absentVoters returns how many nodes that a total lacks may be running, and may vote.
func (r *Roster) absentVoters(t *total.Total) int { return r.absentBeside(t, t.Dormant) }

// absentBeside is absentVoters if so many of the total's votes were dormant.
func (r *Roster) absentBeside(t *total.Total, dormant int) int {
	present, voteless := t.Counted+t.Idle, r.view(t).fleet.Voteless
	// A shard's report may be older than the return of a node that has no vote. As a rule that one is dormant, or watches.
	if !r.isSmall && t.MissesPeers {
		voteless = max(voteless-(present-holdersIn(t)+dormant), 0)
	} else if !r.isSmall {
		voteless = max(voteless-dormant, 0)
	}
	return max(r.MayBeRunning(t)-present-voteless, 0)
}

// holdersIn returns how many of a total's nodes hold a vote, dormant or not.
func holdersIn(t *total.Total) int { return t.Counted - t.Provisional }

// decide takes the last total of an epoch. A process that has lost half of its last quorum's voters begins to watch for them,
// or enough newcomers around it would pass for a fleet that starts.
func (r *Roster) decide(t *total.Total) {
	v := &r.voter
	if v.unbacked++; r.votedIn() >= t.Epoch || r.backs(t) {
		v.unbacked = 0
	}
	switch voters := holdersIn(t); {
	case v.lastVoters > 0 && 2*voters <= v.lastVoters && voters <= r.absentVoters(t) && r.absentVoters(t) > 0:
		v.lastVoters = 0
		r.beginWatch()
	case r.IsQuorum(t):
		r.decided, r.firstDecided, v.lastVoters = t.Epoch, cmp.Or(r.firstDecided, t.Epoch), voters
	}
}

// found admits the process at once if a total has it, has no voter and lacks nobody. No older voter can have missed such a total.
func (r *Roster) found(t *total.Total) {
	hasSelf := func(s *seen) bool {
		return s.digest == t.Digest && (s.roll.Has(r.ownKey()) || s.roll.Has(r.ownKey()|1))
	}
	if !r.voter.IsVoter && holdersIn(t)+r.absentVoters(t)+r.StoppedBefore(t) == 0 && r.IsQuorum(t) && slices.ContainsFunc(r.round(t.Epoch).rolls, hasSelf) {
		r.voter.attended = streak{t.Epoch + 1, t.Epoch}
		r.renewVote(t)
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
	r.learnEndedVotes(v.total)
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
