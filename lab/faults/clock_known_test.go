package faults

import (
	"testing"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool/known"
)

// Its clock stops at 0.62 s ahead, where datagrams still pass.
func TestAClockThatHasDriftedOffConfirmsNoWrite(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A clock that drifts off stays counted for up to three epochs", `it confirms a write`, func(t *testing.T) {
		const off, rate = 5, 5 * ms
		for phase := range 5 {
			f := unfed(t, 6)
			f.until(f.Open(3) + time.Duration(phase)*f.Length/5)
			for ahead := rate; ahead <= 620*ms; ahead += rate {
				f.Slew(off, rate)
				if f.until(f.Now() + time.Second); f.request(off, 1).Counted && ahead > 525*ms {
					t.Fatalf("it confirms a write with its clock %v ahead", ahead)
				}
			}
		}
	})
}

// TestWindowsHaveEachWriteOnceAfterMostClocksHaveRunOff shows that no write is lost for good.
func TestAnswersHaveEachWriteWhileMostClocksRunOff(t *testing.T) {
	t.Parallel()
	known.Bug(t, "Answers lack confirmed writes when most clocks run off", `epoch \d+ has only \d+ of`, func(t *testing.T) {
		untilOneFails(4, func(t *testing.T, seed uint64) {
			f, confirmed, _ := slewed{[]int{3, 3, 3}, span(0, 6), 83 * ms}.write(t, seed, span(0, 9))
			for epoch := int64(firstSlewed); epoch <= lastSlewed-2; epoch++ {
				var requests int64
				a := f.Answer(0, epoch)
				if a.Total != nil && a.Total.Summary().Metric(summary.Counter, "requests") != nil {
					requests = a.Total.Summary().Metric(summary.Counter, "requests").Total().Int64()
				}
				if requests > confirmed[epoch] || requests < confirmed[epoch] && a.Status == node.Converged {
					known.Errorf(t, "epoch %d is %s with %d writes, and %d were confirmed", epoch, a.Status, requests, confirmed[epoch])
				} else if requests < confirmed[epoch] {
					t.Errorf("epoch %d has only %d of %d confirmed writes", epoch, requests, confirmed[epoch])
				}
			}
		})(t)
	})
}
