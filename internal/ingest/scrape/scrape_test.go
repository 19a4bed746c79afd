package scrape

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/growth/growthtest"
)

// begin is the rig's first scrape, in seconds since 1970. Its epochs last 10 s.
const begin = 1_800_000_000

// rig is a scraper and an endpoint whose reply changes from epoch to epoch.
type rig struct {
	scraper *Scraper
	sink    *localtest.Sink
	handler atomic.Pointer[http.HandlerFunc]
	epoch   int64
	last    *summary.Summary
}

func newRig(t testing.TB, gauges, counters string) *rig {
	return rigOf(t, Config{Gauges: []string{gauges}, Counters: []string{counters}})
}

// rigOf scrapes the rig's endpoint, unless the configuration names others.
func rigOf(t testing.TB, cfg Config) *rig {
	t.Helper()
	r := &rig{sink: localtest.NewSink()}
	cfg.Epoch = 10 * time.Second
	if len(cfg.URLs)+len(cfg.Files) == 0 {
		cfg.URLs = []string{serve(t, func(w http.ResponseWriter, req *http.Request) { (*r.handler.Load())(w, req) })}
	}
	var err error
	if r.scraper, err = newScraper(cfg, r.sink, func() time.Duration { return time.Duration(begin+10*r.epoch) * time.Second }); err != nil {
		t.Fatal(err)
	}
	return r
}

func serve(t testing.TB, h http.HandlerFunc) (url string) {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func (r *rig) serve(ctx context.Context, h http.HandlerFunc) string {
	r.handler.Store(&h)
	r.scraper.scrape(ctx, r.epoch)
	return r.close()
}

func (r *rig) close() string {
	r.epoch++
	r.last = r.sink.CloseEpoch()
	return growthtest.Describe(r.last)
}

const (
	down    = "the endpoint fails"
	skipped = "the agent is paused"
)

// step scrapes one page, in which @N stands for the time N seconds after the first scrape, and @@N for the same in milliseconds.
func (r *rig) step(page string) string {
	if page == skipped {
		return r.close()
	}
	page = regexp.MustCompile(`@@?-?\d+`).ReplaceAllStringFunc(page, func(mark string) string {
		n, _ := strconv.Atoi(strings.TrimLeft(mark, "@"))
		return strconv.Itoa(begin+n) + strings.Repeat("000", strings.Count(mark, "@")-1)
	})
	return r.serve(context.Background(), func(w http.ResponseWriter, _ *http.Request) {
		if strings.HasSuffix(page, "# EOF") {
			w.Header().Set("Content-Type", openMetrics)
		}
		if page == down {
			w.WriteHeader(http.StatusBadGateway)
		}
		_, _ = io.WriteString(w, page)
	})
}

// A script is successive pages with what each must give, and the problem that is left at the end.
type script struct {
	steps   [][2]string
	problem string
}

func (s script) run(t *testing.T, r *rig) {
	t.Helper()
	for i, step := range s.steps {
		if got := r.step(step[0]); got != step[1] {
			t.Errorf("scrape %d gave %q, want %q", i+1, got, step[1])
		}
	}
	if problems := r.sink.Problems(); strings.Join(slices.Sorted(maps.Keys(problems)), " ") != s.problem {
		t.Errorf("the problems are %v, want %q", problems, s.problem)
	}
}

func TestCounters(t *testing.T) {
	const flagged, started, cpu = "counter n=0 incomplete", "\nprocess_start_time_seconds ", "\nprocess_cpu_seconds_total "
	two := func(a, b int) string { return fmt.Sprintf("n{code=\"200\"} %d\nn{code=\"503\"} %d", a, b) }
	one := func(a int) string { return fmt.Sprintf(`n{code="200"} %d`, a) }
	for name, s := range map[string]script{
		"first scrape":                     {steps: [][2]string{{"n 100", flagged}, {"n 107", "counter n=7"}, {"n 107", "counter n=0"}}},
		"failed scrape":                    {steps: [][2]string{{"n 100", flagged}, {down, flagged}, {"n 300", flagged}, {"n 301", "counter n=1"}}},
		"skipped scrape":                   {steps: [][2]string{{"n 100", flagged}, {skipped, ""}, {"n 300", flagged}, {"n 301", "counter n=1"}}},
		"no growth across a gap":           {steps: [][2]string{{"n 100", flagged}, {down, flagged}, {"n 100", "counter n=0"}}},
		"a process that is young":          {steps: [][2]string{{down, flagged}, {"n 8" + started + "@4", flagged}, {"n 9" + started + "@4", "counter n=1"}}},
		"a series that is young":           {steps: [][2]string{{down, flagged}, {"n 80000\nn_created @4", "counter n=80000"}}},
		"a young series that is too large": {steps: [][2]string{{down, flagged}, {"n 9e9\nn_created @4", flagged}}},
		"a series from the future":         {steps: [][2]string{{"other 1", ""}, {"n 8\nn_created @900", flagged}}},
		"an exporter that restarts": {steps: [][2]string{
			{"n 52000000" + started + "@-900", flagged}, {"n 53300000" + started + "@4", flagged}, {"n 54600000" + started + "@4", "counter n=1300000"},
		}},
		"an exporter that restarts on another backend": {steps: [][2]string{{"n 9e9" + started + "@-900", flagged}, {"n 8e9" + started + "@4", flagged}}},
		"a backend that comes up late":                 {steps: [][2]string{{"up 0", ""}, {"n 9000000000", flagged}, {"n 9000000100", "counter n=100"}}},
		"a second backend that comes up late":          {steps: [][2]string{{one(5), flagged}, {two(15, 9e9), "counter n=10 incomplete"}}},
		"a backend that reads 0 until it is up": {steps: [][2]string{
			{"n 0" + started + "@-900", "counter n=0"}, {"n 9000000000" + started + "@-900", flagged}, {"n 9000000100" + started + "@-900", "counter n=100"},
		}},
		"a series that changes its labels": {steps: [][2]string{
			{`n{host="a"} 500`, flagged}, {`n{host="b"} 510`, flagged}, {`n{host="b"} 520`, "counter n=10"},
		}},
		"a busy service's first errors": {steps: [][2]string{
			{one(1e6) + started + "@-900", flagged}, {one(2e6) + started + "@-900", "counter n=1000000"}, {two(2e6, 1e6) + started + "@-900", "counter n=1000000"},
		}},
		"new series":             {steps: [][2]string{{one(5), flagged}, {two(15, 40), "counter n=50"}}},
		"new series after a gap": {steps: [][2]string{{one(5), flagged}, {down, flagged}, {two(5, 40), flagged}}},
		"new metric":             {steps: [][2]string{{"other 1", ""}, {"n 5000", "counter n=5000"}}},
		"old series that the page hid": {steps: [][2]string{
			{"other 1", ""}, {"other 1", ""}, {"n 5000\nn_created @-900", flagged}, {"n 5001\nn_created @-900", "counter n=1"},
		}},
		"series that skips a scrape": {steps: [][2]string{
			{two(1, 50), flagged}, {two(2, 52), "counter n=3"}, {one(3), "counter n=1 incomplete"}, {two(4, 90), "counter n=1 incomplete"}, {two(5, 91), "counter n=2"},
		}},
		"idle series that expires": {steps: [][2]string{
			{two(1, 50), flagged}, {two(2, 50), "counter n=1"}, {one(3), "counter n=1"}, {two(4, 50), "counter n=1 incomplete"}, {two(5, 50), "counter n=1"},
		}},
		"series that comes back at 0": {steps: [][2]string{{two(0, 0), "counter n=0"}, {one(3), "counter n=3"}, {two(4, 0), "counter n=1"}}},
		"idle series that comes back with its _created": {steps: [][2]string{
			{"n 1\nn_created @-900", flagged}, {"n 1\nn_created @-900", "counter n=0"}, {"other 1", ""}, {"n 1\nn_created @-900", "counter n=0"},
		}},
		"fall that is hidden in the sum": {steps: [][2]string{
			{two(1, 91000), flagged}, {two(2, 92000), "counter n=1001"}, {two(3, 1000), "counter n=1 incomplete"},
			{two(4, 2000), "counter n=1 incomplete"}, {two(5, 3000), "counter n=1 incomplete"}, {two(6, 4000), "counter n=1001"},
		}},
		"glitch": {steps: [][2]string{
			{"n 900000", flagged}, {"n 900010", "counter n=10"}, {"n 0", flagged}, {"n 900030", flagged}, {"n 900040", flagged}, {"n 900050", "counter n=10"},
		}},
		"long glitch": {problem: codeDoubt, steps: [][2]string{
			{"n 900000", flagged}, {"n 0", flagged}, {"n 0", flagged}, {"n 0", flagged}, {"n 0", "counter n=0"}, {"n 900030", "counter n=30 incomplete"},
		}},
		"workers that share a port": {problem: codeDoubt, steps: [][2]string{
			{"n 49995", flagged}, {"n 1000", flagged}, {"n 50005", flagged}, {"n 1010", flagged}, {"n 50015", flagged}, {"n 50020", flagged}, {"n 1020", flagged},
		}},
		"workers of which the idler answers first": {problem: codeDoubt, steps: [][2]string{
			{"n 1000", flagged}, {"n 50005", flagged}, {"n 1010", flagged}, {"n 50015", flagged},
		}},
		"an outage at a source that has kept rising": {steps: [][2]string{{"n 3", flagged}, {"n 3", "counter n=0"}, {"n 4", "counter n=1"}, {"n 5004", "counter n=5000"}}},
		"an outage at a source with a start time":    {steps: [][2]string{{"n 3" + started + "@-900", flagged}, {"n 5003" + started + "@-900", "counter n=5000"}}},
		"workers with their own start times": {problem: codeDoubt, steps: [][2]string{
			{"n 1000" + started + "@-900", flagged}, {two(7, 7) + "\nn 50005" + started + "@-800", flagged},
			{"n 1010" + started + "@-900", flagged}, {"n 50015" + started + "@-800", flagged},
		}},
		"workers with like totals, forked together": {problem: codeDoubt, steps: [][2]string{
			{"n 1000" + started + "@-900.31", flagged}, {"n 1090" + started + "@-900.38", flagged}, {"n 1100" + started + "@-900.38", flagged},
			{"n 1110" + started + "@-900.38", flagged}, {"n 1120" + started + "@-900.38", flagged},
		}},
		"workers with like totals and one start time": {problem: codeDoubt, steps: [][2]string{
			{"n 1000" + cpu + "7.5" + started + "@-900", flagged}, {"n 1090" + cpu + "7.1" + started + "@-900", flagged},
		}},
		"workers with like totals and no start time": {problem: codeDoubt, steps: [][2]string{
			{"n 1090", flagged}, {"n 1000", flagged}, {"n 1010", flagged}, {"n 1020", flagged}, {"n 1030", flagged}, {"n 1140", flagged},
		}},
		"one process whose start time wobbles": {steps: [][2]string{
			{"n 1" + cpu + "1" + started + "@-900.31", flagged}, {"n 2" + cpu + "1" + started + "@-899.31", "counter n=1"}, {"n 3" + cpu + "2" + started + "@-899.317", "counter n=1"},
		}},
		"a process that is replaced as it starts": {steps: [][2]string{
			{"n 9" + cpu + "1" + started + "@-1.5", "counter n=0 incomplete"}, {"n 4" + cpu + "0" + started + "@0.9", "counter n=4 incomplete"}, {"n 5" + cpu + "0" + started + "@0.9", "counter n=1"},
		}},
		"restart": {steps: [][2]string{
			{two(100, 9) + started + "@-900", flagged}, {one(3) + started + "@5", "counter n=3 incomplete"},
			{one(4) + started + "@6", "counter n=1"}, {two(5, 40) + started + "@5", "counter n=1 incomplete"}, {two(6, 41) + started + "@5", "counter n=2"},
		}},
		"restart that takes an idle series with it": {steps: [][2]string{
			{"n 7" + started + "@-900", flagged}, {"n 7" + started + "@-900", "counter n=0"}, {"other 1" + started + "@15", flagged},
		}},
		"restart before a series' first use": {steps: [][2]string{
			{"n 7" + started + "@-900", flagged}, {"n 7" + started + "@-900", "counter n=0"}, {"other 1" + started + "@-900", ""}, {"other 1" + started + "@25", flagged},
		}},
		"restart that outgrew the base": {steps: [][2]string{{"n 10" + started + "@-900", flagged}, {"n 50" + started + "@3", flagged}}},
		"restart by a clock that is behind": {steps: [][2]string{
			{"n 10" + started + "1000", flagged}, {"n 4" + started + "1010", "counter n=4 incomplete"}, {"n 5" + started + "1011", "counter n=1"},
		}},
		"reset with a new _created": {steps: [][2]string{{"n 10\nn_created @-9", flagged}, {"n 4\nn_created @1", "counter n=4 incomplete"}}},
		"a _created that is each scrape's time": {steps: [][2]string{
			{"n 50000\nn_created @0", flagged}, {"n 50010\nn_created @10", "counter n=10 incomplete"}, {"n 50020\nn_created @20", "counter n=10 incomplete"},
		}},
		"gauge called _created": {steps: [][2]string{{"n 10\nn_created 1", flagged}, {"n 12\nn_created 7", "counter n=2"}}},
		"labels change order":   {steps: [][2]string{{`n{a="1",b="2"} 1`, flagged}, {`n{b="2",c="",a="1"} 4`, "counter n=3"}}},
		"declared a gauge":      {steps: [][2]string{{"# TYPE n gauge\nn 1", flagged}, {"# TYPE n gauge\nn 4", "counter n=3"}}},
		"not a number":          {steps: [][2]string{{"n 1", flagged}, {"n NaN", flagged}, {"n 9", flagged}, {"n 10", "counter n=1"}}},
		"not a number at first": {steps: [][2]string{{"n NaN", flagged}, {"n 9000", flagged}, {"n 9001", "counter n=1"}}},
		"fractions":             {steps: [][2]string{{"n 0.9", flagged}, {"n 1.3", "counter n=0"}, {"n 2.1", "counter n=1"}, {"n 12.9", "counter n=11"}}},
		"negligible fractions":  {steps: [][2]string{{"n 0.1", flagged}, {"n 1234.3", "counter n=1234"}}},
		"a day old":             {problem: codeSelection, steps: [][2]string{{"n 1 @@-86400", flagged}, {"n 9 @@-86390", flagged}}},
		"dated now":             {steps: [][2]string{{"n 1 @@0", flagged}, {"n 9 @@10", "counter n=8"}}},
		"dated out of step": {problem: "scrape_slow", steps: [][2]string{
			{"n 0 @@0", "counter n=0"}, {"n 70 @@7", "counter n=70 incomplete"}, {"n 190 @@19", "counter n=100 incomplete"},
			{"n 290 @@29", "counter n=100; late counter n=20"}, {"n 380 @@38", "counter n=90 incomplete"},
		}},
		"renewed every 20 s": {problem: codeSlow, steps: [][2]string{
			{"n 1 @@0", flagged}, {"n 1 @@0", flagged}, {"n 21 @@20", "counter n=10 incomplete"}, {"n 21 @@20", "counter n=10 incomplete"},
		}},
		"as saved on Windows": {steps: [][2]string{{"\ufeffn 1\r\n", flagged}, {"# TYPE n counter\r\n\r\n  n\t1.5e1 @@10 \r\n", "counter n=14"}}},
	} {
		t.Run(name, func(t *testing.T) { s.run(t, newRig(t, "", "n")) })
	}
}

func TestAScaleKeepsFractions(t *testing.T) {
	script{steps: [][2]string{
		{"seconds_sum 0.5", "counter ms=0 incomplete"}, {"seconds_sum 0.9", "counter ms=400"},
		{"seconds_sum 0.9004", "counter ms=0"}, {"seconds_sum 0.9008", "counter ms=0"}, {"seconds_sum 0.901", "counter ms=1"},
	}}.run(t, rigOf(t, Config{Counters: []string{"ms=seconds_sum"}, Scales: growth.Scales{"ms": 1000}}))
}

func TestQuietSeriesAreNoProblem(t *testing.T) {
	const page = "# TYPE rpc summary\nrpc{quantile=\"0.5\"} NaN\nhttp_total{code=\"200\"} 7\n"
	script{steps: [][2]string{{page, "counter errors=0"}}}.run(t, newRig(t, "rpc", `errors=http_total{code=~"5.."} unborn_total`))
}

func TestOldGaugesHaveNoReading(t *testing.T) {
	const none = "gauge g=0 incomplete"
	script{steps: [][2]string{{"g 1 @@-86400", none}, {"g 2 @@-30", "gauge g=0 incomplete"}, {"g 3 @@99999", none}, {"g 4 @@25", "gauge g=4"}}}.run(t, newRig(t, "g", ""))
}

func TestAnIdleCounterThatVanishesAsAnotherFallsIsMissed(t *testing.T) {
	script{problem: codeDoubt, steps: [][2]string{
		{"a 0\nb 0", "counter a=0; counter b=0"}, {"a 9\nb 0", "counter a=9; counter b=0"}, {"a 1", "counter a=0 incomplete; counter b=0 incomplete"},
	}}.run(t, newRig(t, "", "a,b"))
}

func TestAGaugesSeriesThatVanishesIsMissedForAnEpoch(t *testing.T) {
	const sms, mail = "g{queue=\"sms\"} 2\n", "g{queue=\"mail\"} 40\n"
	script{steps: [][2]string{{sms + mail, "gauge g=42"}, {sms, "gauge g=2 incomplete"}, {sms, "gauge g=2"}}}.run(t, newRig(t, "g", ""))
}

func TestSingleQuotesEscapeAsInPromQL(t *testing.T) {
	const page = "n{device=\"eth0\"} %d\nn{device=\"veth7\"} %[1]d00\n"
	script{steps: [][2]string{{fmt.Sprintf(page, 0), "counter n=0"}, {fmt.Sprintf(page, 10), "counter n=10"}}}.run(t, newRig(t, "", `n{device!~'veth\\d+'}`))
}

func TestSelections(t *testing.T) {
	const page = `# TYPE temp gauge
temp{zone="a"} 40
temp{zone="b, {c}"} -2.5
temp_max 99
# TYPE http_total counter
http_total{code="200"} %[1]d00
http_total{code="500"} %[1]d0
http_total{code="503"} %[1]d
# TYPE seconds histogram
seconds_bucket{le="1"} %[1]d
seconds_bucket{le="+Inf"} %[1]d000
seconds_count %[1]d000
unrelated{ this is broken
`
	r := newRig(t, `a=temp{zone='a'}, b = temp { zone = "b, {c}", other="", }`,
		`all=http_total errors=http_total{code=~"5.."},ok=http_total{code!~"5.."} not500=http_total{code!="500"},seconds_count,fast=seconds_bucket{le="1"}`)
	r.step(fmt.Sprintf(page, 1))
	want := "gauge a=40; gauge b=-2.5; counter all=111; counter errors=11; counter fast=1; counter not500=101; counter ok=100; counter seconds_count=1000"
	if got := r.step(fmt.Sprintf(page, 2)); got != want {
		t.Errorf("got  %s\nwant %s\n%v", got, want, r.sink.Problems())
	}
}

func TestTypeLinesMayHaveAnyBlanksAndTabs(t *testing.T) {
	for _, declaration := range []string{"#\tTYPE\tn\tcounter", "#  TYPE  n  counter", "#TYPE n counter"} {
		r := newRig(t, "n", "")
		if got := r.step(declaration + "\nn 1\n"); got != "gauge n=0 incomplete" || !strings.Contains(r.sink.Problems()[codeSelection], "--scrape-counter") {
			t.Errorf("%q: recorded %q with problems %v", declaration, got, r.sink.Problems())
		}
	}
}

// A reply with no length ends when its connection does, so only the last line feed shows that it is whole.
func TestAPageCutOffInANumberIsNotRecorded(t *testing.T) {
	for page, want := range map[string]string{"temp 1234\n": "gauge temp=1234", "temp 12": "gauge temp=0 incomplete"} {
		r := newRig(t, "temp", "")
		got := r.serve(t.Context(), func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Transfer-Encoding", "identity")
			_, _ = io.WriteString(w, page)
		})
		if cutOff := strings.Contains(r.sink.Problems()[codeFailed], "cut off"); got != want || cutOff != (page == "temp 12") {
			t.Errorf("%q: recorded %q with problems %v", page, got, r.sink.Problems())
		}
	}
}

func TestABadSelectionNamesItsFixAndSparesTheRest(t *testing.T) {
	const page = "good 1\n# TYPE n counter\nn 1\ninf +Inf\nd 1\nd 2\n# TYPE om counter\nom_total 1\n# TYPE h histogram\nh_count 1\n"
	for _, c := range []struct{ gauges, counters, want string }{
		{"n", "", "--scrape-counter"},
		{"om_total", "", "--scrape-counter"},
		{"h_count", "", "--scrape-counter"},
		{"", "om", "om_total"},
		{"", "h", "--scrape-histogram"},
		{"absent", "", "no series matches"},
		{"inf", "", "not a finite number"},
		{"d", "", "twice"},
	} {
		r := newRig(t, "good "+c.gauges, c.counters)
		flagged := "counter " + c.counters + "=0 incomplete"
		if c.gauges != "" {
			flagged = "gauge " + c.gauges + "=0 incomplete"
		}
		if got := r.step(page); got != "gauge good=1; "+flagged && got != flagged+"; gauge good=1" || !strings.Contains(r.sink.Problems()[codeSelection], c.want) {
			t.Errorf("%+v: recorded %q with problems %v", c, got, r.sink.Problems())
		}
	}
}

func TestFailures(t *testing.T) {
	repeat := func(line func(i int) string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			for i := 0; ; i++ {
				if _, err := io.WriteString(w, line(i)); err != nil {
					return
				}
			}
		}
	}
	filler := "# " + strings.Repeat("x", 4000) + "\n"
	for want, handler := range map[string]http.HandlerFunc{
		"404":                    http.NotFound,
		"larger than 64 MiB":     repeat(func(int) string { return filler }),
		"longer than 256 KiB":    repeat(func(int) string { return "xxxxxxxx" }),
		"more than 20000 series": repeat(func(i int) string { return fmt.Sprintf("n{i=\"%d\"} 1\n", i) }),
		"or 200000 buckets":      repeat(func(int) string { return "n 1\n" }),
		"check the URL's path":   func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>\n") },
		`"n 1,5"`:                func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "g 1\nn 1,5\n") },
		"302":                    func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/again", http.StatusFound) },
		"unexpected EOF": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
			_, _ = io.WriteString(w, "g 12")
		},
	} {
		r := newRig(t, "g", "n")
		if got := r.serve(t.Context(), handler); got != "gauge g=0 incomplete; counter n=0 incomplete" || !strings.Contains(r.sink.Problems()[codeFailed], want) {
			t.Errorf("%s: recorded %q with problems %v", want, got, r.sink.Problems())
		}
	}
}

func TestAStalledPageIsGivenUpAtTheClose(t *testing.T) {
	r := newRig(t, "g", "")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	got := r.serve(ctx, func(w http.ResponseWriter, req *http.Request) {
		_, _ = io.WriteString(w, "g 1\n")
		w.(http.Flusher).Flush()
		<-req.Context().Done()
	})
	if got != "gauge g=0 incomplete" || !strings.Contains(r.sink.Problems()[codeFailed], "before the close") {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

func TestBadConfigurations(t *testing.T) {
	url := []string{"http://127.0.0.1:9100/metrics"}
	for want, cfg := range map[string]Config{
		"need --scrape URL": {Gauges: []string{"a"}},
		"URL such as":       {URLs: []string{"localhost:9100"}, Gauges: []string{"a"}},
		"at least one":      {URLs: url},
		"single quotes":     {URLs: url, Gauges: []string{"a{code=200}"}},
		"or }":              {URLs: url, Gauges: []string{`a{code="200"`}},
		"not of the form":   {URLs: url, Gauges: []string{"rate(a[1m])"}},
		"regexp":            {URLs: url, Counters: []string{`a{code=~"("}`}},
		"leave out le":      {URLs: url, Histograms: []string{`a{le="1"}`}},
		"two selections":    {URLs: url, Counters: []string{`a{x="1"}`, `a{x="2"}`}},
	} {
		if _, err := New(cfg, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", cfg, err, want)
		}
	}
}

// BenchmarkScrape times whole scrapes over loopback, of one series in a hundred and of all.
func BenchmarkScrape(b *testing.B) {
	for _, c := range []struct{ series, metrics int }{{10, 1}, {5000, 1}, {20_000, 1}, {100_000, 100}} {
		var page strings.Builder
		for i := range c.series {
			fmt.Fprintf(&page, "metric_%d{route=\"/api/%d\",code=\"200\",method=\"GET\"} %d\n", i%c.metrics, i, i)
		}
		b.Run(fmt.Sprint(c.series/c.metrics, " of ", c.series), func(b *testing.B) {
			r := rigOf(b, Config{Counters: []string{"metric_0"}})
			b.ReportAllocs()
			for b.Loop() {
				r.serve(b.Context(), func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page.String()) })
			}
			if problems := r.sink.Problems(); len(problems) > 0 {
				b.Fatal(problems)
			}
		})
	}
}
