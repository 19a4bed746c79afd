package body

import (
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/settle"
)

// maxLateNames is how many late rows a sum names. One that has more names none, and takes no graft.
const maxLateNames = 4096

// lateNames are the late rows that a sum has, in order. The zero value says nothing, as the sums of e10c37fd do.
type lateNames struct {
	names []settle.Part
	// all is set if the sum has no others.
	all bool
}

// namesOf names a process's row if it has readings, and may be of late writes.
func namesOf(row settle.Row, head *Body) lateNames {
	if row.Weight >= settle.OnTime || head.own.total() == 0 {
		return lateNames{all: true}
	}
	return lateNames{[]settle.Part{row.Part()}, true}
}

func lateOf(parts []*Body) lateNames {
	sum := lateNames{all: true}
	for _, part := range parts {
		sum.names, sum.all = append(sum.names, part.late.names...), sum.all && part.late.all
	}
	slices.SortFunc(sum.names, settle.Part.Compare)
	if sum.names = slices.Compact(sum.names); len(sum.names) > maxLateNames {
		return lateNames{}
	}
	return sum
}

// flag takes the place of a live row's stripes. So it costs no byte, and e10c37fd clears it in any sum from which it drops the names.
func (l lateNames) flag() int {
	if l.all {
		return 1 + min(len(l.names), 1)
	}
	return 0
}

func (l lateNames) append(head []byte) []byte {
	if l.names == nil {
		return head
	}
	return settle.AppendParts(head, l.names)
}

func (b *Body) readLate(head *wire.Reader) {
	if b.late.all = b.stripes > 0 && b.live.total() == 0; head.Len() == 0 {
		return
	}
	if b.late.names = settle.ReadParts(head, maxLateNames); !slices.IsSortedFunc(b.late.names, settle.Part.Compare) {
		head.Fail("names are out of order")
	}
}

// Late implements settle.Figures.
func (Figures) Late(row settle.Row) (names []settle.Part, all bool) {
	head, _, r := decodeHead(row.Body)
	if r.Err() != nil {
		return nil, false
	}
	if row.Level == settle.Process {
		head.late = namesOf(row, head)
	}
	return head.late.names, head.late.all
}

// Graft implements settle.Figures. It leaves out the rows that count their process, as those of e10c37fd may: the sum could have other minutes of theirs.
func (f Figures) Graft(sum settle.Row, late []settle.Row) (settle.Row, error) {
	defer f.Turns.Take(len(sum.Body) + bytesOf(late))()
	grown, err := Decode(sum.Body)
	for _, row := range late {
		scion := f.decode(row, selection{})
		if err != nil || scion.CountsNodes() {
			continue
		}
		if scion = (&Body{period: scion.period, region: scion.region, own: scion.own, late: namesOf(row, scion)}); sum.Level > settle.Cluster && scion.period != nil {
			scion.period, scion.own = scion.period.Slice(int(sum.Slice)), scion.own.slice(int(sum.Slice))
		}
		if sum.Level > settle.Region {
			scion.leaveRegion(row.ID.Region)
		}
		grown, err = Sum(grown, scion)
		sum.Weight += row.Weight
	}
	sum.Body, err = encode(grown, err)
	return sum, err
}
