package sim

import "golang.org/x/sys/unix"

// preferHugePages gives advice that stays with the addresses. A refusal only costs time.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
