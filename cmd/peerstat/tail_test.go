package main

import (
	"fmt"
	"strings"
	"testing"

	"peerstat/api"
)

func TestTheTailByNodeAndInOneRegion(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4).settle()
	var slowEpoch int64
	for i, p := range n.nodes { // n1 and n3 are in gru, and n3 is slow for one route.
		cart := []int{20, 20, 900, 20}[i]
		epoch := p.record(fmt.Sprintf(`[{"labels":{"route":"/"},"distributions":{"ms":[10,10,10]}},{"labels":{"route":"/cart"},"distributions":{"ms":[%d]}},
			{"gauges":{"load":%[1]d},"counters":{"requests":4}},{"labels":{"node":"pod"},"gauges":{"own":1}}]`, cart))
		if cart == 900 {
			slowEpoch = epoch
		}
	}
	p := n.nodes[1]
	// until reads the last minute until a query's figures are as wanted.
	until := func(query, want string, figures func(api.Answer) string) {
		t.Helper()
		eventually(t, query+" gives "+want, func() bool { return figures(get[api.Answer](p, "/v1/answer?window=1m&%s", query)) == want })
	}
	first := func(m api.Spread) string {
		if len(m.Groups) == 0 {
			return ""
		}
		return fmt.Sprint(m.Count, m.Groups[0].Labels, m.Groups[0].Count, m.Groups[0].Max, *m.Groups[0].TailShare, *m.Tail.From, *m.Tail.UnlistedAtMost)
	}
	ms := func(a api.Answer) string { return first(a.Distributions["ms"]) }
	until("by=node&sort=p99&top=1", "16 map[node:n3 region:gru] 4 900 {1 1 1} 900 0", ms)
	until("by=route&sort=tail", "16 map[route:/cart] 4 900 {1 1 1} 900 0", ms)
	until(`by=node&sort=tail&top=1&match=region="fra"`, "8 map[node:n2 region:fra] 4 20 {0.5 0.5 0.5} 20 0.5", ms)
	until("by=node&sort=tail", "4 map[node:n3 region:gru] 1 900 {1 1 1} 900 0, 4 map[node:pod] 4 1 {1 1 1} 1 0", func(a api.Answer) string {
		return first(a.Gauges["load"]) + ", " + first(a.Gauges["own"])
	})
	until(`match=region!="fra",route="/cart"`, "2 20 900 0", func(a api.Answer) string {
		return fmt.Sprint(a.Distributions["ms"].Count, a.Distributions["ms"].Min, a.Distributions["ms"].Max, len(a.Regions))
	})
	until(`match=region=~"f.*"`, "8", func(a api.Answer) string { return a.Counters["requests"].Sum.String() })

	if a := p.final(slowEpoch, `&match=region="gru"`); a.Expected != 2 || a.Gauges["load"].Max != 900 {
		t.Errorf("one epoch of gru is %+v", a)
	}
	if a := get[api.Answer](p, `/v1/answer?epoch=%d&match=region="ams"`, slowEpoch); a.Status != api.NotConverged || !strings.Contains(a.Reason, `"fra", "gru"`) {
		t.Errorf("a region that does not exist gives %+v", a)
	}
	p.prints(fmt.Sprint("answer ms --tail p99 --top 2 --epoch ", slowEpoch), `(?m)^gru .* 100%$`, `(?m)^n3 +gru +4 observations .* 100%$`, `(?m)^/cart .* 100%$`, `from 900 \(p99\) up`)
}
