package testtool

import (
	"os/exec"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// failures counts a test's errors in place of reporting them.
type failures struct {
	testing.TB
	count int
}

func (f *failures) Errorf(string, ...any) { f.count++ }

func TestStepsBeginAgainIfOneEndsAfterItsEpochAndFailUnlessTheTestStalled(t *testing.T) {
	for stall, want := range map[time.Duration]int{time.Second: 0, 0: 1} {
		synctest.Test(t, func(t *testing.T) {
			var steps, epochs []int64
			first, failed := time.Now().Unix(), &failures{TB: t}
			last := inEpochs(failed, time.Second, 3, func(i int, epoch int64) {
				if steps, epochs = append(steps, int64(i)), append(epochs, epoch-first); len(steps) == 2 {
					time.Sleep(1100 * time.Millisecond)
				}
			}, func(time.Time) time.Duration { return stall })
			if !slices.Equal(steps, []int64{0, 1, 0, 1, 2}) || !slices.Equal(epochs, []int64{1, 2, 4, 5, 6}) || last != first+6 {
				t.Errorf("the steps %v ran in the epochs %v, and the last is %d", steps, epochs, last-first)
			}
			if failed.count != want {
				t.Errorf("with a stall of %v the test fails %d times", stall, failed.count)
			}
		})
	}
}

func TestOnlyALateAttemptIsRepeatedAndTheLastIsJudged(t *testing.T) {
	for late, want := range map[int]int{0: 1, 2: 3, 100: attempts} {
		begun, judged := 0, 0
		Timed(t, func(_ *testing.T, a *Attempt) {
			if begun++; begun <= late {
				a.Before(time.Now().Add(-time.Second))
			}
			a.Before(time.Now().Add(time.Hour))
			judged++
		})
		if begun != want || judged != 1 {
			t.Errorf("with %d late attempts, %d began and %d were judged", late, begun, judged)
		}
	}
}

func TestAPauseOfTheTestIsAStallAndDoesNotUseUpALimit(t *testing.T) {
	began := time.Now()
	p := Start(t, exec.Command("sh", "-c", "sleep 0.2; kill -STOP $PPID; sleep 3; kill -CONT $PPID; sleep 0.1"))
	p.ExitWithin(t, 3*time.Second)
	if stalled := Stalled(began); stalled < 2900*time.Millisecond || stalled > time.Since(began) {
		t.Errorf("a pause of 3 s is a stall of %v", stalled)
	}
}
