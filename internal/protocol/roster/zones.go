package roster

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
)

// A wide fleet is added up in zones: the regions whose ids begin with the same bits. Ids say nothing of distance, so a zone's
// own carriers cost its parts a second trip across the world. Carriers near the root do not.
// So the root appoints a lead for each zone, among the regions whose names begin as its own does: fra/17 for fra/2.
// No figure rests on this, so nodes that disagree lose only time. See journal/zones.md.

const (
	// Up to regionsPerZone form a zone. Half as many measured the same at 400 regions.
	regionsPerZone = 32
	// There are at most 2^maxZoneDepth zones, and so many for a process that has yet to learn how many regions there are.
	maxZoneDepth = 6
	// A lead has at least leadNodes, and carries further zones while that keeps it within regionsPerLead.
	leadNodes, regionsPerLead = 2, 160
	// Appointments lapse once so many epochs have closed without a total that repeats them.
	leadEpochs = 2
)

// ZoneDepth returns how many leading id bits the regions of a wide fleet's zone share.
// Among thousands of regions, a zone has about as many as the root has zones.
func (fs *Floors) ZoneDepth() int { return zoneDepth(fs.regions) }

func zoneDepth(regions int) (depth int) {
	if regions == 0 {
		return maxZoneDepth
	}
	for most := max(regionsPerZone, int(math.Sqrt(float64(regions)))); regions > most && depth < maxZoneDepth; regions /= 2 {
		depth++
	}
	return depth
}

// ZoneOf returns the number of a region's zone.
func ZoneOf(region uint32, depth int) int { return int(region >> (32 - depth)) }

// leads are some of the appointments that came with an epoch's total, in order of zone.
type leads struct {
	epoch int64
	depth int
	list  []lead
}

// lead is the region that carries a zone.
type lead struct {
	zone   int
	region uint32
}

func (ls *leads) find(zone int) (int, bool) {
	return slices.BinarySearchFunc(ls.list, zone, func(l lead, zone int) int { return cmp.Compare(l.zone, zone) })
}

// Lead is a region's place among the appointments. The zero value is that of a fleet with no leads.
type Lead struct {
	// Region carries the node's zone, if IsSet.
	Region uint32
	IsSet  bool
	// Leading is set if the node's own region carries some zone. It then sends to no other lead.
	Leading bool
}

// Lead returns the appointments that concern the node's region.
func (r *Roster) Lead() Lead {
	ls := r.currentLeads()
	if slices.ContainsFunc(ls.list, func(l lead) bool { return l.region == r.self.Region }) {
		return Lead{Leading: true}
	}
	if at, found := ls.find(ZoneOf(r.self.Region, ls.depth)); found {
		return Lead{Region: ls.list[at].region, IsSet: true}
	}
	return Lead{}
}

func (r *Roster) currentLeads() leads {
	if age := r.closed - r.leads.epoch; age > leadEpochs || age < -1 || !r.IsWide() {
		return leads{}
	}
	return r.leads
}

// appoint gives each zone a lead near a root, going by a total's rows. Appointments stand while their regions
// are eligible, since a new lead costs its zone a slow epoch. It gives none unless every zone gets one: the slowest sets the wait.
func appoint(before leads, root string, rows []total.Region, hubs []uint32) leads {
	next := leads{depth: zoneDepth(len(rows))}
	zones := 1 << next.depth
	near := nearRegions(root, rows, hubs)
	if len(near)*max(regionsPerLead*zones/len(rows), 1) < zones {
		return leads{}
	}
	near = near[:min(len(near), 2*zones)]
	led, most := map[uint32]int{}, (zones+len(near)-1)/len(near)
	for _, l := range before.list {
		if before.depth == next.depth && slices.Contains(near, l.region) && led[l.region] < most {
			next.list = append(next.list, l)
			led[l.region]++
		}
	}
	for zone := range zones {
		if at, found := next.find(zone); !found {
			free := slices.MinFunc(near, func(a, b uint32) int { return cmp.Compare(led[a], led[b]) })
			next.list = slices.Insert(next.list, at, lead{zone, free})
			led[free]++
		}
	}
	return next
}

// nearRegions returns those that may be leads for a root, the best first: by the segments of its name that they share, and then by size.
func nearRegions(root string, rows []total.Region, hubs []uint32) []uint32 {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row total.Region) bool {
		return row.Present() == 0 || row.Expected < leadNodes || row.Name == root || sharedSegments(root, row.Name) == 0 || slices.Contains(hubs, ident.RegionOf(row.Name))
	})
	slices.SortStableFunc(rows, func(a, b total.Region) int {
		return cmp.Or(cmp.Compare(sharedSegments(root, b.Name), sharedSegments(root, a.Name)), cmp.Compare(bits.Len(uint(b.Expected)), bits.Len(uint(a.Expected))))
	})
	return idsOf(rows)
}

// sharedSegments counts the leading segments that two names have in common. A segment ends with a slash.
func sharedSegments(a, b string) int {
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	return strings.Count(a[:same], "/")
}

// appointLeads is for the maker of a total that has most of the fleet.
func (r *Roster) appointLeads(sent, full *total.Total) {
	if r.leads.epoch >= sent.Epoch && len(r.currentLeads().list) > 0 || !total.Majority(full.Counted+full.Idle, r.Running()) {
		return
	}
	rows := full.Listed()
	if len(rows) == 0 {
		return
	}
	next := appoint(r.currentLeads(), r.host.Region, rows, idsOf(sent.Hubs()))
	next.epoch = sent.Epoch
	r.putLeads(next)
}

func (r *Roster) putLeads(next leads) {
	before := r.Lead()
	if r.leads = next; r.Lead() != before {
		r.keepContacts()
	}
}

// leadsFor encodes the appointments that concern a peer or the regions behind it. It returns nil if there are none.
func (r *Roster) leadsFor(o *round, to ident.ID, sameChildren bool) []byte {
	if r.leads.epoch != o.epoch || len(r.leads.list) == 0 {
		return nil
	}
	regions := append([]uint32{to.Region}, o.reporters[to].centres...)
	var b []byte
	n := 0
	for _, l := range r.leads.list {
		concerns := func(region uint32) bool { return region == l.region || ZoneOf(region, r.leads.depth) == l.zone }
		if sameChildren || slices.ContainsFunc(regions, concerns) {
			b, n = binary.BigEndian.AppendUint32(wire.AppendInt(b, l.zone), l.region), n+1
		}
	}
	if n == 0 {
		return nil
	}
	return append(wire.AppendInt(wire.AppendInt(nil, r.leads.depth), n), b...)
}

// takeLeads adds to the appointments of the same epoch, since each peer tells only some, and replaces those of an earlier one.
func (r *Roster) takeLeads(epoch int64, in *wire.Reader) {
	next := leads{epoch: epoch, depth: in.Int(maxZoneDepth)}
	known := r.currentLeads()
	if known.epoch == epoch && known.depth == next.depth {
		next.list = slices.Clone(known.list)
	}
	for range in.Int(1 << next.depth) {
		l := lead{zone: in.Int(1<<next.depth - 1), region: in.Uint32()}
		if at, found := next.find(l.zone); found {
			next.list[at] = l
		} else {
			next.list = slices.Insert(next.list, at, l)
		}
	}
	if in.Err() == nil && epoch >= known.epoch {
		r.putLeads(next)
	}
}
