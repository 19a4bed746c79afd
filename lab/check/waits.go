package check

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/scenario"
)

// Name is that of a node, or with no Node that of a whole region.
type Name struct{ Region, Node string }

func (c *checker) nameOf(p *Process) Name {
	return Name{c.s.RegionName(p.Node), c.s.Nodes[p.Node].Name}
}

// hasLeftFleet reports whether a process was told to leave, and a majority must have learnt of that.
func (s settledCheck) hasLeftFleet(p *Process) bool {
	return !p.Killed && p.Quitting > 0 && stopIsKnown(s.rec, p) && slices.ContainsFunc(s.s.Events, func(e scenario.Event) bool {
		return e.Action == scenario.Leave && e.Node == p.Node && e.At == p.Quitting
	})
}

// isGone reports whether no process of p's name runs at the end.
func (s settledCheck) isGone(p *Process) bool {
	return !slices.ContainsFunc(s.rec.Processes, func(o *Process) bool { return o.Ended == clock.Never && s.nameOf(o) == s.nameOf(p) })
}

// isDeserted reports whether no process of p's region runs at the end.
func (s settledCheck) isDeserted(p *Process) bool {
	return !slices.ContainsFunc(s.rec.Processes, func(o *Process) bool { return o.Ended == clock.Never && s.nameOf(o).Region == s.nameOf(p).Region })
}

// rejoinsWithin is how many epochs after a fault the fleet may still take a node for absent.
const rejoinsWithin = 3

// wasOutOfReach reports whether a process was starved, paused or parted from half of the fleet near a window.
func (s settledCheck) wasOutOfReach(p *Process, w Window) bool {
	calendar := s.s.Calendar()
	near := scenario.Span{From: calendar.Open(w.First - rejoinsWithin), To: calendar.Deadline(w.Last) + leavesWithin}
	if s.s.CPU != nil && scenario.SpikeSpan.From < near.To || slices.ContainsFunc(p.Pauses, near.Overlaps) {
		return true
	}
	machines, reached, isHit := map[int]bool{}, map[int]bool{}, false
	for _, other := range s.rec.Processes {
		if other.Started > near.To {
			continue
		}
		isParted := slices.ContainsFunc(s.s.Links, func(f scenario.LinkFault) bool {
			return f.During.Overlaps(near) && (s.s.Hits(&f, p.Node, other.Node) || s.s.Hits(&f, other.Node, p.Node))
		})
		machines[other.Node], isHit = true, isHit || isParted
		if !isParted && other.Started <= max(near.From, s.s.Launch.To) && other.Ended > near.To && !slices.ContainsFunc(other.Pauses, near.Overlaps) {
			reached[other.Node] = true
		}
	}
	return isHit && 2*len(reached) <= len(machines)
}

// faultsOutlastAgeing reports whether the faults near a window last long enough to age out a process that runs.
func (s settledCheck) faultsOutlastAgeing(p *Process, w Window) bool {
	after, calendar := s.s.Settlement.ForgetAfter, s.s.Calendar()
	near := scenario.Span{From: calendar.Open(w.First) - after - time.Minute, To: calendar.Close(w.Last) + after + time.Minute}
	faults := slices.Clone(p.Pauses)
	for _, f := range s.s.Links {
		faults = append(faults, f.During)
	}
	if s.s.CPU != nil {
		faults = append(faults, scenario.SpikeSpan)
	}
	var lasts time.Duration
	for _, f := range faults {
		if f.Overlaps(near) {
			lasts += min(f.To, near.To) - max(f.From, near.From) + 2*s.s.Epoch
		}
	}
	return lasts >= after
}

// hasAgedOut reports whether the live answers had lacked a process's node for long enough by the time of the read, and not only before a window.
func (s settledCheck) hasAgedOut(p *Process, w Window) bool {
	return slices.ContainsFunc(s.silences[s.nameOf(p)], func(in silence) bool {
		return s.s.Calendar().Close(in.aged) <= s.readAt && in.last >= w.First-1
	})
}

// wasReplaced reports whether an ephemeral process's name had passed to another disk by the time of the read. Live answers then count the name.
// A successor on its machine knows that it has ended. For any other it ages by the clock, from its last row.
func (s settledCheck) wasReplaced(p *Process) bool {
	plan, lastRow := s.s.Settlement, p.Started
	if isQuiet(s.rec, p, scenario.Span{From: p.Ended - scenario.HealFor, To: p.Ended}) {
		lastRow = p.Ended - s.s.Epoch - leavesWithin
	}
	return plan.Ephemeral && slices.ContainsFunc(s.rec.Processes, func(next *Process) bool {
		isSuccessor := s.nameOf(next) == s.nameOf(p) && p.Started < next.Started && next.Started <= s.readAt && !hasOwnDisk(s.s, next)
		return isSuccessor && (next.Node == p.Node || lastRow <= s.readAt-plan.ForgetAfter)
	})
}

// returnsAfter reports whether any process of p's name starts after a time.
func (s settledCheck) returnsAfter(p *Process, at time.Duration) bool {
	return slices.ContainsFunc(s.rec.Processes, func(next *Process) bool { return s.nameOf(next) == s.nameOf(p) && next.Started > at })
}

// hasDelivered reports whether a process outlived a window, and its rows of that must have left it while the fleet was sound.
func (s settledCheck) hasDelivered(p *Process, w Window) bool {
	calendar := s.s.Calendar()
	delivery := scenario.Span{From: calendar.Close(w.First), To: calendar.Close(w.Last) + leavesWithin}
	return delivery.To < cmp.Or(p.Quitting, p.Ended) && isQuiet(s.rec, p, delivery)
}

// mayBeWrittenOff reports whether a process may have been given up for some of a window. Once all has healed, it must never have delivered.
func (s settledCheck) mayBeWrittenOff(p *Process, w Window, healed bool) bool {
	plan, calendar := s.s.Settlement, s.s.Calendar()
	if plan.ForgetAfter == 0 || p.Started > calendar.Close(w.Last) || !s.hasAgedOut(p, w) && !s.wasReplaced(p) || s.hasDelivered(p, w) || healed && s.isKept(p, w) {
		return false
	}
	if !healed && (plan.Ephemeral || p.Ended != clock.Never) && s.wasOutOfReach(p, w) && s.faultsOutlastAgeing(p, w) {
		return true
	}
	_, isFull := plan.FullDisks[p.Node]
	isKnown := !p.Killed && p.Quitting > 0 && stopIsKnown(s.rec, p)
	if p.Ended == clock.Never || s.hasLeftFleet(p) || plan.Ephemeral && isKnown || !plan.Ephemeral && p.Killed || healed && diskSurvives(s.rec, p) && !isFull && !hasMoved(s.s, p) {
		return false
	}
	undelivered := scenario.Span{From: p.Started, To: max(p.Ended, plan.Calm) + plan.ForgetAfter + scenario.HealFor}
	if isQuiet(s.rec, p, scenario.Span{From: p.Ended - scenario.HealFor, To: p.Ended}) {
		undelivered.From = cmp.Or(p.Quitting, p.Ended) - s.s.Epoch - leavesWithin
	}
	// On a sound fleet an ephemeral node ages out on time, and is owed nothing after that.
	ages := scenario.Span{From: p.Ended, To: p.Ended + plan.ForgetAfter + (rejoinsWithin+leastSilence)*s.s.Epoch}
	if plan.Ephemeral && !s.isDeserted(p) && !s.returnsAfter(p, ages.To) && isQuiet(s.rec, p, ages) {
		undelivered.To = ages.To
	}
	return undelivered.Overlaps(scenario.Span{From: calendar.Open(w.First), To: calendar.Close(w.Last)})
}

// writeOffs returns the names that may have been written off for a window.
func (s settledCheck) writeOffs(w Window, healed bool) map[Name]bool {
	names := map[Name]bool{}
	for _, p := range s.rec.Processes {
		if s.mayBeWrittenOff(p, w, healed) {
			names[s.nameOf(p)] = true
		}
	}
	return names
}

// checkWriteOffs tests the counts of a window of whole minutes.
func (s settledCheck) checkWriteOffs(who string, w Window, healed bool) {
	may, must, calendar := s.writeOffs(w, healed), map[Name]bool{}, s.s.Calendar()
	var amendments, sure int64
	for i, p := range s.rec.Processes {
		// A node that had been counted, and has vanished with its disk, cannot have delivered the epoch in which it did.
		wasCounted := slices.ContainsFunc(p.Tallies, func(t Tally) bool { return !t.IsUnawaited && t.At > p.Ended-s.s.Epoch })
		at, awaited := calendar.At(p.Ended), calendar.At(p.Ended)
		if all := s.silences[s.nameOf(p)]; len(all) > 0 && s.namesakes[s.ids[i]] == nil {
			awaited = max(at, all[len(all)-1].aged-1) // Nor can it have delivered those until it aged out.
		}
		if p.Killed && wasCounted && w.First <= awaited && at <= w.Last && s.isGone(p) || s.tookWritesAway(p, w) {
			must[s.nameOf(p)] = true
		}
		for j, t := range p.Tallies {
			if (t.IsDated || t.IsUnawaited) && w.First <= t.Epoch && t.Epoch <= w.Last {
				if amendments++; !s.losses.mayBeLost[i][j] && !s.losses.erased[i][j] {
					sure++
				}
			}
		}
	}
	if w.WrittenOff > len(may) || w.Final && w.WrittenOff < len(must) {
		s.fail(WriteOffs, "%s has %d written off in epochs %d to %d, where %v must be and %v may be", who, w.WrittenOff, w.First, w.Last, must, may)
	}
	if w.Amended > amendments || healed && w.Final && w.Amended < sure {
		s.fail(WriteOffs, "%s has %d amendments in epochs %d to %d, of from %d to %d", who, w.Amended, w.First, w.Last, sure, amendments)
	}
}

// checkWaits tests what holds of any window's wait.
func (s settledCheck) checkWaits(who string, w Window) {
	if w.Waits && (w.Final || w.Owed == 0) {
		s.fail(Waits, "%s waits for %v from epoch %d on, but is owed %d and final (%v)", who, w.WaitingFor, w.First, w.Owed, w.Final)
	}
}

// regainsWithin is how many calm epochs a quorum needs to admit the nodes that are back, and to end the votes of those that are not.
const regainsWithin = 7

// hasLostHalf reports whether half of the fleet's first nodes have lost their votes, with no time in between for a quorum to make up for any.
// A vote goes with a clean stop, or with a disk that does not come back. If a node is gone too, that may take an operator.
func (s settledCheck) hasLostHalf() bool {
	founders := map[int]bool{}
	var losses []*Process
	for _, p := range s.rec.Processes {
		if p.Started <= s.s.Launch.To {
			founders[p.Node] = true
		}
	}
	for _, p := range s.rec.Processes {
		if founders[p.Node] && (p.Quitting > 0 || !diskSurvives(s.rec, p) || hasMoved(s.s, p)) {
			losses = append(losses, p)
		}
	}
	slices.SortFunc(losses, func(a, b *Process) int { return cmp.Compare(a.leftAt(), b.leftAt()) })
	lost := map[int]bool{}
	for i, p := range losses {
		before := scenario.Span{From: p.leftAt() - regainsWithin*s.s.Epoch, To: p.leftAt()}
		if i > 0 && losses[i-1].leftAt() < before.From && s.wasSteady(before, len(founders), lost) {
			clear(lost)
		}
		if lost[p.Node] = true; 2*len(lost) >= len(founders) {
			return true
		}
	}
	return false
}

func (p *Process) leftAt() time.Duration { return cmp.Or(p.Quitting, p.Ended) }

// wasSteady reports whether nothing failed, started or ended in some time, and over half of a fleet ran throughout, apart from the nodes that have lost their votes.
func (s settledCheck) wasSteady(in scenario.Span, fleet int, lost map[int]bool) bool {
	if s.s.CPU != nil && scenario.SpikeSpan.Overlaps(in) || slices.ContainsFunc(s.s.Links, func(f scenario.LinkFault) bool { return f.During.Overlaps(in) }) {
		return false
	}
	voters := 0
	for _, p := range s.rec.Processes {
		switch {
		case p.Ended < in.From || p.Started >= in.To:
		case p.Started > in.From || p.leftAt() < in.To || slices.ContainsFunc(p.Pauses, in.Overlaps):
			return false
		case !lost[p.Node]:
			voters++
		}
	}
	return 2*voters > fleet
}

// checkWaitsEnd tests that a window which was read after the time for healing waits for none but the nodes that are awaited.
func (s settledCheck) checkWaitsEnd(who string, w Window, a *Audit) {
	plan := s.s.Settlement
	hasAged := plan.ForgetAfter > 0 && a.At >= plan.AgedOut()
	// A lasting node that has aged out holds windows open for a minute longer than they take to heal.
	isHeld := plan.ForgetAfter > 0 && !plan.Ephemeral && a.At < plan.Calm+scenario.HealFor+time.Minute
	if isHeld {
		return
	}
	var awaited []Name
	for _, p := range s.losses.vanished {
		if !hasAged || !plan.Ephemeral {
			awaited = append(awaited, s.nameOf(p), Name{Region: s.nameOf(p).Region}) // It may have been the only node to cover that.
		}
	}
	for _, p := range s.rec.Processes {
		switch name := s.nameOf(p); {
		case !s.isGone(p) || s.hasLeftFleet(p) || cmp.Or(p.Quitting, p.Ended) > s.s.Calendar().Close(w.Last) && s.losses.vanished == nil:
		case s.isDeserted(p):
			awaited = append(awaited, name, Name{Region: name.Region})
		case !hasAged && !plan.Ephemeral, a.LacksQuorum && s.hasLostHalf():
			awaited = append(awaited, name)
		}
	}
	switch isAwaited := func(n Name) bool { return slices.Contains(awaited, n) }; {
	case w.Owed > 0 && (len(w.WaitingFor) == 0 || slices.ContainsFunc(w.WaitingFor, func(n Name) bool { return !isAwaited(n) })):
		s.fail(NothingOwed, "%s is owed %d node-epochs from epoch %d on by %v, where only %v are awaited", who, w.Owed, w.First, w.WaitingFor, awaited)
	case hasAged && awaited == nil && !w.Final && s.s.Calendar().Close(w.Last) <= a.At-2*time.Minute && w.Missing == 0:
		s.fail(Waits, "%s has no final window from epoch %d on, though nobody is awaited", who, w.First)
	}
}
