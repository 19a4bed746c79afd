package endtoend

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// requestPath returns request i of a stream in which most customers and URLs come only once. One in 10,000 is a slow customer's, and one in 500 is for a hot URL.
func requestPath(i int64) string {
	customer, url, ms := fmt.Sprint("c", i), fmt.Sprint("/item/", i), math.Exp(1.5+rand.NormFloat64()/2)
	switch {
	case i%10_000 == 1:
		customer, ms = "slow", ms+900
	case i%10 == 0:
		customer = fmt.Sprint("big", int(math.Pow(1000, rand.Float64())))
	}
	if i%500 == 3 {
		url = "/hot"
	}
	return fmt.Sprintf("%s?customer=%s&ms=%.0f", url, customer, ms)
}

// Six nginx servers log 1.2 million requests, with over a million customers and as many URLs on one distribution. One server is 40 ms slower.
func BenchmarkWhoIsSlowInNginxLogs(b *testing.B) {
	const servers, slowServer, requests = 6, 4, 1_200_000
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		ms, _ := strconv.Atoi(r.URL.Query().Get("ms"))
		more, _ := strconv.Atoi(r.Header.Get("Slower"))
		time.Sleep(time.Duration(ms+more) * time.Millisecond)
	}))
	defer backend.Close()
	var agents []*agent
	var gets []func(string) error
	for i := range servers {
		flags, slower, dir := []string{"--epoch", "10s"}, 0, b.TempDir()
		if i > 0 {
			flags = append(flags, "--join", agents[0].bind)
		}
		if i == slowServer {
			slower = 40
		}
		a, log := startAgent(b, fmt.Sprint("edge", i), []string{"ams", "fra"}[i%2], flags...), filepath.Join(dir, "timed.log")
		_, get := startNginx(b, dir,
			fmt.Sprintf(`log_format timed 'url=$uri customer=$arg_customer $request_time'; access_log %s timed; upstream app { server %s; keepalive 100; }`, log, backend.Listener.Addr()),
			fmt.Sprintf(`proxy_pass http://app; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Slower %d;`, slower))
		testtool.Start(b, a.command("record", "--follow", log, "request_ms", "--field", "-1", "--scale", "1000", "--label-field", "url=url", "--label-field", "customer=customer"))
		agents, gets = append(agents, a), append(gets, get)
	}
	agents[0].awaitCount(b, servers, servers)
	b.ResetTimer()
	var sent atomic.Int64
	var browsers errgroup.Group
	for i := range 50 * servers {
		browsers.Go(func() (err error) {
			for n := sent.Add(1); n <= requests && err == nil; n = sent.Add(1) {
				err = gets[i%servers](requestPath(n))
			}
			return err
		})
	}
	testtool.Must(b, browsers.Wait())
	b.StopTimer()

	read := func(q client.Query) (m api.Spread) {
		q.Window, q.Top = 15*time.Minute, 3
		testtool.Eventually(b, func() (bool, string) {
			a, err := agents[0].client.Answer(b.Context(), q)
			m = a.Distributions["request_ms"]
			return m.Count == requests, fmt.Sprint(m.Count, " requests are counted: ", err)
		})
		return m
	}
	for want, q := range map[string]client.Query{
		"slow": {By: []string{"customer"}, Sort: new(0.99)}, fmt.Sprint("edge", slowServer): {By: []string{"node"}, SortByTail: true}, "/hot": {By: []string{"url"}},
	} {
		m := read(q)
		first := m.Groups[0]
		b.Logf("%v: %d to %d requests, %+v of the tail from %v; no other has over %.4f", first.Labels, first.Count, max(first.Count, first.CountAtMost), *first.TailShare, *m.Tail.From, *m.Tail.UnlistedAtMost)
		if first.Labels[q.By[0]] != want {
			b.Errorf("the first is not %s", want)
		}
	}
	shown, err := agents[0].command("answer", "request_ms", "--tail", "p99", "--window", "15m", "--top", "3").CombinedOutput()
	b.Logf("%s%v", shown, err)
}
