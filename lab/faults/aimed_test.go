package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"peerstat/internal/testtool"
	"peerstat/lab/aim"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// What a fleet with two metrics may take when the nodes that carry an epoch fail.
const (
	firstAfterFailure = 2500 * ms
	longestLag        = time.Second
	busiestBytes      = 100_000
)

// play runs a scenario to its end and checks it.
func play(t testing.TB, s *scenario.Scenario) *check.Report {
	t.Helper()
	f := start(t, s)
	f.until(s.End())
	return f.check()
}

// seeds runs a test on several fleets.
func seeds(t *testing.T, n uint64, test func(seed uint64)) {
	t.Parallel()
	for seed := uint64(0); seed < n && !t.Failed(); seed++ {
		if test(100 + seed); t.Failed() {
			t.Logf("in fleet %d of %d", seed+1, n)
		}
	}
}

// wantQuick demands that a run with aimed failures kept to their times, and that no count fell.
func wantQuick(t *testing.T, r *check.Report) {
	t.Helper()
	if r.First.P99 > firstAfterFailure || r.Lag.P99 > longestLag || r.Falls > 0 {
		t.Errorf("first: %s; lag: %s; %s", r.First, r.Lag, r.Oddities)
	}
}

func TestALatecomerIsCountedThoughTheRootsDied(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) {
		s := plan(t, scenario.Options{Seed: seed, Nodes: 300, Epochs: 1})
		aim.Strike{Role: aim.Roots, Kind: aim.Dead, At: 500 * ms, Near: 100, Wakes: time.Second}.Add(s, 3)
		wantQuick(t, play(t, s))
	})
}

func TestDeafRootsTakeNobodyOutOfTheAnswer(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]scenario.Options{
		"of 1,000": {Seed: 430969307 - 1, Nodes: 1000},
		"of 200":   {Nodes: 200},
	}, func(t *testing.T, o scenario.Options) {
		o.Day, o.Epochs = scenario.Lossy, 1
		s := plan(t, o)
		aim.Strike{Role: aim.Roots, Kind: aim.Deaf, At: 200 * ms}.Add(s, 3)
		wantQuick(t, play(t, s))
	})
}

func TestALatecomerIsCountedThoughItsCellsCarriersDied(t *testing.T) {
	testtool.Long(t)
	seeds(t, 20, func(seed uint64) {
		s := inRegions(t, scenario.Options{Seed: seed, Day: scenario.Lossy, Epochs: 1}, 30, 30, 30)
		aim.Strike{Role: aim.Cell, Kind: aim.Dead, At: 900 * ms, Near: 44, Wakes: time.Second}.Add(s, 3)
		wantQuick(t, play(t, s))
	})
}

func TestNobodyWaitsForTheManyThatDiedAfterTheClose(t *testing.T) {
	testtool.Long(t)
	seeds(t, 6, func(seed uint64) {
		s := plan(t, scenario.Options{Seed: seed, Nodes: 200, Day: scenario.Lossy, Epochs: 1})
		rng := rand.New(rand.NewPCG(s.Seed, 1))
		for _, m := range rng.Perm(200)[:60] {
			s.Add(scenario.Event{At: s.Calendar().Close(3) + time.Duration(rng.IntN(150))*ms, Action: scenario.Kill, Node: m})
		}
		r := play(t, s)
		if wantQuick(t, r); r.Wait.P99 > firstAfterFailure {
			t.Errorf("wait: %s", r.Wait)
		}
	})
}

func muteRoots(t testing.TB, seed uint64) *check.Report {
	s := plan(t, scenario.Options{Seed: seed, Nodes: 300, Day: scenario.Lossy, Epochs: 1})
	aim.Strike{Role: aim.Roots, Kind: aim.Mute, At: 150 * ms}.Add(s, 3)
	return play(t, s)
}

func TestMuteRootsCostLittleTime(t *testing.T) {
	testtool.Long(t)
	seeds(t, 3, func(seed uint64) { wantQuick(t, muteRoots(t, seed)) })
}

func TestTheBestTwentyCandidatesDie(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"before they are asked": -5 * time.Second, "at the close": 0}, func(t *testing.T, at time.Duration) {
		s := plan(t, scenario.Options{Nodes: 400, Day: scenario.Lossy, Epochs: 1})
		aim.Strike{Role: aim.Best20, Kind: aim.Dead, At: at}.Add(s, 3)
		wantQuick(t, play(t, s))
	})
}

func TestANodeThatIsBackAfterSixSecondsRevisesNothing(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]bool{"paused": true, "cut off": false}, func(t *testing.T, paused bool) {
		s := inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: 1}, mixed...)
		away := scenario.Span{From: s.Calendar().Close(3) - 100*ms, To: s.Calendar().Close(3) + 6100*ms}
		if paused {
			s.Add(scenario.Freeze(41, away)...)
		} else {
			s.Links = append(s.Links, scenario.Cut(scenario.Regions(3), away))
		}
		if r := play(t, s); r.Oddities != (check.Oddities{}) {
			t.Error(r.Oddities)
		}
	})
}

// In a region of over 160 nodes, the third and fourth best carry a level between the region and its cells. No role names them.
func TestALatecomerIsCountedThoughAMiddleLevelsCarriersDied(t *testing.T) {
	testtool.Long(t)
	each(t, map[string]time.Duration{"at the close": 0, "as they add up": 50 * ms, "before a revision": 900 * ms}, func(t *testing.T, at time.Duration) {
		s := inRegions(t, scenario.Options{Day: scenario.Lossy, Epochs: 1}, 200, 20)
		st := stage{s, aim.CastOf(s, s.Warmup)}
		ranked := st.Region(0)
		st.kill(at, ranked[2:5]...)
		st.late(time.Second, ranked[10])
		wantQuick(t, play(t, s))
	})
}
