package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// manySeries is the most series that one body has.
const manySeries = 50_000

// wantManySeries reads them a tenth at a time. The writers have each given series i the amount i+1.
func (p *process) wantManySeries(query string, writers int) {
	p.t.Helper()
	for digit := range 10 {
		groups := get[api.Answer](p, `/v1/answer?metric=hits&by=key&top=10000&match=key=~".*%d"&%s`, digit, query).Counters["hits"].Groups
		if len(groups) != manySeries/10 {
			p.t.Fatalf("%s has %d keys that end in %d", query, len(groups), digit)
		}
		for _, g := range groups {
			var i int
			_, err := fmt.Sscanf(g.Labels["key"], "customer-%d", &i)
			if err != nil || g.Sum.String() != fmt.Sprint(writers*(i+1)) || g.SumAtMost != nil {
				p.t.Fatalf("%s has the group %+v", query, g)
			}
		}
	}
}

func TestFiftyThousandSeriesOfOneCounterStayExact(t *testing.T) {
	testtool.Long(t)
	const length = 10 * time.Second
	n := newNetwork(t, 0) // not in parallel, since it is busy
	var commands [][]string
	for range 4 {
		commands = append(commands, n.command("--epoch", length.String(), "--data-dir", t.TempDir()))
		n.nodes = append(n.nodes, launch(t, nil, commands[len(commands)-1]...).awaitStart())
	}
	time.Sleep(2 * length)
	reader := n.settle().nodes[0]
	body := "[" + listOf(manySeries, func(i int) string {
		return fmt.Sprintf(`{"labels":{"key":"customer-%d"},"counters":{"hits":%d}}`, i, i+1)
	}) + "]"
	write := func(p *process) {
		if code, text := p.do("POST", "/v1/readings?sync=true", body); code != 200 {
			t.Fatalf("a write got %d %s", code, text)
		}
	}
	opens := time.Now().Truncate(length).Add(length)
	time.Sleep(time.Until(opens) + 50*time.Millisecond)
	for _, p := range n.nodes[1:] {
		write(p)
	}
	n.nodes[3].Kill() // Only its log has the write.
	n.nodes[3] = launch(t, nil, commands[3]...).awaitStart()

	time.Sleep(time.Until(opens.Add(length * 5 / 2)))
	epoch := fmt.Sprint("epoch=", opens.UnixNano()/int64(length))
	reader.wantManySeries(epoch, 2)

	end := opens.Truncate(time.Minute).Add(time.Minute)
	window := "window=1m&end=" + end.UTC().Format(time.RFC3339)
	time.Sleep(time.Until(end.Add(2 * length)))
	for get[api.Answer](reader, "/v1/answer?metric=hits&%s", window).Counters["hits"].Sum.String() != fmt.Sprint(3*int64(manySeries*(manySeries+1)/2)) {
		if time.Since(end) > 3*time.Minute {
			t.Fatal("the window has not settled")
		}
		time.Sleep(2 * time.Second)
	}
	reader.wantManySeries(window, 3)

	for page := ""; strings.Count(page, `key="customer-`) < manySeries/10; time.Sleep(length) {
		if time.Since(end) > 4*time.Minute {
			t.Fatalf("the page begins %.500s", page)
		}
		write(n.nodes[1])
		_, page = reader.do("GET", `/metrics/fleet?metric=hits&by=key&top=10000&match=key=~".*7"`, "")
	}
	for i, p := range n.nodes {
		t.Logf("the peak of node %d is %.0f MB", i, p.peakMB())
		if p.peakMB() > memoryCeiling && !raceDetector() {
			t.Errorf("node %d took %.0f MB", i, p.peakMB())
		}
	}
}
