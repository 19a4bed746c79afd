package store

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Born returns the Unix time at which the state's file was made, or zero if that is not known.
// Each save makes a new file, so one that is younger than its state is a copy.
func Born(dir string) time.Duration {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filepath.Join(dir, FileName), 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Duration(stat.Btime.Sec) * time.Second
}
