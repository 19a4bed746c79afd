package judge

import (
	"fmt"
	"math"
	"slices"

	"peerstat/lab/audit/record"
)

// checkEpoch tests that those who were owed an answer ended on one, that it is the same, and
// that it counts whom it must.
func (j *judge) checkEpoch(epoch int64) {
	groups := map[standing][]*process{}
	for _, p := range j.processes {
		if s := j.standingsIn(epoch)[p]; s != excused {
			groups[s] = append(groups[s], p)
		}
	}
	row := epochRow{number: epoch - j.origin, plain: j.plain(epoch), connected: len(groups[connected])}
	promise := Converges
	if row.connected*100 < j.running(epoch)*95 {
		promise = ConvergesBeyond
	}
	if slices.ContainsFunc(groups[connected], func(p *process) bool { return j.struck(p, j.Opens(epoch-2), j.Opens(epoch), record.Busy) }) {
		promise = Recovers
	}
	broken := j.Broken[promise]
	agreed := j.checkSide(promise, epoch, groups[connected], &row)
	j.split[epoch] = j.Broken[promise] > broken
	j.agreed[epoch] = agreed
	if agreed != nil {
		row.counted = agreed.body.Counted
		row.known = agreed.cover != nil
		j.checkOthers(agreed, groups)
		j.checkSolved(agreed)
	}
	j.measureWaits(epoch, groups, &row)
	for _, p := range groups[lossy] {
		j.test(HeavyLoss, finalOf(p, epoch) != nil, row.number, func() string { return j.name(p) + " has no final figures" })
	}
	for s, side := range groups {
		if s >= cutOff {
			apart := epochRow{number: row.number}
			j.checkSide(Sides, epoch, side, &apart)
			j.checkReads(epoch, side, side, &apart)
			for _, p := range side {
				row.sides = append(row.sides, j.firstToCount(p, record.Watched, epoch, side, &apart))
			}
		}
	}
	j.checkHandedSeries(epoch, groups[connected], groups[handedOver])
	if !j.restartedWhole(epoch) {
		j.checkNewcomers(epoch)
	}
	j.measureUsage(epoch, &row)
	j.rows = append(j.rows, row)
}

// running is the number of nodes that had not been stopped cleanly for good when the epoch opened.
func (j *judge) running(epoch int64) (n int) {
	for _, lives := range j.byNode {
		if last := lives[len(lives)-1]; !last.termed || last.signalled > j.Opens(epoch) {
			n++
		}
	}
	return n
}

// checkOthers tests whom else the connected nodes' final answer must count, or must not.
func (j *judge) checkOthers(agreed *sighting, groups map[standing][]*process) {
	c, epoch := agreed.cover, agreed.body.Epoch
	owed := len(groups[connected])
	for s, promise := range map[standing]Promise{late: Latecomers, mended: MendedClocks, handedOver: Stops, tooLate: LastCall} {
		if s != tooLate {
			owed += len(groups[s])
		}
		for _, p := range groups[s] {
			if c != nil {
				j.test(promise, (c.members[p] != nil) == (s != tooLate) || !p.wrote(epoch), epoch-j.origin, func() string {
					return fmt.Sprintf("the final %s, with %d counted, has %d writes of %s (SIGTERM, if any, at %.3f)",
						agreed.Hash, agreed.body.Counted, len(c.members[p]), j.name(p), j.elapsed(min(p.signalled, p.lastSeen)))
				})
			}
		}
	}
	if owed > len(groups[connected]) {
		promise := map[bool]Promise{true: Stops, false: Latecomers}[len(groups[handedOver]) > 0]
		j.test(promise, agreed.body.Counted >= owed, epoch-j.origin, func() string {
			return fmt.Sprintf("the final %s counts %d, but %d were connected, back in time or stopped cleanly", agreed.Hash, agreed.body.Counted, owed)
		})
	}
	for _, p := range groups[handedOver] { // the epoch of the stop is the last to say
		held := c == nil && agreed.body.Counted >= owed || c != nil && (c.members[p] != nil || !p.wrote(epoch))
		j.carried[p] = held && agreed.body.Counted*2 > agreed.body.Expected
	}
}

// checkNewcomers tests that a process which sat the epoch out, whatever disk it came back with,
// gives as final only what a process that took part gave too.
func (j *judge) checkNewcomers(epoch int64) {
	given := map[string]bool{}
	for _, p := range j.processes {
		for _, s := range p.answers[epoch] {
			given[s.Hash] = given[s.Hash] || p.started < j.Opens(epoch)
		}
	}
	for _, p := range j.processes {
		for _, s := range p.answers[epoch] {
			if p.started >= j.Opens(epoch) && s.Final && s.body.hasFigures() && s.ofHeadline() {
				j.testAnswer(CatchesUp, given[s.Hash], p, s, "counts %d of %d, which no older process gave", s.body.Counted, s.body.Expected)
			}
		}
	}
}

// finalOf is the first final answer with figures that the process gave.
func finalOf(p *process, epoch int64) *sighting {
	for _, s := range p.answers[epoch] {
		if s.Kind == record.Numbered && s.Final && s.body.hasFigures() {
			return s
		}
	}
	return nil
}

// checkSide tests nodes that could reach each other, notes their waits, and returns the answer
// on which most of them ended.
func (j *judge) checkSide(promise Promise, epoch int64, side []*process, row *epochRow) (agreed *sighting) {
	votes, omissions := map[string]int{}, map[string]string{}
	for _, p := range side {
		if final := finalOf(p, epoch); final != nil {
			votes[final.Hash]++
			if votes[final.Hash] == 1 {
				omissions[final.Hash] = j.omitted(final.cover, final.body.Counted, side)
			}
			if agreed == nil || votes[final.Hash] > votes[agreed.Hash] {
				agreed = final
			}
		}
	}
	for _, p := range side {
		final := finalOf(p, epoch)
		held := j.heldSince(p, epoch)
		seconds := math.Inf(1)
		switch {
		case final == nil && min(p.signalled, p.lastSeen) < j.Deadline(epoch)+j.Span(0.35):
			continue // stopped before it could be asked
		case final == nil && agreed != nil && j.pausedBeforeAsked(p, epoch):
			j.test(promise, held != nil && held.Hash == agreed.Hash && held.At <= j.Deadline(epoch)+slack, row.number, func() string {
				return j.name(p) + " did not stream the final answer by the deadline"
			})
			continue
		case final == nil:
			j.test(promise, false, row.number, func() string { return j.name(p) + " has no final figures" + lastReason(p, record.Numbered, epoch) })
		case omissions[final.Hash] != "":
			j.testAnswer(promise, false, p, final, "counts %d and omits %s", final.body.Counted, omissions[final.Hash])
		default:
			j.testAnswer(promise, final.Hash == agreed.Hash, p, final, "counts %d of %d, but %d nodes ended on %s, with %d of %d",
				final.body.Counted, final.body.Expected, votes[agreed.Hash], agreed.Hash, agreed.body.Counted, agreed.body.Expected)
			streamed := held != nil && held.Hash == final.Hash && held.At <= j.Deadline(epoch)+slack
			j.testAnswer(Watch, streamed, p, final, "is not what the stream last sent by the deadline")
			if streamed {
				seconds = (held.At - j.Opens(epoch+1)).Seconds()
			}
		}
		if !j.struck(p, j.Opens(epoch+1), j.Deadline(epoch), record.Slow) {
			row.waits = append(row.waits, seconds)
		}
	}
	return agreed
}

// pausedBeforeAsked reports whether a pause that began just after the deadline lasted until the epoch could no longer be asked for.
func (j *judge) pausedBeforeAsked(p *process, epoch int64) bool {
	return slices.ContainsFunc(j.faultsOf[p.node], func(i int) bool {
		f := &j.faults[i]
		return f.Do == record.Pause && f.from < j.Deadline(epoch)+j.Span(0.35) && f.to > j.Opens(epoch+4)-slack
	})
}

// heldSince is the event that brought the answer on which the process's stream ended.
func (j *judge) heldSince(p *process, epoch int64) (held *sighting) {
	for _, s := range p.answers[epoch] {
		if s.Kind == record.Watched && (held == nil || s.Hash != held.Hash) {
			held = s
		}
	}
	return held
}

func lastReason(p *process, kind record.Kind, epoch int64) string {
	for _, s := range slices.Backward(p.answers[epoch]) {
		if s.Kind == kind && s.body.Reason != "" {
			return ": " + s.body.Reason
		}
	}
	return ""
}

// omitted says which of the processes an answer lacks, or "" if none.
func (j *judge) omitted(c *cover, counted int, owed []*process) string {
	if c == nil {
		if counted < len(owed) {
			return fmt.Sprintf("some of %d", len(owed))
		}
		return ""
	}
	var named, unnamed []*process
	for _, p := range owed {
		if c.members[p] != nil {
			continue
		}
		if p.wrote(c.epoch) {
			named = append(named, p)
		} else {
			unnamed = append(unnamed, p)
		}
	}
	if len(unnamed) > c.unnamed {
		named = append(named, unnamed...)
	}
	if len(named) == 0 {
		return ""
	}
	return fmt.Sprintf("%d, first %s", len(named), j.name(named[0]))
}
