package summary

import (
	"encoding/binary"

	"peerstat/internal/base/wire"
)

// counterKind has a weight and nothing else.
type counterKind struct{}

func (counterKind) count(b *Batch) int { return len(b.Counters) }

func (counterKind) list(ws []write, b *Batch) []write {
	for name, v := range b.Counters {
		ws = append(ws, write{Key: Key{Counter, name}, amount: v})
	}
	return ws
}

func (counterKind) complete(w *write, _ *Batch) error { return w.checkRoom(0) }

func (counterKind) appendWrite(b []byte, w *write) []byte { return binary.AppendUvarint(b, w.amount) }

func (counterKind) readWrite(r *wire.Reader, w *write) { w.amount = r.Uvarint() }

func (counterKind) freeze(c *cell) (uint64, digest) { return c.amount, nil }

func (counterKind) readFigures(r *wire.Reader, _ bool) (uint128, digest) { return readUint128(r), nil }
