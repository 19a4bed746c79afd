package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

// missing returns the machines that a node lists in some states, in order, and whether its list is whole.
func (f *fleet) missing(asker int, states ...roster.State) (machines []int, whole bool) {
	f.t.Helper()
	var found *roster.List
	f.With(asker, func(n *node.Node, now clock.Time) { n.Missing(now, func(m roster.List) { found = &m }) })
	for found == nil {
		f.until(f.Now() + 50*ms)
	}
	for _, a := range found.Nodes {
		if slices.Contains(states, a.State) && a.Reason != "" {
			machines = append(machines, slices.IndexFunc(f.s.Nodes, func(n scenario.Node) bool { return n.Name == a.Name }))
		}
	}
	slices.Sort(machines)
	return machines, !found.Truncated
}

// wantDeparted demands that an epoch is whole on the rest, each of which says how many have departed and been replaced, and that the first names them.
func (f *fleet) wantDeparted(epoch int64, rest, departed []int, replaced ...int) {
	f.t.Helper()
	f.wantWhole(epoch, rest)
	for _, m := range rest {
		if a := f.Answer(m, epoch); a.Departed != len(departed) || a.Replaced != len(replaced) {
			f.t.Fatalf("epoch %d: #%d says that %d have departed and %d been replaced, want %d and %d", epoch, m, a.Departed, a.Replaced, len(departed), len(replaced))
		}
	}
	departed = slices.Sorted(slices.Values(slices.Concat(departed, replaced)))
	if listed, whole := f.missing(rest[0], roster.Stopped); !slices.Equal(listed, departed) || !whole {
		f.t.Errorf("after epoch %d: #%d lists %v as stopped (whole: %v), want %v", epoch, rest[0], listed, whole, departed)
	}
}

func TestAFleetThatShrinksSaysSo(t *testing.T) {
	testtool.Long(t)
	type shrink struct {
		sizes, stopped []int
		regions        int
	}
	each(t, map[string]shrink{
		"six of nine":           {[]int{9}, span(3, 9), 0},
		"two regions of three":  {[]int{3, 3, 3}, span(3, 9), 2},
		"all but one":           {[]int{3, 3, 3}, span(1, 9), 2},
		"most of a big region":  {[]int{80, 10}, span(20, 80), 0},
		"a whole, large region": {[]int{30, 40, 10}, span(30, 70), 1},
	}, func(t *testing.T, c shrink) {
		within(t, map[string]time.Duration{"at once": 0, "one by one": 700 * ms}, func(t *testing.T, gap time.Duration) {
			f := start(t, inRegions(t, lossy, c.sizes...))
			rest := without(f.all, c.stopped...)
			f.wantDeparted(3, f.all, nil)
			for _, m := range c.stopped {
				f.Stop(m)
				f.until(f.Now() + gap)
			}
			epoch := f.At(f.Now()) + 7
			f.wantDeparted(epoch, rest, c.stopped)
			if a := f.Answer(0, epoch); len(a.DepartedRegions) != c.regions || f.Answer(0, 3).Departed != 0 {
				t.Errorf("it says %+v, and of an earlier epoch %+v", a, f.Answer(0, 3))
			}
			for _, m := range c.stopped {
				f.Start(m, scenario.SameDisk)
			}
			f.wantDeparted(f.At(f.Now())+3, f.all, nil)
			f.check()
		})
	})
}

func TestDepartedNodesAreNamedWhicheverStop(t *testing.T) {
	testtool.Long(t)
	seeds(t, 20, func(seed uint64) {
		f := start(t, inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy}, 4, 3, 1, 1))
		stopped := rand.New(rand.NewPCG(f.s.Seed, 1)).Perm(9)[:6]
		f.until(f.midway(3))
		f.stop(stopped...)
		f.wantDeparted(10, without(f.all, stopped...), slices.Sorted(slices.Values(stopped)))
	})
}

func TestDepartedNodesAreRememberedForAnHour(t *testing.T) {
	t.Parallel()
	s := inRegions(t, lossy, 8, 2)
	spare := s.AddSpare(7, 0)
	s.Nodes[spare].Name = "replacement"
	f := start(t, s)
	f.until(f.midway(3))
	f.stop(7)
	f.until(f.midway(4))
	f.stop(5, 6, 8, 9)
	f.wantDeparted(11, span(0, 5), span(5, 10))

	// A leave is no departure, a new node replaces the oldest stop, and a restart forgets nothing.
	f.Leave(4)
	f.Start(spare, scenario.EmptyDisk)
	rest := append(span(0, 4), spare)
	f.until(f.midway(20))
	f.restart(3, scenario.OldDisk)
	f.wantDeparted(355, rest, []int{5, 6, 8, 9}, 7)
	f.wantDeparted(370, rest, nil)
	if a := f.Answer(3, 355); a.Departed != 4 {
		t.Errorf("its final answer has changed to %+v", a)
	}
}

func TestARollingRestartLeavesNobodyDeparted(t *testing.T) {
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := start(t, inRegions(t, lossy, 8, 4))
		for m := range 12 {
			f.until(f.midway(3 + int64(m)))
			f.stop(m)
			f.Start(m, disk)
		}
		f.wantDeparted(22, f.all, nil)
	})
}

// Watchers abroad have no roll of the region, and ask the new process. Accounts are dated in whole seconds.
func TestANodeThatIsCountedThroughItsRestartIsNotMissing(t *testing.T) {
	t.Parallel()
	const dead, restarts = 4, 5
	f := start(t, inRegions(t, scenario.Options{Loss: new(0.0)}, 7, 7, 6))
	f.until(f.midway(2))
	f.Kill(dead)
	for epoch := int64(4); epoch < 24; epoch += 2 {
		f.until(f.midway(epoch))
		f.stop(restarts)
		f.Start(restarts, scenario.SameDisk)
		for asker := 7; asker < 17; asker++ {
			f.until(max(f.Now(), f.Close(epoch)+2*time.Second))
			f.until(f.Now().Truncate(time.Second) + time.Second + time.Duration(epoch/2%10)*100*ms)
			if f.latest(asker).Epoch != f.Base()+epoch {
				break
			}
			if listed, _ := f.missing(asker, roster.Restarted); len(listed) > 0 {
				t.Fatalf("epoch %d counts %d nodes, and #%d lists %v", epoch, f.latest(asker).Total.Counted, asker, listed)
			}
		}
	}
}

// The first two are counted again in the epoch in which their stops fall due.
func TestNodesThatStopAreExpectedThoughDepartedOnesReturn(t *testing.T) {
	t.Parallel()
	within(t, disks, func(t *testing.T, disk scenario.Disk) {
		f, first, second := unfed(t, 12), span(8, 10), span(10, 12)
		f.until(f.midway(4))
		f.stop(first...)
		f.until(f.midway(9))
		for _, m := range first {
			f.Start(m, disk)
		}
		f.stop(second...)
		for epoch := int64(10); epoch <= 14; epoch++ {
			f.want(epoch, span(0, 10), 10, 12)
		}
		f.wantDeparted(16, span(0, 10), second)
	})
}
