//go:build !linux

package birth

import (
	"os"
	"time"
)

// Of returns zero: only on Linux is it known when a file was made.
func Of(*os.File) time.Duration { return 0 }
