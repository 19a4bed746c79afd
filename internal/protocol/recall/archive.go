package recall

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
)

const (
	// span is how far back the archive reaches, or minEpochs if that is further.
	span      = time.Hour
	minEpochs = 4
	// maxArchiveBytes cuts the span short when totals are very large.
	maxArchiveBytes = 16 << 20
)

// Archive is the last hour's final totals.
type Archive struct {
	epochs  clock.Epochs
	entries []Entry // oldest first
	bytes   int
	// floor is the epoch after the newest that has had to make room.
	floor int64
	// attended are the epochs whose deadlines the node saw pass while it took part.
	attended spans
	// steady is the clocks as they were before the wall clock last jumped, and steadyUntil when that is forgotten.
	steady      clock.Time
	steadyUntil time.Duration
}

// NewArchive returns an empty archive.
func NewArchive(epochs clock.Epochs) *Archive { return &Archive{epochs: epochs} }

// End is told of a deadline that the node can vouch for, and whether it took part in that epoch.
func (a *Archive) End(epoch int64, attended bool) {
	if attended {
		a.attended.endWith(epoch, epoch)
	} else {
		a.attended.endWith(epoch+1, epoch)
	}
}

// Attended reports whether the node took part in an epoch that has ended. What it had then is final, even if that was nothing.
func (a *Archive) Attended(epoch int64) bool { return a.attended.has(epoch) }

// Entries returns the totals, oldest first.
func (a *Archive) Entries() []Entry { return a.entries }

func (a *Archive) find(epoch int64) (int, bool) {
	return slices.BinarySearchFunc(a.entries, epoch, func(e Entry, epoch int64) int { return cmp.Compare(e.Epoch, epoch) })
}

// Get returns an epoch's entry.
func (a *Archive) Get(epoch int64) (Entry, bool) {
	if at, found := a.find(epoch); found {
		return a.entries[at], true
	}
	return Entry{}, false
}

// Between returns the entries in a span, oldest first. They are valid until the archive changes.
func (a *Archive) Between(in Span) []Entry {
	first, _ := a.find(in.First)
	end, _ := a.find(in.Last + 1)
	return a.entries[first:end]
}

// wants reports whether a peer's entry would add anything. A total that is here is final, but may lack shards.
func (a *Archive) wants(theirs Entry) bool {
	e, has := a.Get(theirs.Epoch)
	return !has || theirs.complete() && !e.complete() && theirs.Digest == e.Digest
}

// Add stores an entry, or if its epoch has the same total takes the shards that it lacks.
func (a *Archive) Add(e Entry) {
	switch at, found := a.find(e.Epoch); {
	case !found:
		a.entries = slices.Insert(a.entries, at, e)
		a.bytes += e.size()
	case a.wants(e):
		covers := slices.Clone(a.entries[at].Covers)
		for i := range min(len(covers), len(e.Covers)) {
			covers[i] = cmp.Or(covers[i], e.Covers[i])
		}
		a.entries[at].Covers = covers
	}
}

// Oldest returns the first epoch that is kept while the given one is open.
func (a *Archive) Oldest(open int64) int64 {
	if a.floor >= open { // The clock has gone back.
		return a.hourBefore(open)
	}
	return max(a.hourBefore(open), a.floor)
}

func (a *Archive) hourBefore(open int64) int64 { return open - 1 - Kept(a.epochs.Length) }

// Kept returns how many epochs of some length an archive reaches back.
func Kept(length time.Duration) int64 { return max(int64(span/length), minEpochs) }

// Stepped is told the last reading of the clocks before the wall clock jumped.
func (a *Archive) Stepped(before clock.Time) {
	before.Wall = a.aged(before)
	a.steady, a.steadyUntil = before, before.Mono+span
}

// aged returns the time by which things grow old. A clock that has jumped ahead may come back, so for an hour the jump does not count.
func (a *Archive) aged(now clock.Time) time.Duration {
	if now.Mono >= a.steadyUntil {
		return now.Wall
	}
	return min(now.Wall, a.steady.Wall+now.Mono-a.steady.Mono)
}

// firstKept returns the first epoch that is not too old to be kept.
func (a *Archive) firstKept(now clock.Time) int64 { return a.hourBefore(a.epochs.At(a.aged(now))) }

// Trim drops what is too old or too much, and what a clock that was ahead has left from the epoch future on.
func (a *Archive) Trim(now clock.Time, future int64) {
	first := a.firstKept(now)
	a.attended.joinBefore(first)
	if a.remove(func(e Entry) bool { return e.Epoch >= future }) {
		a.floor = 0
	}
	a.remove(func(e Entry) bool { return e.Epoch < first })
	a.fit(maxArchiveBytes)
}

// fit drops the oldest entries until the rest take at most so many bytes.
func (a *Archive) fit(bytes int) {
	a.remove(func(e Entry) bool {
		if a.bytes > bytes {
			a.floor = max(a.floor, e.Epoch+1)
		}
		return a.bytes > bytes
	})
	if len(a.entries) > 0 && a.bytes+2*a.entries[0].size() > bytes { // Peers have had no room for older ones either.
		a.floor = max(a.floor, a.entries[0].Epoch)
	}
}

// remove reports whether it has dropped anything.
func (a *Archive) remove(unwanted func(Entry) bool) bool {
	before := len(a.entries)
	a.entries = slices.DeleteFunc(a.entries, func(e Entry) bool {
		drop := unwanted(e)
		if drop {
			a.bytes -= e.size()
		}
		return drop
	})
	return len(a.entries) < before
}
