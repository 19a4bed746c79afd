package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
)

// wideWrite is a legal body of 100,000 series with 16 labels.
func wideWrite(field, value string) string {
	r := rand.New(rand.NewPCG(1, 0))
	var body strings.Builder
	for range 12_500 {
		body.WriteString(`,{"labels":{"a":"0"`)
		for label := 'b'; label <= 'p'; label++ {
			fmt.Fprintf(&body, `,"%c":"%d"`, label, r.IntN(100_000))
		}
		fmt.Fprintf(&body, `},%q:{"w0":%s`, field, value)
		for i := 1; i < 8; i++ {
			fmt.Fprintf(&body, `,"w%d":%s`, i, value)
		}
		body.WriteString("}}")
	}
	return "[" + body.String()[1:] + "]"
}

// While the large write is at work, small ones are answered and the epochs that they name end whole.
func TestALargeWriteIsTakenBesideTheNode(t *testing.T) {
	testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
		n := newNetwork(t, 2).settle()
		p, body := n.nodes[0], wideWrite("counters", "1")
		taken := make(chan string)
		nextEpoch()
		start := time.Now()
		go func() {
			defer close(taken)
			_, text := p.do("POST", "/v1/readings", body)
			taken <- text
		}()
		small, slowest := map[int64]int64{}, time.Duration(0)
		var large api.Receipt
		for large.Epoch == 0 {
			select {
			case text := <-taken:
				large = receipt(t, text)
			case <-time.After(5 * time.Millisecond):
				sent := time.Now()
				small[p.record(`{"labels":{"route":"/"},"counters":{"small":1}}`)]++
				slowest = max(slowest, time.Since(sent))
			}
		}
		attempt.Unstalled(start)
		// A share of the large write's own time, so that it holds on a slow machine too.
		if took := time.Since(start); slowest > took/2 {
			t.Errorf("a small write waited %v of the %v that the large one took", slowest, took)
		}
		for epoch, want := range small {
			if c := n.nodes[1].final(epoch, "&metric=small").Counters["small"]; c.Sum == nil || c.Sum.Int64() != want {
				t.Errorf("epoch %d has %v of %d small writes", epoch, c.Sum, want)
			}
		}
		if c := n.nodes[1].final(large.Epoch, "&metric=w7").Counters["w7"]; c.Sum == nil || c.Sum.Int64() != 12_500 {
			t.Errorf("the large write gave %+v", c)
		}
	})
}

func receipt(t testing.TB, text string) (r api.Receipt) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &r); err != nil || !r.Counted || r.Reason != "" {
		t.Fatalf("the write got %.300s", text)
	}
	return r
}

// record posts a body that must count, and returns its epoch.
func (p *process) record(body string) int64 {
	p.t.Helper()
	_, text := p.do("POST", "/v1/readings", body)
	return receipt(p.t, text).Epoch
}

func TestARefusedWriteFlagsItsMetrics(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	var names strings.Builder
	for i := range 5001 {
		fmt.Fprintf(&names, `"n%d":1,`, i)
	}
	const big = `{"labels":{"queue":"b"},%s"gauges":{"%s":9000}}`
	epochs := map[string]int64{}
	for gauge, fault := range map[string]string{
		"negative": `"counters":{"c":-1},`,
		"bad_name": `"counters":{"a b":1},`,
		"too_many": `"counters":{` + names.String() + `"last":1},`,
	} {
		epochs[gauge] = inOneEpoch(t, func(epoch int64) {
			p.write(epoch, fmt.Sprintf(`"labels":{"queue":"a"},"gauges":{"%s":5,"spared":5}`, gauge))
			if code, text := p.do("POST", "/v1/readings", fmt.Sprintf(big, fault, gauge)); code != 400 {
				t.Fatal(code, text)
			}
		})
	}
	for gauge, epoch := range epochs {
		a := p.final(epoch, "")
		if g := a.Gauges[gauge]; g.Max != 5 || g.Incomplete != 1 || g.Coverage != 0 || a.Gauges["spared"].Coverage != 1 || len(a.Counters) > 0 {
			t.Errorf("%s: %+v", gauge, a)
		}
	}
}

func TestTheAgentsLabelKeepsAGaugesSeriesApart(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1, "--label", "pool=edge").settle().nodes[0]
	epoch := p.record(`[{"labels":{"pool":"a"},"gauges":{"g":100}},{"labels":{"pool":"b"},"gauges":{"g":28}},{"gauges":{"g":1}}]`)
	got := map[string]float64{}
	for _, group := range p.final(epoch, "&by=pool,exported_pool").Gauges["g"].Groups {
		got[group.Labels["pool"]+"/"+group.Labels["exported_pool"]] = group.Max
	}
	if want := "map[edge/:1 edge/a:100 edge/b:28]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAFeederThatFallsSilentIsMissedBesideOneThatDoesNot(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	first := testtool.InEpochs(t, time.Second, 8, func(i int, epoch int64) {
		if i == 0 {
			p.write(epoch, `"promise":{"feeder":"gone","seconds":0.1,"otherwise":{"gauges":["g"],"counters":["c"]}}`)
		} else {
			p.write(epoch, `"labels":{"feeder":"alive"},"gauges":{"g":5},"counters":{"c":5}`)
		}
	}) - 7
	for after, want := range map[int64]int{1: 1, 5: 1, 6: 0, 7: 0} {
		if a := p.final(first+after, ""); a.Gauges["g"].Incomplete != want || a.Counters["c"].Incomplete != want {
			t.Errorf("%d epochs after the silence: %+v", after, a)
		}
	}
}

func TestAWriteThatItsFeederRepeatsIsNoDrop(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	for want, body := range []string{`[{"counters":{"c":1}},{"epoch":1,"promise":{"feeder":"log"}}]`, `{"epoch":1,"counters":{"c":1}}`} {
		code, _ := p.do("POST", "/v1/readings", body)
		if drops := p.status().Drops["http_wrong_epoch"]; code != 409 || drops != uint64(want) {
			t.Errorf("%s: %d, and %d drops", body, code, drops)
		}
	}
}

func TestADoubtedGaugeKeepsItsReadingAndItsFlag(t *testing.T) {
	t.Parallel()
	const reading, doubt = `"gauges":{"g":9000}`, `"incomplete":{"gauges":["g"]}`
	for _, flags := range [][]string{nil, {"--drop-label", "pod"}} {
		p := newNetwork(t, 1, flags...).settle().nodes[0]
		written := map[int64]string{}
		for _, body := range []string{
			"{" + doubt + "},{" + reading + "}",
			"{" + reading + "},{" + doubt + "}",
			"{" + reading + "," + doubt + "}",
			"{" + reading + `,"promise":{"feeder":"gone","seconds":-5,"otherwise":{"gauges":["g"]}}}`,
		} {
			nextEpoch()
			written[p.record("["+body+"]")] = body
		}
		for epoch, body := range written {
			if g := p.final(epoch, "").Gauges["g"]; g.Max != 9000 || g.Incomplete != 1 {
				t.Errorf("%v %s: %+v", flags, body, g)
			}
		}
	}
}
