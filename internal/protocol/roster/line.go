package roster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// line is a region's row and count in a wide fleet's total. Lines go down the way that the reports came up, with their neighbours'.
type line struct {
	// Only the floor's id, count and order are set.
	floor
	row total.Region
	// place is its number on the ring.
	place int
	// isRevised is set if it differs from the first version's.
	isRevised bool
}

// lines are some of one total's, by id.
type lines struct {
	digest uint32
	// regions is how many the total has.
	regions int
	list    []line
}

// reporter is a peer that has sent reports of some regions. Told is for how many it has been sent lines.
type reporter struct {
	regions []uint32
	told    int
}

func (ls *lines) find(region uint32) (int, bool) {
	return slices.BinarySearchFunc(ls.list, region, func(l line, id uint32) int { return cmp.Compare(l.id, id) })
}

// next returns the line beside one, if that is its neighbour on the ring.
func (ls *lines) next(at, side int) (int, bool) {
	next := (at + side + len(ls.list)) % len(ls.list)
	return next, ls.list[next].place == (ls.list[at].place+side+ls.regions)%ls.regions
}

// merge takes the lines of a later version.
func (ls *lines) merge(later lines) {
	if ls.regions != later.regions || len(ls.list) == 0 {
		*ls = later
		return
	}
	for _, l := range later.list {
		if at, found := ls.find(l.id); found {
			ls.list[at] = l
		} else {
			ls.list = slices.Insert(ls.list, at, l)
		}
	}
}

// Made takes a wide fleet's total that this node has made or revised, as it travels and in full, before Raise does.
func (r *Roster) Made(sent, full *total.Total) {
	if !full.HasRest() {
		return
	}
	o, rows := r.round(sent.Epoch), full.Regions()
	made := lines{digest: uint32(sent.Digest)}
	for _, c := range full.Census()[1:] {
		id := ident.RegionOf(c.Name)
		if c.Fingerprint == 0 && compareCounts(c, o.floors[id].Count) == 0 {
			c.Fingerprint = o.floors[id].Fingerprint
		}
		made.list = append(made.list, line{floor: floor{Count: c, id: id, order: o.floors[id].order}, row: total.RowIn(rows, c.Name)})
	}
	slices.SortFunc(made.list, func(a, b line) int { return cmp.Compare(a.id, b.id) })
	made.regions = len(made.list)
	for i := range made.list {
		l := &made.list[i]
		at, found := o.lines.find(l.id)
		l.place, l.row.Name = i, l.Name
		l.isRevised = o.hasMajority && (!found || o.lines.regions != made.regions || o.lines.list[at] != *l) || o.hasTotal && !o.hasMajority
	}
	o.coming = made
}

// takeLines makes those that came with a total the round's. A revision may come with only some, or none.
func (r *Roster) takeLines(o *round, digest uint32) {
	if o.lines.digest != digest && !o.hasMajority {
		o.lines = lines{}
	}
	if o.coming.digest == digest && len(o.coming.list) > 0 {
		o.lines.merge(o.coming)
		o.coming = lines{}
		r.views = slices.DeleteFunc(r.views, func(v *view) bool { return v.total.Epoch == o.epoch })
	}
	o.lines.digest = digest
}

// noteReporter takes the region of a report from a peer.
func (o *round) noteReporter(from ident.ID, region uint32) {
	if o.reporters == nil {
		o.reporters = map[ident.ID]reporter{}
	}
	p, known := o.reporters[from]
	if at, found := slices.BinarySearch(p.regions, region); !found && len(p.regions) < maxBlocks && (known || len(o.reporters) < maxBlocks) {
		p.regions = slices.Insert(p.regions, at, region)
		o.reporters[from] = p
	}
}

// linesFor encodes those that a peer needs with a total, or with a revision. It returns nil if there are none.
func (r *Roster) linesFor(o *round, to ident.ID, revises, sameChildren bool) []byte {
	if len(o.lines.list) == 0 {
		return nil
	}
	p, known := o.reporters[to]
	regions := append([]uint32{to.Region}, p.regions...)
	if sameChildren {
		for _, more := range o.reports {
			regions = append(regions, more.block.First().Region)
		}
	}
	hasFirst := revises && p.told == len(regions)
	if p.told = len(regions); known {
		o.reporters[to] = p
	}
	var chosen []int
	for _, region := range regions {
		for _, side := range []int{-1, 1} {
			at, ok := o.lines.find(region)
			for i := 0; ok && i <= reach; i++ {
				if o.lines.list[at].isRevised || !hasFirst {
					chosen = append(chosen, at)
				}
				at, ok = o.lines.next(at, side)
			}
		}
	}
	if chosen == nil {
		return nil
	}
	slices.Sort(chosen)
	chosen = slices.Compact(chosen)
	b, last := wire.AppendInt(wire.AppendInt(binary.BigEndian.AppendUint32(nil, o.lines.digest), o.lines.regions), len(chosen)), 0
	for _, at := range chosen {
		l := &o.lines.list[at]
		b, last = l.appendBrief(l.row.Append(wire.AppendInt(b, 2*(l.place-last)+oneIf(l.isRevised))), 0, 0), l.place
	}
	return b
}

// receiveLines takes some before their total, or after it if another peer has brought that.
func (r *Roster) receiveLines(o *round, in *wire.Reader) {
	if o.coming = readLines(in); o.total != nil && o.coming.digest == o.lines.digest {
		r.Raise(o.total)
	}
}

// stepLines asks the neighbours for the node's lines, if a majority's total has come by a way that its reports did not go.
func (r *Roster) stepLines() time.Duration {
	if !r.IsWide() {
		return clock.Never
	}
	o := r.round(r.closed)
	if _, found := o.lines.find(r.self.Region); found || !o.hasMajority || o.linesAsked == linesTries || r.host.Link.Strained() {
		return clock.Never
	}
	if r.now() >= o.askAt {
		if near := r.host.Contacts.Toward(r.self, 1+o.linesAsked*o.linesAsked); len(near) > 0 && o.askAt != 0 {
			r.send(near[len(near)-1].Peer, link.KindLines, binary.AppendVarint(nil, o.epoch))
			o.linesAsked++
		}
		o.askAt = r.now() + r.host.Epochs.Length/7
	}
	return o.askAt
}

const linesTries = 5

// handleLines takes an epoch, alone as a request or with lines as the reply.
func (r *Roster) handleLines(from link.Peer, body []byte) error {
	in := wire.NewReader(body)
	if o := r.round(in.Varint()); in.Len() > 0 {
		r.receiveLines(o, in)
	} else if lines := r.linesFor(o, from.ID, false, false); lines != nil {
		r.reply(from, link.KindLines, append(binary.AppendVarint(nil, o.epoch), lines...))
	}
	return in.Err()
}

func readLines(in *wire.Reader) (ls lines) {
	ls.digest, ls.regions = in.Uint32(), in.Int(ident.MaxRegions)
	place := 0
	for i := range in.Int(min(ls.regions, in.Len())) {
		step := in.Int(2 * ls.regions)
		place += step / 2
		l := line{place: place, row: total.ReadRegion(in), isRevised: step%2 == 1}
		if l.floor, _, _ = readBrief(in, l.row.Name); i > 0 && l.id <= ls.list[i-1].id {
			in.Fail("lines out of order")
		}
		ls.list = append(ls.list, l)
	}
	if in.Err() != nil {
		return lines{}
	}
	return ls
}

// appendBrief appends a floor's count and order, and two ages, without the zeros at their end.
func (f *floor) appendBrief(b []byte, missed, fresh int) []byte {
	item := make([]byte, 0, 32)
	for _, n := range []int{f.Expected, f.Fingerprint, f.Falls, fresh, missed} {
		item = wire.AppendInt(item, n)
	}
	if item = bytes.TrimRight(f.appendLesser(item), "\x00"); f.order.closed == 0 {
		return append(wire.AppendInt(b, 2*len(item)), item...)
	}
	return f.order.append(append(wire.AppendInt(b, 2*len(item)+1), item...))
}

func readBrief(in *wire.Reader, name string) (f floor, missed, fresh int) {
	head := in.Int(2*in.Len() + 1)
	r := wire.NewReader(in.Take(head / 2))
	f.Name, f.id = name, ident.RegionOf(name)
	f.Expected, f.Fingerprint, f.Falls = orZero(r, summary.MaxNodes), orZero(r, fingerprints-1), orZero(r, total.MaxFalls)
	fresh, missed = orZero(r, math.MaxInt16), orZero(r, math.MaxInt16)
	for _, n := range f.lesser() {
		*n = orZero(r, summary.MaxNodes)
	}
	if head%2 == 1 {
		f.order = readOrder(in)
	}
	if r.Err() != nil || name == total.Rest {
		in.Fail("bad floor")
	}
	return f, missed, fresh
}

// orZero takes the numbers that are left off the end for zero.
func orZero(in *wire.Reader, limit int) int {
	if in.Len() == 0 {
		return 0
	}
	return in.Int(limit)
}

// appendReported appends the floors of the regions of some reports. Dates go as epochs, and a change only while it is remembered.
func (r *Roster) appendReported(b []byte, o *round, reports []report) []byte {
	var list []byte
	n, last := 0, r.closeOf(o.epoch-1)
	epochs := func(d time.Duration) int { return int(min(max(d/r.host.Epochs.Length, 0), math.MaxInt16)) }
	for i, more := range reports {
		region := more.block.First().Region
		f, found := o.floors[region]
		if !found {
			f = r.of(region)
		}
		if f.Name != "" && (i == 0 || reports[i-1].block.First().Region != region) {
			f.Lacking = epochs(last - f.named)
			list, n = f.appendBrief(wire.AppendBytes(list, f.Name), epochs(last-f.dated), epochs(f.changed+remembers(r.host.Epochs)-last)*oneIf(f.Falls > 0)), n+1
		}
	}
	return append(wire.AppendInt(b, n), list...)
}

func (r *Roster) takeReported(o *round, in *wire.Reader) {
	last := r.closeOf(o.epoch - 1)
	ago := func(epochs int) time.Duration { return max(last-time.Duration(epochs)*r.host.Epochs.Length, 0) }
	for range in.Int(min(ident.MaxRegions, in.Len())) {
		f, missed, fresh := readBrief(in, string(in.Bytes(ident.MaxName)))
		f.dated, f.named = ago(missed)*time.Duration(oneIf(missed < math.MaxInt16)), ago(min(f.Lacking, math.MaxInt16))
		f.changed = ago(max(int(remembers(r.host.Epochs)/r.host.Epochs.Length)-fresh, 0))
		if f.undate(r.host.Now.Wall, future(r.host.Epochs, r.host.Now.Wall)); in.Err() == nil && len(o.floors) < 2*ident.MaxRegions {
			r.noteFloor(o, f)
		}
	}
}
