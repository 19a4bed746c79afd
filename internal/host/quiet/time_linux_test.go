package quiet

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSlowMonitorReachesOldAndNewThreads(t *testing.T) {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_GETPID, 0, 0, 0); errno == syscall.ENOTSUP {
		t.Skip("this test is linked with C")
	}
	SlowMonitor()
	const threads = 32 // more than a new process has
	var looked, ended sync.WaitGroup
	looked.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			got, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			if time.Duration(got) != slack {
				t.Errorf("a thread's slack is %v, want %v (%v)", time.Duration(got), slack, err)
			}
			looked.Done()
			looked.Wait()
		})
	}
	ended.Wait()
}
