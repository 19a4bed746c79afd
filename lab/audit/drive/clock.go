package drive

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"peerstat/lab/audit/record"
)

// checkClockSteps refuses a plan that would set a clock unasked, or for a part of a machine.
func (d *driver) checkClockSteps() error {
	for _, s := range d.Plan.Steps {
		first, end := s.Nodes[0], s.Nodes[1]+1
		switch {
		case s.Do != record.Clock:
		case !d.SetClock || len(d.Hosts) < 2:
			return errors.New("the plan sets machines' clocks, which needs several --hosts and --set-clock")
		case first%d.share() != 0 || end%d.share() != 0 && end < d.Plan.Size() || s.Nodes[2] > 1:
			return fmt.Errorf("clock step at %v: want whole machines, of %d nodes each", s.At, d.share())
		}
	}
	return nil
}

// stepClock makes the machine's clock wrong for a time. It sets it right even if the run fails.
func (d *driver) stepClock(ctx context.Context, step *record.Step) error {
	from := d.now()
	if err := d.setClock(record.Micros(step.Ahead * 1e6)); err != nil {
		return err
	}
	d.sleepUntil(ctx, from+d.Plan.Span(step.For))
	err := d.setClock(0)
	d.noteFault(step, record.Nodes{d.nodes[0].number, d.nodes[len(d.nodes)-1].number}, from)
	return err
}

func (d *driver) setClock(ahead record.Micros) error {
	value := syscall.NsecToTimeval((d.now() + ahead).Duration().Nanoseconds())
	if err := syscall.Settimeofday(&value); err != nil {
		return fmt.Errorf("set the clock: %w", err)
	}
	return nil
}
