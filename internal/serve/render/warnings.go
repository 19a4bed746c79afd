package render

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"peerstat/internal/figures/summary"
)

// maxNamed is how many metrics or labels one warning names.
const maxNamed = 8

// doubts collects the reasons why the figures of an answer may not be what its reader meant to ask for.
type doubts struct {
	// lacking has, for each label that the query names, the metrics of which no series has it.
	lacking map[string][]string
	// labels are those that the lacking metrics do have.
	labels map[string]bool
	// narrowed is set if the figures may have been read with only the labels that the query names.
	narrowed bool
	// metrics is how many have readings.
	metrics int
	// folded are the metrics that are sorted by a quantile and have readings in no group.
	folded []string
	// underrated are those whose nodes may be out of order.
	underrated []string
	// mixed has a warning for each of the first few metrics that come in several units.
	mixed []string
	// shared are the metrics of which several nodes took one process's readings.
	shared []string
	// absentRegions are as in a Verdict.
	absentRegions []string
}

func (d *doubts) noteUnits(metric string, units []string) {
	if len(d.mixed) < maxNamed {
		d.mixed = append(d.mixed, fmt.Sprintf("%q comes in the units %s, which cannot be added; match one %s, or read its groups by that label",
			metric, some(units), summary.UnitLabel))
	}
}

// absentLabels returns those of the named labels that no series of m has, and notes them.
func (d *doubts) absentLabels(m *summary.Metric, named []string) (absent []string) {
	if len(named) == 0 || m.Nodes == 0 {
		return nil
	}
	d.metrics++
	for _, label := range named {
		if m.Lacks(label) {
			absent = append(absent, label)
		}
	}
	if absent == nil {
		return nil
	}
	if d.lacking == nil {
		d.lacking, d.labels = map[string][]string{}, map[string]bool{}
	}
	for _, label := range absent {
		d.lacking[label] = append(d.lacking[label], m.Name)
	}
	maps.Copy(d.labels, LabelNames(m))
	return absent
}

// warnings puts the doubts in words. It is usual to group several metrics by a label that only some have.
func (d *doubts) warnings(matched []string) (list []string) {
	for _, label := range slices.Sorted(maps.Keys(d.lacking)) {
		switch metrics := d.lacking[label]; {
		case len(metrics) == d.metrics && d.narrowed:
			list = append(list, fmt.Sprintf("no series has the label %q; /v1/names lists those that there are", label))
		case len(metrics) == d.metrics && len(d.labels) == 0:
			list = append(list, fmt.Sprintf("no series has the label %q, or any other", label))
		case len(metrics) == d.metrics:
			list = append(list, fmt.Sprintf("no series has the label %q; the labels are %s", label, some(slices.Sorted(maps.Keys(d.labels)))))
		case slices.Contains(matched, label):
			list = append(list, fmt.Sprintf("no series of %s has the label %q", some(metrics), label))
		}
	}
	if len(d.lacking[summary.NodeLabel]) == d.metrics && d.metrics > 0 {
		list = append(list, "without that label, by=node names nodes only for gauges, distributions and histograms, and with no other label in by or match")
	}
	if len(d.absentRegions) > 0 {
		list = append(list, "the fleet has no node in "+some(d.absentRegions))
	}
	if len(d.folded) > 0 {
		list = append(list, fmt.Sprintf(
			"there were too many series of %s, so groups that are neither heavy nor much of the tail were folded together; one of those may be higher than some that are listed",
			some(d.folded)))
	}
	if len(d.underrated) > 0 {
		list = append(list, fmt.Sprintf("only a part of the window names some nodes of %s, so those rank by the least that they can have; "+
			"one of them may be higher than some that are listed before it, which a shorter window shows", some(d.underrated)))
	}
	if len(d.shared) > 0 {
		list = append(list, fmt.Sprintf("an OTLP process reports %s to several agents, so the figures may be too high; "+
			"send each process to one agent, with no load balancer between them, and give each a service.instance.id of its own", some(d.shared)))
	}
	return append(list, d.mixed...)
}

// some lists the first few names.
func some(names []string) string {
	var items []string
	for _, name := range names[:min(len(names), maxNamed)] {
		items = append(items, strconv.Quote(name))
	}
	if more := len(names) - len(items); more > 0 {
		items = append(items, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(items, ", ")
}
