package judge

import (
	"encoding/json"
	"fmt"
	"testing"

	"peerstat/lab/audit/record"
)

func TestAWindowMayGainOnlyAFinalAnswerThatAPeerGave(t *testing.T) {
	withSum := func(sum int) *answer {
		a := new(answer)
		if err := json.Unmarshal(fmt.Appendf(nil, `{"status": "partial", "window": {"epochs": 2}, "counters": {%q: {"sum": %d}}}`, record.Checksum, sum), &a.body); err != nil {
			t.Fatal(err)
		}
		return a
	}
	gave := func(sum int, final bool) *process {
		return &process{answers: map[int64][]*sighting{1: {{&record.Event{Kind: record.Numbered, Final: final}, withSum(sum)}}}}
	}
	j := &judge{processes: []*process{gave(10, true), gave(20, true), gave(40, false)}}
	for sum, right := range map[int]bool{11: true, 21: true, 1: false, 12: false, 30: false, 31: false, 41: false} {
		if got := j.withRefills(withSum(sum), []*answer{withSum(1)}, []int64{1}); (got != nil) != right {
			t.Errorf("a window of %d is taken for the sum of %d finals", sum, len(got))
		}
	}
}
