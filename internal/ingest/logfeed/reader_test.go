package logfeed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"peerstat/api"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

func TestEveryLineEndingGivesTheSameNumbersAndLineNumbers(t *testing.T) {
	t.Parallel()
	const lines = follow.MaxLine * 3 / 4 // together far longer than one line may be
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		text := strings.Repeat("7"+ending, lines) + ending + "seven" + ending
		for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			var splitter lineSplitter
			sevens, others := 0, ""
			pipe := follow.NewPipe(t.Context(), input)
			for chunk, err := pipe.Next(); err == nil; chunk, err = pipe.Next() {
				for line, err := range splitter.lines(chunk.Text) {
					if string(line) == "7" && err == nil {
						sevens++
					} else {
						others += fmt.Sprintf("%d: %s", splitter.number, line)
					}
				}
			}
			if sevens != lines || others != fmt.Sprint(lines+2, ": seven") {
				t.Errorf("%q: %d numbers, and %q", ending, sevens, others)
			}
		}
	}
}

func TestALineThatEndsInACarriageReturnIsNotHeldBack(t *testing.T) {
	input, log := io.Pipe()
	defer log.Close()
	pipe := follow.NewPipe(t.Context(), input)
	_, _ = io.WriteString(log, "7\r")
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		chunk, err := pipe.Next()
		testtool.Must(t, err)
		if string(chunk.Text) == "7\r" {
			return
		}
	}
	t.Error("the number waits for more input")
}

func TestLinesAreGatheredByTheirLabels(t *testing.T) {
	r, err := NewReader(Config{
		Labels: map[string]string{"app": "shop"}, LabelFields: map[string]string{"route": "path", "status": "status"},
		Metrics: []Metric{{Distribution: "ms", Field: "ms"}, {CountLines: "n"}},
	})
	testtool.Must(t, err)
	testtool.Must(t, r.add([]byte(`{"msg":"started"}`)))
	if r.misspelt() == nil {
		t.Error("no line has had the key, and that goes unsaid")
	}
	for _, line := range []string{`{"path":"/a?x=1","status":200,"ms":1}`, `path=/a status=200 ms=2`, `{"path":"/a","status":499}`, `  at main.go:1`} {
		testtool.Must(t, r.add([]byte(line)))
	}
	writes, numbers := r.take()
	var got []string
	for _, w := range decode(t, writes) {
		got = append(got, fmt.Sprint(w.Labels, w.Counters, w.Distributions))
	}
	slices.Sort(got)
	want := []string{"map[app:shop route:/a status:200] map[n:2] map[ms:[1 2]]", "map[app:shop route:/a status:499] map[n:1] map[]"}
	if !slices.Equal(got, want) || numbers != 2 || r.misspelt() != nil {
		t.Errorf("%d numbers in %q", numbers, got)
	}
}

func decode(t *testing.T, w writes) (all []api.Readings) {
	t.Helper()
	testtool.Must(t, json.Unmarshal(w.with(api.Readings{}), &all))
	return all[:len(all)-1]
}

// There are more groups than the reader remembers, and a busy one.
func TestNoLineIsInTwoRequestsOrInNone(t *testing.T) {
	r, err := NewReader(Config{LabelFields: map[string]string{"l": "1"}, Metrics: []Metric{{Set: "s", Field: "2"}, {Distribution: "d", Field: "2"}, {Sum: `"n"`, Field: "2"}}})
	testtool.Must(t, err)
	owed := map[string]int{}
	for i := range 30_000 {
		label := fmt.Sprint(`é\"`, strings.Repeat("x", 200), i%2*i%25_000)
		testtool.Must(t, r.add(fmt.Append(nil, label, " ", i)))
		if owed[label] += 2*i + 1; !r.full() && i < 29_999 {
			continue
		}
		writes, _ := r.take()
		for _, w := range decode(t, writes) {
			owed[w.Labels["l"]] -= int(w.Counters[`"n"`]) + len(w.Sets["s"])
			for _, v := range w.Distributions["d"] {
				owed[w.Labels["l"]] -= int(v)
			}
		}
	}
	for label, n := range owed {
		if n != 0 {
			t.Fatalf("%s is off by %d", label, n)
		}
	}
}

func FuzzLineEnd(f *testing.F) {
	f.Add([]byte("a\rb\n"), 511)
	f.Add([]byte("\nb\r"), 512)
	f.Fuzz(func(t *testing.T, text []byte, before int) {
		text = append(make([]byte, uint(before)%2000), text...)
		if got, want := lineEnd(text), bytes.IndexAny(text, "\r\n"); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	})
}

func gather(t *testing.T, cfg Config, lines ...string) (writes, faults []string) {
	t.Helper()
	r, err := NewReader(cfg)
	testtool.Must(t, err)
	for _, line := range lines {
		if err := r.add([]byte(line)); err != nil {
			faults = append(faults, err.Error())
		}
	}
	taken, _ := r.take()
	for _, w := range decode(t, taken) {
		writes = append(writes, fmt.Sprint(w.Labels, w.Counters, w.Distributions))
	}
	slices.Sort(writes)
	return writes, faults
}

func TestEachMetricHasItsOwnLabels(t *testing.T) {
	type m = map[string]string
	got, faults := gather(t, Config{Metrics: []Metric{
		{Distribution: "ms", Field: "rt", Scale: new(1000.0), LabelFields: m{"route": "path"}},
		{Sum: "busy", Field: "rt", Scale: new(1000.0), LabelFields: m{"route": "path"}},
		{CountLines: "n", LabelFields: m{"status": "status"}},
		{Sum: "bytes", Field: "in", Labels: m{"way": "in"}},
		{Sum: "bytes", Field: "out", Labels: m{"way": "out"}},
	}}, "path=/a status=200 rt=0.5 in=1 out=10", "path=/a status=500 rt=- in=2 out=-", "path=/b status=200 rt=0.25 in=4", "starting up")
	want := []string{
		"map[route:/a] map[busy:500] map[ms:[500]]", "map[route:/b] map[busy:250] map[ms:[250]]",
		"map[status:200] map[n:2] map[]", "map[status:500] map[n:1] map[]", "map[way:in] map[bytes:7] map[]", "map[way:out] map[bytes:10] map[]",
	}
	if !slices.Equal(got, want) || faults != nil {
		t.Errorf("got %q, %q", got, faults)
	}
}

func TestASumTakesOnlyWholeNumbersAndSpoilsNoOtherMetric(t *testing.T) {
	cfg := Config{Metrics: []Metric{{Sum: "ms", Scale: new(1000.0)}, {CountLines: "n"}}}
	lines := []string{"0.0005", "-1", "1e12", "seven"}
	for ms := range 10_000 {
		lines = append(lines, fmt.Sprintf("%d.%03d", ms/1000, ms%1000))
	}
	if got, faults := gather(t, cfg, lines...); got[0] != "map[] map[ms:49995000 n:10004] map[]" || len(faults) != 4 {
		t.Errorf("got %q, %q", got, faults)
	}
}

func TestAFullReaderFitsOneRequest(t *testing.T) {
	var cfg Config
	for i := range maxMetrics {
		cfg.Metrics = append(cfg.Metrics, Metric{Distribution: fmt.Sprint("d", i), Field: "1", LabelFields: map[string]string{fmt.Sprint("l", i%8): "2"}})
	}
	for _, series := range []int{1, 20, 1e6} {
		r, err := NewReader(cfg)
		testtool.Must(t, err)
		for i := 0; !r.full(); i++ {
			testtool.Must(t, r.add(fmt.Append(nil, "-1.2345678901234567e-100 ", i%series, strings.Repeat("<", 200))))
		}
		writes, _ := r.take()
		if body := writes.with(api.Readings{}); !json.Valid(body) || len(body) > api.MaxBody {
			t.Errorf("%d series take %d bytes, or are not JSON", series, len(body))
		}
	}
}

func TestABadDescriptionNamesItsFault(t *testing.T) {
	lines := []Metric{{CountLines: "n"}}
	for want, configs := range map[string][]Config{
		"begins with /":   {{Path: "a.log", Metrics: lines}},
		"listed twice":    {{Path: "/a", Metrics: lines}, {Path: "//a", Metrics: lines}},
		"1 to 64 metrics": {{Path: "/a"}},
		"as one of":       {{Path: "/a", Metrics: []Metric{{Sum: "a", Count: "b"}}}},
		"takes no field":  {{Path: "/a", Metrics: []Metric{{CountLines: "a", Field: "1"}}}},
		"different names": {{Path: "/a", Metrics: append(lines, Metric{CountLines: "n", LabelFields: map[string]string{"a": "1"}})}},
		"is given twice":  {{Path: "/a", Labels: map[string]string{"a": "1"}, LabelFields: map[string]string{"a": "1"}, Metrics: lines}},
	} {
		if err := Check(configs); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAnEpochsNumberGivesItsLength(t *testing.T) {
	for _, length := range []time.Duration{time.Second, 1001 * time.Millisecond, 10 * time.Second, 19 * time.Minute, 1201 * time.Second, time.Hour} {
		for now := time.Unix(1_700_000_000, 0); now.Year() < 2100; now = now.Add(1009*time.Hour + 7919*time.Millisecond) {
			if got := epochsWith(now.UnixNano()/int64(length), now).Length; got != length {
				t.Fatalf("at %v, got %v for %v", now, got, length)
			}
		}
	}
}

// BenchmarkLines goes from a log's text to requests' bodies, with 10,000 series by Zipf's law.
func BenchmarkLines(b *testing.B) {
	for name, c := range map[string]struct{ format, route, status, time string }{
		"nginx":   {`192.0.2.17 - - [08/Jan/2027:20:31:10 +0000] "GET /api/r%d?id=77 HTTP/1.1" %d 612 "-" "Mozilla/5.0 (X11; Linux x86_64)" %.3f`, "7", "9", "-1"},
		"named":   {`192.0.2.17 - - [08/Jan/2027:20:31:10 +0000] "GET /api/r%d?id=77 HTTP/1.1" %d 612 "-" "Mozilla/5.0 (X11; Linux x86_64)" %.3f`, "path", "status", "-1"},
		"haproxy": {`192.0.2.17:4901 [08/Jan/2027:20:31:10.363] web app/r%d 0/0/0/1/2 %d %.0f - - ---- 1/1/0/0/0 0/0 "GET /api HTTP/1.1"`, "4/2", "6", "5/5"},
		"cri":     {`2027-01-08T20:31:10.123456789Z stdout F level=info msg="request done" path=/api/r%d status=%d bytes=612 rt=%.3f`, "path", "status", "rt"},
		"logfmt":  {`time=2027-01-08T20:31:10Z level=info msg="request done" path=/api/r%d status=%d bytes=612 rt=%.3f`, "path", "status", "rt"},
		"json":    {`{"time":"2027-01-08T20:31:10Z","msg":"request done","path":"/api/r%d","status":%d,"bytes":612,"rt":%.3f}`, "path", "status", "rt"},
	} {
		b.Run(name, func(b *testing.B) {
			const lines = 5000
			var text []byte
			for zipf, i := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 9999), 0; i < lines; i++ {
				n := zipf.Uint64()
				text = fmt.Appendf(text, c.format+"\n", n/5, 200+n%5, float64(i%300)/1000)
			}
			r, err := NewReader(Config{LabelFields: map[string]string{"route": c.route, "status": c.status}, Metrics: []Metric{{Distribution: "ms", Field: c.time, Scale: new(1000.0)}}})
			testtool.Must(b, err)
			for splitter := (lineSplitter{}); b.Loop(); r.take() {
				for line, err := range splitter.lines(text) {
					if err := cmp.Or(err, r.add(line)); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
		})
	}
}
