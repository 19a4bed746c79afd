package sim

import (
	"slices"
	"time"

	"peerstat/internal/protocol/link"
)

// repeatsWithin is how far back a machine that is heard again is looked for. A seed hears too many to search them all.
const repeatsWithin = 64

// noteHeard records a new node's datagram in check.Process.Heard, if the receiver has no cause to drop it or pass it on.
func (m *machine) noteHeard(e event) {
	if !e.fromNewcomer || e.fromPort != port || !link.IsDirect(e.payload) {
		return
	}
	now := m.clock().Wall
	sent, fresh := link.SentAt(e.payload, now)
	epochs := m.shard.world.s.Calendar()
	epoch := epochs.At(m.shard.now)
	if !fresh || sent > now+500*time.Millisecond || epochs.At(m.shard.now+m.offset) != epoch {
		return
	}
	if m.life.Heard == nil {
		m.life.Heard = map[int64][]int32{}
	}
	if heard := m.life.Heard[epoch]; !slices.Contains(heard[max(len(heard)-repeatsWithin, 0):], e.from) {
		m.life.Heard[epoch] = append(heard, e.from)
	}
}
