package alert

import (
	"strings"
	"testing"

	"peerstat/internal/figures/summary"
)

func served(n uint64, route, status string) *summary.Batch {
	b := summary.Batch{Counters: map[string]uint64{"requests": n}}
	b.Labels, _ = summary.NewLabels(map[string]string{"route": route, "status": status})
	return &b
}

var shorthand = strings.NewReplacer("GOOD", `peerstat_fleet_total{metric="requests",status="200"}`, "ALL", `peerstat_fleet_total{metric="requests"}`,
	"BAD", `peerstat_fleet_total{metric="requests",status=~"5.."}`)

func TestAnAlertOnLowTrafficOutlastsALongSilence(t *testing.T) {
	others := []*summary.Batch{served(100, "/a", "500"), served(100, "/b", "200")}
	for _, c := range []struct {
		rule   string
		silent []*summary.Batch
	}{
		{`expr: 'sum(rate(ALL[1m])) < 5'`, []*summary.Batch{latency(1, "/")}},
		{`expr: 'rate(peerstat_fleet_total{route="/a"}[1m]) < 5', for: 8m, labels: {severity: page}`, []*summary.Batch{latency(1, "/")}},
		{`expr: 'label_replace(rate(peerstat_fleet_total{route="/a"}[1m]), "of", "$1", "metric", "(.*)") < 5'`, []*summary.Batch{latency(1, "/")}},
		{`expr: 'sum(ALL - ALL offset 1m) == 0'`, []*summary.Batch{latency(1, "/")}},
		{`expr: 'sum(rate(GOOD[1m])) / sum(rate(ALL[1m])) < 0.1'`, others[:1]},
		{`expr: 'sum by (route) (increase(GOOD[1m])) == 0'`, others},
		{`expr: 'min without (status) (rate(GOOD[1m])) == 0'`, others},
		{`expr: 'sum by (route) (rate(GOOD[1m])) / sum by (route) (rate(ALL[1m])) < 0.1'`, others},
		{`expr: 'good < 5'}, {record: good, expr: 'sum by (route) (rate(GOOD[1m]))'`, others},
		{`expr: 'min(sum by (route) (rate(GOOD[1m]))) < 1'`, others},
		{`expr: 'min(rate(GOOD[1m])) < 1'`, others},
		{`expr: 'count(sum by (route) (rate(GOOD[1m])) == 0) - 1 == 0'`, others},
		{`expr: 'label_replace(sum by (route) (rate(GOOD[1m])), "service", "$1", "route", "/(.*)") < 1'`, others},
		{`expr: 'sum by (route) (rate(GOOD[1m])) < 1', labels: {route: '{{$labels.route}}'}`, others},
		{`expr: 'sum by (route) (changes(GOOD[1m])) == 0', for: 30s`, others},
		{`expr: 'sum by (route) (irate(GOOD[1m])) == 0', for: 30s`, others},
	} {
		t.Run(c.rule, func(t *testing.T) {
			s := newStage(t, shorthand.Replace(`rules: [{alert: A, annotations: {v: '{{$value}}'}, `+c.rule+`}]`))
			healthy := everyNode(served(100, "/a", "200"), served(100, "/b", "200"))
			s.run(12, healthy)
			s.want()
			s.run(60, everyNode(c.silent...))
			s.want("0")
			s.run(7, healthy)
			s.want()
		})
	}
}

// No evaluation sees the errors at 0.
func TestAQuietCounterKeepsNoAlertOnHighTraffic(t *testing.T) {
	for _, expr := range []string{
		`sum by (route, status) (rate(BAD[1m])) > 5`,
		`sum by (route, status) (rate(BAD[1m])) / on (route) group_left sum by (route) (rate(ALL[1m])) > 0.1`,
		`sum by (route, status) (rate(BAD[1m])) / on () group_left sum without (route) (rate(peerstat_fleet_total{metric="errors"}[1m])) > 0.1`,
	} {
		s := newStage(t, shorthand.Replace(`interval: 10m, rules: [{alert: A, expr: '`+expr+`'}]`))
		s.run(61, everyNode(served(100, "/a", "500"), served(100, "/a", "503"), errorsOf(1, "/")))
		s.want("", "")
		s.run(120, everyNode(latency(1, "/")))
		s.want()
	}
}

func TestAQuietCounterKeepsNoAlertOnItsPresence(t *testing.T) {
	for _, expr := range []string{`count(BAD) > 0`, `sum by (route) (rate(BAD[1m]))`, `(sum(rate(BAD[1m])) / 10 or sum(rate(GOOD[1m]))) < 20`} {
		s := newStage(t, shorthand.Replace(`rules: [{alert: A, expr: '`+expr+`'}]`))
		s.run(6, everyNode(served(100, "/a", "500")))
		s.want("")
		s.run(40, everyNode(served(100, "/b", "200")))
		s.want()
	}
}

func TestARetiredCounterKeepsNoAlertForGoodThatDoesNotNameIt(t *testing.T) {
	for _, c := range []struct {
		name   string
		after  []*summary.Batch
		epochs int
	}{
		{"another takes its place", []*summary.Batch{served(100, "/b", "200"), served(100, "/c", "200")}, 40},
		{"none does", []*summary.Batch{served(100, "/b", "200")}, 400},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, shorthand.Replace(`interval: 1m, rules: [{alert: A, expr: 'min(rate(ALL[1m])) < 5'}]`))
			s.run(13, everyNode(served(1, "/a", "200"), served(100, "/b", "200")))
			s.want("")
			s.run(c.epochs+6, everyNode(c.after...))
			s.want()
		})
	}
}
