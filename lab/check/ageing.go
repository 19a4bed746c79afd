package check

import (
	"slices"

	"peerstat/lab/scenario"
)

// leastSilence is the fewest epochs in which a node ages out, however short the scenario's ForgetAfter is.
const leastSilence = 3

// silence is a run of epochs in none of which every majority's answer counted a node, and that was long enough to age it out.
type silence struct {
	// aged is the first epoch in which it may have aged out, and last the end of the run.
	aged, last int64
}

// findSilences works out from a run's live answers when each node may have aged out. Only such a node may be written off.
func findSilences(c *checker) map[Name][]silence {
	type run struct {
		lacked  int
		counted int64
		isAged  bool
	}
	if c.s.Settlement.ForgetAfter == 0 {
		return nil
	}
	silences, runs := map[Name][]silence{}, map[Name]run{}
	limit := max(int(c.s.Settlement.ForgetAfter/c.s.Epoch), leastSilence)
	for epoch := range c.s.Calendar().At(c.rec.End) + 1 {
		totals, stopped := c.majorities(epoch), map[Name]bool{}
		for _, p := range c.rec.Processes {
			if p.Started <= c.s.Calendar().Deadline(epoch) {
				stopped[c.nameOf(p)] = stopped[c.nameOf(p)] || p.Quitting > 0
			}
		}
		for name := range stopped {
			r := runs[name]
			switch {
			case slices.ContainsFunc(totals, func(counts map[Name]bool) bool { return !counts[name] }):
				r.lacked++
			case len(totals) > 0:
				r = run{counted: epoch}
			}
			// A running node ages only in a majority's totals. One that has stopped ages by the clock, once a few have lacked it.
			if !r.isAged && (r.lacked >= limit || stopped[name] && r.lacked >= leastSilence && epoch >= r.counted+int64(limit)) {
				r.isAged, silences[name] = true, append(silences[name], silence{aged: epoch})
			}
			if runs[name] = r; r.isAged {
				silences[name][len(silences[name])-1].last = epoch
			}
		}
	}
	return silences
}

// majorities returns the names in each answer of an epoch that its node may have taken for a majority's.
// That need not outnumber the nodes that are gone, and those that sit out are on its side.
func (c *checker) majorities(epoch int64) (totals []map[Name]bool) {
	e, running, sitting := c.newEpochCheck(epoch), 0, 0
	for _, p := range c.rec.Processes {
		if (scenario.Span{From: p.Started, To: p.Ended}).Has(e.close) {
			if running++; p.Started >= e.open-c.s.Epoch {
				sitting++
			}
		}
	}
	covers := map[Cover]bool{}
	for _, a := range slices.Concat(e.answers...) {
		if f := a.Figures; f != nil && 2*(f.Counted+sitting) > min(a.Expected, running) {
			covers[Cover{f.Counted, f.Fingerprint}] = true
		}
	}
	for cover := range covers {
		members, names := newSet(len(c.ids)), map[Name]bool{}
		if e.unfold(cover.Fingerprint, members, 0) { // Otherwise it may lack anyone.
			for i := range members.all() {
				names[c.nameOf(c.rec.Processes[i])] = true
			}
		}
		totals = append(totals, names)
	}
	return totals
}
