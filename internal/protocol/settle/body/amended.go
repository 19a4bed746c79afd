package body

import (
	"encoding/binary"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
)

// maxWrites keeps sums of stored counts from overflowing.
const maxWrites = 1 << 50

// amendments accounts for the writes that no window waits for, such as dated ones.
//
// Covers show that metric shard 0 has every awaited row, so another shard with the same count has the same rows. No cover speaks for
// amendments: two shards may have as many of them, and different ones. So checksums of their sources are compared too.
type amendments struct {
	// writes is how many there are. Of the metric shards, only shard 0 has it.
	writes int64
	// sent and held are checksums of the amendments among the counts of the same names in account.
	sent, held [settle.MetricShards]uint32
}

func (a *amendments) add(more amendments) {
	a.writes += more.writes
	for i := range a.sent {
		a.sent[i], a.held[i] = a.sent[i]+more.sent[i], a.held[i]+more.held[i]
	}
}

// Amending returns a process's body, whose readings came in so many writes that no window waits for. The source is that of its row.
func Amending(b *Body, writes int, source settle.Source) *Body {
	amending, checksum := *b, uint32(ident.Mix(source.ID.Node, uint64(source.ID.Region), uint64(source.Boot)))|1
	a := &amending.own.amended
	a.writes += int64(writes)
	for i, count := range b.own.sent {
		a.sent[i], a.held[i] = checksum*uint32(count), checksum*uint32(count)
	}
	return &amending
}

// eachChecksum yields those that the account's counts allow to be other than zero.
func (a *account) eachChecksum(yield func(*uint32) bool) {
	for i := range a.sent {
		if a.sent[i] > 0 && !yield(&a.amended.sent[i]) || a.held[i] > 0 && !yield(&a.amended.held[i]) {
			return
		}
	}
}

func (b *Body) appendAmended(section []byte) []byte { return b.own.appendAmended(section) }
func (b *Body) readAmended(section *wire.Reader)    { b.own.readAmended(section) }

func (a *account) appendAmended(section []byte) []byte {
	if a.amended == (amendments{}) {
		return section
	}
	section = binary.AppendUvarint(section, uint64(a.amended.writes))
	for checksum := range a.eachChecksum {
		section = binary.BigEndian.AppendUint32(section, *checksum)
	}
	return section
}

func (a *account) readAmended(section *wire.Reader) {
	a.amended.writes = int64(section.Uvarint() % maxWrites)
	for checksum := range a.eachChecksum {
		*checksum = section.Uint32()
	}
}
