package prom

import "peerstat/api"

// addLimits writes this agent's decisions, and the keys that the fleet holds back.
func addLimits(p *page, all api.Limits) {
	each := func(add func(l api.Limit, name labels)) {
		for _, l := range all.Limits {
			add(l, label("limit", l.Name))
		}
	}
	decisions := p.counter("peerstat_limit_decisions_total", "Requests that this agent has decided.")
	each(func(l api.Limit, name labels) {
		decisions.add(float64(l.Allowed), name, label("result", "allowed"))
		decisions.add(float64(l.OverRate), name, label("result", "over_rate"))
		decisions.add(float64(l.OverQuota), name, label("result", "over_quota"))
	})
	throttled := p.gauge("peerstat_limit_throttled_keys", "Keys that the fleet throttles now.")
	each(func(l api.Limit, name labels) { throttled.add(float64(l.Throttled), name) })
	spent := p.gauge("peerstat_limit_spent_keys", "Keys whose quotas are spent.")
	each(func(l api.Limit, name labels) { spent.add(float64(l.Spent), name) })
	pass := p.gauge("peerstat_limit_pass_ratio", "The share of a throttled key's requests that the fleet admits, for the keys that are furthest over.")
	each(func(l api.Limit, name labels) {
		for _, k := range l.Rates {
			if k.Pass < 1 {
				pass.add(k.Pass, name, label("key", k.Key))
			}
		}
	})
	used := p.gauge("peerstat_limit_quota_used_ratio", "The share of its quota that a key has used, for the keys that have used most.")
	each(func(l api.Limit, name labels) {
		for _, k := range l.Quotas {
			share := 1.0
			if k.Quota > 0 {
				share = k.Used / k.Quota
			}
			used.add(share, name, label("key", k.Key))
		}
	})
}
