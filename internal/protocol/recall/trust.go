package recall

import (
	"cmp"
	"slices"

	"peerstat/internal/figures/total"
)

// A stopping peer may have the last copy of a minority's total, when its heir cannot yet tell whether there is a better one.
// The heir keeps such a total in trust. It offers it to peers and hands it on like any other, but does not answer with it
// until a refill has heard enough of the fleet.

// isToTrust reports whether a source's entry is to be fetched at once, though it may not be archived.
func (f *refill) isToTrust(s *source, o stock) bool {
	if !s.stopping || f.mayTake(o) {
		return false
	}
	kept, has := f.service.history.trust.Get(o.epoch)
	return !has || o.exceeds(kept.stock().weight)
}

// entrust keeps an entry in trust, in place of a lesser one.
func (sv *Service) entrust(e Entry) {
	trust := sv.history.trust
	trust.remove(func(o Entry) bool { return o.Epoch == e.Epoch && e.stock().exceeds(o.stock().weight) })
	if trust.bytes+e.size() <= maxArchiveBytes {
		trust.Add(e)
	}
}

// redeem archives what is in trust and has proved to be the best.
func (f *refill) redeem() {
	sv := f.service
	if !f.hasHeard(total.Majority) {
		return
	}
	for _, e := range sv.history.trust.Between(f.Span) {
		if !f.isOutdone(e.stock()) {
			sv.Archive.Add(e)
		}
	}
	sv.trimTrust()
}

// trimTrust drops what the archive has an answer for, and what is too old.
func (sv *Service) trimTrust() {
	final := sv.finalSpan()
	sv.history.trust.remove(func(e Entry) bool {
		_, archived := sv.Archive.Get(e.Epoch)
		return archived || !final.has(e.Epoch)
	})
}

// stockOf returns the entry of an epoch that peers are offered.
func (sv *Service) stockOf(epoch int64) (Entry, bool) {
	if e, ok := sv.Archive.Get(epoch); ok {
		return e, true
	}
	return sv.history.trust.Get(epoch)
}

// stocked returns all the entries that peers are offered, oldest first.
func (sv *Service) stocked() []Entry {
	sv.trimTrust()
	entries := slices.Concat(sv.Archive.Entries(), sv.history.trust.Entries())
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return entries
}
