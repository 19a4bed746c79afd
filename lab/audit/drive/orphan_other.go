//go:build !linux

package drive

import "syscall"

func agentAttributes() *syscall.SysProcAttr { return nil }
