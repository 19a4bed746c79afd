package summary

import (
	"errors"
	"fmt"
	"slices"

	"peerstat/internal/base/ident"
)

const (
	// MetricShards is how many parts a Period or a Window is cut into, by ShardOf. The limits on names and series apply to each, and that on memory to all of a Period together.
	MetricShards = 16
	// MaxPeriod is the most epochs that a Period spans.
	MaxPeriod = 1 << 16
)

// Period is what some processes took in a short run of epochs, usually a minute. It knows how many of them each epoch
// counts, and how many reported each metric there, so periods of different processes add up exactly. It is immutable.
type Period struct {
	first  int64
	nodes  []attendance   // for each epoch from first on
	covers []ident.Ranges // likewise, or nil
	sure   sureCovers
	slices [MetricShards]periodMetricShard
	// debtors name the awaited and the lasting processes of any of the epochs.
	debtors []Debtor
	// coarse is set if each metric has one count of reporters for all the epochs. See JoinPeriods.
	coarse bool
}

// Expectation is how many nodes an epoch expects, which says how many it is owed.
type Expectation struct {
	// Nodes are the fleet's, and InRegion those of a process's own region.
	Nodes, InRegion int
	// Stopped ones are still among Nodes, but have stopped cleanly before the epoch, and so owe nothing.
	Stopped int
	// Lapsing is 1 if some node has just aged out.
	Lapsing int
}

// attendance counts the processes of one epoch, as Head does.
type attendance struct {
	counted, idle, feeding, incomplete, stopping int
	// Expectation has the most that any of them, or the live answer, gave for each count.
	Expectation
	// answers is 1 if this is a live answer.
	answers int
	// newborn are those of the idle whose logs begin with this epoch.
	newborn int
	// awaiting is as in Head. awaited are the processes whose rows those still lack. Lasting ones may have writes for later epochs too.
	awaiting, awaited, lasting int
	// unanswered is how many times processes have added readings that no live answer has.
	unanswered int
	// forgotten is the most nodes that a forgotten region had. A live answer may have counted them.
	forgotten int
	// writtenOff are the nodes that were given up without having delivered, and staysOff those of them that are in the next epoch too.
	writtenOff, staysOff int
}

// fields has one place for a count that only earlier releases wrote.
func (a *attendance) fields() []*int {
	return []*int{&a.counted, &a.idle, &a.feeding, &a.incomplete, &a.stopping, &a.Nodes, &a.InRegion, &a.answers, &a.Stopped, new(int), &a.Lapsing, &a.newborn, &a.awaiting, &a.awaited, &a.lasting, &a.unanswered, &a.forgotten, &a.writtenOff, &a.staysOff}
}

// reporters counts the processes that reported one metric in one epoch, as Metric does. In a coarse period whole is at
// most that of any epoch and the others at least, and lacking bounds the counted processes that are not whole.
type reporters struct {
	nodes, whole, incomplete, lacking int
	// flagged are those of the incomplete that said so in readings which count no node, as in a dated write. They may be among the whole too.
	flagged int
}

func (r *reporters) fields() []*int {
	return []*int{&r.nodes, &r.whole, &r.incomplete, &r.lacking, &r.flagged}
}

type periodMetricShard struct {
	figures *Summary // nil if the metric shard has nothing
	// reporters has each metric's. In a coarse period the first epoch stands for all.
	reporters map[Key]timeline[reporters]
}

// Counted returns the period of one epoch in which a process was counted. The summary is the one that it froze.
// Late growth is left out, since it is written to its own epochs too.
func Counted(leaf *Summary, expects Expectation) *Period {
	return periodOf(leaf.Select(func(k Key) bool { return !k.Kind.IsLate() }), attendanceOf(leaf, expects), true)
}

func attendanceOf(s *Summary, e Expectation) attendance {
	e = Expectation{min(e.Nodes, MaxNodes), min(e.InRegion, MaxNodes), min(e.Stopped, MaxNodes), e.Lapsing}
	return attendance{counted: s.Counted, feeding: s.Feeding, incomplete: s.Incomplete, stopping: s.Stopping, awaiting: s.Awaiting, Expectation: e}
}

// Uncounted returns the period of readings that no epoch counts a process for: those of an epoch that it sat out, or
// further ones of an epoch that Counted has. Gauges are left out, since they have one reading for each counted process.
func Uncounted(leaf *Summary) *Period {
	readings := leaf.Select(func(k Key) bool { return k.Kind != Gauge && !k.Kind.IsLate() })
	for i := range readings.Metrics {
		readings.Metrics[i].dated = dated{leaf.Epoch, 1}
	}
	return periodOf(readings, attendance{incomplete: leaf.Incomplete, unanswered: 1}, false)
}

// SatOut returns the period of a node that no process of its own counts in some epochs, because it was starting or down.
func SatOut(first, last int64) *Period {
	return &Period{first: first, nodes: slices.Repeat([]attendance{{idle: 1}}, int(last-first+1))}
}

// Forgotten returns a period that only says that some nodes will deliver nothing more for the epochs from first to last.
func Forgotten(first, last int64, nodes int) *Period {
	return &Period{first: first, nodes: slices.Repeat([]attendance{{forgotten: min(nodes, MaxNodes)}}, int(last-first+1))}
}

// Newborn returns a period of SatOut that also says that the node has no epoch before it.
func (p *Period) Newborn() *Period {
	born := *p
	born.nodes = slices.Clone(p.nodes)
	born.nodes[0].newborn = 1
	return &born
}

// Empty returns the period of one epoch with nothing in it.
func Empty(epoch int64) *Period { return &Period{first: epoch, nodes: make([]attendance, 1)} }

// Answered returns the period of a live answer's headline or of one of its series shards.
func Answered(total *Summary, expects Expectation) *Period {
	expects.Stopped += total.Clones // They are expected beside their nodes, and owe nothing either.
	a := attendanceOf(total, expects)
	a.answers = 1
	return periodOf(total, a, true)
}

// Largest returns the period that has each metric from whichever of some periods of one epoch has the most of it.
// They may overlap. It counts the nodes of the first.
func Largest(first *Period, others ...*Period) (*Period, error) {
	all := append([]*Period{first}, others...)
	if slices.ContainsFunc(all, func(p *Period) bool { return p.first != first.first || len(p.nodes) != 1 || p.coarse }) {
		return nil, errors.New("only periods of one epoch are chosen between")
	}
	largest := &Period{first: first.first, nodes: first.nodes}
	for i := range largest.slices {
		rivals := make([]*Summary, len(all))
		for j, p := range all {
			rivals[j] = p.slices[i].figures
		}
		s, from := larger(rivals...)
		largest.slices[i] = periodMetricShard{s, map[Key]timeline[reporters]{}}
		for key, j := range from {
			largest.slices[i].reporters[key] = all[j].slices[i].reporters[key]
		}
	}
	return largest, nil
}

func periodOf(s *Summary, a attendance, counted bool) *Period {
	p := &Period{first: s.Epoch, nodes: []attendance{a}}
	for i, part := range s.Vouched().Split(MetricShards) {
		if part.isBlank() {
			continue
		}
		shard := periodMetricShard{figures: &Summary{Head: spanHead(s.Epoch, s.Epoch)}, reporters: map[Key]timeline[reporters]{}}
		shard.figures.gather([]*Summary{part}, plan{window: true, period: true})
		for _, m := range part.Metrics {
			shard.reporters[m.Key] = timelineOf(reporters{nodes: m.Nodes * oneIf(counted), whole: m.whole * oneIf(counted), incomplete: m.Incomplete, flagged: m.Incomplete * oneIf(!counted)})
		}
		p.slices[i] = shard
	}
	return p
}

func (s *Summary) isBlank() bool {
	return s == nil || len(s.Metrics) == 0 && len(s.Dropped) == 0 && !s.MoreDropped
}

// spanHead returns the head of a period's or a window's metric shard, whose nodes are counted elsewhere.
func spanHead(first, last int64) Head {
	return Head{Prefix: ident.Fleet, FirstEpoch: first, Epoch: last, Epochs: int(last - first + 1)}
}

// Span returns the period's first and last epoch.
func (p *Period) Span() (first, last int64) { return p.first, p.first + int64(len(p.nodes)) - 1 }

// NodeEpochs returns how many processes the period counts, added up over its epochs.
func (p *Period) NodeEpochs() (n int64) {
	for _, a := range p.nodes {
		n += int64(a.counted)
	}
	return n
}

// Memory returns about how many bytes the period's figures take.
func (p *Period) Memory() (bytes int) {
	for _, shard := range p.slices {
		if shard.figures != nil {
			bytes += shard.figures.Memory()
		}
	}
	return bytes
}

// Has reports whether the period has anything in a metric shard.
func (p *Period) Has(shard int) bool { return !p.slices[shard].figures.isBlank() }

// AddPeriods returns the sum of periods that have no reading in common, which the caller must prove: those of different
// processes, of different epochs, or both. Its span runs from their first epoch to their last.
// Counts and sums are exact, and quantiles keep their bounds.
func AddPeriods(parts ...*Period) (*Period, error) { return addPeriods(parts, false) }

// AddClusters is AddPeriods for periods that have no node in common either. So what it says of each node is closer.
// The parts lose their series.
func AddClusters(parts ...*Period) (*Period, error) { return addPeriods(parts, true) }

func addPeriods(parts []*Period, apart bool) (*Period, error) {
	sum, err := addFigures(parts, apart)
	if err != nil {
		return nil, err
	}
	sum.coarse = slices.ContainsFunc(parts, func(p *Period) bool { return p.coarse })
	var all, spare, last timeline[reporters]
	bounds := boundsOf(parts)
	sum.countReporters(func(shard int, key Key) timeline[reporters] {
		if sum.coarse {
			var total reporters
			for i, part := range parts {
				r := bounds(i, shard, key)
				r.whole *= oneIf(len(part.nodes) == len(sum.nodes))
				total = total.plus(r)
			}
			return timelineOf(total)
		}
		all = all[:0]
		for _, part := range parts {
			all, spare = addReporters(spare, all, part.slices[shard].reporters[key], int(part.first-sum.first)), all
		}
		if !slices.Equal(all, last) { // Most metrics have the same.
			last = slices.Clone(all)
		}
		return last
	})
	if slices.ContainsFunc(sum.nodes, func(a attendance) bool { return a.answers > 0 }) { // It is only read.
		return sum, nil
	}
	return sum.fitted(apart), nil
}

// JoinPeriods is AddPeriods for different epochs of the same processes, such as an hour's minutes. To stay small, the result
// only bounds how many of them reported each metric.
func JoinPeriods(parts ...*Period) (*Period, error) {
	sum, err := addFigures(parts, false)
	if err != nil {
		return nil, err
	}
	sum.coarse = true
	bounds := boundsOf(parts)
	sum.countReporters(func(shard int, key Key) timeline[reporters] {
		all, epochs := reporters{whole: MaxNodes}, 0
		for i, part := range parts {
			all, epochs = all.over(bounds(i, shard, key)), epochs+len(part.nodes)
		}
		all.whole *= oneIf(epochs == len(sum.nodes))
		return timelineOf(all)
	})
	return sum.fitted(false), nil
}

func (r reporters) plus(o reporters) reporters {
	sum := func(a, b int) int { return min(a+b, MaxNodes) }
	return reporters{sum(r.nodes, o.nodes), sum(r.whole, o.whole), sum(r.incomplete, o.incomplete), sum(r.lacking, o.lacking), sum(r.flagged, o.flagged)}
}

func (r reporters) over(o reporters) reporters {
	return reporters{max(r.nodes, o.nodes), min(r.whole, o.whole), max(r.incomplete, o.incomplete), max(r.lacking, o.lacking), max(r.flagged, o.flagged)}
}

// bounds returns a metric's reporters as a coarse period has them.
func (p *Period) bounds(shard int, key Key) reporters {
	own, has := p.slices[shard].reporters[key]
	if p.coarse && has {
		return own.at(0)
	}
	all := reporters{whole: MaxNodes}
	for i := range p.nodes {
		r := own.at(i)
		r.lacking = max(p.nodes[i].counted-r.whole, 0)
		all = all.over(r)
	}
	return all
}

// boundsOf returns bounds for each of some parts. All the metrics that a part lacks have the same, which take a pass over its epochs.
func boundsOf(parts []*Period) func(part, shard int, key Key) reporters {
	var unreported []*reporters
	return func(i, shard int, key Key) reporters {
		if _, has := parts[i].slices[shard].reporters[key]; has {
			return parts[i].bounds(shard, key)
		}
		if unreported == nil {
			unreported = make([]*reporters, len(parts))
		}
		if unreported[i] == nil {
			unreported[i] = new(parts[i].bounds(shard, key))
		}
		return *unreported[i]
	}
}

// reportersOf returns a function that gives a metric's reporters in an epoch, or in a coarse period the worst that they may be.
func (p *Period) reportersOf(shard int, key Key) func(epoch int64) reporters {
	if !p.coarse {
		own := p.slices[shard].reporters[key]
		return func(epoch int64) reporters { return own.at(int(epoch - p.first)) }
	}
	r := p.bounds(shard, key)
	return func(epoch int64) reporters {
		counted := at(p, p.nodes, epoch).counted
		return reporters{nodes: min(r.nodes, counted), whole: min(max(r.whole, counted-r.lacking), counted), incomplete: min(r.incomplete, counted), flagged: r.flagged}
	}
}

func (p *Period) countReporters(count func(shard int, key Key) timeline[reporters]) {
	for i := range p.slices {
		if shard := &p.slices[i]; shard.figures != nil {
			shard.reporters = make(map[Key]timeline[reporters], len(shard.figures.Metrics))
			for j := range shard.figures.Metrics {
				shard.reporters[shard.figures.Metrics[j].Key] = count(i, shard.figures.Metrics[j].Key)
			}
		}
	}
}

// addFigures returns the sum of periods but for its reporters.
func addFigures(parts []*Period, apart bool) (*Period, error) {
	if len(parts) == 0 {
		return nil, errors.New("a period needs an epoch")
	}
	first, last := parts[0].Span()
	for _, part := range parts {
		from, to := part.Span()
		first, last = min(first, from), max(last, to)
	}
	if uint64(last-first) >= MaxPeriod {
		return nil, fmt.Errorf("a period has at most %d epochs", MaxPeriod)
	}
	sum, live := &Period{first: first, nodes: make([]attendance, last-first+1)}, false
	for _, part := range parts {
		for i, a := range part.nodes {
			to := sum.nodes[part.first-first+int64(i):]
			if live = live || a.answers > 0; to[0].answers+a.answers > 0 && to[0] != (attendance{}) && a != (attendance{}) {
				return nil, fmt.Errorf("cannot add anything to the live answer of epoch %d", part.first+int64(i))
			}
			a.Expectation = Expectation{max(a.Nodes-to[0].Nodes, 0), max(a.InRegion-to[0].InRegion, 0), max(a.Stopped-to[0].Stopped, 0), a.Lapsing &^ to[0].Lapsing}
			to[0].add(a)
		}
		sum.debtors = firstDebtors(append(sum.debtors, part.debtors...))
	}
	sum.addCovers(parts)
	// Live answers are only added up to be read, and have been pruned for the last time.
	how := plan{window: true, period: !live, apart: apart, spends: apart, nodeEpochs: int(sum.NodeEpochs())}
	var shards [MetricShards]*Summary
	for i := range sum.slices {
		var figures []*Summary
		for _, part := range parts {
			if part.Has(i) {
				figures = append(figures, part.slices[i].figures)
			}
		}
		var err error
		if shards[i], err = addMetricShards(first, last, figures, how); err != nil {
			return nil, err
		}
		sum.slices[i].figures = shards[i]
	}
	if len(parts) > 1 {
		foldToMemory(how, shards[:]...)
	}
	return sum, nil
}

// addMetricShards adds the same metric shard of periods or of windows. It returns nil for none.
func addMetricShards(first, last int64, parts []*Summary, p plan) (*Summary, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	if err := checkWeights(parts); err != nil {
		return nil, err
	}
	s := &Summary{Head: spanHead(first, last)}
	s.gather(parts, p)
	return s, nil
}

func (a *attendance) add(more attendance) {
	from := more.fields()
	for i, n := range a.fields() {
		*n = min(*n+*from[i], MaxNodes)
	}
}

// MetricShard returns the period with only the metrics of one metric shard. It still counts all its processes. Only shard 0 has the covers.
func (p *Period) MetricShard(i int) *Period {
	part := &Period{first: p.first, nodes: p.nodes, coarse: p.coarse}
	if part.slices[i] = p.slices[i]; i == 0 {
		part.covers, part.sure, part.debtors = p.covers, p.sure, p.debtors
	}
	return part
}

// Regional returns the period of one region's processes as that region's, so that it expects only the region's nodes.
func (p *Period) Regional() *Period {
	regional := *p
	regional.nodes, regional.covers, regional.sure = slices.Clone(p.nodes), nil, sureCovers{}
	for i, a := range p.nodes {
		regional.nodes[i].Expectation = Expectation{Nodes: a.InRegion}
	}
	return &regional
}

// Anonymous returns the period with no node known by name, as sums of several regions are.
func (p *Period) Anonymous() *Period {
	plain := *p
	for i, shard := range p.slices {
		if shard.figures != nil {
			s := shard.figures.Select(Named(nil))
			for j := range s.Metrics {
				s.Metrics[j].ranking = nil
			}
			plain.slices[i].figures = s
		}
	}
	return &plain
}

// at returns what counts has for an epoch, and zeros outside the period.
func at[T any](p *Period, counts []T, epoch int64) (c T) {
	if i := epoch - p.first; i >= 0 && i < int64(len(counts)) {
		return counts[i]
	}
	return c
}
