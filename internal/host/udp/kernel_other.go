//go:build !linux

package udp

import "golang.org/x/sys/unix"

func overflows(uintptr) (n uint32, ok bool) { return 0, false }

func askForGaps(uintptr) error { return nil }

func overflowsBefore(unix.Cmsghdr, []byte) (n uint32, ok bool) { return 0, false }

// unixControlBytes holds a time. With more room, a sender could leave open files in this process.
var unixControlBytes = unix.CmsgSpace(16)

func askForProcess(uintptr) error { return nil }

func processOf(unix.Cmsghdr, []byte) (int32, bool) { return 0, false }

// unixQueueLength is more than the buffer holds, since only that limits the queue.
func unixQueueLength() int { return 1024 }
