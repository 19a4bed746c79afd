package demo

import (
	"context"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// pulse is how often the demo notes that it is running.
const pulse = 50 * time.Millisecond

// watchForStalls returns when ctx ends.
func (d *demo) watchForStalls(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pulse) {
		d.noteAwake()
	}
}

// noteAwake returns when the demo last woke from over a quarter of an epoch in which it did not run. Nor did its relay, so no node could reach another.
func (d *demo) noteAwake() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.fleet.Now()
	if stall := now - d.awake; stall > d.Epoch/4 {
		d.woke = now
		d.say("\nThis machine stalled for %.1f s. No answer is due in that time, but every figure must still be right.", stall.Seconds())
	}
	d.awake = now
	return d.woke
}

// report checks an epoch. One that has met a stall is judged as if every process were paused, which excuses no wrong figure.
func (d *demo) report(record *check.Record, epoch int64) *check.EpochReport {
	report, opens := check.Epoch(record, epoch), d.plan.Calendar().Open(epoch)
	if d.noteAwake() <= opens || len(report.Violations) == 0 {
		return report
	}
	stalled := *record
	stalled.Processes = nil
	for _, p := range record.Processes {
		paused := *p
		paused.Pauses = []scenario.Span{{From: opens, To: clock.Never}}
		stalled.Processes = append(stalled.Processes, &paused)
	}
	report.Violations = check.Epoch(&stalled, epoch).Violations
	return report
}
