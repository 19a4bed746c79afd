package main

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/rowstore"
	"peerstat/internal/host/seal"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
	"peerstat/internal/testtool"
)

// withHistory returns a lone agent whose folder has the last 35 days. In one epoch of each hour, each of so many series counts 1.
func withHistory(t testing.TB, series int) (n *network, dir string) {
	var readings summary.Readings
	for i := range series {
		labels, err := summary.NewLabels(map[string]string{"route": fmt.Sprint("/items/", i)})
		testtool.Must(t, err)
		batch := &summary.Batch{Labels: labels, Counters: map[string]uint64{fmt.Sprint("hits", i%16): 1}}
		if i%20 == 0 {
			batch.Distributions = map[string][]float64{fmt.Sprint("ms", i/20%4): {float64(i), 1.5, 2.25, 70}}
		}
		testtool.Must(t, readings.Add(batch))
	}
	n, dir = newNetwork(t, 0), t.TempDir()
	n.start("--name", "a", "--region", "fra", "--data-dir", dir).stop()
	store := rowstore.Open(testtool.Only(t, dir, "rows-*"), 0, func(error) {})
	figures, now := body.Figures{}, time.Now().Unix()
	figures.Epochs.Length = time.Second
	leaf := readings.Freeze(summary.Origin{ID: ident.Of("fra", "old"), Name: "old"})
	var hours [settle.MetricShards][]settle.Row
	for hour := (settle.Period{Start: now - 35*86400}).In(settle.Day).In(settle.Hour); hour.End() <= now; hour.Start += 3600 {
		leaf.Epoch = hour.Start
		slices, err := figures.Split(body.Counted(leaf, body.Place{Expected: 1}).Bytes())
		testtool.Must(t, err)
		for i, part := range slices {
			if part == nil {
				continue
			}
			row := settle.Row{Key: settle.Key{Source: settle.Source(settle.TopShard(i)), Period: hour}, Weight: 1, Body: part}
			row.Body, err = figures.Over([]settle.Row{row}, nil)
			testtool.Must(t, err)
			store.Put(row)
			if hour.End() > now-int64(settle.MinutesFor/time.Second) { // A recent hour may be read by the minute.
				minute := row
				minute.Span, minute.Body = settle.Minute, part
				store.Put(minute)
			}
			if hours[i] = append(hours[i], row); hour.End()%86400 == 0 {
				row.Period, row.Weight = hour.In(settle.Day), 24
				row.Body, err = figures.Over(hours[i], nil)
				testtool.Must(t, err)
				store.Put(row)
				hours[i] = nil
			}
		}
		if hour.End()%86400 == 0 {
			testtool.Must(t, store.Sync())
		}
	}
	testtool.Must(t, store.Close())
	n.add("--name", "a", "--region", "fra", "--data-dir", dir)
	return n.settle(), dir
}

func TestDaysAreReadByEveryRouteAndOnlyUnderTheirKey(t *testing.T) {
	t.Parallel()
	// Yesterday must stay one day, in which no agent of this test has run.
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 2*time.Minute {
		time.Sleep(left + time.Second)
	}
	stored := time.Now()
	n, dir := withHistory(t, 32)
	p, yesterday := n.nodes[0], client.Query{Metrics: []string{"hits3"}, Window: 24 * time.Hour, End: client.LatestDay, By: []string{"route"}}
	a, err := p.goClient().Answer(t.Context(), yesterday)
	if err != nil || sums(a.Counters["hits3"]) != "48: /items/19=24 /items/3=24" || a.Window.Epochs != 86400 || a.Window.MissingEpochs != 86400-24 || a.Status != api.Partial {
		t.Fatalf("yesterday is %+v in %+v (%v)", a, a.Window, err)
	}
	if text := p.run("answer", "hits3", "--window", "30d", "--end", "-2d"); !strings.Contains(text, "1,440") {
		t.Errorf("a month is:\n%s", text)
	}
	midnight := time.Now().UTC().Truncate(24 * time.Hour)
	days := p.run("answer", "hits3", "--window", "3d", "--step", "1d")
	if strings.Count(days, "From ") != 3 || strings.Count(days, "  48  ") != 3 || !strings.Contains(days, "From "+midnight.AddDate(0, 0, -3).Format(time.RFC3339)) {
		t.Errorf("three days are:\n%s", days)
	}
	if text := p.run("answer", "hits3", "--window", "1h", "--end", "-2d", "--settled=false"); strings.Contains(text, "hits3") {
		t.Errorf("live answers have the past:\n%s", text)
	}
	ends := []time.Time{midnight}
	for ago := time.Duration(0); ago <= settle.MinutesFor; ago += time.Hour { // Midnight can be any of these.
		ends = append(ends, stored.Truncate(time.Hour).Add(-ago))
	}
	for _, end := range ends {
		month := url.Values{"query": {`round(sum(increase(peerstat_fleet_total{metric="hits3"}[30d])))`}, "time": {fmt.Sprint(end.Unix())}}
		if _, text := p.do("GET", "/api/v1/query?"+month.Encode(), ""); !strings.Contains(text, `"1440"`) || !strings.Contains(text, "partial") {
			t.Errorf("in PromQL the month until %v is %s", end, text)
		}
	}
	steps, err := p.goClient().History(t.Context(), client.Query{Metrics: []string{"hits3"}, Window: 34 * 24 * time.Hour, End: client.LatestDay, Step: time.Hour})
	if err != nil || len(steps) != 34*24 {
		t.Fatalf("34 days have %d hours (%v)", len(steps), err)
	}
	for i, step := range steps {
		if step.Counters["hits3"].Sum.Int64() != 2 || step.Window.FirstEpoch != steps[0].Window.FirstEpoch+3600*int64(i) {
			t.Fatalf("hour %d is %+v", i, step)
		}
	}
	for path, want := range map[string]string{
		fmt.Sprint("answer?window=5m&end=", time.Now().Unix()/3600*3600-86400+60): "on the hour", "history?step=1m&window=1d": "step=1h", "history?window=1h&end=hour": "only with step",
	} {
		if code, text := p.do("GET", "/v1/"+path, ""); code != 400 || !strings.Contains(text, want) {
			t.Errorf("%s: %d %s", path, code, text)
		}
	}

	for _, key := range []string{writeFile(t, seal.NewKey()), n.key} {
		p.stop()
		n.nodes = nil
		p = n.add("--name", "a", "--region", "fra", "--data-dir", dir, "--key-file", key)
		n.settle()
		if a, err := p.goClient().Answer(t.Context(), yesterday); err != nil || (a.Status == api.Partial && len(a.Counters) > 0) != (key == n.key) {
			t.Errorf("under the first key: %v, yesterday is %+v (%v)", key == n.key, a, err)
		}
	}
}

// BenchmarkAMonth reads 30 days of 10,000 counter series and 500 distribution series from a lone agent's disk. No two reads share a result.
func BenchmarkAMonth(b *testing.B) {
	n, _ := withHistory(b, 10_000)
	hours := 0
	for b.Loop() {
		hours++
		a := get[api.Answer](n.nodes[0], "/v1/answer?window=30d&end=-%dh&by=route", 7+hours%96)
		if len(a.Counters) != 16 || a.Counters["hits0"].Sum.Int64() != 625*720 {
			b.Fatalf("%d counters came, and the first is %v: %s", len(a.Counters), a.Counters["hits0"].Sum, a.Reason)
		}
	}
}
