// Package demo hands the command `peerstat demo` over to the program peerstat-demo.
// That is a program of its own so that agents do not carry the lab's launcher, relay and checker.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

const program = "peerstat-demo"

// Settings describe a demonstration. They are the one argument of peerstat-demo, in JSON.
type Settings struct {
	// Agent is the command that starts one agent.
	Agent []string
	Seed  uint64
	Nodes int
	Loss  float64
	Epoch time.Duration
	// Epochs is how many to check after the warm-up. Zero goes on until a signal comes or "quit" is typed.
	Epochs int64
	// Cut names a region to cut off after CutAfter checked epochs, and to heal CutFor epochs later.
	Cut              string
	CutAfter, CutFor int64
}

// Exec replaces this process with peerstat-demo, which will run this program as its agents. It returns only if that fails, or if ctx ends first.
func Exec(ctx context.Context, s Settings) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	s.Agent = []string{self, "agent"}
	argument, err := json.Marshal(s)
	if err != nil {
		return fmt.Errorf("the demo's flags must be finite numbers: %w", err)
	}
	path, err := find(ctx, filepath.Dir(self))
	for tries := 1; err == nil && ctx.Err() == nil; tries++ {
		// The file is busy for a moment if another demo is building it too.
		if err := syscall.Exec(path, []string{program, string(argument)}, os.Environ()); err != syscall.ETXTBSY || tries == 100 {
			return fmt.Errorf("starting %s: %w", path, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// find returns the path of peerstat-demo for a peerstat in the folder dir. In a clone, Go builds it into its cache.
func find(ctx context.Context, dir string) (string, error) {
	for _, folder := range []string{dir, filepath.Join(dir, "../libexec/peerstat")} {
		if path, err := exec.LookPath(filepath.Join(folder, program)); err == nil {
			return path, nil
		}
	}
	if !isInOwnClone() {
		return "", fmt.Errorf("the demo needs the program %s in %s: copy it from the archive, or run `go install ./cmd/%s` in a clone", program, dir, program)
	}
	build := exec.CommandContext(ctx, "go", "tool", "-n", program)
	build.Stderr = os.Stderr
	path, err := build.Output()
	if err != nil {
		return "", fmt.Errorf("building %s: %w", program, err)
	}
	return strings.TrimSpace(string(path)), nil
}

// isInOwnClone reports whether the working folder is in the clone that this program was built from. No other source is trusted.
func isInOwnClone() bool {
	_, file, _, _ := runtime.Caller(0)
	clone, err := os.Stat(filepath.Join(file, "../../../.."))
	if err != nil || !filepath.IsAbs(file) {
		return false
	}
	for dir, _ := os.Getwd(); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if here, err := os.Stat(dir); err == nil && os.SameFile(here, clone) {
			return true
		}
	}
	return false
}
