package scrape

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

// growing serves a counter that gains by each scrape, and a gauge.
func growing(t testing.TB, by int64) (url string) {
	var n atomic.Int64
	return serve(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, "n{code=\"200\"} %d\nload %d\n", 1000+n.Add(by), by)
	})
}

func TestFiftyTargetsAddUpAndADeadOrSlowOneCostsNoOthersFigures(t *testing.T) {
	var urls []string
	for range 50 {
		urls = append(urls, growing(t, 2))
	}
	var stalls atomic.Bool
	slow := serve(t, func(w http.ResponseWriter, req *http.Request) {
		if stalls.Load() {
			<-req.Context().Done()
		}
		_, _ = io.WriteString(w, "other 0\n")
	})
	dead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "other 0\n") }))
	r := rigOf(t, Config{URLs: []string{strings.Join(urls, ","), urls[0], slow + " " + dead.URL}, Gauges: []string{"load"}, Counters: []string{"n,other"}})
	r.serve(t.Context(), nil)
	dead.Close()
	stalls.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if got := r.serve(ctx, nil); got != "gauge load=100; counter n=100 incomplete; counter other=0 incomplete" || r.last.Metrics[0].Count() != 50 {
		t.Errorf("recorded %q", got)
	}
	if problem := r.sink.Problems()[codeFailed]; !strings.Contains(problem, "before the close") || !strings.Contains(problem, "refused") {
		t.Errorf("the problem is %q", problem)
	}
}

func TestAFileOfTargetsThatChanges(t *testing.T) {
	path := filepath.Join(t.TempDir(), "targets.yml")
	a, b := strings.TrimPrefix(growing(t, 1), "http://"), strings.TrimPrefix(growing(t, 20), "http://")
	r := rigOf(t, Config{Files: []string{path}, Counters: []string{`n{job!="ignored"}`}})
	for i, step := range []struct{ file, want, problem string }{
		{"", "counter n=0 incomplete", "empty"},
		{`[{"targets": ["A"], "labels": {"job": "cart", "__meta_x": "y"}}]`, "counter n=0 incomplete", ""},
		{"\ufeff[\r\n\t{\r\n\t\t\"targets\": [\"A\", \"A\"],\r\n\t\t\"labels\": {\"job\": \"cart\"}\r\n\t}\r\n]", "counter n=1", ""},
		{"- targets: [A]\n  labels: {job: cart}\n- targets:\n  - B\n", "counter n=1 incomplete", ""},
		{"- targets: [A]\n  labels: {job: cart}\n- targets:\n  - B\n", "counter n=21", ""},
		{`[{"targets": ["A"`, "counter n=21 incomplete", "not a list"},
		{"- target: [B]", "counter n=21 incomplete", "target not found"},
		{"- targets: [B/metrics]", "counter n=21 incomplete", "__metrics_path__"},
		{"- targets: [B]", "counter n=20 incomplete", ""},
		{"- targets: [B]\n- targets: [A]\n  labels: {job: ignored}", "counter n=20", ""},
		{"[]", "counter n=0 incomplete", ""},
		{"[]", "", ""},
	} {
		testtool.Must(t, os.WriteFile(path, []byte(strings.NewReplacer("A", a, "B", b).Replace(step.file)), 0o600))
		got, problem := r.serve(t.Context(), nil), r.sink.Problems()[codeFile]
		if got != step.want || !strings.Contains(problem, step.problem) || (problem == "") != (step.problem == "") {
			t.Errorf("file %d gave %q and %q, want %q and %q", i+1, got, problem, step.want, step.problem)
		}
	}
}

func TestAFilesLabelsMakeTheURL(t *testing.T) {
	endpoints, err := parseGroups([]byte(`[{"targets": ["[::1]:99"], "labels": {"__scheme__": "https", "__metrics_path__": "\/probe", "__param_a": "b c", "n": 1, "s": "\ud83d\ude00"}}]`))
	if got := fmt.Sprint(endpoints[0].url, endpoints[0].labels); err != nil || got != "https://[::1]:99/probe?a=b+c [{n 1} {s 😀}]" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestLabelsAreKeptUnlessDropped(t *testing.T) {
	const page = "n{code=\"200\",user=\"a\",region=\"x\"} %[1]d\nn{code=\"200\",user=\"b\",region=\"x\"} %[1]d\ng{user=\"a\"} 1\ng{user=\"b\"} 2\n"
	r := rigOf(t, Config{Gauges: []string{"g"}, Counters: []string{"n"}, Rules: relabel.Rules{DropLabels: relabel.Patterns{"user"}}})
	r.step(fmt.Sprintf(page, 1))
	if got := r.step(fmt.Sprintf(page, 4)); strings.Contains(got, "g=1") || strings.Contains(got, "g=2") || !strings.Contains(r.sink.Problems()[codeSelection], "same labels") {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
	groups := r.last.Metrics[len(r.last.Metrics)-1].Query([]string{"code", "user", "exported_region"}, nil, 0).Groups
	if len(groups) != 1 || fmt.Sprint(groups[0].Labels, " ", groups[0].Total()) != `{code="200",exported_region="x"} 6` {
		t.Errorf("the groups are %+v", groups)
	}
}

func TestAURLsSecretsReachOnlyItsHost(t *testing.T) {
	var strays atomic.Int64
	other := serve(t, func(http.ResponseWriter, *http.Request) { strays.Add(1) })
	for _, location := range []string{other, "http://%zz/?api_key=hunter2", "/loop?api_key=hunter2"} {
		url := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", location)
			w.WriteHeader(http.StatusFound)
		})
		r := rigOf(t, Config{URLs: []string{strings.Replace(url, "//", "//hunter2:hunter2@", 1) + "/hunter2?api_key=hunter2#hunter2"}, Gauges: []string{"g"}})
		r.serve(t.Context(), nil)
		if problem := r.sink.Problems()[codeFailed]; problem == "" || strings.Contains(problem, "hunter2") || strays.Load() > 0 {
			t.Errorf("%s: the problem is %q, after %d stray requests", location, problem, strays.Load())
		}
	}
	if _, err := New(Config{URLs: []string{"htp://host/?api_key=hunter2"}, Gauges: []string{"g"}}, nil); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("a bad URL gives %v", err)
	}
	if newClient().Transport.(*http.Transport).Proxy != nil {
		t.Error("scrapes may go through a proxy")
	}
}

func TestAGaugeIsFlaggedWhileOneOfItsTargetsIsDown(t *testing.T) {
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "load 9000\n") }))
	r := rigOf(t, Config{URLs: []string{growing(t, 5), busy.URL}, Gauges: []string{"load"}})
	both := r.serve(t.Context(), nil)
	busy.Close()
	if one := r.serve(t.Context(), nil); both != "gauge load=9005" || one != "gauge load=5 incomplete" {
		t.Errorf("recorded %q and then %q", both, one)
	}
}

func TestAPageThatIsListedTwiceCountsOnce(t *testing.T) {
	var epoch atomic.Int64
	page := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "n", 1000+10*epoch.Load()) })
	for other, want := range map[string]string{
		strings.Replace(page, "127.0.0.1", "localhost", 1) + "/": "counter n=10",
		strings.Replace(page, "//", "//user@", 1):                "counter n=10 incomplete",
		page + "?2": "counter n=20",
	} {
		r := rigOf(t, Config{URLs: []string{page, other}, Counters: []string{"n"}})
		for i := range 4 {
			epoch.Add(1)
			got, problem := r.serve(t.Context(), nil), r.sink.Problems()[codeDoubt]
			if i > 0 && got != want || strings.Contains(problem, "same page") != strings.HasSuffix(want, "incomplete") {
				t.Errorf("with %s, epoch %d has %q and the problem %q", other, i, got, problem)
			}
		}
	}
}

func TestABadFileOfTargetsCostsOnlyItself(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "targets [old]")
	testtool.Must(t, os.Mkdir(dir, 0o700))
	write := func(name, text string) { testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	list := func(by int64) string {
		return fmt.Sprintf(`[{"targets": [%q]}]`, strings.TrimPrefix(growing(t, by), "http://"))
	}
	write("a.json", "[{")
	write("b.json", list(1))
	write("[c].yml", list(20))
	r := rigOf(t, Config{Files: []string{filepath.Join(dir, "*.json"), filepath.Join(dir, "[c].yml")}, Counters: []string{"n"}})
	check := func(want, problem string) {
		t.Helper()
		r.serve(t.Context(), nil)
		if got, have := r.serve(t.Context(), nil), r.sink.Problems()[codeFile]; got != want || !strings.Contains(have, problem) || (have == "") != (problem == "") {
			t.Errorf("recorded %q with the problem %q, want %q and %q", got, have, want, problem)
		}
	}
	check("counter n=21 incomplete", "a.json")
	write("d.json", list(300))
	check("counter n=321 incomplete", "a.json")
	write("a.json", "[]")
	check("counter n=321", "")
	testtool.Must(t, os.RemoveAll(dir))
	check("counter n=20 incomplete", "no such file")
}
