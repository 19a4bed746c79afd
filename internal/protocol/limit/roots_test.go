package limit_test

// This file has faults that change who the root is, or whom it hears.

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/protocol/limit"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// spender has a key spend its quota at 20 requests a second, over the machines from one on.
type spender struct {
	*world
	from, admitted int
	random         *rand.Rand
}

func (w *world) spender(from int) *spender {
	return &spender{world: w, from: from, random: rand.New(rand.NewPCG(*seed, 4))}
}

func (s *spender) request() {
	if s.admits(s.from+s.random.IntN(nodes-s.from), "metered", 1) {
		s.admitted++
	}
}

// lateUse is what a spender uses in the 20 s by which a quota may close late.
const lateUse = 400

// withQuota gives the key "metered" a quota, and all others the rate.
func (w *world) withQuota(quota float64) {
	rules := w.rules(rateOnly, 12*time.Hour)
	rules[0].Overrides = map[string]limit.Plan{"metered": quotaOf(quota)}
	w.Rules = func(int) []limit.Rule { return rules }
}

func TestACleanScaleInIsNoCut(t *testing.T) {
	t.Parallel()
	for _, kept := range []int{6, 4, 2} {
		t.Run(fmt.Sprint(kept, " stay"), func(t *testing.T) {
			t.Parallel()
			const stopAt, seconds = 120, 240
			w, live := newWorld(t, scenario.Options{}, limit.Plan{}), nodes
			w.withQuota(seconds * 20)
			place := func(_ float64, r *rand.Rand) int { return r.IntN(live) }
			w.serve([]customer{
				{name: "compliant", workers: 1, habit: steady(0.9), place: place, from: stopAt, low: 0.8, high: 1, denied: 0.01},
				{name: "a flood", workers: 1, habit: steady(6), place: place, from: stopAt, low: 0.85, high: 1.25},
			}, seconds, func(second int) {
				for ; second == stopAt && live > kept; live-- {
					w.Stop(live - 1)
				}
				if !w.admits(second%live, "metered", 19) {
					t.Fatalf("a quota that has some left is closed after %d s", second)
				}
			})
		})
	}
}

func TestASideKeepsItsUseThoughItLosesItsRoot(t *testing.T) {
	t.Parallel()
	for lost := 6; lost < nodes; lost++ {
		t.Run(fmt.Sprint("#", lost), func(t *testing.T) {
			t.Parallel()
			const quota = 4000
			w := newWorld(t, scenario.Options{}, quotaOf(quota))
			s := w.spender(6)
			w.run(3*epoch, nil)
			heal := w.Cut(scenario.Regions(2))
			w.run(2*epoch, nil)
			w.run(12*epoch, s.request)
			w.run(2*epoch, nil)
			w.Kill(lost)
			w.Wipe(lost)
			w.Start(lost, scenario.EmptyDisk)
			w.run(3*epoch, nil)
			w.run(4*epoch, s.request)
			heal()
			if w.run(20*epoch, s.request); s.admitted < quota || s.admitted > quota+quota/16+lateUse {
				t.Errorf("a quota of %d has admitted %d", quota, s.admitted)
			}
		})
	}
}

func TestLimitsHoldOverSlowLinks(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	for _, delay := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		for region := range 3 {
			t.Run(fmt.Sprint(delay, " to region ", region), func(t *testing.T) {
				t.Parallel()
				const quota, seconds = 3000, 300
				w := newWorld(t, scenario.Options{}, limit.Plan{})
				w.withQuota(quota)
				w.run(2*epoch, nil)
				w.Impair(scenario.LinkFault{From: scenario.Regions(region), To: scenario.Regions((region+1)%3, (region+2)%3), Delay: delay})
				s := w.spender(0)
				customers := []customer{{name: "spread", workers: 1, habit: steady(4), from: 120, low: 0.9, high: 1.1}}
				for home := range 3 {
					place := func(_ float64, r *rand.Rand) int { return 3*home + r.IntN(3) }
					customers = append(customers, customer{name: fmt.Sprint("in region ", home), workers: 1, habit: steady(4), place: place, from: 120, low: 0.9, high: 1.1})
				}
				w.serve(customers, seconds, func(int) {
					for range 20 {
						s.request()
					}
				})
				if s.admitted < quota || s.admitted > quota+lateUse {
					t.Errorf("a quota of %d has admitted %d", quota, s.admitted)
				}
			})
		}
	}
}

func TestUseOnBothSidesAddsUpThoughOneLosesItsRoot(t *testing.T) {
	t.Parallel()
	const quota, each = 10_000, 3000
	most := 0.0
	for lost := 6; lost < nodes; lost++ {
		w := newWorld(t, scenario.Options{}, quotaOf(quota))
		w.run(3*epoch, nil)
		heal := w.Cut(scenario.Regions(2))
		w.run(2*epoch, nil)
		w.admits(0, "acme", each)
		w.admits(lost, "acme", each)
		w.run(3*epoch, nil)
		w.Kill(lost)
		w.Wipe(lost)
		w.Start(lost, scenario.EmptyDisk)
		w.run(3*epoch, nil)
		heal()
		w.run(6*epoch, nil)
		most = max(most, w.drain("acme"))
	}
	if most > quota-each {
		t.Errorf("the key gets %v, so both sides' use is lost", most)
	} else if left := float64(quota - 2*each); most > left+left/16 {
		t.Errorf("the key gets %v, more than is left", most)
	}
}

// behindASlowLink has three floods and a quota's key, while one region's links are slower by a delay each way.
func behindASlowLink(t *testing.T, o scenario.Options, region int, delay time.Duration) {
	const quota = 3000
	w := newWorld(t, o, limit.Plan{})
	w.withQuota(quota)
	w.run(2*epoch, nil)
	w.Impair(scenario.LinkFault{From: scenario.Regions(region), To: scenario.Regions((region+1)%3, (region+2)%3), Delay: delay})
	s := w.spender(0)
	w.serve([]customer{
		{name: "far", workers: 1, habit: steady(4), place: inLastRegion(1), from: 120, low: 0.85, high: 1.25},
		{name: "near", workers: 1, habit: steady(4), place: inLastRegion(0), from: 120, low: 0.85, high: 1.25},
		{name: "spread", workers: 1, habit: steady(4), from: 120, low: 0.85, high: 1.25},
	}, 300, func(int) {
		for range 20 {
			s.request()
		}
	})
	if s.admitted < quota || s.admitted > quota+lateUse {
		t.Errorf("a quota of %d is not held: it has admitted %d", quota, s.admitted)
	}
}

func TestLimitsHoldBehindAVerySlowLink(t *testing.T) {
	t.Parallel()
	behindASlowLink(t, scenario.Options{}, 2, 1500*time.Millisecond)
}

func TestLimitsHoldBehindALinkThatSplitsTheTree(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Behind a link that is two seconds slower each way, rates and quotas are not held", "is not held", func(t *testing.T) {
		behindASlowLink(t, scenario.Options{}, 2, 2*time.Second)
	})
}

// About one fleet in twelve shows it, so the test draws fleets until one does.
func TestLimitsHoldBehindAVerySlowLinkInEveryFleet(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "Behind a link that is 1.5 s slower each way, some fleets miss a rate for a while", "is not held to its rate", func(t *testing.T) {
		for fleet := uint64(1); fleet <= 100 && !t.Failed(); fleet++ {
			behindASlowLink(t, scenario.Options{Seed: fleet}, 1+int(fleet%2), 1500*time.Millisecond)
		}
	})
}
