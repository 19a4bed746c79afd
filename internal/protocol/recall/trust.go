package recall

import (
	"cmp"
	"slices"

	"peerstat/internal/figures/total"
)

// A stopping peer may have the last copy of a minority's total, when its heir cannot yet tell whether there is a better one.
// The heir keeps such a total in trust. It offers it to peers and hands it on like any other, but does not answer with it
// until a refill has heard enough of the fleet. The same goes for what its own last process saved (saved.go).

// trustBytes is the room that is left for trust beside a full archive.
const trustBytes = 4 << 20

// isToTrust reports whether a source's entry is to be fetched at once, though it may not be archived.
func (f *refill) isToTrust(s *source, o stock) bool {
	if !s.stopping || f.mayTakeNow(o) {
		return false
	}
	kept, has := f.service.history.trust.Get(o.epoch)
	return !has || o.exceeds(kept.stock().weight)
}

// mayTakeNow is mayTake for a stopping peer's entry. That peer cannot wait for other sources that have gone to time out.
func (f *refill) mayTakeNow(o stock) bool {
	_, onlyStripes := f.service.Archive.Get(o.epoch)
	return f.mayTake(o) && (onlyStripes || f.hasListed(o))
}

// entrust keeps an entry in trust, in place of a lesser one.
func (sv *Service) entrust(e Entry) {
	trust := sv.history.trust
	trust.remove(func(o Entry) bool { return o.Epoch == e.Epoch && e.stock().exceeds(o.stock().weight) })
	if trust.bytes+e.size() <= maxArchiveBytes {
		trust.Add(e)
	}
}

// noteTrust takes account of what is in trust, as of a source's inventory.
func (f *refill) noteTrust() {
	f.service.trimTrust()
	for _, e := range f.service.history.trust.Between(f.Span) {
		f.note(e.stock())
		f.noteMinority(e)
	}
}

// redeem archives what is in trust and has proved to be the best. Until most of the fleet has been heard, it leaves to the sources what they have too.
func (f *refill) redeem() {
	sv := f.service
	if f.listing > 0 || len(sv.history.trust.Entries()) == 0 {
		return
	}
	heard := f.hasHeard(total.Majority)
	weights, _ := f.best()
	for _, e := range sv.history.trust.Between(f.Span) {
		if o := e.stock(); f.mayTake(o) && (heard || o.exceeds(weights[o.epoch])) {
			sv.Archive.Add(e)
		}
	}
	sv.trimTrust()
}

// trimTrust drops what the archive has an answer for, and what is too old or too much. Age is judged only by a clock that peers have confirmed.
func (sv *Service) trimTrust() {
	closed, joined, trust := Span{sv.finalSpan().First, sv.Epochs.At(sv.Now.Wall) - 1}, sv.Joined(), sv.history.trust
	trust.remove(func(e Entry) bool {
		_, archived := sv.Archive.Get(e.Epoch)
		return archived || joined && !closed.has(e.Epoch)
	})
	trust.fit(max(maxArchiveBytes-sv.Archive.bytes, trustBytes))
}

// InTrust returns what is kept in trust of an epoch.
func (sv *Service) InTrust(epoch int64) (Entry, bool) { return sv.history.trust.Get(epoch) }

// stockOf returns the entry of an epoch that peers are offered.
func (sv *Service) stockOf(epoch int64) (Entry, bool) {
	if e, ok := sv.Archive.Get(epoch); ok {
		return e, true
	}
	return sv.history.trust.Get(epoch)
}

// Stock returns all the entries that peers are offered and that are worth saving, oldest first.
func (sv *Service) Stock() []Entry {
	sv.trimTrust()
	entries := slices.Concat(sv.Archive.Entries(), sv.history.trust.Entries())
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return entries
}
