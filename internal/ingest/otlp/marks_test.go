package otlp

import (
	"fmt"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// markSink notes the epochs that marks are meant for. Nil is whichever is open when they arrive.
type markSink struct {
	local.Sink
	epochs []*int64
}

func (s *markSink) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if len(batches) > 0 && batches[0].Senders != nil {
		s.epochs = append(s.epochs, epoch)
	}
	return s.Sink.Record(epoch, batches...)
}

func TestASendersMarksCannotSlipIntoTheNextEpoch(t *testing.T) {
	r := newRig()
	sink := &markSink{Sink: r.sink}
	r.Receiver = newReceiver(r.cfg, sink, r.sink.now)
	r.close()
	now := r.sink.now()
	r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1,
		fmt.Sprintf(`{"startTimeUnixNano": "%d", "timeUnixNano": "%d", "asInt": 1}`, now-time.Second-1, now-1)))))
	if len(sink.epochs) != 1 || sink.epochs[0] == nil || *sink.epochs[0] != int64(now/r.cfg.Epoch) {
		t.Errorf("the marks name the epochs %v", sink.epochs)
	}
}
