package otlp

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
	"peerstat/internal/testtool/known"
)

// crashing is a node that takes no write after the first that has observations.
type crashing struct{ *books }

func (c crashing) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if c.reads > 0 {
		return api.Receipt{Counted: true}, nil
	}
	return c.books.Record(epoch, batches...)
}

func (c crashing) Backdated(time.Duration) local.Sink { return c }

func TestACrashAmidARequestThatIsLoggedInPartsDoublesNone(t *testing.T) {
	const histograms = 4000
	metrics := []string{metric("n", "sum", 1, point(8, 18, `"asInt": 7`))}
	for i := range histograms {
		metrics = append(metrics, metric("h", "histogram", 1, point(8, 18, fmt.Sprintf(
			`"attributes": [{"key": "k", "value": {"intValue": %d}}], "count": 10, "explicitBounds": [1], "bucketCounts": [10, 0]`, i))))
	}
	r := newRig()
	log, body := &books{Sink: r.sink}, []byte(request("a", metrics...))
	r.Receiver = newReceiver(r.cfg, crashing{log}, r.sink.now)
	r.close()
	if r.post(jsonFormat, "", body); log.reads == 0 || log.reads >= 10*histograms {
		t.Fatalf("the first part has %d observations", log.reads)
	}
	r.Receiver = newReceiver(r.cfg, log, r.sink.now)
	r.Recover(log)
	r.post(jsonFormat, "", body)
	for range 5 {
		r.close()
	}
	if log.reads != 10*histograms || log.n != 7 {
		t.Errorf("%d observations for %d, and a count of %d for 7", log.reads, 10*histograms, log.n)
	}
}

func TestADeltaThatIsRepeatedAfterTheLossOfTheLogCountsOnce(t *testing.T) {
	known.Bug(t, "A retry counts twice if its first try cannot be known", "14 for 7", func(t *testing.T) {
		r := newRig()
		log, body := &books{Sink: r.sink}, []byte(request("a", metric("n", "sum", 1, point(18, 18, `"asInt": 7`))))
		for range 2 {
			r.Receiver, log.batchCheckpoints = newReceiver(r.cfg, log, r.sink.now), nil
			r.Recover(log)
			r.close()
			r.post(jsonFormat, "", body)
			for range 5 {
				r.close()
			}
		}
		if log.n != 7 {
			t.Errorf("%d for 7", log.n)
		}
	})
}
