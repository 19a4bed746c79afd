package recall

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/lot"
)

// Replicas lie in the best replicaRegions of those that the total counts.
const replicaRegions = 6

// site is a point in a region, and how many of the nodes nearest to it hold a record.
// It has none if the region only stands in for one that fails.
type site struct {
	point    ident.ID
	replicas int
}

// sitesOf returns where a record's replicas are, best first. Each epoch has its own draw, which spreads the history over
// the fleet. Only the regions that the total counts take part, so each side of a partition keeps its own.
func (sv *Service) sitesOf(t *total.Total, y key) []site {
	return sitesAmong(sv.serving(t.Hubs()), y)
}

// serving returns the regions that have a reachable node, or all if none has.
func (sv *Service) serving(regions []total.Region) []total.Region {
	if !sv.Contacts.HasGuests() {
		return regions
	}
	if some := slices.DeleteFunc(slices.Clone(regions), func(r total.Region) bool { return !sv.Contacts.Serves(ident.RegionOf(r.Name)) }); len(some) > 0 {
		return some
	}
	return regions
}

// furtherSites returns where a record goes once its own sites have failed, as when their regions have been retired.
// They are drawn from the other regions of the newest total.
func (sv *Service) furtherSites(own []site, y key) []site {
	newest := sv.newest()
	if newest == nil {
		return nil
	}
	return sitesAmong(slices.DeleteFunc(slices.Clone(sv.serving(newest.Hubs())), func(r total.Region) bool {
		return slices.ContainsFunc(own, func(s site) bool { return s.isIn(r) })
	}), y)
}

func (s site) isIn(r total.Region) bool { return s.point.Region == ident.RegionOf(r.Name) }

// hasLostSite reports whether the newest total has nobody in the region of some site.
func (sv *Service) hasLostSite(sites []site) bool {
	newest := sv.newest()
	return newest != nil && slices.ContainsFunc(sites, func(s site) bool {
		return !slices.ContainsFunc(newest.Hubs(), func(r total.Region) bool { return s.isIn(r) && r.Counted > r.Leaving+r.Stopping })
	})
}

func sitesAmong(rows []total.Region, y key) []site {
	type drawn struct {
		site
		place   lot.Place
		counted int
	}
	draw := drawOf(y)
	var regions []drawn
	for _, r := range rows {
		if r.Counted > 0 {
			region := ident.RegionOf(r.Name)
			point := ident.ID{Region: region, Node: y.pointIn(region)}
			regions = append(regions, drawn{site{point: point}, draw.PlaceOf(region, r.Expected), r.Counted})
		}
	}
	slices.SortFunc(regions, func(a, b drawn) int { return a.place.Compare(b.place) })
	sites := make([]site, min(len(regions), replicaRegions))
	spare := max(y.copies()-len(sites), 0)
	for i := range sites {
		sites[i] = regions[i].site
		if i < y.copies() {
			more := min(spare, regions[i].counted-1)
			sites[i].replicas, spare = 1+more, spare-more
		}
	}
	return sites
}

func drawOf(y key) lot.Draw { return lot.Draw{Epoch: y.epoch, Lane: uint8(y.lane)} }
func treeOf(y key) lot.Tree { return lot.Tree{Epoch: y.epoch, Lane: uint8(y.lane)} }

// rootSite returns where the root and the deputy of a record's lane are, among the regions that a total has.
func (sv *Service) rootSite(t *total.Total, y key) site {
	tree := treeOf(y)
	tree.Spared = sv.Roster.Spared(y.epoch)
	var best site
	var bestPlace lot.Place
	for _, r := range sv.serving(t.Hubs()) {
		region := ident.RegionOf(r.Name)
		size, _ := sv.Roster.Size(region)
		place := tree.PlaceOf(region, size)
		if r.Present() > 0 && (best.replicas == 0 || place.Compare(bestPlace) < 0) {
			best, bestPlace = site{ident.ID{Region: region, Node: tree.Point(region)}, 2}, place
		}
	}
	return best
}

func appendSites(b []byte, sites []site) []byte {
	b = wire.AppendInt(b, len(sites))
	for _, s := range sites {
		b = wire.AppendInt(s.point.Append(b), s.replicas)
	}
	return b
}

func readSites(r *wire.Reader) []site {
	sites := make([]site, r.Int(replicaRegions))
	for i := range sites {
		sites[i] = site{ident.ReadID(r), r.Int(key{}.copies())}
	}
	return sites
}

// IsReplica reports whether, as far as its contacts tell, this node is drawn to hold a shard's layers.
func (sv *Service) IsReplica(t *total.Total, lane engine.Lane) bool {
	y := key{epoch: t.Epoch, lane: lane, form: Layers}
	point := drawOf(y).Point(sv.Self.ID.Region)
	nearer := len(sv.nearer(point, y.copies()))
	return !sv.retiring && sv.Self.Reachable() && nearer < y.copies() &&
		slices.ContainsFunc(sv.sitesOf(t, y), func(s site) bool { return s.point.Region == sv.Self.ID.Region && nearer < s.replicas })
}

// atMost returns the first n of list, or all if it has fewer.
func atMost[T any](list []T, n int) []T { return list[:min(len(list), n)] }
