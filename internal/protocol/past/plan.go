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

// First returns the first epoch of a window. A long one over stripes begins with a minute, since single epochs that old may be gone.
func (p *Reader) First(last *total.Total, window time.Duration) int64 {
	first, n := last.Epoch+1-int64((window+p.Epochs.Length-1)/p.Epochs.Length), p.Recall.Archive.PerMinute()
	if window > recall.SinglesFor && last.Stripes > 0 {
		return (first + n - 1) / n * n
	}
	return first
}

// rolledUp reports whether a run should have a roll-up by now, and is all that it holds.
func (p *Reader) rolledUp(run []recall.Entry) bool {
	end := p.Recall.Archive.Minute(run[0].Epoch).Last
	return len(run) > 1 && len(run[0].Covers) > 0 && p.Now.Wall >= p.Epochs.Deadline(end)+rollupAfter &&
		slices.ContainsFunc(p.Recall.Archive.RunsAround(end), func(whole []recall.Entry) bool { return whole[0].Epoch == run[0].Epoch && len(whole) == len(run) })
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
