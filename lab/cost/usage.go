package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// cpu returns what the fleet has used so far. That is quick, so all fleets are read before the close.
func (f *fleet) cpu() (sum time.Duration) {
	for _, p := range f.processes {
		sum += p.CPU()
	}
	return sum
}

// wakeUps returns how often a thread of the fleet has got a core.
func (f *fleet) wakeUps() (sum int64) {
	for _, p := range f.processes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.Process.Pid)) // The pattern is sound.
		for _, thread := range threads {
			var ran, waited, wakeUps int64
			scan(thread, "", &ran, &waited, &wakeUps)
			sum += wakeUps
		}
	}
	return sum
}

// privateBytes returns the resident memory that no file backs.
func (f *fleet) privateBytes() (sum float64) {
	for _, p := range f.processes {
		var kibibytes float64
		scan(fmt.Sprintf("/proc/%d/status", p.Process.Pid), "RssAnon:", &kibibytes)
		sum += 1024 * kibibytes
	}
	return sum
}

// scan reads the numbers after a label. Those of a process that has ended stay zero, and the next write to it fails the run.
func scan(path, label string, numbers ...any) {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, numbers...)
}
