package body

import "peerstat/internal/base/clock"

// Span returns the first and the last epoch that the body speaks for.
func (b *Body) Span() (first, last int64) {
	if b.window != nil {
		return b.window.First, b.window.Last()
	}
	return b.period.Span()
}

// CountsNodes reports whether any of its epochs counts a node.
func (b *Body) CountsNodes() bool {
	if b.window != nil {
		return b.window.CountsNodes()
	}
	return b.period.NodeEpochs() > 0
}

// RanUntil returns an epoch that a process is sure to have reached, by its rows as a read gives them, or zero if they count it in none.
// They span whole minutes, and whole hours where replicas have added those up, so their end may be long after the process's.
func (b *Body) RanUntil(epochs clock.Epochs) int64 {
	w := b.window
	if w == nil || !w.CountsNodes() {
		return 0
	}
	minute := epochs.MinuteOf(w.Last())
	if minute%60 == 59 && epochs.MinuteOf(w.First) <= minute-59 {
		minute -= 59
	}
	lastRow, _ := epochs.OfMinutes(minute, 1)
	return max(lastRow, w.First+int64(w.Lead+w.Epochs-w.Missing)-1)
}
