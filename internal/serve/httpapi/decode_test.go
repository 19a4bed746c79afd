package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"peerstat/api"
	"peerstat/internal/figures/summary"
)

type decoded struct {
	writes
	batches []*summary.Batch
}

// sharedTable lets each test meet the labels of those before it.
var sharedTable = newSeriesTable(newDropper(nil, time.Second))

// decodeAll returns a body's writes as they are read.
func decodeAll(body []byte) (d decoded, err error) {
	d.writes, err = decodeReadings(body, sharedTable, func(w *write) error {
		b := &summary.Batch{Labels: w.labels, Missing: w.missing, Promise: w.promise}
		for _, r := range w.readings {
			switch {
			case r.kind == summary.Gauge:
				put(&b.Gauges, r.name, r.gauge)
			case r.kind == summary.Counter:
				put(&b.Counters, r.name, r.count)
			case r.kind == summary.Set:
				put(&b.Sets, r.name, slices.Clone(w.members[r.from:r.to]))
			case r.isWeighted:
				put(&b.Weighted, r.name, w.weighted[r.from:r.to])
			default:
				put(&b.Distributions, r.name, w.values[r.from:r.to])
			}
		}
		d.batches = append(d.batches, b)
		_ = newRequest(sharedTable).add(w) // It only fills the table.
		return nil
	})
	return d, err
}

func put[V any](m *map[string]V, name []byte, v V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[string(name)] = v
}

// decodeOne returns a body's first write.
func decodeOne(body []byte) (*int64, *summary.Batch, error) {
	w, err := decodeAll(body)
	return w.epoch, append(w.batches, new(summary.Batch))[0], err
}

func TestAWriteHasNothingOfTheOneBefore(t *testing.T) {
	var writes []string
	var want []map[string]uint64
	for i := range 2000 { // more names than the parser remembers, and writes of many sizes
		counters := map[string]uint64{}
		for j := range i % 12 {
			counters[fmt.Sprint("c\"", strings.Repeat("é", j*4), (i+j)%700)] = uint64(i)
		}
		text, _ := json.Marshal(api.Readings{Counters: counters})
		writes, want = append(writes, string(text)), append(want, counters)
	}
	w, err := decodeAll([]byte("[" + strings.Join(writes, ",") + "]"))
	if err != nil || len(w.batches) != len(want) {
		t.Fatalf("%d writes, error %v", len(w.batches), err)
	}
	for i, b := range w.batches {
		if !maps.Equal(b.Counters, want[i]) {
			t.Fatalf("write %d has %v, want %v", i, b.Counters, want[i])
		}
	}
}

func TestAnArrayOfLabelledWrites(t *testing.T) {
	w, err := decodeAll([]byte(`[{"labels":{"route":"/é\n","region":"x","none":"","null":null},"counters":{"c":1}},
		{"epoch":4,"incomplete":{"counters":["c"],"gauges":null}}]`))
	if err != nil || len(w.batches) != 2 || *w.epoch != 4 {
		t.Fatalf("decoded %+v, error %v", w, err)
	}
	if got := w.batches[0].Labels.String(); got != `{exported_region="x",route="/é\n"}` {
		t.Errorf("the labels are %s", got)
	}
	if got := w.batches[1].Missing; !reflect.DeepEqual(got, []summary.Key{{Kind: summary.Counter, Name: "c"}}) {
		t.Errorf("incomplete are %v", got)
	}
	for n, taken := range map[int]bool{maxWrites: true, maxWrites + 1: false} {
		if _, err := decodeAll([]byte("[{}" + strings.Repeat(",{}", n-1) + "]")); (err == nil) != taken {
			t.Errorf("%d writes: %v", n, err)
		}
	}
}

func TestReadingsAsPeopleSendThem(t *testing.T) {
	const clean = `{"gauges":{"g":41.7},"counters":{"c":1290}}`
	_, want, err := decodeOne([]byte(clean))
	if err != nil || want.Gauges["g"] != 41.7 || want.Counters["c"] != 1290 {
		t.Fatalf("decoded %+v, error %v", want, err)
	}
	for _, body := range []string{
		"\ufeff" + clean + "\r\n",
		"\xff\xfe" + strings.Join(strings.Split(clean, ""), "\x00") + "\x00",
		` { "counters" : { "c" : 1290.0 } , "gauges" : { "\u0067" : 4.17E+1 } , "epoch" : null } `,
		`{"gauges":{"g":41.7},"counters":{"c":1.29e3}}`,
		`{"gauges":{"g":41.7},"counters":{"c":129000e-2}}`,
	} {
		if epoch, got, err := decodeOne([]byte(body)); err != nil || epoch != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: decoded %+v, error %v", body, got, err)
		}
	}
}

func TestCountersStayExact(t *testing.T) {
	for text, want := range map[string]uint64{
		"0": 0, "-0": 0, "-0.0": 0, "0e999999999": 0, "1e3": 1000, "9007199254740993": 1<<53 + 1, "9007199254740993.0": 1<<53 + 1,
		"9223372036854775807": math.MaxInt64, "9.223372036854775807e18": math.MaxInt64,
	} {
		if _, b, err := decodeOne([]byte(`{"counters":{"c":` + text + `}}`)); err != nil || b.Counters["c"] != want {
			t.Errorf("%s: decoded %v, error %v", text, b.Counters, err)
		}
	}
}

func TestThePublicTypeDecodes(t *testing.T) {
	body, err := json.Marshal(api.Readings{
		Epoch: new(int64(7)), Distributions: map[string][]float64{"d": {1, -2.5}},
		Weighted: map[string][]api.Observation{"d": {{Value: 3, Weight: 10}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	want := &summary.Batch{Distributions: map[string][]float64{"d": {1, -2.5}}, Weighted: map[string][]summary.Observation{"d": {{Value: 3, Weight: 10}}}}
	if epoch, got, err := decodeOne(body); err != nil || *epoch != 7 || !reflect.DeepEqual(got, want) {
		t.Fatalf("decoded %+v, error %v", got, err)
	}
}

// badBodies maps each body to words that its error must hold.
var badBodies = map[string]string{
	``:                                       "empty",
	`null`:                                   "object",
	`[[{"gauges":{}}]]`:                      "object",
	`[{},null]`:                              `"1": want a JSON object`,
	`[{"epoch":1},{"epoch":2}]`:              "one epoch",
	`[{},{"labels":{"status":503}}]`:         `"1/labels/status": want a string`,
	`{"labels":{"a b":"c"}}`:                 "white space",
	`{"labels":{"a":"b","a":"c"}}`:           "duplicate",
	`{"labels":["a"]}`:                       "object",
	`{"incomplete":{"counter":["c"]}}`:       "unknown field",
	`{"incomplete":{"counters":[1]}}`:        "want a string",
	`latency_ms=41.7`:                        "invalid JSON",
	`{'gauges':{}}`:                          "invalid JSON",
	`{"gauges":{"g":1}`:                      "invalid JSON",
	`{"gauges":{"g":1,}}`:                    "invalid JSON",
	`{"gauges":{"g":41,7}}`:                  "invalid JSON",
	`{"gauges":{}}{"gauges":{}}`:             "one object",
	`{"gauge":{"g":1}}`:                      `unknown field "gauge"`,
	`{"Gauges":{"g":1}}`:                     "unknown field",
	`{"gauges":{"g":1,"g":2}}`:               `"gauges/g": duplicate`,
	`{"gauges":{},"gauges":{}}`:              "duplicate",
	`{"gauges":{"g":NaN}}`:                   "finite",
	`{"gauges":{"g": -Infinity}}`:            "finite",
	`{"gauges":{"g":nan}}`:                   "finite",
	`{"distributions":{"d":[1, NaN]}}`:       "finite",
	`{"gauges":{"g":1e999}}`:                 `"gauges/g": 1e999 is out of range`,
	`{"gauges":{"g":null}}`:                  "got null",
	`{"gauges":{"g":"41.7"}}`:                "got a string",
	"{\"gauges\":{\"\xff\":1}}":              "UTF-8",
	`{"counters":{"c":-1}}`:                  "negative",
	`{"counters":{"c":1.5}}`:                 "fractional",
	`{"counters":{"c":1e-999999999}}`:        "fractional",
	`{"counters":{"c":9007199254740993.5}}`:  "fractional",
	`{"counters":{"c":9223372036854775808}}`: "too large",
	`{"counters":{"c":1e999999999}}`:         "too large",
	`{"epoch":1.5}`:                          "fractional",
	`{"epoch":"12"}`:                         "got a string",
	`{"distributions":{"d":1}}`:              "want an array",
	`{"distributions":{"d":[1,[2]]}}`:        `"distributions/d/1"`,
	`{"weighted":{"d":[{"value":1}]}}`:       "both value and weight",
	`{"weighted":{"d":[{"value":1,"w":2}]}}`: "unknown field",
}

func TestBadBodiesNameTheCause(t *testing.T) {
	for body, want := range badBodies {
		if _, _, err := decodeOne([]byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", body, err, want)
		}
	}
}

// FuzzReadings checks the verdict against jsontext, and whatever is taken against encoding/json and exact arithmetic.
func FuzzReadings(f *testing.F) {
	for body := range badBodies {
		f.Add([]byte(body))
	}
	f.Add([]byte(`{"epoch":3,"gauges":{"g":1.5},"counters":{"c":1.20e2},"distributions":{"d":[1]},"weighted":{"d":[{"value":1,"weight":2}]}}`))
	f.Add([]byte(`[{"labels":{"route":"/","status":"200"},"counters":{"c":1}},{"labels":{"a":""},"incomplete":{"gauges":["g"]}}]`))
	f.Add([]byte(`[{"sets":{"s":["\u00e9\ud83d\ude00","é"]},"labels":{"a":"/{id},}"} },{"labels":{"a":"\"}"},"gauges":{"a":-0.1E+2,"b":0,"c":1,"d":2,"e":3,"f":4,"g":5,"h":6}}]`))
	// A valid value of the kind that is wanted must not be refused, and the library must find a fault in the syntax wherever the parser does.
	unfounded := regexp.MustCompile(`: want (a number, got a number|a string, got a string|an array, got an array|a JSON object, got an object|(a name|a colon|the end of the \w+), got [^"]*|[^"]*, got )$`)
	f.Fuzz(func(t *testing.T, body []byte) {
		got, err := decodeAll(body)
		if again, errAgain := decodeAll(body); !reflect.DeepEqual(got, again) || fmt.Sprint(err) != fmt.Sprint(errAgain) {
			t.Fatalf("first %+v and %v, but with known labels %+v and %v", got, err, again, errAgain)
		}
		if err != nil {
			if len(err.Error()) > 2000 || unfounded.MatchString(err.Error()) {
				t.Fatalf("an error of %d bytes: %.300v", len(err.Error()), err)
			}
			refusal(body)
			return
		}
		if body[0] >= 0xef {
			return
		}
		if !jsontext.Value(body).IsValid() {
			t.Fatal("it is taken, but is not valid")
		}
		if bytes.TrimSpace(body)[0] != '[' {
			body = fmt.Appendf(nil, "[%s]", body)
		}
		var want []plainWrite
		if err := json.Unmarshal(body, &want); err != nil || len(want) != len(got.batches) {
			t.Fatalf("%d writes taken, but encoding/json has %d and says %v", len(got.batches), len(want), err)
		}
		for i, b := range got.batches {
			want[i].check(t, b)
		}
	})
}

type plainWrite struct {
	Labels        map[string]string
	Gauges        map[string]float64
	Counters      map[string]json.Number
	Distributions map[string][]float64
	Sets          map[string][]string
}

func (want plainWrite) check(t *testing.T, got *summary.Batch) {
	labels, err := summary.NewLabels(want.Labels)
	if err != nil || fmt.Sprint(got.Labels, got.Gauges, got.Distributions, got.Sets, len(got.Counters)) != fmt.Sprint(labels, want.Gauges, want.Distributions, want.Sets, len(want.Counters)) {
		t.Fatalf("decoded %+v, want %+v (%v)", got, want, err)
	}
	for name, text := range want.Counters {
		if exact, ok := new(big.Rat).SetString(text.String()); ok && exact.Cmp(new(big.Rat).SetUint64(got.Counters[name])) != 0 {
			t.Fatalf("%s decoded as %d", text, got.Counters[name])
		}
	}
}

func BenchmarkDecodeObservations(b *testing.B) {
	const n = 100_000
	body := append([]byte(`{"distributions":{"d":[`), bytes.Repeat([]byte("123.456,"), n)...)
	body = append(body[:len(body)-1], "]}}"...)
	for b.Loop() {
		if _, _, err := decodeOne(body); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(n*b.N)/b.Elapsed().Seconds(), "observations/s")
}

// BenchmarkDecodeSeries reads what a service with 200 labelled series writes in an epoch.
func BenchmarkDecodeSeries(b *testing.B) {
	var writes []string
	for i := range 200 {
		writes = append(writes, fmt.Sprintf(`{"counters":{"hits_%d":%d},"epoch":179915918,"labels":{"route":"/api/v1/route/%d","status":"%d"}}`,
			i%16, 1+i%50, i*i%157, 200+i%4*100))
	}
	body := []byte("[" + strings.Join(writes, ",") + "]")
	b.SetBytes(int64(len(body)))
	b.ReportAllocs()
	for b.Loop() {
		r := newRequest(sharedTable)
		if _, err := decodeReadings(body, sharedTable, r.add); err != nil {
			b.Fatal(err)
		}
		r.release()
	}
}
