package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// need is a case that the tree alone does not meet.
type need struct {
	sizes  []int
	script func(s stage)
	// judge names the promise or target that a run has missed, if any.
	judge func(r *check.Report) string
}

var fiveRegions = []int{12, 12, 12, 12, 12}

var needs = map[string]need{
	"supplements: a node is late": {fiveRegions, func(s stage) {
		s.late(time.Second, s.bystander(0))
	}, brokenPromise},

	"polling: carriers die while they wait for a member": {fiveRegions, func(s stage) {
		m := last(s.rootless())
		s.kill(-100*ms, s.bystander(m))
		s.kill(50*ms, s.Carriers(s.Cell(m))...)
	}, missedTarget},

	"invitations: fifteen regions are cut off from the roots": {slices.Repeat([]int{2}, 36), func(s stage) {
		var side []int
		for _, m := range s.rootless()[20:] {
			side = append(side, s.Nodes[m].Region)
		}
		s.impair(scenario.Cut(scenario.Regions(side...), s.span(0, time.Minute)))
	}, missedTarget},

	"stand-ins: one carrier dies before the total comes down": {fiveRegions, func(s stage) {
		s.kill(30*ms, s.Region(last(s.rootless()))[1])
	}, missedBadDay},

	"rumours: all of a region's carriers die before a revision": {fiveRegions, func(s stage) {
		s.kill(900*ms, s.Carriers(s.Region(last(s.rootless())))...)
		s.late(time.Second, s.bystander(s.Roots()[0]))
	}, missedTarget},

	"searching: a node misses a revision, and those who know that die": {fiveRegions, func(s stage) {
		m := last(s.rootless())
		s.late(time.Second, s.bystander(s.Roots()[0]))
		s.impair(scenario.Cut(scenario.Nodes(s.bystander(m)), s.span(900*ms, 4*time.Second)))
		s.kill(2*time.Second, slices.Concat(s.Roots(), s.Carriers(s.Region(m)))...)
	}, brokenPromise},

	"strays: sixteen tails of five nodes each have three latecomers": {slices.Repeat([]int{10}, 16), func(s stage) {
		for end := 10; end <= 160; end += 10 {
			s.impair(scenario.Tail(s.span(-10*time.Second, time.Hour), 0, span(end-5, end)...)...)
			s.late(4300*ms, span(end-5, end-2)...)
		}
	}, brokenPromise},

	"floods: a node is late while six hang on a slow chain": {[]int{16}, func(s stage) {
		s.impair(scenario.Tail(s.span(-10*time.Second, time.Hour), scenario.SlowLink, s.Cell(0)[10:]...)...)
		s.late(3*time.Second, s.Cell(0)[5])
	}, brokenPromise},

	"search: a region reaches the fleet through one node": {fiveRegions, func(s stage) {
		m := last(s.rootless())
		s.impair(scenario.Gateway(s.span(-100*ms, time.Hour), 0, s.Nodes[m].Region, s.bystander(s.Roots()[0]))...)
	}, missedTarget},

	"the backstop: a fleet whose timers were late twice becomes a star": {[]int{20, 10}, func(s stage) {
		for m := range 30 {
			for _, at := range []time.Duration{-10 * time.Second, -5 * time.Second} {
				s.Add(scenario.Freeze(m, s.span(at-10*ms, at+80*ms))...)
			}
		}
		s.impair(scenario.Star(s.span(-time.Second, time.Hour), scenario.Nodes(s.bystander(0)))...)
	}, brokenPromise},

	"a way out: a region reaches the fleet through one node, whose links have just turned slow": {[]int{60, 8}, func(s stage) {
		s.impair(scenario.Gateway(s.span(-50*ms, time.Hour), scenario.SlowLink, 0, s.bystander(67))...)
		for _, m := range s.Cell(67)[:3] {
			s.impair(scenario.LinkFault{During: s.span(100*ms, time.Hour), From: scenario.Nodes(m), To: scenario.Everyone(), Delay: scenario.SlowLink})
		}
	}, brokenPromise},

	"a way out: the rest of that node's cell turns half as slow": {[]int{60, 8}, func(s stage) {
		gateway := s.bystander(67)
		s.impair(scenario.Gateway(s.span(-50*ms, time.Hour), scenario.SlowLink, 0, gateway)...)
		for _, m := range s.Cell(67) {
			if m != gateway {
				s.impair(scenario.LinkFault{During: s.span(100*ms, time.Hour), From: scenario.Nodes(m), To: scenario.Everyone(), Delay: scenario.SlowLink / 2})
			}
		}
	}, brokenPromise},

	"the last call: a node is back after six seconds": {fiveRegions, func(s stage) {
		s.late(6100*ms, s.bystander(0))
	}, missedTarget},

	"sealing: a root's side adds more latecomers than the rest, and returns too late": {fiveRegions, func(s stage) {
		home := s.Region(s.Roots()[0])
		s.late(time.Second, home[len(home)-2], last(home), s.bystander(s.rootless()[0]))
		s.impair(scenario.Cut(scenario.Nodes(home...), s.span(900*ms, 12*time.Second)))
	}, brokenPromise},

	// Nobody waits for a child that it does not expect, so both sets of carriers have sent by then, and the total is not back.
	"recounts: a cell's carriers and its region's die just after sending": {[]int{70, 4, 4, 4}, func(s stage) {
		m := last(s.Region(0))
		s.Add(scenario.Freeze(s.bystander(m), s.span(-5*time.Second, time.Second))...)
		s.kill(60*ms, slices.Concat(s.Carriers(s.Cell(m)), s.Carriers(s.Region(m)))...)
	}, brokenPromise},

	"recounts: a region's carriers and the roots die before the total reaches it": {fiveRegions, func(s stage) {
		m := last(s.rootless())
		region := scenario.Regions(s.Nodes[m].Region)
		s.late(time.Second, s.bystander(m))
		s.impair(scenario.LinkFault{During: s.span(0, 600*ms), From: region.Others(), To: region, OneWay: true, Loss: 1})
		s.kill(600*ms, slices.Concat(s.Carriers(s.Cell(m)), s.Roots())...)
	}, brokenPromise},
}

// fleetsFor returns how many fleets play a case. In two, only about one fleet in four needs the rule, and five could all do without.
func fleetsFor(name string) uint64 {
	if strings.Contains(name, "a_way_out") || strings.Contains(name, "recounts:_a_region") {
		return 24
	}
	return 5
}

func TestScriptedFailures(t *testing.T) {
	testtool.Long(t)
	each(t, needs, func(t *testing.T, n need) {
		wantMet(t, fleetsFor(t.Name()), func(seed uint64) string {
			s := inRegions(t, scenario.Options{Seed: seed, Epochs: 1}, n.sizes...)
			n.script(stage{s, aim.CastOf(s, s.Warmup)})
			f := start(t, s)
			f.until(s.End())
			return n.judge(f.Check())
		})
	})
}

// Stand-ins and rumours can each meet this case.
func TestOneCarrierDiesBeforeARevision(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for seed := range uint64(5) {
		s := inRegions(t, scenario.Options{Seed: 200 + seed, Epochs: 1}, fiveRegions...)
		st := stage{s, aim.CastOf(s, s.Warmup)}
		st.kill(900*ms, st.Region(last(st.rootless()))[1])
		st.late(time.Second, st.bystander(st.Roots()[0]))
		if missed := missedTarget(play(t, s)); missed != "" {
			t.Errorf("fleet %d: %s", seed+1, missed)
		}
	}
}

// Each of these nodes could add itself to the total, but only one fork of it prevails at a time.
func TestManyNodesHaveOneLinkAbroad(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	wantMet(t, 5, func(seed uint64) string {
		const every = 20
		s := plan(t, scenario.Options{Seed: seed, Nodes: 300, Epochs: 1, Day: scenario.Lossy})
		f := start(t, s)
		f.until(f.Open(s.Warmup))
		for i := range 14 {
			lonely := every*i + every/2
			contacts := f.Contacts(lonely)
			peer := contacts[slices.IndexFunc(contacts, func(m int32) bool {
				return m > 2 && m%every != every/2 && s.Nodes[m].Region != s.Nodes[lonely].Region
			})]
			f.Impair(scenario.LinkFault{From: scenario.Nodes(lonely), To: scenario.Nodes(int(peer)).Others(), Loss: 1})
		}
		f.until(s.End())
		return brokenPromise(f.Check())
	})
}

// wantMet demands that every fleet meets a case.
func wantMet(t *testing.T, fleets uint64, run func(seed uint64) (missed string)) {
	t.Helper()
	for seed := range fleets {
		if missed := run(200 + seed); missed != "" {
			t.Errorf("fleet %d: %s", seed+1, missed)
		}
	}
}

func brokenPromise(r *check.Report) string {
	if len(r.Violations) > 0 {
		return r.Violations[0].String()
	}
	return ""
}

func missedTarget(r *check.Report) string {
	switch {
	case len(r.Violations) > 0:
		return brokenPromise(r)
	case r.First.P99 > firstAfterFailure:
		return fmt.Sprint("first: ", r.First)
	case r.Lag.P99 > longestLag:
		return fmt.Sprint("lag: ", r.Lag)
	case r.CutOff.P99 > cutOffWait:
		return fmt.Sprint("cut-off side: ", r.CutOff)
	case r.Oddities != check.Oddities{}:
		return fmt.Sprint(r.Oddities)
	}
	return ""
}

// missedBadDay also demands the wait of a day on which nodes crash at random.
func missedBadDay(r *check.Report) string {
	if missed := missedTarget(r); missed != "" || r.Wait.P99 <= 600*ms {
		return missed
	}
	return fmt.Sprint("wait: ", r.Wait)
}

// stage is a scenario and the cast of its one measured epoch. Times count from that epoch's close.
type stage struct {
	*scenario.Scenario
	aim.Cast
}

func (s stage) span(from, to time.Duration) scenario.Span {
	closes := s.Calendar().Close(s.Warmup)
	return scenario.Span{From: closes + from, To: closes + to}
}

func (s stage) impair(faults ...scenario.LinkFault) { s.Links = append(s.Links, faults...) }

func (s stage) kill(at time.Duration, machines ...int) {
	for _, m := range machines {
		s.Add(scenario.Event{At: s.span(at, at).From, Action: scenario.Kill, Node: m})
	}
}

// late pauses machines from just before the close.
func (s stage) late(until time.Duration, machines ...int) {
	for _, m := range machines {
		s.Add(scenario.Freeze(m, s.span(-100*ms, until))...)
	}
}

// bystander returns the member of a machine's cell that is last in line to carry it.
func (s stage) bystander(machine int) int { return last(s.Cell(machine)) }

// rootless returns the best carrier of each region but the root's, in the order in which they would stand in.
func (s stage) rootless() []int {
	var leaders []int
	for _, m := range s.Best(len(s.Nodes)) {
		if !slices.ContainsFunc(leaders, func(other int) bool { return s.Nodes[other].Region == s.Nodes[m].Region }) {
			leaders = append(leaders, m)
		}
	}
	return leaders[1:]
}

func last(machines []int) int { return machines[len(machines)-1] }

func TestRestartedCarriersBringNoLatecomersIn(t *testing.T) {
	testtool.Long(t)
	seeds(t, 5, func(seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Epochs: 1, Loss: new(0.0)}, fiveRegions...)
		st := stage{s, aim.CastOf(s, s.Warmup)}
		region := st.Region(last(st.rootless()))
		st.impair(scenario.Cut(scenario.Nodes(region...), st.span(-time.Second, 9*time.Second)))
		for _, m := range st.Carriers(region) {
			s.Add(scenario.Restart(m, st.span(-50*ms, 0).From, 200*ms, scenario.SameDisk)...)
		}
		if r := play(t, s); r.LateRevisions > 0 {
			t.Errorf("wait: %s; %s", r.Wait, r.Oddities)
		}
	})
}
