package cli

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"peerstat/api"
)

// layout says how to tabulate one kind of metric, whose figures are an M.
type layout[M any] struct {
	kind    string
	of      func(api.Metrics) map[string]M
	heading func(M) []string
	cells   func(M) []string
	// parts returns a group's labels, or a metric's groups and the rest.
	parts func(M) (labels map[string]string, groups []M, other *M)
}

var spreadLayouts = []layout[api.Spread]{
	spreadLayout("gauge", "reading", func(m api.Metrics) map[string]api.Spread { return m.Gauges }),
	spreadLayout("distribution", "observation", func(m api.Metrics) map[string]api.Spread { return m.Distributions }),
	spreadLayout("histogram", "observation", func(m api.Metrics) map[string]api.Spread { return m.Histograms }),
}

func showTables(s *screen, a api.Answer, by []string) {
	counters := counterLayout(a)
	if len(a.Regions)+len(by) == 0 {
		showList(s, a, "METRIC", spreadLayouts...)
		showList(s, a, "COUNTER", counters)
		showList(s, a, "SET", setLayout)
		return
	}
	for _, l := range spreadLayouts {
		for _, name := range slices.Sorted(maps.Keys(l.of(a.Metrics))) {
			m := l.of(a.Metrics)[name]
			l.showBreakdown(s, a, name, columnsOf(by, m.Groups))
			if m.Tail != nil {
				s.linef("Here %s.", tailWords(m, l.kind))
				showUnlisted(s, m)
			}
			showHighest(s, name, m.Top)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.Counters)) {
		counters.showBreakdown(s, a, name, by)
	}
	for _, name := range slices.Sorted(maps.Keys(a.Sets)) {
		setLayout.showBreakdown(s, a, name, by)
	}
}

// showList makes one table with a row for each metric.
func showList[M any](s *screen, a api.Answer, title string, layouts ...layout[M]) {
	headed := false
	for _, l := range layouts {
		for _, name := range slices.Sorted(maps.Keys(l.of(a.Metrics))) {
			m := l.of(a.Metrics)[name]
			if !headed {
				headed = true
				s.gap()
				s.row(append([]string{title}, l.heading(m)...)...)
			}
			s.row(append([]string{name}, l.cells(m)...)...)
			if a.Own != nil {
				l.showRows(s, *a.Own, name, []string{"  (this node)"}, nil, len(l.heading(m)))
			}
		}
	}
}

// showBreakdown gives a metric a table with rows for each region and group.
func (l layout[M]) showBreakdown(s *screen, a api.Answer, name string, by []string) {
	heading := l.heading(l.of(a.Metrics)[name])
	var scope, all []string
	if len(a.Regions) > 0 {
		scope, all = []string{"REGION"}, []string{"(all)"}
	} else if a.Own != nil {
		scope, all = []string{"NODES"}, []string{"(all)"}
	}
	s.gap()
	s.linef("%s (%s)", name, l.kind)
	s.row(slices.Concat(scope, by, heading)...)
	for _, r := range a.Regions {
		l.showRows(s, r.Metrics, name, []string{r.Name}, by, len(heading))
	}
	l.showRows(s, a.Metrics, name, all, by, len(heading))
	if a.Own != nil {
		l.showRows(s, *a.Own, name, []string{"(this node)"}, by, len(heading))
	}
}

// showRows adds a metric's groups and then its whole, each after the cells of scope.
func (l layout[M]) showRows(s *screen, metrics api.Metrics, name string, scope, by []string, width int) {
	m, ok := l.of(metrics)[name]
	marked := func(mark string) []string { return slices.Concat(scope, slices.Repeat([]string{mark}, len(by))) }
	if !ok {
		s.row(slices.Concat(marked("(all)"), []string{"no readings", "0%"}, slices.Repeat([]string{"-"}, width-2))...)
		return
	}
	_, groups, other := l.parts(m)
	for _, group := range groups {
		labels, _, _ := l.parts(group)
		s.row(slices.Concat(scope, labelCells(labels, by), l.cells(group))...)
	}
	if other != nil && len(by) > 0 {
		s.row(append(marked("(other)"), l.cells(*other)...)...)
	}
	s.row(append(marked("(all)"), l.cells(m)...)...)
}

func labelCells(labels map[string]string, names []string) (cells []string) {
	for _, name := range names {
		cells = append(cells, labelValue(labels[name]))
	}
	return cells
}

// labelValue quotes a value that could pass for no value, several cells, or one of the table's own marks.
func labelValue(value string) string {
	if value == "" || value[0] == '(' || strings.ContainsAny(value, ` "\`) || plain(value) != value {
		return strconv.Quote(value)
	}
	return value
}

func showHighest(s *screen, name string, nodes []api.NodeReading) {
	if len(nodes) > 0 {
		s.gap()
		s.row("HIGHEST NODES", "REGION", name)
	}
	for _, node := range nodes {
		s.row(node.Name, node.Region, figure(node.Value))
	}
}

// spreadLayout is that of a kind that has quantiles over some unit.
func spreadLayout(kind, unit string, of func(api.Metrics) map[string]api.Spread) layout[api.Spread] {
	return layout[api.Spread]{
		kind: kind, of: of, heading: spreadHeading,
		parts: func(m api.Spread) (map[string]string, []api.Spread, *api.Spread) { return m.Labels, m.Groups, m.Other },
		cells: func(m api.Spread) []string {
			over := countOf(m.Count, unit)
			if m.CountAtMost > m.Count {
				over = whole(m.Count) + ".." + countOf(m.CountAtMost, unit)
			} else if kind == "gauge" && m.Count == uint64(m.Nodes) {
				over = countOf(m.Count, "node")
			}
			return append([]string{over, coverageCell(m.Coverage, m.CountsNodes())}, spreadFigures(m)...)
		},
	}
}

func spreadHeading(m api.Spread) []string {
	cells := []string{"OVER", "COVERAGE"}
	for _, q := range m.Quantiles {
		cells = append(cells, quantileName(q.Q))
	}
	for _, part := range m.Shares {
		cells = append(cells, "<="+strconv.FormatFloat(part.Le, 'g', 12, 64))
	}
	cells = append(cells, "MEAN", "MIN", "MAX", "RANK ERROR")
	if m.Tail != nil {
		cells = append(cells, "OF THE TAIL")
	}
	return cells
}

func quantileName(q float64) string { return "p" + strconv.FormatFloat(q*100, 'g', 12, 64) }

func shareCell(low, high float64) string {
	if low == high {
		return percent(low, math.Floor, 1)
	}
	return percent(low, math.Floor, 1) + ".." + percent(high, math.Ceil, -1)
}

// spreadFigures writes a figure that is known only within bounds as LOW..HIGH. Bounds are rounded outwards.
func spreadFigures(m api.Spread) (cells []string) {
	var rankErrors []string
	for _, q := range m.Quantiles {
		switch {
		case q.HasValue():
			cells, rankErrors = append(cells, figure(q.Value)), append(rankErrors, percent(q.RankError, math.Ceil, -1))
		case m.Count == 0:
			cells, rankErrors = append(cells, "-"), append(rankErrors, "-")
		default:
			cells, rankErrors = append(cells, figure(q.Low)+".."+figure(q.High)), append(rankErrors, "-")
		}
	}
	for _, part := range m.Shares {
		cell := shareCell(part.Low, part.High)
		if m.Count == 0 {
			cell = "-"
		}
		cells = append(cells, cell)
	}
	for _, v := range []float64{m.Mean, m.Min, m.Max} {
		if math.IsNaN(v) {
			cells = append(cells, "-")
		} else {
			cells = append(cells, figure(v))
		}
	}
	return slices.Concat(cells, []string{strings.Join(rankErrors, ", ")}, tailCell(m))
}

// percent rounds a fraction to a hundredth of a percent, after a nudge that undoes binary rounding.
func percent(fraction float64, round func(float64) float64, nudge float64) string {
	return strconv.FormatFloat(math.Abs(round(fraction*1e4+nudge*1e-9))/100, 'f', -1, 64) + "%"
}

// coverageCell gives a dash for a group whose nodes are not known.
func coverageCell(coverage float64, known bool) string {
	if !known {
		return "-"
	}
	return share(coverage)
}

// counterLayout is that of an answer's counters.
func counterLayout(a api.Answer) layout[api.Counter] {
	return layout[api.Counter]{
		kind: "counter", of: func(m api.Metrics) map[string]api.Counter { return m.Counters },
		heading: func(api.Counter) []string { return []string{"OVER", "COVERAGE", "TOTAL", "PER SECOND"} },
		parts: func(c api.Counter) (map[string]string, []api.Counter, *api.Counter) {
			return c.Labels, c.Groups, c.Other
		},
		cells: func(c api.Counter) []string {
			over, seconds := "-", a.Seconds(c.FilledEpochs)
			if c.CountsNodes() {
				over = countOf(c.Count, "node")
			}
			total, rate := totalAndRate(c.Sum, seconds)
			if c.SumAtMost != nil {
				highTotal, highRate := totalAndRate(c.SumAtMost, seconds)
				total, rate = total+".."+highTotal, rate+".."+highRate
			}
			return []string{over, coverageCell(c.Coverage, c.CountsNodes()), total, rate}
		},
	}
}

// setLayout gives only the bounds of a group that folding may have left short.
var setLayout = layout[api.Set]{
	kind: "set", of: func(m api.Metrics) map[string]api.Set { return m.Sets },
	heading: func(api.Set) []string { return []string{"OVER", "COVERAGE", "DISTINCT", "STANDARD ERROR"} },
	parts:   func(s api.Set) (map[string]string, []api.Set, *api.Set) { return s.Labels, s.Groups, s.Other },
	cells: func(s api.Set) []string {
		over, distinct, off := "-", whole(s.Distinct), percent(s.Error, math.Ceil, -1)
		if s.CountsNodes() {
			over = countOf(s.Nodes, "node")
		}
		if s.Short {
			distinct, off = whole(s.Low)+".."+whole(s.High), "-"
		}
		return []string{over, coverageCell(s.Coverage, s.CountsNodes()), distinct, off}
	},
}

func totalAndRate(total *big.Int, seconds float64) (string, string) {
	if total == nil {
		total = new(big.Int)
	}
	sum, _ := total.Float64()
	rate := figure(sum / seconds)
	if sum/seconds >= 1000 {
		rate = grouped(strconv.FormatFloat(sum/seconds, 'f', 0, 64))
	}
	return grouped(total.String()), rate
}
