package testtool

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// A busy machine can hold a test up for a second, which is a whole epoch. So a test takes epochs from receipts where it can.
// Where it must act at a set time, it checks its own clock before it looks at any result, and begins again if it was late.
// A failed assertion is never tried again, and the last attempt is judged even if it was late.
const attempts = 8

// NextEpoch sleeps until offset into the next epoch of a length, and returns that epoch. If it oversleeps, it takes a later one.
func NextEpoch(length, offset time.Duration) int64 {
	for attempt := 1; ; attempt++ {
		epoch := epochNow(length) + 1
		due := time.Unix(0, epoch*int64(length)).Add(offset)
		time.Sleep(time.Until(due))
		if time.Since(due) < length/4 || attempt == attempts {
			return epoch
		}
	}
}

func epochNow(length time.Duration) int64 { return time.Now().UnixNano() / int64(length) }

// InEpochs runs step early in each of so many epochs in a row, and returns the last of those. If a stall of the test's own
// process makes a step end after its epoch, the steps begin again from 0. So they must be safe to repeat, and leave results that depend
// on the epoch to the caller. A step that is so slow for any other reason, such as an agent that holds a write, fails the test.
func InEpochs(t testing.TB, length time.Duration, count int, step func(i int, epoch int64)) (last int64) {
	t.Helper()
	return inEpochs(t, length, count, step, Stalled)
}

func inEpochs(t testing.TB, length time.Duration, count int, step func(int, int64), stalled func(since time.Time) time.Duration) (last int64) {
	t.Helper()
	for i, attempt := 0, 1; i < count; {
		epoch := NextEpoch(length, 20*time.Millisecond)
		if i > 0 && epoch != last+1 && attempt < attempts {
			i, attempt = 0, attempt+1
		}
		step(i, epoch)
		if i, last = i+1, epoch; epochNow(length) != epoch && attempt < attempts {
			if stalled(time.Unix(0, epoch*int64(length))) == 0 {
				t.Errorf("a step outlasted its epoch, %d, though the test did not stall", epoch)
			}
			i, attempt = 0, attempt+1
		}
	}
	return last
}

// Attempt is one run of a scenario under Timed.
type Attempt struct {
	t              *testing.T
	isLast, isLate bool
}

// Timed runs a scenario whose steps cannot be repeated, such as a signal that must come before an epoch closes.
// Each attempt is a subtest, and so has processes and folders of its own.
func Timed(t *testing.T, scenario func(*testing.T, *Attempt)) {
	t.Helper()
	for i := 1; ; i++ {
		a := &Attempt{isLast: i == attempts}
		t.Run(fmt.Sprint("attempt ", i), func(t *testing.T) {
			a.t = t
			scenario(t, a)
		})
		if !a.isLate || t.Failed() {
			return
		}
	}
}

// Before gives the attempt up if the deadline for the test's last step has passed.
func (a *Attempt) Before(deadline time.Time) {
	a.t.Helper()
	a.giveUpIf(time.Since(deadline))
}

// Unstalled gives the attempt up if the test's process has been held up since a time. It suits a test that measures the agent's speed.
func (a *Attempt) Unstalled(since time.Time) {
	a.t.Helper()
	a.giveUpIf(Stalled(since))
}

func (a *Attempt) giveUpIf(late time.Duration) {
	a.t.Helper()
	if late > 0 && !a.isLast {
		a.isLate = true
		a.t.Skipf("the test itself was %v late, so it begins again", late)
	}
}

// shortestStall is the least gap between two looks at the clock that counts as a stall.
const shortestStall = 250 * time.Millisecond

// stalls are the times at which this process did not run, since it first started another.
var stalls struct {
	sync.Mutex
	lastRan time.Time
	spans   [][2]time.Time
}

var watchStalls = sync.OnceFunc(func() {
	go func() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			Stalled(time.Now())
		}
	}()
})

// Stalled returns for how long the test's own process has not run, since a time after its first call of Start.
func Stalled(since time.Time) (total time.Duration) {
	stalls.Lock()
	defer stalls.Unlock()
	now := time.Now()
	if !stalls.lastRan.IsZero() && now.Sub(stalls.lastRan) >= shortestStall {
		stalls.spans = append(stalls.spans, [2]time.Time{stalls.lastRan, now})
	}
	stalls.lastRan = now
	for _, span := range stalls.spans {
		total += max(0, min(span[1].Sub(span[0]), span[1].Sub(since)))
	}
	return total
}
