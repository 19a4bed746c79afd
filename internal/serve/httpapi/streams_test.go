package httpapi

import (
	"testing"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

// resultOf returns the answer of a fleet of one.
func resultOf(t *testing.T, epoch int64, requests uint64, stopping int) agent.Result {
	var readings summary.Readings
	testtool.Must(t, readings.Add(&summary.Batch{Counters: map[string]uint64{"requests": requests}}))
	s := readings.Freeze(summary.Origin{ID: ident.Of("fra", "a"), Name: "a", Epoch: epoch})
	var r agent.Result
	r.Epoch, r.Status, r.Expected, r.Figures.Summaries = epoch, node.Converged, 1, []*summary.Summary{s}
	r.Total = total.New(s, []total.Region{{Name: "fra", Counted: 1, Stopping: stopping}})
	return r
}

func TestAStreamSendsNoEventForATotalThatLooksLikeTheLast(t *testing.T) {
	view := render.NewView(new(agent.Agent))
	var told sentEvents
	for i, c := range []struct {
		epoch    int64
		requests uint64
		stopping int
		news     bool
	}{{7, 1, 0, true}, {7, 1, 1, false}, {8, 1, 0, true}, {7, 1, 0, false}, {7, 2, 0, true}, {7, 1, 0, true}} {
		r := resultOf(t, c.epoch, c.requests, c.stopping)
		r.Age, r.Wait = time.Duration(i)*time.Second, time.Duration(i)*time.Second
		page, err := view.Render(t.Context(), r, query.Query{})
		testtool.Must(t, err)
		if news := told.news(c.epoch, page); news != c.news {
			t.Errorf("total %d is news: %v", i, news)
		}
		page.Release()
	}
}
