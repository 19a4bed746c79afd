package roster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

const (
	// Memory is how long a region that has no node left is remembered, and so how long saved floors are good for.
	Memory = 30 * 24 * time.Hour
	// maxEmptied bounds such regions. They take no place among the others.
	maxEmptied = 4096
)

// floor is a region's line in the last census that changed it. It stands in for the region's names where those are out of reach.
// Of two floors the one that has fallen more often wins, and then the higher, so neither an empty disk nor an old one lowers it.
type floor struct {
	total.Count
	id uint32
	// changed is the close of the epoch from which Expected holds, and dated that of the census which the other counts are from.
	changed, dated time.Duration
	// named is the close of the last epoch whose count came from names, and renamed that of the last to give a new fingerprint.
	named, renamed time.Duration
	// stopping and leaving are how many nodes were counted for the last time in that epoch. They are not shared.
	stopping, leaving int
	order             order
	// raised is how many of the expected nodes have been seen only in totals that were no majority's.
	raised int
	// isAhead is set until a wide fleet's census has had the floor. It is not shared.
	isAhead bool
}

// order is an operator's command to forget the nodes of a region that one epoch's total lacks, until only keep nodes are left.
type order struct {
	// closed is that epoch's close, or zero if there has been no order.
	closed time.Duration
	keep   int
	// absent is set if the epoch lacks the whole region.
	absent bool
}

func (o order) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendInt(appendTime(b, o.closed, 0), o.keep), o.absent)
}

func readOrder(r *wire.Reader) order { return order{readTime(r, 0), r.Int(summary.MaxNodes), r.Bool()} }

func (o order) compare(other order) int {
	return cmp.Or(cmp.Compare(o.closed, other.closed), cmp.Compare(other.keep, o.keep), cmp.Compare(oneIf(o.absent), oneIf(other.absent)))
}

// places returns the count as it was when it last came from names.
func places(c total.Count) int { return max(c.Expected-c.Added, 0) }

func compareCounts(a, b total.Count) int {
	return cmp.Or(cmp.Compare(a.Falls, b.Falls), cmp.Compare(places(a), places(b)))
}

// fallsBeforeChange returns the falls that a count may claim if it is of an epoch before the floor last changed, as a late revision's is.
// With the count from before a fall and the falls from after it, it would outrank the floor and undo that fall.
func (f *floor) fallsBeforeChange() int { return max(f.Falls-1, 0) }

// take makes a majority's count the floor.
func (f *floor) take(c total.Count, closed, epochLength time.Duration) {
	switch {
	case c.Fingerprint == 0 && compareCounts(c, f.Count) == 0:
		c.Fingerprint = f.Fingerprint
	case c.Fingerprint == 0:
		f.renamed = 0
	default:
		f.renamed = closed
	}
	if c.Falls != f.Falls || c.Expected != f.Expected {
		f.changed = closed
	}
	f.raised, f.isAhead, c.Replaced, c.Voteless = 0, false, 0, 0 // Only names say who was replaced, or has no vote.
	f.Count, f.dated, f.named = c, closed, closed-time.Duration(min(c.Lacking, int(closed/epochLength)))*epochLength
}

// forgotten returns the floor as its order leaves it from a close on.
func (f floor) forgotten(closed time.Duration) floor {
	f.Count = total.Count{Name: f.Name, Expected: f.order.keep, Falls: min(f.Falls+1, total.MaxFalls), Departed: f.Departed * oneIf(f.order.keep > 0)}
	f.changed, f.named, f.stopping, f.leaving = closed, f.order.closed, 0, 0
	return f
}

func (f floor) join(other floor) floor {
	newer := slices.MaxFunc([]order{f.order, other.order}, order.compare)
	switch compareCounts(f.Count, other.Count) {
	case -1:
		f = other
	case 0:
		if cmp.Or(cmp.Compare(other.dated, f.dated), cmp.Compare(other.Added, f.Added)) > 0 {
			f, other = other, f
		}
		if cmp.Or(cmp.Compare(other.renamed, f.renamed), cmp.Compare(other.Fingerprint, f.Fingerprint)) > 0 {
			f.renamed, f.Fingerprint = other.renamed, other.Fingerprint
		}
		if f.Expected == other.Expected {
			f.changed = min(f.changed, other.changed)
		}
	}
	f.order = newer
	return f
}

// Sized is a region that is expected to have nodes.
type Sized struct {
	ID    uint32
	Name  string
	Nodes int
}

// Floors is what every node knows of the whole fleet. The zero value knows of no node.
type Floors struct {
	list []floor // by name
	// fleet is the floor of all regions together, and hubs are those of the total that it is from. Only a wide fleet has them.
	fleet floor
	hubs  []uint32
	// regions is how many the last such total had.
	regions int
	// seeded is set once the fleet has reached most of its seeds.
	seeded bool
	// copied is set if the floors may come from a backup. It means nothing once seeded is set.
	copied bool

	// lastClose is that of the epoch which the sizes are for.
	lastClose time.Duration

	// The rest is derived.
	digest                uint32
	sum, stopped, running int
	sizes                 []Sized
	byID                  map[uint32]int
}

// Digest is equal for floors that expect the same.
func (fs *Floors) Digest() uint32 { return fs.digest }

// Fleet returns the nodes that the total of the last epoch to have closed should expect.
func (fs *Floors) Fleet() int { return fs.sum }

// Stopped returns those of them that are known to have stopped cleanly, in that epoch or before.
func (fs *Floors) Stopped() int { return fs.stopped }

// Running returns those of them that a majority must outnumber.
func (fs *Floors) Running() int { return fs.running }

// Sizes returns the regions that are expected to have nodes, by name. In a wide fleet they are the hubs. The caller must not change it.
func (fs *Floors) Sizes() []Sized { return fs.sizes }

// Size returns the nodes expected in a region, and in the fleet.
func (fs *Floors) Size(region uint32) (nodes, fleet int) {
	at, found := fs.byID[region]
	if !found {
		return 0, fs.sum
	}
	f := &fs.list[at]
	return f.Expected - f.leaving*oneIf(f.dated < fs.lastClose), fs.sum
}

// Expected is Size for the region alone.
func (fs *Floors) Expected(region uint32) int {
	nodes, _ := fs.Size(region)
	return nodes
}

// Regions returns an empty row for each of Sizes.
func (fs *Floors) Regions() []total.Region {
	regions := make([]total.Region, len(fs.sizes))
	for i, s := range fs.sizes {
		regions[i] = total.Region{Name: s.Name, Expected: s.Nodes}
	}
	return regions
}

// HasFallen reports whether any region is known to have shrunk, or to be about to.
func (fs *Floors) HasFallen() bool {
	return slices.ContainsFunc(fs.all(), func(f floor) bool { return f.Falls+f.Stopped+f.stopping+f.leaving > 0 })
}

// Seeded reports whether the fleet has once reached most of its seeds.
func (fs *Floors) Seeded() bool { return fs.seeded }

// Copied reports whether the floors come only from copies of saved state. The seeds may be on such copies too,
// so reaching them proves nothing. It ends when a peer is seeded, or an operator says so.
func (fs *Floors) Copied() bool { return fs.copied && !fs.seeded }

// Doubt makes the seeds count as not reached, until they are reached again or a peer says that they have been.
func (fs *Floors) Doubt() {
	fs.seeded = false
	fs.derive()
}

// DoubtCopy is Doubt for floors that were restored from a copy of saved state.
func (fs *Floors) DoubtCopy() {
	fs.copied = true
	fs.Doubt()
}

// Refusal says why the fleet has no place for a region, or returns "".
func (fs *Floors) Refusal(region string) string {
	switch rival := fs.of(ident.RegionOf(region)); {
	case fs.named(region).Expected > 0:
	case rival.Expected > 0:
		return fmt.Sprintf("the name of region %q has the same hash as that of %q, which the fleet has already: choose another --region", region, rival.Name)
	case max(len(fs.sizes), fs.regions) >= ident.MaxRegions:
		return fmt.Sprintf("the fleet has %d regions, which is the limit, and %q is not one of them: "+
			"choose one with --region, or free a place with 'peerstat forget'", ident.MaxRegions, region)
	}
	return ""
}

// all returns the floors with the fleet's, if it has had one. The caller owns them.
func (fs *Floors) all() []floor {
	return slices.Concat([]floor{fs.fleet}[:oneIf(fs.fleet.Name != "")], fs.list)
}

func (fs *Floors) find(name string) (int, bool) {
	return sort.Find(len(fs.list), func(i int) int { return strings.Compare(name, fs.list[i].Name) })
}

// named returns a region's floor, which may be empty.
func (fs *Floors) named(name string) floor {
	if name == total.Rest {
		return fs.fleet
	}
	if at, found := fs.find(name); found {
		return fs.list[at]
	}
	return floor{Count: total.Count{Name: name}, id: ident.RegionOf(name)}
}

// of is named for a region's id. It is good only after derive.
func (fs *Floors) of(region uint32) floor {
	if at, found := fs.byID[region]; found {
		return fs.list[at]
	}
	return floor{id: region}
}

// put joins a floor, and reports whether that changed what is expected or ordered. Call derive after the last.
func (fs *Floors) put(other floor) bool {
	if other.Name == total.Rest {
		if other.Expected > 0 && other.Falls >= fs.fleet.Falls {
			fs.widen()
		}
		fs.fleet = fs.fleet.join(other)
		return false
	}
	at, found := fs.find(other.Name)
	if !found {
		fs.list = lean.Insert(fs.list, at, other)
		return true
	}
	before := fs.list[at]
	fs.list[at] = before.join(other)
	return compareCounts(before.Count, other.Count) < 0 || before.order != fs.list[at].order
}

// derive drops the floors that find no room, the same on every node, and renews what follows from the rest.
func (fs *Floors) derive() {
	fs.index()
	if len(fs.byID) < len(fs.list) || len(fs.list) > ident.MaxRegions {
		fs.prune()
		fs.index()
	}
	fs.sum, fs.stopped, fs.running, fs.sizes = 0, 0, 0, make([]Sized, 0, len(fs.list))
	b := wire.AppendBool(nil, fs.seeded)
	counted := fs.list
	if fs.IsWide() {
		counted = []floor{fs.fleet}
	}
	for _, f := range counted {
		if f.Expected == 0 {
			continue
		}
		b = appendTime(wire.AppendInt(wire.AppendInt(binary.BigEndian.AppendUint32(b, f.id), f.Falls), f.Expected), f.order.closed, 0)
		b = wire.AppendInt(b, f.Fingerprint)
		isPast := oneIf(f.dated < fs.lastClose)
		if nodes := f.Expected - f.leaving*isPast; nodes > 0 {
			fs.sum, fs.sizes = fs.sum+nodes, append(fs.sizes, Sized{f.id, f.Name, nodes})
			fs.stopped, fs.running = fs.stopped+min(f.Stopped+f.stopping, nodes), fs.running+max(nodes-f.Stopped-f.Relieved-f.stopping*isPast, 0)
		}
	}
	if fs.digest = uint32(xxhash.Sum64(b)); fs.IsWide() {
		fs.sizes = nil
		for _, f := range fs.list {
			if f.Expected > 0 && slices.Contains(fs.hubs, f.id) {
				fs.sizes = append(fs.sizes, Sized{f.id, f.Name, f.Expected})
			}
		}
	}
}

func (fs *Floors) index() {
	if fs.byID == nil {
		fs.byID = map[uint32]int{}
	}
	clear(fs.byID)
	for i, f := range fs.list {
		fs.byID[f.id] = i
	}
}

// prune keeps the larger of two regions that have one hash, the largest if there are too many, and the last to be emptied.
func (fs *Floors) prune() {
	slices.SortStableFunc(fs.list, func(a, b floor) int {
		return cmp.Or(cmp.Compare(b.Expected, a.Expected), cmp.Compare(b.changed*time.Duration(oneIf(b.Expected == 0)), a.changed*time.Duration(oneIf(a.Expected == 0))))
	})
	taken, room := map[uint32]bool{}, [2]int{maxEmptied, ident.MaxRegions}
	fs.list = slices.DeleteFunc(fs.list, func(f floor) bool {
		left := &room[oneIf(f.Expected > 0)]
		if taken[f.id] || *left == 0 {
			return true
		}
		taken[f.id], *left = true, *left-1
		return false
	})
	slices.SortFunc(fs.list, func(a, b floor) int { return strings.Compare(a.Name, b.Name) })
}

// tidy forgets the regions that were emptied long before now, and drops the dates of a clock that was ahead.
func (fs *Floors) tidy(now, after time.Duration) {
	fs.fleet.undate(now, after)
	for i := range fs.list {
		fs.list[i].undate(now, after)
	}
	fs.list = slices.DeleteFunc(fs.list, func(f floor) bool { return f.Expected == 0 && f.changed < now-Memory })
	fs.derive()
}

func (f *floor) undate(now, after time.Duration) {
	if f.changed > after {
		f.changed = max(millis(now)-time.Hour, 0)
	}
	if f.dated > after {
		f.dated = 0
	}
	if max(f.named, f.renamed) > after {
		f.named, f.renamed = millis(now), 0
	}
	if f.order.closed > after {
		f.order = order{}
	}
}

// lesser returns the counts that are zero for most regions.
func (f *floor) lesser() [10]*int {
	return [...]*int{&f.Stopped, &f.Relieved, &f.Departed, &f.Held, &f.Churn, &f.Lacking, &f.Added, &f.raised, &f.Shrunk, &f.Twins}
}

func (f *floor) appendLesser(b []byte) []byte {
	for _, n := range f.lesser() {
		b = wire.AppendInt(b, *n)
	}
	return b
}

// bounded keeps a count within what its readers take, whatever a peer has sent.
func bounded(c total.Count) total.Count {
	f := floor{Count: c}
	f.Expected, f.Fingerprint = min(f.Expected, summary.MaxNodes), f.Fingerprint%fingerprints
	for _, n := range f.lesser() {
		*n = min(*n, summary.MaxNodes)
	}
	return f.Count
}

func appendFloors(b []byte, list []floor, now time.Duration) []byte {
	b, now = wire.AppendInt(appendTime(b, now, 0), len(list)), millis(now)
	var item []byte
	for _, f := range list {
		item = appendTime(wire.AppendInt(wire.AppendInt(wire.AppendBytes(item[:0], f.Name), f.Expected), f.Falls), f.changed, now)
		item = appendTime(appendTime(wire.AppendInt(item, f.Fingerprint), f.renamed, f.changed), f.named, now)
		if f.Count != (total.Count{Name: f.Name, Expected: f.Expected, Falls: f.Falls, Fingerprint: f.Fingerprint}) || f.order.closed > 0 || f.dated != f.named || f.raised > 0 {
			item = f.order.append(appendTime(item, f.dated, now))
			item = append(item, bytes.TrimRight(f.appendLesser(nil), "\x00")...)
		}
		b = wire.AppendBytes(b, item)
	}
	return b
}

func readFloors(in *wire.Reader) []floor {
	now := readTime(in, 0)
	list := make([]floor, in.Int(min(ident.MaxRegions+maxEmptied, in.Len())))
	for i := range list {
		r, f := wire.NewReader(in.Bytes(in.Len())), &list[i]
		f.Name, f.Expected, f.Falls, f.changed = string(r.Bytes(ident.MaxName)), r.Int(summary.MaxNodes), r.Int(total.MaxFalls), readTime(r, now)
		f.Fingerprint, f.renamed, f.named = r.Int(fingerprints-1), readTime(r, f.changed), readTime(r, now)
		if f.id, f.dated = ident.RegionOf(f.Name), f.named; r.Len() > 0 {
			f.dated, f.order = readTime(r, now), readOrder(r)
			for _, n := range f.lesser() {
				*n = orZero(r, summary.MaxNodes)
			}
		}
		if r.Err() != nil {
			in.Fail("bad floor")
			return nil
		}
	}
	return list
}

// future returns the time after which no clock that agrees with now can have dated anything.
func future(epochs clock.Epochs, now time.Duration) time.Duration {
	return now + 2*epochs.Length + 5*time.Second
}
