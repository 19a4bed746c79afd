package fleet

import (
	"testing"
	"time"

	"peerstat/api"
	"peerstat/lab/check"
)

// A busy launcher can read the reply to its fetch before an earlier event of the stream.
func TestAnEventThatIsReadAfterTheFinalAnswer(t *testing.T) {
	for age, wantFinalLast := range map[float64]bool{14.9: true, 15.1: false} {
		var r recorder
		var p check.Process
		final := api.Answer{Status: api.Converged, EpochSeconds: 10, AgeSeconds: 15.05, Final: true, Counted: 9, Fingerprint: "9"}
		event := api.Answer{Status: api.Converged, EpochSeconds: 10, AgeSeconds: age, Counted: 8, Fingerprint: "8"}
		for i, a := range []api.Answer{final, event} {
			if err := r.answered(&p, time.Duration(26+i)*time.Second, 0, &a); err != nil {
				t.Fatal(err)
			}
		}
		if p.Answers[1].Final != wantFinalLast || p.Answers[0].At > p.Answers[1].At {
			t.Errorf("with an event of age %v, the record has %+v", age, p.Answers)
		}
	}
}
