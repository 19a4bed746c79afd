package roster

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/protocol/link"
)

// In a fleet that is not small only a shard's replicas have its labels. They are asked for those of nodes that cannot speak for themselves.

// Up to maxIdentified answers are kept. One that did not come is asked for again after identifyAgain.
const maxIdentified, identifyAgain = 1024, time.Minute

// Identity is the name of a node and of its region. Either is empty if it could not be had, and so is the name if all of the region is meant.
type Identity struct{ Name, Region string }

type identity struct {
	Identity
	askedAt time.Duration
}

// labelOf is a holder's answer to a question for the label of a node, or the name of a region.
func (r *Roster) labelOf(node ident.Prefix) (a account) {
	a.region = r.of(node.First().Region).Name
	for _, h := range r.shards {
		if at, _ := h.find(roll.Key(node.First().Node)); node.Depth() == ident.RangeDepth && h.prefix.Holds(node) && at < len(h.entries) {
			if e := h.entries[at]; e.label != nil && node.Has(ident.ID{Region: h.region(), Node: uint64(e.key)}) {
				a.findings = []finding{{entry: e}}
			}
		}
	}
	return a
}

// askReplicas has a job wait for the primary's answer that passes a test.
func (r *Roster) askReplicas(j *job, node ident.Prefix, take func(account) (isEnough bool)) {
	j.calls++
	isDone := false
	for _, point := range r.points(r.shardOf(node.First())) {
		r.route(point, link.KindList, r.ask(j, question{shard: node, labelOnly: true}, func(a account) {
			if !isDone && take(a) {
				isDone, j.calls = true, j.calls-1
			}
		}))
	}
}

// askForLabels fetches those of absent neighbours now and then, since they say when a node ages out, and whether it is then written off.
// Any node of the shard may age it out, so the next total tells them all.
func (r *Roster) askForLabels() {
	j := &job{dueAt: r.now() + waves*waveLasts}
	for e := range r.absentNeighbours() {
		silent := r.closed - r.home.epochOf(e.stamp)
		isDue := (e.isSilent() || r.home.hasAgedOut(e)) && silent%pushEpochs == minSilentEpochs
		if silent == minSilentEpochs && e.isSilent() && e.label != nil && !r.isSmall {
			r.makeDue(e, r.closed+1)
		}
		if isDue && e.label == nil && j.calls < maxSilent && len(r.queries.jobs) < maxJobs && !r.host.Link.Strained() {
			key := e.key
			r.askReplicas(j, ident.ID{Region: r.self.Region, Node: uint64(key)}.Prefix(ident.RangeDepth), func(a account) bool {
				if at, found := r.home.find(key); found && len(a.findings) == 1 {
					r.home.entries[at].label = a.findings[0].label
					r.makeDue(&r.home.entries[at], r.closed+1)
				}
				return len(a.findings) == 1
			})
		}
	}
	if j.calls > 0 {
		r.queries.jobs = append(r.queries.jobs, j)
	}
}

// Identify calls done once, within about a second, with the names of some nodes and regions. In a small fleet
// a region stands for each of its nodes that is awaited. Done must not call the node.
func (r *Roster) Identify(nodes []ident.Prefix, done func(map[ident.Prefix][]Identity)) {
	if r.identified == nil || len(r.identified) > maxIdentified {
		r.identified = map[ident.Prefix]identity{}
	}
	known := r.identified
	j := &job{dueAt: r.now() + callLasts}
	for _, node := range nodes {
		take := func(a account) bool {
			id := known[node]
			if id.Region = cmp.Or(a.region, id.Region); len(a.findings) == 1 && a.findings[0].label != nil {
				id.Name = a.findings[0].label.Name
			}
			known[node] = id
			return id.Region != "" && (id.Name != "" || node.Depth() == ident.RegionDepth)
		}
		if at := known[node].askedAt; !take(r.labelOf(node)) && (at == 0 || r.now() > at+identifyAgain) && len(r.queries.jobs) < maxJobs && !r.host.Link.Strained() {
			known[node] = identity{known[node].Identity, r.now()}
			r.askReplicas(j, node, take)
		}
	}
	finish := func(List) {
		found := map[ident.Prefix][]Identity{}
		for _, node := range nodes {
			if found[node] = r.awaitedIn(node); found[node] == nil {
				found[node] = []Identity{known[node].Identity}
			}
		}
		done(found)
	}
	if j.waiters = append(j.waiters, finish); j.calls == 0 {
		r.hangUp(j)
		finish(List{})
		return
	}
	r.queries.jobs = append(r.queries.jobs, j)
}

// awaitedIn returns the nodes of a region that has none running, if this node has all their names.
func (r *Roster) awaitedIn(region ident.Prefix) (nodes []Identity) {
	f := r.of(region.First().Region)
	h := r.namesOf(&f)
	if region.Depth() != ident.RegionDepth || h == nil || f.Expected > 0 && !r.isAbsent(f.id) {
		return nil
	}
	for _, e := range h.entries {
		if e.state == up || e.isAwaitedStop() {
			nodes = append(nodes, Identity{cmp.Or(e.label, new(Label)).Name, f.Name})
		}
	}
	return slices.Compact(nodes)
}

// Remembers reports whether a region is known to have had nodes.
func (r *Roster) Remembers(region string) bool {
	id := ident.ID{Region: ident.RegionOf(region)}
	return r.of(id.Region).Name == region || r.identified[id.Prefix(ident.RegionDepth)].Region == region
}
