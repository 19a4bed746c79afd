package own

import (
	"encoding/binary"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
)

// A clock that goes back brings a node to epochs that it has delivered. It must not be counted in them again, and what it adds
// is an amendment. The log has only the last few rows, so the earlier epochs are saved, each time that a run of them begins.

const deliveredStream = "delivered"

// HasDelivered reports whether the node has closed a page of an epoch, in this process or an earlier one.
func (b *Book) HasDelivered(epoch int64) bool { return b.attendance.accounted.Has(epoch) }

// saveDelivered is told of the epoch with which a run begins.
func (b *Book) saveDelivered(since int64) {
	accounted := &b.attendance.accounted
	earlier := accounted.Between(since-lateEpochs(b.host.Epochs), accounted.Last())
	b.log.Snapshot(deliveredStream, 1, earlier.Append(binary.AppendVarint(binary.AppendVarint(nil, int64(b.host.Epochs.Length)), since)))
}

// recallDelivered adds the epochs before the first that the log's rows show, which is zero if they show none.
func (b *Book) recallDelivered(logged int64, epochs clock.Epochs) {
	_, state, _ := b.log.ReadSnapshot(deliveredStream) // The reader fails too.
	r := wire.NewReader(state)
	if length, since, earlier := r.Varint(), r.Varint(), clock.ReadEpochSet(r); r.Err() == nil && length == int64(epochs.Length) {
		if !earlier.Has(logged) { // Otherwise those rows are from before the clock went back.
			earlier.Add(since, logged)
		}
		b.attendance.accounted.AddAll(earlier.Between(0, logged-1))
	}
}
