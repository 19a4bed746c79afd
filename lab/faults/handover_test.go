package faults

import (
	"errors"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

func unfed(t *testing.T, sizes ...int) *fleet {
	return startWith(t, inRegions(t, lossy, sizes...), sim.Options{Unfed: true})
}

// request writes requests to a machine, and returns the receipt.
func (f *fleet) request(machine int, requests uint64) node.Receipt {
	f.t.Helper()
	r, err := f.Write(machine, &summary.Batch{Counters: map[string]uint64{"requests": requests}})
	if err != nil {
		f.t.Fatal(err)
	}
	return r
}

// confirm writes one request to each machine, which must say that it counts.
func (f *fleet) confirm(machines []int) {
	f.t.Helper()
	for _, m := range machines {
		if r := f.request(m, 1); !r.Counted {
			f.t.Fatalf("#%d says %+v", m, r)
		}
	}
}

func (f *fleet) wantRequests(a node.Answer, sum, incomplete int) {
	f.t.Helper()
	if m := a.Total.Summary().Metric(summary.Counter, "requests"); m != nil && m.Total().Int64() > int64(sum) {
		known.Errorf(f.t, "there are more than %d requests in %+v", sum, m)
	} else if m == nil || m.Total().Int64() < int64(sum) || m.Incomplete != incomplete {
		f.t.Errorf("want %d requests with %d nodes incomplete, in %+v", sum, incomplete, m)
	}
}

// stop stops machines together, and runs until they have exited, which they must within 2.4 s.
func (f *fleet) stop(machines ...int) {
	f.t.Helper()
	for _, m := range machines {
		f.Stop(m)
	}
	limit := f.Now() + 2400*ms
	for _, m := range machines {
		for f.Running(m) {
			if f.until(f.Now() + 10*ms); f.Now() > limit {
				f.t.Fatalf("#%d is still running", m)
			}
		}
	}
}

func TestAStopHandsOverTheOpenEpoch(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{
		"one node": {9}, "a region of one": {50}, "a whole region": span(30, 50), "all but two": span(2, 51),
	}, func(t *testing.T, stopped []int) {
		moments := map[string]time.Duration{"early": -9500 * ms, "shortly before the close": -2 * time.Second, "at the close": -15 * ms}
		within(t, moments, func(t *testing.T, at time.Duration) {
			f := unfed(t, 30, 20, 1)
			f.until(f.Close(3) + at)
			f.confirm(f.all)
			f.Stop(stopped[0])
			if _, err := f.Write(stopped[0], &summary.Batch{}); !errors.Is(err, node.ErrStopping) {
				t.Errorf("a write after the stop gives %v", err)
			}
			f.stop(stopped...)
			f.wantRequests(f.want(3, without(f.all, stopped...), 51, 51), 51, len(stopped))
		})
	})
}

func TestAHandOverCountsOnceBesideItsSuccessor(t *testing.T) {
	testtool.Long(t)
	each(t, disks, func(t *testing.T, disk scenario.Disk) {
		f := unfed(t, 20, 10)
		f.until(f.Close(3) - 8*time.Second)
		f.confirm(f.all)
		f.stop(9)
		f.Start(9, disk)
		f.until(f.Close(3) - time.Second)
		if r := f.request(9, 100); r.Counted || r.Reason == "" {
			t.Errorf("the successor says %+v", r)
		}
		a := f.wantWhole(3, f.all)
		if f.wantRequests(a, 30, 1); a.Total.Idle != 0 {
			t.Errorf("%d nodes are restarting", a.Total.Idle)
		}
		f.wantWhole(4, f.all)
		f.wantWhole(11, f.all)
		f.wantNoComplaints(f.all)
	})
}

func TestAHandOverOutlivesItsTargets(t *testing.T) {
	each(t, map[string]bool{"two are killed": true, "all three stop": false}, func(t *testing.T, kill bool) {
		// The region's other three nodes are the nearest.
		f := unfed(t, 20, 4)
		f.until(f.Close(3) - 8*time.Second)
		f.confirm(span(23, 24))
		f.stop(23)
		if kill {
			f.Kill(20)
			f.Kill(21)
		} else {
			f.stop(20, 21, 22)
		}
		f.wantRequests(f.final(3, span(0, 20)), 1, 1)
	})
}

func TestReadingsThatNoPeerCanTakeWaitOnDisk(t *testing.T) {
	each(t, map[string][]int{"a fleet of one": {1}, "the whole fleet": {20, 10}}, func(t *testing.T, sizes []int) {
		f := unfed(t, sizes...)
		f.until(f.Close(3) - 8*time.Second)
		f.confirm(f.all)
		f.stop(f.all...)
		for _, m := range f.all {
			f.Start(m, scenario.SameDisk)
		}
		f.wantSettled(3, f.all, len(f.all), 0, len(f.all))
		f.wantWhole(11, f.all)
	})
}

func TestALeaveSurvivesAStop(t *testing.T) {
	t.Parallel()
	f := unfed(t, 20, 10)
	f.until(f.midway(3))
	f.confirm(f.all)
	f.Leave(9)
	f.stop(9)
	rest := without(f.all, 9)
	f.wantRequests(f.want(3, rest, 30, 30), 30, 1)
	f.wantWhole(4, rest)
	// It is taken off once: a crash still shows after the six epochs of a stop.
	f.Kill(8)
	f.want(11, without(rest, 8), 28, 29)
}

func TestAReceiptSaysWhyReadingsWillNotCount(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 20, 10)
	twin, cutOff, odd := s.AddSpare(9, 0), 11, 12
	s.Nodes[cutOff].Spare, s.Nodes[odd].Spare = true, true
	f := startWith(t, s, sim.Options{Unfed: true, Configure: func(m int, cfg *node.Config) {
		if m == odd {
			cfg.Epoch = 5 * time.Second
		}
	}})
	f.until(f.midway(2))
	heal := f.Cut(scenario.Nodes(cutOff))
	for _, m := range []int{twin, cutOff, odd} {
		f.Start(m, scenario.EmptyDisk)
	}
	f.until(f.Open(4) + time.Second)
	f.confirm(f.all)
	for m, cause := range map[int]string{twin: "--name", cutOff: "the key", odd: "--epoch 5s"} {
		if r := f.request(m, 100); r.Counted || !strings.Contains(r.Reason, cause) {
			t.Errorf("#%d should blame %s, and says %+v", m, cause, r)
		}
	}
	if a := f.latest(odd); !strings.Contains(a.Reason, "--epoch 5s") {
		t.Errorf("the answer with the wrong epoch length is %+v", a)
	}
	// The node that joins in time is counted with what it confirms from then on.
	heal()
	f.until(f.Close(4) - 4500*ms)
	f.confirm([]int{cutOff})
	f.wantRequests(f.want(4, f.all, 29, 30), 29, 1)
}

func TestAnAnswerNamesAWrongAdvertisedAddressUntilItMoves(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 10)
	f := startWith(t, s, sim.Options{Configure: func(m int, cfg *node.Config) {
		if m == 9 {
			cfg.Addr = sim.Address(1000)
		}
	}})
	f.until(f.midway(2))
	if a := f.latest(9); !strings.Contains(a.Reason, "--advertise") {
		t.Errorf("it says %+v", a)
	}
	f.With(9, func(n *node.Node, now clock.Time) { n.Move(now, sim.Address(9)) })
	f.wantWhole(3, f.all)
}

func TestThreeNodesTakeTheReadingsOfAllTheOthers(t *testing.T) {
	testtool.Long(t)
	each(t, map[string][]int{"one region": {300}, "six regions": {50, 50, 50, 50, 50, 50}}, func(t *testing.T, sizes []int) {
		f := startWith(t, inRegions(t, ordinary, sizes...), sim.Options{Unfed: true})
		f.until(f.midway(4) - 3*time.Second)
		f.confirm(f.all)
		f.stop(span(3, 300)...)
		f.wantRequests(f.want(4, span(0, 3), 300, 300), 300, 297)
	})
}

func TestAMinoritysTotalIsNoProofThatANodeIsCounted(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(40) {
		f := startWith(t, inRegions(t, scenario.Options{Seed: seed}, 20, 20), sim.Options{Unfed: true})
		f.until(f.midway(4))
		f.confirm(f.all)
		f.until(f.Close(4) - 100*ms)
		heal := f.Cut(scenario.Nodes(30))
		f.until(f.Close(4) + 4*time.Second)
		heal()
		f.stop(30)
		if a := f.final(4, without(f.all, 30)); a.Total.Counted != 40 {
			t.Errorf("seed %d: %d nodes are counted", seed, a.Total.Counted)
		}
	}
}

func TestSeriesWaitOnDiskWhileEveryNodeRestarts(t *testing.T) {
	testtool.Long(t)
	fleets := map[string][]int{"a fleet of one": {1}, "the whole fleet": {20, 10}}
	each(t, map[string]int{"in the headline": 2, "in series shards": 600}, func(t *testing.T, routes int) {
		within(t, fleets, func(t *testing.T, sizes []int) {
			moments := map[string]time.Duration{"early": -8 * time.Second, "after the epoch has begun": -3500 * ms}
			within(t, moments, func(t *testing.T, at time.Duration) {
				f := unfed(t, sizes...)
				for epoch := int64(2); epoch <= 3; epoch++ {
					f.until(f.Close(epoch) + at)
					for _, m := range f.all {
						f.writeRoutes(m, routes)
					}
				}
				f.stop(f.all...)
				for _, m := range f.all {
					f.Start(m, scenario.SameDisk)
				}
				f.wantWindow(f.minutesOf(2, 3), f.all, counts{"requests": 2 * len(f.all), "hits": 2 * routes * len(f.all)})
			})
		})
	})
}

func TestAHandOverIsKeptByNodesThatHaveNotHeardOfItsRegion(t *testing.T) {
	t.Parallel()
	s := inRegions(t, ordinary, 10, 1)
	s.Nodes[10].Spare = true
	f := startWith(t, s, sim.Options{Unfed: true})
	// It is in no total before the one that it hands its readings over for.
	f.until(f.Open(3) - 300*ms)
	f.Start(10, scenario.EmptyDisk)
	f.until(f.Open(3) - 10*ms)
	heal := f.Cut(scenario.Nodes(10))
	f.until(f.Close(3) - 2*time.Second)
	f.confirm(span(0, 11))
	heal()
	f.stop(10)
	f.wantRequests(f.want(3, f.all, 11, 11), 11, 1)
}
