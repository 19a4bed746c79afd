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
	first, nearlyAll, together := h.first(), true, false
	for epoch := h.epochs.At(now) - 1; epoch > last || !u.lasting; epoch-- {
		e, known := h.best(epoch)
		if !known && epoch >= last {
			continue
		}
		if !known { // A fleet that has been together since it began has nothing to merge.
			born := epoch < first
			return unity{u.whole || born && nearlyAll, u.lasting || born && together}
		}
		present := e.Counted + e.Idle
		hasGrown := together && total.NearlyAll(present, e.Expected)
		if !hasGrown && !total.Majority(present, running) {
			break
		}
		together, nearlyAll = true, nearlyAll && (hasGrown || total.NearlyAll(present, running))
		u.whole, u.lasting = u.whole || nearlyAll && epoch <= last+1, h.epochs.Close(epoch)+min(mergesIn, 3*h.epochs.Length) <= now
	}
	return u
}

// first returns the oldest epoch of which the node has any final answer.
func (h *History) first() int64 {
	first := Ever.Last
	if len(h.entries) > 0 {
		first = h.entries[0].Epoch
	}
	for epoch := range h.found {
		first = min(first, epoch)
	}
	return first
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
