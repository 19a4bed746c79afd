package cli

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// unmapCode lets go of the program's code, which the start has mapped nearly whole. What still runs comes back from the
// page cache, and the kernel may drop the rest. Data stays, since a loader may have written to it. A failure does no harm.
func unmapCode() {
	self, _ := procfs.Self()
	mappings, _ := self.ProcMaps()
	program, _ := os.Executable()
	for _, m := range mappings {
		if m.Pathname == program && m.Perms.Execute && !m.Perms.Write {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_DONTNEED)
		}
	}
}
