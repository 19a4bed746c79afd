package roster

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// A rider ends each of the headline's offers and totals. So news goes up to the top of its shard and down
// to all of it in one epoch, and in no datagram of its own.
//
//	flags   digest of the floors   digest of the shards   reports   entries by shard   floors   lines   strays   leads
const (
	hasFloorsDigest = 1 << iota
	hasShardsDigest
	hasReports
	hasEntries
	// In a wide fleet, reports are followed by their regions' floors, and totals by lines.
	hasFloors
	hasLines
	isSpanned
	// An offer may end with a sample of strays, and a total with their count.
	hasStrays
	hasStrayCount
	hasLeads
	// maxRiding bounds the bytes of entries, which must not hold a total up. Digests then show that there are more.
	maxRiding = 3000
)

// Told is the reports that a peer has been sent in an epoch, in order of shard.
type Told []report

// add reports whether a report is new to the peer.
func (t *Told) add(more report) bool {
	at, found := findReport(*t, more.shard)
	if !found {
		*t = slices.Insert(*t, at, more)
		return true
	}
	isNew := (*t)[at] != more
	(*t)[at] = more
	return isNew
}

// AppendOffer appends the rider of an offer. The rolls are those of its parts.
// A peer that has the same children, and is offered none of their parts, is not passed the reports of large regions.
func (r *Roster) AppendOffer(b []byte, to ident.ID, epoch int64, rolls roll.Book, told *Told, sameChildren bool) []byte {
	r.sight(epoch, rolls, false)
	// In a small fleet the maker has a copy of its own, which is as good unless it has been away or is as new as the shard's own.
	reports := r.reports(epoch, func(h *held) bool {
		return h == r.home || !r.isSmall || h.present < r.closeOf(epoch-1) || h.startedAfter(r.closeOf(epoch-2))
	})
	r.noteOwnFloors(r.round(epoch))
	for _, f := range r.list {
		// An empty report takes a floor to the maker. So a region stays in the census while any of its neighbours is in reach.
		if f.isAhead || to.Region != r.self.Region && (f.dated >= r.fleet.dated || r.fleet.Lacking > 0) && slices.Contains(r.ring, f.id) {
			reports = withReport(reports, report{shard: ident.ID{Region: f.id}.Prefix(ident.RegionDepth)}, false)
		}
	}
	if r.round(epoch).hasMajority {
		reports = slices.DeleteFunc(reports, func(o report) bool { return rolls.Of(o.shard.First().Region) == nil })
	}
	reports = slices.DeleteFunc(reports, func(o report) bool {
		if sameChildren && o.shard.Depth() > ident.RegionDepth && r.copyOf(o.shard) == nil {
			return true
		}
		// Only its report shows that a node which sits out is no newcomer, and the earlier offer may be late, or have gone to the peer's last process.
		return !told.add(o) && rolls.Of(o.shard.First().Region).Within(o.shard).Idle() == 0
	})
	// Until a majority's total comes, each offer would take several datagrams to repeat the same entries.
	isWanted := everyEntry
	if r.isSparing() {
		offered := rolls.Of(r.self.Region).Nodes()
		isWanted = func(e *entry) bool { return e.state != up || offered.Has(e.key) }
	}
	entries, isWide := r.dueFor(to, r.isRejoining(to, epoch), isWanted), r.round(epoch).floors != nil
	strays := r.straysOf(epoch)
	tellsStrays := len(strays.hashes) > 0 || strays.limit != 0
	b = wire.AppendInt(b, hasStrays*oneIf(tellsStrays)|hasFloorsDigest|hasReports|hasEntries*oneIf(entries != nil)|hasFloors*oneIf(isWide)|isSpanned*oneIf(r.spanned == epoch-1 && r.span.regions == 2*reach))
	b = wire.AppendInt(binary.BigEndian.AppendUint32(b, r.digest), len(reports))
	var item []byte
	for _, o := range reports {
		item = o.append(item[:0], epoch)
		b = wire.AppendBytes(b, item)
	}
	if b = append(b, entries...); isWide {
		b = r.appendReported(b, r.round(epoch), reports, rolls)
	}
	if tellsStrays {
		b = strays.append(b)
	}
	return b
}

// AppendTotal appends the rider of a total, or of a revision of one that the peer has.
func (r *Roster) AppendTotal(b []byte, to ident.ID, epoch int64, revises, sameChildren bool) []byte {
	lines := r.linesFor(r.round(epoch), to, revises, sameChildren)
	flags, fields := hasLines*oneIf(lines != nil), lines
	if r.shares(r.home, to) && r.sum > 0 && (!revises || r.news != r.round(epoch).newsThen && !r.isSparing()) {
		entries := r.dueFor(to, false, everyEntry)
		flags |= hasShardsDigest | hasEntries*oneIf(entries != nil)
		fields = slices.Concat(binary.BigEndian.AppendUint32(nil, r.shardsDigest(epoch)), entries, lines)
	}
	if s := &r.round(epoch).strays; s.count > 0 {
		flags, fields = flags|hasStrayCount, wire.AppendInt(wire.AppendInt(slices.Clip(fields), s.count), s.present)
	}
	if !revises {
		leads := r.leadsFor(r.round(epoch), to, sameChildren)
		flags, fields = flags|hasLeads*oneIf(leads != nil), append(slices.Clip(fields), leads...)
	}
	if flags == 0 {
		return b
	}
	return append(wire.AppendInt(b, flags), fields...)
}

// isSparing reports whether the host is starved, and the roster is long. An offer then has only the entries of its own nodes and of those
// that are not up, and a revision has none. Digests show what that leaves out.
func (r *Roster) isSparing() bool { return !r.isSmall && r.host.Link.Starved() }

// shares reports whether a peer holds a shard as a matter of course.
func (r *Roster) shares(h *held, with ident.ID) bool {
	return r.isSmall || h == r.home && h.prefix.Has(with)
}

// isRejoining reports whether the node's last total was that of a minority which lacked a peer. Either may have names that the other has never had.
func (r *Roster) isRejoining(peer ident.ID, epoch int64) bool {
	h := r.copyOf(r.shardOf(peer))
	if h == nil || r.home.version == 0 || r.settled >= epoch-1 || !r.round(epoch-1).hasTotal {
		return false
	}
	e, _ := h.get(roll.KeyOf(peer, true))
	return e.counted < r.closeOf(epoch-1)
}

func everyEntry(*entry) bool { return true }

// dueFor encodes the entries that no majority's total has carried, in the shards that a peer shares. It returns nil if there are none.
func (r *Roster) dueFor(to ident.ID, all bool, isWanted func(*entry) bool) []byte {
	var b []byte
	shards := 0
	for _, h := range r.shards {
		if !r.shares(h, to) {
			continue
		}
		var list []byte
		due := 0
		for i := 0; i < len(h.entries) && len(b)+len(list) < maxRiding; i++ {
			if e := &h.entries[i]; e.due > r.settled && isWanted(e) || all && len(h.entries) <= smallFleet {
				list, due = e.append(list, e.due > r.settled && (r.isSmall || e.state != up)), due+1
			}
		}
		if due > 0 {
			b, shards = append(wire.AppendInt(h.prefix.Append(b), due), list...), shards+1
		}
	}
	if shards == 0 {
		return nil
	}
	return append(wire.AppendInt(nil, shards), b...)
}

// TakeRider takes what ends a message of an epoch's headline, if anything does.
func (r *Roster) TakeRider(from link.Peer, epoch int64, in *wire.Reader) {
	if in.Len() == 0 {
		return
	}
	flags, o := in.Uvarint(), r.round(epoch)
	if r.home.prefix.Has(from.ID) {
		r.home.met = max(r.home.met, epoch)
	}
	if flags&hasFloorsDigest != 0 {
		// The floors of two nodes differ for a moment whenever one has a total first.
		if digest := in.Uint32(); !o.hasTotal && r.settled < epoch-1 && r.sum > 0 && in.Err() == nil {
			r.Compare(from, digest)
		}
	}
	if flags&hasShardsDigest != 0 {
		r.exchanges.compareSoon(from, epoch, in.Uint32(), r.now())
	}
	if flags&hasReports != 0 {
		r.takeReports(o, from.ID, in, flags&isSpanned != 0)
	}
	if flags&hasEntries != 0 {
		for range in.Int(min(maxShards, in.Len())) {
			prefix, entries := readShardPrefix(in), readEntries(in)
			if h := r.copyFor(prefix, false); h != nil && in.Err() == nil {
				r.learn(h, r.asOfClosed(entries, epoch), epoch)
			}
		}
	}
	if flags&hasFloors != 0 {
		r.takeReported(o, in)
	}
	if flags&hasLines != 0 {
		r.receiveLines(o, in)
	}
	if flags&hasStrays != 0 {
		if more := readSample(in); in.Err() == nil {
			o.strays.offered.join(more)
		}
	}
	if flags&hasStrayCount != 0 {
		if count, present := in.Int(math.MaxInt32), in.Int(summary.MaxNodes); in.Err() == nil {
			o.strays.note(count, present)
		}
	}
	if flags&hasLeads != 0 {
		r.takeLeads(epoch, in)
	}
}

// takeReports adds those of new shards all at once, since a root may have thousands.
func (r *Roster) takeReports(o *round, from ident.ID, in *wire.Reader, isSpanned bool) {
	var fresh []report
	for range in.Int(min(maxShards, in.Len())) {
		more, ok := readReport(wire.NewReader(in.Bytes(in.Len())), o.epoch)
		if !ok {
			continue
		}
		if _, found := findReport(o.reports, more.shard); found {
			o.reports = withReport(o.reports, more, false)
		} else if len(o.reports)+len(fresh) < maxShards {
			fresh = withReport(fresh, more, false)
		}
		if r.host.Contacts.IsWide() || r.settled == 0 {
			o.noteReporter(from, more, isSpanned)
		}
	}
	o.reports = lean.Merge(o.reports, fresh, func(a, b report) int { return a.shard.Compare(b.shard) })
}

// copyFor returns the copy that takes a peer's entries of a shard, or nil. The peer may divide the region otherwise.
func (r *Roster) copyFor(p ident.Prefix, keeps bool) *held {
	switch {
	case !r.home.prefix.Disjoint(p):
		return r.home
	case keeps || (r.isSmall || r.sum == 0) && p.Depth() == ident.RegionDepth:
		return r.hold(p)
	}
	return r.copyOf(p)
}

func readShardPrefix(in *wire.Reader) ident.Prefix {
	p := ident.ReadPrefix(in)
	if p == ident.Fleet || p.Depth() > ShardDepth(summary.MaxNodes) {
		in.Fail("no shard")
		return ident.ID{}.Prefix(ident.RegionDepth)
	}
	return p
}

func (o report) append(b []byte, epoch int64) []byte {
	b = o.shard.Append(b)
	for _, n := range []int{int(min(epoch-o.version, math.MaxInt16))<<1 | oneIf(o.isHome), o.known, o.expected, o.falls} {
		b = wire.AppendInt(b, n)
	}
	o.added = o.added<<1 | oneIf(o.isInferred)
	numbers := o.numbers()
	for _, n := range numbers[1:] {
		b = wire.AppendInt(b, *n)
	}
	return bytes.TrimRight(wire.AppendInt(wire.AppendBytes(b, string(o.turnover)), o.voteless), "\x00")
}

func readReport(in *wire.Reader, epoch int64) (o report, ok bool) {
	o.shard = readShardPrefix(in)
	age := in.Int(math.MaxUint16)
	next := func(limit int) int { return orZero(in, limit) }
	o.version, o.isHome, o.known = epoch-int64(max(age>>1, 1)), age&1 != 0, next(summary.MaxNodes)
	o.expected, o.falls, o.fingerprint = next(maxEntries), next(total.MaxFalls), next(fingerprints-1)
	o.stopped, o.relieved, o.departed, o.added = next(maxEntries), next(maxEntries), next(maxEntries), next(2*maxEntries+1)
	o.added, o.isInferred = o.added>>1, o.added&1 != 0
	o.newest, o.replaced = next(maxEntries), next(maxEntries)
	if in.Len() > 0 {
		o.turnover = turnoverOf(turnover(in.Bytes(link.MaxBody)).changes())
	}
	if o.voteless = next(maxEntries); age>>1 == math.MaxInt16 {
		o.version = 0
	}
	return o, in.Err() == nil
}
