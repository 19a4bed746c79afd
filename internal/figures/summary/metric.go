package summary

import (
	"strings"
	"sync/atomic"
)

// Metric is one metric's figures over all the counted nodes that reported it, whatever their labels.
type Metric struct {
	Key
	Figures
	// Incomplete is how many counted nodes lost or doubt some of its input. Those that
	// took nothing are not in Nodes, which may therefore be 0.
	Incomplete int
	// Series add up to the metric, in an order that is the same everywhere. It is nil
	// if no reading has a label. Query selects and groups them.
	Series []Series

	whole       int    // see Whole
	established bool   // on some node's Roster, or in a headline's part, in the last answer
	neverFolds  bool   // on some node that reported it
	churns      bool   // see churning; it is not encoded
	folds       []fold // sorted by label
	senders     senders
	dated       dated
	ages        *Ages
	ranking     *ranking // nil if no node is known by name
	// oneUnit is set once a reader has found that the series have at most one unit. It is nil if they are few.
	oneUnit *atomic.Bool
}

// Series is the readings that have one set of labels.
type Series struct {
	// Labels are not all text if the series is Folded.
	Labels Labels
	Figures
}

// Folded reports whether the series stands for many, whose values of some label were
// given up. Its Nodes is then only a lower bound.
func (s *Series) Folded() bool {
	return s.Labels.folded()
}

func compareSeries(a, b *Series) int { return strings.Compare(a.Labels.text, b.Labels.text) }

// Whole returns how many nodes reported the metric and are not incomplete. In a
// window it is the lowest epoch's number.
func (m *Metric) Whole() int { return m.whole }

// setSeries makes m the sum of a sorted list of series, which that many nodes reported.
func (m *Metric) setSeries(series []Series, nodes int) {
	for i := range series {
		series[i].pack()
	}
	if m.Series, m.Figures, m.oneUnit = series, totalOf(series, nodes), nil; len(series) > fewUnitChecks {
		m.oneUnit = new(atomic.Bool)
	}
}

// allSeries returns the series, taking readings without labels for one.
func (m *Metric) allSeries() []Series {
	if m.Series == nil && m.Nodes > 0 {
		return []Series{{Figures: m.Figures}}
	}
	return m.Series
}

// combine adds one metric's figures from disjoint clusters, or from different epochs.
func combine(shares []*Metric, p plan) Metric {
	if len(shares) == 1 && (!p.fleet || p.layers || p.window) {
		m := *shares[0]
		if !p.comparesSenders() {
			m.senders.marks = ""
		}
		return m
	}
	m := Metric{Key: shares[0].Key}
	nodes, labelled := 0, false
	for i, s := range shares {
		if p.window && i > 0 {
			nodes, m.Incomplete, m.whole = max(nodes, s.Nodes), max(m.Incomplete, s.Incomplete), min(m.whole, s.whole)
		} else {
			nodes, m.Incomplete, m.whole = nodes+s.Nodes, m.Incomplete+s.Incomplete, m.whole+s.whole
		}
		m.established, m.dated = m.established || s.established, m.dated.or(s.dated)
		m.ages, m.neverFolds = m.ages.Plus(s.ages), m.neverFolds || s.neverFolds
		labelled = labelled || s.Series != nil
	}
	m.compareSenders(shares, p)
	name, alone := p.onlyNode(shares)
	if !alone {
		m.ranking = p.sumRankings(shares)
	}
	if labelled {
		m.setSeries(combineSeries(shares, nodes, p), nodes)
		m.folds = sumFolds(shares)
	} else {
		m.setFigures(shares, nodes, p)
	}
	if alone {
		m.rankAlone(name)
	}
	return m
}

// setFigures makes m the sum of shares without labels, which that many nodes reported.
func (m *Metric) setFigures(shares []*Metric, nodes int, p plan) {
	parts := make([]*Figures, len(shares))
	for i, s := range shares {
		parts[i] = &s.Figures
	}
	budget := clusterBudget
	for _, top := range m.Top() {
		budget -= len(top.Node) + 10
	}
	if p.period && m.Kind == Gauge { // Each node has several readings there.
		budget = clusterBudget - m.ranking.size()
	}
	m.Figures = p.sum(parts, !p.window, max(budget, seriesBudget), nodes)
}

func combineSeries(shares []*Metric, nodes int, p plan) []Series {
	var room [16][]Series
	lists := room[:0]
	for _, s := range shares {
		lists = append(lists, s.allSeries())
	}
	return p.sumSeries(!p.window, nodes, lists...)
}

// copyText gives the series and the folds one text of their own. A decoded metric's labels are one string, so a
// window that folds would otherwise keep all of each epoch's for the sake of a few. Neither list may be shared.
func (m *Metric) copyText() {
	var text strings.Builder
	text.Grow(m.labelBytes())
	for i := range m.Series {
		start := text.Len()
		text.WriteString(m.Series[i].Labels.text)
		m.Series[i].Labels.text = text.String()[start:]
	}
	for i := range m.folds {
		m.folds[i].copyText(m.Series)
	}
}

// copyText makes the credits share the series' text, which has nearly all their pairs, and copies the rest.
func (f *fold) copyText(series []Series) {
	f.label = strings.Clone(f.label)
	shared := make([]bool, len(f.credits))
	for i := range series {
		for pair := range series[i].Labels.pairs() {
			if name, _, _ := cutLabel(pair); name != f.label {
				continue
			}
			if at, found := f.find(pair); found {
				f.credits[at].pair, shared[at] = pair, true
			}
		}
	}
	for at := range f.credits {
		if !shared[at] {
			f.credits[at].pair = strings.Clone(f.credits[at].pair)
		}
	}
}

// sum adds figures and prunes them: a cluster's to a budget of bytes, and the fleet's to its error targets.
func (p plan) sum(parts []*Figures, disjoint bool, budget, nodes int) Figures {
	if len(parts) == 1 && (!p.fleet || p.layers || p.window) {
		return *parts[0]
	}
	f := sumFigures(parts, disjoint)
	s, isSpread := f.digest.(*spread)
	switch {
	case f.digest == nil:
	case p.period:
		f.prune(budget, p.nodeEpochs)
	case p.window, p.read:
		beside := max(p.seriesBeside, 1)
		f.prune(min(max(readerRoom/beside, min(2*seriesBudget, MaxSize/2/beside), seriesBudget), readerBudget), MaxNodes)
	case !p.fleet || !isSpread:
		f.prune(budget, nodes)
	case listFits(s.ranks, totalList):
	case p.layers:
		more := sumFigures(parts[1:], disjoint)
		f.digest = &spread{parts[0].ranks().Extend(more.ranks()), s.sum}
	default:
		f.digest = &spread{s.ranks.PruneTotal(nodes), s.sum}
	}
	return f
}
