package drive

import "syscall"

// agentAttributes end an agent with the audit, and give it a process group of its own.
// The kernel wakes a group's paused members when the job that it belongs to loses its shell.
func agentAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
