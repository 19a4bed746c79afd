package agent

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
)

func TestAStepBackOfTheClockPutsOffNoPromise(t *testing.T) {
	a := &Agent{cfg: Config{Epoch: 10 * time.Second}}
	a.promises.recall(nil)
	now := clock.Time{Wall: 1000 * time.Hour, Mono: time.Second}
	a.checkPromises(now)
	a.keepPromises(now, []*summary.Batch{{Promise: &summary.Promise{Feeder: "web", Within: time.Minute, Otherwise: []*summary.Batch{{}}}}})
	now.Wall -= time.Hour
	a.checkPromises(now)
	if left := a.promises.byFeeder["web"].due - now.Wall; left != time.Minute {
		t.Errorf("it is due in %v", left)
	}
}
