// Package query says which figures a reader wants, and reads that from a URL's parameters.
package query

import (
	"errors"
	"slices"
	"strings"
	"time"

	"peerstat/internal/figures/match"
)

// Query is a reader's question. The zero value asks for every metric of the newest answer, with no quantile.
type Query struct {
	// Epoch names one epoch, or a window's last. After asks only for newer ones.
	Epoch, After *int64
	// Wait is how long the request may be held for an answer.
	Wait *time.Duration
	// Limit is how many of a history's newest answers are wanted; 0 is all.
	Limit int
	// Window is the span over which the figures are taken; 0 is one epoch.
	Window time.Duration
	// End, if set, makes the window one of whole minutes that ends there.
	End *Bound
	// Start and Month make it such a window too. It then ends with the latest whole minute, unless it has an End, a Window or a month that is over.
	Start *Bound
	Month *Month
	// Zone, if set, is the one whose hours, days and months those and a Window of whole days go by.
	Zone *time.Location
	// Step, if not 0, asks for a history of the settled view, with a window of this length for each step of Window.
	Step time.Duration
	// Live makes a window the sum of its epochs' live answers, with nothing from the settled view.
	Live bool

	// Metrics, if any, are the only names shown, of whatever kind. An entry that is
	// not itself a name in the answer is a list of names, set apart by commas.
	Metrics []string
	// Match keeps only some of each metric's series.
	Match match.Set
	// Regions keeps only the nodes of the regions whose names pass.
	Regions match.Set
	// By names the labels to group by. The breakdown by region is not one of them.
	By       []string
	ByRegion bool
	// ByNode gives the highest nodes of each metric that has quantiles and no label node. By has only that name then, and Match is empty.
	ByNode bool
	// Sort orders groups and regions by this quantile, highest first. Without it the heaviest groups come first.
	Sort *float64
	// SortByTail orders them by their shares of the tail instead, which is the readings from the quantile Tail up. See TailQuantile.
	SortByTail bool
	Tail       *float64
	// Top keeps only the first groups; 0 is all.
	Top       int
	Quantiles []float64
	// Limits are the values at or below which the share of readings is wanted.
	Limits []float64

	// Safe withholds the figures of an answer that is partial, or of a window that is unsettled.
	Safe bool
	// MinCoverage withholds the figures unless every metric shown has at least this coverage:
	// of the expected nodes, or with OfCounted of the counted ones.
	MinCoverage  float64
	OfCounted    bool
	RegionCounts bool
	// Own adds the node's own readings.
	Own bool
	// HeldOnly leaves out the metrics that the node would have to fetch.
	HeldOnly bool
	// CountsOnly leaves out every metric, so that nothing is fetched or decoded.
	CountsOnly bool
	// AllLabels fetches a window with every label, and not only those of By and Match.
	AllLabels bool
	// GrowthOnly says that the reader takes only what groups add to running totals, and not their counts of nodes.
	GrowthOnly bool
	// Once keeps the metrics from being fetched ahead in later epochs.
	Once bool
}

// Why a query that is well formed may be refused.
var (
	ErrBusy     = errors.New("this agent's memory for answers is in use: try again, or ask another node")
	ErrTooLarge = errors.New("the answer is too large")
)

// TailQuantile returns the quantile at which the tail begins.
func (q Query) TailQuantile() float64 {
	if q.Tail == nil {
		return 0.99
	}
	return *q.Tail
}

// Sorted reports whether groups are in another order than the heaviest first.
func (q Query) Sorted() bool { return q.Sort != nil || q.SortByTail }

// MayNeedRegions reports whether the answer may have to be made from the breakdown by region.
func (q Query) MayNeedRegions() bool { return q.ByRegion || q.ByNode || len(q.Regions) > 0 }

// Matchers returns the text of Match and Regions together.
func (q Query) Matchers() string { return slices.Concat(q.Match, q.Regions).String() }

// Names returns the names that Metrics stands for, given which names an answer has.
func (q Query) Names(has func(name string) bool) []string {
	var names []string
	for _, entry := range q.Metrics {
		if has(entry) {
			names = append(names, entry)
		} else {
			names = append(names, strings.Fields(strings.ReplaceAll(entry, ",", " "))...)
		}
	}
	return names
}

// SetQuantiles gives q the default quantiles if it names none, and the one that it sorts by.
func (q *Query) SetQuantiles(defaults []float64) {
	if q.Quantiles == nil {
		q.Quantiles = defaults
	}
	if q.Sort != nil && !slices.Contains(q.Quantiles, *q.Sort) {
		q.Quantiles = append(slices.Clip(q.Quantiles), *q.Sort)
	}
}

// Candidates returns every name that Metrics may stand for.
func (q Query) Candidates() []string {
	names := append(q.Names(func(string) bool { return false }), q.Metrics...)
	slices.Sort(names)
	return slices.Compact(names)
}

// Size estimates the bytes that holding q takes.
func (q Query) Size() int {
	size := q.Match.Size() + q.Regions.Size() + 8*(len(q.Quantiles)+len(q.Limits))
	// An entry may stand for thousands of names, of which the reader and the node each keep a list.
	const nameBytes = 64
	for _, name := range slices.Concat(q.Names(func(string) bool { return false }), q.Metrics, q.By) {
		size += nameBytes + len(name)
	}
	return size
}

// Labels returns "" and then the labels whose values the answer depends on, in order. It is nil with AllLabels.
func (q Query) Labels() []string {
	if q.AllLabels {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{""}, q.By, q.Match.Labels()))))
}
