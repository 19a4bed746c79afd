package judge

import (
	"maps"
	"slices"

	"peerstat/lab/audit/record"
)

func (s *sighting) same(other *sighting) bool {
	return s.Hash == other.Hash || !s.body.hasFigures() && !other.body.hasFigures()
}

// ofHeadline reports whether the answer is to the query that every node puts.
func (s *sighting) ofHeadline() bool {
	return s.Kind != record.Breakdown && s.Kind != record.Followed && s.Kind != record.Queried && s.Kind != record.Itemized
}

// stream is what the process's stream said of an epoch, in order.
func (p *process) stream(epoch int64) []*sighting {
	return slices.DeleteFunc(slices.Clone(p.answers[epoch]), func(s *sighting) bool { return s.Kind != record.Watched })
}

// checkSequence tests that one process's answer for one epoch did not change once it was final.
func (j *judge) checkSequence(p *process, epoch int64) {
	var final *sighting
	for _, s := range p.answers[epoch] {
		forgotten := !s.body.hasFigures() && s.At > min(j.Opens(epoch+4)-slack, p.signalled) // it is kept for three epochs, or until a stop
		if !s.ofHeadline() || forgotten {
			continue
		}
		if final != nil && j.follows(p, s, final) {
			j.testAnswer(Finality, s.same(final), p, s, "%q with %d counted, after the final %s answer %s, %q with %d (%s%s)",
				s.body.Status, s.body.Counted, final.Kind, final.Hash, final.body.Status, final.body.Counted, s.body.Reason, final.body.Reason)
		}
		if final == nil && s.Final {
			final = s
		}
	}
}

// follows reports whether an answer that arrived after the final one was also given after it.
func (j *judge) follows(p *process, s, final *sighting) bool {
	switch {
	case s.Sent > final.At || s.Final || s.Age > j.Span(1.5).Seconds():
		return true
	case s.Kind != record.Watched:
		return false
	case final.Kind == record.Watched:
		return true
	case s.At <= final.At+slack:
		return false
	}
	// The stream's reader may have lagged. The event's age says so, but that is the agent's word: it
	// stands only if the clock was right, and the stream goes on to the final or was read no further.
	stream := p.stream(s.body.Epoch)
	last := stream[len(stream)-1]
	lagged := !j.struck(p, j.Opens(s.body.Epoch), s.At, record.Clock) && (last.same(final) || last.Event == p.lastStreamed)
	return !lagged
}

// checkStream tests the replacements on a stream. It also tests its end on the nodes that
// checkSide passes over: any that took part and kept running, however bad its network was.
func (j *judge) checkStream(p *process, epoch int64) {
	stream, standing := p.stream(epoch), j.standingsIn(epoch)[p]
	steady := !j.struck(p, j.Opens(epoch)-j.Span(2), j.Deadline(epoch)+j.Span(0.35), record.Clock, record.Pause, record.Busy)
	for i := 1; i < len(stream); i++ {
		before, s := stream[i-1], stream[i]
		if steady {
			j.testAnswer(Watch, s.Hash != before.Hash, p, s, "was sent twice in a row")
		}
		if before.body.hasFigures() && standing.intact() {
			j.testAnswer(Replacements, s.body.Counted >= before.body.Counted || j.lostTroubled(before.answer, s.answer), p, s,
				"counts %d after %d, though the nodes dropped were connected", s.body.Counted, before.body.Counted)
		}
	}
	judged := epoch >= j.origin+int64(j.Warmup) && epoch < j.origin+int64(j.Epochs)
	if !judged || !steady || standing == connected || standing >= cutOff || p.up >= j.Opens(epoch) {
		return
	}
	if i := slices.IndexFunc(p.answers[epoch], func(s *sighting) bool { return s.Kind == record.Numbered && s.Final }); i >= 0 {
		final := p.answers[epoch][i]
		j.testAnswer(Watch, len(stream) > 0 && stream[len(stream)-1].same(final), p, final, "is not what the stream last sent")
	}
}

// intact reports whether the process neither went down nor was cut off.
func (s standing) intact() bool { return s == connected || s == lossy }

// lostTroubled reports whether a node that was not intact can be among those that next dropped.
func (j *judge) lostTroubled(before, next *answer) bool {
	standings := j.standingsIn(before.body.Epoch)
	if before.cover == nil {
		return len(standings) < j.size || slices.ContainsFunc(slices.Collect(maps.Values(standings)), func(s standing) bool { return !s.intact() })
	}
	for p := range before.cover.members {
		if !standings[p].intact() && (next.cover == nil || next.cover.members[p] == nil) {
			return true
		}
	}
	return before.cover.unnamed > 0 && (next.cover == nil || before.cover.unnamed > next.cover.unnamed)
}
