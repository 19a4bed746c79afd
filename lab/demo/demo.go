// Package demo shows Peerstat at work on Lanternmesh, a made-up fleet of edge caches.
//
// It starts real agent processes behind a lossy, slow network, feeds them
// readings, and prints each epoch's answer beside the truth. A row appears soon
// after the close. Every node's answers are checked again at the deadline, and
// the row is printed again if it has changed by then.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	command "peerstat/internal/cli/demo"
	"peerstat/lab/fleet"
	"peerstat/lab/scenario"
)

const (
	// joining is how long a fresh fleet gets to find itself before every node must be counted.
	joining = 6 * time.Second
	// firstLook is how soon after a close its row is printed, if every node has an answer by then.
	firstLook = 1500 * time.Millisecond
	// keptEpochs is how far back the checker looks.
	keptEpochs = 4
)

// Config describes a demonstration.
type Config struct {
	command.Settings

	// Commands are read line by line. Their end changes nothing.
	Commands io.Reader
	Out      io.Writer
}

// ErrBroken says that some answer broke a promise.
var ErrBroken = errors.New("some answers broke a promise")

var errQuit = errors.New("quit")

// demo is one run.
type demo struct {
	Config
	plan  *scenario.Scenario
	fleet *fleet.Fleet
	quit  func()

	mu sync.Mutex // guards Out and what follows
	// shown holds the rows printed for epochs that are not yet final.
	shown map[int64][]row
	// sinceHeader counts the rows since the column names; it is zero if other text came in between.
	sinceHeader int
	// cut is the region that is cut off, or -1.
	cut                      int
	checked, answers, broken int
	// firstBroken is repeated at the end, when its own line may be long out of sight.
	firstBroken string
	// awake is when the demo last ran, and woke when its last stall ended.
	awake, woke time.Duration
}

// Run runs a demonstration. Its error is ErrBroken if an answer was wrong or overdue.
func Run(ctx context.Context, c Config) (err error) {
	d := &demo{Config: c, shown: make(map[int64][]row), cut: -1}
	if d.plan, err = c.scenario(); err != nil {
		return err
	}
	running, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d.quit = func() { cancel(errQuit) }

	d.sayf("Lanternmesh, a made-up fleet of edge caches: %d agent processes in %d regions,", len(d.plan.Nodes), len(d.plan.Regions))
	d.sayf("with the delays between real cities, %.4g%% loss and epochs of %v (seed %d).", 100*c.Loss, c.Epoch, c.Seed)
	webhook, server, err := d.listenForAlerts()
	if err != nil {
		return err
	}
	defer server.Close()
	d.fleet, err = fleet.Start(running, d.plan, fleet.Options{
		Command: slices.Concat(c.Agent, []string{"--alert-webhook", webhook}), Rules: rules, Progress: func(line string) { d.sayf("  %s", line) },
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer func() { err = errors.Join(err, d.fleet.Close()) }()
	d.awake = d.fleet.Now()
	d.introduce()
	go d.obey()
	go d.watchForStalls(running)

	if err := d.follow(); err != nil && running.Err() == nil {
		return err
	}
	return d.sumUp()
}

func (c Config) scenario() (*scenario.Scenario, error) {
	switch {
	case c.Nodes < 1 || c.Nodes > fleet.MaxNodes:
		return nil, fmt.Errorf("nodes must be from 1 to %d, not %d", fleet.MaxNodes, c.Nodes)
	case c.Epoch <= 0:
		return nil, fmt.Errorf("the epoch must last from 1s to 1h, not %v", c.Epoch)
	case c.Epochs < 0:
		return nil, fmt.Errorf("epochs must be 0 (no end) or more, not %d", c.Epochs)
	case c.Cut != "" && min(c.CutAfter, c.CutFor) < 1:
		return nil, errors.New("a cut must come after at least one epoch, and last at least one")
	case c.Cut != "" && c.Epochs > 0 && c.CutAfter >= c.Epochs:
		return nil, fmt.Errorf("the cut would come after %d epochs, but the demo stops after %d", c.CutAfter, c.Epochs)
	}
	o := scenario.Options{
		Seed: c.Seed, Nodes: c.Nodes, Epoch: c.Epoch, Loss: &c.Loss, Epochs: c.Epochs,
		Warmup: max(2, int64((joining+c.Epoch-1)/c.Epoch)),
	}
	if c.Epochs == 0 {
		o.Epochs = scenario.MaxEpochs
	}
	s, err := scenario.New(o)
	if err != nil {
		return nil, err
	}
	s.AddRoutes()
	if c.Cut != "" {
		_, err = findRegion(s, c.Cut)
	}
	return s, err
}

func (d *demo) introduce() {
	d.sayf("\nEvery node serves a dashboard and the same answers. Here is %s:", d.plan.Nodes[0].Name)
	d.sayf("  dashboard  %s/", d.fleet.URL(0))
	d.sayf("  by version %s/#spread=distributions/response_ms&counter=counters/responses&by=version", d.fleet.URL(0))
	d.sayf("  answer     curl '%s/v1/answer?q=0.5,0.99'", d.fleet.URL(0))
	d.sayf("  by route   curl '%s/v1/answer?metric=response_ms&by=route&sort=p99'", d.fleet.URL(0))
	d.sayf("  errors     curl '%s/v1/answer?metric=responses&by=route&match=status=%%22503%%22'", d.fleet.URL(0))
	d.sayf("  canary     curl '%s/v1/answer?metric=response_ms&by=version&q=0.99'", d.fleet.URL(0))
	d.sayf("%s", d.help())
	d.sayf("\nEach row has the quantiles of the gauge %s over nodes, and the epoch's total of the counter %s.", d.plan.Gauges[0], d.plan.Counters[0])
	d.sayf("The dashboard opens on the same two. The labelled response_ms and responses are other metrics, with other figures.")
	d.sayf("Nodes sit out the epoch that they start in, so the first answer comes in about %.0f s.", (d.lookAt(1) - d.fleet.Now()).Seconds())
}

func (d *demo) lookAt(epoch int64) time.Duration {
	return d.plan.Calendar().Close(epoch) + min(firstLook, d.Epoch/2)
}

// follow shows and checks each epoch. An epoch's first look comes just before the deadline of the one before.
func (d *demo) follow() error {
	last := d.plan.Last()
	for epoch := int64(1); epoch <= last+1; epoch++ {
		if epoch <= last {
			if err := d.fleet.SleepUntil(d.lookAt(epoch)); err != nil {
				return err
			}
			d.look(epoch)
			if epoch == d.plan.Warmup-1 {
				d.fleet.Relay().ResetLateness()
			}
			d.script(epoch - d.plan.Warmup + 1)
		}
		if err := d.fleet.AwaitFinal(epoch - 1); err != nil {
			return err
		}
		d.judge(epoch - 1)
		d.fleet.Forget(epoch - keptEpochs)
	}
	return nil
}

// script makes the cut that the configuration asks for, once so many epochs have been shown.
func (d *demo) script(shown int64) {
	switch {
	case d.Cut == "":
	case shown == d.CutAfter:
		d.cutOff(d.Cut)
	case shown == d.CutAfter+d.CutFor:
		d.heal()
	}
}

// look prints the newest epoch's rows, unless some node is still waiting for
// its answer. Any news of the epoch before comes first, to keep them in order.
func (d *demo) look(newest int64) {
	record := d.fleet.Record()
	for epoch := max(1, newest-1); epoch <= newest; epoch++ {
		rows := rowsOf(record, d.report(record, epoch))
		if !slices.ContainsFunc(rows, func(r row) bool { return !r.settled }) {
			d.show(epoch, rows)
		} else if epoch == newest && !d.plan.Measured(epoch) {
			d.sayf("Warming up: not every node has an answer yet.")
		}
	}
}

// judge checks an epoch whose deadline has passed.
func (d *demo) judge(epoch int64) {
	record := d.fleet.Record()
	report := d.report(record, epoch)
	if report.Measured {
		d.show(epoch, rowsOf(record, report))
	}
	var first string
	for _, v := range report.Violations {
		v.Epoch += record.Base
		d.sayf("BROKEN %s", v)
		first = cmp.Or(first, v.String())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.firstBroken = cmp.Or(d.firstBroken, first)
	delete(d.shown, epoch)
	d.answers += report.Answers
	d.broken += len(report.Violations)
	if report.Measured {
		d.checked++
	}
}

func (d *demo) sumUp() error {
	d.sayf("\n%s", d.fleet.Relay().Health())
	if d.broken > 0 {
		return fmt.Errorf("%w, first in %s", ErrBroken, d.firstBroken)
	}
	if d.checked == 0 {
		d.sayf("Stopped before any epoch after the warm-up had reached its deadline.")
		return nil
	}
	d.sayf("Every answer was right: %d checked, over the warm-up and %d more epochs.", d.answers, d.checked)
	return nil
}

// sayf prints a line that is not part of the table.
func (d *demo) sayf(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.say(format, args...)
}

// say is sayf for a caller that holds the mutex.
func (d *demo) say(format string, args ...any) {
	d.sinceHeader = 0
	d.println(fmt.Sprintf(format, args...))
}

// println ends the demonstration if nobody can read it any more.
func (d *demo) println(line string) {
	if _, err := fmt.Fprintln(d.Out, line); err != nil {
		d.quit()
	}
}
