package launch

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns what the process has used so far, or zero once it has ended. It is far quicker than /proc.
func (p *Process) CPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^p.Process.Pid<<3|2), &used) // the id that clock_getcpuclockid gives
	return time.Duration(used.Nano())
}
