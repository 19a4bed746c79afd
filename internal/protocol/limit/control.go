package limit

// This file is the controller. It is pure: the last list and an epoch's sums give the next list.

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Side is whom an epoch's answer covers.
type Side struct {
	Epoch int64
	// Counted includes the nodes that sit the epoch out, since they decide requests too.
	Counted, Expected int
	// Partial is set if enough nodes are out of reach for their traffic to matter.
	Partial bool
	// Majority is set if no other side can be one.
	Majority bool
}

// count is what some nodes report of a subject.
type count struct {
	// amount is the rate for a second, or the quota. Where nodes differ, the highest stands.
	amount float64
	// admitted and denied are of the epoch. carried was admitted earlier, and missed its list.
	admitted, denied, carried float64
	// usual is what the nodes admitted in an epoch while the fleet was whole. Only a partial side reports it.
	usual float64
	// owed is use of a quota that no root has booked yet. It is moved and never copied, so it is booked at most once.
	owed float64
	// late is the demand in the epoch before, on nodes whose reports came after its list. What they admitted is part of carried.
	late demand
	// lag is the sum, over what is admitted, of the epochs since the request was decided.
	lag float64
}

// demand is an epoch's requests, by what became of them.
type demand struct{ admitted, denied float64 }

func (c *count) add(o count) {
	*c = count{
		max(c.amount, o.amount), c.admitted + o.admitted, c.denied + o.denied, c.carried + o.carried, c.usual + o.usual, c.owed + o.owed,
		demand{c.late.admitted + o.late.admitted, c.late.denied + o.late.denied}, c.lag + o.lag,
	}
}

// aged returns the count as it is reported with a later epoch.
func (c count) aged() count {
	return count{amount: c.amount, carried: c.carried + c.admitted, owed: c.owed}
}

// delayed returns the count as it is reported with the next epoch, if it came after its own list.
func (c count) delayed() count {
	next := c.aged()
	next.late = demand{c.admitted, c.denied}
	return next
}

// standIn takes a share of the late demand for this epoch's, since nodes that are late once are likely to be late again.
func (c *count) standIn(share float64) {
	c.admitted, c.denied = c.admitted+share*c.late.admitted, c.denied+share*c.late.denied
	c.carried, c.lag, c.late = max(c.carried-share*c.late.admitted, 0), c.lag+share*c.late.admitted, demand{}
}

// entry is the controller's state for one listed subject.
type entry struct {
	Subject
	amount float64
	// demand and admitted are the side's in the last epoch.
	demand, admitted float64
	// usual is the whole fleet's admissions in an epoch, and unseen the part of that on the nodes that are out of reach.
	usual, unseen float64
	// listed is for how many more epochs the entry stays. throttled is for how many more the gates apply its pass, or for a quota its estimate.
	listed, throttled uint8

	// balance is a rate's token bucket for the whole fleet. A negative one is a debt.
	balance float64
	// peak is the highest demand since the key was throttled, which it would have with no denials. pressure is what it would have with only denials.
	peak, pressure float64
	// pass is the share of requests to admit.
	pass float64

	// estimate is what a quota's key has used, if the nodes that are out of reach have gone on as usual.
	estimate float64
}

// burstOf returns the depth of a rate's token bucket.
func burstOf(rate float64, epoch time.Duration) float64 {
	return max(rate*epoch.Seconds(), min(rate*60, slowBurst), 1)
}

// paceOf returns the admissions in an epoch from which a quota's key is listed.
func paceOf(left float64, epoch time.Duration) float64 {
	return max(left*float64(epoch)/float64(quotaHorizon), quotaPace)
}

// round is one run of the controller.
type round struct {
	Side
	epoch time.Duration
	// elapsed is the epochs since the last list.
	elapsed float64
	// heard is the share of the usual reports that have come. The rest are late, or went to another root, as at a heal.
	heard float64
	// recount is set if the side is partial, and the nodes that it lacks have changed.
	recount bool
	// used returns what a quota's key is known to have used, with the epoch's admissions.
	used func(Subject) float64
}

// heardOf returns a number of reports as a share of those that the side usually sends, and at most 1.
func (l *list) heardOf(reports int, side Side) float64 {
	if usual := l.reporting * float64(side.Counted); float64(reports) < usual {
		return float64(reports) / usual
	}
	return 1
}

// nextList returns the list that follows last, from the sums of so many nodes' reports. It takes the listed subjects out of sums.
func nextList(last *list, sums map[Subject]*count, reports int, side Side, epoch time.Duration, used func(Subject) float64) *list {
	next := &list{rank: rank{side.Epoch, side.Counted}, hasMajority: side.Majority}
	r := round{Side: side, epoch: epoch, elapsed: float64(min(max(side.Epoch-last.epoch, 1), staleEpochs)), used: used}
	reporting := min(float64(reports)/float64(max(side.Counted, 1)), 1)
	r.heard, next.reporting = max(last.heardOf(reports, side), trickle), max(reporting, averaged(last.reporting, reporting))
	if side.Partial {
		// Restarts wipe the nodes' usual rates, so unseen is found again only when the cut itself has changed.
		next.partial, next.basis = min(last.partial+1, math.MaxUint8), last.basis
		if r.recount = next.partial <= 2 || 10*max(side.Counted-last.basis, last.basis-side.Counted) > last.basis; r.recount {
			next.basis = side.Counted
		}
		if r.recount && r.heard < nearlyAll {
			next.basis = 0
		}
	}
	var shown []entry
	keep := func(e entry, c count) {
		if r.step(&e, c); e.listed > 0 && e.Ends == blocked {
			shown = append(shown, e)
		} else if e.listed > 0 {
			next.entries = append(next.entries, e)
		}
	}
	for _, e := range last.entries {
		keep(e, *cmp.Or(sums[e.Subject], &count{}))
		delete(sums, e.Subject)
	}
	for subject, c := range sums {
		keep(entry{Subject: subject}, *c)
	}
	byUrgency := func(a, b entry) int {
		if c := cmp.Compare(b.urgency(epoch), a.urgency(epoch)); c != 0 {
			return c
		}
		return a.compare(b.Subject)
	}
	slices.SortFunc(shown, byUrgency)
	next.entries = append(next.entries, shown[:min(len(shown), maxBlocked, max(MaxListed-len(next.entries), 0))]...)
	if len(next.entries) > MaxListed {
		slices.SortFunc(next.entries, byUrgency)
		for _, e := range next.entries[MaxListed:] {
			next.omitted += int(min(e.throttled, 1))
		}
		next.entries = slices.Clone(next.entries[:MaxListed])
	}
	slices.SortFunc(next.entries, func(a, b entry) int { return a.compare(b.Subject) })
	return next
}

// urgency orders the entries of a list that overflows: throttled ones by how far over they are, and then the rest.
// That halves with each epoch in which a key is not over, so silent keys soon give way.
func (e *entry) urgency(epoch time.Duration) float64 {
	switch {
	case e.throttled == 0:
		return -1 / (1 + e.demand)
	case e.isQuota():
		return 1
	}
	return math.Ldexp(e.peak/(e.amount*epoch.Seconds()), int(e.throttled)-throttledEpochs)
}

func (r round) step(e *entry, c count) {
	isNew, before := e.listed == 0, count{admitted: e.admitted, denied: e.demand - e.admitted}
	e.amount, e.demand, e.admitted = cmp.Or(c.amount, e.amount), c.admitted+c.denied, c.admitted
	e.listed, e.throttled = max(e.listed, 1)-1, max(e.throttled, 1)-1
	switch {
	case isNew: // The nodes begin their averages once they have the entry.
	case !r.Partial:
		if e.unseen > 0 { // What the other side has carried over the heal came out of its own share.
			c.carried = 0
		}
		// Carried admissions make up for an epoch whose answer lacked their nodes.
		e.usual, e.unseen = averaged(e.usual, max(c.admitted+e.usual*(1-r.heard), (c.admitted+c.carried)/r.elapsed)), 0
	case r.recount:
		e.unseen = max(e.usual-c.usual/r.heard, 0)
	}
	switch {
	case e.isQuota():
		r.stepQuota(e, c)
	case e.Ends != blocked:
		r.stepRate(e, c, before, isNew)
	case e.demand > 0:
		e.listed = listedEpochs
	}
	e.listed = max(e.listed, e.throttled)
}

func averaged(usual, admitted float64) float64 { return usual + (admitted-usual)/usualEpochs }

// stepRate is also given the counts of the epoch before.
func (r round) stepRate(e *entry, c, before count, isNew bool) {
	refill, burst := e.amount*r.epoch.Seconds(), burstOf(e.amount, r.epoch)
	if e.throttled == 0 {
		e.peak, e.pressure, e.pass = 0, 0, 0
	}
	if r.Partial {
		share := r.shareOf(e, refill)
		refill, burst = refill*share, max(burst*share, 1)
	}
	if isNew {
		e.balance = burst
	}
	// Workers that sleep can use their rate only if it is saved up meanwhile. A key that goes on with no denial has only calmed down.
	floodFrom, isCalm := surge*max(refill, burst), c.denied+before.denied == 0 && c.admitted > 0 && before.admitted > 0
	sleeps := e.pressure > 0 && e.pressure < fewDenials && !isCalm
	if sleeps {
		burst += refill * min(2/e.pressure, longestSleep)
	}
	if e.demand >= near*refill || r.Partial && e.unseen >= refill*trickle {
		e.listed = listedEpochs
	}
	if e.demand > refill+e.balance && e.demand > 0 {
		e.throttled = throttledEpochs
	}
	wasFull := e.balance >= burst
	e.balance = min(max(e.balance+refill*r.elapsed-c.admitted-c.carried, -maxDebt*refill), burst)
	if e.throttled == 0 {
		return
	}
	admitted, denied := c.admitted/r.heard, c.denied/r.heard
	e.peak = max(e.peak, e.pressure, admitted+denied)
	// The nodes that were not heard are taken to have admitted their share.
	unheard, isInDebt := refill*(1-r.heard), e.balance < -refill
	switch {
	case e.pressure > 0 && r.heard < nearlyAll && admitted+denied < before.admitted+before.denied: // They may have had all that is missing.
		unheard = max(unheard, min(before.admitted, refill)-c.admitted)
	case e.pressure == 0 && denied > 0 && admitted <= refill+burst/2: // The nodes' own buckets have held the key, with so many denials.
		e.pressure = denied
	case e.pressure == 0 || admitted > floodFrom && (!sleeps || isInDebt) || sleeps && isInDebt && denied >= fewDenials: // A new flood is taken to ignore denials.
		e.pressure = max(e.pressure, admitted+denied)
	case denied > 0: // An epoch with no denial may be the gap between two pulses.
		// Near the peak few denials say little, so the pressure rises no faster than the admissions call for.
		seen := min(denied*e.peak/max(e.peak-admitted, denied), steepest*max(e.pressure*admitted/refill, e.pressure, denied))
		easing := slowEasing
		if wasFull && e.balance == burst {
			easing = fastEasing
		} else if (admitted > refill) != (before.admitted > refill) && seen < min(e.peak/2, 2*e.pressure) { // Clients that back off overshoot, both ways.
			seen = (seen + e.pressure) / 2
		}
		eased := e.pressure * (1 - r.heard*easing)
		// Demand that has stood being mostly denied does not fall because of denials. So if it falls, its peak has too.
		if seen < eased && e.pressure > 0.6*e.peak && before.denied > before.admitted && !r.Partial {
			e.peak = max(e.peak*eased/e.pressure, admitted+denied)
		}
		e.pressure = max(seen, eased)
	case admitted == 0 && !r.Partial && (before.admitted > 0 && before.denied > 0 && before.denied < fewDenials || before.admitted == 0 && sleeps):
		e.pressure = e.pressureOfSleepers(before)
	case r.Partial && admitted == 0 && e.pass > 0: // The key is on another side, which gets this list at the heal.
		return
	}
	payback := paybackEpochs + lagPayback*min(c.lag/max(c.admitted, 1), mostLag)
	if e.pass = e.passFor(max(refill+(e.balance-unheard)/payback, trickle*refill)); e.pressure < fewDenials && isInDebt {
		e.pass = trickle * refill / max(e.peak, refill) // Silence would otherwise let the next flood pass.
	}
}

// pressureOfSleepers returns the pressure after an epoch of silence, which the last few denials are taken to have caused.
func (e *entry) pressureOfSleepers(before count) float64 {
	if before.denied == 0 {
		return 1 / (1/e.pressure + 1)
	}
	return min(e.pressure, before.denied/(2-min(before.admitted/e.peak, 1)))
}

// passFor returns the share of a key's requests to admit, so that it gets an allowance in the next epoch.
//
// Its clients are taken to spend 1/peak of an epoch on each admission and 1/pressure on each denial, and to fill the epoch.
// If they ignore denials the two are the same, and the share is allowance/peak. If they wait after one, few denials hold them.
func (e *entry) passFor(allowance float64) float64 {
	if allowance >= e.peak {
		return 1
	}
	return allowance / (allowance + e.pressure*(1-allowance/e.peak))
}

// shareOf returns how much of a key's refill a partial side may use. That is what the other sides leave, if all go on as before.
// A key whose traffic has moved here may use this side's share by nodes.
func (r round) shareOf(e *entry, refill float64) float64 {
	if e.unseen == 0 {
		return 1
	}
	usual := max(e.usual, e.unseen)
	wanted := max(e.peak, usual)
	others := e.unseen / usual * min(wanted/refill, 1)
	byNodes := float64(max(r.Counted, 1)) / float64(max(r.Expected, r.Counted, 1))
	if (1-e.unseen/usual)*wanted < negligibleShare*refill { // Only traffic that has moved can want more than that here.
		return max(1-others, byNodes)
	}
	return max(1-others, min(e.demand/wanted, byNodes))
}

func (r round) stepQuota(e *entry, c count) {
	used := r.used(e.Subject)
	switch {
	case used >= e.amount || time.Duration(r.Epoch+1)*r.epoch >= time.Duration(e.Ends)*time.Second:
		e.listed, e.throttled = 0, 0 // The ledger says all that is left to say.
		return
	case r.Partial && (e.unseen > 0 || e.estimate > 0):
		e.estimate = min(max(e.estimate+c.admitted+c.carried, used)+e.unseen*r.elapsed, e.amount)
		e.throttled = healEpochs + 1
	case e.throttled == 0:
		e.estimate = 0
	}
	if c.admitted >= paceOf(e.amount-used, r.epoch) {
		e.listed = 2 * listedEpochs
	}
}
