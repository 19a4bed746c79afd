package demo

import (
	"fmt"
	"slices"
	"strings"

	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

const (
	layout      = "%-10s %-7s %-13s %11s %15s %15s %19s %7s  %s"
	headerEvery = 20
)

// row is what one side of the fleet says of one epoch.
type row struct {
	epoch, side, status, count, p50, p99, total, wait, verdict string
	// settled says that every node on the side has this answer, and is counted in it.
	settled bool
}

func (r row) line(note string) string {
	return fmt.Sprintf(layout, r.epoch, r.side, r.status, r.count, r.p50, r.p99, r.total, r.wait, strings.TrimSpace(r.verdict+" "+note))
}

// show prints an epoch's rows, unless they say what has been printed already.
func (d *demo) show(epoch int64, rows []row) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.shown[epoch]
	if slices.EqualFunc(before, rows, sameFigures) {
		return
	}
	note := ""
	if before != nil {
		note = "(revised)"
	}
	d.shown[epoch] = rows
	if d.sinceHeader == 0 || d.sinceHeader >= headerEvery {
		d.println("\n" + strings.TrimRight(fmt.Sprintf(layout, "", "", "", "", d.plan.Gauges[0], d.plan.Gauges[0], "", "", ""), " "))
		d.println(fmt.Sprintf(layout, "epoch", "side", "status", "count (up)", "p50 ms (true)", "p99 ms (true)", "requests (true)", "wait", "check"))
		d.sinceHeader = 0
	}
	for _, r := range rows {
		d.println(r.line(note))
		d.sinceHeader++
	}
}

func sameFigures(a, b row) bool {
	a.wait, a.settled = b.wait, b.settled
	return a == b
}

// rowsOf returns one row, or one for each side if a cut has given them different answers.
func rowsOf(record *check.Record, whole *check.EpochReport) []row {
	s := record.Scenario
	for _, cut := range slices.Backward(s.Links) {
		if !cut.During.Overlaps(scenario.Span{From: s.Calendar().Open(whole.Epoch), To: s.Calendar().Deadline(whole.Epoch)}) {
			continue
		}
		inside, outside := check.Epoch(seenFrom(record, cut.From), whole.Epoch), check.Epoch(seenFrom(record, cut.To), whole.Epoch)
		if a, b := inside.Answer.Figures, outside.Answer.Figures; a == nil || b == nil || a.Fingerprint != b.Fingerprint {
			return []row{
				rowOf(record, whole, outside, "outside", outside.Connected),
				rowOf(record, whole, inside, s.Regions[cut.From.Regions[0]], inside.Connected),
			}
		}
	}
	return []row{rowOf(record, whole, whole, "all", whole.Present)}
}

// seenFrom returns the record with everyone outside a group excused, so that the checker reports on the group's answers.
func seenFrom(record *check.Record, g scenario.Group) *check.Record {
	view, s := *record, *record.Scenario
	view.Scenario, view.Processes, s.Seeds = &s, nil, nil
	for _, p := range record.Processes {
		if s.In(g, p.Node) {
			s.Seeds = append(s.Seeds, p.Node) // or a side with no seed would be excused as well
		} else {
			excused := *p
			excused.Quitting = 1
			p = &excused
		}
		view.Processes = append(view.Processes, p)
	}
	return &view
}

// rowOf lays out a side's answer. The verdict is that on the whole epoch.
func rowOf(record *check.Record, whole, side *check.EpochReport, name string, up int) row {
	r := row{
		epoch: fmt.Sprint(record.Base + side.Epoch), side: name, status: string(check.NotConverged),
		count: "-", p50: "-", p99: "-", total: "-", wait: "-", verdict: "right",
	}
	if len(whole.Violations) > 0 {
		r.verdict = "BROKEN"
	}
	got := side.Answer.Figures
	if got == nil {
		if len(whole.Violations) == 0 {
			r.verdict = "no figures"
		}
		return r
	}
	gauge, counter := record.Scenario.Gauges[0], record.Scenario.Counters[0]
	quantiles := func(q float64) string {
		return fmt.Sprintf("%s (%s)", quantile(got.Gauges[gauge], q), quantile(side.Truth.Gauges[gauge], q))
	}
	r.status, r.count = string(side.Answer.Status), fmt.Sprintf("%d (%d)", got.Counted, up)
	r.p50, r.p99 = quantiles(0.5), quantiles(0.99)
	r.total = fmt.Sprintf("%v (%v)", got.Counters[counter].Sum, side.Truth.Counters[counter].Sum)
	if side.Wait.P99 != clock.Never {
		r.wait = fmt.Sprintf("%.2f s", side.Wait.P99.Seconds())
	}
	r.settled = side.Holders == side.Connected && side.Wait.Infinite == 0
	return r
}

func quantile(g check.Gauge, q float64) string {
	for _, found := range g.Quantiles {
		if found.Q == q {
			return fmt.Sprintf("%.1f", found.Value)
		}
	}
	return "-"
}
