package store

import (
	"time"

	"golang.org/x/sys/unix"
)

// born returns the Unix time at which a file was made, or zero if that is not known.
func born(path string) time.Duration {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Duration(stat.Btime.Sec)*time.Second + time.Duration(stat.Btime.Nsec)
}
