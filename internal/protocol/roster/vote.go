package roster

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// A node that is out of quorums cannot tell whether others go on without it, and have ended its vote. So the vote is dormant, and counts in no total.
// As in dynamic voting, it wakes only beside witnesses: nodes that remember having voted, and number at least half of the electorate in which it was cast.
// Any quorum that went on had one of them, which would say that the vote has ended. A node that has lost its disk, or has left a quorum by a stop, is no witness.
//
// What a witness knows must outlast a crash. So a node has its state saved whenever its Vote changes, which is an epoch before any quorum acts on that.

const (
	// A vote turns dormant with the first epoch that lacks witnesses. A large fleet's totals may be late, so it bears one such epoch for every leasePerDoubt of its lease.
	leasePerDoubt = 8
	// A large fleet's electorate changes in every epoch. Up to one node in unsavedShare can wait for the next regular save.
	unsavedShare = 1000
	// maxVoteAge bounds summary.Votes' Ended.
	maxVoteAge = 1 << 20
)

// Vote is what a process leaves to the next on its disk. Its times are openings of epochs, or zero.
type Vote struct {
	IsVoter bool
	// MustWatch is set if the next process must hear the nodes that it remembers, unless it votes.
	MustWatch bool
	// At is the last epoch in which a quorum renewed the vote, and Electorate is how many nodes could vote after that.
	At         time.Duration
	Electorate int
	// The votes that were cast up to EndedUntil have ended, or are about to.
	EndedUntil time.Duration
}

// voter is this process's part in quorums.
type voter struct {
	Vote
	// saved is the vote as it was when saves last rose.
	saved Vote
	saves int
	// awakeIn is the last epoch that renewed or woke the vote. unbacked is how many epochs in a row have ended with a total that did not back it.
	awakeIn         int64
	lease, unbacked int
	// attended are the quorums that have counted the process, and backed the totals that have backed its vote.
	attended, backed streak
	// lastVoters is how many the last quorum had that the process has seen.
	lastVoters int
	watch      watch
	// hasWatched is set once the process has begun a watch.
	hasWatched bool
}

// streak is the latest run of epochs whose totals have had some property. A node that changes sides can carry its peers' parts across a cut,
// in every total that has closed. So the run counts only from the first epoch that was still open when it began.
type streak struct{ from, last int64 }

// add takes the epoch of such a total and the last that has closed, and returns how many totals count.
func (s *streak) add(epoch, closed int64) int64 {
	if epoch > s.last+1 || epoch < s.last-keptRounds { // The clock may have gone back.
		*s = streak{max(epoch, closed) + 1, epoch}
	}
	s.last = max(s.last, epoch)
	return max(epoch+1-s.from, 0)
}

// backs reports whether a total has witnesses for the process's vote, and would be a quorum's if its dormant votes woke.
func (r *Roster) backs(t *total.Total) bool {
	return 2*(t.Counted-t.Votes.Blank) >= r.voter.Electorate && holdersIn(t) > r.absentBeside(t, 0)
}

func (v *voter) isDormant(epoch int64) bool {
	return v.unbacked > v.lease/leasePerDoubt || epoch-v.awakeIn > int64(v.lease)
}

func (r *Roster) votedIn() int64 { return r.host.Epochs.At(r.voter.At) }

// Attend takes a majority's total that has this process, and reports whether the quorum is sure to wait for it from then on.
// That takes two in a row, as it does to admit a process, since the first may have crossed a cut.
func (r *Roster) Attend(t *total.Total) (isRenewed bool) {
	r.learnEndedVotes(t)
	v := &r.voter
	// A witness says which votes have ended once it has missed a quorum, which takes one total more.
	if v.IsVoter && r.backs(t) && v.backed.add(t.Epoch, r.closed) > 1 {
		v.awakeIn = t.Epoch
	}
	if !r.IsQuorum(t) {
		if t.MissesPeers && !v.hasWatched && !v.IsVoter { // The watch must outlast the disks of those who began it.
			r.beginWatch()
		}
		return false
	}
	if isRenewed = v.attended.add(t.Epoch, r.closed) > 0; isRenewed || v.IsVoter && !v.isDormant(t.Epoch) {
		r.renewVote(t)
	}
	return isRenewed
}

func (r *Roster) renewVote(t *total.Total) {
	v, all, present := &r.voter, r.view(t).all, t.Counted+t.Idle
	wasAway := !v.IsVoter || t.Epoch-r.votedIn() > int64(v.lease)
	v.IsVoter, v.At, v.Electorate = true, r.host.Epochs.Open(t.Epoch), max(present+r.absentVoters(t)-all.Stopping-all.Leaving, 1)
	v.awakeIn, v.lease, v.watch = t.Epoch, r.leaseAmong(r.Running()), watch{}
	// In a large fleet no node knows who is absent, or has been. The epoch is rounded up, so that it changes about as often as the state is saved.
	if step := int64(max(v.lease/4, 1)); !r.isSmall && (wasAway || present < r.MayBeRunning(t)) {
		r.endVotes((t.Epoch - int64(v.lease) + step - 1) / step * step)
	}
	// Once a node is absent, votes may end by their dates. The date on the disk must then be the true one.
	if r.isSmall && r.absentVoters(t) > 0 && v.At != v.saved.At {
		v.revise()
	}
	r.reviseVote()
}

// endAbsentVotes follows the review of a quorum's total. It ends the votes of a small fleet's absent nodes one quorum before they are left out of account.
func (r *Roster) endAbsentVotes(epoch int64) {
	if !r.isSmall || r.decided != epoch {
		return
	}
	ending := min(r.votelessAfter(), int32(r.silentEpochs())) - 1
	for _, h := range r.shards {
		for i := range h.entries {
			e := &h.entries[i]
			missed, seen := max(e.missed, h.absentFor), epoch-int64(h.absentFor)
			if e.state == gone || e.isSilent() {
				seen = h.epochOf(e.stamp)
			}
			// A total that crossed a cut may have renewed the vote in the epoch after. One more shows that the node has left the electorate.
			if hasLeft := e.state == gone || missed > ending; e.state == gone || e.state == up && missed >= ending {
				r.endVotes(min(seen+1+int64(oneIf(hasLeft)), epoch-1))
			}
		}
	}
}

func (r *Roster) endVotes(until int64) {
	if v, at := &r.voter, r.host.Epochs.Open(until); at > v.EndedUntil {
		v.EndedUntil = at
		r.reviseVote()
	}
}

// learnEndedVotes takes any total. A node whose vote has only just ended may still be in the electorate, and stays a witness.
func (r *Roster) learnEndedVotes(t *total.Total) {
	if t.Votes.Ended == 0 {
		return
	}
	until := t.Epoch - int64(t.Votes.Ended)
	if r.endVotes(until); r.votedIn() < until-1 {
		r.voter.At = 0
	}
	if r.votedIn() <= until {
		r.loseVote()
	}
}

func (r *Roster) loseVote() {
	if v := &r.voter; v.IsVoter {
		v.IsVoter, v.attended = false, streak{}
		r.beginWatch()
		r.reviseVote()
	}
}

func (r *Roster) isOnTrial() bool {
	own, found := r.home.get(r.ownKey())
	return !found || r.votedIn() <= r.home.firstEpoch(&own)+trialEpochs
}

// Cast puts the process's vote into the head of its summary of itself. No vote lasts for long, since an operator may have forgotten its node.
func (r *Roster) Cast(own *summary.Head) {
	v := &r.voter
	isBlank := r.host.Now.Wall >= v.At+max(r.SilentFor(), DefaultForgetAfter)
	if isBlank || r.votedIn() < own.Epoch-1 && r.isOnTrial() {
		r.loseVote()
	}
	// While quorums go on they renew votes by themselves, and nobody needs witnesses.
	if own.MissesPeers = v.watch.since != 0; max(r.decided, r.votedIn()) < own.Epoch-1 && v.EndedUntil != 0 {
		own.Votes.Ended = int(min(max(own.Epoch-r.host.Epochs.At(v.EndedUntil), 1), maxVoteAge))
	}
	switch {
	case own.Counted == 0:
	case !v.IsVoter:
		own.Provisional, own.Votes.Blank = 1, oneIf(isBlank)
	case r.votedIn() < own.Epoch-1 && v.isDormant(own.Epoch):
		own.Dormant = 1
	}
}

func (r *Roster) reviseVote() {
	v := &r.voter
	if change := max(v.Electorate-v.saved.Electorate, v.saved.Electorate-v.Electorate); change > v.saved.Electorate/unsavedShare ||
		v.IsVoter != v.saved.IsVoter || v.EndedUntil != v.saved.EndedUntil {
		v.revise()
	}
}

func (v *voter) revise() { v.saved, v.saves = v.Vote, v.saves+1 }

// VoteRevision rises whenever the Vote must be saved at once.
func (r *Roster) VoteRevision() int { return r.voter.saves }

// Vote returns what to save. A process that has begun to stop has given up its vote.
func (r *Roster) Vote(isStopping bool) Vote {
	v, vote := &r.voter, r.voter.Vote
	vote.IsVoter, vote.MustWatch = v.IsVoter && !isStopping, v.IsVoter || v.attended.last != 0 || v.watch.since != 0
	if isStopping && r.votedIn() >= r.closed-1 { // It leaves the electorate too, so it is no witness for that.
		vote.At = 0
	}
	return vote
}

// RestoreVote follows Restore. The vote is dormant at first.
func (r *Roster) RestoreVote(saved Vote) {
	if saved.Electorate == 0 { // An earlier release has saved it.
		saved.Electorate = r.Running()
	}
	r.voter = voter{
		Vote: saved, saved: saved, awakeIn: r.host.Epochs.At(saved.At), lease: r.leaseAmong(r.Running()), unbacked: longLease,
		lastVoters: r.Running() * oneIf(saved.IsVoter),
	}
	if r.voter.undate(r.host.Now.Wall); saved.MustWatch && !saved.IsVoter {
		r.beginWatch()
	}
}

// undate is for a clock that may have been ahead, by which all votes would have ended.
func (v *voter) undate(now time.Duration) {
	if v.EndedUntil > now {
		v.EndedUntil = 0
	}
}
