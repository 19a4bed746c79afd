//go:build !linux

package store

import "time"

// Born returns zero: only on Linux is it known when the state's file was made.
func Born(string) time.Duration { return 0 }
