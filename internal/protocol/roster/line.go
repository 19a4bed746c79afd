package roster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// line is a region's row and count in a wide fleet's total. Lines go down the way that the reports came up, with their neighbours'.
type line struct {
	// Only the floor's id, count and order are set.
	floor
	row total.Region
	// next is the region that follows on the ring.
	next uint32
	// isRevised is set if it differs from the first version's. A plain line has the floor's count, and all of those counted.
	isRevised, isPlain bool
}

// lines are some of one total's, by id.
type lines struct {
	digest uint32
	list   []line
}

// reporter is a peer that has sent reports of some regions.
type reporter struct {
	// centres are those whose own nodes may be behind it. They need their neighbours' lines too.
	regions, centres []uint32
	// told are the regions whose lines went with the first total that it was given.
	told []uint32
	// isSpanned is set if it has its neighbours' floors.
	isSpanned bool
}

func (ls *lines) find(region uint32) (int, bool) {
	return slices.BinarySearchFunc(ls.list, region, func(l line, id uint32) int { return cmp.Compare(l.id, id) })
}

// walk visits the lines within reach on one side of a region's, as far as none is left out.
func (ls *lines) walk(region uint32, side int, visit func(at int)) {
	at, ok := ls.find(region)
	for i := 0; ok && i < reach; i++ {
		next := (at + side + len(ls.list)) % len(ls.list)
		if ok = side > 0 && ls.list[at].next == ls.list[next].id || side < 0 && ls.list[next].next == ls.list[at].id; ok {
			at = next
			visit(at)
		}
	}
}

func wholeRow(c total.Count) total.Region {
	return total.Region{Name: c.Name, Counted: c.Expected, Expected: c.Expected}
}

// merge takes the lines of a later version.
func (ls *lines) merge(later lines) {
	if len(ls.list) == 0 {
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
	r.appointLeads(sent, full)
	o, rows := r.round(sent.Epoch), full.Regions()
	made := lines{digest: uint32(sent.Digest)}
	for _, c := range full.Census()[1:] {
		id := ident.RegionOf(c.Name)
		c.Replaced, c.Voteless = 0, 0 // No floor has them.
		if c.Fingerprint == 0 && compareCounts(c, o.floors[id].Count) == 0 {
			c.Fingerprint = o.floors[id].Fingerprint
		}
		made.list = append(made.list, line{floor: floor{Count: c, id: id, order: o.floors[id].order}, row: total.RowIn(rows, c.Name)})
	}
	slices.SortFunc(made.list, func(a, b line) int { return cmp.Compare(a.id, b.id) })
	for i := range made.list {
		l := &made.list[i]
		at, found := o.lines.find(l.id)
		l.next, l.row.Name = made.list[(i+1)%len(made.list)].id, l.Name
		l.isPlain = l.Count == o.floors[l.id].Count && l.row == wholeRow(l.Count)
		l.isRevised = o.hasMajority && (!found || o.lines.list[at] != *l) || o.hasTotal && !o.hasMajority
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

// noteReporter takes a peer's report, and whether the peer has its neighbours' floors.
func (o *round) noteReporter(from ident.ID, more report, isSpanned bool) {
	if o.reporters == nil {
		o.reporters = map[ident.ID]reporter{}
	}
	add := func(regions []uint32) []uint32 {
		if at, found := slices.BinarySearch(regions, more.shard.First().Region); !found && len(regions) < maxShards {
			return slices.Insert(regions, at, more.shard.First().Region)
		}
		return regions
	}
	p, known := o.reporters[from]
	if p.regions, p.isSpanned = add(p.regions), isSpanned; more.expected > 0 && (more.isHome || more.version == 0) {
		p.centres = add(p.centres)
	}
	if known || len(o.reporters) < maxShards {
		o.reporters[from] = p
	}
}

// The flags of a line.
const (
	lineRevised = 1 << iota
	// lineShort marks a plain one that has only its id and a check, since the peer has the floor.
	lineShort
	linePlain
	// lineLast marks one that has the next region's id, since that one's line does not follow.
	lineLast
)

// linesFor encodes those that a peer needs with a total, or with a revision. It returns nil if there are none.
func (r *Roster) linesFor(o *round, to ident.ID, revises, sameChildren bool) []byte {
	if len(o.lines.list) == 0 {
		return nil
	}
	p, known := o.reporters[to]
	all := p
	if sameChildren {
		all.regions, all.centres = nil, nil
		for _, child := range o.reporters {
			all.regions, all.centres = append(all.regions, child.regions...), append(all.centres, child.centres...)
		}
		slices.Sort(all.regions)
		slices.Sort(all.centres)
		all.regions, all.centres = slices.Compact(all.regions), slices.Compact(all.centres)
	}
	chosen := o.lines.neededBy(all, to.Region)
	if revises && p.told != nil {
		chosen = slices.DeleteFunc(chosen, func(at int) bool {
			_, wasTold := slices.BinarySearch(p.told, o.lines.list[at].id)
			return wasTold && !o.lines.list[at].isRevised
		})
	} else if known {
		p.told = make([]uint32, len(chosen))
		for i, at := range chosen {
			p.told[i] = o.lines.list[at].id
		}
		o.reporters[to] = p
	}
	return o.lines.encode(chosen, all, to.Region)
}

// neededBy returns the places of the lines that a peer in some region needs, in order.
func (ls *lines) neededBy(p reporter, home uint32) (chosen []int) {
	choose := func(at int) { chosen = append(chosen, at) }
	for _, region := range append([]uint32{home}, p.regions...) {
		if at, found := ls.find(region); found {
			choose(at)
		}
	}
	for _, region := range append([]uint32{home}, p.centres...) {
		ls.walk(region, -1, choose)
		ls.walk(region, 1, choose)
	}
	slices.Sort(chosen)
	return slices.Compact(chosen)
}

// encode returns the lines at some places, as a peer is to get them, or nil if there are none.
func (ls *lines) encode(chosen []int, p reporter, home uint32) []byte {
	if len(chosen) == 0 {
		return nil
	}
	b, near := wire.AppendInt(binary.BigEndian.AppendUint32(nil, ls.digest), len(chosen)), ls.around(home)
	for i, at := range chosen {
		l := &ls.list[at]
		_, hasFloor := slices.BinarySearch(p.regions, l.id)
		isShort, isLast := l.isPlain && (hasFloor || p.isSpanned && near.has(home, l.id)), i+1 == len(chosen) || ls.list[chosen[i+1]].id != l.next
		if b = append(b, byte(lineRevised*oneIf(l.isRevised)|lineShort*oneIf(isShort)|linePlain*oneIf(l.isPlain)|lineLast*oneIf(isLast))); isShort {
			b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(b, l.id), l.check())
		} else {
			b = l.appendBrief(l.row.Append(b), 0, 0)
		}
		if isLast {
			b = binary.BigEndian.AppendUint32(b, l.next)
		}
	}
	return b
}

func (f *floor) check() uint16 { return uint16(xxhash.Sum64(f.appendBrief(nil, 0, 0))) }

// receiveLines takes some before their total, or after it if another peer has brought that.
func (r *Roster) receiveLines(o *round, in *wire.Reader) {
	if o.coming = o.readLines(in); o.total != nil && o.coming.digest == o.lines.digest {
		r.Raise(o.total)
	}
}

// GivenBy notes the peer that has brought an epoch's latest total.
func (r *Roster) GivenBy(epoch int64, giver link.Peer) { r.round(epoch).giver = giver }

// stepLines asks for the node's lines, if a majority's total has come by a way that its reports did not go. It asks its neighbours,
// and the giver: a carrier that has passed a total on before its lines came has left all the neighbours without theirs.
func (r *Roster) stepLines() time.Duration {
	if !r.IsWide() {
		return clock.Never
	}
	o := r.round(r.closed)
	if _, found := o.lines.find(r.self.Region); found || !o.hasMajority || o.linesAsked == linesTries || r.host.Link.Strained() {
		return clock.Never
	}
	if r.now() >= o.askAt {
		if o.askAt != 0 {
			r.askForLines(o)
		}
		o.askAt = r.now() + r.host.Epochs.Length/7
	}
	return o.askAt
}

func (r *Roster) askForLines(o *round) {
	request, neighbour := binary.AppendVarint(nil, o.epoch), link.Peer{}
	if near := r.host.Contacts.Toward(r.self, 1+o.linesAsked*o.linesAsked); len(near) > 0 {
		neighbour = near[len(near)-1].Peer
		r.send(neighbour, link.KindLines, request)
		o.linesAsked++
	}
	if o.giver != (link.Peer{}) && o.giver != neighbour {
		r.send(o.giver, link.KindLines, request)
	}
}

const linesTries = 5

// handleLines takes an epoch, alone as a request or with lines as the reply.
func (r *Roster) handleLines(from link.Peer, body []byte) error {
	in := wire.NewReader(body)
	if o := r.round(in.Varint()); in.Len() > 0 {
		r.receiveLines(o, in)
	} else if lines := o.lines.encode(o.lines.neededBy(reporter{}, from.ID.Region), reporter{}, from.ID.Region); lines != nil {
		r.reply(from, link.KindLines, append(binary.AppendVarint(nil, o.epoch), lines...))
	}
	return in.Err()
}

// readLines leaves out a short line whose floor differs from the round's.
func (o *round) readLines(in *wire.Reader) lines {
	ls, isOpen := lines{digest: in.Uint32()}, false
	for i := range in.Int(min(ident.MaxRegions, in.Len())) {
		flags := in.Byte()
		l := line{isRevised: flags&lineRevised != 0, isPlain: flags&linePlain != 0}
		if flags&lineShort == 0 {
			l.row = total.ReadRegion(in)
			l.floor, _, _ = readBrief(in, l.row.Name)
		} else {
			l.id = in.Uint32()
			if f := o.floors[l.id]; in.Uint16() == f.check() {
				l.Count, l.order, l.row = f.Count, f.order, wholeRow(f.Count)
			}
		}
		if i > 0 && l.id <= ls.list[i-1].id {
			in.Fail("lines out of order")
		}
		if isOpen {
			ls.list[i-1].next = l.id
		}
		if isOpen = flags&lineLast == 0; !isOpen {
			l.next = in.Uint32()
		}
		ls.list = append(ls.list, l)
	}
	ls.list = slices.DeleteFunc(ls.list, func(l line) bool { return l.Name == "" || in.Err() != nil })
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

// appendReported appends the floors of the regions of an offer's reports and parts. Dates go as epochs, and a change only while it is remembered.
// Offers overtake each other, and a maker takes a part that comes without its floor for a new region's.
func (r *Roster) appendReported(b []byte, o *round, reports []report, parts roll.Book) []byte {
	var regions []uint32
	for _, more := range reports {
		regions = append(regions, more.shard.First().Region)
	}
	for _, page := range parts {
		regions = append(regions, page.Region)
	}
	slices.Sort(regions)
	var list []byte
	n, last := 0, r.closeOf(o.epoch-1)
	epochs := func(d time.Duration) int { return int(min(max(d/r.host.Epochs.Length, 0), math.MaxInt16)) }
	for _, region := range slices.Compact(regions) {
		f, found := o.floors[region]
		if !found {
			f = r.of(region)
		}
		if f.Name != "" {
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
