package faults

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// Each test here is of one thing that made the first faults of a very large fleet cost far more than later ones.

// watched is a fleet whose engines keep traces, and whose messages are counted.
type watched struct {
	*fleet
	engines map[int]*heldEngine
	// sent counts the messages of each kind, by machine.
	sent map[string]map[int]int
}

// heldEngine acknowledges what it gets, but does no work before a time, as if its node were far behind.
type heldEngine struct {
	*rollcall.Engine
	host  *engine.Host
	until time.Duration
}

func (e *heldEngine) Step() time.Duration {
	if e.host.Now.Mono < e.until {
		return e.until
	}
	return e.Engine.Step()
}

func startWatched(t *testing.T, s *scenario.Scenario) *watched {
	f := &watched{engines: map[int]*heldEngine{}, sent: map[string]map[int]int{}}
	f.fleet = startWith(t, s, sim.Options{
		Configure: func(machine int, cfg *node.Config) {
			cfg.Engine = func(h *engine.Host) engine.Engine {
				f.engines[machine] = &heldEngine{Engine: rollcall.New(h).(*rollcall.Engine), host: h}
				f.engines[machine].KeepTraces()
				return f.engines[machine]
			}
		},
		Tap: func(_ time.Duration, machine int, _ netip.AddrPort, payload []byte) {
			link.Describe(payload, func(kind string, _ int) {
				if f.sent[kind] == nil {
					f.sent[kind] = map[int]int{}
				}
				f.sent[kind][machine]++
			})
		},
	})
	return f
}

// hold keeps some machines' engines from working until a time.
func (f *watched) hold(until time.Duration, machines ...int) {
	for _, m := range machines {
		f.With(m, func(_ *node.Node, now clock.Time) { f.engines[m].until = now.Mono + until - f.Now() })
	}
}

func (f *watched) trace(machine int, epoch int64) engine.Trace {
	trace, _ := f.engines[machine].Trace(f.Base() + epoch)
	return trace
}

// rememberDelay has every node remember that its peers' replies were late, as they are in a burst of work.
func (f *watched) rememberDelay(delay time.Duration) {
	for _, e := range f.engines {
		for peer := range uint64(3) {
			e.host.Link.NoteReply(ident.ID{Node: peer}, delay)
		}
	}
}

func (f *watched) wantFirstTotalBy(epoch int64, limit time.Duration) {
	f.t.Helper()
	f.until(f.Deadline(epoch))
	root := aim.CastOf(f.s, epoch).Roots()[0]
	if at := f.trace(root, epoch).Totals[0].At; at > limit {
		f.t.Errorf("the first total was made %v after the close, and the limit is %v", at, limit)
	}
}

// leaves returns the machines that have no children.
func (f *watched) leaves() []int {
	return slices.DeleteFunc(slices.Clone(f.all), func(m int) bool {
		return slices.ContainsFunc(f.engines[m].Ties(), func(t engine.Tie) bool { return t.Role == engine.Child || t.Role == engine.Mate })
	})
}

func TestARememberedDelayDoesNotStretchTheWaitForADeadChild(t *testing.T) {
	t.Parallel()
	f := startWatched(t, inRegions(t, scenario.Options{}, 120))
	f.until(f.midway(4))
	leaves := f.leaves()
	f.Kill(leaves[0])
	f.until(f.Close(5) - 100*ms)
	f.Kill(leaves[1])
	f.rememberDelay(250 * ms)
	f.wantFirstTotalBy(5, 400*ms)
	f.check()
}

func TestNodesThatComeBackOneByOneDoNotHoldUpTheFirstTotal(t *testing.T) {
	t.Parallel()
	f := startWatched(t, inRegions(t, scenario.Options{}, 200))
	f.until(f.Close(4) - 100*ms)
	paused := f.leaves()[:18]
	for _, m := range paused {
		f.Pause(m)
	}
	f.rememberDelay(90 * ms)
	for i, m := range paused {
		f.until(f.Close(4) + time.Duration(i+1)*150*ms)
		f.Resume(m)
	}
	f.wantFirstTotalBy(4, time.Second)
	f.wantWhole(4, f.all)
	f.check()
}

func TestNewlyDrawnGatewaysSendStraightToTheRoot(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Concat([]int{160}, slices.Repeat([]int{3}, 20))...))
	home, drawn := ident.RegionOf(f.s.Regions[0]), int64(4)
	for pointOf := func(epoch int64) uint64 { return lot.Tree{Epoch: f.Base() + epoch}.Point(home) }; pointOf(drawn) == pointOf(drawn-1); {
		drawn++
	}
	f.wantWhole(drawn, f.all)
	roots, gateways := aim.CastOf(f.s, drawn).Roots()[:2], 0
	isRoot := func(p link.Peer) bool {
		return slices.ContainsFunc(roots, func(m int) bool { return sim.Address(m) == p.Addr.AddrPort() })
	}
	for _, m := range without(span(0, 160), roots...) {
		messages := f.trace(m, drawn).Messages
		if !slices.ContainsFunc(messages, func(o engine.Message) bool { return o.Incoming && o.ID.Region != home }) {
			continue
		}
		gateways++
		for _, o := range messages {
			if o.Kind == link.KindOffer && !o.Incoming && o.Role != engine.Mate && !isRoot(o.Peer) {
				t.Errorf("gateway #%d has sent %d nodes to %v, which is not the root or its deputy", m, o.Nodes, o.Addr)
			}
		}
	}
	if gateways == 0 {
		t.Error("no node was a gateway")
	}
	f.check()
}

func TestALargeFleetWaitsCheaplyForALateRoot(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Repeat([]int{100}, 12)...))
	f.until(f.Close(4) - 100*ms)
	f.hold(f.Now()+3*time.Second, aim.CastOf(f.s, 4).Roots()[:2]...)
	clear(f.sent)
	f.until(f.Close(4) + 2800*ms)
	if searchers := len(f.sent[link.KindSearch.String()]); 2*searchers > len(f.all) {
		t.Errorf("%d of %d nodes have searched", searchers, len(f.all))
	}
	f.wantWhole(4, f.all)
	f.check()
}

func TestALargeFleetsFirstFaultSetsOffFewGreetings(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Repeat([]int{90}, 12)...))
	f.until(f.Close(7) - 100*ms)
	for region := range 12 {
		f.Kill(90*region + 50)
	}
	clear(f.sent)
	f.until(f.Close(8))
	greetings := 0
	for _, n := range f.sent[link.KindGreet.String()] {
		greetings += n
	}
	if greetings > 5*len(f.all) {
		t.Errorf("%d nodes have sent %d greetings", len(f.all), greetings)
	}
	f.check()
}

// A deputy that lacks the last epoch's rolls cannot tell its gateways who is in the total, and all nodes below them ask.
func TestARestartedDeputyLearnsTheRollsWhileNodesKeepFailing(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Repeat([]int{70}, 16)...))
	f.until(f.midway(4))
	roots := aim.CastOf(f.s, 4).Roots()
	leaves := f.leaves()
	f.until(f.Close(4) - 100*ms)
	f.Kill(roots[1])
	f.until(f.Close(4) + 2*time.Second)
	f.Start(roots[1], scenario.SameDisk)
	for epoch := int64(5); epoch <= 8; epoch++ {
		f.until(f.Close(epoch) - 100*ms)
		for range 2 { // Its own work makes a few timers late.
			f.engines[roots[1]].host.Link.NoteTimer(60 * ms)
		}
		for i := range 16 {
			f.Kill(leaves[i*len(leaves)/16+int(epoch)])
		}
		f.until(f.Close(epoch) + 600*ms)
		unknown := 0
		for m, e := range f.engines {
			if f.Running(m) && m != roots[1] && !f.engines[roots[1]].Counts(f.Base()+epoch, e.host.Self.ID) {
				unknown++
			}
		}
		if unknown > 0 {
			t.Errorf("in epoch %d the deputy does not know of %d nodes in the total", epoch, unknown)
		}
	}
	f.check()
}

func TestALargeFleetIsNotRevisedAtTheNextClose(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Repeat([]int{90}, 12)...))
	f.until(f.Close(4) - 100*ms)
	leaves, roots := f.leaves(), aim.CastOf(f.s, 4).Roots()[:2]
	f.Kill(leaves[0])
	paused := leaves[len(leaves)-12:]
	for _, m := range paused {
		f.Pause(m)
	}
	for i, m := range paused[1:] {
		f.until(f.Close(4) + time.Duration(i+1)*450*ms)
		f.Resume(m)
	}
	// The root is slow to add the last but one, and the parents of the last are slower still to pass it on.
	f.until(f.Close(4) + 5200*ms)
	f.hold(f.Close(4)+6700*ms, roots...)
	for _, tie := range f.engines[paused[0]].Ties() {
		f.hold(f.Close(4)+7200*ms, slices.IndexFunc(f.all, func(m int) bool { return sim.Address(m) == tie.Addr.AddrPort() }))
	}
	f.Resume(paused[0])
	f.until(f.Deadline(4))
	totals := f.trace(roots[0], 4).Totals
	if last := totals[len(totals)-1]; last.Counted != len(f.all)-1 || last.At > 9*time.Second {
		t.Errorf("the last total counts %d of %d, and was made %v after the close", last.Counted, len(f.all)-1, last.At)
	}
	f.check()
}

func TestNobodyRivalsTheRootOfALargeFleetWhileItSpacesItsRevisions(t *testing.T) {
	t.Parallel()
	testtool.Long(t)
	f := startWatched(t, inRegions(t, scenario.Options{}, slices.Repeat([]int{90}, 12)...))
	f.until(f.Close(4) - 100*ms)
	leaves, roots := f.leaves(), aim.CastOf(f.s, 4).Roots()[:2]
	f.Kill(leaves[0])
	var paused []int
	for i := range 12 {
		paused = append(paused, leaves[i*len(leaves)/12+1])
		f.Pause(paused[i])
	}
	// A strained root leaves as long between revisions as its first total took.
	f.hold(f.Close(4)+3500*ms, roots...)
	for range 2 {
		f.engines[roots[0]].host.Link.NoteTimer(60 * ms)
	}
	f.until(f.Close(4) + 3550*ms)
	f.Resume(paused[0])
	f.until(f.Close(4) + 4400*ms)
	for _, m := range paused[1:] {
		f.Resume(m)
	}
	f.want(4, without(f.all, leaves[0]), len(f.all)-1, len(f.all))
	for _, o := range f.trace(leaves[2], 4).Totals {
		if 2*o.Counted > len(f.all) && o.Maker.AddrPort() != sim.Address(roots[0]) {
			t.Errorf("%v made a total of %d nodes, which came %v after the close", o.Maker, o.Counted, o.At)
		}
	}
	f.check()
}
