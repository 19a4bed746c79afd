package otlp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	collectorpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/lookup"
)

// decoded spells out all that the receiver would be given of a request.
func decoded(body []byte) (string, error) {
	var text strings.Builder
	d := decoder{identities: lookup.New[*identity](identitiesRoom)}
	request, err := d.decode(&Config{Resource: []string{"r"}}, body)
	for _, rm := range request {
		fmt.Fprintln(&text, rm.id, rm.service, rm.instance, rm.isJob, rm.labels)
		for _, m := range rm.metrics {
			fmt.Fprintln(&text, m.Key, m.hash, m.scope, m.scopeTypes, m.unit, m.form, m.temporality)
			for _, p := range m.points {
				if fmt.Fprintln(&text, p.start, p.at, p.flags&noValue); p.identity != nil {
					var value growth.Point
					fault := new(export).readValue(&value, &m, &p)
					fmt.Fprintln(&text, p.hash, p.types, p.series.Labels, p.err, value, fault)
				}
			}
		}
	}
	return text.String(), err
}

// The library merges parts, takes the last of repeated numbers and packs lists. What it writes again must read the same.
func FuzzProtobufIsReadAsByTheLibrary(f *testing.F) {
	const attributes = `"attributes":[{"key":"a","value":{"stringValue":"x"}},{"key":"b","value":{"kvlistValue":{"values":[{"key":"c"}]}}}]`
	body := asProtobuf(f, `{"resourceMetrics":[{"resource":{"attributes":[{"key":"r","value":{"intValue":1}}]},"scopeMetrics":[{"scope":{"name":"s",`+attributes+`},"metrics":[`+
		metric("e", "exponentialHistogram", 1, `{`+attributes+`,"count":4,"scale":-2,"zeroCount":1,"min":0,"max":9,"positive":{"offset":-1,"bucketCounts":[1,2]}}`)+","+
		metric("h", "histogram", 2, `{`+attributes+`,"count":1,"sum":2,"explicitBounds":[1],"bucketCounts":[0,1],"flags":1}`)+","+
		metric("n", "sum", 2, `{`+attributes+`,"startTimeUnixNano":1,"timeUnixNano":2,"asInt":-3}`, `{`+attributes+`,"asDouble":0.5}`)+`]}]}]}`)
	f.Add(slices.Concat(body, body))
	for i := range body {
		damaged := slices.Clone(body)
		damaged[i] ^= 8 << (i % 3)
		f.Add(damaged)
		f.Add(body[:i])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var request collectorpb.ExportMetricsServiceRequest
		got, err := decoded(body)
		if (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}).Unmarshal(body, &request) != nil {
			// Faults inside fields that are not used, such as exemplars, pass. One in the request's own framing must not.
			if err == nil && proto.Unmarshal(body, new(emptypb.Empty)) != nil {
				t.Errorf("it is read as %s", got)
			}
			return
		}
		plain, _ := proto.Marshal(&request)
		if want, _ := decoded(plain); err != nil && !errors.Is(err, errManyPoints) || err == nil && got != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	})
}
