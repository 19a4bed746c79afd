package past

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/recall"
)

// A roll-up is asked for from rollupAfter its last epoch's deadline.
const rollupAfter = 5 * time.Second

// perMinute returns how many epochs a roll-up spans.
func (p *Reader) perMinute() int64 { return max(int64(time.Minute/p.Epochs.Length), 1) }

// First returns the first epoch of a window. A long one over stripes begins with a minute, since single epochs that old may be gone.
func (p *Reader) First(last *total.Total, window time.Duration) int64 {
	first, n := last.Epoch+1-int64((window+p.Epochs.Length-1)/p.Epochs.Length), p.perMinute()
	if window > recall.SinglesFor && last.Stripes > 0 {
		return (first + n - 1) / n * n
	}
	return first
}

// runs divides entries into those that one roll-up would hold: of one minute, and with the same stripes.
func (p *Reader) runs(entries []recall.Entry) (runs [][]recall.Entry) {
	for len(entries) > 0 {
		first, n := entries[0], 1
		for n < len(entries) && entries[n].Epoch/p.perMinute() == first.Epoch/p.perMinute() && len(entries[n].Covers) == len(first.Covers) {
			n++
		}
		runs, entries = append(runs, entries[:n]), entries[n:]
	}
	return runs
}

// minuteOf returns the archive's runs in the minute of an epoch.
func (p *Reader) minuteOf(epoch int64) [][]recall.Entry {
	first := epoch / p.perMinute() * p.perMinute()
	return p.runs(p.Recall.Archive.Between(recall.Span{First: first, Last: first + p.perMinute() - 1}))
}

// rolledUp reports whether a run should have a roll-up by now, and is all that it holds.
func (p *Reader) rolledUp(run []recall.Entry) bool {
	end := run[0].Epoch/p.perMinute()*p.perMinute() + p.perMinute() - 1
	return len(run) > 1 && len(run[0].Covers) > 0 && p.Now.Wall >= p.Epochs.Deadline(end)+rollupAfter &&
		slices.ContainsFunc(p.minuteOf(end), func(whole []recall.Entry) bool { return whole[0].Epoch == run[0].Epoch && len(whole) == len(run) })
}

// figuresOf names the record that holds a stripe's figures over a run: one epoch's layers, or a roll-up.
// The version of that depends on whom each epoch counted, so one made on another side of a partition is never taken.
func figuresOf(run []recall.Entry, lane engine.Lane) recall.Query {
	last := run[len(run)-1]
	if len(run) == 1 {
		return recall.Query{Total: last.Total, Lane: lane, Form: recall.Layers, Version: last.Version(lane)}
	}
	q := recall.Query{Total: last.Total, Lane: lane, Form: recall.Rollup}
	for _, e := range run {
		q.Version = ident.Mix(q.Version, uint64(e.Epoch), e.Version(lane))
		if countsOthers(e, lane) { // Some of its figures are then the headline's.
			q.Version = ident.Mix(q.Version, uint64(e.Epoch), e.Fingerprint)
		}
	}
	return q
}

// needs returns the names, by stripe, that are needed of a split into n. A stripe with no names is needed whole.
func needs(striped []string, all bool, n int) map[int][]string {
	needed := map[int][]string{}
	for i := range n {
		if all {
			needed[i] = nil
		}
	}
	for _, name := range striped {
		if n > 0 {
			i := summary.StripeOf(name, n)
			needed[i] = append(needed[i], name)
		}
	}
	return needed
}
