package fleet

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/client"
	"peerstat/lab/check"
)

const (
	// startTimeout is how long an agent may take to open its sockets, on a busy machine.
	startTimeout = 30 * time.Second
	// replyTimeout is never reached: a paused agent answers late, and a request ends with its process.
	replyTimeout = 365 * 24 * time.Hour
	// logLines is how much of an agent's log is kept, enough for the head of a panic.
	logLines = 200
)

// A process is one life of one node.
type process struct {
	cmd     *exec.Cmd
	started time.Time
	// Valid once listening is closed.
	bind, http netip.AddrPort
	boot       uint32
	serving    time.Time
	listening  chan struct{}
	client     *client.Client

	// alive ends when the process has been waited for. Requests to it use this
	// context, so that none reaches a later owner of its port.
	alive context.Context
	// killed and quitting are set before the launcher ends the process on purpose.
	killed, quitting atomic.Bool
	// fetched is one past the last epoch whose final answer has been asked for.
	fetched atomic.Int64
	// record is guarded by the fleet's recorder.
	record *check.Process

	mu  sync.Mutex
	log []string
}

// startProcess runs cmd and returns once the agent has logged its addresses.
func startProcess(ctx context.Context, cmd *exec.Cmd) (*process, error) {
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	started := time.Now()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	alive, died := context.WithCancel(context.Background())
	p := &process{cmd: cmd, started: started, listening: make(chan struct{}), alive: alive}
	go func() {
		defer died()
		// Reading first keeps Wait from pinning a thread for each running agent.
		p.readLog(stderr)
		_ = cmd.Wait() // the outcome is in cmd.ProcessState
	}()

	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("it opened no sockets in %s", startTimeout))
	defer cancel()
	select {
	case <-p.listening:
		if p.client, err = client.New(client.Config{Address: p.url(), Timeout: replyTimeout}); err != nil {
			p.kill()
			return nil, err
		}
		return p, nil
	case <-alive.Done():
		return nil, p.obituary()
	case <-ctx.Done():
		p.kill()
		return nil, context.Cause(ctx)
	}
}

func (p *process) readLog(stderr io.Reader) {
	found := false
	lines := bufio.NewScanner(stderr)
	for lines.Scan() {
		p.mu.Lock()
		p.log = append(p.log, lines.Text())
		if len(p.log) > logLines {
			p.log = p.log[1:]
		}
		p.mu.Unlock()
		if !found && p.parseAddresses(lines.Text()) {
			found = true
			close(p.listening)
		}
	}
	_, _ = io.Copy(io.Discard, stderr) // an overlong line must not block the agent
}

var logField = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\b(bind|http|boot)=(\S+)`) })

// parseAddresses reports whether line is the one in which an agent says where it listens.
func (p *process) parseAddresses(line string) bool {
	fields := make(map[string]string)
	for _, m := range logField().FindAllStringSubmatch(line, -1) {
		fields[m[1]] = m[2]
	}
	bind, bindErr := netip.ParseAddrPort(fields["bind"])
	http, httpErr := netip.ParseAddrPort(fields["http"])
	boot, bootErr := strconv.ParseUint(fields["boot"], 10, 32)
	if bindErr != nil || httpErr != nil || bootErr != nil {
		return false
	}
	p.bind, p.http, p.boot, p.serving = bind, http, uint32(boot), time.Now()
	return true
}

// kill ends the process, even a stopped one, and waits until it is gone.
func (p *process) kill() {
	p.killed.Store(true)
	p.signal(os.Kill)
	<-p.alive.Done()
}

func (p *process) signal(sig os.Signal) {
	_ = p.cmd.Process.Signal(sig) // fails only if it has already ended
}

func (p *process) url() string { return "http://" + p.http.String() }

func (p *process) logText() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Join(p.log, "\n")
}

// obituary describes the end of a process that has been waited for.
func (p *process) obituary() error {
	return fmt.Errorf("the agent ended unexpectedly (%s); its log:\n%s", p.cmd.ProcessState, p.logText())
}
