package limit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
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
	// Record is the rule's, unless the request counts for nothing here.
	Record bool
	// Pass is the share of the key's requests that the fleet admits, or zero if it is not throttled.
	Pass float64
}

var (
	// ErrUnknown marks a request for a limit that the node does not have.
	ErrUnknown = errors.New("no such limit")
	// ErrStarting is for a quota, until the node has asked its peers what has been spent, and after its last save.
	ErrStarting = errors.New("this agent is stopping, or has only just started and is fetching what has been spent of the quotas: try again in a second")
)

// longestWait is the most that one request can put a node's token bucket in debt.
const longestWait = maxDebt * time.Minute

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
	// blocked is how many subjects of open are.
	blocked int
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
	// lag is as in count.
	lag float64
	// fullAt is the monotonic time at which the node's own token bucket is full again.
	fullAt time.Duration
	// untilDenial is how far off the next spaced denial is, as a share of the mean gap. It is zero before the first.
	untilDenial float64
}

// NewGate returns a gate with no rules.
func NewGate(epoch time.Duration, seed uint64) *Gate {
	g := &Gate{epoch: epoch, list: &list{}, random: rand.New(rand.NewPCG(seed, 1))}
	g.Ledger.holder = max(uint32(ident.Mix(seed, 0, 0)), 1)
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

// Check returns the error that Allow would for a limit that the node does not have.
func (g *Gate) Check(name string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, err := g.ruleFor(name)
	return err
}

func (g *Gate) ruleFor(name string) (*ruleState, error) {
	switch r := g.rules[name]; {
	case r != nil:
		return r, nil
	case len(g.rules) == 0:
		return nil, fmt.Errorf("%w: this agent has none, so declare %.64q under limits in its configuration file", ErrUnknown, name)
	}
	return nil, fmt.Errorf("%w: %.64q is not among this agent's, which are %.300s", ErrUnknown, name, strings.Join(slices.Sorted(maps.Keys(g.rules)), ", "))
}

// Question asks one limit about a request.
type Question struct {
	Limit, Key string
	// Cost is a whole number up to MaxAmount. One of zero asks about a cost of 1, and counts nothing.
	Cost float64
	// IsServed is set if the request has had its reply already, so that its cost counts whatever is decided.
	IsServed bool
	// A served request was allowed Waited ago, by a decision that had this Pass.
	Pass   float64
	Waited time.Duration
}

// Allow decides one request, and counts it.
func (g *Gate) Allow(now clock.Time, name, key string, cost float64) (Decision, error) {
	var d [1]Decision
	err := g.AllowAll(now, []Question{{Limit: name, Key: key, Cost: cost}}, d[:])
	return d[0], err
}

// AllowAll fills in the decision of each of a request's questions, no two of which have the same limit and key.
// The request uses its limits only if all allow it. It gives ErrStarting only if none denies it.
func (g *Gate) AllowAll(now clock.Time, questions []Question, decisions []Decision) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	claims := make([]claim, 0, 1)
	for _, q := range questions {
		r, err := g.ruleFor(q.Limit)
		if err = cmp.Or(err, CheckKey(q.Key)); err != nil {
			return err
		}
		claims = append(claims, claim{Question: q, rule: r, plan: r.planOf(q.Key)})
	}
	denials, isUnsure := 0, false
	for i := range claims {
		decisions[i] = g.judge(now, &claims[i])
		if decisions[i].Verdict != Allowed {
			denials++
		}
		isUnsure = isUnsure || claims[i].plan.Quota != Unlimited && (!g.caughtUp || g.isClosed)
	}
	for i := range claims {
		c, verdict := &claims[i], decisions[i].Verdict
		switch {
		case c.IsServed && !g.isClosed || denials == 0 && !isUnsure:
			g.admit(now, c)
			verdict = Allowed
		case verdict == Allowed:
			decisions[i].Record = false
			continue
		case c.plan.Rate == 0 || c.plan.Quota == 0:
			g.countBlocked(c)
		case verdict == OverRate && c.tally != nil && denials == 1: // What another limit denies too is no demand on this one.
			c.tally.denied += c.Cost
		}
		c.rule.decisions[verdict]++
	}
	if isUnsure && denials == 0 {
		return ErrStarting
	}
	return nil
}

// claim is a question while it is decided.
type claim struct {
	Question
	rule *ruleState
	plan Plan
	// tally is the rate's, once that has been looked at. pass is the list's, if the key is throttled.
	tally *tally
	pass  float64
}

func (c *claim) rate() Subject { return Subject{Limit: c.rule.Name, Key: c.Key} }

func (c *claim) quota(wall time.Duration) Subject {
	return Subject{c.rule.Name, c.Key, c.rule.periodEnd(wall)}
}

// timeFor returns how long the rate takes to give so many tokens.
func (c *claim) timeFor(tokens float64) time.Duration {
	return time.Duration(min(tokens/c.plan.Rate, longestWait.Seconds()) * float64(time.Second))
}

// judge counts nothing.
func (g *Gate) judge(now clock.Time, c *claim) Decision {
	if c.plan.Quota != Unlimited {
		if wait := g.awaitQuota(now, c); wait > 0 {
			return Decision{Verdict: OverQuota, RetryAfter: wait, Record: c.rule.Record}
		}
	}
	if c.plan.Rate != Unlimited {
		if wait := g.awaitRate(now.Mono, c); wait > 0 {
			return Decision{OverRate, wait, c.rule.Record, c.pass}
		}
	}
	return Decision{Record: c.rule.Record, Pass: c.pass}
}

// admit counts a claim against its rate and its quota.
func (g *Gate) admit(now clock.Time, c *claim) {
	if t := c.tally; t != nil {
		t.fullAt, t.admitted = min(max(t.fullAt, now.Mono)+c.timeFor(c.Cost), now.Mono+2*longestWait), t.admitted+c.Cost
		if c.IsServed {
			pass, lag := c.Pass, float64(c.Waited)/float64(g.epoch)
			if lag > 2*mostLag { // So old a decision is probably that of a request that was never charged.
				pass = c.pass
			}
			// Requests that were denied before they were served had no cost yet. They are taken to be like those that passed with this one.
			t.denied += min(c.Cost*(1/cmp.Or(pass, 1)-1), MaxAmount)
			t.lag += c.Cost * min(lag, mostLag)
		}
	}
	if c.plan.Quota != Unlimited && c.Cost > 0 {
		quota := c.quota(now.Wall)
		g.Ledger.spend(quota, c.plan.Quota, c.Cost)
		g.tallyOf(quota, c.plan.Quota).admitted += c.Cost
	}
}

func (r *ruleState) periodEnd(wall time.Duration) int64 {
	if now := int64(wall / time.Second); now < r.begins || now >= r.ends {
		begins, ends := r.Per.Period(time.Unix(now, 0).In(r.Zone))
		r.begins, r.ends = begins.Unix(), ends.Unix()
	}
	return r.ends
}

// countBlocked counts the first blocked keys of an epoch, among which are the busy ones.
func (g *Gate) countBlocked(c *claim) {
	s := Subject{c.rule.Name, c.Key, blocked}
	if g.open[s] == nil {
		if g.blocked == maxBlocked {
			return
		}
		g.blocked++
	}
	g.tallyOf(s, 1).denied += max(c.Cost, 1)
}

// awaitQuota returns how long a request must wait for its quota, or zero.
func (g *Gate) awaitQuota(now clock.Time, c *claim) time.Duration {
	s, quota, cost := c.quota(now.Wall), c.plan.Quota, max(c.Cost, 1)
	rest := time.Duration(s.Ends)*time.Second - now.Wall
	if g.Ledger.used(s)+cost > quota {
		return rest
	}
	if e := g.list.find(s); e != nil && e.estimate+cost > quota {
		return min(rest, staleEpochs*g.epoch) // The cut may heal, and show that some is left.
	}
	return 0
}

// awaitRate returns how long a request must wait for its rate, or zero.
func (g *Gate) awaitRate(now time.Duration, c *claim) time.Duration {
	if c.plan.Rate == 0 {
		return time.Minute
	}
	c.tally = g.tallyOf(c.rate(), c.plan.Rate)
	// A cost above the bucket's depth passes when that is full, and leaves a debt.
	wait := c.tally.fullAt - now - c.timeFor(max(burstOf(c.plan.Rate, g.epoch)-max(c.Cost, 1), 0)) - time.Microsecond
	if e := g.list.find(c.rate()); e != nil && e.throttled > 0 {
		if c.pass = e.pass; g.sheds(c.tally, e.pass, c.Cost) {
			wait = max(wait, c.timeFor(c.Cost), 1)
		}
	}
	return max(wait, 0)
}

// sheds draws whether a throttled key's request is denied. Rare denials are spaced, since their number in an epoch
// decides what a client gets that waits after each. Only requests that cost 1 are, or cheap ones could be sent to take the denials.
func (g *Gate) sheds(t *tally, pass, cost float64) bool {
	if pass < spacedFrom || cost != 1 {
		return g.random.Float64() >= pass
	}
	if t.untilDenial == 0 {
		t.untilDenial = 1 - g.random.Float64()
	}
	if t.untilDenial -= 1 - pass; t.untilDenial > 0 {
		return false
	}
	t.untilDenial += 0.75 + g.random.Float64()/2
	return true
}

func (g *Gate) tallyOf(s Subject, amount float64) *tally {
	t := g.open[s]
	if t == nil {
		t = &tally{}
		if last := g.closed[s]; last != nil {
			t.fullAt, t.untilDenial = last.fullAt, last.untilDenial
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
	g.open, g.closed, g.blocked = nil, g.open, 0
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
