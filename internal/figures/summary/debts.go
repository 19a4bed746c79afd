package summary

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// maxDebtors is how many are listed. The others are only counted.
const maxDebtors = 32

// Debtor is a node, or a whole region, whose rows some epochs lack.
type Debtor struct {
	// Nodes has ident.RangeDepth for a node, and ident.RegionDepth for a region.
	Nodes ident.Prefix
	// Name and Region are empty unless a row has them.
	Name, Region string
	// Lasting is set if it may have writes for any later epoch too.
	Lasting bool
}

// Debts says whom some epochs wait for. It is immutable, and nil for nobody.
type Debts struct {
	// Nodes is the most that any one epoch is known to wait for.
	Nodes int
	// Debtors are the first few: the lasting ones, and then by id.
	Debtors []Debtor
}

// Union returns the debts of both.
func (d *Debts) Union(other *Debts) *Debts {
	if d == nil || other == nil {
		return cmp.Or(d, other)
	}
	return &Debts{max(d.Nodes, other.Nodes), firstDebtors(slices.Concat(d.Debtors, other.Debtors))}
}

// Lasting returns the debts that keep later epochs open. Call it only if there are any.
func (d *Debts) Lasting() *Debts {
	return &Debts{1, slices.DeleteFunc(slices.Clone(cmp.Or(d, new(Debts)).Debtors), func(o Debtor) bool { return !o.Lasting })}
}

// Count returns how many nodes are awaited at least.
func (d *Debts) Count() int {
	if d == nil {
		return 0
	}
	return max(d.Nodes, len(d.Debtors))
}

// firstDebtors merges what is said of each, and keeps as many as are listed.
func firstDebtors(all []Debtor) (merged []Debtor) {
	slices.SortFunc(all, func(a, b Debtor) int { return a.Nodes.Compare(b.Nodes) })
	for _, d := range all {
		if n := len(merged) - 1; n >= 0 && merged[n].Nodes == d.Nodes {
			was := merged[n]
			merged[n] = Debtor{d.Nodes, max(was.Name, d.Name), max(was.Region, d.Region), was.Lasting || d.Lasting}
		} else {
			merged = append(merged, d)
		}
	}
	slices.SortStableFunc(merged, func(a, b Debtor) int { return oneIf(b.Lasting) - oneIf(a.Lasting) })
	return merged[:min(len(merged), maxDebtors)]
}

// uncovered returns the debtors that a cover shows. Nodes cover the vacant ids up to their neighbours, so each gap begins and ends with one.
func uncovered(cover ident.Ranges, lasting bool) (debtors []Debtor) {
	for first, last := range cover.Gaps() {
		isRegions := first.Node == 0 && last.Node == ^uint64(0) || first.Region != last.Region
		for i, id := range [...]ident.ID{first, last} {
			switch isEnd := id.Node == -uint64(i); {
			case !isEnd:
				debtors = append(debtors, Debtor{Nodes: id.Prefix(ident.RangeDepth), Lasting: lasting})
			case isRegions && id.Region != -uint32(i):
				debtors = append(debtors, Debtor{Nodes: id.Prefix(ident.RegionDepth), Lasting: lasting})
			}
		}
	}
	return firstDebtors(debtors)
}

// Naming returns the period with other debtors. They are those of claims, which its covers do not show.
func (p *Period) Naming(debtors ...Debtor) *Period {
	named := *p
	named.debtors = firstDebtors(debtors)
	return &named
}

// Debtors returns what Naming gave the period, or its parts.
func (p *Period) Debtors() []Debtor { return p.debtors }

// owedTwice returns how many of the nodes that an epoch lacks are also awaited for a row that cannot be read. Such a debtor has no name.
func (p *Period) owedTwice(epoch int64, lacked int) (nodes int) {
	for _, d := range p.debtors {
		nodes += oneIf(d.Name == "" && !d.Lasting && !p.Covers(epoch).Has(d.Nodes.First()))
	}
	return min(nodes, lacked, at(p, p.nodes, epoch).awaited)
}

// addDebts gives a census of the processes' own period what that says of the nodes which have not delivered.
func (c *Census) addDebts(own *Period, lacks func(epoch int64) int) {
	var sum Census
	for epoch := c.First; epoch <= c.Last(); epoch++ {
		a, lacked := at(own, own.nodes, epoch), lacks(epoch)
		lapses := a.Lapsing > 0 && lacked > 0
		next := Census{Epochs: 1, Lapses: oneIf(lapses || a.lasting > 0), WrittenOff: a.writtenOff, offAtFirst: a.writtenOff, staysOff: a.staysOff}
		if nodes := max(lacked+a.awaited-own.owedTwice(epoch, lacked), a.lasting); nodes > 0 {
			next.Debts = &Debts{min(nodes, MaxNodes), firstDebtors(append(uncovered(own.Covers(epoch), lapses), own.debtors...))}
		}
		sum = sum.then(next)
	}
	c.Lapses, c.Debts, c.WrittenOff, c.offAtFirst, c.staysOff = sum.Lapses, sum.Debts, sum.WrittenOff, sum.offAtFirst, sum.staysOff
}

// debtsThen is then for the debts and the write-offs. A node that is written off on both sides of the seam counts once.
func (c *Census) debtsThen(first, next Census) {
	c.Debts, c.WrittenOff = first.Debts.Union(next.Debts), min(first.WrittenOff+next.WrittenOff-min(first.staysOff, next.offAtFirst), MaxNodes)
	if first.Epochs == 0 {
		c.offAtFirst = next.offAtFirst
	}
	if next.Epochs > 0 {
		c.staysOff = next.staysOff
	}
}

func appendDebtors(b []byte, debtors []Debtor) []byte {
	for _, d := range debtors {
		b = wire.AppendBool(wire.AppendBytes(wire.AppendBytes(d.Nodes.Append(b), d.Name), d.Region), d.Lasting)
	}
	return b
}

// readDebtors reads up to the end of a section.
func readDebtors(r *wire.Reader) (debtors []Debtor) {
	for r.Len() > 0 && r.Err() == nil && len(debtors) < maxDebtors {
		debtors = append(debtors, Debtor{ident.ReadPrefix(r), string(r.Bytes(ident.MaxName)), string(r.Bytes(ident.MaxName)), r.Bool()})
	}
	return debtors
}

func (c *Census) hasDebts() bool { return c.Debts != nil || c.WrittenOff > 0 }

func (c *Census) appendDebts(b []byte) []byte {
	d := cmp.Or(c.Debts, new(Debts))
	for _, n := range []int{c.WrittenOff, c.offAtFirst, c.staysOff, d.Nodes} {
		b = wire.AppendInt(b, n)
	}
	return appendDebtors(b, d.Debtors)
}

func (c *Census) readDebts(r *wire.Reader) {
	c.WrittenOff, c.offAtFirst, c.staysOff = r.Int(MaxNodes), r.Int(MaxNodes), r.Int(MaxNodes)
	if nodes := r.Int(MaxNodes); nodes > 0 {
		c.Debts = &Debts{nodes, readDebtors(r)}
	}
}
