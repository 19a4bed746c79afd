package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/clock"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

const (
	// exitGrace is how long a failed request waits to be explained by the end of its process.
	exitGrace = 5 * time.Second
	// askableEpochs is how long after its close an agent must keep an epoch.
	askableEpochs = 3
)

// enrol adds a new process to the record, and looks after it for as long as it lives.
func (f *Fleet) enrol(node int, p *process) {
	p.record = &check.Process{
		Node: node, Boot: p.banner.Boot, Ended: clock.Never,
		Started: f.network.since(p.Started), Serving: f.network.since(p.banner.At),
	}
	f.recorder.add(p.record)
	ctx, cancel := f.during(p)
	f.tending.Go(func() { f.blame(ctx, node, f.watch(ctx, p)) })
	if f.plan.Labelled != nil {
		f.tending.Go(func() { f.blame(ctx, node, f.readSeries(ctx, node, p)) })
	}
	f.tending.Go(func() { f.blame(ctx, node, f.feedAndFetch(ctx, node, p)) })
	if f.plan.LoadEvery > 0 {
		f.tending.Go(func() { f.blame(ctx, node, f.load(ctx, p)) })
	}
	f.tending.Go(func() {
		defer cancel()
		defer p.client.Close()
		<-ctx.Done()
		if f.Err() != nil {
			return
		}
		f.recorder.ended(p.record, f.Now())
		f.relay.Detach(node, p.bind)
		if orderly := p.quitting.Load() && p.ProcessState.Success(); !orderly && !p.killed.Load() {
			f.fail(fmt.Errorf("%s: %w", f.plan.Nodes[node].Name, p.obituary()))
		}
	})
}

// during returns a context that ends with the process or the fleet.
func (f *Fleet) during(p *process) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(p.Alive)
	detach := context.AfterFunc(f.ctx, cancel)
	return ctx, func() { detach(); cancel() }
}

// blame fails the fleet for an error in talking to a process, unless ctx shows that the process was ending.
func (f *Fleet) blame(ctx context.Context, node int, err error) {
	select {
	case <-ctx.Done():
	case <-time.After(exitGrace):
		f.fail(fmt.Errorf("%s: %w", f.plan.Nodes[node].Name, err))
	}
}

// answerQuery asks for what the checker needs.
func (f *Fleet) answerQuery(epoch *int64) client.Query {
	q := client.Query{Epoch: epoch, Quantiles: check.Quantiles(), RegionCounts: true}
	if f.plan.Labelled != nil {
		q.Metrics = f.plan.Plain()
	}
	return q
}

// watch records each answer on the process's stream, with the time that it arrived. It always returns an error.
func (f *Fleet) watch(ctx context.Context, p *process) error {
	for answer, err := range p.client.Watch(ctx, f.answerQuery(nil)) {
		if err == nil {
			err = f.recorder.answered(p.record, f.Now(), f.Base(), &answer)
		}
		if err != nil {
			return fmt.Errorf("watching: %w", err)
		}
	}
	return errors.New("the watch stream ended")
}

// feedAndFetch writes each epoch's readings, and fetches each answer as it turns final. It always returns an error.
func (f *Fleet) feedAndFetch(ctx context.Context, node int, p *process) error {
	calendar := f.plan.Calendar()
	toWrite := f.Epoch()
	if f.plan.WriteTime(node, toWrite) < f.Now() {
		toWrite++
	}
	toFetch := max(0, f.Epoch()-2)
	for calendar.Deadline(toFetch) < f.Now() {
		toFetch++
	}
	for {
		// A little past the deadline, so that the agent's own timer has fired.
		writeAt, fetchAt := f.plan.WriteTime(node, toWrite), calendar.Deadline(toFetch)+f.plan.Epoch/50
		err := f.sleepUntil(ctx, min(writeAt, fetchAt))
		switch {
		case err != nil:
		case writeAt <= fetchAt:
			err = errors.Join(f.write(ctx, node, p, toWrite), f.keepOldDisk(node))
			toWrite++
		default:
			err = f.fetch(ctx, p, toFetch)
			p.fetched.Store(toFetch + 1)
			toFetch++
		}
		if err != nil {
			return err
		}
	}
}

func (f *Fleet) write(ctx context.Context, node int, p *process, epoch int64) error {
	readings := api.Readings{Epoch: new(f.Base() + epoch)}
	readings.Gauges, readings.Counters = f.plan.Readings(node, epoch)
	readings.Distributions = f.plan.Observed(node, epoch)
	if len(readings.Gauges)+len(readings.Counters)+len(readings.Distributions) == 0 {
		return nil
	}
	receipt, err := p.client.RecordAll(ctx, append(f.labelledWrites(node, epoch), readings))
	if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.StatusCode == http.StatusConflict {
		return nil // held up past the close, as by a pause: nothing was taken
	}
	if err != nil && p.quitting.Load() {
		return nil // a process that is stopping takes no more
	}
	if err != nil {
		return fmt.Errorf("writing readings: %w", err)
	}
	f.recorder.edit(func() {
		p.record.Writes = append(p.record.Writes, check.Write{For: epoch, Epoch: receipt.Epoch - f.Base(), Counted: receipt.Counted})
	})
	return nil
}

// load adds one to the scenario's load counter again and again, up to the process's last moment. It always returns an error.
func (f *Fleet) load(ctx context.Context, p *process) error {
	for f.sleepUntil(ctx, f.Now()+f.plan.LoadEvery) == nil {
		// The reply to the last write may be read after the process has gone.
		receipt, err := p.client.Record(context.WithoutCancel(ctx), api.Readings{Counters: map[string]uint64{scenario.LoadCounter: 1}})
		if err != nil && p.quitting.Load() {
			<-ctx.Done() // It takes no more, and the checker judges how long it takes to exit.
			break
		}
		if err != nil {
			return fmt.Errorf("writing under load: %w", err)
		}
		if receipt.Counted {
			f.recorder.edit(func() { p.record.Confirm(receipt.Epoch - f.Base()) })
		}
	}
	return context.Cause(ctx)
}

func (f *Fleet) fetch(ctx context.Context, p *process, epoch int64) error {
	answer, err := p.client.Answer(ctx, f.answerQuery(new(f.Base()+epoch)))
	at := f.Now()
	if at >= f.plan.Calendar().Close(epoch+askableEpochs) {
		return nil // held up for so long that the agent may have forgotten the epoch
	}
	if err != nil {
		return fmt.Errorf("fetching an answer: %w", err)
	}
	return f.recorder.answered(p.record, at, f.Base(), &answer)
}
