package own

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// A node whose clock jumps ahead says that it sat out the epochs between. If the clock comes back, those epochs are still to come,
// and the rows would speak for the node while it is cut off. So it replaces them with heavier ones that say nothing.

// maxAbsences bounds the latest ones that are remembered.
const maxAbsences = 16

// amendment names the rows that were made at one time for the epochs from first to last.
type amendment struct {
	boot        uint32
	first, last int64
	madeAt      time.Duration
}

// absence is an amendment that covers the node's id, or the vacant ones around it.
type absence struct {
	amendment
	// withdrawnBy is the last process to have replaced its rows, or zero. Those are not logged, so each does it again.
	withdrawnBy uint32
}

// excuse is amend for the rows of an absence.
func (b *Book) excuse(first, last int64, of func(first, last int64) *body.Body) {
	a := &b.attendance
	a.absences = append(a.absences[max(len(a.absences)+1-maxAbsences, 0):], absence{amendment: b.amend(b.host.ID, first, last, of)})
}

// withdrawAbsences takes back what the node has said of an epoch that closes only now, and of those after it.
func (b *Book) withdrawAbsences(epoch int64) {
	a, from := &b.attendance, epoch
	a.absences = slices.DeleteFunc(a.absences, func(o absence) bool { return o.withdrawnBy != 0 && o.last < epoch })
	for i, o := range a.absences {
		if epoch < o.first || epoch > o.last || o.withdrawnBy == b.host.Boot|1 {
			continue
		}
		a.absences[i].withdrawnBy = b.host.Boot | 1
		o.eachRow(b.host.ID, b.host.Epochs, func(key settle.Key, first, last int64) {
			if last >= epoch {
				from, b.amends = min(from, first), append(b.amends, settle.Row{Key: key, Weight: 2, Body: body.Nothing(first).Bytes()})
			}
		})
	}
	b.makeUp(from, epoch-1) // The first of those rows had epochs that have passed.
}

// isAhead reports whether an epoch lies past the time that the clock has come back to.
func (a *attendance) isAhead(epoch int64) bool {
	return slices.ContainsFunc(a.absences, func(o absence) bool { return o.withdrawnBy != 0 && epoch > o.last })
}

func appendAbsences(b []byte, absences []absence) []byte {
	for _, o := range absences {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, o.boot), o.withdrawnBy)
		b = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, o.first), o.last), int64(o.madeAt))
	}
	return b
}

func readAbsences(r *wire.Reader) (absences []absence) {
	for r.Len() > 0 && r.Err() == nil {
		var o absence
		o.boot, o.withdrawnBy, o.first, o.last, o.madeAt = r.Uint32(), r.Uint32(), r.Varint(), r.Varint(), time.Duration(r.Varint())
		absences = append(absences, o)
	}
	return absences
}
