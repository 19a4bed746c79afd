package quiet

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Clock reads one of the kernel's clocks, such as unix.CLOCK_MONOTONIC_RAW.
func Clock(id int32) time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&t)), 0) // fails only for an unknown id
	return time.Duration(t.Nano())
}

// slack is how much later than asked a thread's sleep may end. It does not apply to a Timer.
const slack = time.Millisecond

// SlowMonitor makes the monitor look in every millisecond, by giving all threads that much timer slack.
// In a program that is linked with C it has no effect.
func SlowMonitor() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// Timer is like the timer of time.AfterFunc. It is safe for concurrent use.
type Timer struct {
	file *os.File
	raw  syscall.RawConn

	mu sync.Mutex
	// due is zero unless the timer is set. It is no later than the kernel's expiry, so that need not be read.
	due time.Time
}

// NewTimer returns a timer that is not set. It calls fire on a goroutine of its own, one call at a time.
func NewTimer(fire func()) (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	go func() {
		for t.raw.Read(t.expired) == nil {
			fire()
		}
	}()
	return t, nil
}

func (t *Timer) expired(uintptr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.due.IsZero() || time.Now().Before(t.due) {
		return false
	}
	t.due = time.Time{}
	return true
}

// Reset makes the timer fire once after d, and not at the time that it was set to before.
func (t *Timer) Reset(d time.Duration) {
	const longest = 1 << 30 * time.Second // fits a 32-bit Timespec
	d = min(max(d, 1), longest)           // Zero would mean never.
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = time.Now().Add(d)
	// This fails only once the timer is closed.
	_ = t.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	})
}

// Close stops the timer for good. It does not wait for a call of fire that is under way.
func (t *Timer) Close() { _ = t.file.Close() }
