package bench

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages for the next so many bytes by which the heap grows. Each event of a
// large fleet is on another node's memory, so with small pages much of its time goes on finding them.
func preferHugePages(bytes int) {
	// The advice stays with the addresses, which the heap uses again. It takes no memory, and a refusal only costs time.
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
