package promquery

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/host/budget"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

func TestSeriesAndLabelsAreListed(t *testing.T) {
	s := newScript(t, steady)
	for _, c := range []struct{ route, match, want string }{
		{"labels", "", `["__name__","kind","metric","region","service_name","status"]`},
		{"labels", "peerstat_answer_counted_nodes", `["__name__"]`},
		{"label/metric/values", "", `["requests"]`},
		{"label/region/values", "", `["fra","sin"]`},
		{"label/service_name/values", "", `["web"]`},
		{"label/status/values", counter, `["200","500"]`},
		{"label/region/values", `peerstat_fleet_total{status="500"}`, `["sin"]`},
		{"label/none/values", "", `[]`},
		{"label/__name__/values", `{status="500"}`, `["peerstat_fleet_per_second","peerstat_fleet_sum_in_epoch","peerstat_fleet_total"]`},
		{"series", `peerstat_fleet_total{status="500"}`,
			`[{"__name__":"peerstat_fleet_total","metric":"requests","region":"sin","service_name":"web","status":"500"}]`},
	} {
		pairs := []string{"start", stamp(now.Add(-5 * time.Minute)), "end", stamp(now)}
		if c.match != "" {
			pairs = append(pairs, "match[]", c.match)
		}
		if r := s.get(c.route, pairs...); string(r.Data) != c.want || r.Warnings != nil {
			t.Errorf("%s of %s is %s, want %s: %q %s", c.route, c.match, r.Data, c.want, r.Warnings, r.Error)
		}
	}
	if r := s.get("metadata", "metric", "peerstat_fleet_total"); !strings.HasPrefix(string(r.Data), `{"peerstat_fleet_total":[{"type":"counter","help":"A counter`) {
		t.Errorf("the metadata is %s", r.Data)
	}
	if r := s.get("query", "query", "peerstat_fleet_per_second", "time", stamp(now), "limit", "1"); strings.Count(string(r.Data), "status") != 1 || len(r.Warnings) != 1 {
		t.Errorf("with a limit the result is %s, with the warnings %q", r.Data, r.Warnings)
	}
}

func TestTheVersionIsThatOfTheEngine(t *testing.T) {
	modules, err := os.ReadFile("../../../go.mod")
	testtool.Must(t, err)
	if want := "github.com/prometheus/prometheus v0." + strings.Replace(version, ".", "", 1) + "\n"; !strings.Contains(string(modules), want) {
		t.Errorf("go.mod lacks %s", want)
	}
}

func TestBadAndOversizedRequestsAreRefused(t *testing.T) {
	s := newScript(t, steady)
	instant := func(query string) []string { return []string{"query", "time", stamp(now), "query", query} }
	doubled := "vector(1)"
	for range 40 {
		doubled = `label_join(` + doubled + `, "a", "x", "a", "a")`
	}
	for want, c := range map[string]struct {
		code int
		args []string
	}{
		"parse error":          {400, instant(`sum(`)},
		"longer than 16 KiB":   {400, instant(strings.Repeat("(", 20_000))},
		"it is too large":      {400, instant(`x{a=~ # a comment` + "\n" + `"` + strings.Repeat("a{1000}", 60) + `"}`)},
		"Unicode classes":      {400, instant(`label_replace(x, "a", "", "a", "` + strings.Repeat(`\\pL`, 100) + `")`)},
		"up to 64 values":      {400, instant(doubled)},
		"a span of up to 35d":  {400, instant(`peerstat_fleet_max{__window__="1y"}`)},
		"takes only =":         {400, instant(`peerstat_fleet_max{__merge__!="a"}`)},
		"subqueries have over": {422, instant(`max_over_time(vector(1)[30d:1ms])`)},
		"over 16 MiB":          {422, instant(`max_over_time(peerstat_answer_epoch[10m:1ms])`)},
		`"time"`:               {400, []string{"query", "query", "1", "time", "NaN"}},
		`"timeout"`:            {400, []string{"query", "query", "1", "timeout", "-1"}},
		`"limit"`:              {400, []string{"labels", "limit", "-1"}},
		`"match[]"`:            {400, []string{"series"}},
		`"step": write`:        {400, []string{"query_range", "query", "1", "start", "0", "end", "1", "step", "0"}},
		"11,000 steps":         {400, []string{"query_range", "query", "1", "start", "0", "end", "20000", "step", "1"}},
		"before start":         {400, []string{"query_range", "query", "1", "start", "9", "end", "1", "step", "1"}},
		"no such route":        {404, []string{"admin/tsdb/delete_series"}},
	} {
		if r := s.get(c.args[0], c.args[1:]...); r.Code != c.code || !strings.Contains(r.Error, want) {
			t.Errorf("%.100q gives %d %q, want %d %q", c.args, r.Code, r.Error, c.code, want)
		}
	}
}

func TestALargeQueryWaitsForTheAgentsMemoryAndGivesItBack(t *testing.T) {
	s := newScript(t, steady)
	const large = `count_over_time(vector(1)[1d:1s])`
	others := s.view.Memory.For(budget.Reading)
	testtool.Must(t, others.Grow(t.Context(), render.SharedBytes))
	if r := s.get("query", "query", large, "timeout", "50ms"); r.Code != http.StatusServiceUnavailable || r.ErrorType != "timeout" {
		t.Errorf("with no memory free it gives %+v", r)
	}
	s.want(now, `peerstat_answer_counted_nodes`, `2`)
	others.Keep(1)
	s.want(now, large, `86400`)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testtool.Must(t, s.view.Memory.For(budget.Reading).Grow(ctx, render.SharedBytes-1))
}

func FuzzAnyQueryGetsAResultOrAReason(f *testing.F) {
	for _, query := range []string{
		`{__name__=~".+", __window__="25s", region=~".*", le="1"}`, `{metric=~".*", __merge__="region,route", region="none"}`,
		`{__name__=~"peerstat_answer.*"}[1m] offset -30s`, `rate(peerstat_fleet_total[1ms] @ 1)`, `increase(peerstat_folded_total[3m] offset 100y)`,
		`max_over_time(timestamp(peerstat_fleet_total)[1s:1m])`, `"text"`, `absent_over_time({metric=""}[20s] @ 1e12)`,
		`max_over_time(min_over_time(rate(peerstat_fleet_total[30s] offset -1h)[1m:7s])[1m:] @ start())`,
	} {
		f.Add(query, uint16(7))
	}
	f.Fuzz(func(t *testing.T, query string, step uint16) {
		s := newScript(t, func(epoch int64, region string) []*summary.Batch {
			if epoch < ago(3*time.Minute) || epoch%7 == 0 {
				return nil
			}
			return append(steady(epoch, region), routes(epoch, region)...)
		})
		s.cut, s.replicasGone = span{ago(90 * time.Second), ago(time.Minute)}, span{newest - 1, newest - 1}
		for _, route := range []string{"query", "query_range"} {
			r := s.get(route, "query", query, "time", stamp(now), "start", stamp(now.Add(-4*time.Minute)), "end", stamp(now.Add(time.Minute)), "step", fmt.Sprint(step))
			if r.Code != http.StatusOK && (r.Error == "" || strings.Contains(r.Error, "unexpected error")) { // That is what the engine makes of a panic.
				t.Errorf("%s gives %+v", route, r)
			}
		}
	})
}

func TestListsTakePrometheussEarliestAndLatestTimes(t *testing.T) {
	s := newScript(t, func(epoch int64, region string) []*summary.Batch {
		if epoch < ago(time.Minute) {
			return nil
		}
		return steady(epoch, region)
	})
	for start, end := range map[string]string{"-292273086-05-16T16:47:06Z": "292277025-08-18T07:12:54.999999999Z", "-9223309901257974": "9223309901257974"} {
		if r := s.get("label/status/values", "match[]", counter, "start", start, "end", end); string(r.Data) != `["200","500"]` {
			t.Errorf("from %s to %s it gives %d %s %s", start, end, r.Code, r.Data, r.Error)
		}
	}
}

func TestTheLabelsThatAQueryMakesAreBounded(t *testing.T) {
	s := newScript(t, func(int64, string) (all []*summary.Batch) {
		for i := range 3000 {
			all = append(all, requests(1, "t", fmt.Sprint(i)))
		}
		return all
	})
	const x = `peerstat_fleet_per_second`
	long := strings.Repeat("x", 8000)
	for query, want := range map[string]int{
		`label_join(` + x + `, "a", "` + long + `"` + strings.Repeat(`, "t"`, 8) + `)`:              http.StatusBadRequest,
		`label_join(` + x + `, "a", "` + long + `", "t", "t")`:                                      http.StatusUnprocessableEntity,
		x + ` * on () group_left (a) label_replace(vector(1), "a", "` + long + `", "", "")`:         http.StatusUnprocessableEntity,
		`label_replace(` + x + `, "` + long + `", "a", "", "")`:                                     http.StatusUnprocessableEntity,
		`count_values by (t) ("` + long + `", ` + x + `)`:                                           http.StatusUnprocessableEntity,
		`max_over_time(count_values("` + long + `", vector(time()))[1h:1s])`:                        http.StatusUnprocessableEntity,
		`label_join(` + x + `, "a", "x"` + strings.Repeat(`, "t"`, 60) + `)`:                        http.StatusOK,
		`count_values by (a) ("v", label_replace(` + x + `, "a", "$1 and $2", "t", "(.)(.*)")) > 0`: http.StatusOK,
	} {
		if r := s.get("query", "query", "count("+query+")", "time", stamp(now)); r.Code != want {
			t.Errorf("%s gives %d %s, want %d", strings.ReplaceAll(query, long, "LONG"), r.Code, r.Error, want)
		}
	}
}
