package faults

import (
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// The reader ends on the series shard's first total. The others end on a recount, of which that total is no layer.
func TestAWindowHasAnEpochWhoseRecountItsReaderMissed(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 1<<20, scenario.Options{Loss: new(0.0)}, 10, 10)
	const epoch = struck + 1
	l.after(epoch, -time.Second)
	root := l.rootsOf(epoch-1, 1)[0]
	late, reader := without(l.all, root)[3], without(l.all, root)[12]
	l.after(epoch, -100*ms)
	l.Pause(late)
	l.after(epoch, 1500*ms)
	heal := l.Cut(scenario.Nodes(reader))
	l.Resume(late)
	l.after(epoch, 3*time.Second)
	l.Kill(root)
	l.With(late, func(*node.Node, clock.Time) {
		l.engines[late].(engine.Sharder).Recount(l.Base()+epoch, engine.SeriesShard(0, 1))
	})
	l.until(l.Deadline(epoch) + 100*ms)
	heal()
	l.after(epoch+4, 5*time.Second)
	got := l.ask(reader, node.Ask{Epoch: new(l.Base() + epoch), Window: l.Length, Live: true})
	if w := got.Window; w.MissingEpochs > 0 || !w.SeriesShardsDiffer || got.Final {
		t.Errorf("the window is %+v, and final: %v", w, got.Final)
	}
	if !wholeOver(got, without(l.all, late), without(l.all, root, reader)) {
		t.Errorf("it has %s", describe(got))
	}
}
