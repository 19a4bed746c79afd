package summary

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"peerstat/internal/base/ident"
)

// Window is the figures of a run of epochs, for reading or for keeping. It is as good as its worst epoch, and no longer
// knows its epochs apart, so it adds up only with windows of other epochs. It is immutable.
type Window struct {
	Census
	slices [MetricShards]*Summary // nil where a metric shard has nothing
	lowest map[Key]Coverage
}

// Blank returns the window of some epochs of which nothing is known.
func Blank(first, last int64) *Window {
	n := int(last - first + 1)
	return &Window{Census: Census{First: first, Epochs: n, Missing: n, Unheard: n, Lead: n}}
}

// Settled is a run of epochs as two views have it: the sum of the processes' own periods, and the sum of the live answers.
type Settled struct {
	// Window has the best of both.
	*Window
	// OwnOwed and LiveOwed are what each view owes by itself.
	OwnOwed, LiveOwed int64
}

// Settle chooses between two views of the epochs from first to last. Either may be nil, and neither may have other epochs.
//
// Both count mostly the same readings, so it never adds them. Each series is taken from the one that has more of it,
// by a counter's total or else the number of readings. A metric that has folded is taken whole, or a reading could count twice.
// The census is that of the one that owes less, and the processes' own win a tie. But if those have something that the live
// answers lack, any metric may come from them, so the census never hides what they are short of.
func Settle(first, last int64, own, live *Period) (Settled, error) {
	sides := [...]*Period{cmp.Or(own, &Period{first: first}), cmp.Or(live, &Period{first: first})}
	if uint64(last-first) >= MaxPeriod {
		return Settled{}, fmt.Errorf("cannot settle epochs %d to %d at once", first, last)
	}
	for _, side := range sides {
		if from, to := side.Span(); from < first || to > last {
			return Settled{}, fmt.Errorf("cannot settle epochs %d to %d as a part of %d to %d", from, to, first, last)
		}
	}
	sides[0] = sides[0].trusted(sides[1])
	expected := expectations(first, last, sides[0], sides[1])
	attended := func(side int, epoch int64) attendance { return at(sides[side], sides[side].nodes, epoch) }
	// The live answers stand in for good for the rows of nodes that are written off. For a forgotten region's they must have all that the other rows have.
	exceeds := sides[0].exceeds(sides[1])
	lacked := func(epoch int64, e Expectation) int {
		live := attended(1, epoch)
		live.counted -= attended(0, epoch).writtenOff + attended(0, epoch).forgotten*oneIf(!exceeds)
		return sides[0].owes(epoch, e, live)
	}
	ownOwes := func(epoch int64, e Expectation) int {
		return min(lacked(epoch, e)+attended(0, epoch).awaited, MaxNodes)
	}
	liveOwes := func(epoch int64, e Expectation) int {
		live := attended(1, epoch)
		return min(max(e.Nodes-e.Stopped-live.counted, oneIf(live.counted == 0)*lacked(epoch, e))+max(live.awaiting, attended(0, epoch).awaited), MaxNodes)
	}
	w, other := &Window{Census: sides[0].census(first, expected, ownOwes, sides[0]), lowest: map[Key]Coverage{}}, sides[1].census(first, expected, liveOwes, sides[0])
	settled, counter := Settled{w, w.Owed, other.Owed}, sides[0]
	w.Lead = min(w.Lead, other.Lead)
	other.Lead = w.Lead
	hides := w.Owed > 0 && exceeds && (other.Owed == 0 || other.Counted > w.Counted || other.Missing < w.Missing)
	standsIn := w.Owed == 0 && !exceeds && other.NodeEpochs > w.NodeEpochs && slices.ContainsFunc(sides[0].nodes, func(a attendance) bool { return a.writtenOff+a.forgotten > 0 })
	if standsIn {
		other.Owed, other.Unheard, other.founding, other.beyond = 0, w.Unheard, w.founding, w.Known()-other.Expected
	}
	if cmp.Or(cmp.Compare(other.Owed, w.Owed), other.Unheard-w.Unheard) < 0 && !hides || standsIn {
		w.Census, counter = other, sides[1]
	}
	for i, e := range expected {
		twice := int64(sides[0].owedTwice(first+int64(i), lacked(first+int64(i), e)))
		settled.OwnOwed, w.Owed = settled.OwnOwed-twice, w.Owed-twice*int64(oneIf(counter == sides[0]))
	}
	w.addDebts(sides[0], func(epoch int64) int {
		e := expected[epoch-first]
		if sides[0].Covers(epoch) == nil && attended(0, epoch).counted == 0 { // No row has come yet, which does not show that every node is late.
			return min(lacked(epoch, e), max(liveOwes(epoch, e), 1))
		}
		return lacked(epoch, e)
	})
	for shard := range w.slices {
		s, from := fuller(sides[0].slices[shard].figures, sides[1].slices[shard].figures)
		if w.slices[shard] = s; s == nil {
			continue
		}
		s.Head = spanHead(first, last)
		s.Metrics = slices.DeleteFunc(s.Metrics, func(m Metric) bool { return m.Kind.IsLate() }) // The own view has that growth at its time.
		for j := range s.Metrics {
			m := &s.Metrics[j]
			side, views := from[m.Key], [...]func(int64) reporters{sides[0].reportersOf(shard, m.Key), sides[1].reportersOf(shard, m.Key)}
			m.senders.marks, m.dated = "", m.dated.settle(sides[0], counter, last)
			w.lowest[m.Key] = m.countNodes(len(expected), func(i int) (reporters, int, bool) {
				epoch := first + int64(i)
				r := views[side](epoch)
				// A live answer has found the nodes that took the same sender's input.
				if more := views[1](epoch).incomplete - r.incomplete; more > 0 {
					r.incomplete, r.whole = r.incomplete+more, max(r.whole-more, 0)
				}
				if flagged := views[0](epoch).flagged; flagged > 0 { // A node that sat out is not whole as it is.
					r.incomplete, r.whole = max(r.incomplete, 1), max(r.whole-max(flagged-attended(0, epoch).idle, 0), 0)
				}
				if m.senders.shared { // Own rows find them across a cut too, but not in which epochs.
					r.incomplete, r.whole = max(r.incomplete, min(r.nodes, 2)), min(r.whole, max(r.nodes-2, 0))
				}
				return r, expected[i].Nodes, at(counter, counter.nodes, epoch).counted > 0
			})
		}
	}
	return settled, nil
}

// exceeds reports whether the processes' own period is known to have readings that the live answers lack.
func (p *Period) exceeds(live *Period) bool {
	for i, a := range p.nodes {
		if a.unanswered > 0 || a.counted > at(live, live.nodes, p.first+int64(i)).counted {
			return true
		}
	}
	return false
}

// Larger is Settle for two windows of one span. The census is that of the one with more node-epochs, and a wins a tie.
func Larger(a, b *Window) (*Window, error) {
	if a.First != b.First || a.Epochs != b.Epochs {
		return nil, errors.New("only windows of one span are chosen between")
	}
	w := &Window{Census: a.Census, lowest: map[Key]Coverage{}}
	if cmp.Or(cmp.Compare(b.NodeEpochs, a.NodeEpochs), cmp.Compare(a.Owed, b.Owed), a.Lapses-b.Lapses) > 0 {
		w.Census = b.Census
	}
	w.Lead, w.Filled = min(a.Lead, b.Lead), min(max(a.Filled, b.Filled), w.Missing)
	for i := range w.slices {
		var from map[Key]int
		w.slices[i], from = fuller(a.slices[i], b.slices[i])
		for key, side := range from {
			w.lowest[key] = [...]*Window{a, b}[side].lowest[key]
		}
	}
	return w, nil
}

// expectations returns how many nodes each epoch expects. One with no live answer goes by its processes, or else by the epoch before it.
func expectations(first, last int64, own, live *Period) []Expectation {
	expected, before := make([]Expectation, last-first+1), Expectation{}
	for i := range expected {
		o, l := at(own, own.nodes, first+int64(i)), at(live, live.nodes, first+int64(i))
		before = cmp.Or(l.Expectation, o.Expectation, before)
		before.Nodes = max(before.Nodes, l.counted, o.counted)
		expected[i] = before
	}
	return expected
}

func (p *Period) census(first int64, expected []Expectation, owes func(epoch int64, e Expectation) int, own *Period) Census {
	sum := Census{First: first}
	for i, e := range expected {
		a, of := at(p, p.nodes, first+int64(i)), e.Nodes
		c := Census{
			Epochs: 1, Missing: oneIf(a.counted == 0), Lead: oneIf(a.counted == 0), Unheard: oneIf(a.counted+a.idle == 0), Partial: oneIf(a.counted > 0 && !NearlyAll(a.counted, of)),
			Restarts: oneIf(a.stopping+a.incomplete > 0), NodeEpochs: int64(a.counted), Owed: int64(owes(first+int64(i), e)),
			Counted: a.counted, Expected: of, beyond: max(a.counted+a.idle-of, 0), MostExpected: of, Feeding: a.feeding, Incomplete: min(a.incomplete, a.counted),
			Filled:   oneIf(a.counted == 0 && at(own, own.nodes, first+int64(i)).unanswered > 0),
			founding: a.newborn > 0 && a.newborn == a.counted+a.idle && p.Covers(first+int64(i)).IsAll(),
		}
		sum = sum.then(c)
	}
	return sum
}

// NearlyAll reports whether some nodes are at least 90% of a number of them.
func NearlyAll(nodes, of int) bool { return 10*nodes >= 9*of }

// larger returns a new summary with each metric from the first of the rivals that has the most of it, and which that was.
// Rivals may be nil, and so is the result if all are.
func larger(rivals ...*Summary) (*Summary, map[Key]int) {
	from, chosen := map[Key]int{}, map[Key]*Metric{}
	for i, rival := range rivals {
		for j := range cmp.Or(rival, new(Summary)).Metrics {
			if m := &rival.Metrics[j]; chosen[m.Key] == nil || m.weight.compare(chosen[m.Key].weight) > 0 {
				from[m.Key], chosen[m.Key] = i, m
			}
		}
	}
	s := cmp.Or(rivals...)
	if s == nil {
		return nil, nil
	}
	s = s.Select(func(k Key) bool { return chosen[k] == nil }) // which keeps what it says of dropped metrics
	for _, key := range slices.SortedFunc(maps.Keys(chosen), Key.compare) {
		s.Metrics = append(s.Metrics, *chosen[key])
	}
	s.recordAbsences(s.shed(plan{window: true}), []*Summary{s.withoutDropped()}, plan{window: true})
	return s, from
}

// withoutDropped moves what s says of dropped metrics to the result.
func (s *Summary) withoutDropped() *Summary {
	was := s.withoutMetrics()
	s.Dropped = nil
	return was
}

// countNodes gives a window's metric the counts of its worst epoch, of those that count any node, and returns its lowest coverage.
func (m *Metric) countNodes(epochs int, epoch func(i int) (r reporters, expected int, counts bool)) (lowest Coverage) {
	whole, most := MaxNodes, 0
	for i := range epochs {
		r, expected, counts := epoch(i)
		most, m.Incomplete = max(most, r.nodes), max(m.Incomplete, r.incomplete)
		if counts {
			whole, lowest = min(whole, r.whole), lowest.Lower(Coverage{r.whole, expected})
		}
	}
	if !kinds[m.Kind].mayBeZero { // Each node has a reading.
		most = int(min(uint64(most), m.weight.lo))
	}
	if m.Nodes > 0 {
		m.Nodes = max(m.Nodes, most)
	}
	m.whole = min(whole, m.Nodes) * oneIf(lowest.Expected > 0)
	return lowest
}

// JoinWindows returns the window of the epochs from first to last, given windows inside that span that do not overlap.
// Epochs that none of them has are missing. Each must speak for the same metrics.
func JoinWindows(first, last int64, parts ...*Window) (*Window, error) {
	if uint64(last-first) >= maxEpochs {
		return nil, fmt.Errorf("a window has from 1 to %d epochs", maxEpochs)
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Window) int { return cmp.Compare(a.First, b.First) })
	w := &Window{Census: Census{First: first}, lowest: map[Key]Coverage{}}
	for _, part := range parts {
		if part.First <= w.Last() || part.Last() > last {
			return nil, fmt.Errorf("cannot add epochs %d to %d to a window of %d to %d that has those up to %d", part.First, part.Last(), first, last, w.Last())
		}
		w.Census = w.then(Blank(w.Last()+1, part.First-1).Census).then(part.Census)
	}
	w.Census = w.then(Blank(w.Last()+1, last).Census)
	for i := range w.slices {
		var figures []*Summary
		for _, part := range parts {
			if part.slices[i] != nil {
				figures = append(figures, part.slices[i])
			}
		}
		s, err := addMetricShards(first, last, figures, plan{fleet: true, window: true})
		if err != nil {
			return nil, err
		}
		if w.slices[i] = s; s != nil {
			w.countOver(parts, i)
		}
	}
	return w, nil
}

// countOver gives the metrics of one metric shard the counts of their worst part, of those that count any node.
func (w *Window) countOver(parts []*Window, shard int) {
	for j := range w.slices[shard].Metrics {
		m := &w.slices[shard].Metrics[j]
		whole, lowest := m.Nodes*oneIf(w.CountsNodes()), Coverage{}
		filled, next := dated{}, w.First
		for _, part := range parts {
			share := cmp.Or(part.slices[shard], new(Summary)).Metric(m.Kind, m.Name)
			if filled = filled.then(dated{}, int(part.First-next)); share == nil {
				filled = filled.then(dated{}, part.Missing)
			} else {
				filled = filled.then(share.dated, part.Missing)
			}
			if next = part.Last() + 1; !part.CountsNodes() {
				continue
			}
			if share == nil {
				whole, lowest = 0, Coverage{0, part.MostExpected}
			} else {
				whole, lowest = min(whole, share.whole), lowest.Lower(part.lowest[m.Key])
			}
		}
		m.whole, w.lowest[m.Key], m.dated = whole, lowest, filled.then(dated{}, int(w.Last()+1-next))
	}
}

// WithMetricShard returns the window with one metric shard of another of its span, whose census counts only the nodes with metrics in that shard.
func (w *Window) WithMetricShard(shard int, other *Window) *Window {
	other = other.Within(w.Census)
	both := &Window{Census: w.Census, slices: w.slices, lowest: map[Key]Coverage{}}
	both.slices[shard] = other.slices[shard]
	maps.Copy(both.lowest, w.lowest)
	maps.Copy(both.lowest, other.lowest)
	return both
}

// Within returns the window of some of the nodes of a whole with the same span. If the whole counts nodes in an epoch
// in which the part counts none, then that is the part's lowest epoch, and no missing one.
func (w *Window) Within(whole Census) *Window {
	if w.Missing <= whole.Missing {
		return w
	}
	part := w.Select(func(Key) bool { return true })
	part.Missing, part.Counted, part.Feeding, part.lowest = whole.Missing, 0, 0, map[Key]Coverage{}
	part.Filled = whole.Filled
	for _, s := range part.slices {
		for i := range cmp.Or(s, new(Summary)).Metrics {
			s.Metrics[i].whole, part.lowest[s.Metrics[i].Key] = 0, Coverage{0, max(w.MostExpected, 1)}
			s.Metrics[i].dated = s.Metrics[i].dated.within(whole)
		}
	}
	return part
}

// AddRegions returns the window with the sum of some regions' figures in place of its own. Its counts of nodes stay, and
// short reports whether the regions have less of some metric.
func (w *Window) AddRegions(regions ...*Window) (sum *Window, short bool, err error) {
	sum = &Window{Census: w.Census, lowest: w.lowest}
	for i, own := range w.slices {
		var figures []*Summary
		for _, region := range regions {
			if region.slices[i] != nil {
				figures = append(figures, region.slices[i])
			}
		}
		if sum.slices[i], err = addMetricShards(w.First, w.Last(), figures, plan{fleet: true, window: true, apart: true}); err != nil {
			return nil, false, err
		}
		for _, whole := range cmp.Or(own, new(Summary)).Metrics {
			m := cmp.Or(sum.slices[i], new(Summary)).Metric(whole.Kind, whole.Name)
			if short = short || m == nil || m.weight.compare(whole.weight) < 0; m != nil {
				m.Nodes, m.whole, m.Incomplete, m.dated = whole.Nodes, whole.whole, whole.Incomplete, whole.dated
			}
		}
	}
	return sum, short, nil
}

// WindowOf returns the window that Over has added up, in a summary for its headline and one for each series shard. A metric is
// taken from the first that has it. Lowest may have any metric's coverage, and the others' is over the most expected.
func WindowOf(c Census, lowest map[Key]Coverage, summaries ...*Summary) *Window {
	w, parts := &Window{Census: c, lowest: map[Key]Coverage{}}, [MetricShards][]*Summary{}
	for _, s := range summaries {
		rest := s.Vouched().Select(func(k Key) bool { _, has := w.lowest[k]; return !has })
		for _, m := range rest.Metrics {
			w.lowest[m.Key] = cmp.Or(lowest[m.Key], Coverage{m.whole, max(c.MostExpected, 1)})
		}
		for i, part := range rest.Split(MetricShards) {
			if !part.isBlank() {
				parts[i] = append(parts[i], part)
			}
		}
	}
	for i := range parts {
		if w.slices[i], _ = larger(parts[i]...); w.slices[i] != nil {
			w.slices[i].Head = spanHead(c.First, c.Last())
		}
	}
	return w
}

// Expecting returns the window for a reader whose operator says that the fleet has so many nodes. It owes those that the fleet
// never knew. It expects fewer than the fleet does only if lower is set.
func (w *Window) Expecting(nodes int, lower bool) *Window {
	if !w.CountsNodes() {
		return w
	}
	stated := &Window{Census: w.Census, slices: w.slices, lowest: map[Key]Coverage{}}
	expect := func(fleets int) int { return max(nodes, w.Counted, fleets*oneIf(!lower)) }
	stated.Expected, stated.MostExpected, stated.beyond = expect(w.Expected), expect(w.MostExpected), 0
	stated.Partial = max(w.Partial*oneIf(!lower), oneIf(!NearlyAll(w.Counted, stated.Expected)))
	if unknown := nodes - w.Known(); unknown > 0 {
		stated.Owed = max(w.Owed+int64(unknown), int64(nodes)*int64(w.Epochs-w.Missing)-w.NodeEpochs)
	}
	for key, share := range w.lowest {
		stated.lowest[key] = Coverage{share.Whole, max(expect(share.Expected), share.Whole)}
	}
	return stated
}

// WithoutLead returns the window without its first n epochs, and false if one of those may count a node.
func (w *Window) WithoutLead(n int) (*Window, bool) {
	if n == 0 || n > min(w.Lead, w.Missing) {
		return w, n == 0
	}
	rest := w.each(func(s *Summary) *Summary {
		shorter := *s
		shorter.Head = spanHead(w.First+int64(n), w.Last())
		return &shorter
	})
	rest.First, rest.Epochs, rest.Missing, rest.Lead = w.First+int64(n), w.Epochs-n, w.Missing-n, w.Lead-n
	rest.Unheard, rest.Filled = min(rest.Unheard, rest.Missing), min(rest.Filled, rest.Missing)
	return rest, true
}

// Select returns the window with only some of its metrics.
func (w *Window) Select(keep func(Key) bool) *Window {
	return w.each(func(s *Summary) *Summary { return s.Select(keep) })
}

// Compact returns a window that is as small as one epoch's summary, for keeping. Its quantiles keep the error targets of a total.
func (w *Window) Compact() *Window { return w.each((*Summary).Compact) }

func (w *Window) each(change func(*Summary) *Summary) *Window {
	changed := *w
	for i, s := range w.slices {
		if s != nil {
			changed.slices[i] = change(s)
		}
	}
	return &changed
}

// Summaries returns the window's figures as those of a cluster: a summary with no metric, and then the metric shards that have any.
// Each counts the nodes of the census.
func (w *Window) Summaries(cluster ident.Prefix) []*Summary {
	head := spanHead(w.First, w.Last())
	head.Prefix, head.Counted, head.Feeding, head.Incomplete = cluster, w.Counted, w.Feeding, w.Incomplete
	all := []*Summary{{Head: head}}
	for _, s := range w.slices {
		if !s.isBlank() {
			shard := *s
			shard.Head, all = head, append(all, &shard)
		}
	}
	return all
}

// Lowest returns each metric's coverage in the epoch in which that was lowest. The caller must not change it.
func (w *Window) Lowest() map[Key]Coverage { return w.lowest }
