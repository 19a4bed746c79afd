package own

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle/body"
)

// The vacant ids that a small fleet has covered count for nothing in an epoch that turns out to have had more nodes (summary.SmallFleets).
// So a node that learns of such nodes covers those epochs again.

const smallFleetStream = "small"

// smallFleet has, for each of summary.SmallFleets, the epochs whose covers the node has marked with that size.
type smallFleet [len(summary.SmallFleets)]markedEpochs

// markedEpochs is zero if there are none. Last is zero while the run goes on.
type markedEpochs struct{ first, last int64 }

// fleetSize returns the index in summary.SmallFleets that the fleet has never passed, or else their number.
func (b *Book) fleetSize() int {
	if b.host.MostNodes == nil {
		return len(summary.SmallFleets)
	}
	size, _ := slices.BinarySearch(summary.SmallFleets[:], b.host.MostNodes())
	return size
}

// vouching returns a function that says in a body how far the vacant ids that are known now can be trusted.
func (b *Book) vouching() func(*body.Body) *body.Body {
	if size := b.fleetSize(); size < len(summary.SmallFleets) {
		return func(covering *body.Body) *body.Body { return covering.OfSmallFleet(size, b.host.ID) }
	}
	return func(covering *body.Body) *body.Body { return covering }
}

// noteFleet is called before an epoch's vacant ids are covered.
func (b *Book) noteFleet(epoch int64) {
	a, size, before := &b.attendance, b.fleetSize(), b.attendance.small
	for i := range a.small {
		m := &a.small[i]
		if i == size || m.first == 0 {
			continue
		}
		if m.last == 0 {
			m.last = epoch
		}
		// A fleet too large to name may have had all its nodes for long, but only if it has just been met.
		switch from := max(b.host.Outgrew(summary.SmallFleets[i]), 0); {
		case m.last < epoch-lateEpochs(b.host.Epochs):
			*m = markedEpochs{}
		case from > m.last || from == 0 && m.last < epoch-b.epochsIn(time.Hour):
		case from-1 <= m.first:
			a.uncovered, *m = earliest(a.uncovered, max(m.first, epoch-lateEpochs(b.host.Epochs))), markedEpochs{}
		default:
			a.uncovered, m.last = earliest(a.uncovered, from-1), from-2
		}
	}
	if size < len(a.small) {
		a.small[size] = markedEpochs{first: earliest(a.small[size].first, earliest(a.uncovered, epoch))}
	}
	if a.small != before {
		b.logAttendance()
		state := binary.AppendVarint(nil, int64(b.host.Epochs.Length))
		for _, m := range a.small {
			state = binary.AppendVarint(binary.AppendVarint(state, m.first), m.last)
		}
		b.log.Snapshot(smallFleetStream, 1, state)
	}
}

func (b *Book) recallSmallFleet(epochs clock.Epochs) {
	_, state, _ := b.log.ReadSnapshot(smallFleetStream) // The reader fails too.
	if r := wire.NewReader(state); r.Varint() == int64(epochs.Length) {
		for i := range b.attendance.small {
			b.attendance.small[i] = markedEpochs{r.Varint(), r.Varint()}
		}
	}
}
