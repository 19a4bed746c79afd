package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

func (p *process) goClient() *client.Client {
	c, err := client.New(client.Config{Address: p.url})
	testtool.Must(p.t, err)
	p.t.Cleanup(c.Close)
	return c
}

// hostile would forge a line, and clear a terminal, if it were not kept as text.
const hostile = "/\x1b[2J\n(all)  1"

// feedLabelled has node i take (i+1) times the same requests, in each of so many epochs in a row, and returns the last.
// Each also takes other series: with enough of them, all labelled metrics travel in series shards.
func (n *network) feedLabelled(others, epochs int) int64 {
	return testtool.InEpochs(n.t, time.Second, epochs, func(_ int, epoch int64) {
		for i, p := range n.nodes {
			k := uint64(i + 1)
			write := func(route, status string, requests uint64, ms ...float64) api.Readings {
				return api.Readings{
					Epoch: &epoch, Labels: map[string]string{"route": route, "status": status}, Gauges: map[string]float64{"queue": float64(k * requests)},
					Counters: map[string]uint64{"requests": k * requests}, Distributions: map[string][]float64{"ms": ms},
				}
			}
			writes := []api.Readings{
				write("/", "200", 900, 10, 20, 30), write("/cart", "200", 50, 300), write("/cart", "503", 12, 5000), write(hostile, "", 1),
			}
			for j := range others {
				writes = append(writes, api.Readings{Epoch: &epoch, Labels: map[string]string{"user": fmt.Sprint(j)}, Counters: map[string]uint64{"other": 1}})
			}
			receipt, err := p.goClient().RecordAll(n.t.Context(), writes)
			if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.StatusCode == http.StatusConflict && isOver(epoch) {
				return
			}
			if err != nil || !receipt.Counted {
				n.t.Fatalf("writing: %+v, %v", receipt, err)
			}
		}
	})
}

// inBothLayouts runs a test with too few other series for series shards, and with too many for a headline.
func inBothLayouts(t *testing.T, test func(t *testing.T, others int)) {
	t.Parallel()
	for name, others := range map[string]int{"in the headline": 0, "in series shards": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, others)
		})
	}
}

// sums writes a counter as "total: values=sum ... other=sum".
func sums(c api.Counter) string {
	text := fmt.Sprint(c.Sum, ":")
	for _, g := range c.Groups {
		var values []string
		for _, name := range slices.Sorted(maps.Keys(g.Labels)) {
			values = append(values, g.Labels[name])
		}
		text += fmt.Sprintf(" %s=%v", strings.Join(values, ","), g.Sum)
	}
	if c.Other != nil {
		text += fmt.Sprint(" other=", c.Other.Sum)
	}
	return text
}

func TestGroupsMatchesAndSharesOnEveryRoute(t *testing.T) {
	inBothLayouts(t, groupsMatchesAndSharesOnEveryRoute)
}

func groupsMatchesAndSharesOnEveryRoute(t *testing.T, others int) {
	n := newNetwork(t, 2).settle()
	p := n.nodes[0]
	events := p.watch("?by=route&top=1&metric=requests")
	epoch := n.feedLabelled(others, 2) // a fleet learns from one epoch that it has labels
	p.final(epoch, "")
	ask := func(q client.Query) api.Answer {
		q.Epoch = &epoch
		a, err := p.goClient().Answer(t.Context(), q)
		if err != nil || a.Counted != 2 || *a.Feeding != 2 {
			t.Fatalf("%+v: got %+v, %v", q, a, err)
		}
		return a
	}
	own := ask(client.Query{Own: true, By: []string{"status"}})
	if got := sums(own.Own.Counters["requests"]); got != "963: 200=950 503=12 =1" {
		t.Errorf("the node's own requests are %s", got)
	}
	for want, q := range map[string]client.Query{
		"2889:":                    {},
		"2889: 200=2850 503=36 =3": {By: []string{"status"}},
		"2889: /,200=2700 /cart,200=150 other=39": {By: []string{"route", "status"}, Top: 2},
		"36: /cart=36": {By: []string{"route"}, Match: `status=~"5..",route!="/"`},
		"3:":           {Match: `status=""`},
		"0:":           {Match: `status="404"`, MinCoverage: 1},
	} {
		if got := sums(ask(q).Counters["requests"]); got != want {
			t.Errorf("%+v: got %q, want %q", q, got, want)
		}
	}
	a := ask(client.Query{By: []string{"route"}, Match: `status="200"`, Le: []float64{250}, Quantiles: []float64{1}})
	if ms := a.Distributions["ms"]; ms.Count != 8 || ms.Shares[0].Share != 0.75 || ms.Groups[1].Quantiles[0].Value != 300 || ms.Groups[1].Shares[0].High != 0 {
		t.Errorf("the distribution is %+v", ms)
	}
	if queue := a.Gauges["queue"]; queue.Count != 4 || queue.Nodes != 2 || queue.Max != 1800 {
		t.Errorf("the gauge is %+v", queue)
	}
	if ms := ask(client.Query{Match: `route="none"`}).Distributions["ms"]; ms.Count != 0 || ms.Quantiles[0].HasValue() || ms.Min == 0 {
		t.Errorf("a distribution that nothing matches is %+v", ms)
	}

	const top = "2889: /=2700 other=189"
	past, err := p.goClient().History(t.Context(), client.Query{After: new(epoch - 1), By: []string{"route"}, Top: 1})
	if err != nil || sums(past[0].Counters["requests"]) != top {
		t.Errorf("the history is %+v, %v", past, err)
	}
	for a := range events {
		if a.Epoch == epoch && sums(a.Counters["requests"]) == top {
			break
		} else if a.Epoch > epoch+1 {
			t.Fatal("no event had the groups")
		}
	}
	table := p.run("answer", "--epoch", fmt.Sprint(epoch), "requests", "--by", "route", "--match", `status!="200"`)
	if want := `route                   OVER     COVERAGE  TOTAL  PER SECOND
/cart                   2 nodes  100%      36     36
"/\x1b[2J\n(all)  1"    2 nodes  100%      3      3
(all)                   2 nodes  100%      39     39`; !strings.Contains(strings.Join(strings.Fields(table), " "), strings.Join(strings.Fields(want), " ")) {
		t.Errorf("the table is\n%s", table)
	}
}

func TestGroupsByRegionAndOverAWindow(t *testing.T) { inBothLayouts(t, groupsByRegionAndOverAWindow) }

func groupsByRegionAndOverAWindow(t *testing.T, others int) {
	n := newNetwork(t, 2).settle()
	last := n.feedLabelled(others, 3)
	n.nodes[0].final(last, "")
	a := n.nodes[0].final(last, `&by=region,route&match=status="200"`)
	if len(a.Regions) != 2 || sums(a.Regions[0].Counters["requests"]) != "1900: /=1800 /cart=100" || sums(a.Regions[1].Counters["requests"]) != "950: /=900 /cart=50" {
		t.Errorf("the answer by region is %+v", a)
	}
	a = n.nodes[0].final(last, "&by=status&top=2&window=2s")
	if a.Status != api.Converged || *a.Window != (api.Window{FirstEpoch: last - 1, Epochs: 2}) || a.Fingerprint != "" || a.Gauges["queue"].Count != 16 ||
		sums(a.Counters["requests"]) != "5778: 200=5700 503=72 other=6" {
		t.Errorf("the window is %+v", a)
	}
	if table := n.nodes[0].run("answer", "--epoch", fmt.Sprint(last), "--window", "2s", "requests"); !strings.Contains(table, "5,778  2,889") {
		t.Errorf("the table is\n%s", table)
	}
}

func TestAnArrayOfWritesIsTakenWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	var taken []string
	epoch := inOneEpoch(t, func(epoch int64) {
		taken = nil
		p.write(epoch, `"counters":{"c":1}`)
		for _, bad := range []string{`{"labels":{"a":"` + strings.Repeat("x", 257) + `"}}`, `{"counters":{"c":9223372036854775807}}`, `{"epoch":1}`} {
			if code, text := p.do("POST", "/v1/readings", `[{"counters":{"c":10}},`+bad+"]"); code/100 != 4 {
				taken = append(taken, fmt.Sprintf("%.40s: %d %s", bad, code, text))
			}
		}
	})
	if taken != nil {
		t.Error(taken)
	}
	if a := p.final(epoch, ""); sums(a.Counters["c"]) != "1:" {
		t.Errorf("the answer is %+v", a)
	}
}

func TestCoverageLeavesOutIncompleteNodesAndCanBeOfTheCounted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4).settle()
	n.nodes[3].Kill()
	eventually(t, "an answer lacks it", func() bool { return get[api.Answer](n.nodes[0], "/v1/answer").Counted == 3 })
	p := n.nodes[0]
	epoch := inOneEpoch(t, func(epoch int64) {
		p.write(epoch, `"counters":{"all":1,"doubted":1}`)
		n.nodes[1].write(epoch, `"counters":{"all":1,"doubted":1},"incomplete":{"counters":["doubted"]}`)
	})
	a := p.final(epoch, "")
	if c := a.Counters["doubted"]; a.Counted != 3 || *a.Feeding != 2 || c.Count != 2 || c.Incomplete != 1 || c.Coverage != 0.25 || sums(c) != "2:" {
		text, _ := json.Marshal(a)
		t.Errorf("the answer is %s", text)
	}
	for query, reason := range map[string]string{
		"all":                     "2 of 4 expected nodes; gossip has settled, with 3 of 4 nodes counted: to judge only those, add coverage_of=counted",
		"all&coverage_of=counted": "", "doubted&coverage_of=counted": "1 of 3 counted nodes",
	} {
		if a := p.final(epoch, "&min_coverage=0.6&metric="+query); !strings.Contains(a.Reason, reason) || (a.Status == api.Partial) != (reason == "") {
			t.Errorf("%s: %+v", query, a)
		}
	}
	table := p.run("answer", "--epoch", fmt.Sprint(epoch), "--min-coverage", "30%", "--coverage-of", "counted")
	if !strings.Contains(table, "Feeding: only 2") || !strings.Contains(table, "1 node lost or doubt some input of doubted") {
		t.Errorf("the table is\n%s", table)
	}
}

func TestFoldedGroupsStateTrueBounds(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const length = 10 * time.Second
	p := newNetwork(t, 1, "--epoch", length.String()).nodes[0]
	var writes []api.Readings
	var total int64
	truth := map[string]uint64{}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(12_000) {
		tenant := fmt.Sprint("t", i)
		truth[tenant] = uint64(1 + 100_000/(i+1))
		total += 2 * int64(truth[tenant])
		w := api.Readings{Labels: map[string]string{"tenant": tenant}, Counters: map[string]uint64{"c": truth[tenant]}}
		if i < 600 {
			w.Weighted = map[string][]api.Observation{"d": {{Value: 2, Weight: truth[tenant]}}}
		}
		writes = append(writes, w)
	}
	// Light tenants make the counter fold between the two writes to each of the others. One of them then turns heavy.
	body, err := json.Marshal(writes)
	testtool.Must(t, err)
	bodies := []string{string(body)}
	const light = 50_000
	for part := range summary.Counter.SeriesLimit() / light {
		bodies, total = append(bodies, "["+listOf(light, func(i int) string {
			return fmt.Sprintf(`{"labels":{"tenant":"l%d"},"counters":{"c":1}}`, part*light+i)
		})+"]"), total+light
	}
	bodies, total = append(bodies, string(body), `{"labels":{"tenant":"l0"},"counters":{"c":999}}`), total+999
	truth["l0"] = 500
	var epoch int64
	for taken := 0; taken < len(bodies); {
		if taken == 0 {
			epoch = testtool.NextEpoch(length, 20*time.Millisecond)
		}
		var receipt api.Receipt
		_, text := p.do("POST", "/v1/readings", bodies[taken])
		testtool.Must(t, json.Unmarshal([]byte(text), &receipt))
		if taken++; receipt.Epoch != epoch || !receipt.Counted {
			taken = 0
		}
	}
	final := func(query string) (a api.Answer) {
		for ; !a.Final; time.Sleep(length / 10) {
			a = get[api.Answer](p, "/v1/answer?epoch=%d%s", epoch, query)
		}
		return a
	}

	a := final("&by=tenant&le=2")
	c, short := a.Counters["c"], 0
	if c.Other == nil {
		t.Fatalf("nothing is folded in an answer that is %s: %s", a.Status, a.Reason)
	}
	sum := c.Other.Sum.Int64()
	for _, g := range c.Groups {
		want := cmp.Or(2*truth[g.Labels["tenant"]], 1)
		if sum += g.Sum.Int64(); g.Sum.Uint64() > want || cmp.Or(g.SumAtMost, g.Sum).Uint64() < want {
			t.Fatalf("%+v is truly %d", g, want)
		}
		if g.SumAtMost != nil {
			short++
		}
	}
	if sum != total || c.Sum.Int64() != total || c.SumAtMost != nil || short == 0 || c.Groups[0].Labels["tenant"] != "t0" {
		t.Errorf("of %d the groups, %d of them short, add up to %d and the metric to %v", total, short, sum, c.Sum)
	}
	for _, g := range a.Distributions["d"].Groups {
		want := 2 * truth[g.Labels["tenant"]]
		if g.Count > want || max(g.Count, g.CountAtMost) < want || *cmp.Or(g.SumAtMost, g.Sum) < float64(2*want) || g.Shares[0].High != 1 ||
			g.Quantiles[0].HasValue() != (g.Quantiles[0].RankError <= 0.01) {
			t.Fatalf("%+v truly has %d readings", g, want)
		}
	}
	if c := final(`&match=tenant="t11999"`).Counters["c"]; cmp.Or(c.SumAtMost, c.Sum).Uint64() < 2*truth["t11999"] {
		t.Errorf("a folded tenant is %+v", c)
	}
}

func TestUnreachedSeedsAreShown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 0)
	n.add("--bind", testtool.LastingAddress(t))
	n.settle()
	dead := []string{listenUDP(t).LocalAddr().String(), listenUDP(t).LocalAddr().String()}
	n.nodes[0].Kill()
	seeds := n.nodes[0].bind + "," + strings.Join(dead, ",")
	p := n.start("--bind", n.nodes[0].bind, "--join", seeds)
	n.start("--join", seeds)
	var a api.Answer
	eventually(t, "both are counted", func() bool { a = get[api.Answer](p, "/v1/answer"); return a.Counted == 2 })
	if table := p.run("answer"); a.Status != api.Partial || !slices.Contains(a.UnreachedSeeds, dead[0]) || !strings.Contains(table, dead[1]) {
		t.Errorf("the answer is %+v, and the table\n%s", a, table)
	}
}
