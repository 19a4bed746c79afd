package faults

import (
	"slices"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
	"peerstat/lab/scenario"
)

// Three nodes' links are unevenly slow at the close before, and are then all cut but for a quick one to a seed. So no reply shows that there is no queue.
func TestANodeThatTakesLostSlowLinksForAQueueIsCounted(t *testing.T) {
	testtool.Long(t)
	seeds(t, 16, func(seed uint64) {
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Loss: new(0.0), Epochs: 1}, 30)}
		few := scenario.Nodes(27, 28, 29)
		st.impair(scenario.LinkFault{During: st.span(-11*time.Second, -time.Second), From: few, To: scenario.Everyone(), Delay: 400 * ms, Jitter: 200 * ms})
		st.impair(scenario.LinkFault{During: st.span(-time.Second, time.Hour), From: few, To: scenario.Nodes(0).Others(), Loss: 1})
		play(t, st.Scenario)
	})
}

// The link that is left is slow too, and leads to no seed.
func TestANodeThatTakesLostSlowLinksForAQueueFindsItsOneContact(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A node whose slow links are then cut can be left out", `omits #99 `, untilOneFails(100, func(t *testing.T, seed uint64) {
		const lonely = 99
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Loss: new(0.0), Epochs: 1}, 100)}
		st.impair(scenario.LinkFault{During: st.span(-11*time.Second, time.Hour), From: scenario.Nodes(lonely), To: scenario.Everyone(), Delay: 300 * ms, Jitter: 300 * ms})
		f := start(t, st.Scenario)
		f.until(f.Close(st.Warmup) - time.Second)
		f.Impair(scenario.LinkFault{From: scenario.Nodes(lonely), To: scenario.Nodes(int(slices.Max(f.Contacts(lonely)))).Others(), Loss: 1})
		f.until(st.End())
		f.check()
	}))
}

// The spokes have tried all their links, and reached their datagram rate limit, by the time that the hub is back.
func TestEverySpokeFindsAHubThatIsLate(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	known.Bug(t, "A node with few working links can find the fleet too late", `promise 3`, untilOneFails(100, func(t *testing.T, seed uint64) {
		const hub = 79
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 68, 12)}
		st.impair(scenario.Star(st.span(-3*time.Second, time.Hour), scenario.Nodes(hub))...)
		st.Add(scenario.Freeze(hub, st.span(-3*time.Second, 4200*ms))...)
		play(t, st.Scenario)
	}))
}

// One is a seed, and so has a link to every node. It has tried them all when the one that leads to the fleet begins to work.
func TestTwoNodesThatHaveFoundOnlyEachOtherGoOnSearching(t *testing.T) {
	testtool.Long(t)
	seeds(t, 4, func(seed uint64) {
		const end, next, gateway = 149, 0, 70
		st := stage{Scenario: inRegions(t, scenario.Options{Seed: seed, Loss: new(0.0), Epochs: 1}, 150)}
		st.impair(scenario.Tail(st.span(-time.Second, time.Hour), scenario.SlowLink, end, next, gateway)...)
		st.impair(scenario.LinkFault{During: st.span(-time.Second, 2500*ms), From: scenario.Nodes(next), To: scenario.Nodes(gateway), Loss: 1})
		f := start(t, st.Scenario)
		f.wantWhole(st.Warmup, f.all)
	})
}

// Its timers are late all the time, as on a busy host, so it makes no bridges.
func TestAStrainedNodeOffersItsReadingsOverSlowLinks(t *testing.T) {
	testtool.Long(t)
	seeds(t, 48, func(seed uint64) {
		const slow = 29
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 3}, 30)
		s.Links = append(s.Links, scenario.LinkFault{During: scenario.Span{To: s.End()}, From: scenario.Nodes(slow), To: scenario.Everyone(), Delay: scenario.SlowLink})
		f := start(t, s)
		for at := f.Open(2); at < s.End()-time.Second; at += 500 * ms {
			f.until(at - 5*ms)
			f.Pause(slow)
			f.until(at + 70*ms)
			f.Resume(slow)
		}
		f.until(s.End())
		for _, e := range f.check().Epochs[s.Warmup : s.Warmup+s.Epochs] {
			if counted := f.Answer(0, e.Epoch).Total.Counted; counted != len(f.all) {
				t.Errorf("seed %d: epoch %d counts %d", seed, e.Epoch, counted)
			}
		}
	})
}
