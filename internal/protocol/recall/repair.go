package recall

import (
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// maxPartners bounds a record's partners.
	maxPartners = 6
	// A replica that has crashed is offered a record again if its size times its age in epochs
	// is at most repairBytes for each thousand nodes of the fleet, or if windows need it.
	repairBytes = 256 << 10
	// The partners of such records are pinged every checkEvery, and replaced if they miss lostAfter pings.
	checkEvery = 15 * time.Second
	lostAfter  = 2
	// maxReplaced bounds the records that are placed again each time that a node looks over its duties.
	maxReplaced = 16
)

// partner is the process of another replica, as last seen.
type partner struct {
	link.Peer
	boot                uint32
	checkAt, quietUntil time.Duration
	misses              int
	// stays is set once that process has told this node's stop that it is not stopping.
	stays bool
}

func (sv *Service) addPartner(r *record, with link.Sender) {
	if !slices.Contains(r.partners, with.ID) {
		r.partners = append(r.partners[max(len(r.partners)+1-maxPartners, 0):], with.ID)
	}
	p := &sv.placing
	if p.partners == nil {
		p.partners = map[ident.ID]*partner{}
	}
	if p.partners[with.ID] == nil {
		p.partners[with.ID] = &partner{Peer: with.Peer, boot: with.Boot, checkAt: sv.Now.Mono + checkEvery}
	}
}

// forgetPartners drops those with whom the node no longer shares a record.
func (sv *Service) forgetPartners() {
	var shared map[ident.ID]*partner
	for _, r := range sv.store.records {
		for _, id := range r.partners {
			if p := sv.placing.partners[id]; p != nil {
				if shared == nil {
					shared = map[ident.ID]*partner{}
				}
				shared[id] = p
			}
		}
	}
	sv.placing.partners = shared
}

// repair offers a partner's new process what its last one held.
func (sv *Service) repair(from link.Sender) {
	p := sv.placing.partners[from.ID]
	if p == nil {
		return
	}
	p.Peer, p.misses, p.checkAt = from.Peer, 0, sv.Now.Mono+checkEvery
	if p.boot == from.Boot || sv.Now.Mono < p.quietUntil || sv.retiring {
		return
	}
	// Two processes with one name would otherwise be offered everything in turn.
	p.boot, p.quietUntil = from.Boot, sv.Now.Mono+sv.Epochs.Length
	for _, r := range slices.Backward(sv.store.sorted()) {
		if slices.Contains(r.partners, from.ID) && sv.repairable(r) {
			sv.placing.Run(func(done func()) { sv.offer(r, from.Peer, sv.purposeOf(r), func(bool) { done() }) })
		}
	}
}

// needed reports whether windows depend on a record.
func (sv *Service) needed(r *record) bool {
	return r.form == Layers && sv.Now.Wall <= sv.Epochs.Deadline(r.epoch)+max(SinglesFor, sv.Epochs.Length*minEpochs)
}

// repairable bounds the cost of repairs while nodes keep crashing. Small records,
// and those of small or very large fleets, are repaired all hour.
func (sv *Service) repairable(r *record) bool {
	age := sv.Epochs.At(sv.Now.Wall) - r.epoch
	if r.form == Zone {
		age *= mostZones // It is of no use without the others.
	}
	return sv.needed(r) || sv.Roster.Fleet() <= smallFleet || age*int64(r.size()) <= repairBytes*int64(max(sv.Roster.Fleet()/1000, 1))
}

// checkPartners pings the quiet partners of the records that are worth a repair. The reply of a new process leads to repair.
func (sv *Service) checkPartners() {
	due := map[ident.ID]*partner{}
	for _, r := range sv.store.records {
		for _, id := range r.partners {
			if p := sv.placing.partners[id]; p != nil && p.checkAt <= sv.Now.Mono && sv.repairable(r) {
				due[id] = p
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(due), ident.ID.Compare) {
		p := due[id]
		p.checkAt = sv.Now.Mono + checkEvery
		sv.ask(p.Peer, opPing, nil, hasty, patience, func(r reply) {
			if !r.ok() {
				p.misses++
				if p.misses >= lostAfter {
					sv.replace(id)
				}
			}
		})
	}
}

// replace finds another replica for what a partner that is gone held.
func (sv *Service) replace(id ident.ID) {
	for _, r := range slices.Backward(sv.store.sorted()) {
		if at := slices.Index(r.partners, id); at >= 0 && sv.repairable(r) {
			r.partners = slices.Delete(r.partners, at, at+1)
			sv.place(r)
		}
	}
}

// placeAgain looks for the replicas that records lack, the newest first. A try may have failed, and a
// replica that knows only some of the others cannot see to it that the rest are replaced.
func (sv *Service) placeAgain() {
	left := maxReplaced
	for _, r := range slices.Backward(sv.store.sorted()) {
		kept := r.tier != cached && r.tier != pending && r.tier != spare
		if left > 0 && kept && r.lacksPartners() && len(r.partners)+1 < sv.Roster.Fleet() && r.placeAt <= sv.Now.Mono && sv.repairable(r) {
			left--
			sv.place(r)
		}
	}
}
