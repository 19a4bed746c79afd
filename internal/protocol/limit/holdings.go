package limit

// This file makes use outlast a root that may not book it, such as a minority's.
// That root still holds the use, and publishes how much. Every other node counts that amount until the holder withdraws it.

import (
	"cmp"
	"math"
	"slices"

	"peerstat/internal/base/ident"
)

const (
	// maxHoldings is the most that an account has, with those that are withdrawn.
	maxHoldings = 8
	// withdrawnFor is how many seconds a withdrawn holding is kept.
	withdrawnFor = 3600
	// A holding that a booking root has seen for lostAfter rounds has lost its holder.
	lostAfter = 6
)

// holding is how much of a key's use one ledger has said that it holds. An amount of zero withdraws it.
type holding struct {
	holder uint32
	// stamp is about the Unix time of that, and rises with each change.
	stamp  int64
	amount float64
}

// holdings are an account's. They are immutable, and nil stands for none.
type holdings struct {
	// all are sorted by holder.
	all []holding
	// horizon is the stamp up to which any other holding counts as withdrawn. So forgetting one can lose use, and never doubles it.
	horizon int64
}

func (h *holdings) orNone() holdings { return *cmp.Or(h, &holdings{}) }

// of returns a holder's holding, which may be that of the horizon.
func (h *holdings) of(holder uint32) holding {
	for _, one := range h.orNone().all {
		if one.holder == holder {
			return one
		}
	}
	return holding{holder: holder, stamp: h.orNone().horizon}
}

// besides returns what all but one holder hold.
func (h *holdings) besides(holder uint32) (sum float64) {
	if h != nil {
		for _, one := range h.all {
			if one.holder != holder {
				sum += one.amount
			}
		}
	}
	return sum
}

func (h *holdings) equal(o *holdings) bool {
	return h == o || h != nil && o != nil && h.horizon == o.horizon && slices.Equal(h.all, o.all)
}

// compare puts the later of two holdings last.
func (h holding) compare(o holding) int {
	return cmp.Or(cmp.Compare(h.stamp, o.stamp), cmp.Compare(o.amount, h.amount), cmp.Compare(h.holder, o.holder))
}

// admits reports whether these have nothing later than a holding.
func (h *holdings) admits(one holding) bool {
	return slices.Contains(h.all, one) || one.compare(h.of(one.holder)) > 0
}

// merged returns the later holding of each holder.
func (h *holdings) merged(o *holdings) *holdings {
	if h == nil || o == nil || h.equal(o) {
		return cmp.Or(h, o)
	}
	m := &holdings{horizon: max(h.horizon, o.horizon)}
	for _, one := range slices.Concat(h.all, o.all) {
		if h.admits(one) && o.admits(one) && !slices.Contains(m.all, one) {
			m.all = append(m.all, one)
		}
	}
	return m.fitted()
}

// with returns the holdings after a holder has changed its own, at a Unix time.
func (h *holdings) with(holder uint32, amount float64, now int64) *holdings {
	own := h.of(holder)
	if own.amount == amount {
		return h
	}
	m := &holdings{[]holding{{holder, max(now, own.stamp+1, h.orNone().horizon+1), amount}}, h.orNone().horizon}
	for _, one := range h.orNone().all {
		if one.holder != holder {
			m.all = append(m.all, one)
		}
	}
	return m.fitted()
}

// without returns the holdings less some, which go behind the horizon.
func (h *holdings) without(isGone func(holding) bool) *holdings {
	if h == nil || !slices.ContainsFunc(h.all, isGone) {
		return h
	}
	m := &holdings{horizon: h.horizon}
	for _, one := range h.all {
		if isGone(one) {
			m.horizon = max(m.horizon, one.stamp)
		} else {
			m.all = append(m.all, one)
		}
	}
	return m
}

// fitted sorts new holdings. Of too many, it forgets those that hold least, and the oldest of equals.
func (h *holdings) fitted() *holdings {
	slices.SortFunc(h.all, func(a, b holding) int { return cmp.Compare(a.holder, b.holder) })
	for len(h.all) > maxHoldings {
		least := slices.MinFunc(h.all, func(a, b holding) int { return cmp.Or(cmp.Compare(a.amount, b.amount), a.compare(b)) })
		h = h.without(func(one holding) bool { return one == least })
	}
	return h
}

func (h *holdings) checksum(s Subject) uint32 {
	if h == nil {
		return 0
	}
	sum := ident.Mix(s.hash(), uint64(h.horizon), 0)
	for _, one := range h.all {
		sum = ident.Mix(sum+uint64(one.holder), uint64(one.stamp), math.Float64bits(one.amount))
	}
	return uint32(sum)
}

// setHoldings reports whether that has changed an account. One that the fleet does not know of has none.
func (l *Ledger) setHoldings(sh *shard, s Subject, a *account, to *holdings) bool {
	if to.equal(a.holdings) || !a.isShared() {
		return false
	}
	sh.holdingsSum += to.checksum(s) - a.holdings.checksum(s)
	a.holdings, a.unclaimed = to, 0
	l.touch(sh, s, a)
	if to.besides(0) > 0 {
		l.mayHaveHoldings.Store(true)
	}
	return true
}

// noteMixed takes a Unix time at which an earlier release ran. A node that was away then may bring back a holding that is long booked.
func (l *Ledger) noteMixed(at int64) { l.mixedUntil.Store(max(l.mixedUntil.Load(), at)) }

// withdrawAll is for a node that hears from an earlier release, which passes on use and drops the word that withdraws its holding.
// The holders still have the use.
func (l *Ledger) withdrawAll() {
	if l.mayHaveHoldings.Swap(false) {
		l.each(func(sh *shard, s Subject, a *account) {
			a.isNews = l.setHoldings(sh, s, a, a.holdings.without(func(one holding) bool { return one.amount > 0 })) || a.isNews
		})
	}
}
