package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
)

func TestTheHistoryOutlivesAJumpOfAllClocksAhead(t *testing.T) {
	t.Parallel()
	const epoch, jump = 3, 2 * time.Hour
	f := start(t, inRegions(t, ordinary, 3, 3))
	before := f.wantWhole(epoch, f.all)
	for _, by := range []time.Duration{jump, -jump} {
		for _, m := range f.all {
			f.StepClock(m, by)
		}
		f.until(f.Now() + 6*f.Length)
	}
	for _, m := range f.all {
		var history []node.Answer
		var byRegion node.Result
		f.With(m, func(n *node.Node, now clock.Time) {
			history = n.History(now)
			n.Read(now, node.Ask{Epoch: new(f.Base() + epoch), ByRegion: true}, func(r node.Result, _ error) { byRegion = r })
		})
		f.until(f.Now() + 5*time.Second)
		if !slices.ContainsFunc(history, func(a node.Answer) bool { return a.Total.Digest == before.Total.Digest }) || len(byRegion.Regions) != 2 {
			t.Errorf("#%d has %d answers, and %d regions of the one from before the jump", m, len(history), len(byRegion.Regions))
		}
	}
}

func TestNoAnswerFromBeforeTheClocksWentBackPassesForTheNewest(t *testing.T) {
	t.Parallel()
	const last, back = 16, 12
	f := start(t, inRegions(t, ordinary, 3, 3))
	old := map[uint64]bool{}
	for epoch := int64(2); epoch <= last; epoch++ {
		old[f.wantWhole(epoch, f.all).Total.Digest] = true
	}
	for _, m := range f.all {
		f.StepClock(m, -back*f.Length)
	}
	fresh := 0
	for until := f.Now() + back*f.Length; f.Now() < until; f.until(f.Now() + time.Second) {
		if a := f.latest(0); a.Total != nil && old[a.Total.Digest] {
			t.Fatalf("the newest answer is that of epoch %d, from before the step", a.Epoch-f.Base())
		} else if a.Total != nil {
			fresh++
		}
	}
	if fresh == 0 {
		t.Error("there has been no answer since")
	}
}
