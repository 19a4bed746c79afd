package recall

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/internal/protocol/engine"
)

// tier is a share of the store with a budget of its own.
type tier uint8

const (
	// pending is the breakdowns of epochs in flight. Their versions share most pieces, and end with the epoch.
	pending tier = iota
	headlineRegions
	shardRegions
	shardFigures
	// cached is what has been fetched for this node's own users, or cut down for others.
	cached
	// spare is what shardRegions has had to drop while windows may still want it. It is served, but not handed on or repaired.
	spare
	tiers
)

// budgets bound each tier's bytes. The oldest records go first, and the newest stays whatever its size.
var budgets = [tiers]int{pending: 1 << 30, headlineRegions: 8 << 20, shardRegions: 3 << 20, shardFigures: 10 << 20, cached: 6 << 20}

const (
	// SinglesFor is how long a shard's single epochs are looked after. The settled view has them for longer, by the minute.
	SinglesFor = 10 * time.Minute
	// They stay for singlesGrace epochs more, and after that only with a node that holds under singlesRoom of shards, as those of large fleets do.
	singlesGrace = 12
	singlesRoom  = 3 << 20
	// cacheFor outlasts the interval of a slow scraper.
	cacheFor = 90 * time.Second
	// A map whose keys keep changing fills with deleted slots and doubles, so it is made anew every rebuildEvery epochs.
	rebuildEvery = 32
)

// store is the records that a node has.
type store struct {
	records map[key]*record
	used    [tiers]int
}

// put stores a record and returns the one that stands for its key. Only a cached one is ever replaced.
func (s *store) put(r *record) *record {
	if old := s.records[r.key]; old != nil {
		if old.tier != cached || r.tier == cached {
			return old
		}
		s.remove(old)
	}
	if s.records == nil {
		s.records = map[key]*record{}
	}
	s.records[r.key] = r
	s.used[r.tier] += r.size()
	s.trim(r.tier, r)
	s.trim(spare, r)
	return r
}

// budget returns the bytes that a tier may have. Spare records take only room that others leave.
func (s *store) budget(t tier) int {
	if t == spare {
		return max(budgets[headlineRegions]+budgets[shardFigures]-s.used[headlineRegions]-s.used[shardFigures], 0)
	}
	return budgets[t]
}

// trim brings a tier within its budget, and keeps the newest record.
func (s *store) trim(t tier, newest *record) {
	limit := s.budget(t)
	if s.used[t] <= limit {
		return
	}
	// Making more room than is needed spares a sort at each put.
	for _, old := range s.sorted() {
		if old == newest || old.tier != t || s.used[t] <= limit-limit/16 {
			continue
		}
		if s.remove(old); t == shardRegions {
			s.records[old.key] = &record{key: old.key, pieces: old.pieces, tier: spare}
			s.used[spare] += s.records[old.key].size()
		}
	}
}

func (s *store) remove(r *record) {
	s.used[r.tier] -= r.size()
	delete(s.records, r.key)
}

// shedSingles drops shards' single epochs from before a given one: the spare ones, and the oldest figures while their tier has over singlesRoom.
func (s *store) shedSingles(before int64) {
	if s.used[shardFigures] <= singlesRoom && s.used[spare] == 0 {
		return
	}
	for _, r := range s.sorted() {
		if r.epoch < before && (r.tier == spare || r.tier == shardFigures && s.used[shardFigures] > singlesRoom) {
			s.remove(r)
		}
	}
}

// sorted returns the records, the least valuable first.
func (s *store) sorted() []*record {
	return slices.SortedFunc(maps.Values(s.records), func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.readAt, b.readAt), a.compare(b.key))
	})
}

// hold stores a record for the fleet.
func (sv *Service) hold(y key, pieces [][]byte, sites []site) *record {
	r := &record{key: y, pieces: pieces, sites: sites, tier: y.finalTier()}
	if y.form != Layers && y.epoch > sv.ended {
		r.tier = pending
	}
	r = sv.store.put(r)
	if len(r.sites) == 0 {
		r.sites = sites
	}
	return r
}

func (sv *Service) cache(y key, pieces [][]byte) *record {
	return sv.store.put(&record{key: y, pieces: pieces, tier: cached, readAt: sv.Now.Mono})
}

// lookUp returns a record, or nil.
func (sv *Service) lookUp(y key) *record {
	r := sv.store.records[y]
	if r != nil && r.tier == cached {
		r.readAt = sv.Now.Mono
	}
	if r == nil && y.form == Layers && y.selection == 0 {
		return sv.layersOf(y)
	}
	return r
}

// layersOf returns a shard's layers from the node's own reads, or from a record of a later version, or nil.
// A node that was cut off between two revisions ends on the first of those.
func (sv *Service) layersOf(y key) *record {
	versions := [][][]byte{sv.Layers(y.epoch, y.lane)}
	for _, r := range sv.store.records {
		if r.epoch == y.epoch && r.lane == y.lane && r.form == Layers && r.tier != cached {
			versions = append(versions, r.pieces)
		}
	}
	for _, layers := range versions {
		for n := range layers {
			if y.matches(layers[:n+1]) {
				return &record{key: y, pieces: layers[:n+1], tier: shardFigures}
			}
		}
	}
	return nil
}

// Keep holds a shard's layers, and sees to it that the other replicas have it.
func (sv *Service) Keep(q Query, pieces [][]byte) {
	sv.placeSoon(sv.hold(q.key(), pieces, sv.sitesOf(q.Total, q.key())))
}

// current reports whether a record is looked after, and of the total that its lane has ended on or may yet.
func (sv *Service) current(r *record) bool {
	return sv.store.records[r.key] == r && r.tier != spare && !sv.overtaken(r)
}

// overtaken reports whether a better version of a breakdown has taken its place. After a stop a headline may be
// revised by a node that has none of its shares, so what is handed over stands until this node has the revision's.
func (sv *Service) overtaken(r *record) bool {
	best, inFlight := sv.Best(r.epoch)
	if !inFlight || r.form != Regions || !best.outdoes(r) {
		return false
	}
	awaited := r.lane == engine.Headline && (r.inherited || sv.retiring)
	return !awaited || sv.store.records[key{epoch: r.epoch, version: best.Fingerprint}] != nil
}

// settle drops, at an epoch's deadline, its other versions and whatever is too old. Final has no total if the node has no answer.
func (sv *Service) settle(epoch int64, final Entry) {
	sv.ended = epoch
	open := sv.Epochs.At(sv.Now.Wall)
	if !sv.Joined() {
		return
	}
	var settled []*record
	for y, r := range sv.store.records {
		switch {
		case y.epoch < sv.Archive.firstKept(*sv.Now) || y.epoch > open+minEpochs || r.tier == cached && sv.Now.Mono > r.readAt+cacheFor:
			sv.store.remove(r)
		case r.tier == pending && y.epoch <= epoch:
			sv.store.remove(r)
			if y.epoch < epoch || final.Total == nil || y.form == Zone || !final.outdoes(r) {
				settled = append(settled, r)
			}
		}
	}
	slices.SortFunc(settled, func(a, b *record) int { return a.compare(b.key) })
	for _, r := range settled {
		r.tier, r.sources = r.finalTier(), nil
		sv.store.put(r)
		if r.epoch == epoch && final.Total != nil && r.form == Zone {
			sv.settleZone(r, final.Total)
		}
		if r.epoch != epoch || final.Total == nil || !r.lacksPartners() {
			continue
		}
		r.sites = sv.sitesOf(final.Total, r.key)
		if r.rooted && len(r.partners) == 0 {
			sv.release(r)
		} else {
			sv.placeSoon(r)
		}
	}
	sv.store.shedSingles(sv.Epochs.At(sv.Archive.aged(*sv.Now)-SinglesFor) - singlesGrace)
	sv.forgetPartners()
	if epoch%rebuildEvery == 0 {
		sv.store.records = maps.Collect(maps.All(sv.store.records))
	}
}
