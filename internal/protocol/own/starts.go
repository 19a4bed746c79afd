package own

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
)

// maxStarts is how many are kept of one feeder: the earliest, and the latest.
const maxStarts = 4

// A start is the position from which a feeder would go on if the agent gave it none.
// It is logged, since the agent may need minutes to answer and may crash meanwhile.
// It holds unless a write of that feeder was taken after it, or may have been. Several are kept, since such a write can come to light later.
type start struct {
	position string
	// It was noted by the process boot, in the epoch at and at some wall time.
	boot uint32
	at   int64
	wall time.Duration
}

// NoteStart keeps a position after which a feeder has sent nothing. Only its first counts, and none once it has written to this process.
func (b *Book) NoteStart(id, position string) {
	t := &b.feeders
	f := t.admit(id)
	if t.isInherited(f) && !slices.ContainsFunc(f.starts, func(s start) bool { return s.boot == b.host.Boot }) {
		f.setStarts(append(f.starts, start{position, b.host.Boot, b.open, b.host.Now.Wall}))
		t.changed = true
		t.save(b.log)
	}
}

// goesOnFrom returns the position of the feeder's last write, or else its earliest start, or else nothing.
func (f *feeder) goesOnFrom() string {
	if f.position == "" && len(f.starts) > 0 {
		return f.starts[0].position
	}
	return f.position
}

// setStarts keeps those from after the feeder's last write.
func (f *feeder) setStarts(starts []start) {
	f.starts = nil
	for _, s := range starts {
		if s.at >= f.at && !slices.Contains(f.starts, s) {
			f.starts = append(f.starts, s)
		}
	}
	slices.SortFunc(f.starts, func(a, b start) int { return cmp.Compare(a.wall, b.wall) })
	if n := len(f.starts); n > maxStarts {
		f.starts = slices.Delete(f.starts, maxStarts-1, n-1)
	}
}

func appendStarts(b []byte, starts []start) []byte {
	b = wire.AppendInt(b, len(starts))
	for _, s := range starts {
		b = binary.AppendVarint(binary.AppendVarint(binary.BigEndian.AppendUint32(wire.AppendBytes(b, s.position), s.boot), s.at), int64(s.wall))
	}
	return b
}

func readStarts(r *wire.Reader) (starts []start) {
	for range r.Int(maxStarts) {
		starts = append(starts, start{string(r.Bytes(MaxPosition)), r.Uint32(), r.Varint(), time.Duration(r.Varint())})
	}
	return starts
}
