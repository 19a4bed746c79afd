package faults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// expecting gives some machines an --expect.
func expecting(nodes int, machines ...int) func(int, *node.Config) {
	return func(m int, cfg *node.Config) {
		if slices.Contains(machines, m) {
			cfg.Expect = nodes
		}
	}
}

func (s shops) wantCounts(machine int, status node.AnswerStatus, counted, expected int, final bool) {
	s.t.Helper()
	r := s.salesOn(machine, s.minute())
	if r.err != nil || r.Status != status || r.Window.Counted != counted || r.Window.Expected != expected || r.Final != final || final != (r.Window.Owed == 0) {
		s.t.Errorf("#%d has %v", machine, r)
	}
}

func TestALowExpectHidesNoCrashFromOtherAgents(t *testing.T) {
	t.Parallel()
	for _, reader := range []int{0, 1} { // One of them does not make the answers.
		s := openShops(t, expecting(4, without(span(0, 6), reader)...), 3, 3)
		s.until(s.midway(s.first + 3))
		s.Kill(2)
		s.Kill(3)
		s.afterMinute(130 * time.Second)
		s.wantCounts(reader, node.Partial, 4, 6, false)
		s.wantCounts(4, node.Converged, 4, 4, false)
	}
}

func TestAHighExpectKeepsOnlyItsOwnAgentsWindowsOwed(t *testing.T) {
	t.Parallel()
	s := openShops(t, expecting(7, span(1, 6)...), 3, 3)
	s.until(s.midway(s.first))
	heal := s.Cut(scenario.Nodes(3))
	s.until(s.midway(s.first + 3))
	heal()
	s.afterMinute(130 * time.Second)
	s.wantCounts(0, node.Converged, 6, 6, true)
	s.wantCounts(1, node.Partial, 6, 7, false)
	s.restart(1, scenario.SameDisk)
	s.until(s.Now() + 30*time.Second)
	s.wantCounts(1, node.Partial, 6, 7, false)
}

// The region is forgotten, so that only the rows can know its name.
func TestADatedWriteKeepsItsRegionsName(t *testing.T) {
	t.Parallel()
	s := openShops(t, nil, 3, 1)
	s.until(s.midway(s.first))
	s.first -= 360
	s.sell(100, true, 3)
	s.until(s.Now() + 6*time.Minute)
	s.Kill(3)
	s.until(s.Now() + time.Minute)
	testtool.Must(t, s.forget(0, 1, 0))
	s.until(s.Now() + time.Minute)
	ask := s.minute()
	ask.ByRegion = true
	if r := s.salesOn(0, ask); r.least != 100 || len(r.Regions) != 1 || r.Regions[0].Name != s.s.Regions[1] {
		t.Errorf("the minute has %v, in the regions %+v", r, r.Window.Regions)
	}
}

// Its neighbours close no epoch while the name is forgotten.
func TestANodeForgottenByCountOwesNothingThoughItsNameIsReusedAtOnce(t *testing.T) {
	each(t, map[string][]int{"its region": {5, 1}, "its place": {3, 3}}, func(t *testing.T, sizes []int) {
		const gone = 5
		s := inRegions(t, ordinary, sizes...)
		successor := s.AddSpare(gone, 1)
		w := startMidMinute(t, s)
		w.Kill(gone)
		w.writeFor(time.Minute)
		w.until(w.Close(w.At(w.Now())) + 4*time.Second)
		testtool.Must(t, w.forget(0, 1, sizes[1]-1))
		w.until(w.Now() + time.Second)
		w.Start(successor, scenario.EmptyDisk)
		w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute, 0)
	})
}

// The write-off is under the roster's id of the name, which lacks the last bit.
func TestAForgottenProcessIsNotAwaitedAgainAfterItsSuccessorMoves(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 6, 6)
	gone := 3 + slices.IndexFunc(span(3, 12), func(m int) bool { return ident.Of(s.RegionName(m), s.Nodes[m].Name).Node&1 == 1 })
	second, third := s.AddSpare(gone, s.Nodes[gone].Region), s.AddSpare(gone, s.Nodes[gone].Region)
	w := startMidMinute(t, s)
	w.Kill(gone)
	w.writeFor(20 * time.Second)
	testtool.Must(t, w.forgetNodes(0, gone))
	w.writeFor(10 * time.Second)
	w.Start(second, scenario.EmptyDisk)
	w.writeFor(time.Minute)
	w.stop(second)
	w.Do(scenario.Event{Action: scenario.Start, Node: third, Disk: scenario.SameDisk, DiskOf: second})
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute, 0)
}

func TestAHigherExpectOwesNothingFromBeforeTheFleetGrew(t *testing.T) {
	t.Parallel()
	growAndExpect(t, time.Minute)
}

func TestAHigherExpectOwesNothingInTheMinuteThatTheFleetGrew(t *testing.T) {
	t.Parallel()
	growAndExpect(t, 30*time.Second)
}

// growAndExpect has a fleet grow as a minute begins, and states its new size after some time.
func growAndExpect(t *testing.T, after time.Duration) {
	s, expect := inRegions(t, ordinary, 5), 0
	s.Nodes[3].Spare, s.Nodes[4].Spare = true, true
	w := &writers{startWith(t, s, sim.Options{Unfed: true, Unchecked: true, Configure: func(_ int, cfg *node.Config) { cfg.Expect = expect }}), map[int64]int{}}
	w.until(w.midway(5))
	w.writeFor(2 * time.Minute)
	w.until(w.writeFor(0) + time.Minute + 21*time.Second - time.Duration(w.Base())*w.s.Epoch)
	w.Start(3, scenario.EmptyDisk)
	w.Start(4, scenario.EmptyDisk)
	w.writeFor(after)
	expect = 5
	w.stop(0)
	w.Start(0, scenario.SameDisk)
	w.expectFinal(w.writeFor(5*time.Minute)-2*time.Minute, 5*time.Minute, 0)
}

func TestAWindowThatBeganBeforeItsAgentsExpectAwaitsASiteInACut(t *testing.T) {
	t.Parallel()
	w := startWriters(t, 7)
	w.until(w.midway(5))
	w.writeFor(time.Minute)
	w.restartIntoCut(span(4, 7), scenario.SameDisk)
	w.writeFor(time.Minute)
	w.writeWithoutReceipt(4)
	if r, lacks := w.read(w.writeFor(6*time.Minute)-3*time.Minute, 20*time.Minute); r.Final || lacks == 0 {
		t.Errorf("the window lacks %d writes (final: %v)", lacks, r.Final)
	}
}

func TestAWindowSpeaksForTheTimeThatWasBackfilled(t *testing.T) {
	t.Parallel()
	const hour = 360
	s := openShops(t, nil, 3, 1)
	s.until(s.midway(s.first))
	end := s.minute().End
	spokenFor := func(window time.Duration, byRegion bool) int {
		r := s.salesOn(0, node.Ask{End: end, Window: window, ByRegion: byRegion, Once: true})
		testtool.Must(t, r.err)
		return r.Window.Epochs - r.Window.MissingEpochs + r.filled("c0")
	}
	s.afterMinute(2 * time.Minute)
	if got := spokenFor(24*time.Hour, false); got > 24 {
		t.Errorf("a new fleet's day speaks for %d epochs", got)
	}
	for range 20 {
		s.first -= hour
		s.sell(100, true, 3)
	}
	s.until(s.Now() + 10*time.Minute)
	for window, want := range map[time.Duration]int{24 * time.Hour: 20*hour + 6, 150 * time.Minute: 2*hour + 6} {
		for _, byRegion := range []bool{false, true} {
			if got := spokenFor(window, byRegion); got != want {
				t.Errorf("a window of %v, by region: %v, speaks for %d epochs, want %d", window, byRegion, got, want)
			}
		}
	}
}

func (s sales) filled(counter string) int {
	m, _ := s.Figures.Metric(summary.Counter, counter)
	return cmp.Or(m, new(summary.Metric)).Filled()
}

// The other metrics lie in every metric shard, and have writes of the fleet's own time, some of them late.
func TestABackfillLeavesTheSpanOfOtherMetrics(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const hour = 360
	s := openShops(t, nil, 3)
	s.until(s.midway(s.first))
	s.sell(1, false, 0, 1)
	s.afterMinute(time.Minute)
	s.sell(1, true, 2)
	back := map[string]int64{"day": 20 * hour, "hour": hour, "minutes": 30}
	for name, epochs := range back {
		w := &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{name: 100}}}}, At: s.Open(s.Base() + s.first - epochs)}
		s.With(0, func(n *node.Node, now clock.Time) {
			_, err := n.Write(now, w)
			testtool.Must(t, err)
		})
	}
	for _, wait := range []time.Duration{3 * time.Minute, 7 * time.Hour} {
		s.until(s.Now() + wait)
		for _, byRegion := range []bool{false, true} {
			r := s.salesOn(1, node.Ask{End: s.Open(s.Base() + s.first + 12 + int64(wait/(10*time.Second))), Window: 30 * time.Hour, ByRegion: byRegion, Once: true})
			testtool.Must(t, r.err)
			for i := range shopCounters {
				if name := fmt.Sprint("c", i); r.least != 3 || r.filled(name) > 0 {
					t.Errorf("after %v, %s has %v, and is spread over %d more epochs", wait, name, r.least, r.filled(name))
				}
			}
			for name, epochs := range back { // Only the epochs before the fleet began are missing.
				want := r.Window.FirstEpoch + int64(r.Window.MissingEpochs) - (s.Base() + s.first - epochs)
				if got := int64(r.filled(name)); got != want {
					t.Errorf("after %v, by region: %v, %s is spread over %d more epochs, want %d", wait, byRegion, name, got, want)
				}
			}
		}
	}
}

// A backlog comes as soon as its agent is back. PromQL's warning rests on the total's word.
func TestADatedWriteInAnEpochThatItsNodeSitsOutIsKnownToTheFleet(t *testing.T) {
	t.Parallel()
	w := startMidMinute(t, inRegions(t, ordinary, 3))
	w.stop(1)
	epoch := w.At(w.Now()) + 2
	w.until(w.Open(epoch) + time.Second)
	w.Start(1, scenario.SameDisk)
	w.until(w.midway(epoch))
	w.With(1, func(n *node.Node, now clock.Time) {
		taken, err := n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{"c": 1}}}}, At: now.Wall - 15*time.Second})
		if err != nil || !taken.Counted {
			t.Fatalf("the write got %+v, %v", taken, err)
		}
	})
	if total := w.final(epoch, []int{0, 2}).Total; total.Counted != 2 || !total.Dated {
		t.Errorf("the total counts %d nodes, and knows of a dated write: %v", total.Counted, total.Dated)
	}
}
