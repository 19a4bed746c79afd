package past

import (
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
)

// A window is final only if all of these hold:
//
//  1. The rows that were read for it have all that every node has to deliver, in each metric shard and region (sheet.isClosed).
//  2. Writes that no node owes, such as dated ones, have had the time to reach those rows (isRising).
//  3. No node that has aged out may add to it (AllowForTheAway).
//  4. The reader is with most of the fleet, and so were those who made the rows. Each side of a cut takes dated writes, so only one may call its figures final.
//
// Live answers stand in for rows that have not come, but prove nothing of them. They decide only for the ends of a window,
// which never heal, and for the epochs of a release that made no rows.

// On a calm day a minute's rows reach its history replicas within settlesIn of its end. After a start or a stop, more may come until settleFor.
// That is short of the promised two minutes by as much as a client's clock may be ahead of this node's.
const settlesIn, settleFor = time.Minute, 2*time.Minute - 500*time.Millisecond

// isClosed reports whether the rows of a settled part show that nothing more is due. A debt ends once it is too old to be paid.
// But stand-ins for history replicas that are out of reach lack rows in just the same way, so age says nothing of theirs.
// So many of its epochs are taken to lie before the fleet's first.
func (s sheet) isClosed(known surroundings, unborn int) bool {
	isPaid := s.proof.Lacks == 0 && s.fleet.Owed == 0 && s.fleet.Unheard == unborn
	return s.proof.Matched && (isPaid && (known.isWithMost && !s.oneSided || known.old) || known.old && known.reachesHistory)
}

// isRising reports whether rows that no node owes may still be on their way to one of a window's whole minutes.
// A window that need not be exact takes a calm new minute as a part of its end, if the answers show that no node has dated a write.
func (p *Reader) isRising(ask WindowAsk) bool {
	from, to := p.wholeMinutes(ask.Span)
	for ; to > from && p.isNew(p.spanOf(from, to).Last); to-- {
		minute := p.spanOf(to-1, to)
		dated := p.hasDated(recall.Span{First: minute.First, Last: ask.Last})
		if !p.isWhole(to-1) || p.isUnsettled(minute.Last) && (ask.Exact || dated) {
			return true
		}
	}
	return false
}

// hasDated reports whether any node has taken a dated write in some epochs.
func (p *Reader) hasDated(in recall.Span) bool {
	return slices.ContainsFunc(p.answers(in), func(a Answer) bool { return a.Dated })
}

// isCalm reports whether a minute is too new to have settled, and its live answers count every node.
func (p *Reader) isCalm(minute int64) bool {
	return p.isUnsettled(p.spanOf(minute, minute+1).Last) && p.isWhole(minute)
}

// openIfIncomplete keeps a new window open if one of its counters or histograms lacks input, since late growth is dated to it.
func openIfIncomplete(ask WindowAsk, done func(Figures, error)) func(Figures, error) {
	return func(f Figures, err error) {
		for m := range (series.Figures{Summaries: f.Summaries, Selected: ask.Metrics}).Metrics() {
			f.Open = f.Open || m.Incomplete > 0 && (m.Kind == summary.Counter || m.Kind == summary.Histogram)
		}
		done(f, err)
	}
}

// isWhole reports whether a minute's live answers leave nothing to settle.
func (p *Reader) isWhole(minute int64) bool {
	in := p.spanOf(minute, minute+1)
	answers := p.answers(in)
	return int64(len(answers)) == in.Last-in.First+1 && !slices.ContainsFunc(answers, func(a Answer) bool {
		return a.Counted < a.Expects || a.Idle+a.Incomplete+a.Awaiting > 0 || slices.ContainsFunc(a.Regions(), func(r total.Region) bool { return r.Stopping > 0 }) ||
			slices.ContainsFunc(a.Covers, func(c recall.Cover) bool {
				return c.Counted < a.Counted && (c.Counted > 0 || p.Now.Wall >= p.Epochs.Deadline(a.Epoch))
			})
	})
}

func (p *Reader) isNew(epoch int64) bool { return p.Now.Wall < p.Epochs.Close(epoch)+settleFor }

func (p *Reader) isUnsettled(epoch int64) bool { return p.Now.Wall < p.Epochs.Close(epoch)+settlesIn }

// isOld reports whether it is too late for an epoch to grow.
func (p *Reader) isOld(epoch int64) bool { return p.Now.Wall > p.Epochs.Close(epoch)+settle.OpenFor }
