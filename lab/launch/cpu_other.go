//go:build !linux

package launch

import "time"

// CPU is measured only on Linux.
func (*Process) CPU() time.Duration { return 0 }
