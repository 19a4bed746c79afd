package judge

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"

	"peerstat/lab/audit/record"
)

// owedFigures reports whether the process was connected in an epoch, and for as long as it was asked about it.
func (j *judge) owedFigures(p *process, epoch int64) bool {
	return j.standingsIn(epoch)[p] == connected && j.standingsIn(epoch + 1)[p] == connected
}

func lastFollowed(p *process, epoch int64) *sighting {
	for _, s := range slices.Backward(p.answers[epoch]) {
		if s.Kind == record.Followed {
			return s
		}
	}
	return nil
}

// omittedByAny says which of the processes the answer, or any of its metrics, lacks, or "" if none.
func (j *judge) omittedByAny(a *answer, owed []*process) string {
	for name, m := range a.body.metrics() {
		if m.Fingerprint == "" {
			continue
		}
		if why := j.omitted(j.coverOf(a, name), m.Counted, owed); why != "" {
			return why + " from " + name
		}
	}
	if fewest := a.body.LabelledCounted; fewest != nil && *fewest < len(owed) {
		return j.omitted(nil, *fewest, owed) + " from a series shard"
	}
	return j.omitted(a.cover, a.body.Counted, owed)
}

// checkReads tests that the nodes of one side can read every series, and that each counts them all.
func (j *judge) checkReads(epoch int64, side, prompt []*process, row *epochRow) {
	var first *sighting
	for _, p := range side {
		for _, s := range p.answers[epoch] {
			isItemized := s.Kind == record.Itemized && s.body.hasFigures()                               // A window is judged by these, so they may omit nobody either.
			if s.Kind != record.Queried && !isItemized || !j.owedFigures(p, epoch) || s.query.byRegion { // a breakdown may die with its replicas
				continue
			}
			j.testAnswer(Available, s.body.hasFigures(), p, s, "%s", s.body.Reason)
			if s.body.hasFigures() && s.body.Window == nil {
				why := j.omittedByAny(s.answer, side)
				j.testAnswer(Series, why == "", p, s, "omits %s", why)
			}
		}
		if !j.Reader(p.node) || !j.Labelled && !j.LabelledRoll || j.plain(epoch) {
			continue
		}
		last := lastFollowed(p, epoch)
		if last == nil || !last.body.hasFigures() {
			if min(p.signalled, p.lastSeen) > j.Deadline(epoch)+j.Span(0.35) {
				j.test(Series, false, row.number, func() string {
					return j.name(p) + " did not end on every series" + lastReason(p, record.Followed, epoch)
				})
				row.series = append(row.series, math.Inf(1))
			}
			continue
		}
		why := j.omittedByAny(last.answer, side)
		j.testAnswer(Series, why == "", p, last, "omits %s", why)
		j.testAnswer(Series, last.At <= j.Deadline(epoch)+slack, p, last, "came after the deadline")
		first = cmp.Or(first, last)
		j.testAnswer(Series, last.Hash == first.Hash, p, last, "differs from %s, on which another reader ended", first.Hash)
		row.series = append(row.series, j.firstToCount(p, record.Followed, epoch, prompt, row))
	}
}

// checkHistories tests that a connected node's history has the majority's answer for each epoch
// before its start or during a pause, and lacks no epoch for which it or they had one.
func (j *judge) checkHistories(p *process) {
	for _, list := range p.histories {
		newest := j.EpochAt(list.Sent-slack-j.Span(1.5)) - 1
		if j.standingsIn(j.EpochAt(list.Sent) - 1)[p] != connected {
			continue
		}
		for epoch := j.EpochAt(list.At+slack-j.Span(1.5)) - record.HistoryLimit; epoch <= newest; epoch++ {
			promise, want := Histories, finalOf(p, epoch)
			switch {
			case p.started > j.Deadline(epoch):
				want = j.agreed[epoch]
			case j.sleptThrough(p, epoch):
				promise, want = Refills, j.agreed[epoch]
			}
			if want == nil || j.lostInRestart(p, epoch) {
				continue
			}
			got := "nothing"
			for _, s := range p.answers[epoch] {
				if s.Kind == record.History && s.Sent == list.Sent {
					got = s.Hash
				}
			}
			j.test(promise, got == want.Hash && list.Code == http.StatusOK, epoch-j.origin, func() string {
				return fmt.Sprintf("%s, asked at %.3f: HTTP %d has %s, want %s", j.name(p), j.elapsed(list.Sent), list.Code, got, want.Hash)
			})
		}
	}
}
