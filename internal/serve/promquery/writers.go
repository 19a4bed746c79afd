package promquery

// When the writer of a slow node hangs, its agent is still counted and p99 looks better. This file tells a rule how many nodes its
// figures come from. Counters are left out, since one that is not written has not grown: a count of errors ends that way.

import (
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
)

// writers is a live engine's note of the most nodes that reported a metric in any epoch that a query measures.
type writers struct {
	metric summary.Key
	nodes  int
}

func (w writers) Error() string {
	return fmt.Sprintf("%d nodes reported the %v %q", w.nodes, w.metric.Kind, w.metric.Name)
}

// Is makes it an info.
func (writers) Is(target error) bool { return target == annotations.PromQLInfo }

// countWriters notes how many nodes of the selection's regions reported each of some metrics.
func (s *selection) countWriters(r agent.Result, metrics []*summary.Metric) {
	for _, m := range metrics {
		if m.Kind == summary.Counter || m.Kind.IsLate() {
			continue
		}
		nodes := m.Nodes
		for _, region := range r.Regions {
			if share, _ := region.Figures.Metric(m.Kind, m.Name); share != nil && !s.regions.Matches(func(string) string { return region.Name }) {
				nodes -= share.Nodes
			}
		}
		s.writers[m.Key] = max(s.writers[m.Key], nodes)
	}
}

// Writers returns how many metrics with readings the results of a live engine rest on, and how many nodes reported each, added up.
func Writers(notes annotations.Annotations) (metrics, nodes int) {
	most := map[summary.Key]int{}
	for _, note := range notes {
		if w, is := errors.AsType[writers](note); is {
			most[w.metric] = max(most[w.metric], w.nodes)
		}
	}
	for _, n := range most {
		nodes += n
	}
	return len(most), nodes
}
