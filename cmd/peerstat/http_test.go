package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// watch opens a stream now, and returns its answers. It fails the test if the stream ends.
func (p *process) watch(query string) iter.Seq[api.Answer] {
	p.t.Helper()
	reply, err := p.client.Get(p.url + "/v1/watch" + query)
	testtool.Must(p.t, err)
	p.t.Cleanup(func() { reply.Body.Close() })
	lines := bufio.NewScanner(reply.Body)
	lines.Buffer(nil, 16<<20)
	return func(yield func(api.Answer) bool) {
		for lines.Scan() {
			if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				var a api.Answer
				testtool.Must(p.t, json.Unmarshal([]byte(data), &a))
				if !yield(a) {
					return
				}
			}
		}
		p.t.Fatalf("the stream ended: %v", lines.Err())
	}
}

func TestExtremeFiguresSurviveJSON(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3).settle()
	epoch := inOneEpoch(t, func(epoch int64) {
		for _, p := range n.nodes {
			p.write(epoch, `"gauges":{"x":1.7e308},"counters":{"x":9223372036854775807}`)
		}
		n.nodes[0].write(epoch, `"distributions":{"x":[1,2]},"weighted":{"x":[{"value":100,"weight":1e6}]}`)
	})
	a := n.nodes[1].final(epoch, "&q=0,0.5")
	if g := a.Gauges["x"]; g.Sum != nil || g.Mean != 1.7e308 || g.Quantiles[1].Value != 1.7e308 || g.Coverage != 1 {
		t.Errorf("the gauge is %+v", g)
	}
	if sum := a.Counters["x"].Sum; sum.String() != "27670116110564327421" {
		t.Errorf("the counter's sum is %v", sum)
	}
	if d := a.Distributions["x"]; d.Count != 1_000_002 || d.Nodes != 1 || d.Coverage != 1.0/3 || d.Quantiles[0].Value != 1 || d.Quantiles[1].Value != 100 {
		t.Errorf("the distribution is %+v", d)
	}
}

func TestARefusedWriteTakesNothing(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	const good = `{"distributions":{"taken":[1]},`
	var names []string
	for i := range 10_000 {
		names = append(names, fmt.Sprintf(`"m%d":1`, i))
	}
	cases := []struct {
		body  string
		code  int
		cause string
	}{
		{good + `"gauges":{"g":NaN}}`, 400, "finite"},
		{good + `"gauges":{"a b":1}}`, 400, "name"},
		{good + `"gauges":{"":1}}`, 400, "name"},
		{good + `"counters":{"c":9223372036854775807}}`, 400, "overflow"},
		{good + `"weighted":{"w":[{"value":1,"weight":0}]}}`, 400, "weight"},
		{good + `"gauges":{` + strings.Join(names[:summary.Gauge.NodeLimit()+1], ",") + `}}`, 400, "too many"},
		{good + `"gauges":{` + strings.Join(names, ",") + `}}`, 400, "too many"},
		{good + `"epoch":5}`, 409, "not open"},
		{good + `"gauges":{}}` + strings.Repeat(" ", api.MaxBody), 413, "4 MiB"},
	}
	codes, texts := make([]int, len(cases)), make([]string, len(cases))
	epoch := inOneEpoch(t, func(epoch int64) {
		p.write(epoch, `"counters":{"c":1}`)
		for i, c := range cases {
			codes[i], texts[i] = p.do("POST", "/v1/readings", c.body)
		}
	})
	for i, c := range cases {
		if codes[i] != c.code || !strings.Contains(texts[i], c.cause) {
			t.Errorf("%.80s: got %d %s, want %d and %q", c.body, codes[i], texts[i], c.code, c.cause)
		}
	}
	unsized, err := p.client.Post(p.url+"/v1/readings", "", io.MultiReader(strings.NewReader(cases[len(cases)-1].body)))
	testtool.Must(t, err)
	unsized.Body.Close()
	if unsized.StatusCode != 413 {
		t.Errorf("an oversized body of no stated length got %d", unsized.StatusCode)
	}
	// A write that had no room takes nothing either, but its loss is shown.
	if a := p.final(epoch, ""); len(a.Gauges)+len(a.Distributions) != 0 || len(a.Counters) != 1 || a.Counters["c"].Sum.String() != "1" ||
		a.Incomplete != 1 || a.Dropped == nil {
		t.Errorf("the answer is %+v", a)
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).nodes[0]
	for path, cause := range map[string]string{
		"answer?q=99": "from 0 to 1", "answer?q=p99": "0.99 for p99", "answer?q=NaN": "from 0 to 1", "answer?q=0.5,": "from 0 to 1",
		"answer?wait=15": "unit", "answer?wait=-1s": "duration", "answer?epoch=x": "epoch", "answer?epoch=1&epoch=2": "once",
		"answer?epoch=1&after=1": "exclude", "answer?min_coverge=0.9": "unknown parameter", "answer?min_coverage=90": "0.9 for 90%",
		"answer?by=": "labels", "answer?match=status=503": "quotes", "answer?top=3": "by=", "answer?window=36d": "up to 35d", "answer?le=NaN": "finite", "watch?q=2": "from 0 to 1", "history?limit=0": "from 1", "names?metric=a": "takes window", "names?window=36d": "up to 35d", "readings": "takes POST", "answers": "no such route",
	} {
		if code, text := p.do("GET", "/v1/"+path, ""); code/100 != 4 || !strings.Contains(text, cause) || !json.Valid([]byte(text)) {
			t.Errorf("%s: got %d %s, want a 4xx with %q", path, code, text, cause)
		}
	}
	for _, epoch := range []int64{0, 1<<62 - 1} {
		if a := get[api.Answer](p, "/v1/answer?epoch=%d", epoch); a.Status != api.NotConverged || a.Epoch != epoch || a.Reason == "" {
			t.Errorf("epoch %d: %+v", epoch, a)
		}
	}
}

func TestReadinessAndSittingOut(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1, "--epoch", "1h").nodes[0]
	_, receipt := p.do("POST", "/v1/readings", `{"gauges":{"g":1}}`, "Content-Type", "application/x-www-form-urlencoded")
	healthy, _ := p.do("GET", "/healthz", "")
	ready, _ := p.do("GET", "/readyz", "")
	code, text := p.do("GET", "/v1/answer?wait=50ms", "")
	if !strings.Contains(receipt, `"counted":false`) || healthy != 200 || ready != 503 || code != 503 || strings.Contains(text, "gauges") {
		t.Errorf("a new node: receipt %s, healthz %d, readyz %d, answer %d %s", receipt, healthy, ready, code, text)
	}
	if ready, _ := newNetwork(t, 1).settle().nodes[0].do("GET", "/readyz", ""); ready != 200 {
		t.Errorf("a counted node: readyz %d", ready)
	}
}

func TestWaitAfterCoverageAndHistory(t *testing.T) {
	t.Parallel()
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		n := newNetwork(t, 2).settle()
		p := n.nodes[0]
		epoch := n.feed(func(epoch int64) { p.write(epoch, `"gauges":{"half":1}`) })
		a := get[api.Answer](p, "/v1/answer?epoch=%d&wait=10s", epoch)
		if attempt.Unstalled(time.Unix(epoch, 0)); a.Counted == 0 || a.Final {
			t.Errorf("wait gave %+v", a)
		}
		if a := get[api.Answer](p, "/v1/answer?after=%d", epoch+1); a.Counted == 0 || a.Epoch <= epoch+1 {
			t.Errorf("after=%d gave %+v", epoch+1, a)
		}
		if a := get[api.Answer](p, "/v1/answer?min_coverage=0.1"); a.Status != api.NotConverged {
			t.Errorf("with every feeder dead, min_coverage gave %+v", a)
		}
		first := p.final(epoch, "")
		for query, passes := range map[string]bool{
			"0.5": true, "0.51": false, "1&metric=g&metric=c": true, "1&metric=g,c": true, "1&metric=half": false, "0.1&metric=absent": false,
		} {
			code, text := p.do("GET", fmt.Sprintf("/v1/answer?epoch=%d&wait=1h&min_coverage=%s", epoch, query), "")
			if (code == 200) != passes || strings.Contains(text, "quantiles") != passes {
				t.Errorf("min_coverage=%s: %d %s", query, code, text)
			}
		}
		if first.AgeSeconds < 1.5 {
			t.Errorf("a final answer's age is %v", first.AgeSeconds)
		}
		eventually(t, "the answer ages", func() bool { return p.final(epoch, "").AgeSeconds > first.AgeSeconds })
		p.final(epoch+1, "")
		past := get[api.History](p, "/v1/history?after=%d&metric=c", epoch-1).Answers
		if len(past) < 2 || past[0].Fingerprint != first.Fingerprint || past[1].Epoch != epoch+1 || len(past[0].Gauges) != 0 || len(past[0].Counters) != 1 {
			t.Errorf("the history is %+v", past)
		}
		if last := get[api.History](p, "/v1/history?limit=1").Answers; len(last) != 1 || last[0].Epoch <= epoch {
			t.Errorf("limit=1 gave %+v", last)
		}
	})
}

func TestALostNodeHoldsRequestsAndSendsHeartbeatsButNoFigures(t *testing.T) {
	t.Parallel()
	dead := listenUDP(t).LocalAddr().String()
	for a := range newNetwork(t, 1, "--join", dead).nodes[0].watch("") {
		// The event comes at the deadline, but is not final: no peer has confirmed this node's clock.
		if a.Status != api.NotConverged || a.AgeSeconds < 1.5 || a.Final || a.Reason == "" {
			t.Errorf("the event is %+v", a)
		}
		break
	}
	quiet := newNetwork(t, 1, "--join", dead, "--epoch", "1h").nodes[0]
	reply, err := quiet.client.Get(quiet.url + "/v1/watch")
	testtool.Must(t, err)
	defer reply.Body.Close()
	// Both requests outlast the 10 s in which a request must have arrived.
	const wait = 11 * time.Second
	start := time.Now()
	if code, _ := quiet.do("GET", "/v1/answer?wait="+wait.String(), ""); code != 503 || time.Since(start) < wait {
		t.Errorf("a wait of %v ended with %d after %v", wait, code, time.Since(start))
	}
	lines := bufio.NewReader(reply.Body)
	for beats := 0; beats < 4; {
		line, err := lines.ReadString('\n')
		testtool.Must(t, err)
		if line == ": heartbeat\n" {
			beats++
		}
	}
}

func TestWatchersHaveACeilingThatLeavesRoomForWrites(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	var streams []*http.Response
	for range 256 {
		reply, err := p.client.Get(p.url + "/v1/watch")
		testtool.Must(t, err)
		defer reply.Body.Close()
		streams = append(streams, reply)
	}
	if code, text := p.do("GET", "/v1/watch", ""); code != 429 || !strings.Contains(text, "256") {
		t.Errorf("one more stream: %d %s", code, text)
	}
	p.record(`{"gauges":{"g":1}}`)
	streams[0].Body.Close()
	eventually(t, "a closed stream's place is free", func() bool { code, _ := p.do("HEAD", "/v1/watch", ""); return code == 200 })
}
