package promquery

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
)

func TestASafeQueryGivesTheWholeResultOr503(t *testing.T) {
	const rate, level = `sum(rate(peerstat_fleet_total{metric="requests"}[2m]))`, `sum(peerstat_fleet_per_second{metric="requests"})`
	lately, earlier := span{ago(time.Minute), newest}, span{ago(5 * time.Minute), ago(4 * time.Minute)}
	// unfed has one region's node run, and write nothing, in some epochs. With no region, all do.
	unfed := func(in span, only string) func(*script) {
		return func(s *script) {
			s.writes = func(epoch int64, region string) []*summary.Batch {
				if in.overlaps(span{epoch, epoch}) && cmp.Or(only, region) == region {
					return []*summary.Batch{}
				}
				return steady(epoch, region)
			}
		}
	}
	smallCut := func(s *script) {
		s.cut, s.owes, s.regions = lately, true, append(strings.Fields("a b c d e f g h i"), s.regions...)
	}
	for name, c := range map[string]struct {
		query, minCoverage string
		fault              func(*script)
		refusal            string
	}{
		"a rate":                         {query: rate},
		"a level":                        {query: level},
		"a rate in a cut":                {query: rate, fault: func(s *script) { s.cut, s.owes = lately, true }, refusal: "covers 1 of the 2 nodes"},
		"a level in a cut":               {query: level, fault: func(s *script) { s.cut, s.owes = lately, true }, refusal: "covers 1 of the 2 nodes"},
		"a region beyond a cut":          {query: `sum(rate(peerstat_fleet_total{metric="requests",region="sin"}[30s]))`, fault: func(s *script) { s.cut, s.owes = lately, true }, refusal: "partial"},
		"a small region beyond a cut":    {query: `sum(rate(peerstat_fleet_total{metric="requests",region="sin"}[2m]))`, fault: smallCut, refusal: `in the region "sin"`},
		"each region in that cut":        {query: `sum by (region) (rate(peerstat_fleet_total{metric="requests"}[2m]))`, fault: smallCut, refusal: `in the region "sin"`},
		"another region in that cut":     {query: `sum(rate(peerstat_fleet_total{metric="requests",region="fra"}[2m]))`, fault: smallCut},
		"the fleet in that cut":          {query: rate, fault: smallCut},
		"a cut before the range":         {query: rate, fault: func(s *script) { s.cut, s.owes = earlier, true }},
		"no history replicas":            {query: rate, fault: func(s *script) { s.historyGone = true }, refusal: "settled view is out of reach"},
		"a dead feeder":                  {query: rate, fault: unfed(lately, "sin"), refusal: "comes whole from 1 of 2"},
		"a dead feeder that is allowed":  {query: rate, minCoverage: "0.5", fault: unfed(lately, "sin")},
		"no feeders":                     {query: rate, fault: unfed(lately, ""), refusal: "comes whole from 0 of 2"},
		"a misspelt metric":              {query: `sum(rate(peerstat_fleet_total{metric="reqests"}[2m]))`, refusal: "comes whole from 0 of 2"},
		"a pattern that no metric meets": {query: `sum(rate(peerstat_fleet_total{metric=~"x.*"}[2m]))`, refusal: "no node reported"},
		"a window in a cut":              {query: `peerstat_fleet_per_second{metric="requests",__window__="2m"}`, fault: func(s *script) { s.cut, s.owes = lately, true }, refusal: "partial"},
	} {
		t.Run(name, func(t *testing.T) {
			s, params := newScript(t, steady), []string{"query", c.query, "time", stamp(now)}
			if c.fault != nil {
				c.fault(s)
			}
			if c.minCoverage != "" {
				params = append(params, "min_coverage", c.minCoverage)
			}
			usual := s.get("query", params...)
			s.prefix = safePrefix
			switch safe := s.get("query", params...); {
			case usual.Code != http.StatusOK:
				t.Errorf("the usual route gives %+v", usual)
			case c.refusal == "" && (string(safe.Data) != string(usual.Data) || !strings.Contains(string(safe.Data), "value")):
				t.Errorf("the result is %s (%s), and by the usual route %s", safe.Data, safe.Error, usual.Data)
			case c.refusal != "" && (safe.Code != http.StatusServiceUnavailable || !strings.Contains(safe.Error, c.refusal)):
				t.Errorf("the reply is %d: %s%s", safe.Code, safe.Error, safe.Data)
			}
		})
	}
}

func TestARangeHasAllItsSamplesWhileTheNewestEpochIsAwaited(t *testing.T) {
	s := newScript(t, steady)
	s.prefix = safePrefix
	value := func(query string, at time.Time) string {
		reply := s.get("query", "query", query, "time", stamp(at))
		_, value, _ := strings.Cut(string(reply.Data), strconv.FormatInt(at.Unix(), 10))
		return value
	}
	for _, query := range []string{
		`sum(irate(peerstat_fleet_total{metric="requests"}[20s]))`,
		`sum(sum_over_time(peerstat_fleet_per_second{metric="requests"}[30s]))`,
		`sum(max_over_time(peerstat_fleet_per_second{metric="requests"}[10s]))`,
	} {
		if before, awaited := value(query, now), value(query, now.Add(7*time.Second)); before == "" || awaited != before {
			t.Errorf("%s ends in %q, and after the next close in %q", query, before, awaited)
		}
	}
}
