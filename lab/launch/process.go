// Package launch starts real agents, and the programs around them, for the demo, the lab, the audit and the tests.
//
// It knows an agent only as a user does, by its flags and its log. It imports nothing of Peerstat, because the audit must not.
package launch

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// ErrExited says that a process ended before it listened.
var ErrExited = errors.New("the agent has exited")

// Process is one run of a program. Its methods are safe for concurrent use.
type Process struct {
	*exec.Cmd
	Started time.Time
	// Alive ends once the output is complete and ProcessState has the result. Make requests to
	// the process under it, so that none reaches a later owner of its port.
	Alive context.Context

	// banner is valid once listening is closed.
	banner    Banner
	listening chan struct{}
}

// Start runs cmd, and copies its standard output and error to output. Unless cmd has a SysProcAttr,
// the process leads a group of its own, and on Linux it dies with the launcher.
func Start(cmd *exec.Cmd, output io.Writer) (*Process, error) {
	printed, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Stderr = cmd.Stdout
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = apart()
	}
	p := &Process{Cmd: cmd, Started: time.Now(), listening: make(chan struct{})}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	alive, died := context.WithCancel(context.Background())
	p.Alive = alive
	go func() {
		defer died()
		// Reading first keeps Wait from pinning a thread for each running process.
		p.read(io.TeeReader(printed, output))
		_, _ = io.Copy(io.Discard, printed) // an output that fails must not block the process
		_ = cmd.Wait()                      // the outcome is in cmd.ProcessState
	}()
	return p, nil
}

func (p *Process) read(printed io.Reader) {
	for lines := bufio.NewScanner(printed); lines.Scan(); {
		if p.banner.parse(lines.Text()) {
			close(p.listening)
			break
		}
	}
	_, _ = io.Copy(io.Discard, printed)
}

// Listening waits until an agent has said where it listens. It fails with ErrExited, or with the cause of ctx's end.
func (p *Process) Listening(ctx context.Context) (Banner, error) {
	select {
	case <-p.listening:
	case <-p.Alive.Done():
	case <-ctx.Done():
		return Banner{}, context.Cause(ctx)
	}
	select {
	case <-p.listening:
		return p.banner, nil
	default:
		return Banner{}, ErrExited
	}
}

// Kill ends the process, even a paused one, and any group that it leads. It returns once the process is gone.
func (p *Process) Kill() {
	if p.Alive.Err() != nil {
		return
	}
	if group := p.SysProcAttr; group.Setpgid && group.Pgid == 0 {
		_ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL)
	}
	_ = p.Process.Signal(os.Kill) // fails only if it has already ended
	<-p.Alive.Done()
}
