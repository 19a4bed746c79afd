package recall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/member"
)

// A majority's total ends the search for an epoch, unless its holders were cut off before it could be revised. That peers have only a
// minority's, or none, proves nothing by itself: they may have been away as well. So the refill then asks many more, and
// believes what it has heard only if it was in reach of the fleet. Until then the epoch is lacking, and is asked for again.

const (
	// wideSources is how many contacts a refill asks when its first sources leave an epoch in doubt.
	wideSources = 64
	// heardEpochs is how long a contact counts as lately heard.
	heardEpochs = 4
	// A refill that leaves epochs unsettled is tried again after firstRetry, and then half as often each time.
	firstRetry = time.Second
)

// isUnsettled reports whether an epoch is owed, and peers have not shown that they have no more of it.
func (sv *Service) isUnsettled(epoch int64) bool {
	_, inTrust := sv.history.trust.Get(epoch)
	return (!sv.history.settled.Has(epoch) || sv.hasOutgrown() || inTrust) && sv.isOwed(epoch)
}

// hasOutgrown reports whether the fleet has turned out larger than when gaps were settled, as it does for a seed on an empty disk.
func (sv *Service) hasOutgrown() bool {
	return !total.NearlyAll(sv.history.settledAmong, sv.Roster.Fleet())
}

// isLacking reports whether the node has no answer for an epoch, and the fleet may.
func (sv *Service) isLacking(epoch int64) bool {
	_, has := sv.Archive.Get(epoch)
	return !has && sv.isUnsettled(epoch)
}

// Lacks returns the final epochs in a span for which the node has no answer and the fleet may, oldest first.
func (sv *Service) Lacks(in Span) []Span {
	var lacks spans
	final := sv.finalSpan()
	for epoch := max(in.First, final.First); epoch <= min(in.Last, final.Last); epoch++ {
		if sv.isLacking(epoch) {
			lacks.endWith(epoch, epoch)
		}
	}
	return lacks
}

// newest returns the best total of the last epoch in flight that has any, or nil.
func (sv *Service) newest() *total.Total {
	open := sv.Epochs.At(sv.Now.Wall)
	for epoch := open - 1; epoch >= open-2; epoch-- {
		if e, ok := sv.Best(epoch); ok {
			return e.Total
		}
	}
	return nil
}

// inReach returns how many nodes the newest total saw.
func (sv *Service) inReach() (nodes int) {
	if t := sv.newest(); t != nil {
		for _, r := range t.Regions() {
			nodes += r.Present()
		}
	}
	return nodes
}

// hasHealed reports whether many more nodes are in reach than when the last refill asked.
func (sv *Service) hasHealed() bool { return !total.NearlyAll(sv.history.reached, sv.inReach()) }

// isRetryDue reports whether the unsettled epochs of a span are worth another refill.
func (sv *Service) isRetryDue(in Span) bool {
	return (sv.Now.Mono >= sv.history.againAt || sv.hasHealed()) && sv.anyEpoch(in, sv.isUnsettled)
}

// isWorthWaitingFor reports whether a refill is likely to settle more of a span. Inside a cut that is so only once.
func (sv *Service) isWorthWaitingFor(in Span) bool {
	if sv.anyEpoch(sv.unasked(in), sv.isOwed) {
		return true
	}
	return sv.isRetryDue(in) && (sv.hasHealed() || total.NearlyAll(sv.inReach(), sv.Roster.Fleet()))
}

// fleet returns how many nodes there may have been. Floors from an old disk know too few.
func (f *refill) fleet() int { return max(f.service.Roster.Fleet(), f.largest) }

// isWhole reports whether no other peer's entry can count more nodes, in the headline or in a stripe.
func (f *refill) isWhole(o stock) bool { return o.counted >= f.fleet() && o.atLeast().lack == 0 }

// isSure reports whether the sources' best entry can be taken without asking any further.
func (f *refill) isSure(o stock) bool {
	if _, onlyStripes := f.service.Archive.Get(o.epoch); onlyStripes {
		return true
	}
	return total.Majority(o.counted, f.fleet()) && !f.minority[o.epoch] && (f.isWhole(o) || !f.wasCutOffIn(o.epoch+1))
}

// wasCutOffIn reports whether the best that is known of an epoch is a minority's total. The sources may then have missed a revision of the one before.
func (f *refill) wasCutOffIn(epoch int64) bool {
	counted := f.offered[epoch].counted
	if e, inFlight := f.service.Best(epoch); inFlight {
		counted = e.Counted
	}
	return counted > 0 && !total.Majority(counted, f.fleet())
}

// isOutdone reports whether a source has had a better total than the one that the archive would begin an epoch with.
// If that source fails, the epoch is left to the next refill.
func (f *refill) isOutdone(o stock) bool {
	_, onlyStripes := f.service.Archive.Get(o.epoch)
	return !onlyStripes && f.offered[o.epoch].exceeds(o.weight)
}

// mayTake reports whether an entry may become the node's final answer now.
func (f *refill) mayTake(o stock) bool {
	return !f.isOutdone(o) && (f.isSure(o) || f.hasHeard(total.Majority))
}

// isInDoubt reports whether an epoch is lacking, and no source so far has a majority's total of it.
func (f *refill) isInDoubt(weights map[int64]weight) bool {
	return f.service.anyEpoch(f.Span, func(epoch int64) bool {
		return f.service.isLacking(epoch) && !f.isSure(stock{epoch, weights[epoch]})
	})
}

// widen asks a sample of all the contacts, and again those that have not replied. The ones that were down before
// the newest total's close are not waited for, since that total tells what their absence is worth.
func (f *refill) widen() {
	sv := f.service
	f.wide, f.sources = true, slices.DeleteFunc(f.sources, func(s *source) bool { return !s.answered })
	f.reach = sv.inReach()
	newest := sv.newest()
	isGone := func(c member.Contact) bool {
		return c.Down && newest != nil && c.Seen < sv.Now.MonoAt(sv.Epochs.Close(newest.Epoch))
	}
	place := func(c member.Contact) uint64 { return ident.Mix(c.ID.Node, sv.Self.ID.Node, uint64(sv.Now.Mono)) }
	contacts := slices.Concat(sv.Contacts.Home(), sv.Contacts.Far())
	// If the whole fleet has been heard lately, the others are dead. To ask them would use up the node's allowance.
	heard := slices.DeleteFunc(slices.Clone(contacts), func(c member.Contact) bool { return c.Down || c.Seen < sv.Now.Mono-heardEpochs*sv.Epochs.Length })
	if newest != nil && len(heard)+1 >= max(sv.Roster.Fleet(), f.reach) {
		contacts = heard
	}
	slices.SortFunc(contacts, func(a, b member.Contact) int { return cmp.Compare(place(a), place(b)) })
	for _, c := range contacts {
		if !isGone(c) {
			f.ask(&source{Peer: c.Peer, counts: true}, patient)
		}
	}
	for _, c := range contacts {
		if isGone(c) {
			f.ask(&source{Peer: c.Peer}, hasty)
		}
	}
}

// hasHeard reports whether the refill has had the word of enough of the fleet, as a test of nodes among nodes has it.
func (f *refill) hasHeard(enough func(nodes, of int) bool) bool {
	sv := f.service
	awaited, came := 0, 0
	for _, s := range f.sources {
		if s.counts || s.answered {
			awaited++
		}
		if s.answered {
			came++
		}
	}
	// After a scale-in a new process has many contacts that have gone, and the newest total shows that they are not worth waiting for.
	replied := total.NearlyAll(came, awaited) || f.reach > 0 && total.NearlyAll(came+1, f.reach)
	running := sv.Roster.Running()
	return f.wide && f.listing == 0 && replied && enough(max(came+1, f.reach), running)
}

// ripeAt returns the wall time by which peers whose clocks or timers are a little behind have archived an epoch too.
func (sv *Service) ripeAt(epoch int64) time.Duration {
	return sv.Epochs.Deadline(epoch) + min(patience, sv.Epochs.Length/2)
}

// end notes which epochs the refill has settled, and when to try again for the others.
func (f *refill) end() {
	sv, h := f.service, &f.service.history
	heardAll := f.hasHeard(total.NearlyAll) || sv.Contacts.Len() == 0
	if sv.hasOutgrown() {
		h.settled, h.settledAmong = clock.EpochSet{}, sv.Roster.Fleet()
	}
	for epoch := f.First; epoch <= f.Last; epoch++ {
		_, has := sv.Archive.Get(epoch)
		ripe := sv.ripeAt(epoch) < f.began
		if sv.isOwed(epoch) && (has && f.answered >= enoughSources || heardAll && ripe && f.offered[epoch].coarse() == 0) {
			h.settled.Add(epoch, epoch)
		}
	}
	h.pause = min(max(2*h.pause, firstRetry), retryGapsAfter)
	if f.first || !total.NearlyAll(h.reached, f.reach) {
		h.pause = firstRetry
	}
	h.running, h.asked, h.reached = nil, f.Last, f.reach
	h.againAt, h.retryAt = sv.Now.Mono+h.pause, sv.Now.Mono+retryGapsAfter
}
