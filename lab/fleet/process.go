package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"peerstat/client"
	"peerstat/lab/check"
	"peerstat/lab/launch"
)

const (
	// startTimeout is how long an agent may take to open its sockets, on a busy machine.
	startTimeout = 30 * time.Second
	// replyTimeout is never reached: a paused agent answers late, and a request ends with its process.
	replyTimeout = 365 * 24 * time.Hour
	// logBytes is how much of an agent's log is kept, enough for the head of a panic.
	logBytes = 32 << 10
)

// A process is one life of one node.
type process struct {
	*launch.Process
	log    launch.Log
	banner launch.Banner
	bind   netip.AddrPort
	client *client.Client

	// killed and quitting are set before the fleet ends the process on purpose.
	killed, quitting atomic.Bool
	// fetched is one past the last epoch whose final answer has been asked for.
	fetched atomic.Int64
	// record is guarded by the fleet's recorder.
	record *check.Process
}

// startProcess runs cmd and returns once the agent has logged its addresses.
func startProcess(ctx context.Context, cmd *exec.Cmd) (p *process, err error) {
	p = &process{log: launch.Log{Limit: logBytes}}
	if p.Process, err = launch.Start(cmd, &p.log); err != nil {
		return nil, err
	}
	if err := p.connect(ctx); err != nil {
		p.kill()
		return nil, err
	}
	return p, nil
}

func (p *process) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("it opened no sockets in %s", startTimeout))
	defer cancel()
	if p.banner, err = p.Listening(ctx); errors.Is(err, launch.ErrExited) {
		return p.obituary()
	} else if err != nil {
		return err
	}
	if p.bind, err = netip.ParseAddrPort(p.banner.Bind); err != nil {
		return err
	}
	p.client, err = client.New(client.Config{Address: p.url(), Timeout: replyTimeout})
	return err
}

// kill ends the process, even a stopped one, and waits until it is gone.
func (p *process) kill() {
	p.killed.Store(true)
	p.Kill()
}

func (p *process) signal(sig os.Signal) {
	_ = p.Cmd.Process.Signal(sig) // fails only if it has already ended
}

func (p *process) url() string { return "http://" + p.banner.HTTP }

// obituary describes the end of a process that has been waited for.
func (p *process) obituary() error {
	return fmt.Errorf("the agent ended unexpectedly (%s); its log:\n%s", p.ProcessState, &p.log)
}
