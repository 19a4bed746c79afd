package main

import (
	"regexp"
	"strconv"
	"testing"
)

// scraped returns a series of the fleet's page, or 0.
func (p *process) scraped(series string) (value float64) {
	p.t.Helper()
	_, page := p.do("GET", "/metrics/fleet", "")
	if found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindStringSubmatch(page); found != nil {
		value, _ = strconv.ParseFloat(found[1], 64)
	}
	return value
}

// On a busy host a restart may be too slow for the totals to be passed on. The page must then say so.
func TestPrometheusTotalsCarryOnThroughARestart(t *testing.T) {
	t.Parallel()
	const total, omitted = `peerstat_fleet_total{metric="errors"}`, "peerstat_answer_omitted_epochs"
	n, flags := newNetwork(t, 2), []string{"--name", "scraped", "--region", "fra", "--data-dir", t.TempDir()}
	p := n.add(flags...)
	n.settle()
	for range 5 {
		eventually(t, "the totals have an epoch", func() bool {
			n.nodes[0].record(`{"counters":{"errors":1}}`)
			return p.scraped(total) > 0
		})
		before := p.scraped(total)
		burst := n.nodes[0].record(`{"counters":{"errors":1000000}}`)
		eventually(t, "the burst's epoch has closed", func() bool { return p.status().Epoch > burst })
		p.stop()
		p = n.start(flags...)
		var after float64
		eventually(t, "the burst is in the totals or counts as omitted", func() bool {
			after = p.scraped(total)
			return after >= 1e6 || p.status().Epoch > burst+5 && p.scraped(omitted) > 0
		})
		if after >= before+1e6 {
			if after >= before+2e6 {
				t.Errorf("the total went from %v to %v", before, after)
			}
			return
		}
	}
	t.Error("the totals never carried on")
}
