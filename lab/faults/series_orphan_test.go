package faults

import (
	"testing"
	"time"

	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
)

// The root crashes once its total is out, and before it has made rows of that.
func TestASeriesShardWhoseRootCrashedOutlastsARestartOfTheFleet(t *testing.T) {
	t.Parallel()
	l := startSharded(t, 1<<20, scenario.Options{Loss: new(0.0)}, 3, 2, 2)
	const epoch = struck + 1
	l.after(epoch, 1500*ms)
	root := l.rootsOf(epoch, 1)[0]
	l.restart(root, scenario.SameDisk)
	l.after(epoch+4, 5*time.Second)
	l.killAll()
	l.startAll(l.all, scenario.SameDisk)
	l.after(epoch+9, 5*time.Second)
	if got := l.ask(without(l.all, root)[0], node.Ask{Epoch: new(l.Base() + epoch)}); !whole(got, l.all) {
		t.Errorf("the epoch has %s", describe(got))
	}
}
