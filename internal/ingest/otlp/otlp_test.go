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

const epochLength = 10 * time.Second

type rig struct {
	*Receiver
	sink *node
	// clock is the time since the receiver's start.
	clock time.Duration
	last  *summary.Summary
}

// node is a sink that keeps promises as an agent does, and may sit an epoch out.
type node struct {
	*localtest.Sink
	now              func() time.Duration
	promises         map[string]summary.Promise // with Within counted from 1970
	sitsOut          bool
	batchCheckpoints [][]byte
	// stall, if it is set, runs before the next write.
	stall func()
}

func (n *node) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if stall := n.stall; stall != nil {
		n.stall = nil
		stall()
	}
	if epoch != nil && *epoch != int64(n.now()/epochLength) {
		return api.Receipt{}, fmt.Errorf("epoch %d is not open", *epoch)
	}
	for _, b := range batches {
		if b.BatchCheckpoint != nil {
			n.batchCheckpoints = append(n.batchCheckpoints, b.BatchCheckpoint)
		}
		if p := b.Promise; p != nil {
			n.promises[p.Feeder] = summary.Promise{Within: n.now() + p.Within, Otherwise: p.Otherwise}
		}
	}
	if n.sitsOut {
		return api.Receipt{Reason: "this node sits out the epoch"}, nil
	}
	return n.Sink.Record(nil, batches...)
}

func newRig() *rig {
	r := new(rig)
	r.sink = &node{Sink: localtest.NewSink(), now: func() time.Duration { return begin*time.Second + r.clock }}
	r.start()
	r.clock = 9 * time.Second
	return r
}

// start gives the rig a new receiver.
func (r *rig) start() {
	r.sink.promises = map[string]summary.Promise{}
	r.Receiver = newReceiver(Config{
		Epoch: epochLength, Resource: []string{"service.name"}, Scales: growth.Scales{"scaled": 1000},
		Rules: relabel.Rules{Drop: relabel.Patterns{"noise.*"}, DropLabels: relabel.Patterns{"user"}},
	}, r.sink, r.sink.now)
	r.Recover(new(books))
}

func (r *rig) post(f format, coding string, body []byte) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodPost, Path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", string(f))
	request.Header.Set("Content-Encoding", coding)
	r.ServeHTTP(reply, request)
	return reply
}

// close fills the epoch and ends it. Requests come 9 s into each.
func (r *rig) close() string {
	r.tick()
	defer func() { r.clock += 9 * time.Second }()
	return r.end()
}

// end moves the clock to the epoch's close, and returns what the epoch holds.
func (r *rig) end() string {
	r.clock = r.clock.Truncate(epochLength) + epochLength
	for feeder, p := range r.sink.promises {
		if p.Within < r.sink.now() {
			_, _ = r.sink.Sink.Record(nil, p.Otherwise...)
			delete(r.sink.promises, feeder)
		}
	}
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
	body, err := jsonFormat.toProtobuf([]byte(text))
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
	twoGauges := func(at int) string {
		return request("a", metric("g", "gauge", 0, point(0, at, `"asInt": 5`), point(0, at, `"asInt": 9000`+failed)))
	}
	upDown := func(start, at, v int) string { return strings.Replace(cum(start, at, v), "true", "false", 1) }
	timed := func(instance, unit string) string {
		return request(instance, strings.Replace(metric("h", "histogram", 1, point(0, 8, `"count": 1`)), "{", `{"unit": "`+unit+`", `, 1))
	}
	exponential := func(at int, rest string) string {
		return request("a", metric("h", "exponentialHistogram", 2, point(0, at, rest)))
	}
	// Each epoch is its requests, and then what they must give.
	for name, c := range map[string]struct {
		epochs  [][]string
		problem string
		// rejectsUntil is the first epoch whose replies reject nothing, if any.
		rejectsUntil int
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
		"two reports in one epoch": {epochs: [][]string{{add("a", -11, -1, 3), add("a", -1, 9, 3), "counter n=3"}, {add("a", 9, 19, 4), "counter n=3"}, {"counter n=4"}}},
		"held up":                  {epochs: [][]string{{add("a", -40, -30, 3), "counter n=3 incomplete"}}},
		"a day old":                {problem: codeRejected, epochs: [][]string{{add("a", -86410, -86400, 3), flagged}}},
		"slow beside fast": {epochs: [][]string{
			{""}, {""}, {add("slow", 0, 28, 28), add("fast", 20, 28, 1), "counter n=11"}, {add("fast", 28, 38, 1), "counter n=11"}, {add("fast", 38, 48, 1), "counter n=9 incomplete"},
		}},
		"slow, and older than the agent": {epochs: [][]string{{add("a", -12, 8, 20), "counter n=10 incomplete"}, {"counter n=10 incomplete"}, {add("a", 8, 28, 20), "counter n=10"}}},
		"slow once": {epochs: [][]string{
			{""}, {""}, {""}, {add("a", 8, 38, 30), "counter n=10"}, {add("a", 38, 48, 1), "counter n=10"}, {add("a", 48, 58, 1), "counter n=10"}, {"counter n=1"}, {"counter n=1"},
		}},
		"a busy process that restarts": {epochs: [][]string{
			{cum(-99, 8, 9e6), flagged}, {cum(-99, 18, 10e6), "counter n=1000000"}, {cum(19, 28, 900_000), "counter n=900000"},
		}},
		"a new process that observes an old total": {problem: codeRejected, rejectsUntil: 1, epochs: [][]string{{cum(1, 8, 5e9), flagged}, {cum(1, 18, 5e9+100), "counter n=100"}}},
		"an observer that restarts": {problem: codeDoubt, epochs: [][]string{
			{cum(-99, 8, 500), flagged}, {cum(-99, 18, 510), "counter n=10"}, {cum(19, 28, 520), "counter n=10 incomplete"}, {cum(19, 38, 530), "counter n=10"},
		}},
		"an observer that restarts on another total": {epochs: [][]string{
			{cum(-99, 8, 500), flagged}, {cum(-99, 18, 510), "counter n=10"}, {cum(19, 28, 5e9), flagged}, {cum(19, 38, 5e9+10), "counter n=10"},
		}},
		"a job that runs again": {epochs: [][]string{{cum(1, 8, 5), "counter n=5"}, {"counter n=0 incomplete"}, {cum(22, 28, 7), "counter n=7"}, {"counter n=0 incomplete"}}},
		"a series that began a month ago": {epochs: [][]string{
			{cum(1, 8, 5), "counter n=5"}, {cum(1, 18, 10), "counter n=5"},
			{request("a", total(1, 28, 15), metric("n", "sum", 2, point(-30*86400, 28, `"asInt": 40`+failed))), "counter n=5 incomplete"},
		}},
		"an old start time that shifts": {epochs: [][]string{
			{cum(-99, 8, 500), flagged}, {cum(-99, 18, 510), "counter n=10"}, {cum(-98, 28, 520), flagged}, {cum(-98, 38, 530), "counter n=10"},
		}},
		"a young start time that wobbles": {epochs: [][]string{
			{cum(1, 8, 10), "counter n=10"}, {cum(1, 18, 20), "counter n=10"}, {cum(2, 28, 30), flagged}, {cum(1, 38, 40), flagged}, {cum(1, 48, 50), "counter n=10"},
		}},
		"a young start time that jumps": {epochs: [][]string{{cum(1, 8, 10), "counter n=10"}, {cum(5, 18, 20), flagged}}},
		"an attribute that changes": {epochs: [][]string{
			{cum(1, 8, 10), "counter n=10"}, {cum(1, 18, 20), "counter n=10"}, {request("a", metric("n", "sum", 2, point(1, 28, `"asInt": 30`+failed))), flagged},
		}},
		"a resource that changes": {epochs: [][]string{{cum(1, 8, 10), "counter n=10"}, {request("b", total(1, 18, 20)), flagged}}},
		"a total that starts at each last point": {problem: codeDoubt, epochs: [][]string{
			{cum(1, 8, 10), "counter n=10"}, {cum(8, 18, 20), "counter n=10 incomplete"}, {cum(18, 28, 30), "counter n=10 incomplete"},
		}},
		"one delta in two batches": {epochs: [][]string{
			{add("a", 0, 8, 10), request("a", metric("other", "sum", 1, point(0, 8, `"asInt": 1`)), metric("n", "sum", 1, point(0, 8, `"asDouble": 10`))), "counter n=10; counter other=1"},
		}},
		"equal deltas in one batch": {epochs: [][]string{{request("a", metric("n", "sum", 1, point(0, 8, `"asInt": 3`), point(0, 8, `"asInt": 3`))), "counter n=6"}}},
		"equal deltas of equal resources": {epochs: [][]string{
			{strings.TrimSuffix(add("a", 0, 8, 3), "]}") + "," + strings.TrimPrefix(add("a", 0, 8, 3), `{"resourceMetrics": [`), "counter n=6 incomplete"},
		}},
		"deltas out of order": {epochs: [][]string{{add("a", 0, 2, 1), add("a", 2, 4, 1), add("a", 6, 8, 1), add("a", 4, 6, 1), "counter n=3 incomplete; late counter n=1"}}},
		"two lost reports": {epochs: [][]string{
			{add("a", 5, 7, 10), add("a", 7, 9, 10), "counter n=20"}, {add("a", 9, 11, 10), add("a", 15, 17, 10), add("a", 17, 19, 10), "counter n=30 incomplete"},
		}},
		"deltas now and then": {epochs: [][]string{{add("a", 2, 3, 1), "counter n=1"}, {""}, {add("a", 26, 27, 2), "counter n=2"}, {""}}},
		"fractions": {epochs: [][]string{
			{request("a", metric("n", "sum", 1, point(0, 8, `"asDouble": 2.5`))), "counter n=2"}, {request("a", metric("n", "sum", 1, point(8, 18, `"asDouble": 2.5`))), "counter n=3"},
		}},
		"no recorded value from one of two": {epochs: [][]string{
			{cum(1, 8, 5), add("b", 0, 8, 1), "counter n=6"}, {request("a", metric("n", "sum", 2, point(1, 18, `"flags": 1`))), add("b", 8, 18, 1), "counter n=1 incomplete"},
		}},
		"up-down counters of two programs with one resource": {epochs: [][]string{
			{upDown(1, 7, 100), upDown(2, 8, 28), "gauge n=28 incomplete"}, {upDown(1, 17, 100), upDown(2, 18, 28), "gauge n=128"},
			{upDown(2, 28, 28), upDown(1, 27, 100), "gauge n=128"}, {upDown(2, 38, 28), "gauge n=28 incomplete"},
		}},
		"a gauge's series that is late": {epochs: [][]string{
			{twoGauges(8), "gauge g=9005"}, {twoGauges(18), "gauge g=9005"}, {gauge("a", 28, 5), "gauge g=5 incomplete"}, {twoGauges(38), "gauge g=9005"},
		}},
		"two units": {problem: codeDoubt, epochs: [][]string{{timed("a", "s"), timed("b", "ms"), "histogram h=2 values incomplete"}}},
		"gauges of two processes": {epochs: [][]string{
			{gauge("a", 3, 1), gauge("b", 4, 20), gauge("a", 8, 2), "gauge g=22"}, {gauge("b", 18, 5), "gauge g=5 incomplete"},
		}},
		"up-down counter": {epochs: [][]string{{upDown(1, 8, -4), "gauge n=-4"}}},
		"no recorded value, and a dropped name": {epochs: [][]string{
			{request("a", metric("n", "sum", 2, point(1, 8, `"flags": 1`)), metric("noise.x", "summary", 0, "{}")), flagged},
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
					rejects := c.problem == codeRejected && (c.rejectsUntil == 0 || i < c.rejectsUntil)
					for _, text := range epoch[:len(epoch)-1] {
						coding, body := "", []byte(text)
						if f == protobufFormat {
							coding, body = "gzip", zip(asProtobuf(t, text))
						}
						reply := r.post(f, coding, body)
						if whole := reply.Body.Len() <= len("{}"); reply.Code != http.StatusOK || reply.Header().Get("Content-Type") != string(f) || whole == rejects {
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

func TestGrowthOfClosedEpochsIsKeptAndFlagged(t *testing.T) {
	for want, late := range map[string][]string{
		"counter n=10 incomplete; late counter n=20, and 20 settle":    {point(48, 78, `"asInt": 30`)},
		"counter n=10 incomplete; late counter n=10, and 10 settle":    {point(68, 78, `"asInt": 10`), point(48, 58, `"asInt": 10`)},
		"counter n=9 incomplete; late counter n=310, and 86391 settle": {point(-86400, 78, `"asInt": 86400`)},
	} {
		r := newRig()
		for epoch := range 7 {
			if epoch < 5 {
				r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(10*epoch-2, 10*epoch+8, `"asInt": 10`)))))
			}
			r.close()
		}
		var reply *httptest.ResponseRecorder
		for _, p := range late {
			reply = r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, p))))
		}
		got := r.close()
		var settle float64
		for _, minute := range r.sink.Dated() {
			settle += minute.Metrics[0].Sum()
		}
		got += fmt.Sprintf(", and %v settle", settle)
		if got != want || reply.Body.String() != "{}" {
			t.Errorf("recorded %q, want %q, and replied %s", got, want, reply.Body)
		}
	}
}

func TestARepeatIsKnownHoweverManyPointsCameBefore(t *testing.T) {
	r := newRig()
	add := func(at int) *httptest.ResponseRecorder {
		return r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(at-1, at, `"asInt": 3`)))))
	}
	add(2)
	for i := range uint64(2 * maxRemembered) {
		r.repeats.take(i, (begin+5)*time.Second, r.now())
	}
	forgotten := add(2)
	add(8)
	add(8)
	if got := r.close(); got != "counter n=6 incomplete" || !strings.Contains(forgotten.Body.String(), "told from a repeat") {
		t.Errorf("recorded %q, and replied %s", got, forgotten.Body)
	}
}

func TestAnOldProcessesFirstUseOfAnInstrumentCounts(t *testing.T) {
	r := newRig()
	for epoch := range 40 {
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(-99, 8+10*epoch, `"asInt": 1`)))))
		r.close()
	}
	r.post(jsonFormat, "", []byte(request("a", metric("errors", "sum", 2, point(-98, 408, `"asInt": 5000`)), metric("n", "sum", 2, point(-99, 408, `"asInt": 1`)))))
	if got := r.close(); got != "counter errors=5000; counter n=0" {
		t.Errorf("recorded %q", got)
	}
}

func TestAnOldTotalDoesNotCountHoweverLongItsSenderIsKnown(t *testing.T) {
	const other = `, "attributes": [{"key": "k", "value": {"stringValue": "v"}}]`
	for name, points := range map[string][]string{
		"it began a month ago":     {point(-99, 408, `"asInt": 900`), point(-30*86400, 408, `"asInt": 700`+other)},
		"its start time shifts":    {point(-98, 408, `"asInt": 900`)},
		"its attribute is changed": {point(-99, 408, `"asInt": 900`+other)},
	} {
		r := newRig()
		for epoch := range 40 {
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(-99, 8+10*epoch, `"asInt": 900`)))))
			r.close()
		}
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, points...))))
		if got := r.close(); got != "counter n=0 incomplete" {
			t.Errorf("%s: recorded %q", name, got)
		}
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
		{protobufFormat, "", make([]byte, maxBody+1), 413, "16 MiB"},
		{protobufFormat, "gzip", zip(make([]byte, maxBody+1)), 413, "16 MiB"},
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
		r, taken := newRig(), false
		for _, f := range []format{jsonFormat, protobufFormat, jsonFormat, protobufFormat} {
			reply := r.post(f, "", body)
			taken = taken || reply.Code == http.StatusOK
			if got := growthtest.Describe(r.sink.Peek()); reply.Code != http.StatusOK && (got != "" || reply.Code >= 500) {
				t.Fatalf("replied %d %q, and recorded %q", reply.Code, reply.Body, got)
			}
			// A request that was taken may leave shares to later epochs.
			if got := r.close(); !taken && got != "" {
				t.Fatalf("took no request, and recorded %q", got)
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

// Reports stop for three minutes, and the next has all their growth, 1 a second.
func TestLateGrowthHasTheAgesOfTheEpochsThatLackedIt(t *testing.T) {
	r := newRig()
	for epoch := range 23 {
		if epoch < 5 {
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(10*epoch-2, 10*epoch+8, `"asInt": 10`)))))
		}
		r.close()
	}
	r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(48, 238, `"asInt": 190`)))))
	r.close()
	late := r.last.Metric(summary.LateCounter, "n")
	for age, want := range map[int64]float64{0: 180, 5: 130, 11: 70, 19: 0} {
		if got := late.Ages().OlderThan(age, late.Sum()); got < want-5 || got > want+5 {
			t.Errorf("%v of %v is over %d epochs old, want %v", got, late.Sum(), age, want)
		}
	}
}
