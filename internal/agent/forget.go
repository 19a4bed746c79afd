package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
)

// forgetSavedIn is how long Forget waits for the disk. It is within a client's patience.
const forgetSavedIn = 9 * time.Second

var errForgetUnsaved = errors.New("it has taken effect, but is not saved yet, so a crash may undo it")

// Forget makes the network stop expecting nodes that are gone, or stop waiting for its seeds. If it returns nil, that outlasts a crash.
func (a *Agent) Forget(ctx context.Context, f api.Forget) error {
	_, err := fetch(ctx, a, func(now clock.Time, done func(struct{}, error)) {
		switch {
		case len(f.Names) > 0:
			a.node.ForgetNodes(now, f.Region, f.Names, func(err error) { done(struct{}{}, err) })
		case f.Seeds:
			done(struct{}{}, a.node.ForgetSeeds(now))
		default:
			done(struct{}{}, a.node.Forget(now, f.Region, f.Keep))
		}
	})
	if err != nil || a.rows.store == nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, forgetSavedIn, errors.New("the disk or the peers are too slow"))
	defer cancel()
	saved := make(chan error, 1)
	go func() { saved <- a.saveForgotten(ctx) }()
	select {
	case err = <-saved:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errForgetUnsaved, err)
	}
	return nil
}

func (a *Agent) saveForgotten(ctx context.Context) error {
	for {
		var waits bool
		if a.drive(func(now clock.Time) { waits = a.node.IsWritingOff(now) }); !waits {
			break
		}
		if !sleep(ctx, 20*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return errors.Join(a.rows.store.Sync(), a.saver.save())
}
