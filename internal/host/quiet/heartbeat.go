package quiet

import (
	"sync/atomic"
	"time"
)

// Heartbeat notes the time at regular intervals while its owner is idle, which shows when a pause of the process began.
// It is safe for concurrent use. Its times count from its start.
type Heartbeat struct {
	// These are atomic. The methods of atomic's types could grow the stack in a build that does not inline them.
	until, last int64
	stopped     int32
	start       time.Time
}

// NewHeartbeat returns one that notes nothing before the first call of Resume.
func NewHeartbeat(start time.Time, interval time.Duration) *Heartbeat {
	h := &Heartbeat{start: start}
	go h.run(interval)
	return h
}

// Resume has beats noted up to a time. Later ones may follow a pause, and must not hide its beginning.
func (h *Heartbeat) Resume(until time.Duration) { atomic.StoreInt64(&h.until, int64(until)) }

// Suspend returns the last beat that was noted, or zero. Until Resume no other is, so an owner that hangs counts as paused.
func (h *Heartbeat) Suspend() time.Duration {
	atomic.StoreInt64(&h.until, 0)
	return time.Duration(atomic.LoadInt64(&h.last))
}

// Stop ends the beats for good.
func (h *Heartbeat) Stop() { atomic.StoreInt32(&h.stopped, 1) }

// beat must not grow the stack, since on Linux it runs outside the scheduler.
//
//go:nosplit
func (h *Heartbeat) beat(now int64) {
	if now < atomic.LoadInt64(&h.until) {
		atomic.StoreInt64(&h.last, now)
	}
}
