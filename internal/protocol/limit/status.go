package limit

import (
	"cmp"
	"slices"
	"time"
)

// Status is a node's limits, and the keys that are near or over them.
type Status struct {
	Rules []RuleStatus
	// Version is the checksum of the rules, and Versions are those of the nodes that reported, the most common first.
	Version  uint32
	Versions []Version
	// Epoch is that of the list in force, or zero. Its answer counted so many Nodes, and was Partial or not.
	Epoch   int64
	Nodes   int
	Partial bool
	// Omitted keys are near or over their limits, and found no room.
	Omitted int
	// Uncounted requests found no room in the gate, and Forgotten keys none in the ledger.
	Uncounted, Forgotten uint64
}

// RuleStatus is one limit.
type RuleStatus struct {
	Rule
	// Decisions are this process's, by verdict.
	Decisions [len(Verdicts)]uint64
	// Rates and Quotas are sorted, the keys that are furthest over first.
	Rates  []RateStatus
	Quotas []QuotaStatus
	// Ends is when the quota's period does.
	Ends time.Time
}

// RateStatus is a listed key. Its figures are for a second, in the list's epoch.
type RateStatus struct {
	Key                    string
	Rate, Demand, Admitted float64
	// Pass is the share of its requests that is admitted now.
	Pass float64
}

// QuotaStatus is a key that has used most of its quota, or soon will.
type QuotaStatus struct {
	Key         string
	Quota, Used float64
	// Estimated is set if Used includes what nodes that are out of reach are taken to have admitted.
	Estimated bool
}

// share returns how much of its quota the key has used. A quota of zero is all used.
func (q QuotaStatus) share() float64 {
	if q.Quota == 0 {
		return 1
	}
	return q.Used / q.Quota
}

// Status returns how things stand at a wall time.
func (g *Gate) Status(wall time.Duration) Status {
	g.mu.Lock()
	l := g.list
	s := Status{
		Version: g.version, Versions: l.versions, Epoch: l.epoch, Nodes: l.nodes, Partial: l.partial > 0, Omitted: l.omitted,
		Uncounted: g.uncounted, Forgotten: g.Ledger.forgotten.Load(),
	}
	for _, r := range g.rules {
		s.Rules = append(s.Rules, RuleStatus{Rule: r.Rule, Decisions: r.decisions})
		if r.Per != "" {
			s.Rules[len(s.Rules)-1].Ends = time.Unix(r.periodEnd(wall), 0).In(r.Zone)
		}
	}
	g.mu.Unlock()
	if len(s.Rules) == 0 {
		return s
	}
	slices.SortFunc(s.Rules, func(a, b RuleStatus) int { return cmp.Compare(a.Name, b.Name) })
	byName := map[string]*RuleStatus{}
	for i := range s.Rules {
		byName[s.Rules[i].Name] = &s.Rules[i]
	}
	for _, e := range l.entries {
		r := byName[e.Limit]
		if r == nil || e.isQuota() {
			continue
		}
		switch plan := r.planOf(e.Key); {
		case e.Ends == blocked && plan.Rate == 0:
			r.Rates = append(r.Rates, RateStatus{Key: e.Key, Demand: e.demand / g.epoch.Seconds()})
		case e.Ends == blocked && plan.Quota == 0:
			r.Quotas = append(r.Quotas, QuotaStatus{Key: e.Key, Used: g.Ledger.used(Subject{e.Limit, e.Key, r.Ends.Unix()})})
		case e.Ends != blocked && plan.Rate != 0 && plan.Rate != Unlimited:
			r.Rates = append(r.Rates, e.status(g.epoch))
		}
	}
	g.Ledger.each(func(_ *shard, subject Subject, a *account) {
		r := byName[subject.Limit]
		if r == nil || r.Ends.Unix() != subject.Ends {
			return
		}
		q, e := QuotaStatus{Key: subject.Key, Quota: r.planOf(subject.Key).Quota, Used: a.used(g.Ledger.holder)}, l.find(subject)
		if e != nil && e.estimate > q.Used {
			q.Used, q.Estimated = e.estimate, true
		}
		isShown := q.Quota == 0 && r.planOf(q.Key).Rate != 0 && l.find(Subject{subject.Limit, subject.Key, blocked}) != nil
		if !isShown && q.Quota != Unlimited && (e != nil || q.Used >= near*q.Quota) {
			r.Quotas = append(r.Quotas, q)
		}
	})
	for _, r := range s.Rules {
		slices.SortFunc(r.Rates, func(a, b RateStatus) int {
			return cmp.Or(cmp.Compare(a.Pass, b.Pass), cmp.Compare(b.Demand*a.Rate, a.Demand*b.Rate), cmp.Compare(b.Demand, a.Demand), cmp.Compare(a.Key, b.Key))
		})
		slices.SortFunc(r.Quotas, func(a, b QuotaStatus) int {
			return cmp.Or(cmp.Compare(b.share(), a.share()), cmp.Compare(a.Key, b.Key))
		})
	}
	return s
}

func (e *entry) status(epoch time.Duration) RateStatus {
	s := RateStatus{Key: e.Key, Rate: e.amount, Demand: e.demand / epoch.Seconds(), Admitted: e.admitted / epoch.Seconds(), Pass: 1}
	if e.throttled > 0 {
		s.Pass = e.pass
	}
	return s
}
