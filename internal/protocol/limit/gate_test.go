package limit

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/base/calendar"
	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
	"peerstat/internal/testtool/known"
)

const testEpoch = 10 * time.Second

// at returns a time so long after noon of some day.
func at(d time.Duration) clock.Time {
	return clock.Time{Mono: d, Wall: time.Duration(time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC).UnixNano()) + d}
}

func gateFor(plan Plan, overrides map[string]Plan) *Gate {
	g := NewGate(testEpoch, 1)
	g.use([]Rule{{Name: "api", Plan: plan, Per: calendar.Day, Zone: time.UTC, Overrides: overrides}})
	g.setCaughtUp(true)
	return g
}

// admitted makes so many requests at one time.
func admitted(t testing.TB, g *Gate, now time.Duration, key string, cost float64, requests int) (n int) {
	for range requests {
		if d, err := g.Allow(at(now), "api", key, cost); err != nil {
			t.Error(err)
		} else if d.Verdict == Allowed {
			n++
		}
	}
	return n
}

func TestANodeAloneHoldsAKeyToItsRate(t *testing.T) {
	g := gateFor(Plan{50, Unlimited}, map[string]Plan{"slow": {5.0 / 60, Unlimited}, "free": {Unlimited, Unlimited}, "blocked": {0, Unlimited}, "odd": {3, Unlimited}})
	for _, c := range []struct {
		now  time.Duration
		key  string
		cost float64
		want int
	}{
		{0, "acme", 1, 500}, {time.Second, "acme", 1, 50}, {time.Hour, "acme", 100, 5},
		{0, "slow", 1, 5}, {12 * time.Second, "slow", 1, 1}, {0, "odd", 1, 30},
		{0, "free", 1, 1000}, {0, "blocked", 1, 0},
		// A cost above the burst passes once, and is then paid off.
		{0, "large", 2000, 1}, {30 * time.Second, "large", 1, 0}, {40 * time.Second, "large", 1, 500},
	} {
		if got := admitted(t, g, c.now, c.key, c.cost, 1000); got != c.want {
			t.Errorf("at %v %s gets %d requests that cost %v, want %d", c.now, c.key, got, c.cost, c.want)
		}
	}
	d, _ := g.Allow(at(12*time.Second), "api", "slow", 2)
	if admitted(t, g, 11*time.Second+d.RetryAfter, "slow", 2, 1) != 0 || admitted(t, g, 12*time.Second+d.RetryAfter, "slow", 2, 1) != 1 {
		t.Errorf("a request does not pass just after the %v that it was told to wait", d.RetryAfter)
	}
}

func TestADenialSpendsNeitherRateNorQuota(t *testing.T) {
	g := gateFor(Plan{1, 15}, nil)
	if first, second := admitted(t, g, 0, "acme", 1, 100), admitted(t, g, time.Minute, "acme", 1, 100); first != 10 || second != 5 {
		t.Errorf("two bursts get %d and %d, want 10 and 5", first, second)
	}
	if d, _ := g.Allow(at(time.Hour), "api", "acme", 1); d.Verdict != OverQuota || d.RetryAfter != 11*time.Hour {
		t.Errorf("at 13:00 a spent day gives %+v", d)
	}
	if got := admitted(t, g, 12*time.Hour, "acme", 0, 100); got != 100 {
		t.Errorf("the next day, %d of 100 requests that cost nothing pass", got)
	}
}

func TestConcurrentRequestsGetExactlyTheQuota(t *testing.T) {
	g := gateFor(Plan{Unlimited, 1000}, nil)
	var total atomic.Int64
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for range 50 {
				total.Add(int64(admitted(t, g, 0, "acme", 1, 10)))
				g.Status(at(0).Wall)
				g.Ledger.Changes(false)
			}
		})
	}
	if clients.Wait(); total.Load() != 1000 {
		t.Errorf("%d are admitted", total.Load())
	}
}

func TestNoQuotaIsSpentAfterTheLastSave(t *testing.T) {
	g := gateFor(Plan{Unlimited, 10}, nil)
	NewService(Host{Epochs: clock.Epochs{Length: testEpoch}, Now: new(at(0))}, g).Close()
	if _, err := g.Allow(at(0), "api", "acme", 1); !errors.Is(err, ErrStarting) {
		t.Errorf("a request gives %v", err)
	}
}

func TestBadRequestsAreErrors(t *testing.T) {
	g := gateFor(Plan{50, Unlimited}, nil)
	if _, err := g.Allow(at(0), "apy", "acme", 1); !errors.Is(err, ErrUnknown) || !strings.HasSuffix(err.Error(), "which are api") {
		t.Errorf("an unknown limit gives %v", err)
	}
	for _, key := range []string{"", strings.Repeat("k", MaxKey+1), "\xff"} {
		if _, err := g.Allow(at(0), "api", key, 1); err == nil {
			t.Errorf("the key %.9q is taken", key)
		}
	}
}

func TestAFloodOfKeysIsBoundedAndFreesNoHeavyKey(t *testing.T) {
	g := gateFor(Plan{50, 1000}, nil)
	admitted(t, g, 0, "heavy", 1, 500)
	for i := range 2 * maxKeys {
		admitted(t, g, 0, fmt.Sprint(i), 1, 1)
	}
	accounts := 0
	g.Ledger.each(func(*shard, Subject, *account) { accounts++ })
	if s := g.Status(at(0).Wall); len(g.open) > maxKeys || accounts > shards*shardKeys || s.Uncounted == 0 || s.Forgotten == 0 {
		t.Errorf("%d tallies and %d accounts, with %d requests uncounted and %d keys forgotten", len(g.open), accounts, s.Uncounted, s.Forgotten)
	}
	if now, later := admitted(t, g, 0, "heavy", 1, 1000), admitted(t, g, time.Minute, "heavy", 100, 5)+admitted(t, g, time.Hour, "heavy", 1, 1); now != 0 || later != 5 {
		t.Errorf("the heavy key gets %d more at once, and %d of its last 5 later", now, later)
	}
}

func BenchmarkAllow(b *testing.B) {
	keys := make([]string, 10_000)
	for i := range keys {
		keys[i] = fmt.Sprint("customer-", i)
	}
	for name, plan := range map[string]Plan{"rate": {1000, Unlimited}, "rate and quota": {MaxRate, MaxAmount}} {
		b.Run(name, func(b *testing.B) {
			g, now := gateFor(plan, nil), at(0)
			for i := 0; b.Loop(); i++ {
				_, _ = g.Allow(now, "api", keys[i%len(keys)], 1)
			}
		})
	}
}

func TestAnAgentThatIsStartingDeniesABlockedKey(t *testing.T) {
	g := gateFor(Plan{50, 1000}, map[string]Plan{"blocked": {0, 1000}})
	g.setCaughtUp(false)
	if d, err := g.Allow(at(0), "api", "blocked", 1); err != nil || d.Verdict != OverRate {
		t.Errorf("the decision is %+v (%v)", d, err)
	}
}

// The list passes a quarter when a request is allowed, and a half when it is charged.
func TestCostsThatComeAfterTheReplyShowTheDemand(t *testing.T) {
	for waited, want := range map[time.Duration]struct{ denied, lag float64 }{
		2 * testEpoch:               {6000, 4000},
		2 * mostLag * testEpoch:     {6000, 2000 * mostLag},
		(2*mostLag + 1) * testEpoch: {2000, 2000 * mostLag},
	} {
		g, acme := gateFor(Plan{50, Unlimited}, nil), Subject{Limit: "api", Key: "acme"}
		g.enforce(&list{entries: []entry{{Subject: acme, throttled: 1, pass: 0.25}}})
		var charges []Question
		for len(charges) < 20 {
			d, err := g.Allow(at(0), "api", "acme", 0)
			if testtool.Must(t, err); d.Verdict == Allowed {
				charges = append(charges, Question{"api", "acme", 100, true, d.Pass, waited})
			}
		}
		g.enforce(&list{entries: []entry{{Subject: acme, throttled: 1, pass: 0.5}}})
		for _, q := range charges {
			testtool.Must(t, g.AllowAll(at(waited), []Question{q}, make([]Decision, 1)))
		}
		if got := g.close()[acme]; got.admitted != 2000 || got.denied != want.denied || got.lag != want.lag {
			t.Errorf("after replies of %v the tally is %+v", waited, got)
		}
	}
}

func TestAnotherPerBeginsFromZero(t *testing.T) {
	known.Bug(t, "A new `per` keeps the old use if both periods end together", "the hour has none left", func(t *testing.T) {
		const late = 11*time.Hour + time.Minute
		g := gateFor(Plan{Unlimited, 1000}, nil)
		admitted(t, g, late, "acme", 900, 1)
		g.use([]Rule{{Name: "api", Plan: Plan{Unlimited, 500}, Per: calendar.Hour, Zone: time.UTC}})
		if admitted(t, g, late, "acme", 1, 1) == 0 {
			t.Error("the hour has none left")
		}
	})
}

func TestARequestThatAnotherLimitDeniesIsNoDemand(t *testing.T) {
	g, team := gateFor(Plan{50, Unlimited}, map[string]Plan{"blocked": {0, Unlimited}}), Subject{Limit: "api", Key: "team"}
	g.enforce(&list{entries: []entry{{Subject: team, throttled: 1, pass: 0.25}}})
	for range 100 {
		if err := g.AllowAll(at(0), []Question{{Limit: "api", Key: "team", Cost: 1}, {Limit: "api", Key: "blocked", Cost: 1}}, make([]Decision, 2)); err != nil {
			t.Fatal(err)
		}
	}
	if got := g.close()[team]; got.admitted+got.denied > 0 {
		t.Errorf("the tally is %+v", got)
	}
}
