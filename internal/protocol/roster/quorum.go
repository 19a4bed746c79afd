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
// A process votes once two quorums in a row have counted it. It loses the vote when it stops cleanly, or when no quorum has
// counted it for its lease. A quorum's voters outnumber the absent nodes that may still vote.
// A fleet that starts, or has just grown tenfold, has too few voters for that. It needs nearly all its nodes, and no sign that voters run elsewhere.

// A vote lasts until its node may have aged out. But where nodes come and go, those that have yet to age out can outnumber the living.
// So a short lease ends after voteEpochs, and such a fleet keeps its quorum while it loses fewer nodes in that time than it has.
const voteEpochs = 30

// lease is short unless all peers have this node's label, and that says that its disk lasts.
func (r *Roster) lease() time.Duration {
	if r.isSmall && !r.host.Label.Ephemeral {
		return r.SilentFor()
	}
	return min(r.SilentFor(), voteEpochs*r.host.Epochs.Length)
}

// isVoteless reports whether so many quorums have lacked a node that its lease has ended.
func (e *entry) isVoteless() bool {
	return e.state == up && e.missed > voteEpochs && (e.label == nil || e.label.Ephemeral)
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
	// at is Vote's At, and among how many voters that quorum had.
	at    time.Duration
	among int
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
	present, running := t.Counted+t.Idle, r.MayBeRunning(t)
	// A shard's report may be older than the return of a node that has no vote.
	voteless := max(r.view(t).fleet.Voteless-t.Provisional-t.Idle, 0)
	switch {
	case r.Unsure:
		return false
	case votersIn(t) > max(running-present-voteless, 0):
		return true
	}
	return total.NearlyAll(present, running+r.StoppedBefore(t)-voteless) && (present >= running || !t.MissesPeers)
}

func votersIn(t *total.Total) int { return t.Counted - t.Provisional }

// Attend takes a majority's total that has this process, and reports whether that renews its place in the quorum.
// It takes two to admit a process, because a node that changes sides can carry its peers' part of one total across a cut.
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
	}
	v.isVoter, v.at, v.among, v.watch = true, r.host.Epochs.Open(t.Epoch), votersIn(t), watch{}
	return true
}

// Ballot returns what the node's summary of an epoch that closes now says: whether it votes, and whether its watch goes on.
func (r *Roster) Ballot() (isVoter, missesPeers bool) {
	v := &r.voter
	if v.isVoter && r.host.Now.Wall >= v.at+r.lease() {
		v.isVoter, v.proposedIn = false, 0
		r.beginWatch()
	}
	return v.isVoter, v.watch.since != 0
}

// Vote returns what to save. A process that has begun to stop has given up its vote.
func (r *Roster) Vote(isStopping bool) Vote {
	v := &r.voter
	return Vote{IsVoter: v.isVoter && !isStopping, MustWatch: v.isVoter || v.proposedIn != 0 || v.watch.since != 0, At: v.at}
}

// RestoreVote follows Restore.
func (r *Roster) RestoreVote(saved Vote) {
	r.voter = voter{isVoter: saved.IsVoter, at: saved.At, among: r.Running()}
	if saved.MustWatch && !saved.IsVoter {
		r.beginWatch()
	}
}

// noteNoQuorum takes the last total of an epoch if that is no quorum's. A voter that has lost half of the others begins
// to watch for them, or enough newcomers around it would pass for a fleet that starts.
func (r *Roster) noteNoQuorum(t *total.Total) {
	if v := &r.voter; v.isVoter && 2*votersIn(t) <= v.among {
		v.among = -1
		r.beginWatch()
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
// or has stopped, left, aged out or been forgotten.
func (r *Roster) hear(v *view) {
	w := &r.voter.watch
	if w.since == 0 {
		return
	}
	w.since = min(w.since, r.host.Now.Wall) // The clock may have gone back.
	w.regions = slices.DeleteFunc(w.regions, func(id uint32) bool {
		f := r.of(id)
		return total.NearlyAll(total.RowIn(v.rows, f.Name).Present(), f.Expected-f.Stopped)
	})
	isUnheard := func(e entry) bool { return e.state == up && e.stamp < w.since && e.key != r.ownKey() }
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
