package recall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Queries run amid random faults. They may fail there, but what they return is right,
// they do not disturb the answers, and they work again once the faults are over.
func TestQueriesAmidRandomFaults(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := scenario.Random(seed)
			w := &world{sim.New(s, sim.Options{Engine: rollcall.New, Cores: 1}), t, s}
			for turn := 0; w.open() <= s.Last(); turn++ {
				w.run(s.Epoch / 3)
				if machine := turn * 31 % len(s.Nodes); w.Running(machine) && !w.paused(machine) {
					w.askEverything(machine)
				}
			}
			w.afterClose(s.Last(), s.Epoch*3/2+time.Second)
			for _, v := range w.Check().Violations {
				t.Error(v)
			}
			for machine := range s.Nodes {
				if w.Running(machine) && !w.paused(machine) && w.Answer(machine, s.Last()).Status == node.Converged {
					w.needBreakdowns(machine, s.Last())
					break
				}
			}
		})
	}
}

const schedules = 24

func (w *world) paused(machine int) bool {
	paused := false
	for _, e := range w.s.Events {
		if e.Node == machine && e.At <= w.Now() && e.Action != scenario.StepClock {
			paused = e.Action == scenario.Pause || paused && e.Action != scenario.Resume && e.Action != scenario.Kill
		}
	}
	return paused
}

// startedIn reports whether the machine's clock showed an epoch before the fleet's launch was over.
func (w *world) startedIn(machine int, epoch int64) bool {
	return w.s.Launch.To+w.s.Nodes[machine].Skew >= w.s.Calendar().Open(epoch)
}

func (w *world) askEverything(machine int) {
	epoch := w.open() - 1
	w.With(machine, func(n *node.Node, now clock.Time) {
		latest := n.Latest(now).Epoch - w.Base()
		n.Refill(now, func() {})
		w.askBreakdown(n, now, epoch, func(b node.Result, err error) {
			if err == nil {
				w.checkAddsUp(epoch, b)
			}
		})
		n.Missing(now, func(m roster.List) {
			for listed, state := range w.states(m) {
				name := w.s.Nodes[listed].Name
				if state == roster.Restarted && w.startedIn(listed, latest) {
					continue
				}
				if len(w.s.Links) == 0 && !slices.ContainsFunc(w.s.Events, func(e scenario.Event) bool { return w.s.Nodes[e.Node].Name == name }) {
					w.t.Errorf("nothing befell node %d, and it is listed as %s in epoch %d", listed, state, latest)
				}
			}
		})
	})
}
