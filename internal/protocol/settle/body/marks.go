package body

import (
	"cmp"
	"encoding/binary"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// maxMarkBytes is about the most that a body's marks take: nearly all that a row has beside its figures, which is
// room for the longest position of every feeder. The oldest go first. e10c37fd keeps only leastMarkBytes.
const maxMarkBytes, leastMarkBytes = settle.MaxBody - summary.MaxPeriodSize - 64<<10, 64 << 10

// Mark is what a process knew of one of its feeders at the end of an epoch. It is for the node's later processes, which may lack
// that one's log. Only a process's own rows have marks, and of each feeder only the latest.
type Mark struct {
	Feeder string
	Epoch  int64
	State  []byte
}

// Marked returns a body with some marks of an epoch. The given one may be nil.
func Marked(b *Body, epoch int64, marks []Mark) *Body {
	if len(marks) == 0 {
		return b
	}
	marked := *cmp.Or(b, &Body{period: summary.Empty(epoch)})
	marked.marks = latest(slices.Concat(marked.marks, marks))
	return &marked
}

// Marks returns the body's, the oldest first. They must not be changed.
func (b *Body) Marks() []Mark { return b.marks }

// MarksAreFull reports whether some may have been left out.
func (b *Body) MarksAreFull() bool {
	bytes := 0
	for _, m := range b.marks {
		bytes += m.size()
	}
	return bytes >= leastMarkBytes
}

func (m Mark) size() int {
	const overhead = 8
	return len(m.Feeder) + len(m.State) + overhead
}

// latest keeps each feeder's last mark, as far as there is room.
func latest(marks []Mark) (kept []Mark) {
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.Epoch, b.Epoch) })
	seen, bytes := map[string]bool{}, 0
	for _, m := range slices.Backward(marks) {
		if !seen[m.Feeder] && bytes < maxMarkBytes {
			kept, seen[m.Feeder], bytes = append(kept, m), true, bytes+m.size()
		}
	}
	slices.Reverse(kept)
	return kept
}

func appendMarks(b []byte, marks []Mark) []byte {
	b = wire.AppendInt(b, len(marks))
	for _, m := range marks {
		b = wire.AppendBytes(binary.AppendVarint(wire.AppendBytes(b, m.Feeder), m.Epoch), m.State)
	}
	return b
}

func readMarks(r *wire.Reader) (marks []Mark) {
	for range r.Int(min(r.Len(), maxMarkBytes)) {
		marks = append(marks, Mark{string(r.Bytes(r.Len())), r.Varint(), r.Bytes(r.Len())})
	}
	return marks
}
