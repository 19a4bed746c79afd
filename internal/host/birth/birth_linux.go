package birth

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns the Unix time at which a file was made, or zero if that is not known.
func Of(f *os.File) time.Duration {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Duration(stat.Btime.Sec)*time.Second + time.Duration(stat.Btime.Nsec)
}
