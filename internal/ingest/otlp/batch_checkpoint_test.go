package otlp

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// books adds up what a node takes of one counter and one histogram, live or not, and keeps the batch checkpoints.
type books struct {
	local.Sink
	batchCheckpoints [][]byte
	n, reads         uint64
	asking, behind   bool
	lost             bool
}

func (b *books) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	for _, batch := range batches {
		var readings summary.Readings
		if err := readings.Add(batch); err != nil {
			return api.Receipt{}, err
		}
		f := figuresOf(readings.Freeze(summary.Origin{}))
		b.n, b.reads = b.n+uint64(f.n), b.reads+uint64(f.h)
		if batch.BatchCheckpoint != nil {
			b.batchCheckpoints = append(b.batchCheckpoints, batch.BatchCheckpoint)
		}
	}
	return api.Receipt{Counted: true}, nil
}

func (b *books) BatchCheckpoints() ([][]byte, int) {
	return b.batchCheckpoints, len(b.batchCheckpoints)
}
func (b *books) LogIsBehind() (behind, known bool)  { return b.behind, !b.asking }
func (b *books) LostWrites() bool                   { return b.lost }
func (b *books) HandOver([]byte)                    {}
func (b *books) HandedOver() ([]byte, bool)         { return nil, true }
func (b *books) Backdated(time.Duration) local.Sink { return b }

func TestTotalsThatProveOutOfDateAreOnlyABase(t *testing.T) {
	for behind, want := range map[bool]uint64{false: 1011, true: 11} {
		r := newRig()
		log := &books{Sink: r.sink}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		report := func(at, total int) int {
			r.close()
			return r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(10, at, fmt.Sprint(`"asInt": `, total)))))).Code
		}
		report(18, 10)
		r.stop()
		state := r.State()
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		r.Resume(state)
		r.Recover(log)
		if log.asking = true; report(28, 1000) != http.StatusServiceUnavailable {
			t.Error("a report was taken before the replicas had replied")
		}
		log.asking, log.behind = false, behind
		report(38, 1010)
		report(48, 1011)
		for range 5 {
			r.close()
		}
		if log.n != want {
			t.Errorf("%d of %d", log.n, want)
		}
	}
}

// Each report spans six epochs, so most of it is still waiting at each crash, after which one or both of the last two are sent again.
func TestCrashesLoseNoConfirmedGrowthAndRepeatNone(t *testing.T) {
	for i := range 14 {
		crashEvery, isDelta := 1+i/2, i%2 == 0
		r := newRig()
		log := &books{Sink: r.sink}
		var note []byte
		crash := func() {
			if len(r.checkpoints) > 0 {
				note = <-r.checkpoints
			}
			r.Receiver = newReceiver(r.cfg, log, r.sink.now)
			r.Recall(note)
			r.Recover(log)
		}
		crash()
		var reports [][]byte
		for epoch := range 40 {
			if at := 10*epoch + 8; epoch%6 == 0 && epoch < 30 {
				temporality, start, k := 1, at-60, 1
				if !isDelta {
					temporality, start, k = 2, 1, 1+epoch/6
				}
				reports = append(reports, []byte(request("a", metric("n", "sum", temporality, point(start, at, fmt.Sprint(`"asInt": `, 601*k))),
					metric("h", "histogram", temporality, point(start, at, fmt.Sprintf(`"count": %d, "explicitBounds": [1], "bucketCounts": [%d, %d]`, 13*k, 6*k, 7*k))))))
				r.post(jsonFormat, "", reports[len(reports)-1])
			}
			if epoch%crashEvery == 0 {
				crash()
				for _, report := range reports[max(len(reports)-2, 0) : len(reports)-epoch/7%2] {
					r.post(jsonFormat, "", report)
				}
			}
			r.close()
		}
		counted := len(reports)
		if !isDelta {
			counted-- // The first total is older than any receiver, and so only a base.
		}
		if got := fmt.Sprint(log.n, log.reads); got != fmt.Sprint(counted*601, counted*13) {
			t.Errorf("with a crash every %d epochs, and deltas %v: %s", crashEvery, isDelta, got)
		}
	}
}

// The sender repeats a report until the new process takes it, and makes its next one only then.
func TestGrowthAfterAReportThatWaitedOutACrashSettles(t *testing.T) {
	r := newRig()
	log := &books{Sink: r.sink}
	r.Receiver = newReceiver(r.cfg, log, r.sink.now)
	report := func(at, total int) {
		r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(10, at, fmt.Sprint(`"asInt": `, total))))))
	}
	for at := 18; at <= 38; at += 10 {
		r.close()
		report(at, at-10)
	}
	r.close()
	r.close()
	note := <-r.checkpoints
	r.Receiver = newReceiver(r.cfg, log, r.sink.now)
	r.Recall(note)
	r.Recover(log)
	r.close()
	report(48, 38)
	r.close()
	report(78, 68)
	for range 5 {
		r.close()
	}
	if log.n != 68 {
		t.Errorf("%d of 68", log.n)
	}
}

func TestASeriesThatIsNewSinceACrashCountsFromZero(t *testing.T) {
	for name, c := range map[string]struct {
		sibling string
		value   int
		want    uint64
	}{"new": {"200", 100, 130}, "too large to be new": {"200", 5e6, 30}, "relabelled": {"2xx", 100, 20}} {
		r := newRig()
		log := &books{Sink: r.sink}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		report := func(points ...string) {
			r.close()
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, points...))))
		}
		report(point(10, 18, valued(10, "status", "200")))
		report(point(10, 28, valued(20, "status", "200")))
		r.close()
		note := <-r.checkpoints
		for range 2 {
			r.Receiver = newReceiver(r.cfg, log, r.sink.now)
			r.Recall(note)
			r.Recover(log)
			report(point(10, 48, valued(c.value, "status", "500")), point(10, 48, valued(30, "status", c.sibling)))
			r.close()
		}
		if log.n != c.want {
			t.Errorf("%s: it counts %d, want %d", name, log.n, c.want)
		}
	}
}

func TestGrowthThatIsMinutesLateOnlySettlesInItsOwnMinutes(t *testing.T) {
	s := script{}
	s.report("a", 1, 29, 2, onlyOldSum)
	s.report("a", 481, 539, 2, onlyOldSum)
	epochs, minutes := s.playAndSettle(550)
	epochs.wantNeverAbove(t, "n", 100)
	var settled float64
	for i, minute := range minutes[:9] {
		if settled += minute; math.Abs(minute-600) > 100 {
			t.Errorf("minute %d has %v, which is over an epoch's growth from 600", i, minute)
		}
	}
	if live := epochs.total("n"); live != 3960 || settled != 5380 {
		t.Errorf("the answers have %v, and the minutes %v", live, settled)
	}
}

func TestALargeBatchCheckpointIsCompressedAndReadBack(t *testing.T) {
	var m batchCheckpoint
	for i := range 50_000 {
		m.bases = append(m.bases, base{uint64(i), time.Second, growth.Total{Value: 7}})
	}
	encoded := m.encode()
	got, ok := decodeBatchCheckpoint(encoded)
	if !ok || len(encoded) > 5*len(m.bases) || len(got.bases) != len(m.bases) || got.bases[49_999].id != 49_999 || got.bases[49_999].Value != 7 {
		t.Errorf("%d bytes give %d bases, %v", len(encoded), len(got.bases), ok)
	}
}

// The total grows by 1 a second. Two processes in a row come back, and the sender repeats its last report to each.
func TestARunningTotalOutlastsAnHourAwayAndLaterStartsFromANewBase(t *testing.T) {
	for away, lost := range map[int]int{20 * 60: 0, 2 * 3600: 2*3600 + 30, 72 * 3600: 72*3600 + 30} {
		r := newRig()
		log := &books{Sink: r.sink}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		report := func(at int) {
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, point(10, at, fmt.Sprint(`"asInt": `, at-10))))))
		}
		for at := 18; at <= 38; at += 10 {
			r.close()
			report(at)
		}
		r.close()
		note := <-r.checkpoints
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		for range away / 10 {
			r.close()
		}
		for range 2 {
			r.Receiver = newReceiver(r.cfg, log, r.sink.now)
			r.Recall(note)
			r.Recover(log)
			report(38)
			r.close()
		}
		for at := away + 68; at <= away+98; at += 10 {
			report(at)
			r.close()
		}
		for range 5 {
			r.close()
		}
		if want := away + 88 - lost; log.n != uint64(want) {
			t.Errorf("after %d s away it has %d, want %d", away, log.n, want)
		}
	}
}

func TestARepeatIsRejectedIfDamageMayHaveTakenItsFirstTry(t *testing.T) {
	for _, lost := range []bool{false, true} {
		r := newRig()
		log := &books{Sink: r.sink, lost: lost}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		isRejected := func(at int) bool {
			reply := r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(at-1, at, `"asInt": 1`)))))
			return strings.Contains(reply.Body.String(), "rejectedDataPoints")
		}
		isRejected(7)
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		r.Recover(log)
		repeat, next := isRejected(7), isRejected(8)
		for range 5 {
			r.close()
		}
		if repeat != lost || next || log.n != 2 {
			t.Errorf("with damage (%v), the repeat is rejected (%v), so is the next point (%v), and %d were recorded", lost, repeat, next, log.n)
		}
	}
}

// wavering is a node that stops counting within each request that has deltas.
type wavering struct {
	*books
	isSteady   bool
	handedOver []byte
}

func (w *wavering) HandOver(state []byte)      { w.handedOver = state }
func (w *wavering) HandedOver() ([]byte, bool) { return w.handedOver, true }

func (w *wavering) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if !w.isSteady && slices.ContainsFunc(batches, func(b *summary.Batch) bool { return b.BatchCheckpoint != nil }) {
		return api.Receipt{Reason: "it has just woken"}, nil
	}
	return w.books.Record(epoch, batches...)
}

// The first reply may never have arrived.
func TestARepeatOfARejectedDeltaIsNotConfirmed(t *testing.T) {
	r := newRig()
	node := &wavering{books: &books{Sink: r.sink}}
	r.Receiver = newReceiver(r.cfg, node, r.sink.now)
	r.Recover(node)
	for try := range 3 {
		if try == 2 {
			r.close()
			r.stop()
			r.Receiver = newReceiver(r.cfg, node, r.sink.now)
			r.Recover(node)
		}
		reply := r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 1, point(6, 7, `"asInt": 1`)))))
		if node.isSteady = true; !strings.Contains(reply.Body.String(), "rejectedDataPoints") || node.n != 0 {
			t.Errorf("try %d gets %s, and %d were recorded", try+1, reply.Body, node.n)
		}
	}
}

func TestATotalThatIsAbsentAcrossACrashIsNotNew(t *testing.T) {
	r := newRig()
	log := &books{Sink: r.sink}
	r.Receiver = newReceiver(r.cfg, log, r.sink.now)
	for i, total := range []int{0, 8000, -1, -1, -1, -1, -1, -1, 8001, 8002} {
		if i == 3 {
			r.Receiver = newReceiver(r.cfg, log, r.sink.now)
			r.Recover(log)
		}
		at := 18 + 10*i
		metrics := []string{metric("other", "sum", 2, point(10, at, fmt.Sprint(`"asInt": `, i)))}
		if total >= 0 {
			metrics = append(metrics, metric("n", "sum", 2, point(10, at, fmt.Sprint(`"asInt": `, total))))
		}
		r.close()
		r.post(jsonFormat, "", []byte(request("a", metrics...)))
	}
	for range 5 {
		r.close()
	}
	if log.n != 8002 {
		t.Errorf("a total of 8002 counts %d", log.n)
	}
}

func TestABatchCheckpointHoldsAHistogramOfAnyWidth(t *testing.T) {
	r := newRig()
	log := &books{Sink: r.sink}
	r.Receiver = newReceiver(r.cfg, log, r.sink.now)
	r.close()
	buckets := `"count": 600, "scale": 5, "positive": {"bucketCounts": [1` + strings.Repeat(", 1", 599) + "]}"
	r.post(jsonFormat, "", []byte(request("a", metric("h", "exponentialHistogram", 2, point(10, 18, buckets)))))
	if m, ok := decodeBatchCheckpoint(log.batchCheckpoints[0]); !ok || len(m.bases) != 1 || m.bases[0].Buckets.Len() < 600 {
		t.Errorf("the batch checkpoint has %d totals, and can be read: %v", len(m.bases), ok)
	}
}

// A second series begins while the agent is down. All the reports of that time then come at once, or all but some.
func TestABacklogCountsOnceAfterACrash(t *testing.T) {
	for _, backlog := range [][]int{{48, 58, 68, 78, 88, 98}, {48, 78, 88, 98}, {48, 68, 98}, {48, 58, 88, 98}} {
		r := newRig()
		log := &books{Sink: r.sink}
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		report := func(at int) {
			points := []string{point(10, at, fmt.Sprint(`"asInt": `, at-10))}
			if at > 40 {
				points = append(points, point(10, at, fmt.Sprint(`"attributes": [{"key": "k", "value": {"intValue": 1}}], "asInt": `, at-40)))
			}
			r.post(jsonFormat, "", []byte(request("a", metric("n", "sum", 2, points...))))
		}
		for at := 18; at <= 38; at += 10 {
			r.close()
			report(at)
		}
		r.close()
		note := <-r.checkpoints
		r.clock += 6 * epochLength
		r.Receiver = newReceiver(r.cfg, log, r.sink.now)
		r.Recall(note)
		r.Recover(log)
		for _, at := range backlog {
			report(at)
		}
		for at := 108; at <= 128; at += 10 {
			r.close()
			report(at)
		}
		for range 20 {
			r.close()
		}
		if want := uint64(118 + 88); log.n != want {
			t.Errorf("after the reports %v: %d of %d", backlog, log.n, want)
		}
	}
}
