package recall

import (
	"cmp"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
)

// Where a wide fleet's regions were added up by zone, the root's record only refers to their shares. Each zone's are
// a record of their own, which its carrier mirrors and seeds as a root does. So no node sends or holds all of them.
//
// An epoch's zones have their replicas in the same regions as its root's record, each at a point of its own. So a region
// that is cut off or lost takes no more epochs with it than if there were one record.

// mostZones is about how many records of zones an epoch has at most. A node fetches so many at once.
const mostZones = 64

// pointIn returns the node hash in a region that a record's replicas there are nearest to.
func (y key) pointIn(region uint32) uint64 {
	point := drawOf(y).Point(region)
	if y.form == Zone {
		return ident.Mix(point, y.version, 0)
	}
	return point
}

// withZones returns a callback that replaces a record's references by their zones' shares. It fails if any of those cannot be had.
func (sv *Service) withZones(q Query, done func([][]byte, error)) func([][]byte, error) {
	return func(pieces [][]byte, err error) {
		if err != nil || q.Form != Regions || !slices.ContainsFunc(pieces, isZoneRef) {
			done(pieces, err)
			return
		}
		shares := slices.DeleteFunc(slices.Clone(pieces), isZoneRef)
		all := newGroup(func() {
			if err == nil {
				done(byRegion(shares), nil)
			}
		})
		take := func(more [][]byte, failure error) {
			if shares = append(shares, more...); err == nil && failure != nil {
				err = failure
				done(nil, err)
			}
			all.finish()
		}
		for _, piece := range pieces {
			ref, found := engine.ZoneRefIn(piece)
			if !found {
				continue
			}
			zone := q
			zone.Form, zone.Version, zone.carrier, zone.Slow = Zone, ref.Fingerprint, ref.Carrier, nil
			all.add()
			queued := sv.zoneFetches.Run(func(next func()) {
				if err != nil {
					sv.After(0, next)
					return
				}
				sv.fetchRecord(zone, func(more [][]byte, failure error) {
					sv.After(0, next)
					take(more, failure)
				})
			})
			if !queued {
				take(nil, ErrBusy)
			}
		}
		all.finish()
	}
}

func isZoneRef(piece []byte) bool {
	_, found := engine.ZoneRefIn(piece)
	return found
}

// byRegion sorts checked pieces by region. Listings and references come first, and keep their order.
func byRegion(pieces [][]byte) [][]byte {
	type placed struct {
		region uint32
		piece  []byte
	}
	list := make([]placed, len(pieces))
	for i, piece := range pieces {
		head, _ := headOf(piece)
		list[i] = placed{head.Prefix.First().Region, piece}
	}
	slices.SortStableFunc(list, func(a, b placed) int { return cmp.Compare(a.region, b.region) })
	for i, p := range list {
		pieces[i] = p.piece
	}
	return pieces
}

// settleZone prepares a zone's record for its epoch's deadline. It may have been placed by an earlier total, whose regions were others.
// A carrier that has only a minority's total keeps its copy for good, since the majority's may have the sum, and names no other place.
func (sv *Service) settleZone(r *record, final *total.Total) {
	inOneRegion := func(a, b site) bool { return a.point.Region == b.point.Region }
	if !slices.EqualFunc(atMost(r.sites, r.copies()), atMost(sv.sitesOf(final, r.key), r.copies()), inOneRegion) {
		r.partners, r.relieved = nil, false
	}
	r.rooted = r.rooted && total.Majority(final.Counted, final.Expected)
}
