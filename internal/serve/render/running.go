package render

import (
	"context"
	"time"
)

// withRunningLimit is context.WithTimeoutCause, but a pause of the process uses up only one tick of the limit.
// So a query is not blamed for time in which it could not run.
func withRunningLimit(ctx context.Context, limit time.Duration, cause error) (context.Context, context.CancelFunc) {
	const ticks = 20
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		ticker := time.NewTicker(limit / ticks)
		defer ticker.Stop()
		for range ticks {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
		}
		cancel(cause)
	}()
	return ctx, func() { cancel(nil) }
}
