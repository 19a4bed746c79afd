package rollcall

import (
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/engine"
)

// introduce shows an overdue total to the contacts that it may lack, and that do not know of their link to this node.
// Their own search covers every link that they know of, and so does that of a node with no majority's total.
func (r *round) introduce() {
	if r.lane != engine.Headline || !r.hasMajority || r.rank.counted == 0 {
		return
	}
	if r.whole() {
		r.introduceAhead()
	}
	if !r.unsettled() {
		return
	}
	greeted, next := r.h.Introduce(func(id ident.ID) float64 {
		if r.bag.in(id.Region).Has(roll.KeyOf(id, true)) || r.bag.in(id.Region).Has(roll.KeyOf(id, false)) {
			return 0
		}
		return r.h.Roster.OddsOfLack(r.total.total, id)
	})
	for _, p := range greeted {
		r.sendSearch(p, flagPoll|flagAnchored)
	}
	r.alarm.reached(next)
}

// introduceAhead has the nodes of a large fleet greet a few contacts a second between the closes of whole epochs.
// Its first fault leaves some node out of nearly every region, and all nodes would then greet all their contacts at once.
func (r *round) introduceAhead() {
	s, tenth := &r.search, r.h.Epochs.Length/10
	if r.h.Roster.Fleet() <= wholeRoll {
		return
	}
	if s.greetAt == 0 {
		s.greetAt = r.Close + 2*tenth + time.Duration(r.h.Rand.Int64N(int64(tenth)))
	}
	if s.greetAt > r.Close+9*tenth || !r.alarm.reached(s.greetAt) {
		return
	}
	s.greetAt = r.now() + tenth
	if _, next := r.h.Introduce(func(ident.ID) float64 { return 1 }); next == clock.Never {
		s.greetAt = clock.Never
	}
	r.alarm.reached(s.greetAt)
}
