package alert

// This file gives a sender the alerts that others raised: earlier senders, and those of other rules.

import (
	"maps"
	"slices"

	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/alert/state"
)

func (all answers) newestNotes() map[uint64]*state.State {
	totals := make([]summary.Lots, len(all))
	for i, a := range all {
		totals[i] = a.Total.Lots
	}
	return state.Newest(totals)
}

// dropResolved takes from some alerts those that an answer's notes show to have ended. A minority must also have told of that.
func dropResolved(open map[state.Key]*state.Alert, by agent.Answer) {
	if len(open) == 0 {
		return
	}
	for _, lot := range by.Total.Lots.All() {
		for key, ended := range state.Read(lot).Ended {
			if a := open[key]; a != nil && ended.Resolved > a.Seen && (hasMajority(by) || len(ended.Told) > 0) {
				delete(open, key)
			}
		}
	}
}

// inherit returns the last state that this node's totals have brought, with its unshared alerts. Rules that are new start from that of the others.
func (s *sender) inherit(past answers) *state.State {
	states, inherited := past.newestNotes(), state.New()
	var newest int64
	for _, other := range states {
		newest = max(newest, other.Epoch)
	}
	maps.DeleteFunc(states, func(lot uint64, other *state.State) bool { return lot != s.config.lot && other.Epoch < newest-turn })
	if own := states[s.config.lot]; own != nil && own.Epoch >= newest-turn {
		states = map[uint64]*state.State{s.config.lot: own}
	} else if own != nil {
		for _, a := range past.from(own.Epoch) {
			dropResolved(own.Open, a)
		}
	}
	for _, lot := range slices.Sorted(maps.Keys(states)) {
		inherited.Merge(states[lot])
	}
	for _, a := range past {
		dropResolved(s.unshared, a)
	}
	for _, kept := range s.unshared {
		if now := past[len(past)-1].Epoch; now-kept.Seen <= s.epochs(retryFor) {
			inherited.Adopt(kept.NoLaterThan(now))
		}
	}
	clear(s.unshared)
	return inherited
}

// hearOthers reads the recent notes of other rules. It takes the alerts of those that have lost their senders, if they concern
// this one's rules or receivers. And what others have called resolved is sent again, if it fires here.
func (s *sender) hearOthers(past answers) {
	now := past[len(past)-1]
	states := past.from(now.Epoch - s.memory() + 1).newestNotes()
	delete(states, s.config.lot)
	for _, lot := range slices.Sorted(maps.Keys(states)) {
		_, hasSenders := now.Total.Lots.Find(lot)
		for _, a := range states[lot].Open {
			if !hasSenders && a.Firing() &&
				(s.config.hasAlert(a.Rule) || slices.ContainsFunc(s.config.receivers, func(r receiver) bool { return a.Told[r.id] != 0 })) {
				s.alerts.Adopt(a)
			}
		}
		s.alerts.Outlast(states[lot])
	}
}

// settleInherited leaves the alerts of other rules to their own senders. It takes them over once there are none, and
// no node has gone that may come back with those rules.
func (s *sender) settleInherited(past answers, side state.Side) {
	now, theirs, deleted := past[len(past)-1], map[uint64]*state.State{}, map[uint32]bool{}
	for key, a := range s.alerts.Open {
		if !s.config.hasAlert(a.Rule) {
			deleted[a.Rule] = true
		}
		if a.Lot == side.Lot {
			continue
		}
		lot, hasSenders := now.Total.Lots.Find(a.Lot)
		if theirs[a.Lot] == nil {
			theirs[a.Lot] = state.Read(lot)
		}
		a.Quiet, a.Renewed = true, !hasSenders && !deleted[a.Rule] && s.alerts.IsUnopposed(a, side)
		switch t := theirs[a.Lot]; {
		case !hasSenders:
			anyGone := side.Lost(a.Seen, now.Epoch) > 0 || now.Departed > past.from(a.Seen)[0].Departed || anyStopping(now)
			if !anyGone || now.Epoch-a.Seen > side.DoubtFor {
				a.Lot, a.Quiet = side.Lot, false
			}
		case t.Open[key].Firing():
			a.Seen = max(a.Seen, t.Open[key].Seen)
		case t.Epoch != 0 && t.Open[key] == nil:
			delete(s.alerts.Open, key)
		}
	}
	for id := range deleted {
		s.alerts.Apply(id, side)
	}
}
