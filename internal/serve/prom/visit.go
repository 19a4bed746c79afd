package prom

// This file gives the series of the fleet's page to the query API, so that both have the same names, labels and values.

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"peerstat/api"
	"peerstat/internal/figures/query"
)

// The totals that their readers treat apart.
const (
	FleetTotal        = "peerstat_fleet_total"
	ObservationsTotal = "peerstat_observations_total"
	// FoldedTotal is visited for every series, and belongs on a page only once it is above 0.
	FoldedTotal = "peerstat_folded_total"
)

const (
	// GroupLabel marks a series that is none of a metric's groups.
	GroupLabel = "peerstat_group"
	// Unlisted is its value on a visited total that is on no page. It has the growth of each group that the answer does not list.
	Unlisted = "unlisted"
)

// A Section is the families that are made from answers in one way.
type Section int

// The sections of the fleet's page.
const (
	// State says what kind of answer there is.
	State Section = iota
	// Growth is what an answer adds to the totals.
	Growth
	// Sums are an answer's figures that add up over labels, and Shapes those that do not, such as quantiles.
	Sums
	Shapes
	// MinuteMax and MinuteMean are taken over those answers of the last minute that have the newest one's status.
	MinuteMax
	MinuteMean
	// Recent is made from the last RecentWindow.
	Recent
)

// Family describes the series that share a name.
type Family struct {
	Name, Type, Help string
	Section          Section
}

// HasMetric reports whether its series are those of users' metrics.
func (f Family) HasMetric() bool { return !strings.HasPrefix(f.Name, answerPrefix) }

const answerPrefix = "peerstat_answer_"

// A Visitor returns what takes a family's series, or nil to skip them. Labels are as between the braces on the page.
type Visitor func(Family) func(labels string, value float64)

var unescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\n`, "\n")

// Pairs returns each name and then its value, of the labels that a Visitor got.
func Pairs(text string) (pairs []string) {
	for text != "" {
		name, rest, _ := strings.Cut(text, `="`)
		end := 0
		for ; rest[end] != '"'; end++ {
			if rest[end] == '\\' {
				end++
			}
		}
		pairs, text = append(pairs, name, unescaper.Replace(rest[:end])), strings.TrimPrefix(rest[end+1:], ",")
	}
	return pairs
}

// Subject is what series are made from.
type Subject struct {
	Answer api.Answer
	// Query is what it answers.
	Query   query.Query
	Regions []api.Region
	// Share is how much of the answer's time the figures should stand for, up to 1.
	Share float64
}

// Visit shows v at least the families of one section.
func Visit(section Section, s Subject, v Visitor) {
	p := &page{visitor: v}
	switch section {
	case State:
		p.visitor = func(f Family) func(string, float64) {
			if !tells(s.Answer, strings.TrimPrefix(f.Name, answerPrefix)) {
				return nil
			}
			return v(f)
		}
		answerState(p, s.Answer, s.Regions)
	case Growth:
		visitGrowth(p, s.Answer, s.Query)
	case Sums, Shapes:
		figures(p, s.Answer, s.Query, s.Share)
	case MinuteMax, MinuteMean:
		m := newMinute(s.Answer, 1)
		m.include(s.Answer, s.Query)
		m.write(p)
	case Recent:
		recentP99(p, s.Answer, s.Query)
	}
}

// tells reports whether an answer of the past knows what a series of its state was then.
func tells(a api.Answer, name string) bool {
	switch name {
	case "age_seconds":
		return false
	case "expected_nodes":
		return a.Status != api.NotConverged
	case "epoch", "restarting_nodes", "departed_nodes", "replaced_nodes", "unreached_seeds", "doubted":
		return a.Status != api.NotConverged && a.Window == nil
	}
	return true
}

func visitGrowth(p *page, a api.Answer, q query.Query) {
	epochs := 1
	if a.Window != nil {
		epochs = a.Window.Epochs - a.Window.MissingEpochs
	}
	t := &tally{query: q, bytes: new(atomic.Int64), series: map[seriesKey]series{}}
	t.addIncomplete(a)
	for _, s := range t.series { // A window has only its worst epoch's.
		s.values[0] *= float64(max(epochs, 1))
	}
	if t.addVisited(a); q.Live {
		t.addVisited(lateOf(a))
	}
	added := extent{epochs: epochs, coverage: float64(epochs) * coverage(a)}
	writeTotals(p, slices.Collect(maps.Values(t.series)), added, q.Limits, func(one series, value int) float64 { return one.values[value] })
}

// hasVisitedTotals holds for every gauge, since a query names its limits in one selector and divides by another.
func (r row) hasVisitedTotals() bool { return r.kind != setKind }

func (t *tally) addVisited(a api.Answer) {
	for r := range groupRows(a, t.query) {
		if r.hasVisitedTotals() {
			t.addRow(r, a.Epoch)
		}
	}
	for key, bounds := range t.noteUnlisted(a) {
		for _, bound := range bounds {
			key.labels = bound.region + label(GroupLabel, Unlisted)
			t.grow(key, bound.most, a.Epoch, false)
		}
	}
}

// TotalOf returns the total that a series which is not folded adds its sum or its count to. The family is "" for a kind that has none.
func TotalOf(q query.Query, kind, metric, region string, values map[string]string) (family, text string) {
	r := row{name: metric, kind: kind, group: groupLabels(q.By, LabelNames(q.By), values)}
	if q.ByRegion {
		r.region = label("region", region)
	}
	if kind == counterKind {
		family = FleetTotal
	} else if r.hasVisitedTotals() {
		family = ObservationsTotal
	}
	return family, string(r.key().metricLabels() + r.key().labels)[1:]
}

// IsFolded reports whether folding may have taken readings from any series of a, which answers q.
func IsFolded(a api.Answer, q query.Query) bool {
	for r := range metricRows(a, q) {
		_, hasOther := r.other()
		if hasOther || r.counter != nil && r.counter.SumAtMost != nil || r.spread != nil && r.isShort() || r.set != nil && r.set.Short {
			return true
		}
	}
	return false
}

// Families returns all that Visit may show, in order of name. The caller must not change them.
var Families = sync.OnceValue(func() []Family {
	all := map[string]Family{}
	for _, section := range []Section{State, Growth, Shapes, MinuteMean, Recent} {
		note := func(f Family) func(string, float64) {
			switch f.Section = section; {
			case strings.Contains(f.Name, "_sum_") || strings.Contains(f.Name, "_per_second"):
				f.Section = Sums
			case strings.HasSuffix(f.Name, worstP99):
				f.Section = MinuteMax
			case strings.HasSuffix(f.Name, "_absent_label"): // It speaks of a scrape's parameters.
				return nil
			}
			all[f.Name] = f
			return nil
		}
		for _, status := range []api.AnswerStatus{api.Converged, api.Partial} {
			Visit(section, Subject{Answer: api.Answer{Status: status, Feeding: new(0), LabelledCounted: 1}}, note)
			Visit(section, Subject{Answer: api.Answer{Status: status, Window: &api.Window{}}, Query: query.Query{Window: 1}}, note)
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b Family) int { return strings.Compare(a.Name, b.Name) })
})
