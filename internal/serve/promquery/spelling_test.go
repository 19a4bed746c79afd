package promquery

import (
	"fmt"
	"strings"
	"testing"
)

func TestALabelMayBeQuotedAsItWasWritten(t *testing.T) {
	s := newScript(t, steady)
	for query, want := range map[string]string{
		`rate(peerstat_fleet_total{"service.name"="web", status="500"}[1m])`:            `{"service.name"="web", status="500"} 1`,
		`sum(rate(peerstat_fleet_total{"service.name"="api"}[1m]))`:                     ``,
		`sum by ("service.name") (rate(X[1m]))`:                                         `{"service.name"="web"} 3`,
		`sum without ("service.name", status) (rate(X[1m]))`:                            `3`,
		`sum by (service_name) (rate(peerstat_fleet_total{"service.name"=~"w.*"}[1m]))`: `{service_name="web"} 3`,
		`sum(rate(peerstat_fleet_total{"service.name"="web"}[1m]) / rate(X[1m]))`:       `2`,
		`sum by ("service.name") (peerstat_fleet_per_second{__window__="1m"})`:          `{"service.name"="web"} 3`,
		`sum by (to) (label_replace(rate(X[1m]), "to", "$1", "service.name", "(.*)"))`:  `{to="web"} 3`,
	} {
		s.want(now, strings.ReplaceAll(query, "X", counter), strings.ReplaceAll(want, `"service.name"=`, `service.name=`))
	}
	for _, name := range []string{"service.name", "U__service_2e_name", "service_name"} {
		if got := string(s.get("label/"+name+"/values", "end", stamp(now)).Data); got != `["web"]` {
			t.Errorf("%s has the values %s", name, got)
		}
	}
}

func TestANameThatNoSeriesHasGetsAWarning(t *testing.T) {
	s := newScript(t, steady)
	for query, advice := range map[string]string{
		`histogram_quantile(0.99, sum by (le) (rate(app_seconds_bucket[5m])))`: `peerstat_fleet_quantile{metric="app_seconds", q="0.99"}`,
		`rate(app_seconds_count[5m])`:                                          `peerstat_observations_total{metric="app_seconds"}`,
		`rate(requests[5m])`:                                                   `peerstat_fleet_total{metric="requests"}`,
		`peerstat_fleet_totals`:                                                `/api/v1/metadata`,
		`{__name__=~"http_.*"}`:                                                `/api/v1/metadata`,
		`sum by (node) (rate(` + counter + `[5m]))`:                            `/v1/answer?by=node`,
		`rate(peerstat_fleet_total{job="peerstat"}[5m])`:                       `label "job"`,
		`sum(rate(peerstat_fleet_total{code=~"5.."}[5m]))`:                     `label "code"`,
		`sum(rate(peerstat_fleet_total{code!="500"}[5m]))`:                     ``,
		`sum(rate(peerstat_fleet_total{status="404"}[5m]))`:                    ``,
		`sum by (region, metric) (rate(` + counter + `[5m]))`:                  ``,
	} {
		r := s.get("query", "query", query, "time", stamp(now))
		if r.Code != 200 || len(r.Warnings) != min(len(advice), 1) || !strings.Contains(fmt.Sprint(r.Warnings), advice) {
			t.Errorf("%s gives %d and the warnings %q, want %q", query, r.Code, r.Warnings, advice)
		}
	}
}
