package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// tailEpoch is the epoch that is read down a tail.
const tailEpoch = 4

// readDownATail has three nodes fall into a line some time after an epoch's close, and the one at its far end read that epoch.
func readDownATail(t *testing.T, o scenario.Options, formed, asked time.Duration, ask node.Ask) {
	const reader = 20
	l := startSharded(t, 1<<20, o, 30)
	l.after(tailEpoch, formed)
	for _, link := range scenario.Tail(scenario.Span{}, 0, reader, reader+1, reader+2) {
		l.Impair(link)
	}
	l.after(tailEpoch, asked)
	var (
		got node.Result
		err error
	)
	done := false
	ask.Epoch = new(l.Base() + tailEpoch)
	l.With(reader, func(n *node.Node, now clock.Time) {
		n.Read(now, ask, func(r node.Result, e error) { got, err, done = r, e, true })
	})
	for ; !done; asked += time.Second {
		l.after(tailEpoch, asked)
	}
	if got.Total == nil || got.Window != nil && got.Window.MissingEpochs > 0 {
		t.Errorf("the read down the tail failed: %q, %v, %+v", got.Reason, err, got.Window)
	}
}

// The path that the outline came down is broken, and the next epoch's shows another while the read waits.
func TestAFirstReadFollowsANewerOutlineDownATail(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	inFleets(t, 6, func(t *testing.T, o scenario.Options) {
		readDownATail(t, o, 5500*ms, 6*time.Second, node.Ask{Metrics: []string{"hits0"}})
	})
}

func TestRecordsAreReadDownATail(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]node.Ask{
		"a breakdown": {Metrics: []string{"requests"}, ByRegion: true},
		"a window":    {Metrics: []string{"hits0"}, Window: 20 * time.Second},
	}, func(t *testing.T, ask node.Ask) {
		inFleets(t, 4, func(t *testing.T, o scenario.Options) { readDownATail(t, o, 26*time.Second, 36*time.Second, ask) })
	})
}

// No total crosses the new links before the read's time is up.
func TestAReadSucceedsJustAfterATailHasFormed(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A first read can fail just after most of a node's links have broken", `the read down the tail failed`, untilOneFails(20, func(t *testing.T, seed uint64) {
		readDownATail(t, scenario.Options{Day: scenario.Lossy, Seed: seed}, 1500*ms, 2*time.Second, node.Ask{Metrics: []string{"hits0"}})
	}))
}
