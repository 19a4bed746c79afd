package recall

import "peerstat/internal/figures/total"

// unity is what the newest answers show of how much of the running fleet is together with this node.
type unity struct {
	// whole is set if nearly all of it has been since the last deadline.
	whole bool
	// lasting is set if most of it has been for mergesIn.
	lasting bool
}

func (u unity) exceeds(o unity) bool { return u.whole && !o.whole || u.lasting && !o.lasting }

func (h *History) measureUnity() (u unity) {
	if h.host.Alone() {
		return unity{true, true}
	}
	now, running, last := h.host.Now.Wall, h.host.Roster.Running(), h.finalSpan().Last
	nearlyAll := true
	for epoch := h.epochs.At(now) - 1; epoch > last || !u.lasting; epoch-- {
		present := h.present(epoch)
		if present == 0 && epoch >= last {
			continue
		}
		if nearlyAll = nearlyAll && (present == 0 || total.NearlyAll(present, running)); !total.Majority(present, running) {
			break
		}
		u.whole, u.lasting = u.whole || nearlyAll && epoch <= last+1, h.epochs.Close(epoch)+mergesIn <= now
	}
	u.whole = u.whole || nearlyAll && len(h.entries)+len(h.found) == 0 // A new fleet has nothing to merge.
	return u
}

// present returns how many nodes an epoch's best answer saw, or zero.
func (h *History) present(epoch int64) int {
	if e, known := h.best(epoch); known {
		return e.Counted + e.Idle
	}
	return 0
}

// best returns the node's own answer for an epoch, be it final or not, or else the best that it has found.
func (h *History) best(epoch int64) (Entry, bool) {
	if e, ok := h.host.Best(epoch); ok {
		return e, true
	}
	if e, ok := h.Get(epoch); ok {
		return e, true
	}
	e, ok := h.found[epoch]
	return e, ok
}

// newest returns the latest answer of the last few epochs.
func (h *History) newest() (e Entry, known bool) {
	open := h.epochs.At(h.host.Now.Wall)
	for epoch := open - 1; epoch > open-minEpochs && !known; epoch-- {
		e, known = h.best(epoch)
	}
	return e, known
}

// hasRisen reports whether an epoch counts many more nodes than the one before.
func (h *History) hasRisen(epoch int64) bool {
	e, known := h.best(epoch)
	before, knownBefore := h.best(epoch - 1)
	return known && knownBefore && !total.NearlyAll(before.Counted, e.Counted)
}
