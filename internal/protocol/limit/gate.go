package limit

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"peerstat/internal/base/clock"
)

// Verdict is what a gate says of a request.
type Verdict uint8

// The verdicts.
const (
	Allowed Verdict = iota
	OverRate
	OverQuota
)

// Verdicts lists them.
var Verdicts = [...]Verdict{Allowed, OverRate, OverQuota}

func (v Verdict) String() string { return [...]string{"allowed", "over_rate", "over_quota"}[v] }

// Decision is a verdict and its particulars.
type Decision struct {
	Verdict Verdict
	// RetryAfter is how long a denied client should wait.
	RetryAfter time.Duration
	// Record is the rule's.
	Record bool
}

var (
	// ErrUnknown marks a request for a limit that the node does not have.
	ErrUnknown = errors.New("no such limit")
	// ErrStarting is for a quota, until the node has asked its peers what has been spent, and after its last save.
	ErrStarting = errors.New("this agent is stopping, or has only just started and is fetching what has been spent of the quotas: try again in a second")
)

// Gate decides requests. It is safe for concurrent use, and waits for no peer, no disk and no call on the node.
type Gate struct {
	epoch time.Duration
	// Ledger is what keys have used of their quotas.
	Ledger Ledger

	mu      sync.Mutex
	rules   map[string]*ruleState
	version uint32
	list    *list
	// open has the keys of the open epoch. closed has those of the one before, and no longer changes.
	open, closed map[Subject]*tally
	random       *rand.Rand
	// caughtUp is set once the ledger has been compared with a peer's, or none has answered in time.
	caughtUp bool
	// isClosed is set for the last save.
	isClosed bool
	// uncounted is how many requests have found no room in open.
	uncounted uint64
}

// ruleState is a rule, with what outlasts a reload.
type ruleState struct {
	Rule
	// begins and ends are the Unix times of the period that was last asked for.
	begins, ends int64
	decisions    [len(Verdicts)]uint64
}

// tally is one subject on one node in one epoch.
type tally struct {
	amount, admitted, denied float64
	// fullAt is the monotonic time at which the node's own token bucket is full again.
	fullAt time.Duration
}

// NewGate returns a gate with no rules.
func NewGate(epoch time.Duration, seed uint64) *Gate {
	g := &Gate{epoch: epoch, list: &list{}, random: rand.New(rand.NewPCG(seed, 1))}
	g.Ledger.Unsaved, g.Ledger.Urgent = make(chan struct{}, 1), make(chan struct{}, 1)
	return g
}

// use replaces the rules.
func (g *Gate) use(rules []Rule) {
	states, version := map[string]*ruleState{}, versionOf(rules)
	for _, r := range rules {
		states[r.Name] = &ruleState{Rule: r}
	}
	// Use that was too light to pass on may be much of a lower quota.
	g.Ledger.each(func(_ *shard, s Subject, a *account) {
		if r := states[s.Limit]; r != nil && r.planOf(s.Key).Quota < a.quota {
			a.quota = max(r.planOf(s.Key).Quota, 1)
		}
	})
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range rules {
		if old := g.rules[r.Name]; old != nil {
			states[r.Name].decisions = old.decisions
		}
	}
	g.rules, g.version = states, version
}

// Check returns the error that Allow would for a limit and a key that are wrong, and counts nothing.
func (g *Gate) Check(name, key string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, err := g.ruleFor(name, key)
	return err
}

func (g *Gate) ruleFor(name, key string) (*ruleState, error) {
	switch r := g.rules[name]; {
	case r != nil:
		return r, CheckKey(key)
	case len(g.rules) == 0:
		return nil, fmt.Errorf("%w: this agent has none, so declare %.64q under limits in its configuration file", ErrUnknown, name)
	}
	return nil, fmt.Errorf("%w: %.64q is not among this agent's, which are %.300s", ErrUnknown, name, strings.Join(slices.Sorted(maps.Keys(g.rules)), ", "))
}

// Allow decides one request, and counts it. The cost is a whole number up to MaxAmount. One of zero asks about a cost of 1, and counts nothing.
func (g *Gate) Allow(now clock.Time, name, key string, cost float64) (Decision, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, err := g.ruleFor(name, key)
	if err != nil {
		return Decision{}, err
	}
	plan, d := r.planOf(key), Decision{Record: r.Record}
	quota := Subject{Limit: r.Name, Key: key}
	if plan.Quota != Unlimited {
		quota.Ends = r.periodEnd(now.Wall)
		if d.RetryAfter = g.awaitQuota(now, quota, plan.Quota, max(cost, 1)); d.RetryAfter > 0 {
			d.Verdict = OverQuota
		} else if !g.caughtUp || g.isClosed {
			return Decision{}, ErrStarting
		}
	}
	if d.Verdict == Allowed && plan.Rate != Unlimited {
		if d.RetryAfter = g.awaitRate(now.Mono, Subject{Limit: r.Name, Key: key}, plan.Rate, cost); d.RetryAfter > 0 {
			d.Verdict = OverRate
		}
	}
	if d.Verdict == Allowed && plan.Quota != Unlimited && cost > 0 {
		g.Ledger.spend(quota, plan.Quota, cost)
		g.tallyOf(quota, plan.Quota).admitted += cost
	}
	r.decisions[d.Verdict]++
	return d, nil
}

func (r *ruleState) periodEnd(wall time.Duration) int64 {
	if now := int64(wall / time.Second); now < r.begins || now >= r.ends {
		begins, ends := r.Per.Period(time.Unix(now, 0).In(r.Zone))
		r.begins, r.ends = begins.Unix(), ends.Unix()
	}
	return r.ends
}

// awaitQuota returns how long a request must wait for its quota, or zero.
func (g *Gate) awaitQuota(now clock.Time, s Subject, quota, cost float64) time.Duration {
	rest := time.Duration(s.Ends)*time.Second - now.Wall
	if g.Ledger.used(s)+cost > quota {
		return rest
	}
	if e := g.list.find(s); e != nil && e.estimate+cost > quota {
		return min(rest, staleEpochs*g.epoch) // The cut may heal, and show that some is left.
	}
	return 0
}

// awaitRate counts a request, and returns how long it must wait for its rate, or zero.
func (g *Gate) awaitRate(now time.Duration, s Subject, rate, cost float64) time.Duration {
	if rate == 0 {
		return time.Minute
	}
	const longest = maxDebt * time.Minute
	timeFor := func(tokens float64) time.Duration {
		return time.Duration(min(tokens/rate, longest.Seconds()) * float64(time.Second))
	}
	t := g.tallyOf(s, rate)
	// A cost above the bucket's depth passes when that is full, and leaves a debt.
	wait := t.fullAt - now - timeFor(max(burstOf(rate, g.epoch)-max(cost, 1), 0)) - time.Microsecond
	if e := g.list.find(s); e != nil && e.throttled > 0 && g.random.Float64() >= e.pass {
		wait = max(wait, timeFor(cost), 1)
	}
	if wait > 0 {
		t.denied += cost
		return wait
	}
	t.fullAt, t.admitted = max(t.fullAt, now)+timeFor(cost), t.admitted+cost
	return 0
}

func (g *Gate) tallyOf(s Subject, amount float64) *tally {
	t := g.open[s]
	if t == nil {
		t = &tally{}
		if last := g.closed[s]; last != nil {
			t.fullAt = last.fullAt
		}
		// A heavy key is among the first of any epoch, so only light ones go uncounted.
		if len(g.open) >= maxKeys && g.list.find(s) == nil {
			g.uncounted++
			return t
		}
		if g.open == nil {
			g.open = map[Subject]*tally{}
		}
		g.open[s.detached()] = t
	}
	t.amount = amount
	return t
}

// close ends the open epoch, and returns its tallies, which the caller must not change.
func (g *Gate) close() map[Subject]*tally {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open, g.closed = nil, g.open
	return g.closed
}

// keepBucket carries a token bucket into the open epoch, since it will not be full by the end of that.
func (g *Gate) keepBucket(s Subject, amount float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[s] == nil && len(g.open) < maxKeys/2 {
		g.tallyOf(s, amount)
	}
}

func (g *Gate) enforce(l *list) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.list = l
}

func (g *Gate) setCaughtUp(is bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.caughtUp = is
}

func (g *Gate) closeLedger() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.isClosed = true
}
