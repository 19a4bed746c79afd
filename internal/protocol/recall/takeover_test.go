package recall_test

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// A node that takes over as root revises a total of whose shares it may have none.
func TestBreakdownOfATotalThatANewRootRevised(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for name, dead := range map[string]int{"the root dies": 1, "the deputy dies too": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: 23, Nodes: 100, Day: scenario.Lossy})
			const epoch = 3
			w.afterClose(epoch, -time.Second)
			busy := w.roots(epoch)
			late := slices.DeleteFunc(w.replicas(epoch)[3:], func(m int) bool { return slices.Contains(busy, m) })[0]
			w.Pause(late)
			w.afterClose(epoch, 4*time.Second)
			for _, root := range w.roots(epoch)[:dead] {
				w.Kill(root)
			}
			w.afterClose(epoch, 4500*time.Millisecond)
			w.Resume(late)
			w.afterClose(epoch, 14*time.Second)
			if counted := w.Answer(late, epoch).Total.Counted; counted != 100 {
				t.Fatalf("the answer counts %d", counted)
			}
			w.needBreakdowns(late, epoch)
		})
	}
}
