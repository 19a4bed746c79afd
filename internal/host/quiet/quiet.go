// Package quiet makes the system calls of the gossip path without telling the Go runtime.
//
// In an idle process, each ordinary system call and each time.Timer wakes the runtime's monitor thread, which then
// looks in every 20 µs until the process is idle again. That costs more than handling a datagram. None of these calls
// blocks, so they need no monitor. Only Linux has them; elsewhere they are the ordinary ones.
//
// The monitor is also what preempts a goroutine. So whoever starts long work after quiet calls alone must call [WakeMonitor].
package quiet

import "golang.org/x/sys/unix"

// WakeMonitor lets the runtime preempt goroutines until the process is next idle.
func WakeMonitor() {
	_ = unix.Close(-1) // Any ordinary system call will do, and this one does nothing.
}
