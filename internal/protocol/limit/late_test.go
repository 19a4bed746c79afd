package limit_test

// This file has customers of whom the root learns late: they sleep, or are charged after their replies.

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/protocol/limit"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

func TestWorkersThatSleepLongGetTheirRateOverTime(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const from, seconds, alike = 120, 720, 8
	var customers []customer
	for _, workers := range []int{1, 3} {
		for _, sleep := range []float64{10, 30, 60} {
			sleeping := reacting(steady(5), func(int, float64, *rand.Rand) float64 { return sleep })
			for i := range alike {
				customers = append(customers, customer{name: fmt.Sprint(workers, " sleep ", sleep, " s, #", i), workers: workers, habit: sleeping, from: from, high: 4})
			}
		}
	}
	newWorld(t, scenario.Options{}, rateOnly).serve(customers, seconds, func(int) {})
	for i := 0; i < len(customers); i += alike {
		mean := 0.0
		for _, c := range customers[i : i+alike] {
			mean += sum(c.admitted[from:]) / (seconds - from) / rate / alike
		}
		if t.Logf("%s and its like: %.2f", customers[i].name, mean); mean < 0.8 || mean > 1.2 {
			t.Errorf("customers such as %q get %.2f of their rate", customers[i].name, mean)
		}
	}
}

// The key floods until one request is denied, and rests for two epochs.
func TestAFloodGainsNothingByPassingForASleeper(t *testing.T) {
	t.Parallel()
	const from, seconds = 120, 720
	posing := func(second float64, denials int, _ float64, r *rand.Rand) float64 {
		if denials > 0 {
			return 22
		}
		return steady(20)(second, 0, 0, r)
	}
	customers := []customer{{name: "the key", workers: 1, habit: posing, from: from, high: 5}}
	newWorld(t, scenario.Options{}, rateOnly).serve(customers, seconds, func(int) {})
	if mean := sum(customers[0].admitted) / seconds / rate; mean > 1.5 {
		t.Errorf("the key gets %.2f times its rate", mean)
	}
}

func TestARateThatIsChargedAfterSlowRepliesIsHeld(t *testing.T) {
	t.Parallel()
	chargeAfterReplies(t, 1, time.Second, 8*time.Second, 15*time.Second, 30*time.Second)
}

func TestALargeFloodThatIsChargedAfterSlowRepliesIsHeld(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A rate that is charged after slow replies swings under a large flood, or for workers that wait", "is not held", func(t *testing.T) {
		chargeAfterReplies(t, 10, 28*time.Second, 29*time.Second, 30*time.Second)
	})
}

// chargeAfterReplies has a key for each wait. It asks 100 times a second at a cost of zero, and is charged so long after it is allowed.
func chargeAfterReplies(t *testing.T, cost float64, waits ...time.Duration) {
	const seconds = 600
	type reply struct {
		limit.Question
		machine int
		at      time.Duration
	}
	w, r := newWorld(t, scenario.Options{}, limit.Plan{Rate: rate, Quota: limit.Unlimited}), rand.New(rand.NewPCG(*seed, 5))
	w.run(4*epoch, nil)
	customers, due := make([]customer, len(waits)), make([][]reply, len(waits))
	for i, wait := range waits {
		customers[i] = customer{name: fmt.Sprint("replies of ", wait), from: 300, low: 0.85, high: 1.15, admitted: make([]float64, seconds), refused: make([]float64, seconds)}
	}
	for second := range seconds {
		w.run(time.Second, func() {
			for i, c := range customers {
				for range 2 * rate / 20 {
					machine, q := r.IntN(nodes), limit.Question{Limit: "api", Key: c.name}
					d, err := w.Ask(machine, q)
					if testtool.Must(t, err); d.Verdict != limit.Allowed {
						c.refused[second] += cost
						continue
					}
					c.admitted[second] += cost
					q.Cost, q.IsServed, q.Pass, q.Waited = cost, true, d.Pass, waits[i]
					due[i] = append(due[i], reply{q, machine, w.Now() + waits[i]})
				}
				for ; len(due[i]) > 0 && due[i][0].at <= w.Now(); due[i] = due[i][1:] {
					_, err := w.Ask(due[i][0].machine, due[i][0].Question)
					testtool.Must(t, err)
				}
			}
		})
	}
	for _, c := range customers {
		c.check(t)
	}
}
