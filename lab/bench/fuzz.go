package bench

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"peerstat/internal/protocol/engine"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Outcome is the result of one random schedule.
type Outcome struct {
	Scenario *scenario.Scenario
	// Report is nil if the run ended in Err, which includes a node's panic.
	Report *check.Report
	Err    error
}

// Failed reports whether the run crashed or broke a rule.
func (o Outcome) Failed() bool { return o.Err != nil || len(o.Report.Violations) > 0 }

// Fault names the first thing that went wrong, if any did.
func (o Outcome) Fault() string {
	switch {
	case o.Err != nil:
		return o.Err.Error()
	case o.Failed():
		return o.Report.Violations[0].String()
	}
	return ""
}

// String gives the schedule and what went wrong in it.
func (o Outcome) String() string {
	text := o.Scenario.String()
	if o.Err != nil {
		return fmt.Sprintf("%sCRASHED %v\n", text, o.Err)
	}
	for _, v := range o.Report.Violations {
		text += fmt.Sprintf("BROKEN %s\n", v)
	}
	return text
}

// Try runs one small scenario on one core and checks it. If a node loops for
// ever, Try says so and returns, leaving the goroutine behind.
func Try(ctx context.Context, s *scenario.Scenario, factory engine.Factory) Outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan Outcome, 1)
	go func() { done <- try(ctx, s, factory) }()
	o, err := await(ctx, done, processCPU)
	if err != nil {
		return Outcome{Scenario: s, Err: err}
	}
	return o
}

func try(ctx context.Context, s *scenario.Scenario, factory engine.Factory) (o Outcome) {
	o.Scenario = s
	defer func() {
		if cause := recover(); cause != nil {
			o.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	rec, err := sim.Run(ctx, s, sim.Options{Engine: factory, Cores: 1})
	o.Err = err
	if err == nil {
		o.Report = check.Run(rec)
	}
	return o
}

// Fuzz runs the schedules that draw makes of the seeds that count up from first, on all cores.
// It calls each with one outcome at a time, in the order in which they finish.
func Fuzz(ctx context.Context, draw func(seed uint64) *scenario.Scenario, first uint64, schedules int, factory engine.Factory, each func(Outcome)) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var reporting sync.Mutex
	for i := 0; i < schedules && ctx.Err() == nil; i++ {
		group.Go(func() error {
			o := Try(ctx, draw(first+uint64(i)), factory)
			reporting.Lock()
			defer reporting.Unlock()
			if ctx.Err() == nil {
				each(o)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
