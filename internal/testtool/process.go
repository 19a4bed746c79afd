package testtool

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/lab/launch"
)

// shownOutput is how many of a process's last bytes a failed test shows.
const shownOutput = 4 << 10

// Process is a program that runs until the test ends.
type Process struct {
	*exec.Cmd
	// Exited is closed once ProcessState has the result.
	Exited <-chan struct{}

	launched *launch.Process
	output   launch.Log
}

// Start runs cmd in a process group of its own, and collects its standard output and error, which a failed test shows.
func Start(t testing.TB, cmd *exec.Cmd) *Process {
	t.Helper()
	// An agent keeps its state in a folder of its own, unless the test has chosen where.
	if !slices.ContainsFunc(cmd.Env, func(v string) bool { return strings.HasPrefix(v, "XDG_STATE_HOME="+os.TempDir()) }) {
		cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+t.TempDir())
	}
	watchStalls()
	p := &Process{Cmd: cmd}
	launched, err := launch.Start(cmd, &p.output)
	Must(t, err)
	p.launched, p.Exited = launched, launched.Alive.Done()
	t.Cleanup(func() {
		p.Kill()
		if t.Failed() {
			text := p.Text()
			t.Logf("%s printed:\n%s", p, text[max(len(text)-shownOutput, 0):])
		}
	})
	return p
}

// Text returns all that the process has printed so far.
func (p *Process) Text() string { return p.output.String() }

// Signal signals the process alone.
func (p *Process) Signal(t testing.TB, sig os.Signal) {
	t.Helper()
	Must(t, p.Process.Signal(sig))
}

// Pause sends SIGSTOP, and returns once every thread has stopped.
func (p *Process) Pause(t testing.TB) {
	t.Helper()
	p.Signal(t, syscall.SIGSTOP)
	var status syscall.WaitStatus
	Eventually(t, func() (bool, string) {
		_, err := syscall.Wait4(p.Process.Pid, &status, syscall.WUNTRACED|syscall.WNOHANG, nil)
		return status.Stopped(), fmt.Sprintf("%s has not stopped: %v", p, err)
	})
}

// Kill ends the process and its children.
func (p *Process) Kill() { p.launched.Kill() }

// Listening waits until an agent has said where it listens.
func (p *Process) Listening(t testing.TB) launch.Banner {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	banner, err := p.launched.Listening(ctx)
	if err != nil {
		t.Fatalf("%s has not started: %v", p, err)
	}
	return banner
}

// ExitCode waits for the process to end by itself.
func (p *Process) ExitCode(t testing.TB) int {
	t.Helper()
	return p.ExitWithin(t, Patience)
}

// ExitWithin is ExitCode for a process that has promised to end within limit. Time in which the test could not look does not count.
func (p *Process) ExitWithin(t testing.TB, limit time.Duration) int {
	t.Helper()
	for began, left := time.Now(), limit; left > 0; left = limit + Stalled(began) - time.Since(began) {
		select {
		case <-p.Exited:
			return p.ProcessState.ExitCode()
		case <-time.After(left):
		}
	}
	t.Fatalf("%s has not exited after %v", p, limit)
	return 0
}

// Await returns the last group of the pattern, once the process has printed it.
func (p *Process) Await(t testing.TB, pattern string) string {
	t.Helper()
	var m []string
	Eventually(t, func() (bool, string) {
		m = regexp.MustCompile(pattern).FindStringSubmatch(p.Text())
		return m != nil, fmt.Sprintf("%s has not printed %s", p, pattern)
	})
	return m[len(m)-1]
}
