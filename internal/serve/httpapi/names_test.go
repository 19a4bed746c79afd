package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool"
)

// finalWith writes batches into one epoch, and returns it once it is final.
func (s served) finalWith(batches ...*summary.Batch) (epoch int64) {
	s.t.Helper()
	testtool.Eventually(s.t, func() (bool, string) {
		receipt, err := s.agent.Record(nil, batches...)
		epoch = receipt.Epoch
		return receipt.Counted, fmt.Sprint(receipt, err)
	})
	testtool.Eventually(s.t, func() (bool, string) { return s.agent.Answer(epoch).Final, "the epoch is not final" })
	return epoch
}

func (s served) wantNames(query string, want api.Catalog) {
	s.t.Helper()
	reply := s.get("/v1/names" + query)
	var got api.Catalog
	testtool.Must(s.t, json.NewDecoder(reply.Body).Decode(&got))
	if reply.StatusCode != http.StatusOK || !reflect.DeepEqual(got, want) {
		s.t.Errorf("%q gets %d and %+v, want %+v", query, reply.StatusCode, got, want)
	}
}

// routes returns a batch for each of n series of a counter.
func routes(t *testing.T, counter string, n int) (batches []*summary.Batch) {
	for i := range n {
		labels, err := summary.NewLabels(map[string]string{"route": fmt.Sprint("/", i), "status": "200"})
		testtool.Must(t, err)
		batches = append(batches, &summary.Batch{Labels: labels, Counters: map[string]uint64{counter: 1}})
	}
	return batches
}

func TestNamesListsTheMetricsAndTheirLabels(t *testing.T) {
	t.Parallel()
	type names = map[string][]string
	s, labels := serve(t), []string{"route", "status"}
	want := api.Catalog{Counters: names{}, Gauges: names{}, Distributions: names{}, Histograms: names{}, Sets: names{}}
	s.wantNames("", want)

	// So many series travel in series shards.
	const many = 600
	plain := &summary.Batch{
		Counters: map[string]uint64{"requests": 1}, Gauges: map[string]float64{"load": 2}, Distributions: map[string][]float64{"ms": {3}},
	}
	s.finalWith(append(routes(t, "earlier", many), plain)...)
	s.finalWith(routes(t, "later", many)...)
	want.Counters, want.Gauges, want.Distributions = names{"requests": {}, "later": labels}, names{"load": {}}, names{"ms": {}}
	s.wantNames("", want)

	want.Counters["earlier"] = labels
	s.wantNames("?window=10m", want)

	if reply := s.get("/v1/names?metric=requests"); reply.StatusCode != http.StatusBadRequest {
		t.Errorf("an unknown parameter gets %d", reply.StatusCode)
	}
}

func TestNamesSaysWhenEarlierHeadlinesHadNoRoomForSome(t *testing.T) {
	t.Parallel()
	for _, gauges := range []int{40, 400} {
		s, many := serve(t), &summary.Batch{Gauges: map[string]float64{}}
		for i := range gauges {
			many.Gauges[fmt.Sprint("g", i)] = 1
		}
		s.finalWith(many)
		s.finalWith(&summary.Batch{Counters: map[string]uint64{"beat": 1}})
		for query, listed := range map[string]int{"": summary.Gauge.HeadlineLimit(), "?window=10m": gauges} {
			var got api.Catalog
			testtool.Must(t, json.NewDecoder(s.get("/v1/names"+query).Body).Decode(&got))
			if len(got.Gauges) != listed || got.Truncated != (listed < gauges) {
				t.Errorf("%q lists %d of %d gauges, and truncated is %v", query, len(got.Gauges), gauges, got.Truncated)
			}
		}
	}
}

func TestAWindowListsTheNamesOfDatedWritesOnAnIdleAgent(t *testing.T) {
	t.Parallel()
	s := serve(t)
	testtool.Eventually(t, func() (bool, string) {
		receipt, err := s.agent.Backdated(time.Duration(time.Now().Add(-48*time.Hour).UnixNano())).Record(nil, routes(t, "backfilled", 1)...)
		return receipt.Counted, fmt.Sprint(receipt, err)
	})
	testtool.Within(t, 2*time.Minute, func() (bool, string) {
		var got api.Catalog
		testtool.Must(t, json.NewDecoder(s.get("/v1/names?window=7d").Body).Decode(&got))
		return reflect.DeepEqual(got.Counters["backfilled"], []string{"route", "status"}), fmt.Sprint(got)
	})
}
