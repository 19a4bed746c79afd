package recall

import (
	"slices"
	"time"
)

// PerMinute returns how many epochs a roll-up spans.
func (a *Archive) PerMinute() int64 { return max(int64(time.Minute/a.epochs.Length), 1) }

// Minute returns the epochs that are rolled up with one.
func (a *Archive) Minute(epoch int64) Span {
	first := epoch / a.PerMinute() * a.PerMinute()
	return Span{first, first + a.PerMinute() - 1}
}

// Runs divides entries into those that one roll-up would hold: of one minute, and with the same stripes.
func (a *Archive) Runs(entries []Entry) (runs [][]Entry) {
	for len(entries) > 0 {
		first, n := entries[0], 1
		for n < len(entries) && a.Minute(first.Epoch).has(entries[n].Epoch) && len(entries[n].Covers) == len(first.Covers) {
			n++
		}
		runs, entries = append(runs, entries[:n]), entries[n:]
	}
	return runs
}

// RunsAround returns the archive's runs in the minute of an epoch.
func (a *Archive) RunsAround(epoch int64) [][]Entry { return a.Runs(a.Between(a.Minute(epoch))) }

// standsAlone reports whether an epoch is a run by itself. It has no roll-up, so its layers must last as long as one.
func (a *Archive) standsAlone(epoch int64) bool {
	return a.PerMinute() == 1 || slices.ContainsFunc(a.RunsAround(epoch), func(run []Entry) bool { return len(run) == 1 && run[0].Epoch == epoch })
}
