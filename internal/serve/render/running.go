package render

import (
	"context"
	"time"

	"peerstat/internal/figures/match"
)

// limitPatterns returns a context that ends once the returned set's patterns have run for matchLimit. The set then passes nothing.
func limitPatterns(ctx context.Context, set match.Set) (context.Context, match.Set, context.CancelFunc) {
	set, isRunning := set.Watched()
	ctx, cancel := withRunningLimit(ctx, matchLimit, errSlowMatch, isRunning)
	return ctx, set.Until(ctx.Done()), cancel
}

// withRunningLimit is context.WithTimeoutCause, but only the ticks at which isRunning holds use up the limit, and a pause of the process is one tick.
// So a pattern is not blamed for other work, or for time in which it could not run.
func withRunningLimit(ctx context.Context, limit time.Duration, cause error, isRunning func() bool) (context.Context, context.CancelFunc) {
	const ticks = 20
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		ticker := time.NewTicker(limit / ticks)
		defer ticker.Stop()
		for left := ticks; left > 0; {
			select {
			case <-ticker.C:
				if isRunning() {
					left--
				}
			case <-ctx.Done():
				return
			}
		}
		cancel(cause)
	}()
	return ctx, func() { cancel(nil) }
}
