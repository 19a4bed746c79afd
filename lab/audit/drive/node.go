package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"peerstat/lab/audit/record"
	"peerstat/lab/launch"
)

// node is one name, and the processes that bear it in turn.
type node struct {
	*driver
	number  int
	mu      sync.Mutex // held through each fault, so that a node's faults do not overlap
	current *process
}

// process is one run of an agent.
type process struct {
	*node
	id     record.Micros
	child  *os.Process
	client *http.Client
	ended  chan struct{}
	wokeIn atomic.Int64 // the epoch in which its last pause of over an epoch ended
}

// phase is a fraction of the node's own. It spreads the fleet's work evenly over time.
func (n *node) phase() float64 { return math.Mod(float64(n.number)*math.Phi, 1) }

func (n *node) disk() string { return filepath.Join(n.DataDir, record.NodeName(n.number)) }

// start returns once the new process serves, or has ended.
func (n *node) start(run context.Context, disk string) error {
	size, name := n.Plan.Size(), record.NodeName(n.number)
	cmd := launch.Command(n.Nice, append([]string{n.Binary, "agent"}, launch.Agent{
		Name: name, Region: n.Plan.RegionName(n.number), Epoch: n.Plan.Span(1).Duration(),
		Bind: n.address(n.number, gossipPort), Advertise: n.advertised(n.number), HTTP: n.address(n.number, httpPort),
		KeyFile: n.keyFile(), DataDir: n.disk(), Join: []string{n.advertised(0), n.advertised(size / 2), n.advertised(size - 1)},
	}.Flags()...)...)
	log, err := os.OpenFile(filepath.Join(n.OutDir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}

	p := &process{node: n, id: n.now(), ended: make(chan struct{}), client: &http.Client{Transport: &http.Transport{}}}
	p.note(record.Event{Kind: record.Start, Text: disk})
	child, err := launch.Start(cmd, log)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	p.child, n.current = cmd.Process, p
	alive, cancel := context.WithCancel(context.Background())
	spare := context.AfterFunc(run, func() { p.stop(record.Kill) })
	n.pending.Go(func() {
		defer log.Close()
		<-child.Alive.Done()
		spare()
		p.note(record.Event{Kind: record.Exit, Code: cmd.ProcessState.ExitCode()})
		cancel()
		p.client.CloseIdleConnections()
		close(p.ended)
	})
	p.attend(alive)
	return nil
}

func (n *node) suffer(ctx context.Context, step *record.Step) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.current
	if p == nil {
		return nil
	}
	switch step.Do {
	case record.Snapshot:
		if err := os.RemoveAll(n.disk() + ".old"); err != nil {
			return err
		}
		err := os.CopyFS(n.disk()+".old", os.DirFS(n.disk()))
		if errors.Is(err, fs.ErrNotExist) { // a file was renamed meanwhile; a crash can leave such a disk too
			return nil
		}
		return err
	case record.Pause:
		from := n.now()
		p.signal(syscall.SIGSTOP)
		n.sleepUntil(ctx, from+n.Plan.Span(step.For))
		p.signal(syscall.SIGCONT)
		n.noteFault(step, record.Nodes{n.number, n.number}, from)
		if step.For > 1 {
			p.wokeIn.Store(n.Plan.EpochAt(n.now()))
		}
		p.ask(ctx, record.Event{Kind: record.Newest}, p.headline)
		return nil
	case record.Leave:
		n.current = nil
		return p.leave(ctx)
	case record.Busy:
		from := n.now()
		p.throttle(ctx, from+n.Plan.Span(step.For))
		n.noteFault(step, record.Nodes{n.number, n.number}, from)
		return nil
	}
	p.stop(step.Do)
	select {
	case <-p.ended:
	case <-ctx.Done():
	}
	if !n.sleepUntil(ctx, n.now()+n.Plan.Span(step.For)) {
		return nil
	}
	if err := n.swapDisk(step.Disk); err != nil {
		return fmt.Errorf("restart with an %s disk: %w", step.Disk, err)
	}
	return n.start(ctx, step.Disk)
}

// A busy host runs a process for busySlice at a time, and makes it wait for up to busyWait in between.
const busySlice, busyWait = record.Second / 500, record.Second * 3 / 2

// throttle starves the process until a moment, as a host with far too much work would. It leaves the machine's other programs their share.
func (p *process) throttle(ctx context.Context, until record.Micros) {
	for ctx.Err() == nil && p.now() < until {
		p.signal(syscall.SIGSTOP)
		p.sleepUntil(ctx, min(p.now()+rand.N(busyWait), until))
		p.signal(syscall.SIGCONT)
		p.sleepUntil(ctx, p.now()+busySlice)
	}
}

func (n *node) swapDisk(which string) error {
	switch which {
	case "empty":
		return os.RemoveAll(n.disk())
	case "old":
		return errors.Join(os.RemoveAll(n.disk()), os.CopyFS(n.disk(), os.DirFS(n.disk()+".old")))
	}
	return nil
}

func (n *node) reload() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current != nil {
		n.current.signal(syscall.SIGHUP)
	}
	return nil
}

func (p *process) stop(how record.Action) {
	p.note(record.Event{Kind: record.Signal, Text: string(how)})
	if how == record.Term {
		p.signal(syscall.SIGTERM)
	} else {
		p.signal(syscall.SIGKILL)
	}
}

func (p *process) leave(ctx context.Context) error {
	reply, err := p.send(ctx, http.MethodPost, "/v1/leave", nil)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s refused to leave: %s", record.NodeName(p.number), reply.Status)
	}
	p.note(record.Event{Kind: record.Signal, Text: string(record.Leave)})
	return nil
}

// signal fails only if the process has ended, which the record shows.
func (p *process) signal(s syscall.Signal) { _ = p.child.Signal(s) }

func (p *process) stamp(e record.Event) record.Event {
	e.At, e.Node, e.Process = p.now(), p.number, p.id
	return e
}

func (p *process) note(e record.Event) { p.log.Add(p.stamp(e)) }
