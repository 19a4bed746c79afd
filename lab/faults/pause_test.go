package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// window reads a window that ends with an epoch.
func (f *fleet) window(machine int, last int64, span time.Duration) (w *node.Window) {
	f.t.Helper()
	done := false
	f.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{Epoch: new(f.Base() + last), Window: span}, func(r node.Result, _ error) { w, done = r.Window, true })
	})
	for !done {
		f.until(f.Now() + 50*ms)
	}
	return w
}

func TestARegionThatWasPausedIsFlaggedAndRefilled(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"early in an epoch": time.Second, "at a deadline": 4990 * ms, "late": 8 * time.Second}, func(t *testing.T, wakes time.Duration) {
		f := unfed(t, 20, 10)
		region := span(20, 30)
		f.until(f.Open(5) + wakes)
		for _, m := range region {
			f.Pause(m)
		}
		f.until(f.Open(20) + wakes)
		for _, m := range region {
			f.Resume(m)
		}
		f.confirm(f.all)
		f.until(f.midway(21))
		f.confirm(f.all)
		f.wantRequests(f.wantWhole(20, f.all), 30, len(region))
		f.wantRequests(f.wantWhole(21, f.all), 30, 0)
		for _, m := range region {
			if w := f.window(m, 21, 200*time.Second); w == nil || w.Epochs != 20 || w.MissingEpochs != 0 {
				t.Fatalf("#%d has the window %+v", m, w)
			}
		}
		for epoch := int64(5); epoch < 19; epoch++ {
			f.want(epoch, f.all, 20, 30)
		}
	})
}

func TestANodeThatIsPausedAcrossEachCloseIsNamed(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"a small fleet": {5, 5, 5}, "a large region": {90, 10}}, func(t *testing.T, sizes []int) {
		const paused = 9
		s := inRegions(t, lossy, sizes...)
		for epoch := int64(4); epoch < 24; epoch++ {
			closed := s.Calendar().Close(epoch)
			s.Add(scenario.Freeze(paused, scenario.Span{From: closed - 500*ms, To: closed + 7500*ms})...)
		}
		f := start(t, s)
		for epoch := int64(6); epoch < 22; epoch += 4 {
			f.until(f.Close(epoch) + 7800*ms)
			if s := f.Status(paused); !strings.Contains(s.LeftOut, "paused") || !f.shows(paused, node.ProblemPaused) {
				t.Errorf("epoch %d: it says %+v", epoch, s)
			}
			// A query may last until the node has woken, or is paused again.
			for asker, at := range []time.Duration{f.Now(), f.Close(epoch+2) + 1500*ms} {
				f.until(at)
				if listed, whole := f.missing(asker, roster.Silent, roster.Late); !slices.Equal(listed, []int{paused}) || !whole {
					t.Errorf("at %v: %v are listed (whole: %v)", at, listed, whole)
				}
			}
		}
		f.wantLogged(paused, node.ProblemPaused, "did not run")
		f.wantNoComplaints(without(f.all, paused))
		f.wantWhole(30, f.all)
		if s := f.Status(paused); s.LeftOut != "" || len(s.Problems) > 0 {
			t.Errorf("it still says %+v", s)
		}
	})
}

func TestANodeThatWasCutOffAtTheCloseIsNamed(t *testing.T) {
	t.Parallel()
	f := start(t, inRegions(t, lossy, 30, 10))
	f.until(f.Close(4) - time.Second)
	heal := f.Cut(scenario.Nodes(9))
	f.until(f.Close(4) + 7*time.Second)
	heal()
	if listed, _ := f.missing(0, roster.Late); f.Answer(0, 4).Total.Counted == 39 && !slices.Equal(listed, []int{9}) {
		t.Errorf("%v are late", listed)
	}
	f.wantNoComplaints(f.all)
}
