package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// finalSides returns the sides on which any node calls the minute under test final, in the next minute and a half.
func (s shops) finalSides(sides ...[]int) (final []int) {
	for end := s.Now() + 90*time.Second; s.Now() < end; s.until(s.Now() + 5*time.Second) {
		for i, side := range sides {
			if !slices.Contains(final, i) && slices.ContainsFunc(side, func(m int) bool { return s.salesOn(m, s.minute()).Final }) {
				final = append(final, i)
			}
		}
	}
	return final
}

func TestOnlyTheSideThatKeptRunningCallsAMinuteFinal(t *testing.T) {
	type split struct {
		// The nodes of back stop cleanly and start again inside the cut, on the side of beside.
		stayed, back, beside []int
		ephemeral            bool
	}
	cases := map[string]split{
		"most of the fleet":      {stayed: []int{0, 1}, back: []int{2, 3, 4}},
		"ephemeral nodes":        {stayed: []int{0, 1}, back: []int{2, 3, 4}, ephemeral: true},
		"beside one that ran on": {stayed: []int{0, 1}, back: []int{3, 4, 5}, beside: []int{2}},
	}
	each(t, cases, func(t *testing.T, c split) {
		other := slices.Concat(c.back, c.beside)
		s := openShops(t, func(_ int, cfg *node.Config) { cfg.Ephemeral = c.ephemeral }, len(c.stayed)+len(other))
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(2 * time.Minute)
		for _, m := range c.back {
			s.Stop(m)
		}
		s.until(s.Now() + 20*time.Second)
		heal := s.Cut(scenario.Nodes(other...))
		s.startAll(c.back, scenario.SameDisk)
		s.until(s.Now() + 30*time.Second)
		s.sell(100, true, c.stayed[0])
		s.sell(1000, true, other[0])
		if final := s.finalSides(c.stayed, other); !slices.Equal(final, []int{0}) {
			t.Errorf("the minute is final on the sides %v", final)
		}
		heal()
		s.until(s.Now() + 2*time.Minute)
		s.wantFinal(other[0], s.minute(), float64(1100+len(s.all)))
	})
}

func TestNewNodesDoNotLetTheSmallerSideCallAMinuteFinal(t *testing.T) {
	t.Parallel()
	larger, smaller, added := []int{2, 3, 4}, []int{0, 1}, []int{5, 6, 7}
	plan := inRegions(t, ordinary, 8)
	for _, m := range added {
		plan.Nodes[m].Spare = true
	}
	f := startWith(t, plan, sim.Options{Unfed: true, Unchecked: true})
	s := shops{fleet: f, first: 12 - f.Base()%6}
	s.afterMinute(2 * time.Minute)
	s.Cut(scenario.Nodes(larger...))
	s.startAll(added, scenario.EmptyDisk)
	s.until(s.Now() + 30*time.Second)
	if final := s.finalSides(larger, slices.Concat(smaller, added)); !slices.Equal(final, []int{0}) {
		t.Errorf("the minute is final on the sides %v", final)
	}
}

// Two sites of three come back. They are voters if they have crashed. After a clean stop the third may have run on without them.
func TestAFleetThatRestartsWithoutASite(t *testing.T) {
	each(t, map[string]bool{"after a crash": true, "after a clean stop": false}, func(t *testing.T, crashes bool) {
		s := openShops(t, nil, 2, 2, 2)
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(2 * time.Minute)
		for _, m := range span(0, 4) {
			if crashes {
				s.Kill(m)
			} else {
				s.Stop(m)
			}
		}
		crash(s.fleet, s.machinesIn(2))
		s.until(s.Now() + time.Minute)
		s.startAll(span(0, 4), scenario.SameDisk)
		s.until(s.Now() + 2*time.Minute)
		if r := s.salesOn(0, s.minute()); r.Final != crashes {
			t.Errorf("the minute has %v", r)
		}
		if err := s.forget(0, 2, 0); err != nil {
			t.Fatal(err)
		}
		s.until(s.Now() + time.Minute)
		s.wantFinal(0, s.minute(), 6)
	})
}

// A replica is down while the minute grows. When it is back, a reader that is counted with most of the fleet reaches no other.
func TestAReplicaThatWasDownCallsNoStaleMinuteFinal(t *testing.T) {
	t.Parallel()
	for _, replica := range []int{5, 8, 9} { // These keep the metric shard that counts the nodes.
		s, reader := openShops(t, nil, 12), 11-replica
		s.until(s.midway(s.first))
		s.sell(1, false, s.all...)
		s.afterMinute(time.Minute)
		s.Kill(replica)
		s.sell(100, true, reader)
		s.until(s.Close(s.At(s.Now())+6) + time.Second)
		s.wantFinal(reader, s.minute(), 112)
		s.Cut(scenario.Nodes(replica, reader))
		s.Start(replica, scenario.SameDisk)
		for i := range 2 * shopCounters {
			ask, name := s.minute(), fmt.Sprint("c", i%shopCounters)
			ask.Metrics = []string{name}
			s.until(s.Now() + 50*ms)
			s.With(reader, func(n *node.Node, now clock.Time) {
				n.Read(now, ask, func(r node.Result, _ error) {
					if sum := (sales{Result: r}).sumOf(name); r.Final && r.Window != nil && sum < 112 {
						t.Errorf("beside #%d, #%d has a final %v of %s", replica, reader, sum, name)
					}
				})
			})
		}
		s.until(s.Now() + 15*time.Second)
	}
}

// The fleet's start marks sums as one-sided. Writes that are dated to all the other minutes must not keep such marks alive.
func TestAQuietMinuteIsFinalAmongStepsThatKeepGrowing(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 2, 2, 2)
	s.first -= 6
	s.until(12 * time.Second)
	ask := s.minute()
	ask.End, ask.Window, ask.Step = ask.End+time.Minute, 3*time.Minute, time.Minute
	for i, due := int64(0), s.Close(s.first+5)+2*time.Minute; s.Now() < due+time.Minute; i++ {
		dated := s
		if dated.first = i * 7 % int64(s.Now()/s.Length); dated.first < s.first || dated.first > s.first+5 {
			dated.sell(1, true, int(i%6))
		}
		dated.first = -1080
		dated.sell(1, true, int(i%5))
		if s.until(s.Now() + time.Second); s.Now() > due {
			steps := s.salesOn(int(i%6), ask).Steps
			if len(steps) != 3 || !steps[1].Final {
				t.Fatalf("%v after its end the minute is not final", s.Now()-s.Close(s.first+5))
			}
		}
	}
}

func (r sales) sumOf(counter string) float64 {
	if m, _ := r.Figures.Metric(summary.Counter, counter); m != nil {
		return m.Sum()
	}
	return 0
}

// A successor on an empty disk remembers no node, so it takes over the watch from its peers.
func TestARedeployOnEmptyDisksInsideACutLeavesOneSideFinal(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 10)
	back, stayed := span(0, 9), []int{9}
	s.until(s.midway(s.first))
	s.sell(1, false, s.all...)
	s.afterMinute(time.Minute)
	for _, m := range back {
		s.Stop(m)
	}
	s.until(s.Now() + 30*time.Second)
	s.Cut(scenario.Nodes(stayed...))
	s.startAll(back, scenario.SameDisk)
	s.until(s.Now() + 30*time.Second)
	for _, m := range back {
		s.stopFor(5*time.Second, []int{m})
		s.Start(m, scenario.EmptyDisk)
		s.until(s.Now() + 25*time.Second)
	}
	s.until(s.Now() + 30*time.Second)
	if slices.Contains(s.finalSides(stayed, back), 1) {
		t.Error("the minute is final without the node that ran on")
	}
}
