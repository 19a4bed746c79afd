//go:build !linux

package store

import "time"

// born returns zero: only on Linux is it known when a file was made.
func born(string) time.Duration { return 0 }
