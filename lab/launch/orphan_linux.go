package launch

import "syscall"

// apart gives a process a group of its own, and ends it with the launcher.
// The kernel wakes a group's paused members when the job that it belongs to loses its shell.
func apart() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
