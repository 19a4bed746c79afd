package render

import (
	"context"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/series"
)

// These methods give what every node holds, so none but Refill waits. With a few quantiles it is small.

// held returns an answer that has a total with those of the selected metrics that are in it.
func held(a agent.Answer, selected []string) agent.Result {
	return agent.Result{Answer: a, Figures: series.Figures{Summaries: []*summary.Summary{a.Total.Summary()}, Selected: selected}}
}

func headline(a agent.Answer, quantiles []float64) api.Answer {
	if a.Total == nil {
		return head(a)
	}
	answer, _, err := build(context.Background(), reading{Result: held(a, nil)}, query.Query{Quantiles: quantiles})
	if err != nil {
		return refused(a, err.Error())
	}
	return answer
}

// Latest returns the newest answer that is at most two epochs old, or why there is none.
func (v *View) Latest(q []float64) api.Answer { return headline(v.agent.Latest(), q) }

// Answer returns what the node knows of one epoch.
func (v *View) Answer(epoch int64, q []float64) api.Answer { return headline(v.agent.Answer(epoch), q) }

// History returns the final answers of the epochs above after, oldest first.
func (v *View) History(after int64, q []float64) []api.Answer {
	var answers []api.Answer
	for _, a := range v.agent.History(after) {
		answers = append(answers, headline(a, q))
	}
	return answers
}

// Lacks returns the epochs above after of which the node has no answer, or not the best, though the fleet may.
func (v *View) Lacks(after int64) []api.Epochs { return v.agent.Lacks(after) }

// Refill implements local.Source.
func (v *View) Refill(ctx context.Context) {
	_ = v.agent.Refill(ctx) // fails only if ctx has ended or the agent is stopping
}

// Regions returns the regions that an epoch's answer lists, sorted by name.
func (v *View) Regions(epoch int64) []api.Region {
	return RegionsOf(agent.Result{Answer: v.agent.Answer(epoch)})
}

// RegionsOf returns the counts of nodes that an answer or a window has for each region, sorted by name.
func RegionsOf(r agent.Result) (regions []api.Region) {
	var rows []total.Region
	if r.Window != nil {
		rows = r.Window.Regions
	} else if r.Total != nil {
		rows = r.Total.Regions()
	}
	for _, row := range total.WithoutRest(rows) {
		regions = append(regions, region(row))
	}
	return regions
}

// Counts returns the newest answer without its metrics.
func (v *View) Counts() api.Answer { return counts(v.agent.Latest(), false) }

// Status returns the node's account of itself.
func (v *View) Status() api.Status {
	s := v.agent.Status()
	s.Latest, s.Alerts = v.Counts(), v.alerts(s.Epoch)
	return s
}
