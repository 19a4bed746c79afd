package scrape

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/encoding/protodelim"
)

const openMetrics = "application/openmetrics-text; version=1.0.0; charset=utf-8"

func (r *rig) stepAs(t *testing.T, contentType, page string) string {
	return r.serve(t.Context(), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		_, _ = io.WriteString(w, page)
	})
}

func TestEveryFormOfSampleInTheTextFormat(t *testing.T) {
	const page = `n %[1]d
n{a="plain"} %[1]d @@%[1]d
n {a="blanks" , b = "and a comma",}   %[1]d.0e0	@@%[1]d
n{a="C:\\DIR \"x\"\n} # {"} +%[1]d
n{"error.message"="quoted label"} %[1]d
{"n",a="quoted name"} %[1]d
{ "n" , "a"="both" } %[1]d
{"n.other"} %[1]d
{"n"="a label, not a name"} %[1]d
n_other %[1]d
`
	r := newRig(t, "", "n")
	r.step(fmt.Sprintf(page, 1))
	if got := r.step(fmt.Sprintf(page, 11)); got != "counter n=70" {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

// Some libraries write OpenMetrics whatever they are asked for.
func TestOpenMetrics(t *testing.T) {
	const page = `# TYPE temp gauge
# UNIT temp celsius
temp 4%[1]d.5 @%[1]d.789
# TYPE n counter
n_total{a="x"} %[1]d.0 # {trace_id="KOO5S4vxi0o"} 0.67
n_created{a="x"} 1520430000.123
n_total{a="\\\" } 9 # {\\"} %[1]d @%[1]d.789 # {} 1 1520879607.1
n_total %[1]d # {trace_id="}"} 1
# TYPE process_start_time_seconds gauge
process_start_time_seconds 1520430000.5 @%[1]d.789
# EOF`
	r := newRig(t, "temp", "n_total")
	r.step(fmt.Sprintf(page, 1))
	if got := r.step(fmt.Sprintf(page, 11)); got != "gauge temp=411.5; counter n_total=30" {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

func TestOpenMetricsBackslashesAndDatedPoints(t *testing.T) {
	script{steps: [][2]string{
		{`free{dir="C:\Users"} 7` + "\n# EOF", "gauge free=7"},
		{`free{dir="C:\\Users"} 1 @8` + "\n" + `free{dir="C:\Users"} 2 @9.5` + "\n# EOF", "gauge free=2"},
	}}.run(t, newRig(t, `free{dir="C:\\Users"}`, ""))
}

func TestOpenMetricsWithoutItsEndIsNotRecorded(t *testing.T) {
	r := newRig(t, "temp", "")
	if got := r.stepAs(t, openMetrics, "temp 1\n"); got != "gauge temp=0 incomplete" || !strings.Contains(r.sink.Problems()[codeFailed], "# EOF") {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

func TestASummarysQuantilesAreNoCounter(t *testing.T) {
	const page = "# TYPE rpc summary\nrpc{quantile=\"0.5\"} %[1]d\nrpc_count %[1]d\n"
	r := newRig(t, `median=rpc{quantile="0.5"}`, "rpc,rpc_count")
	r.step(fmt.Sprintf(page, 1))
	if got := r.step(fmt.Sprintf(page, 3)); got != "gauge median=3; counter rpc=0 incomplete; counter rpc_count=2" || !strings.Contains(r.sink.Problems()[codeSelection], "rpc_count") {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

// To a request without Accept-Encoding, HTTP lets a server reply in any coding.
func TestCompressionIsDeclined(t *testing.T) {
	r := newRig(t, "temp", "")
	got := r.serve(t.Context(), func(w http.ResponseWriter, req *http.Request) {
		if req.Header.Get("Accept-Encoding") == "identity" {
			_, _ = io.WriteString(w, "temp 1\n")
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		defer zipped.Close()
		_, _ = io.WriteString(zipped, "temp 1\n")
	})
	if got != "gauge temp=1" {
		t.Errorf("recorded %q with problems %v", got, r.sink.Problems())
	}
}

func TestAPageThatIsNotTextSaysSo(t *testing.T) {
	for _, c := range []struct{ header, value, want string }{
		{"Content-Encoding", "gzip", "compressed"},
		{"Content-Type", "application/vnd.google.protobuf; proto=io.prometheus.client.MetricFamily; encoding=delimited", "protobuf"},
	} {
		r := newRig(t, "temp", "")
		r.serve(t.Context(), func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(c.header, c.value)
			_, _ = io.WriteString(w, "\x02\x8b\x8b")
		})
		if !strings.Contains(r.sink.Problems()[codeFailed], c.want) {
			t.Errorf("%s: the problems are %v", c.value, r.sink.Problems())
		}
	}
}

func TestClassicHistograms(t *testing.T) {
	page := func(fast, all int, more string) string {
		return fmt.Sprintf("# TYPE h histogram\nh_bucket{le=\"+Inf\"} %d\nh_bucket{le=\"0.30\"} %d\nh_sum %[1]d\nh_count %[1]d\n", all, fast) + more
	}
	const flagged = "histogram h=0 values incomplete"
	r := rigOf(t, Config{Histograms: []string{"h_bucket"}})
	script{steps: [][2]string{{page(5, 5, ""), flagged}, {page(14, 15, "h_bucket{a=\"new\",le=\"0.3\"} 6\nh_count{a=\"new\"} 10"), "histogram h=20 values"}}}.run(t, r)
	if share := r.last.Metrics[0].Share(0.3); share.Low != 0.75 || share.High != 0.75 {
		t.Errorf("the share is %+v, want 15 of 20", share)
	}
	script{problem: codeDoubt, steps: [][2]string{{page(13, 20, ""), flagged}}}.run(t, r)
	script{problem: codeSelection, steps: [][2]string{{page(30, 21, ""), flagged}}}.run(t, r)
}

// nativePage has n observations in each of (1, 2], (8, 16] and [-1, -0.5).
func nativePage(t testing.TB, n uint64) []byte {
	var page bytes.Buffer
	for _, family := range []*dto.MetricFamily{
		{Name: new("unwanted"), Metric: []*dto.Metric{{Gauge: &dto.Gauge{Value: new(1.0)}}}},
		{Name: new("h"), Type: dto.MetricType_HISTOGRAM.Enum(), Metric: []*dto.Metric{{Histogram: &dto.Histogram{
			SampleCount: new(3 * n), SampleSum: new(11 * float64(n)), Schema: new(int32(0)),
			PositiveSpan:  []*dto.BucketSpan{{Offset: new(int32(1)), Length: new(uint32(1))}, {Offset: new(int32(2)), Length: new(uint32(1))}},
			PositiveDelta: []int64{int64(n), 0},
			NegativeSpan:  []*dto.BucketSpan{{Length: new(uint32(1))}}, NegativeDelta: []int64{int64(n)},
		}}}},
	} {
		if _, err := protodelim.MarshalTo(&page, family); err != nil {
			t.Fatal(err)
		}
	}
	return page.Bytes()
}

const protobuf = "application/vnd.google.protobuf"

func TestNativeHistograms(t *testing.T) {
	r := rigOf(t, Config{Histograms: []string{"h"}, Counters: []string{"h_count"}})
	r.stepAs(t, protobuf, string(nativePage(t, 1)))
	if got := r.stepAs(t, protobuf, string(nativePage(t, 5))); got != "counter h_count=12; histogram h=12 values" {
		t.Fatalf("recorded %q with problems %v", got, r.sink.Problems())
	}
	for le, want := range map[float64]float64{-0.5: 1.0 / 3, 1: 1.0 / 3, 2: 2.0 / 3, 8: 2.0 / 3, 16: 1} {
		if share := r.last.Metrics[1].Share(le); math.Abs(share.Low-want) > 1e-9 || math.Abs(share.High-want) > 1e-9 {
			t.Errorf("the share up to %v is %+v, want %v", le, share, want)
		}
	}
	whole := nativePage(t, 9)
	r.stepAs(t, protobuf, string(whole[:len(whole)-1]))
	if !strings.Contains(r.sink.Problems()[codeFailed], "EOF") {
		t.Errorf("a page that is cut off gives the problems %v", r.sink.Problems())
	}
}

func FuzzPage(f *testing.F) {
	f.Add(nativePage(f, 3))
	f.Add([]byte("# TYPE h histogram\nh_bucket{le=\"1\",a=\"\\U\"} 1 1.5 # {} 1\nh_count 2\n{\"n\",a=\"b\"} 1\nn_created 1e9\ng NaN\n# EOF\n"))
	r := rigOf(f, Config{Gauges: []string{"g"}, Counters: []string{"n,h_count"}, Histograms: []string{"h"}})
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, media := range []string{protobuf, "application/openmetrics-text", "text/plain"} {
			p := r.scraper.plan.newPage(r.scraper.cfg.Rules, nil, newIdentities(""))
			p.share.kept = r.scraper.room
			if p.read(bytes.NewReader(body), media, true) != nil {
				continue
			}
			round := r.scraper.newRound(r.epoch)
			r.scraper.targets[0].take(round, scraped{page: p, at: r.scraper.now()})
			if _, err := round.Record(); err != nil {
				t.Fatal(err)
			}
			r.close()
		}
	})
}

func TestACountThatOutrunsItsBucketsIsFlagged(t *testing.T) {
	page := func(buckets, count int) string {
		return fmt.Sprintf("# TYPE h histogram\nh_bucket{le=\"+Inf\"} %d\nh_count %d\n", buckets, count)
	}
	script{steps: [][2]string{
		{page(100, 100), "histogram h=0 values incomplete"}, {page(150, 160), "histogram h=50 values incomplete"}, {page(200, 210), "histogram h=50 values"},
	}}.run(t, rigOf(t, Config{Histograms: []string{"h"}}))
}

// Go's library makes a schema finer only when it resets the histogram.
func TestASchemaThatGetsFinerIsFlagged(t *testing.T) {
	r := rigOf(t, Config{Histograms: []string{"h"}})
	for _, step := range []struct {
		schema int32
		count  uint64
		want   string
	}{{0, 6, "0 values incomplete"}, {1, 20, "14 values incomplete"}, {1, 25, "5 values"}} {
		var page bytes.Buffer
		_, err := protodelim.MarshalTo(&page, &dto.MetricFamily{Name: new("h"), Type: dto.MetricType_HISTOGRAM.Enum(), Metric: []*dto.Metric{{Histogram: &dto.Histogram{
			SampleCount: &step.count, Schema: &step.schema,
			PositiveSpan: []*dto.BucketSpan{{Offset: new(int32(1)), Length: new(uint32(1))}}, PositiveDelta: []int64{int64(step.count)},
		}}}})
		if got := r.stepAs(t, protobuf, page.String()); err != nil || got != "histogram h="+step.want {
			t.Errorf("%+v: recorded %q, %v", step, got, err)
		}
	}
}
