package recall

import (
	"encoding/binary"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
)

// A node's host saves the totals that the node offers to peers, and gives them to its next process. That one keeps them in trust
// (trust.go). So a disk is one more source of a refill, and what it has becomes an answer only if the fleet has no better.

const savedVersion = 1

// Edition differs between two entries of an epoch if their totals or their stripes do.
type Edition struct {
	digest uint64
	weight
}

// Edition returns what tells whether a saved entry is out of date.
func (e Entry) Edition() Edition { return Edition{e.Digest, e.stock().weight} }

// Save encodes an entry of epochs of some length.
func (e Entry) Save(epochs clock.Epochs) []byte {
	return e.appendStated(e.appendLeast(e.append(binary.AppendVarint([]byte{savedVersion}, int64(epochs.Length)))))
}

// ReadSaved reads what Save returned. It refuses an entry of epochs of another length, whose number means another time.
func ReadSaved(b []byte, epochs clock.Epochs) (Entry, bool) {
	r := wire.NewReader(b)
	if r.Byte() != savedVersion || r.Varint() != int64(epochs.Length) {
		return Entry{}, false
	}
	e, ok := readEntry(r)
	e.readLeast(r)
	e.readStated(r)
	return e, ok && r.Err() == nil
}

// Restore takes an earlier process's Stock.
func (sv *Service) Restore(entries []Entry) {
	for _, e := range entries {
		e.Own = false
		sv.history.trust.Add(e)
	}
}
