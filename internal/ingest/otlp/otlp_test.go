package otlp

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"peerstat/api"
	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/growth/growthtest"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

// begin is when the rig's receiver starts, in seconds since 1970. Its epochs last 10 s.
const begin = 1_800_000_000

type rig struct {
	*Receiver
	sink  *localtest.Sink
	clock int
	last  *summary.Summary
}

func newRig() *rig {
	r := &rig{sink: localtest.NewSink()}
	r.Receiver = newReceiver(Config{
		Epoch: 10 * time.Second, Resource: []string{"service.name"}, Scales: growth.Scales{"scaled": 1000},
		Rules: relabel.Rules{Drop: relabel.Patterns{"noise.*"}, DropLabels: relabel.Patterns{"user"}},
	}, r.sink, func() time.Duration { return time.Duration(begin+r.clock) * time.Second })
	r.clock = 9
	return r
}

func (r *rig) post(f format, coding string, body []byte) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodPost, Path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", string(f))
	request.Header.Set("Content-Encoding", coding)
	r.ServeHTTP(reply, request)
	return reply
}

// close ends the epoch. Requests come 9 s into each.
func (r *rig) close() string {
	r.clock += 10
	r.sweep()
	r.last = r.sink.CloseEpoch()
	return growthtest.Describe(r.last)
}

var timeMark = regexp.MustCompile(`@-?\d+`)

// request returns the JSON of one process's metrics, in which @N stands for the time N seconds after the receiver's start.
func request(instance string, metrics ...string) string {
	return timeMark.ReplaceAllStringFunc(fmt.Sprintf(`{"resourceMetrics": [{"resource": {"attributes": [
		{"key": "service.name", "value": {"stringValue": "cart"}}, {"key": "service.instance.id", "value": {"stringValue": %q}}]},
		"fromALaterVersion": 1, "scopeMetrics": [{"metrics": [%s]}]}]}`, instance, strings.Join(metrics, ",")), func(mark string) string {
		n, _ := strconv.Atoi(mark[1:])
		return fmt.Sprintf(`"%d000000000"`, begin+n)
	})
}

func metric(name, kind string, temporality int, points ...string) string {
	return fmt.Sprintf(`{"name": %q, %q: {"aggregationTemporality": %d, "isMonotonic": true, "dataPoints": [%s]}}`, name, kind, temporality, strings.Join(points, ","))
}

func point(start, at int, rest string) string {
	return fmt.Sprintf(`{"startTimeUnixNano": @%d, "timeUnixNano": @%d, %s}`, start, at, rest)
}

func asProtobuf(t testing.TB, text string) []byte {
	decoded, err := jsonFormat.decode([]byte(text))
	testtool.Must(t, err)
	body, err := proto.Marshal(decoded)
	testtool.Must(t, err)
	return body
}

func zip(body []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write(body)
	_ = w.Close()
	return zipped.Bytes()
}

func TestSeriesInEveryEncoding(t *testing.T) {
	const flagged, failed = "counter n=0 incomplete", `, "attributes": [{"key": "status", "value": {"intValue": "503"}}]`
	total := func(start, at, v int) string {
		return metric("n", "sum", 2, point(start, at, fmt.Sprint(`"asInt": `, v)))
	}
	cum := func(start, at, v int) string { return request("a", total(start, at, v)) }
	add := func(instance string, start, at, v int) string {
		return request(instance, metric("n", "sum", 1, point(start, at, fmt.Sprint(`"asDouble": `, v))))
	}
	gauge := func(instance string, at, v int) string {
		return request(instance, metric("g", "gauge", 0, point(0, at, fmt.Sprint(`"asInt": `, v))))
	}
	exponential := func(at int, rest string) string {
		return request("a", metric("h", "exponentialHistogram", 2, point(0, at, rest)))
	}
	// Each epoch is its requests, and then what they must give.
	for name, c := range map[string]struct {
		epochs  [][]string
		problem string
	}{
		"younger than the agent": {epochs: [][]string{{cum(1, 8, 5), "counter n=5"}, {cum(1, 13, 7), cum(1, 18, 12), "counter n=7"}}},
		"older than the agent":   {epochs: [][]string{{cum(-99, 8, 500), flagged}, {cum(-99, 18, 512), "counter n=12"}}},
		"unknown start":          {epochs: [][]string{{cum(8, 8, 500), flagged}, {cum(8, 18, 512), "counter n=12"}}},
		"reset by start time":    {epochs: [][]string{{cum(1, 8, 5), "counter n=5"}, {cum(10, 18, 9), "counter n=9"}, {cum(20, 28, 2), "counter n=2"}}},
		"first errors of an old process": {epochs: [][]string{
			{cum(-99, 8, 500), flagged}, {request("a", metric("n", "sum", 2, point(-99, 18, `"asInt": 40`+failed)), total(-99, 18, 510)), "counter n=50"},
		}},
		"workers with one resource": {epochs: [][]string{
			{cum(-99, 5, 1000), cum(-98, 8, 50000), flagged}, {cum(-99, 15, 1010), cum(-98, 18, 50005), "counter n=15"},
		}},
		"a worker that is heard late": {epochs: [][]string{
			{cum(-99, 2, 1000), cum(-99, 5, 1001), cum(-98, 8, 50000), "counter n=1 incomplete"}, {cum(-98, 18, 50005), "counter n=5"},
		}},
		"a batch that is overtaken": {epochs: [][]string{
			{cum(-99, 2, 1000), cum(-99, 5, 1001), request("a", metric("n", "sum", 2, point(-99, 2, `"asInt": 9000`+failed))), "counter n=1 incomplete"},
		}},
		"fall with no new start":   {problem: codeDoubt, epochs: [][]string{{cum(1, 8, 900), "counter n=900"}, {cum(1, 18, 0), flagged}, {cum(1, 28, 930), flagged}}},
		"out of order":             {epochs: [][]string{{cum(1, 8, 9), cum(1, 4, 5), "counter n=9"}, {cum(1, 18, 10), "counter n=1"}}},
		"deltas, one sent twice":   {epochs: [][]string{{add("a", 0, 8, 3), add("b", 0, 8, 3), add("a", 0, 8, 3), "counter n=6"}}},
		"two reports in one epoch": {epochs: [][]string{{add("a", -11, -1, 3), add("a", -1, 9, 3), "counter n=6 incomplete"}}},
		"held up":                  {epochs: [][]string{{add("a", -40, -30, 3), "counter n=3 incomplete"}}},
		"a day old":                {problem: codeRejected, epochs: [][]string{{add("a", -86410, -86400, 3), flagged}}},
		"slow beside fast": {problem: codeSlow, epochs: [][]string{
			{add("slow", -22, 8, 30), add("fast", 0, 8, 1), "counter n=31 incomplete"}, {add("fast", 8, 18, 1), "counter n=1 incomplete"},
		}},
		"slow once": {epochs: [][]string{{add("a", -22, 8, 30), "counter n=30 incomplete"}, {add("a", 8, 18, 1), "counter n=1"}}},
		"gauges of two processes": {epochs: [][]string{
			{gauge("a", 3, 1), gauge("b", 4, 20), gauge("a", 8, 2), "gauge g=22"}, {gauge("b", 18, 5), "gauge g=5"},
		}},
		"up-down counter": {epochs: [][]string{{strings.Replace(cum(1, 8, -4), "true", "false", 1), "gauge n=-4"}}},
		"no recorded value, and a dropped name": {epochs: [][]string{
			{request("a", metric("n", "sum", 2, point(1, 8, `"flags": 1`)), metric("noise.x", "summary", 0, "{}")), ""},
		}},
		"scaled, with an exemplar": {epochs: [][]string{{request("a", metric("scaled", "sum", 1, point(1, 8,
			`"asDouble": 0.4, "exemplars": [{"traceId": "5B8EFFF798038103D269B633813FC60C", "spanId": "eee19b7ec3c1b174"}]`))), "counter scaled=400"}}},
		"explicit buckets": {epochs: [][]string{
			{request("a", metric("h", "histogram", 1, point(0, 8, `"count": "3", "explicitBounds": [1], "bucketCounts": ["2", 1]`), point(0, 8, `"count": 4`+failed))), "histogram h=7 values"},
		}},
		"a scale that coarsens": {epochs: [][]string{
			{exponential(8, `"count": 3, "scale": 1, "positive": {"offset": 2, "bucketCounts": [1, 2]}`), "histogram h=3 values"},
			{exponential(18, `"count": 9, "scale": 0, "zeroCount": 1, "positive": {"offset": 1, "bucketCounts": [4, 4]}`), "histogram h=6 values"},
		}},
	} {
		for _, f := range []format{jsonFormat, protobufFormat} {
			t.Run(name+" "+string(f), func(t *testing.T) {
				r := newRig()
				for i, epoch := range c.epochs {
					for _, text := range epoch[:len(epoch)-1] {
						coding, body := "", []byte(text)
						if f == protobufFormat {
							coding, body = "gzip", zip(asProtobuf(t, text))
						}
						reply := r.post(f, coding, body)
						if whole := reply.Body.Len() <= len("{}"); reply.Code != http.StatusOK || reply.Header().Get("Content-Type") != string(f) || whole == (c.problem == codeRejected) {
							t.Errorf("the reply is %d %q", reply.Code, reply.Body)
						}
					}
					if got := r.close(); got != epoch[len(epoch)-1] {
						t.Errorf("epoch %d has %q, want %q", i, got, epoch[len(epoch)-1])
					}
				}
				if problems := r.sink.Problems(); strings.Join(slices.Collect(maps.Keys(problems)), " ") != c.problem {
					t.Errorf("the problems are %v, want %q", problems, c.problem)
				}
			})
		}
	}
}

func TestASlowSourceAddsUpAndIsNamed(t *testing.T) {
	r := newRig()
	var sum float64
	for epoch := range 19 {
		if epoch%6 == 0 {
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(1, 8+10*epoch, fmt.Sprint(`"asInt": `, 7+100*epoch))))))
		}
		if r.close() != "" {
			sum += r.last.Metrics[0].Sum()
		}
	}
	if problem := r.sink.Problems()[codeSlow]; sum != 1807 || !strings.Contains(problem, `"cart" reports every 1m0s`) {
		t.Errorf("the sum is %v, and the problem %q", sum, problem)
	}
	for range 9 {
		r.close()
	}
	if problems := r.sink.Problems(); len(problems) > 0 {
		t.Errorf("after the source has gone, the problems are %v", problems)
	}
}

func TestAnIntervalThatDoesNotDivideTheEpochIsFlagged(t *testing.T) {
	for interval := 1; interval <= 12; interval++ {
		r, fits := newRig(), 10%interval == 0
		for at, epoch := 1, 0; epoch < 12; epoch++ {
			for ; at < 10*(epoch+1); at += interval { // The source counts one a second.
				r.clock = at
				r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(0, at, fmt.Sprint(`"asInt": `, at))))))
			}
			r.clock = 10 * epoch
			got := r.close()
			if flagged := got == "" || strings.HasSuffix(got, "incomplete"); epoch > 1 && (fits && got != "counter n=10" || !fits && !flagged) {
				t.Errorf("every %d s: epoch %d has %q", interval, epoch, got)
			}
		}
		if problem := r.sink.Problems()[codeSlow]; strings.Contains(problem, "does not divide the epoch") == fits {
			t.Errorf("every %d s: the problem is %q", interval, problem)
		}
	}
}

// The source counts one a millisecond, and its reports are due at each close.
func TestAReportThatJustMissesTheCloseIsFlagged(t *testing.T) {
	var now time.Duration
	sink := &promisingSink{Sink: localtest.NewSink()}
	r := &rig{Receiver: newReceiver(Config{Epoch: 10 * time.Second}, sink, func() time.Duration { return begin*time.Second + now })}
	var got []string
	for i, jitter := 1, []time.Duration{-3, -3, 3, 3, -3, -3}; i <= 5*len(jitter); i++ {
		at := time.Duration(i)*2*time.Second + jitter[(i-1)/5]*time.Millisecond
		if at/(10*time.Second) != now/(10*time.Second) {
			_, err := sink.Sink.Record(nil, sink.otherwise...)
			testtool.Must(t, err)
			sink.otherwise, got = nil, append(got, strings.TrimPrefix(growthtest.Describe(sink.CloseEpoch()), "counter n="))
		}
		now = at
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2,
			fmt.Sprintf(`{"startTimeUnixNano": @0, "timeUnixNano": "%d", "asInt": %d}`, begin*time.Second+at, at.Milliseconds())))))
	}
	if want := []string{"9997", "10000", "8006 incomplete", "10000", "11994 incomplete"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// promisingSink keeps what the last promise leaves for the close.
type promisingSink struct {
	*localtest.Sink
	otherwise []*summary.Batch
}

func (s *promisingSink) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if p := batches[0].Promise; p != nil {
		s.otherwise = p.Otherwise
	}
	return s.Sink.Record(nil, batches...)
}

func TestARepeatIsKnownHoweverManyRequestsCameBefore(t *testing.T) {
	r := newRig()
	for i := range maxEntries {
		r.remember(uint64(i), time.Duration(i))
	}
	body := []byte(request("a", metric("n", "sum", 1, point(0, 8, `"asInt": 3`))))
	r.post(jsonFormat, "", body)
	r.post(jsonFormat, "", body)
	if got := r.close(); got != "counter n=3" || len(r.bodies) > maxEntries {
		t.Errorf("recorded %q, with %d requests remembered", got, len(r.bodies))
	}
}

func TestAnOldProcessesFirstUseOfAnInstrumentCounts(t *testing.T) {
	r := newRig()
	for epoch := range 40 {
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(-99, 8+10*epoch, `"asInt": 1`)))))
		r.close()
	}
	r.post(jsonFormat, "", []byte(request("a", metric("errors", "sum", 2, point(-98, 408, `"asInt": 5000`)))))
	if got := r.close(); got != "counter errors=5000" {
		t.Errorf("recorded %q", got)
	}
}

func TestAttributesBecomeLabels(t *testing.T) {
	r := newRig()
	r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(0, 8, `"asInt": 1, "attributes": [
		{"key": "user", "value": {"stringValue": "u"}}, {"key": "region", "value": {"boolValue": true}}, {"key": "empty"},
		{"key": "list", "value": {"arrayValue": {"values": [{"doubleValue": 1.5}, {"stringValue": "b"}]}}}]`)))))
	r.close()
	groups := r.last.Metrics[0].Query([]string{"user", "exported_region", "list", "service.name", "service.instance.id"}, nil, 0).Groups
	if want := `{exported_region="true",list="[1.5,\"b\"]",service.name="cart"}`; len(groups) != 1 || groups[0].Labels.String() != want {
		t.Errorf("the groups are %+v", groups)
	}
}

func TestBadPointsAreCountedAndSpareTheRest(t *testing.T) {
	for want, bad := range map[string]string{
		"white space":            metric("a b", "sum", 1, point(0, 8, `"asInt": 1`)),
		"aggregationTemporality": metric("x", "sum", 0, point(0, 8, `"asInt": 1`)),
		"only go up":             metric("x", "sum", 1, point(0, 8, `"asInt": -1`)),
		"a counter cannot":       metric("x", "sum", 2, point(0, 8, `"asDouble": "NaN"`)),
		"--counter-scale x=1000": metric("x", "sum", 1, point(0, 8, `"asDouble": 0.4`)),
		"neither asInt":          metric("x", "gauge", 0, point(0, 8, `"value": 1`)),
		"after its time":         metric("x", "gauge", 0, point(-60, -50, `"asInt": 1`)),
		"cannot be merged":       metric("x", "summary", 0, "{}"),
		"buckets hold 1":         metric("x", "histogram", 1, point(0, 8, `"count": 2, "bucketCounts": [1]`)),
		"do not increase":        metric("x", "histogram", 1, point(0, 8, `"explicitBounds": [2, 1], "bucketCounts": [0, 0, 0]`)),
		"scale is 99":            metric("x", "exponentialHistogram", 1, point(0, 8, `"scale": 99`)),
		"limit is 256":           metric("x", "sum", 1, point(0, 8, `"asInt": 1, "attributes": [{"key": "k", "value": {"stringValue": "`+strings.Repeat("v", 257)+`"}}]`)),
	} {
		r := newRig()
		reply := r.post(jsonFormat, "", []byte(request("a", bad, metric("good", "sum", 1, point(0, 8, `"asInt": 1`)))))
		if !regexp.MustCompile(`"rejectedDataPoints":\s*"1"`).Match(reply.Body.Bytes()) || !strings.Contains(reply.Body.String(), want) || reply.Code != http.StatusOK {
			t.Errorf("%s: the reply is %d %s", want, reply.Code, reply.Body)
		}
		if got := r.close(); !regexp.MustCompile(`^(gauge x=0 incomplete; )?counter good=1(; \w+ x=0( values)? incomplete)?$`).MatchString(got) {
			t.Errorf("%s: recorded %q", want, got)
		}
	}
}

func TestABadRequestTakesNothingAndIsFlagged(t *testing.T) {
	good := func(name string) []byte {
		return []byte(request("a", metric(name, "sum", 1, point(0, 8, `"asInt": 1`))))
	}
	binary := asProtobuf(t, string(good("x")))
	for _, c := range []struct {
		format format
		coding string
		body   []byte
		status int
		want   string
	}{
		{"text/plain", "", good("x"), 415, "Content-Type"},
		{jsonFormat, "zstd", good("x"), 415, "gzip or none"},
		{jsonFormat, "gzip", zip(good("x"))[:60], 400, "not valid gzip"},
		{jsonFormat, "", append(good("x"), '{'), 400, "not OTLP"},
		{jsonFormat, "", []byte(strings.Repeat(`{"a":`, 1e4)), 400, "not OTLP"},
		{protobufFormat, "", append(binary, binary[:9]...), 400, "not OTLP"},
		{protobufFormat, "", make([]byte, maxBody+1), 413, "8 MiB"},
		{protobufFormat, "gzip", zip(make([]byte, maxBody+1)), 413, "8 MiB"},
		{jsonFormat, "", []byte(request("a", metric("x", "sum", 1, slices.Repeat([]string{"{}"}, maxPoints+1)...))), 413, "25000 points"},
		{protobufFormat, "", bytes.Repeat([]byte{10, 0}, 1e6), 413, "too many points"},
		{jsonFormat, "", []byte(`{"resourceMetrics": [` + strings.Repeat("{},", 1e6) + "{}]}"), 413, "too many points"},
	} {
		r := newRig()
		r.post(jsonFormat, "", good("before"))
		reply := r.post(c.format, c.coding, c.body)
		r.post(jsonFormat, "", good("later"))
		if number, _, size := protowire.ConsumeField(reply.Body.Bytes()); c.format == protobufFormat && (number != 2 || size != reply.Body.Len()) {
			t.Errorf("%s: %q is no Status", c.want, reply.Body)
		}
		if reply.Code != c.status || !strings.Contains(reply.Body.String(), c.want) || !strings.Contains(r.sink.Problems()[codeRefused], c.want) {
			t.Errorf("%s: the reply is %d %q", c.want, reply.Code, reply.Body)
		}
		if got := r.close(); got != "counter before=1 incomplete; counter later=1 incomplete" || r.last.Incomplete != 1 {
			t.Errorf("%s: recorded %q", c.want, got)
		}
	}
}

func FuzzRequest(f *testing.F) {
	text := request("a", metric("n", "sum", 2, point(1, 8, `"asInt": 1`)), metric("g", "gauge", 0, `{"asDouble": 1}`),
		metric("h", "histogram", 1, `{"count": 1, "min": 0.5, "max": 1, "explicitBounds": [1], "bucketCounts": [1, 0]}`),
		metric("h", "exponentialHistogram", 2, `{"count": 2, "sum": 1, "zeroCount": 1, "negative": {"offset": -3, "bucketCounts": [1]}}`))
	f.Add([]byte(text))
	f.Add(asProtobuf(f, text))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newRig()
		for _, f := range []format{jsonFormat, protobufFormat, jsonFormat, protobufFormat} {
			reply := r.post(f, "", body)
			if got := r.close(); reply.Code != http.StatusOK && (got != "" || reply.Code >= 500) {
				t.Fatalf("replied %d %q, and recorded %q", reply.Code, reply.Body, got)
			}
		}
	})
}

// BenchmarkRequest times requests of cumulative sums with three attributes.
func BenchmarkRequest(b *testing.B) {
	for _, n := range []int{10, 5000, 20_000} {
		points := make([]string, n)
		for i := range points {
			points[i] = fmt.Sprintf(`{"asInt": "%d", "attributes": [{"key": "route", "value": {"stringValue": "/api/%[1]d"}},`+
				`{"key": "status", "value": {"intValue": "200"}}, {"key": "method", "value": {"stringValue": "GET"}}]}`, i)
		}
		text := request("a", metric("n", "sum", 2, points...))
		for f, body := range map[format][]byte{jsonFormat: []byte(text), protobufFormat: asProtobuf(b, text)} {
			b.Run(fmt.Sprint(n, " ", f), func(b *testing.B) {
				r := newRig()
				b.ReportAllocs()
				for b.Loop() {
					if reply := r.post(f, "", body); reply.Code != http.StatusOK || reply.Body.Len() > 2 {
						b.Fatal(reply.Body)
					}
					r.close()
				}
			})
		}
	}
}
