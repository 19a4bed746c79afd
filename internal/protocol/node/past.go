package node

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
)

func (n *Node) newPast() *past.Reader {
	return past.New(past.Host{
		Epochs: n.epochs, Now: &n.now, Recall: n.recall, History: n.archive, Series: n.sharding.store, Answer: n.pastAnswer,
		ReachesHistory: n.reachesHistory, IsWithMost: n.isInQuorum, RegionNames: n.RegionNames, Expect: n.cfg.Expect, Started: n.now.Mono,
		Settled: func(q settle.Query, done func([]settle.Row, error)) { n.settlement.Read(q, done) }, Turns: &n.settlement.turns, Reading: &n.settlement.Reading,
	})
}

// standInsLast is how long after a heal stand-ins may still reply in the history replicas' place.
const standInsLast = time.Minute

// reachesHistory is past.Host's ReachesHistory.
func (n *Node) reachesHistory() bool {
	latest := n.latest()
	for epoch := n.epochs.At(n.now.Wall-standInsLast) - 1; epoch < latest.Epoch; epoch++ {
		if t := n.answer(epoch).Total; t != nil && !countsAHistoryReplica(t) {
			return false
		}
	}
	return latest.Total != nil && countsAHistoryReplica(latest.Total)
}

// countsAHistoryReplica reports whether a total lacks too few nodes for all of a top shard's replicas to be among them.
// Those are in as many regions as can be. A large fleet always lacks a few nodes of each, so there only whole regions count.
func countsAHistoryReplica(t *total.Total) bool {
	regions, missing, short := t.Others.Regions, t.Others.Missing, t.Others.Short
	for _, r := range t.Listed() {
		switch regions++; {
		case r.Present() >= r.Expected:
		case r.Present() == 0:
			missing++
		default:
			short++
		}
	}
	if total.NearlyAll(t.Counted+t.Idle, t.Expected) {
		short = 0
	} else if t.HasRest() { // A small side knows only some of the regions.
		return false
	}
	return t.Expected-t.Counted-t.Idle < settle.HistoryReplicas || missing+short < min(regions, settle.HistoryReplicas) || total.NearlyAll(regions-missing-short, regions)
}

// readPast finishes a read that needs more than the figures of the last few epochs: a window, regions, or an old series shard.
func (n *Node) readPast(r *read, last Answer) {
	n.sharding.again = true
	n.archive.Refill(recall.Span{First: last.Epoch, Last: last.Epoch}, func() {
		e, _ := n.pastAnswer(last.Epoch)
		switch last = n.answer(last.Epoch); {
		case last.Total == nil:
			r.done(Result{Answer: last}, nil)
		case r.ask.Window > 0:
			n.readWindow(r, n.past.Span(last.Epoch, r.ask.Window), func(f past.Figures) { r.done(windowResult(r.ask, last, f), nil) })
		default:
			n.past.Read(past.Ask{Entries: []recall.Entry{e.Entry}, Metrics: r.ask.Metrics, Labels: r.ask.Labels, ByRegion: r.ask.ByRegion}, func(found past.Result, err error) {
				result := Result{Answer: last, Figures: series.FiguresOf(found.Summaries, r.ask.Metrics)}
				switch {
				case err != nil && r.ask.ByRegion:
					r.done(Result{}, err)
				case err != nil:
					r.done(Result{Answer: Answer{Epoch: last.Epoch, Final: last.Final, Reason: "the labelled metrics of that epoch are not available: " + err.Error()}}, nil)
				case r.ask.ByRegion:
					if result.Regions = found.ByRegion(r.ask.Metrics); last.Total.IsAbridged() {
						result.Total = found.Entries[0].Total
					}
					fallthrough
				default:
					r.done(result, nil)
				}
			})
		}
	})
}

func (n *Node) readWindow(r *read, span recall.Span, then func(past.Figures)) {
	var lapses *past.Lapses
	if !r.ask.Live {
		lapses = n.past.ReadLapses(span)
	}
	n.past.ReadWindow(past.WindowAsk{Span: span, Metrics: r.ask.Metrics, Labels: r.ask.Labels, ByRegion: r.ask.ByRegion, Live: r.ask.Live, Exact: r.ask.End > 0, Cuts: r.ask.Cuts}, func(f past.Figures, err error) {
		if err != nil {
			r.done(Result{}, err)
			return
		}
		if one := []past.Figures{f}; r.ask.Live {
			then(f)
		} else {
			n.findAwaited(one, lapses, func() { then(one[0]) })
		}
	})
}

// readMinutes finishes a read of whole minutes, which needs no live answer.
func (n *Node) readMinutes(r *read) {
	n.sharding.again = true
	end, began := int64(r.ask.End/time.Minute), n.now.Wall
	switch span := n.past.Until(end, r.ask.Window, r.ask.Cuts); {
	case span.Last >= n.calendar.open || !n.trusted():
		r.done(Result{Answer: n.noAnswer(span.Last)}, nil)
	case r.ask.Step > 0:
		ask := past.WindowAsk{Metrics: r.ask.Metrics, Labels: r.ask.Labels, ByRegion: r.ask.ByRegion}
		n.past.ReadSteps(ask, end-int64(r.ask.Window/time.Minute), end, int64(r.ask.Step/time.Minute), func(steps []past.Figures, missing bool, err error) {
			n.findAwaited(steps, nil, func() {
				all := Result{StepsMissing: missing}
				for _, f := range steps {
					all.Steps = append(all.Steps, windowResult(r.ask, n.answerOver(f, began), f))
				}
				r.done(all, err)
			})
		})
	case span.Last < span.First:
		r.done(Result{Answer: Answer{Epoch: span.Last, Final: true, Reason: "no epoch opens in those minutes"}}, nil)
	default:
		n.readWindow(r, span, func(f past.Figures) { r.done(windowResult(r.ask, n.answerOver(f, began), f), nil) })
	}
}

// answerOver makes up the Answer that goes with a window of whole minutes. Its doubts are those of the node's latest answer.
// Its departed nodes are those of the last answer within the window, unless the window counts them after all.
// It is final only if the read began after the last epoch's deadline, since the figures may be as old as the read.
func (n *Node) answerOver(f past.Figures, began time.Duration) Answer {
	epoch, latest := f.FirstEpoch+int64(f.Epochs)-1, n.latest()
	a := Answer{
		Epoch: epoch, Final: began >= n.epochs.Deadline(epoch), Expected: f.Expected, UnreachedSeeds: latest.UnreachedSeeds, Doubt: latest.Doubt,
		Total: total.New(&summary.Summary{Head: summary.Head{Epoch: epoch, Prefix: ident.Fleet, Counted: f.Counted}}, nil),
	}
	for _, e := range slices.Backward(n.archive.Between(recall.Span{First: f.FirstEpoch, Last: epoch})) {
		if !n.serves(e) {
			continue
		}
		if f.Counted < e.Expected+e.Departed+e.Replaced {
			a.Departed, a.Replaced, a.DepartedRegions = e.Departed, e.Replaced, e.DepartedRegions
		}
		break
	}
	return a
}

// windowResult returns a window with its last epoch's answer. That epoch may have healed, so the window alone says whether it is partial.
func windowResult(ask Ask, last Answer, f past.Figures) Result {
	last.Final, last.Status = last.Final && !f.Open, Converged
	if f.Partial || last.Doubt != "" || len(last.UnreachedSeeds) > 0 {
		last.Status = Partial
	}
	return Result{Answer: last, Figures: series.FiguresOf(f.Summaries, ask.Metrics), Regions: f.ByRegion, Window: &f.Window}
}

// refillFor fetches the total of an epoch that ended before the node took part, and then reads it.
func (n *Node) refillFor(r *read) {
	r.refilled, n.sharding.again = true, true
	// Every stream asks for the epochs in flight at the start. If those have had no answer, a crowd would swamp the history replicas for nothing.
	if epoch := *r.ask.Epoch; n.contacts.IsInCrowd() && epoch < n.calendar.first && epoch >= n.epochs.FirstInFlight(n.now.Wall)-2 {
		n.recall.After(0, func() { n.tryRead(r) })
		return
	}
	n.archive.Refill(recall.Span{First: *r.ask.Epoch, Last: *r.ask.Epoch}, func() { n.tryRead(r) })
}

// pastAnswer returns what the node answers for an epoch, if anything.
func (n *Node) pastAnswer(epoch int64) (past.Answer, bool) {
	e, ok := n.archive.Get(epoch)
	if !ok || !n.serves(e) {
		d := n.answers.draft(epoch)
		if d == nil || d.shown == nil {
			return past.Answer{}, false
		}
		e = n.shownEntry(d)
	}
	a := n.answerFor(e.Total, e.Caveats)
	return past.Answer{Entry: e, Expects: a.Expected, Partial: a.Status == Partial}, true
}

// keepSeriesShards has the series shards of the epochs in flight held, so that a stop hands them over.
func (n *Node) keepSeriesShards() {
	for _, d := range n.answers.open {
		n.past.Keep(n.entryOf(d.latest))
	}
}
