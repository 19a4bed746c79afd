package faults

import (
	"testing"
	"time"

	"peerstat/lab/scenario"
)

// After a heal, a cut-off node's live answers can arrive before the rows that raise amended or lower written_off.
func TestAFinalMinuteGainsNoWriteAheadOfItsRows(t *testing.T) {
	each(t, map[string]time.Duration{"unawaited": 5 * time.Minute, "written off": 3 * time.Minute}, func(t *testing.T, cutFor time.Duration) {
		l := openLedger(t, inRegions(t, ordinary, 5), nil, forgetting(true, time.Minute))
		heal := l.Cut(scenario.Nodes(3))
		l.run(cutFor)
		end := l.minuteAgo(2 * time.Minute)
		before := l.wantFinal(0, end, true)
		heal()
		for i := range 300 {
			l.until(l.Now() + 200*ms)
			if v := l.judge(i%3, end); v.final && v.has[3] != before.has[3] && v.writtenOff == before.writtenOff && v.amended == before.amended {
				t.Fatalf("the minute is %+v, after %+v", v, before)
			}
		}
		l.run(time.Minute)
		l.wantFinal(0, end, true)
	})
}
