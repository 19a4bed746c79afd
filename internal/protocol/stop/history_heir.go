package stop

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/link"
)

// The last node with the history may stop while the only other process is still joining. A stop cannot tell whether its
// disk will last, so while nobody has taken the history it waits for any peer that it hears and that is not stopping too.

// Such a peer may be silent for heirLull, as it waits for others that have gone. One that never joins holds a stop up for heirJoinsIn.
const heirLull, heirJoinsIn = 3 * time.Second, 15 * time.Second

// seekHistoryHeir knocks at the peers that have been heard, until one is known to stay. It returns when it next has work.
func (m *Machine) seekHistoryHeir() time.Duration {
	h := &m.handOver
	if !m.host.Records.HistoryUntaken() || h.hasStayer() {
		return clock.Never
	}
	if at := m.exit.began + shareAfter; m.now.Mono < at {
		return at
	}
	for _, to := range h.heirs {
		if to.heardAt == 0 || to.closed {
			continue
		}
		if m.knock(to); to.knock.Acked() {
			m.noteStays(to)
		}
	}
	return clock.Never
}

func (h *handOver) hasStayer() bool {
	return slices.ContainsFunc(h.heirs, func(to *heir) bool { return to.stays && !to.closed })
}

// knock asks a peer whether it would take anything. One that has yet to join is asked until it has.
func (m *Machine) knock(to *heir) {
	if to.knock == nil {
		to.knock = m.link.Deliver(to.Peer, link.KindHandOver, handOverNote(knocks), link.Eager, m.exit.limit())
	}
}

// historyAwaitedUntil returns how long a stop waits for a peer to take the history, or zero.
// One that was heard only as the stop began may have been on its way out.
func (m *Machine) historyAwaitedUntil() (until time.Duration) {
	if !m.host.Records.HistoryUntaken() {
		return 0
	}
	for _, to := range m.handOver.heirs {
		if !to.closed && (to.stays || to.heardAt >= m.exit.began+shareAfter) {
			until = max(until, to.heardAt+heirLull)
		}
	}
	return min(until, m.exit.began+heirJoinsIn)
}
