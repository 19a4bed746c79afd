package judge

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"peerstat/lab/audit/record"
)

// checkWindow tests a window's own fields, and returns the totals that its figures must be over:
// those on which the asker ended, less the missing epochs, which the checksum tells.
func (j *judge) checkWindow(a *answer) scope {
	b, asker := &a.body, a.asker
	unknown := func(string) []*cover { return nil }
	epochs := int(a.query.window / j.Span(1).Duration())
	if !a.test(Windows, b.Window != nil && b.Window.Epochs == epochs && b.Window.First == b.Epoch-int64(epochs)+1 && b.Fingerprint == "",
		"has the window %+v and the fingerprint %q, for %d epochs", b.Window, b.Fingerprint, epochs) {
		return unknown
	}
	var finals []*answer
	var lacking []int64
	for epoch := b.Window.First; epoch <= b.Epoch; epoch++ {
		final, known := j.endedOn(asker, epoch)
		if !known {
			return unknown
		}
		if final != nil {
			finals = append(finals, final)
		} else {
			lacking = append(lacking, epoch)
		}
	}
	if refilled := j.withRefills(a, finals, lacking); refilled != nil {
		finals = refilled
	}
	a.test(Available, a.query.byRegion || len(finals) == epochs-b.Window.Missing || !j.owedFigures(asker, b.Epoch),
		"misses %d of %d epochs, though %d had an answer", b.Window.Missing, epochs, len(finals))
	finals = addingUpTo(a, epochs-b.Window.Missing, finals)
	if !a.test(Windows, finals != nil, "is not the sum of %d of the node's final answers", epochs-b.Window.Missing) {
		return unknown
	}
	a.test(Windows, b.Counted == lowestCounted(finals), "has %d counted; its lowest epoch has %d", b.Counted, lowestCounted(finals))
	j.checkWindowStatus(a, finals)
	checkLowest(a, finals)
	checkItemized(a, finals)
	return func(name string) (covers []*cover) {
		for _, final := range finals {
			covers = append(covers, j.endedCover(a, final, name))
			if covers[len(covers)-1] == nil {
				return nil
			}
		}
		return covers
	}
}

func (a *answer) checksum() *big.Int {
	if m := a.body.Counters[record.Checksum]; m != nil {
		return m.Sum.whole()
	}
	return new(big.Int)
}

// withRefills returns the finals of a window that has more epochs than its asker was seen to end on, or nil.
// A node that had no answer may have fetched one since, but only one that a peer gave as final, and the checksum must show which.
func (j *judge) withRefills(a *answer, finals []*answer, lacking []int64) []*answer {
	count := a.body.Window.Epochs - a.body.Window.Missing
	if len(finals) >= count {
		return nil
	}
	for i, epoch := range lacking {
		tried := map[*answer]bool{}
		for _, peer := range j.processes {
			s := finalOf(peer, epoch)
			if s == nil || tried[s.answer] {
				continue
			}
			tried[s.answer] = true
			more := append(slices.Clip(finals), s.answer)
			if len(more) == count && addingUpTo(a, count, more) != nil {
				return more
			}
			if all := j.withRefills(a, more, lacking[i+1:]); all != nil {
				return all
			}
		}
	}
	return nil
}

// checkWindowStatus tests that a window is partial exactly if an epoch is missing or partial, or had under 90% in a series shard that was asked for.
func (j *judge) checkWindowStatus(a *answer, finals []*answer) {
	b := &a.body
	converged := b.Status == "converged"
	whole, leastExpected, mostExpected := b.Window.Missing == 0, j.size, 0
	for _, final := range finals {
		f := &final.body
		whole = whole && enough(f.Counted, f.Expected) && len(f.UnreachedSeeds) == 0 && f.Doubt == ""
		leastExpected, mostExpected = min(leastExpected, f.Expected), max(mostExpected, f.Expected)
	}
	fewest, apart := b.fewestApart()
	if !whole {
		a.test(Windows, !converged, "is converged, though an epoch is missing or partial")
		return
	}
	if apart { // the window does not say in which epoch its series shard was shortest
		a.test(LabelledStatus, converged && enough(fewest, leastExpected) || !converged && !enough(fewest, mostExpected),
			"is %s, with %d of %d to %d in its shortest series shard", b.Status, fewest, leastExpected, mostExpected)
	} else {
		a.test(Windows, converged, "is partial, though every epoch is converged")
	}
	for _, final := range finals {
		every := j.withSeries(a, final)
		if every == nil {
			continue
		}
		for name, m := range every.body.metrics() {
			if !a.query.selects(name) || final.query.selects(name) {
				continue
			}
			short := m.Fingerprint != "" && !enough(m.Counted, final.body.Expected)
			a.test(LabelledStatus, !short || !converged, "is converged, though %s covered %d of %d in epoch %d",
				name, m.Counted, final.body.Expected, final.body.Epoch-j.origin)
		}
	}
}

// checkLowest tests that a headline metric's coverage over a window is that of its lowest epoch.
func checkLowest(a *answer, finals []*answer) {
	for kind, named := range a.body.kinds() {
		for name, got := range named {
			lowest := math.Inf(1)
			for _, final := range finals {
				lowest = min(lowest, cmp.Or(final.body.kinds()[kind][name], &metric{}).Coverage)
			}
			if finals[0].query.selects(name) {
				a.test(Windows, math.Abs(got.Coverage-lowest) < 1e-9, "%s has coverage %v; its lowest epoch has %v", name, got.Coverage, lowest)
			}
		}
	}
}

func lowestCounted(answers []*answer) int {
	return slices.MinFunc(answers, func(a, b *answer) int { return a.body.Counted - b.body.Counted }).body.Counted
}

// addingUpTo chooses so many answers whose checksums add up to a window's, or returns nil.
// Epochs in which no node wrote have the same checksum, so the window's count chooses between those.
func addingUpTo(window *answer, count int, answers []*answer) (best []*answer) {
	total, sums := window.checksum(), make([]*big.Int, len(answers))
	for i, a := range answers {
		sums[i] = a.checksum()
	}
	for choice := range uint(1) << len(answers) {
		if bits.OnesCount(choice) != count {
			continue
		}
		added := new(big.Int)
		var chosen []*answer
		for i, a := range answers {
			if choice>>i&1 == 1 {
				chosen = append(chosen, a)
				added.Add(added, sums[i])
			}
		}
		if added.Cmp(total) == 0 && (best == nil || lowestCounted(best) != window.body.Counted) {
			best = chosen
		}
	}
	return best
}

// endedOn is the process's final answer, or nil if it had none. For an epoch before its time,
// or that it slept through, that is the majority's, if there is just one.
func (j *judge) endedOn(p *process, epoch int64) (final *answer, known bool) {
	if s := finalOf(p, epoch); s != nil {
		return s.answer, true
	}
	for _, s := range p.answers[epoch] {
		if s.Kind == record.History && s.body.hasFigures() {
			return s.answer, true
		}
	}
	joined := p.started > j.Opens(epoch) && j.standingsIn(j.EpochAt(p.up) + 1)[p] == connected
	if (joined || j.sleptThrough(p, epoch)) && j.agreed[epoch] != nil && !j.split[epoch] {
		return j.agreed[epoch].answer, true
	}
	asked := slices.ContainsFunc(p.answers[epoch], func(s *sighting) bool { return s.Kind == record.Numbered })
	return nil, epoch <= j.origin || asked && p.started < j.Opens(epoch)
}

// endedCover is whom a metric of a window covered in one of its final answers. A window that states no labelled_counted says that
// this is whom the answer counts. Otherwise only the epoch's own series tell, and not even those for a metric that its series shard lacks.
func (j *judge) endedCover(window, final *answer, name string) *cover {
	if name == "" || final.query.selects(name) || window.body.LabelledCounted == nil {
		return final.cover
	}
	every := j.withSeries(window, final)
	if every == nil {
		return nil
	}
	if _, has := maps.Collect(every.body.metrics())[name]; !has && every.body.LabelledCounted != nil {
		return nil
	}
	return j.coverOf(every, name)
}

// withSeries is one of a window's final answers with the window's labelled metrics, as its asker ended on them, or nil.
func (j *judge) withSeries(window, final *answer) *answer {
	return cmp.Or(itemized(window, final), j.followed(window.asker, final))
}

// itemized is what a window's asker gave for the same metrics in one of its epochs, or nil.
func itemized(window, final *answer) *answer {
	for _, s := range window.asker.answers[final.body.Epoch] {
		if s.Kind == record.Itemized && s.body.Fingerprint == final.body.Fingerprint && slices.Equal(s.query.metrics, window.query.metrics) {
			return s.answer
		}
	}
	return nil
}

// checkItemized tests that a window is the sum of the epochs that its asker gave one by one. That needs no roll of their series shards.
func checkItemized(window *answer, finals []*answer) {
	var epochs []*answer
	for _, final := range finals {
		epochs = append(epochs, itemized(window, final))
	}
	if slices.Contains(epochs, nil) {
		return
	}
	for kind, named := range window.body.kinds() {
		for name, got := range named {
			c, added := comparison{kind: kind}, new(big.Int)
			for _, epoch := range epochs {
				added.Add(added, c.weight(cmp.Or(epoch.body.kinds()[kind][name], &metric{})))
			}
			window.test(Windows, c.weight(got).Cmp(added) == 0, "%s has %v, and its epochs add up to %v", name, c.weight(got), added)
		}
	}
}

// followed is a final answer with every series, as the process ended on it, or else as all other readers did. It is nil if they differ.
// Only connected nodes are promised the same series, so a reader speaks for a process only if both were.
// A reader that stopped before the deadline shows nothing, since the series shards may have been added up again since.
func (j *judge) followed(p *process, final *answer) (agreed *answer) {
	standings := j.standingsIn(final.body.Epoch)
	for _, reader := range append([]*process{p}, j.readers...) {
		switch s := lastFollowed(reader, final.body.Epoch); {
		case s == nil || s.body.Fingerprint != final.body.Fingerprint:
		case reader == p:
			return s.answer
		case reader.signalled < j.Deadline(final.body.Epoch) || standings[p] != connected || standings[reader] != connected:
		case agreed != nil && agreed != s.answer:
			return nil
		default:
			agreed = s.answer
		}
	}
	return agreed
}
