package summary

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// A period's cover of an epoch is the ids that have nothing more to deliver for it: those of its own nodes, and those at which
// some node knows that no other ran. Covers add up as sets, so no node can make up for another. An epoch is owed nothing
// once its cover has all ids. A cover that grows too long loses ranges, which errs towards owing.
//
// A fleet takes every id that it does not know for vacant. That holds only if no other fleet turns out to have run at the time.
// So a small one, such as a new site before it is linked, marks its covers with its size. An epoch that had more nodes trusts only its own ids.

// SmallFleets are the sizes by which covers are marked.
var SmallFleets = [...]int{1, 3, 7, 15}

// sureCovers has, for each of SmallFleets, the covers without the vacant ids of fleets up to that size. It is nil where those are as for the size before.
type sureCovers [len(SmallFleets)][]ident.Ranges

func (s sureCovers) each(change func([]ident.Ranges) []ident.Ranges) sureCovers {
	for i, covers := range s {
		if covers != nil {
			s[i] = change(covers)
		}
	}
	return s
}

func (s sureCovers) append(b []byte) []byte {
	for size, covers := range s {
		if covers != nil {
			b = appendCovers(wire.AppendInt(b, size+1), covers)
		}
	}
	return b
}

// readSureCovers stops at a 0, after which a later release may add more.
func readSureCovers(r *wire.Reader, epochs int) (s sureCovers) {
	for r.Len() > 0 && r.Err() == nil {
		size := r.Int(len(s))
		if size == 0 {
			break
		}
		s[size-1] = readCovers(r, epochs)
	}
	return s
}

// Cover returns a period that has nothing but a cover for each epoch from first on.
func Cover(first int64, covers []ident.Ranges) *Period {
	p := &Period{first: first, nodes: make([]attendance, len(covers))}
	for _, ids := range covers {
		p.covers = append(p.covers, ids.Bounded())
	}
	return p
}

// Arrears counts the nodes whose rows one epoch lacks, in ways that its cover does not show.
type Arrears struct {
	// Awaited processes are owed, and Lasting ones keep later epochs open.
	Awaited, Lasting int
	// WrittenOff nodes have been given up. StaysOff are those of them that are in the next epoch too.
	WrittenOff, StaysOff int
}

// InArrears returns a period that has nothing but the arrears of each epoch from first on.
func InArrears(first int64, epochs []Arrears) *Period {
	p := &Period{first: first}
	for _, a := range epochs {
		p.nodes = append(p.nodes, attendance{awaited: a.Awaited, lasting: a.Lasting, writtenOff: a.WrittenOff, staysOff: a.StaysOff})
	}
	return p
}

// Covering returns the period with the same cover in each of its epochs.
func (p *Period) Covering(ids ident.Ranges) *Period {
	covering := *p
	covering.covers = slices.Repeat([]ident.Ranges{ids.Bounded()}, len(p.nodes))
	return &covering
}

// OfSmallFleet returns the period of a node whose fleet has never had more nodes than SmallFleets has at an index.
func (p *Period) OfSmallFleet(size int, id ident.ID) *Period {
	marked := *p
	marked.sure = sureCovers{}
	for _, ids := range p.covers {
		marked.sure[size] = append(marked.sure[size], ids.Intersect(id.Range()))
	}
	return &marked
}

// trusted returns the period without the vacant ids of each fleet that is too small for the nodes which an epoch expects, or its live answer counts.
func (p *Period) trusted(live *Period) *Period {
	if !slices.ContainsFunc(p.sure[:], func(covers []ident.Ranges) bool { return covers != nil }) {
		return p
	}
	trusted := *p
	trusted.covers = slices.Clone(p.covers)
	for i, a := range p.nodes {
		epoch := p.first + int64(i)
		fits, _ := slices.BinarySearch(SmallFleets[:], max(a.Nodes, at(live, live.nodes, epoch).counted))
		trusted.covers[i] = p.surelyCovers(fits-1, epoch)
	}
	return &trusted
}

// Covers returns the cover of an epoch.
func (p *Period) Covers(epoch int64) ident.Ranges { return at(p, p.covers, epoch) }

// UncoveredAfter returns the period with no cover in the epochs after one, or nil if it has none there.
func (p *Period) UncoveredAfter(epoch int64) *Period {
	kept := min(max(epoch+1-p.first, 0), int64(len(p.covers)))
	if !slices.ContainsFunc(p.covers[kept:], func(ids ident.Ranges) bool { return len(ids) > 0 }) {
		return nil
	}
	uncovered := *p
	cut := func(covers []ident.Ranges) []ident.Ranges {
		covers = slices.Clone(covers)
		clear(covers[kept:])
		return covers
	}
	uncovered.covers = cut(p.covers)
	uncovered.sure = p.sure.each(cut)
	return &uncovered
}

// addCovers gives a sum the covers of its parts.
func (p *Period) addCovers(parts []*Period) {
	if slices.ContainsFunc(parts, func(part *Period) bool { return part.covers != nil }) {
		p.covers = p.unions(parts, (*Period).Covers)
	}
	for size := range p.sure {
		if slices.ContainsFunc(parts, func(part *Period) bool { return part.sure[size] != nil }) {
			p.sure[size] = p.unions(parts, func(part *Period, epoch int64) ident.Ranges { return part.surelyCovers(size, epoch) })
		}
	}
}

// surelyCovers returns an epoch's cover without the vacant ids of fleets up to an index of SmallFleets, which may be -1.
func (p *Period) surelyCovers(size int, epoch int64) ident.Ranges {
	for ; size >= 0; size-- {
		if p.sure[size] != nil {
			return at(p, p.sure[size], epoch)
		}
	}
	return p.Covers(epoch)
}

// unions returns, for each epoch of a sum, the union of one kind of its parts' covers.
func (p *Period) unions(parts []*Period, cover func(*Period, int64) ident.Ranges) (covers []ident.Ranges) {
	var all ident.Ranges
	for i := range p.nodes {
		epoch := p.first + int64(i)
		if slices.ContainsFunc(parts, func(part *Period) bool { return !slices.Equal(cover(part, epoch), cover(part, epoch-1)) }) {
			all = nil
			for _, part := range parts {
				if more := cover(part, epoch); len(more) > 0 && !all.IsAll() {
					all = all.Union(more)
				}
			}
			all = all.Bounded()
		}
		covers = append(covers, all)
	}
	return covers
}

// owes returns how many nodes the processes' own period lacks in an epoch, of which a live answer has counted some.
// The cover says whether there are any, and the counts about how many.
func (p *Period) owes(epoch int64, e Expectation, live attendance) int {
	a, cover := at(p, p.nodes, epoch), p.Covers(epoch)
	if cover.IsAll() { // but for nodes whose names their neighbours had yet to learn, and processes whose names others cover
		return max(live.counted-a.counted-a.idle, live.awaiting-a.awaiting, 0)
	}
	return max(e.Nodes-a.counted-max(e.Stopped, a.idle), oneIf(cover != nil && e.Nodes+a.idle > 0))
}

// appendCovers writes runs of equal covers: each run's length, and its cover.
func appendCovers(b []byte, covers []ident.Ranges) []byte {
	for len(covers) > 0 {
		run := 1
		for run < len(covers) && slices.Equal(covers[run], covers[0]) {
			run++
		}
		b, covers = covers[0].Append(wire.AppendInt(b, run-1)), covers[run:]
	}
	return b
}

func readCovers(r *wire.Reader, epochs int) (covers []ident.Ranges) {
	for len(covers) < epochs && r.Err() == nil {
		run := 1 + r.Int(epochs-len(covers)-1)
		covers = append(covers, slices.Repeat([]ident.Ranges{ident.ReadRanges(r)}, run)...)
	}
	return covers
}
