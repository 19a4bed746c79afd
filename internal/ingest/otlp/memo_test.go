package otlp

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// books adds up what a node takes of one counter and one histogram, live or not, and keeps the memos.
type books struct {
	local.Sink
	memos    [][]byte
	n, reads uint64
}

func (b *books) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	for _, batch := range batches {
		b.n, b.reads = b.n+batch.Counters["n"], b.reads+batch.Histograms["h"].Histogram.Count()
		if batch.Memo != nil {
			b.memos = append(b.memos, batch.Memo)
		}
	}
	return api.Receipt{Counted: true}, nil
}

// Each report spans six epochs, so most of it is still waiting at each crash, after which it is sent again.
func TestCrashesLoseNoConfirmedDeltaAndRepeatNone(t *testing.T) {
	for crashEvery := 1; crashEvery <= 7; crashEvery++ {
		r := newRig()
		log := &books{Sink: r.sink}
		crash := func() {
			r.Receiver = newReceiver(r.cfg, log, r.sink.now)
			r.Recover(log.memos, len(log.memos), func(time.Duration) local.Sink { return log })
		}
		crash()
		var report []byte
		for epoch := range 40 {
			if at := 10*epoch + 8; epoch%6 == 0 && epoch < 30 {
				report = []byte(request("a", metric("n", "sum", 1, point(at-60, at, `"asInt": 601`)),
					metric("h", "histogram", 1, point(at-60, at, `"count": 13, "explicitBounds": [1], "bucketCounts": [6, 7]`))))
				r.post(jsonFormat, "", report)
			}
			if epoch%crashEvery == 0 {
				crash()
				r.post(jsonFormat, "", report)
			}
			r.close()
		}
		if got := fmt.Sprint(log.n, log.reads); got != fmt.Sprint(5*601, 5*13) {
			t.Errorf("with a crash every %d epochs: %s", crashEvery, got)
		}
	}
}
