package body

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// Named returns a process's body that says whose claims it has, for as long as they are unpaid.
func (b *Body) Named(region, name string) *Body {
	named := *b
	named.period = b.period.Naming(summary.Debtor{Region: region, Name: name})
	return &named
}

// dropNames undoes Named in a body that is not shared yet. Only arrears knows whether the claims are paid. The debtor of Owing stays.
func (b *Body) dropNames() {
	if b.period != nil {
		b.period = b.period.Naming(slices.DeleteFunc(slices.Clone(b.period.Debtors()), func(d summary.Debtor) bool { return d.Name != "" })...)
	}
}

// Unawaited returns a process's body, of whose writes so many were taken while windows may not have waited for it. It may be nil.
func Unawaited(b *Body, writes int) *Body {
	if b == nil || writes == 0 {
		return b
	}
	amending := *b
	amending.own.amended.writes += int64(writes)
	return &amending
}

// WrittenOff returns a body that says only that some nodes were given up in the epochs from first to last, and will be until another.
func WrittenOff(first, last, until int64, nodes int) *Body {
	epochs := slices.Repeat([]summary.Arrears{{WrittenOff: nodes, StaysOff: nodes}}, int(last-first+1))
	if last == until {
		epochs[last-first].StaysOff = 0
	}
	return &Body{period: summary.InArrears(first, epochs)}
}

// arrears returns a body that counts and names the claims among processes' rows of one period which none of them pays, or nil if there are none.
func (f Figures) arrears(rows []settle.Row) (*Body, error) {
	names := map[ident.Prefix]namesRows{}
	for _, row := range rows {
		row, err := f.Turns.load(row)
		if err != nil {
			return nil, err
		}
		if head, _, _ := decodeHead(row.Body); head.claims != nil {
			names[row.ID.Prefix(ident.RangeDepth)] = nil
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	for _, row := range rows {
		if others, ok := names[row.ID.Prefix(ident.RangeDepth)]; ok {
			b, err := f.decode(row, selection{metrics: []string{" "}})
			if err != nil {
				return nil, err
			}
			names[row.ID.Prefix(ident.RangeDepth)] = append(others, b)
		}
	}
	first, last := f.span(rows[0].Period)
	epochs := make([]summary.Arrears, last-first+1)
	var debtors []summary.Debtor
	for node, bodies := range names {
		debtor, owes := bodies.debtor(node), false
		isOffNext := 1 // Only its claim says so of the next period.
		for i := range slices.Backward(epochs) {
			a, sum := bodies.arrearsIn(first+int64(i), node.First()), &epochs[i]
			a.StaysOff, isOffNext = a.StaysOff*isOffNext, a.WrittenOff
			sum.Awaited, sum.Lasting, sum.WrittenOff, sum.StaysOff = sum.Awaited+a.Awaited, sum.Lasting+a.Lasting, sum.WrittenOff+a.WrittenOff, sum.StaysOff+a.StaysOff
			owes, debtor.Lasting = owes || a.Awaited+a.Lasting > 0, debtor.Lasting || a.Lasting > 0
		}
		if owes {
			debtors = append(debtors, debtor)
		}
	}
	if !slices.ContainsFunc(epochs, func(a summary.Arrears) bool { return a != summary.Arrears{} }) {
		return nil, nil
	}
	return &Body{period: summary.InArrears(first, epochs).Naming(debtors...)}, nil
}

// Owing implements settle.Figures.
func (f Figures) Owing(key settle.Key) []byte {
	first, last := f.span(key.Within())
	owed := summary.InArrears(first, slices.Repeat([]summary.Arrears{{Awaited: 1}}, int(max(last-first, 0)+1)))
	if key.Level == settle.Process {
		owed = owed.Naming(summary.Debtor{Nodes: key.ID.Prefix(ident.RangeDepth)})
	}
	return (&Body{period: owed}).Bytes()
}

// Nothing implements settle.Figures.
func (f Figures) Nothing(p settle.Period) []byte {
	first, _ := f.span(p)
	return Nothing(first).Bytes()
}

// namesRows are those of one name in one period.
type namesRows []*Body

func (rows namesRows) debtor(node ident.Prefix) (d summary.Debtor) {
	for _, b := range rows {
		if b.period != nil && b.period.Debtors() != nil {
			d = b.period.Debtors()[0]
		}
	}
	d.Nodes = node
	return d
}

// arrearsIn counts the disks that the rows claim in an epoch, and lack. A name is written off once, however many disks it had.
func (rows namesRows) arrearsIn(epoch int64, id ident.ID) (a summary.Arrears) {
	disks := map[uint32]ClaimKind{}
	for _, claimant := range rows {
		for _, c := range claimant.claims {
			switch {
			case !c.has(epoch) || rows.claim(epoch, c.Disk, Waived) || rows.deliver(epoch, id, c.Disk):
			case rows.claim(epoch, c.Disk, GivenUp) || rows.cover(epoch, id, func(t Tenure) bool { return t.Disk == 0 }):
				if a.WrittenOff = 1; c.has(epoch + 1) {
					a.StaysOff = 1
				}
			default:
				disks[c.Disk] = max(disks[c.Disk], c.Kind)
			}
		}
	}
	for _, kind := range disks {
		if kind != Held {
			a.Awaited++
		}
		if kind != Owed {
			a.Lasting++
		}
	}
	return a
}

// claim reports whether any row has a claim of some kind on a disk.
func (rows namesRows) claim(epoch int64, disk uint32, kind ClaimKind) bool {
	return slices.ContainsFunc(rows, func(b *Body) bool {
		return slices.ContainsFunc(b.claims, func(c Claim) bool { return c.Kind == kind && c.Disk == disk && c.has(epoch) })
	})
}

// cover reports whether a row whose tenure passes a test covers the name's id.
func (rows namesRows) cover(epoch int64, id ident.ID, by func(Tenure) bool) bool {
	return slices.ContainsFunc(rows, func(b *Body) bool {
		t, ran := b.Tenure()
		return ran && b.period != nil && b.Covers(epoch).Has(id) && by(t)
	})
}

// deliver reports whether the rows have those of a claim's disk.
func (rows namesRows) deliver(epoch int64, id ident.ID, disk uint32) bool {
	seeks := func(seeker uint32) bool {
		return slices.ContainsFunc(rows, func(b *Body) bool {
			return b.tenure.Disk == seeker && slices.ContainsFunc(b.claims, func(c Claim) bool { return c.Disk == 0 && c.has(epoch) })
		})
	}
	return rows.cover(epoch, id, func(t Tenure) bool { return t.Disk != 0 && (t.Disk == disk || disk == 0 && !seeks(t.Disk)) })
}
