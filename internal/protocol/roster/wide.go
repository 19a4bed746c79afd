package roster

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
)

// A wide fleet has too many regions for a node to keep a floor for each. It keeps one for the whole fleet, and those of the
// hubs and of its neighbours on the ring of region ids. Reports take the regions' floors to the maker, which needs no others.
// What the fleet's floor has beyond them stands, like the places of a region whose names are lost.

const (
	// reach is how many regions on each side of its own a node has floors for.
	reach = 3
	// A wide fleet stays so until it has under narrowBelow regions.
	narrowBelow = total.AllListed * 3 / 4
)

// IsWide reports whether the node keeps the floors of only a few regions.
func (fs *Floors) IsWide() bool { return fs.fleet.Expected > 0 }

// widen gives a fleet that has just turned wide the sum of its regions' floors.
func (fs *Floors) widen() {
	if !fs.IsWide() {
		falls := fs.fleet.Falls
		fs.fleet = sumOf(fs.list)
		fs.fleet.Falls = falls
	}
}

func sumOf(list []floor) floor {
	sum := floor{Count: total.Count{Name: total.Rest}, id: ident.RegionOf(total.Rest)}
	for _, f := range list {
		sum.Expected, sum.Stopped, sum.Relieved, sum.raised = sum.Expected+f.Expected, sum.Stopped+f.Stopped, sum.Relieved+f.Relieved, sum.raised+f.raised
		sum.Fingerprint, sum.dated = sum.Fingerprint+int(f.id)*oneIf(f.Expected > f.raised), max(sum.dated, f.dated)
	}
	sum.Count, sum.named = bounded(sum.Count), sum.dated
	return sum
}

// ringAround returns the regions within reach of one, the nearest first.
func ringAround(region uint32, all []uint32) (near []uint32) {
	all = slices.DeleteFunc(slices.Clone(all), func(id uint32) bool { return id == region })
	slices.SortFunc(all, func(a, b uint32) int { return cmp.Compare(a-region, b-region) })
	for i := range min(len(all), 2*reach) {
		near = append(near, all[(i/2)*(1-i%2)+(len(all)-1-i/2)*(i%2)])
	}
	return near
}

// dropDistant drops the floors that a node of a wide fleet does not keep. It keeps those of emptied regions among its neighbours.
func (r *Roster) dropDistant() {
	var known []uint32
	for _, f := range r.list {
		if f.Expected > 0 {
			known = append(known, f.id)
		}
	}
	self := r.self.Region
	r.ring = ringAround(self, known)
	r.list = slices.DeleteFunc(r.list, func(f floor) bool {
		isNear := len(r.ring) < 2*reach || f.id-self <= r.ring[2*reach-2]-self || self-f.id <= self-r.ring[2*reach-1]
		isHeld := slices.ContainsFunc(r.shards, func(h *held) bool { return h.region() == f.id })
		return !isNear && !isHeld && !f.isAhead && !slices.Contains(r.hubs, f.id)
	})
}

func idsOf(rows []total.Region) (ids []uint32) {
	for _, row := range rows {
		ids = append(ids, ident.RegionOf(row.Name))
	}
	return ids
}

// noteFloor takes a region's floor for an epoch's census. One that a total of that epoch has changed serves only if there is no other.
func (r *Roster) noteFloor(o *round, f floor) {
	if o.floors == nil {
		o.floors = map[uint32]floor{}
	}
	if known, found := o.floors[f.id]; !found {
		o.floors[f.id] = f
	} else if f.dated < r.closeOf(o.epoch) && f.Name == known.Name {
		o.floors[f.id] = known.join(f)
	}
}

// noteOwnFloors is called before any of an epoch's totals changes them.
func (r *Roster) noteOwnFloors(o *round) {
	if !o.hasTotal {
		if o.fleet = r.fleet; !r.IsWide() {
			o.fleet = sumOf(r.list)
		}
	}
	if !r.IsWide() && o.floors == nil {
		return
	}
	for _, f := range r.list {
		if o.hasTotal && f.changed > r.closeOf(o.epoch) {
			continue // A later epoch's total has brought it.
		}
		if !r.IsWide() || f.dated >= r.fleet.dated || f.isAhead || r.copyOf(r.shardOf(ident.ID{Region: f.id, Node: r.self.Node})) != nil {
			r.noteFloor(o, f)
		}
	}
}

// noteLastLines gives some regions the floors that they would have reported, had the total behind the fleet's floor reached them in time.
// The maker of that total has all its lines, and usually makes the next.
func (r *Roster) noteLastLines(o *round, regions []uint32) {
	last := r.round(o.epoch - 1)
	if !last.hasMajority || o.fleet.dated != r.closeOf(last.epoch) {
		return
	}
	for _, region := range regions {
		at, found := last.lines.find(region)
		if f := o.floors[region]; found && f.dated < o.fleet.dated && f.order.closed < o.fleet.dated {
			f.id = region
			f.take(last.lines.list[at].Count, o.fleet.dated, r.host.Epochs.Length)
			r.noteFloor(o, f)
		}
	}
}

// floorsFor returns those that an epoch's census goes by, by name.
func (r *Roster) floorsFor(o *round, heard []total.Region) []floor {
	if r.noteOwnFloors(o); o.floors == nil {
		return r.list
	}
	r.noteLastLines(o, slices.AppendSeq(idsOf(heard), maps.Keys(o.floors)))
	return slices.SortedFunc(maps.Values(o.floors), func(a, b floor) int { return strings.Compare(a.Name, b.Name) })
}

// shrunkFor returns for how many more epochs a list would have the nodes of a region that a wide fleet has lost.
func (r *Roster) shrunkFor(epoch int64) int {
	return max(r.fleet.Shrunk-int(max(r.closeOf(epoch)-r.fleet.dated, 0)/r.host.Epochs.Length), 0)
}

// raiseFleet is Raise for the fleet's floor.
func (r *Roster) raiseFleet(v *view, isMajority, ages bool) {
	if !v.total.HasRest() {
		if isMajority && r.IsWide() && v.fleet.Expected >= r.fleet.Expected {
			r.fleet = floor{Count: total.Count{Name: total.Rest, Falls: min(r.fleet.Falls+1, total.MaxFalls), Shrunk: r.fleet.Shrunk}, dated: r.fleet.dated}
		}
		return
	}
	r.widen()
	r.fleet = r.raise(r.fleet, v.fleet, v.all, v, isMajority, ages)
	r.regions = max(v.total.Others.Regions+len(v.total.Listed()), r.regions*oneIf(v.fleet.Lacking > 0))
	if r.fleet.dated == r.closeOf(v.total.Epoch) && isMajority || r.fleet.dated == 0 && v.all.Present() >= r.fleet.Expected/2 {
		r.hubs = idsOf(v.total.Hubs())
	}
}

// leastOfFleet is Least for a wide fleet. What the node knows more goes to Rest.
func (r *Roster) leastOfFleet(v *view, earlier []total.Region) []total.Region {
	f, closed, rest := r.fleet, r.closeOf(v.total.Epoch), total.RowIn(v.rows, total.Rest)
	if !r.IsWide() {
		f = sumOf(r.list)
	}
	if f.changed > closed {
		return earlier
	}
	more := f.Expected - f.leaving*oneIf(f.dated < closed) - v.fleet.Expected
	if more <= 0 || v.fleet.Falls > f.Falls {
		return nil
	}
	return []total.Region{{Name: total.Rest, Expected: rest.Expected - rest.Clones + more}}
}

// follows reports whether the node keeps a region's floor already, or a copy that needs it.
func (r *Roster) follows(region uint32) bool {
	return r.of(region).Name != "" || slices.ContainsFunc(r.shards, func(h *held) bool { return h.region() == region })
}

// span is a part of the ring, by how far it reaches below and above a region, and how many others it has.
type span struct {
	below, above uint32
	regions      int
}

func (s span) has(centre, region uint32) bool {
	return centre-region <= s.below || region-centre <= s.above
}

// around returns the span of the lines within reach of a region's.
func (ls *lines) around(region uint32) (s span) {
	ls.walk(region, -1, func(at int) { s.below, s.regions = region-ls.list[at].id, s.regions+1 })
	ls.walk(region, 1, func(at int) { s.above, s.regions = ls.list[at].id-region, s.regions+1 })
	return s
}

// place takes a total's lines. If its census had every region, those that lie between them are gone.
func (r *Roster) place(o *round, hasAll bool) {
	_, found := o.lines.find(r.self.Region)
	if r.isPlaced = r.isPlaced || found; !found || !hasAll || o.epoch < r.spanned && r.spanned <= r.closed {
		return
	}
	r.span, r.spanned = o.lines.around(r.self.Region), o.epoch
	for i, f := range r.list {
		if _, found := o.lines.find(f.id); !found && f.Expected > 0 && r.span.has(r.self.Region, f.id) {
			r.list[i] = floor{Count: total.Count{Name: f.Name, Falls: f.Falls}, id: f.id, changed: r.closeOf(o.epoch)}
		}
	}
}
