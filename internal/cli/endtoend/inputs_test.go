package endtoend

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

// each runs the cases side by side.
func each[T any](t *testing.T, cases map[string]T, run func(*testing.T, T)) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c)
		})
	}
}

// A pageCase is an endpoint whose metric is selected as n.
type pageCase struct {
	selection string
	// page has the reply to each scrape, counted from 0.
	page func(i int) string
	// whole is every epoch's figure, or 0 if none can be had. A flagged one may be less.
	whole     float64
	endpoints int
	// quiet forbids any problem with the selection, and says is one that must be there.
	quiet bool
	says  string
}

func TestScrapedPagesGiveTheirTrueFigureOrNone(t *testing.T) {
	const counter, gauge = "--scrape-counter n", "--scrape-gauge n"
	growing := func(format string) func(int) string {
		return func(i int) string { return fmt.Sprintf(format, 1000+10*i) }
	}
	fixed := func(page string) func(int) string { return func(int) string { return page } }
	each(t, map[string]pageCase{
		"new series": {selection: counter, whole: 50, page: func(i int) string {
			page := fmt.Sprintln(`n{code="200"}`, 1000+10*i)
			for code := range i {
				page += fmt.Sprintf("n{code=\"%d\"} 40\n", 500+code)
			}
			return page
		}},
		"hidden fall": {selection: counter, whole: 1001, page: func(i int) string {
			return fmt.Sprintf("n{a=\"1\"} %d\nn{a=\"2\"} %d\n", (88000+1000*i)%92000+1000, 1+i)
		}},
		"glitch": {selection: counter, whole: 10, page: func(i int) string {
			if i == 3 {
				return "n 0\n"
			}
			return fmt.Sprintln("n", 900000+10*i)
		}},
		"two workers":  {selection: counter, says: "workers", page: func(i int) string { return fmt.Sprintln("n", 1000+5*i+i%2*49000) }},
		"a day old":    {selection: gauge, page: fixed(fmt.Sprintln("n 7", time.Now().Add(-24*time.Hour).UnixMilli()))},
		"quotes":       {selection: counter + `{device!~'veth\\d+'}`, whole: 10, page: growing("n{device=\"eth0\"} %d\nn{device=\"veth7\"} %[1]d00\n")},
		"not a gauge":  {selection: gauge + "=a_total", says: "--scrape-counter", page: growing("# TYPE a counter\na_total %d\n# EOF\n")},
		"two targets":  {selection: counter, whole: 20, endpoints: 2, page: growing("n %d\n")},
		"wrong type":   {selection: counter, whole: 10, page: growing("# TYPE n gauge\nn %d\n")},
		"idle":         {selection: gauge + `,rpc --scrape-counter all{code="500"}`, whole: 7, quiet: true, page: fixed("n 7\nrpc NaN\nall{code=\"200\"} 1\n")},
		"Windows path": {selection: gauge, whole: 7, page: fixed(`n{dir="C:\Users"} 7` + "\n# EOF\n")},
	}, func(t *testing.T, c pageCase) {
		testtool.Timed(t, func(t *testing.T, attempt *testtool.Attempt) {
			began := time.Now()
			flags, scrapes := strings.Fields(c.selection), make([]atomic.Int64, max(c.endpoints, 1))
			for i := range scrapes {
				endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					page := c.page(int(scrapes[i].Add(1) - 1))
					if strings.HasSuffix(page, "# EOF\n") {
						w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
					}
					_, _ = fmt.Fprint(w, page)
				}))
				t.Cleanup(endpoint.Close)
				flags = append(flags, "--scrape", endpoint.URL)
			}
			a := startAgent(t, "edge", "fra", flags...)
			testtool.Eventually(t, func() (bool, string) {
				answers, _ := a.client.History(t.Context(), client.Query{})
				attempt.Unstalled(began) // The pages grow with each request, so a request that the test holds up changes the truth.
				seen := c.whole == 0
				for _, answer := range answers {
					figure, whole := answer.Gauges["n"].Max, answer.Gauges["n"].Coverage > 0
					if n, ok := answer.Counters["n"]; ok {
						figure, whole = float64(n.Sum.Int64()), n.Coverage > 0
					}
					if seen = seen || whole; figure > c.whole || whole && (figure != c.whole || c.whole == 0) {
						t.Fatalf("got %v, whole: %v; the truth is %v", figure, whole, c.whole)
					}
				}
				reply, err := a.client.Status(t.Context())
				testtool.Must(t, err)
				status := fmt.Sprint(reply.Problems)
				if c.quiet && strings.Contains(status, "scrape_selection") {
					t.Fatal(status)
				}
				return len(answers) > 5 && seen && strings.Contains(status, c.says), "no whole figure, or no problem: " + status
			})
		})
	})
}

// totals lists each counter's total, and the highest reading of every other metric.
func totals(answers []api.Answer) string {
	figures := map[string]float64{}
	for _, a := range answers {
		for name, c := range a.Counters {
			figures[name] += float64(c.Sum.Int64())
		}
		for _, spreads := range []map[string]api.Spread{a.Gauges, a.Distributions} {
			for name, s := range spreads {
				if s.Count > 0 {
					figures[name] = max(figures[name], s.Max)
				}
			}
		}
	}
	var list []string
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		list = append(list, fmt.Sprint(name, "=", figures[name]))
	}
	return strings.Join(list, " ")
}

func TestStatsDDialects(t *testing.T) {
	each(t, map[string][2]string{
		"ports":          {"hits.db:5432:1|c\nms,peer=db:5432:7|ms", "hits.db:5432=1 ms=7"},
		"hash":           {"Users#index.requests:100|c\nUsers#index.errors:3|c", "Users#index.errors=3 Users#index.requests=100"},
		"brackets":       {"api.[route=a,code=200]hits:1|c\napi.[route=a,code=200]errors:5|c", "api.errors=5 api.hits=1"},
		"gauge of doubt": {"a:5|g\na:-300|g\nb:100|g\nb:-30|g", ""},
		"tagged gauge":   {"queue.depth:42|g|#env:prod", "queue.depth=42"},
		"space":          {"checkout api.hits:3|c", "checkout_api.hits=3"},
	}, func(t *testing.T, c [2]string) {
		a, udp := startStatsD(t, 1)
		if got := totals(a.answersOf(t, func() { send(t, udp, c[0]) })); got != c[1] {
			t.Errorf("got %q, want %q", got, c[1])
		}
	})
}

func TestABurstOfStatsDIsWholeOrFlagged(t *testing.T) {
	t.Parallel()
	a, udp := startStatsD(t, 1)
	const sent = 20_000
	answers := a.answersOf(t, func() {
		inEpoch(0)
		a.Pause(t)
		for range sent {
			send(t, udp, "hits:1|c")
		}
		a.Signal(t, syscall.SIGCONT)
	})
	lost := slices.ContainsFunc(answers, func(a api.Answer) bool { return a.Incomplete > 0 })
	if n := counterTotal(answers, "hits"); n != sent && (!lost || n > 0 && !flagged(answers, "hits")) {
		t.Errorf("%d of %d pass for whole", n, sent)
	}
}

func TestStrayStatsDNamesPushOutNoEstablishedMetric(t *testing.T) {
	t.Parallel()
	a, udp := startStatsD(t, 1)
	send(t, udp, "requests:1|c")
	a.awaitCounter(t, "requests")
	answers := a.answersOf(t, func() {
		inEpoch(0)
		for i := range 100 {
			send(t, udp, fmt.Sprintf("stray%d:1|c", i))
		}
		send(t, udp, "requests:100|c")
	})
	if n := counterTotal(answers, "requests"); n != 100 {
		t.Errorf("%d of 100 requests", n)
	}
}

func TestLogFormats(t *testing.T) {
	type format struct {
		field, line, want string
		exit              int
	}
	each(t, map[string]format{
		"several upstreams": {"-1", "GET / 0.400, 0.012", "", 1},
		"grouped digits":    {"-1", "GET / 25 000", "", 1},
		"key":               {"-1", "GET / rt=15", "ms=15", 0},
		"quoted key":        {"-1", `GET / urt="15"`, "ms=15", 0},
		"JSON":              {"rt", `{"rt": 15}`, "ms=15", 0},
		"HAProxy":           {"2/5", "web/a 0/0/0/20/20", "ms=20", 0},
	}, func(t *testing.T, c format) {
		a := countedAgent(t)
		answers := a.answersOf(t, func() { a.expect(t, "record --stdin ms --field "+c.field, strings.NewReader(c.line+"\n"), c.exit) })
		if got := totals(answers); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	})
}

func TestAFollowedLogsNewLinesCountOnce(t *testing.T) {
	each(t, map[string]func(t *testing.T, path string, add func(string)){
		"carriage returns": func(_ *testing.T, _ string, add func(string)) { add(strings.Repeat("1\r", 510)) },
		"replaced by longer copies": func(t *testing.T, path string, add func(string)) {
			add(strings.Repeat("1\n", 500))
			for range 2 {
				inEpoch(0)
				text, err := os.ReadFile(path)
				testtool.Must(t, err)
				source := filepath.Join(t.TempDir(), "source")
				testtool.Must(t, os.WriteFile(source, append(text, "2\n3\n4\n5\n6\n"...), 0o600))
				testtool.Must(t, exec.Command(testtool.Need(t, "rsync"), source, path).Run())
			}
		},
	}, func(t *testing.T, write func(*testing.T, string, func(string))) {
		a := countedAgent(t)
		_, path, add := a.startFollower(t)
		if n := counterTotal(a.answersOf(t, func() { write(t, path, add) }), "lines"); n != 510 {
			t.Errorf("%d of 510 lines", n)
		}
	})
}
