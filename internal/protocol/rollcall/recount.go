package rollcall

import (
	"time"

	"peerstat/internal/protocol/engine"
)

// lose gives the total up, so that a root makes it afresh while there is time. Over slow links
// that takes longer, and a reader who gives up there has more often been impatient than let down.
func (r *round) lose() {
	inTime := r.now()+5*r.link().Queueing() < r.recountsUntil()
	if r.total != nil && !r.rank.lost && r.mayRecount() && inTime {
		r.showUpstreams()
		r.mark(false, true)
	}
}

// awaitsRecount reports whether a shard lacks nodes that its headline counts, or may be about to. A seal would leave those out for good.
func (r *round) awaitsRecount() bool {
	headline := r.headline()
	if r.lane == engine.Headline || headline == nil || !r.rank.lost && !r.wantsMore() {
		return false
	}
	return r.mayBeRevised() || !headline.whole() && headline.wantsMore()
}

func (r *round) mayRecount() bool {
	return !r.rank.sealed && r.rank.recounts < maxRecount && r.now() < r.recountsUntil()
}

// canRemake reports whether the node made the total, and holds all that it would take to make it again. It
// does so however late it hears that others have given the total up, since their recount may lack living nodes.
func (r *round) canRemake() bool {
	return r.isMaker() && r.bag.present() >= r.rank.present() && !r.rank.sealed && r.rank.recounts < maxRecount && !r.frozen()
}

// canRestore reports whether a recount has dropped nodes, and this node holds more than it has. The
// recount's maker may be too far away to add them in time, so this node counts afresh at once.
func (r *round) canRestore() bool {
	return r.rank.recounts > 0 && !r.rank.lost && r.rank.counted < r.rumours.fellFrom && r.bag.present() > r.rank.present()
}

// recountsUntil returns when a total can no longer be given up. A shard that counts
// fewer than its headline has longer, since it may only just have learnt that.
func (r *round) recountsUntil() time.Duration {
	if r.lane != engine.Headline && r.mayBeRevised() {
		return r.frozenAt() - r.h.Epochs.Length/10
	}
	return r.fallsUntil()
}

// fallsUntil returns when a recount begins too late to be trusted with fewer nodes. A shard's late revision puts that off
// by up to 2 s: if its maker has died with the new layer, nobody can read the shard at all.
func (r *round) fallsUntil() time.Duration {
	until, tenth := r.usuallyFallsUntil(), r.h.Epochs.Length/10
	if r.lane != engine.Headline && r.total != nil && len(r.total.layers) > 1 {
		return min(max(until, r.heldAt+5*tenth), until+2*tenth)
	}
	return until
}

// usuallyFallsUntil is 8 s after the close of a 10 s epoch.
func (r *round) usuallyFallsUntil() time.Duration { return r.Deadline - r.h.Epochs.Length*7/10 }

// doubtMaker tests the way to a shard's maker, which alone can revise it, and may alone have its figures. Slowness
// looks like its loss, and a recount may lack living nodes. So each node on the way tests the next, and only one that finds a break gives up.
func (r *round) doubtMaker() {
	if r.giver == nil || r.lane == engine.Headline {
		return
	}
	if r.doubted != r.total {
		r.doubted = r.total
		r.giver.asks |= flagDoubt
	}
	r.tree.probe(r.giver.peer, candidate{}, silentTries)
}

func (r *round) stepRecount() {
	if r.giver == nil || r.lane == engine.Headline || r.rank.lost || !r.mayRecount() {
		return
	}
	if r.doubted != r.total && r.wantsMore() && r.mayBeRevised() && r.stalled() {
		r.doubtMaker()
	}
	if r.doubted != r.total && !r.mayBeRevised() && r.now() >= r.usuallyFallsUntil() {
		return // no fetch has failed, so the figures may well have been copied
	}
	if r.giverIsGone() || r.succeedsMaker() && r.wantsMore() && r.mayBeRevised() {
		r.lose()
	}
}

// giverIsGone reports whether the process that gave a shard's outline has gone, if it made that or the maker is in doubt.
// A recount may lack living nodes, so a silence that a link which has just turned slow would explain is not enough.
func (r *round) giverIsGone() bool {
	giver := r.giver.peer
	tries, since := giver.Unanswered()
	switch {
	case r.doubted == r.total:
		if giver.Ended() || giver.probe.Acked() && giver.Boot() != r.giverBoot {
			return true
		}
	case giver.Peer != r.total.holder:
		return false
	case giver.Ended():
		return false // it has handed its figures over
	case since > r.heldAt+r.alarm.scaled(stallAfter+replaceAfter):
		return false // it outlived the check, so others have copied its figures
	}
	if tries < goneTries {
		r.tree.recheck(giver)
		return false
	}
	return r.tree.silentFor(giver, r.alarm.scaled(slowestReply))
}
