// Package drive runs one machine's share of a plan: it starts agents from a binary, is their
// client, causes the plan's faults and records all of it. It judges nothing.
//
// Machines do not talk to each other. Each derives its part from the plan and the origin, and
// one that is started late skips the steps that have passed.
package drive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"peerstat/lab/audit/record"
)

// Config says what to run, and where.
type Config struct {
	Plan     *record.Plan
	Binary   string
	Hosts    []string // the plan's nodes are shared out evenly, in order
	Machine  int      // this one's place in Hosts
	Port     int      // the first of three for each node of a machine
	Origin   int64    // Unix seconds in the plan's epoch 0; 0 for the next epoch
	Keys     []string // the old key and the new; made afresh if nil
	Nice     int      // of the agents, so that they cannot starve the proxy and the clients
	SetClock bool     // the plan may set the machine's clock
	DataDir  string
	OutDir   string
}

// A node's three ports.
const (
	gossipPort = iota
	proxiedPort
	httpPort
	portsPerNode
)

type driver struct {
	Config
	began    time.Time
	origin   int64  // an epoch
	headline string // the query that every node puts
	log      *record.Writer
	proxy    *proxy
	nodes    []*node
	tracing  *tracing
	fail     context.CancelCauseFunc
	pending  sync.WaitGroup
}

var errFinished = errors.New("finished")

// Run carries out the plan, and returns once its last epoch is final and the agents have ended.
func Run(ctx context.Context, config Config) (err error) {
	d := &driver{Config: config, began: time.Now(), headline: headlineQuery(config.Plan)}
	if err := d.prepare(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.log.Close()) }()
	if d.Plan.DelayMillis > 0 {
		d.proxy, err = d.startProxy()
		defer d.proxy.close()
		if err != nil {
			return err
		}
	}
	ctx, d.fail = context.WithCancelCause(ctx)
	if err := d.schedule(ctx); err != nil {
		d.fail(err)
	}
	d.sleepUntil(ctx, d.moment(float64(d.Plan.Epochs)+1.97))
	d.fail(errFinished)
	d.pending.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

func (d *driver) prepare() (err error) {
	if len(d.Hosts) > 1 && (d.Origin == 0 || d.Keys == nil || d.Plan.DelayMillis > 0) {
		return errors.New("several machines need an origin, keys, and a plan without a proxy")
	}
	if d.Machine < 0 || d.Machine >= len(d.Hosts) {
		return fmt.Errorf("machine %d is not one of the %d hosts", d.Machine, len(d.Hosts))
	}
	if err := d.checkClockSteps(); err != nil {
		return err
	}
	for len(d.Keys) < 2 {
		key, err := exec.Command(d.Binary, "keygen").Output()
		if err != nil {
			return fmt.Errorf("%s keygen: %w", d.Binary, err)
		}
		d.Keys = append(d.Keys, strings.TrimSpace(string(key)))
	}
	d.origin = d.Origin / int64(d.Plan.EpochSeconds)
	if d.Origin == 0 {
		d.origin = d.Plan.EpochAt(d.now()) + 1
	}
	for number := range d.Plan.Size() {
		if number/d.share() == d.Machine {
			d.nodes = append(d.nodes, &node{driver: d, number: number})
		}
	}
	d.tracing = newTracing(d.Plan, d.origin)
	if err := errors.Join(os.MkdirAll(d.DataDir, 0o700), os.MkdirAll(d.OutDir, 0o755)); err != nil {
		return err
	}
	if d.log, err = record.Create(d.OutDir); err == nil {
		d.log.Add(record.Event{Kind: record.Run, At: d.now(), Plan: d.Plan, Epoch: d.origin})
	}
	return err
}

func (d *driver) schedule(ctx context.Context) error {
	stage, keysInForce := 0, 0
	steps := d.Plan.Schedule(d.origin)
	for i := range steps {
		step := &steps[i]
		if step.Do == record.Rekey {
			stage++
		}
		if d.moment(step.At+step.Over) < d.now() {
			keysInForce = stage
			continue
		}
		switch step.Do {
		case record.Rekey:
			stage := stage
			d.at(ctx, step.At, func() error { return d.rekey(ctx, stage) })
		case record.Cut, record.Mute, record.Deafen, record.Loss, record.Slow:
			d.at(ctx, step.At, func() error { return d.impair(ctx, step) })
		case record.Clock:
			if step.Nodes.Has(d.Machine * d.share()) {
				d.at(ctx, step.At, func() error { return d.stepClock(ctx, step) })
			}
		default:
			for _, n := range d.nodes {
				if when := step.At + step.Over*n.phase(); step.Nodes.Has(n.number) && d.moment(when) > d.now() {
					d.at(ctx, when, func() error { return n.suffer(ctx, step) })
				}
			}
		}
	}
	if err := d.writeKeys(keysInForce); err != nil {
		return err
	}
	for _, n := range d.nodes {
		d.at(ctx, 0.05+0.5*float64(d.Plan.Warmup-1)*n.phase(), func() error {
			n.mu.Lock()
			defer n.mu.Unlock()
			return n.start(ctx, "")
		})
	}
	return nil
}

// at runs work at a time of the plan. A failure ends the run.
func (d *driver) at(ctx context.Context, when float64, work func() error) {
	d.pending.Go(func() {
		if !d.sleepUntil(ctx, d.moment(when)) {
			return
		}
		if err := work(); err != nil {
			d.fail(err)
		}
	})
}

func (d *driver) impair(ctx context.Context, step *record.Step) error {
	from := d.now()
	d.proxy.set(step, true)
	d.sleepUntil(ctx, from+d.Plan.Span(step.For))
	d.proxy.set(step, false)
	d.noteFault(step, step.Nodes, from)
	return nil
}

func (d *driver) noteFault(step *record.Step, nodes record.Nodes, from record.Micros) {
	fault := record.Fault{Do: step.Do, Nodes: nodes, From: from.Seconds(), To: d.now().Seconds(), Rate: step.Rate, Ahead: step.Ahead}
	d.log.Add(record.Event{Kind: record.Trouble, At: d.now(), Fault: &fault})
}

func (d *driver) rekey(ctx context.Context, stage int) error {
	if err := d.writeKeys(stage); err != nil {
		return err
	}
	for _, n := range d.nodes {
		d.at(ctx, 0, n.reload)
	}
	return nil
}

// writeKeys writes the key file for a stage of the rotation that "peerstat keygen --help" describes.
func (d *driver) writeKeys(stage int) error {
	old, next := d.Keys[0]+"\n", d.Keys[1]+"\n"
	text := []string{old, old + next, next + old, next}[min(stage, 3)]
	if err := os.WriteFile(d.keyFile()+".new", []byte(text), 0o600); err != nil {
		return err
	}
	return os.Rename(d.keyFile()+".new", d.keyFile())
}

func (d *driver) keyFile() string { return filepath.Join(d.DataDir, "key") }

// share is the number of nodes on a machine.
func (d *driver) share() int { return (d.Plan.Size() + len(d.Hosts) - 1) / len(d.Hosts) }

func (d *driver) address(node, port int) string {
	host := d.Hosts[node/d.share()]
	if port == httpPort && !net.ParseIP(host).IsLoopback() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, strconv.Itoa(d.Port+node%d.share()*portsPerNode+port))
}

func (d *driver) advertised(node int) string {
	if d.proxy != nil {
		return d.address(node, proxiedPort)
	}
	return d.address(node, gossipPort)
}

// now follows the monotonic clock, so the record keeps true time when the machine's is stepped.
func (d *driver) now() record.Micros {
	return record.Micros(d.began.UnixMicro() + time.Since(d.began).Microseconds())
}

func (d *driver) moment(epochs float64) record.Micros {
	return d.Plan.Opens(d.origin) + d.Plan.Span(epochs)
}

// sleepUntil reports whether the run is still going.
func (d *driver) sleepUntil(ctx context.Context, t record.Micros) bool {
	select {
	case <-ctx.Done():
	case <-time.After((t - d.now()).Duration()):
	}
	return ctx.Err() == nil
}
