package judge

import (
	"fmt"
	"net/http"
	"testing"

	"peerstat/lab/audit/record"
)

func TestAWindowMayLackAWriteOnlyBeforeItsDeadlineAndIfItSaysSo(t *testing.T) {
	const epoch = 599 // It closes a minute.
	written := []settledWrite{{&write{Event: &record.Event{Plain: true, Token: 9}}, epoch, epoch, true}}
	for _, c := range []struct {
		sinceClose micros
		sum, owed  int
		final      bool
		broken     int
	}{
		{sinceClose: record.Second, sum: 10},
		{sinceClose: record.Second, owed: 1},
		{sinceClose: record.Second, broken: 1},
		{sinceClose: record.Second, owed: 1, final: true, broken: 1},
		{sinceClose: 16 * record.Second, owed: 1, broken: 1},
	} {
		j := &judge{Plan: &record.Plan{EpochSeconds: 10, Regions: []int{1}}, Report: newReport()}
		text := fmt.Sprintf(`{"status":"converged","epoch":%d,"final":%v,"window":{"first_epoch":%d,"owed":%d},"counters":{%q:{"sum":%d}}}`,
			epoch, c.final, epoch-5, c.owed, record.Checksum, c.sum)
		read := &record.Event{Sent: j.Opens(epoch+1) + c.sinceClose, Code: http.StatusOK, Query: "?metric=" + record.Checksum, Text: text}
		if j.checkSettledRead(&settledRead{read, &process{}, true, j.Report}, written, new(memo[stretch, amounts])); j.Broken[Heals] != c.broken {
			t.Errorf("%+v: got %v", c, j.Broken)
		}
	}
}

func TestAWriteThatMayBeLostExcusesNoOtherInAFinalWindow(t *testing.T) {
	const epoch = 599
	confirmed := func(token uint64, survives bool) settledWrite {
		w := &write{Event: &record.Event{Plain: true, Token: token}, receipt: &record.Event{Counted: true}}
		return settledWrite{w, epoch, epoch, survives}
	}
	written := []settledWrite{confirmed(9, true), confirmed(99, false)} // They add 10 and 100.
	for sum, broken := range map[int]int{110: 0, 10: 0, 0: 1} {
		j := &judge{Plan: &record.Plan{EpochSeconds: 10, Regions: []int{1}}, Report: newReport()}
		text := fmt.Sprintf(`{"status":"converged","epoch":%d,"final":true,"window":{"first_epoch":%d},"counters":{%q:{"sum":%d}}}`, epoch, epoch-5, record.Checksum, sum)
		read := &record.Event{Sent: j.Opens(epoch+1) + settlesIn, Code: http.StatusOK, Query: "?metric=" + record.Checksum, Text: text}
		if j.checkSettledRead(&settledRead{read, &process{}, false, j.Report}, written, new(memo[stretch, amounts])); j.Broken[Heals] != broken {
			t.Errorf("with a sum of %d: got %v", sum, j.Broken)
		}
	}
}
