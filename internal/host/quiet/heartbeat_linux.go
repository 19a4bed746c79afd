//go:build (amd64 || arm64) && !race

package quiet

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two for programs outside it: see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// run looks to the runtime like one long system call. A beat then wakes one small thread, and neither the scheduler nor the poller.
func (h *Heartbeat) run(interval time.Duration) {
	// Read in this order, a stall makes beats seem early, and so pauses long.
	since := time.Since(h.start)
	h.runUnscheduled(int64(interval), int64(Clock(unix.CLOCK_MONOTONIC)-since))
}

// runUnscheduled may not allocate, or call a function that could grow the stack.
// Beats fall on multiples of the interval, so that one interrupt serves all the agents of a host.
//
//go:nosplit
func (h *Heartbeat) runUnscheduled(interval, origin int64) {
	const second = int64(time.Second)
	var t unix.Timespec
	enterBlockingCall()
	for atomic.LoadInt32(&h.stopped) == 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&t)), 0)
		now := t.Sec*second + t.Nsec
		h.beat(now - origin)
		next := now + interval - now%interval
		t.Sec, t.Nsec = next/second, next%second
		// A signal only brings a beat forward.
		_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&t)), 0, 0, 0)
	}
	exitCall()
}
