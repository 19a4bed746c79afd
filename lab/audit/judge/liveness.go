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
	if row.connected*100 < j.size*95 {
		promise = ConvergesBeyond
	}
	agreed := j.checkSide(promise, epoch, groups[connected], &row)
	if agreed != nil {
		row.counted = agreed.body.Counted
		for promise, owed := range map[Promise][]*process{Latecomers: groups[late], MendedClocks: groups[mended], Stops: groups[handedOver]} {
			for _, p := range owed {
				j.test(promise, j.omitted(agreed.answer, []*process{p}) == "", row.number, func() string {
					return fmt.Sprintf("the final %s, with %d counted, omits %s (SIGTERM, if any, at %.3f)",
						agreed.Hash, row.counted, j.name(p), j.elapsed(min(p.signalled, p.lastSeen)))
				})
			}
		}
	}
	for _, p := range groups[lossy] {
		j.test(HeavyLoss, finalOf(p, epoch) != nil, row.number, func() string { return j.name(p) + " has no final figures" })
	}
	for s, side := range groups {
		if s >= cutOff {
			j.checkSide(Sides, epoch, side, &epochRow{number: row.number})
		}
	}
	j.checkNewcomers(epoch)
	j.measureUsage(epoch, &row)
	j.rows = append(j.rows, row)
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
			if p.started >= j.Opens(epoch) && s.Final && s.body.hasFigures() && s.Kind != record.Breakdown {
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
			if votes[final.Hash]++; votes[final.Hash] == 1 {
				omissions[final.Hash] = j.omitted(final.answer, side)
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
		case final == nil:
			j.test(promise, false, row.number, func() string { return j.name(p) + " has no final figures" + lastReason(p, epoch) })
		case omissions[final.Hash] != "":
			j.testAnswer(promise, false, p, final, "counts %d and omits %s", final.body.Counted, omissions[final.Hash])
		default:
			j.testAnswer(promise, final.Hash == agreed.Hash, p, final, "counts %d of %d, but %d nodes ended on %s, with %d of %d",
				final.body.Counted, final.body.Expected, votes[agreed.Hash], agreed.Hash, agreed.body.Counted, agreed.body.Expected)
			streamed := held != nil && held.Hash == final.Hash && held.At <= j.Deadline(epoch)+slack
			if j.testAnswer(Watch, streamed, p, final, "is not what the stream last sent by the deadline"); streamed {
				seconds = (held.At - j.Opens(epoch+1)).Seconds()
			}
		}
		row.waits = append(row.waits, wait{j.RegionName(p.node), seconds})
	}
	return agreed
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

func lastReason(p *process, epoch int64) string {
	for _, s := range slices.Backward(p.answers[epoch]) {
		if s.body.Reason != "" {
			return ": " + s.body.Reason
		}
	}
	return ""
}

// omitted says which of the processes an answer lacks, or "" if none.
func (j *judge) omitted(a *answer, owed []*process) string {
	if !a.attributed {
		if a.body.Counted < len(owed) {
			return fmt.Sprintf("some of %d", len(owed))
		}
		return ""
	}
	var named, unnamed []*process
	for _, p := range owed {
		if a.members[p] != nil {
			continue
		}
		if sure, _ := j.writesIn(p, a.body.Epoch); len(sure) > 0 {
			named = append(named, p)
		} else {
			unnamed = append(unnamed, p)
		}
	}
	if len(unnamed) > a.unnamed {
		named = append(named, unnamed...)
	}
	if len(named) == 0 {
		return ""
	}
	return fmt.Sprintf("%d, first %s", len(named), j.name(named[0]))
}

// measureUsage takes what each process used between its samples before and after the close.
func (j *judge) measureUsage(epoch int64, row *epochRow) {
	for _, p := range j.processes {
		i := slices.IndexFunc(p.samples, func(s *record.Event) bool { return s.Epoch == epoch+1 })
		if i < 1 || p.samples[i-1].Epoch != epoch {
			continue
		}
		before, after := p.samples[i-1].Usage, p.samples[i].Usage
		headers := record.HeaderBytes * (after.Traffic.Datagrams - before.Traffic.Datagrams)
		row.bytes = append(row.bytes, float64(after.Traffic.Bytes-before.Traffic.Bytes+headers)/1e3)
		row.proxied = append(row.proxied, float64(after.ProxyBytes-before.ProxyBytes)/1e3)
		row.late = max(row.late, after.ProxyLate.Seconds())
		row.cpu = append(row.cpu, float64(after.CPUTicks-before.CPUTicks)/float64(j.EpochSeconds))
		row.resident = append(row.resident, float64(after.ResidentKiB)*1024/1e6)
	}
}
