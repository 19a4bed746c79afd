package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"peerstat/internal/base/clock"
)

// Seconds writes a wait for people.
func Seconds(wait time.Duration) string {
	if wait == clock.Never {
		return "inf"
	}
	return fmt.Sprintf("%.3f s", wait.Seconds())
}

// String is the whole report as the benchmark prints it. The wait and the bytes come last.
func (r *Report) String() string {
	const mostViolations = 20
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }

	r.printEpochs(line)
	r.Bytes.printKinds(line)
	line("settlement, apart: mean %.2f KB, busiest %s KB", r.Bytes.Settling/1000, kilobytes(float64(r.Bytes.BusiestSettling)))
	for _, note := range r.Notes {
		line("%s", note)
	}
	for _, v := range r.Violations[:min(len(r.Violations), mostViolations)] {
		line("BROKEN %s", v)
	}
	if more := len(r.Violations) - mostViolations; more > 0 {
		line("BROKEN and %d more", more)
	}
	line("checked: %d answers, %d distinct, %d violations", r.Answers, r.Distinct, len(r.Violations))
	if len(r.Violations) > 0 {
		line("off from the truth for all nodes up at the close, at worst: count %.3f%%, total %.3f%%, rank of p50 %.3f%%, rank of p99 %.3f%%",
			100*r.Off.Count, 100*r.Off.Total, 100*r.Off.P50, 100*r.Off.P99)
		line("last answer, right or not: p99 %s", Seconds(r.Wait.Settled))
	}
	line("rank error, stated (true): p50 %s, p99 %s, any %s", r.Ranks.P50, r.Ranks.P99, r.Ranks.Any)
	line("%s", r.Oddities)
	if r.CutOff.Pairs > 0 {
		line("cut-off side: %s", r.CutOff)
	}
	if r.FirstRead.Pairs > 0 {
		line("a metric not held before: %s", r.FirstRead)
	}
	if r.SeriesFirst.Pairs > 0 {
		line("series first: %s; %d figures of series checked", r.SeriesFirst, r.Series)
	}
	line("first: %s", r.First)
	line("first for nine nodes in ten, by epoch: %s", r.firstByEpoch())
	line("lag: %s", r.Lag)
	line("worst epoch, at p99: wait %s, first %s, lag %s", r.worst(waitOf), r.worst(firstOf), r.worst(lagOf))
	w := r.Wait
	line("wait: p99 %s, max %s, median %s, worst region %s %s, infinite %d of %d",
		Seconds(w.P99), Seconds(w.Max), Seconds(w.Median), w.WorstRegion, Seconds(w.RegionP99), w.Infinite, w.Pairs)
	line("bytes: mean %s KB, busiest %s KB, across regions %s KB",
		kilobytes(r.Bytes.Mean), kilobytes(float64(r.Bytes.Busiest)), kilobytes(r.Bytes.CrossRegion))
	return b.String()
}

// firstByEpoch leaves out each epoch's slowest tenth. In a small fleet one cell without parents is over 1% of the nodes.
func (r *Report) firstByEpoch() string {
	epochs := r.slowest(func(e *EpochReport) time.Duration { return e.First.P90 })
	if len(epochs) == 0 {
		return "none"
	}
	slow := slices.DeleteFunc(slices.Clone(epochs), func(e *EpochReport) bool { return e.First.P90 <= time.Second })
	return fmt.Sprintf("median %s, worst %s, over 1 s in %d of %d", Seconds(epochs[len(epochs)/2].First.P90), Seconds(epochs[0].First.P90), len(slow), len(epochs))
}

func waitOf(e *EpochReport) time.Duration  { return e.Wait.P99 }
func firstOf(e *EpochReport) time.Duration { return e.First.P99 }
func lagOf(e *EpochReport) time.Duration   { return e.Lag.P99 }

// slowest returns the measured epochs, the slowest first.
func (r *Report) slowest(by func(*EpochReport) time.Duration) []*EpochReport {
	measured := slices.DeleteFunc(slices.Clone(r.Epochs), func(e *EpochReport) bool { return !e.Measured })
	slices.SortStableFunc(measured, func(a, b *EpochReport) int { return cmp.Compare(by(b), by(a)) })
	return measured
}

func (r *Report) worst(by func(*EpochReport) time.Duration) string {
	slowest := r.slowest(by)
	if len(slowest) == 0 {
		return "none"
	}
	return fmt.Sprintf("%s (epoch %d)", Seconds(by(slowest[0])), slowest[0].Epoch)
}

// printEpochs prints a row for each epoch, or in a long run for the worst few by each measure.
func (r *Report) printEpochs(line func(string, ...any)) {
	const mostRows, worstFew = 30, 4
	shown := r.Epochs
	if len(shown) > mostRows {
		shown = nil
		busiest := func(e *EpochReport) time.Duration { return time.Duration(e.Bytes.Busiest) }
		for _, by := range []func(*EpochReport) time.Duration{waitOf, firstOf, lagOf, busiest} {
			slowest := r.slowest(by)
			shown = append(shown, slowest[:min(worstFew, len(slowest))]...)
		}
		slices.SortFunc(shown, func(a, b *EpochReport) int { return cmp.Compare(a.Epoch, b.Epoch) })
		shown = slices.Compact(shown)
		line("the worst of %d epochs:", len(r.Epochs))
	}
	const row = "%-9v %-13v %8v %8v %9v %8v %8v %9v %9v %9v %9v %8v %8v %9v %5v"
	line(row, "epoch", "status", "counted", "expected", "connected", "holders", "versions",
		"first p99", "lag p99", "wait p99", "wait max", "KB mean", "KB max", "datagrams", "whole")
	for _, e := range shown {
		label, counted := fmt.Sprint(e.Epoch), 0
		if !e.Measured {
			label += " warm"
		}
		if e.Answer.Figures != nil {
			counted = e.Answer.Figures.Counted
		}
		whole := "NO"
		if e.Whole() {
			whole = "yes"
		}
		line(row, label, cmp.Or(e.Answer.Status, NotConverged), counted, e.Answer.Expected, e.Connected, e.Holders, e.Distinct,
			Seconds(e.First.P99), Seconds(e.Lag.P99), Seconds(e.Wait.P99), Seconds(e.Wait.Max), kilobytes(e.Bytes.Mean), kilobytes(float64(e.Bytes.Busiest)),
			fmt.Sprintf("%.1f", e.Bytes.Datagrams), whole)
	}
	line("")
	r.printDatagrams(line, shown)
}

// printDatagrams prints what a node sent from each close to the next, with a column for each common kind.
func (r *Report) printDatagrams(line func(string, ...any), shown []*EpochReport) {
	const rare = 0.05
	peak := map[string]float64{}
	for _, e := range shown {
		for kind, sent := range e.Bytes.Leading {
			peak[kind] = max(peak[kind], sent)
		}
	}
	maps.DeleteFunc(peak, func(_ string, sent float64) bool { return sent < rare })
	if len(peak) == 0 {
		return
	}
	kinds, head := largestFirst(peak), ""
	for _, kind := range kinds {
		head += fmt.Sprintf(" %8s", kind)
	}
	line("datagrams per node, by the first message in each:")
	line("%-9s %8s%s", "epoch", "all", head)
	for _, e := range shown {
		row := fmt.Sprintf("%-9d %8.1f", e.Epoch, e.Bytes.Datagrams)
		for _, kind := range kinds {
			row += fmt.Sprintf(" %8.1f", e.Bytes.Leading[kind])
		}
		line("%s", row)
	}
	line("")
}

func largestFirst(byKind map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(byKind), func(x, y string) int {
		return cmp.Or(cmp.Compare(byKind[y], byKind[x]), cmp.Compare(x, y))
	})
}

func (b Bytes) printKinds(line func(string, ...any)) {
	if len(b.Kinds) == 0 {
		return
	}
	line("bytes per node per epoch, by kind, in %.1f datagrams; and the busiest node's:", b.Datagrams)
	for _, kind := range largestFirst(b.Kinds) {
		line("  %-24s %9.0f %5.1f%% %12.0f", kind, b.Kinds[kind], 100*b.Kinds[kind]/b.Mean, b.BusiestKinds[kind])
	}
	if b.Overflowed > 0 {
		line("%d datagrams found a link's queue full", b.Overflowed)
	}
	line("")
}

func (t Times) String() string {
	return fmt.Sprintf("p99 %s, max %s, median %s, infinite %d of %d", Seconds(t.P99), Seconds(t.Max), Seconds(t.Median), t.Infinite, t.Pairs)
}

func (o Oddities) String() string {
	return fmt.Sprintf("revisions for nodes that came back too late: %d; falls in counted: %d", o.LateRevisions, o.Falls)
}

func (r Rank) String() string { return fmt.Sprintf("%.3f%% (%.3f%%)", 100*r.Stated, 100*r.True) }

func kilobytes(bytes float64) string { return fmt.Sprintf("%.2f", bytes/1000) }
