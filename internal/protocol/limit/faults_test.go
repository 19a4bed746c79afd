package limit_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/calendar"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/limit"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
	"peerstat/lab/limits"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

var (
	seed      = flag.Uint64("seed", 1, "seed of every simulation")
	schedules = flag.Uint64("schedules", 6, "random schedules of faults")
)

const (
	nodes = 9
	epoch = 10 * time.Second
)

// world is a fleet in three regions, as a rule of nine nodes.
type world struct {
	*limits.Fleet
	t *testing.T
	// origin is the wall time at which the simulation begins.
	origin time.Time
	// sent is the bytes of the limits' messages.
	sent int
}

// newWorld gives every node the limit "api". A quota's day is far from its end.
func newWorld(t *testing.T, o scenario.Options, plan limit.Plan) *world {
	o.Seed, o.Nodes, o.Layout, o.Epochs = o.Seed+*seed, cmp.Or(o.Nodes, nodes), scenario.Equal, 200
	s, err := scenario.New(o)
	testtool.Must(t, err)
	s.Regions, s.Seeds = s.Regions[:3], []int{0, min(3, o.Nodes/3), min(6, 2*o.Nodes/3)}
	for i := range s.Nodes {
		s.Nodes[i].Region, s.Nodes[i].Place = 3*i/o.Nodes, 3*i/o.Nodes
	}
	w := &world{t: t, origin: time.Unix(0, int64(s.Calendar().Open(s.Base()))).UTC()}
	tap := func(_ time.Duration, _ int, _ netip.AddrPort, payload []byte) {
		link.Describe(payload, func(kind string, bytes int) {
			if kind == link.KindLimits.String() {
				w.sent += bytes
			}
		})
	}
	w.Fleet = limits.NewFleet(s, sim.Options{Engine: rollcall.New, Cores: 1, Tap: tap}, w.rules(plan, 12*time.Hour))
	return w
}

// rules returns a limit whose day ends so long after the origin.
func (w *world) rules(plan limit.Plan, dayEnds time.Duration) []limit.Rule {
	end := w.origin.Add(dayEnds)
	zone := time.FixedZone("", -int(end.Sub(end.Truncate(24*time.Hour)).Seconds()))
	return []limit.Rule{{Name: "api", Plan: plan, Per: calendar.Day, Zone: zone}}
}

func quotaOf(n float64) limit.Plan { return limit.Plan{Rate: limit.Unlimited, Quota: n} }

// run calls each, if it is not nil, twenty times a second.
func (w *world) run(d time.Duration, each func()) {
	w.t.Helper()
	for until := w.Now() + d; w.Now() < until; {
		testtool.Must(w.t, w.Step())
		if each != nil {
			each()
		}
	}
}

// admits is false for a machine that is down or starting.
func (w *world) admits(machine int, key string, cost float64) bool {
	w.t.Helper()
	d, err := w.Allow(machine, "api", key, cost)
	if err != nil && !errors.Is(err, limits.ErrDown) && !errors.Is(err, limit.ErrStarting) {
		w.t.Fatal(err)
	}
	return err == nil && d.Verdict == limit.Allowed
}

// denies checks, for some time, that no machine admits a key.
func (w *world) denies(key string, d time.Duration, when string) {
	w.t.Helper()
	w.run(d, func() {
		for machine := range nodes {
			if w.admits(machine, key, 1) {
				w.t.Fatalf("#%d admits a spent key %s, at %v", machine, when, w.Now())
			}
		}
	})
}

// drain returns how much more of a key's quota machine 0 admits. It asks so slowly that the fleet's delay adds little.
func (w *world) drain(key string) (admitted float64) {
	for cost := 4096.0; cost >= 1; {
		if !w.admits(0, key, cost) {
			cost /= 2
			continue
		}
		admitted += cost
		w.run(2*epoch, nil)
	}
	return admitted
}

func TestASpentQuotaStaysSpent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, quotaOf(90))
	w.run(2*epoch, nil)
	for machine := range nodes {
		if !w.admits(machine, "acme", 10) {
			t.Fatalf("#%d denies a key that has some left", machine)
		}
	}
	w.run(epoch+epoch/3, nil)
	w.denies("acme", epoch, "after its epoch")

	heal := w.Cut(scenario.Regions(2))
	w.denies("acme", 2*epoch, "in a cut")
	w.Kill(8)
	w.Wipe(8)
	w.Start(8, scenario.EmptyDisk)
	w.denies("acme", 2*epoch, "with an empty disk in a cut")
	for machine := range nodes {
		w.Kill(machine)
		w.Start(machine, scenario.SameDisk)
	}
	w.denies("acme", 2*epoch, "after a crash of the whole fleet")
	heal()
	for machine := range nodes {
		w.Kill(machine)
		w.Wipe(machine)
		w.Start(machine, scenario.EmptyDisk)
		w.denies("acme", epoch/2, "while every disk is replaced")
	}
	if !w.admits(0, "other", 1) {
		t.Error("a key that has used nothing is denied")
	}
}

func TestAQuotaThatTheSmallerSideSpendsStaysSpentAfterTheHeal(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, quotaOf(90))
	w.run(3*epoch, nil)
	heal := w.Cut(scenario.Regions(2))
	w.run(2*epoch, nil)
	for machine := 6; machine < nodes; machine++ {
		w.admits(machine, "acme", 30)
	}
	w.run(2*epoch, nil)
	heal()
	w.run(3*epoch, func() {
		if w.admits(6, "acme", 1) {
			t.Fatalf("the smaller side admits the key again at %v", w.Now())
		}
	})
	w.denies("acme", epoch, "after the heal")
}

func TestAQuotaOpensWithItsNextPeriodOrAHigherPlan(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{})
	w.Rules = func(int) []limit.Rule { return w.rules(quotaOf(100), 100*time.Second) }
	w.run(2*epoch, nil)
	w.admits(1, "acme", 100)
	w.run(2*epoch, nil)
	if d, _ := w.Allow(5, "api", "acme", 1); d.Verdict != limit.OverQuota || (d.RetryAfter-time.Minute).Abs() > time.Second {
		t.Errorf("a minute before midnight the decision is %+v", d)
	}
	w.Use(5, w.rules(quotaOf(130), 100*time.Second))
	if w.admits(5, "acme", 31) || !w.admits(5, "acme", 30) {
		t.Error("a plan that is 30 higher does not give 30 more")
	}
	w.denies("acme", 59*time.Second, "before midnight")
	w.run(2*time.Second, nil)
	if !w.admits(2, "acme", 100) {
		t.Error("the next day does not have the whole quota")
	}
}

func TestUseCountsAgainstAQuotaThatIsLowered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, quotaOf(1e6))
	w.run(3*epoch, nil)
	w.admits(4, "acme", 2500)
	w.run(10*epoch, nil)
	for machine := range nodes {
		w.Use(machine, w.rules(quotaOf(1000), 12*time.Hour))
	}
	w.run(epoch+epoch/2, nil)
	w.denies("acme", epoch, "after its quota is lowered")
}

func TestANewAgentFindsTheLedgerWhereFewNodesHaveLimits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{Seed: 3, Nodes: 45}, limit.Plan{})
	w.Rules = func(machine int) []limit.Rule {
		if machine%15 == 14 {
			return w.rules(quotaOf(5), 12*time.Hour)
		}
		return nil
	}
	w.run(3*epoch, nil)
	if !w.admits(14, "acme", 5) {
		t.Fatal("a new key is denied")
	}
	for _, machine := range []int{29, 44, 29, 44} {
		w.run(2*epoch+epoch*3/10-w.Now()%epoch, nil)
		w.stopAndWipe(machine)
		w.run(epoch, func() {
			if w.admits(machine, "acme", 1) {
				t.Fatalf("#%d admits a spent key at %v", machine, w.Now())
			}
		})
	}
}

// stopAndWipe ends a machine's process cleanly, and starts the next on an empty disk.
func (w *world) stopAndWipe(machine int) {
	for w.Stop(machine); w.Running(machine); {
		w.run(time.Second/10, nil)
	}
	w.Wipe(machine)
	w.Start(machine, scenario.EmptyDisk)
}

// Each node in turn is the only one with limits, so one of them is the root.
func TestASpentQuotaOutlastsTheOnlyNodeWithLimits(t *testing.T) {
	t.Parallel()
	replacements := map[string]func(w *world, only int){
		"a stop": (*world).stopAndWipe,
		"a crash and ten minutes": func(w *world, only int) {
			w.Kill(only)
			w.Wipe(only)
			w.run(60*epoch, nil)
			w.Start(only, scenario.EmptyDisk)
		},
		"a deploy of all": func(w *world, only int) {
			for i := range 6 {
				w.stopAndWipe((only + 1 + i) % 6)
				w.run(2*time.Second, nil)
			}
		},
	}
	for name, replace := range replacements {
		for only := range 6 {
			t.Run(fmt.Sprint(name, only), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, scenario.Options{Nodes: 6}, limit.Plan{})
				w.Rules = func(machine int) []limit.Rule {
					if machine != only {
						return nil
					}
					return w.rules(quotaOf(5), 12*time.Hour)
				}
				if w.run(3*epoch, nil); !w.admits(only, "acme", 5) {
					t.Fatal("a new key is denied")
				}
				w.run(2*epoch, nil)
				replace(w, only)
				w.run(3*epoch, func() {
					if w.admits(only, "acme", 1) {
						t.Fatalf("the spent key is admitted at %v", w.Now())
					}
				})
				if !w.admits(only, "other", 1) {
					t.Error("a key that has used nothing is denied")
				}
			})
		}
	}
}

func TestANewAgentAdmitsNoSpentKeyWhileALargeLedgerArrives(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const keys = 40_000
	keyOf := func(i int) string { return fmt.Sprintf("%032x", ident.Mix(uint64(i), 1, 2)) }
	w := newWorld(t, scenario.Options{Day: scenario.Lossy, Bandwidth: new(2e6)}, quotaOf(1))
	w.run(3*epoch, nil)
	for i := range keys {
		w.admits(i%nodes, keyOf(i), 1)
	}
	w.run(12*epoch, nil)
	for _, machine := range []int{1, 4, 8} {
		w.stopAndWipe(machine)
		began, isReady := w.Now(), false
		w.run(6*epoch, func() {
			if isReady || !w.admits(machine, fmt.Sprint("new", w.Now()), 1) {
				return
			}
			isReady = true
			t.Logf("#%d decides quotas after %v", machine, w.Now()-began)
			for i := range keys {
				if w.admits(machine, keyOf(i), 1) {
					t.Fatalf("#%d admits a spent key", machine)
				}
			}
		})
		if !isReady {
			t.Errorf("#%d admits no new key", machine)
		}
	}
}

// replaceAllBut stops the machines from the given one on, and starts them together on empty disks, so long after a close.
func (w *world) replaceAllBut(kept, all int, afterClose time.Duration) {
	for machine := kept; machine < all; machine++ {
		w.Stop(machine)
	}
	w.run(2*epoch+afterClose-w.Now()%epoch, nil)
	for machine := kept; machine < all; machine++ {
		w.Wipe(machine)
		w.Start(machine, scenario.EmptyDisk)
	}
}

// untilAllDecide returns how long it takes for all machines to admit a new key. It calls each when a machine first does,
// and goes on spending new keys there.
func (w *world) untilAllDecide(all int, each func(machine int)) time.Duration {
	began, deciding := w.Now(), map[int]bool{}
	for ; len(deciding) < all; w.run(time.Second/20, nil) {
		if w.Now() > began+8*epoch {
			w.t.Fatalf("only %d machines decide quotas after %v", len(deciding), w.Now()-began)
		}
		for machine := range all {
			if w.admits(machine, fmt.Sprint("new", machine, w.Now()), 1) && !deciding[machine] {
				deciding[machine] = true
				each(machine)
			}
		}
	}
	return w.Now() - began
}

func TestAgentsThatAreMostlyNewAdmitNoSpentKey(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const all, kept, keys = 24, 3, 20_000
	keyOf := func(i int) string { return fmt.Sprintf("%032x", ident.Mix(uint64(i), 1, 2)) }
	for afterClose := time.Second; afterClose < epoch; afterClose += 2 * time.Second {
		t.Run(afterClose.String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, scenario.Options{Seed: uint64(afterClose / time.Second), Nodes: all, Day: scenario.Lossy, Bandwidth: new(4e6)}, quotaOf(1))
			w.run(3*epoch, nil)
			for i := range keys {
				w.admits(i%kept, keyOf(i), 1)
			}
			w.run(8*epoch, nil)
			w.replaceAllBut(kept, all, afterClose)
			t.Log("all decide after", w.untilAllDecide(all, func(machine int) {
				for i := range keys {
					if w.admits(machine, keyOf(i), 1) {
						t.Fatalf("#%d admits a spent key at %v", machine, w.Now())
					}
				}
			}))
		})
	}
}

func TestAWhollyNewFleetSoonDecidesQuotas(t *testing.T) {
	t.Parallel()
	for afterClose := time.Second; afterClose < epoch; afterClose += 2 * time.Second {
		w := newWorld(t, scenario.Options{}, quotaOf(1))
		w.run(epoch, nil)
		w.replaceAllBut(0, nodes, afterClose)
		if took := w.untilAllDecide(nodes, func(int) {}); took > 4*time.Second {
			t.Errorf("a fleet that starts %v after a close decides after %v", afterClose, took)
		}
	}
}

func TestNewAgentsDecideQuotasThoughTheLedgerVanishesAsTheyFetchIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, quotaOf(1))
	w.run(3*epoch, nil)
	for i := range 10_000 {
		w.admits(0, fmt.Sprint("customer-", i), 1)
	}
	w.run(4*epoch, nil)
	w.replaceAllBut(1, nodes, epoch/2)
	w.run(time.Second, nil)
	w.Kill(0)
	w.Wipe(0)
	w.Start(0, scenario.EmptyDisk)
	t.Log("all decide after", w.untilAllDecide(nodes, func(int) {}))
}

func TestUseOutlastsTheNodesThatAdmittedIt(t *testing.T) {
	t.Parallel()
	const quota = 3000
	w := newWorld(t, scenario.Options{}, quotaOf(quota))
	w.run(3*epoch, nil)
	for machine := range nodes {
		w.admits(machine, "acme", 2) // too little to be passed on in the usual way
		w.Stop(machine)
		w.run(epoch/2, nil)
		w.Wipe(machine)
		w.Start(machine, scenario.EmptyDisk)
		w.run(epoch, nil)
	}
	// The machine that now holds the use passes it on as the rest is spent.
	w.admits(0, "acme", quota-30)
	w.run(3*epoch, nil)
	if left := w.drain("acme"); left != 30-2*nodes {
		t.Errorf("%v are left, want %d", left, 30-2*nodes)
	}
}

func TestNodesWithoutLimitsRelayThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{})
	w.Rules = func(int) []limit.Rule { return nil }
	if w.run(3*epoch, nil); w.sent > 0 {
		t.Fatalf("a fleet with no limits has sent %d bytes for them", w.sent)
	}
	edge := []int{2, 5, 8}
	for _, machine := range edge {
		w.Use(machine, w.rules(limit.Plan{Rate: 20, Quota: limit.Unlimited}, time.Hour))
	}
	admitted := 0
	flood := func() {
		for _, machine := range slices.Concat(edge, edge) {
			if w.admits(machine, "acme", 1) {
				admitted++
			}
		}
	}
	w.run(9*epoch, flood)
	admitted = 0
	if w.run(6*epoch, flood); admitted < 1050 || admitted > 1350 {
		t.Errorf("a minute of 20 a second has admitted %d", admitted)
	}
	if problems := w.Status(2).Problems; len(problems) > 0 {
		t.Errorf("a node with limits has %v", problems)
	}
}

func TestARestartInACutSiteDoesNotThrottleItsKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{Rate: 22, Quota: limit.Unlimited})
	denied := 0
	traffic := func() {
		if d, err := w.Allow(8, "api", "acme", 1); err == nil && d.Verdict != limit.Allowed {
			denied++
		}
	}
	w.run(12*epoch+epoch/2, traffic)
	w.Cut(scenario.Regions(2))
	w.run(4*epoch, traffic)
	w.Kill(8)
	w.Start(8, scenario.SameDisk)
	if w.run(8*epoch, traffic); denied > 0 {
		t.Errorf("%d requests of a key at 90%% of its rate are denied", denied)
	}
}

func TestLightKeysReachNoOtherNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{Rate: 1000, Quota: 1e6})
	w.run(3*epoch, nil)
	w.sent = 0
	w.run(3*epoch, nil)
	idle, keys := w.sent, 0
	w.run(3*epoch, func() {
		for range 200 {
			if keys++; !w.admits(keys%nodes, fmt.Sprint("customer-", keys), 1) {
				t.Fatal("a key's only request is denied")
			}
		}
	})
	if status := w.Limits(0).Rules[0]; len(status.Rates)+len(status.Quotas) > 0 || w.sent-2*idle > keys/4 {
		t.Errorf("%d keys of one request have cost %d bytes, and a node lists %+v", keys, w.sent-2*idle, status)
	}
}

func TestASlowRateHoldsAcrossEpochsOnOneNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, scenario.Options{}, limit.Plan{Rate: 1.0 / 60, Quota: limit.Unlimited})
	w.run(2*epoch, nil)
	w.admits(0, "acme", 1)
	w.run(5*epoch, nil)
	if w.admits(0, "acme", 1) {
		t.Error("a rate of one a minute admits a second request after 50 s")
	}
	if w.run(2*epoch, nil); !w.admits(0, "acme", 1) {
		t.Error("a rate of one a minute denies a second request after 70 s")
	}
}

// spendThroughFaults has a key use its quota through random faults, and returns how much more than that it has got.
// If isClean, nothing is lost at random, no process crashes, and faults begin between the rounds.
func spendThroughFaults(t *testing.T, schedule uint64, isClean bool) (over float64) {
	const quota = 8000
	o, kinds := scenario.Options{Seed: schedule, Day: scenario.Lossy}, 5
	if isClean {
		o.Loss, kinds = new(0.0), 4
	}
	w := newWorld(t, o, quotaOf(quota))
	r, admitted, away := rand.New(rand.NewPCG(*seed, schedule)), 0.0, -1
	traffic := func() {
		if machine := r.IntN(nodes); machine != away && w.admits(machine, "acme", 1) {
			admitted++
		}
	}
	during := func() { w.run(time.Duration(r.Int64N(int64(4*epoch))), traffic) }
	for w.run(3*epoch, nil); w.Now() < 30*epoch; away = -1 {
		w.run(time.Duration(r.Int64N(int64(epoch))), traffic)
		if isClean {
			w.run(epoch+epoch*8/10-w.Now()%epoch, traffic)
		}
		switch machine := r.IntN(nodes); r.IntN(kinds) {
		case 0:
			heal := w.Cut(scenario.Regions(machine / 3))
			during()
			heal()
		case 1:
			heal := w.Cut(scenario.Nodes(r.Perm(nodes)[:1+r.IntN(4)]...))
			during()
			heal()
		case 2:
			away = machine
			w.Pause(machine)
			during()
			w.Resume(machine)
		case 3:
			away = machine
			for w.Stop(machine); w.Running(machine); {
				w.run(time.Second, traffic)
			}
			w.Start(machine, scenario.SameDisk)
		case 4:
			w.Kill(machine)
			during()
			w.Start(machine, scenario.SameDisk)
		}
	}
	w.run(6*epoch, nil)
	return admitted + w.drain("acme") - quota
}

// A fault in the middle of a round can lose that round's use, or have it booked twice. Any other costs nothing.
func TestUseIsBookedOnceThroughFaults(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const epochsUse = 200
	for i := range *schedules {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			isClean := i%2 == 0
			over := spendThroughFaults(t, i, isClean)
			if t.Log("over by", over); isClean && over != 0 || math.Abs(over) > 3*epochsUse {
				t.Errorf("the key has got %v more than its quota", over)
			}
		})
	}
}
