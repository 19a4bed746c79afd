package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

// patience is hundreds of times the CPU that a schedule should take.
const patience = 3 * time.Minute

// leastShare is charged for each second, so that a run which is blocked ends too.
const leastShare = time.Second / 10

var errEndless = fmt.Errorf("the run did not end within %v of CPU", patience)

// runs counts those that share the process's CPU.
var runs atomic.Int64

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for other arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// await returns a run's outcome, unless its share of the CPU reaches patience first. Real time would also count what a busy machine gives to others.
func await(ctx context.Context, done <-chan Outcome, cpu func() time.Duration) (Outcome, error) {
	runs.Add(1)
	defer runs.Add(-1)
	for spent, before := time.Duration(0), cpu(); spent < patience; {
		select {
		case o := <-done:
			return o, nil
		case <-ctx.Done():
			return Outcome{}, context.Cause(ctx)
		case <-time.After(time.Second):
			now := cpu()
			spent, before = spent+min(max((now-before)/time.Duration(runs.Load()), leastShare), time.Second), now
		}
	}
	return Outcome{}, errEndless
}
