package recall

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/load"
	"peerstat/internal/protocol/member"
)

// Totals cross any chain of regions, but an ask goes through one relay at most. So a node that cannot reach
// a region where a record may be has peers in other regions fetch it, which they may do in the same way.

const (
	// A node asks firstProxies for itself, and laterProxies for a peer. Each is in a region that has not been tried.
	firstProxies, laterProxies = 4, 2
	// A node turns to the giver of its total once fewReached asks have failed, and two more for each that has not.
	fewReached = 3
	// If the link to that giver is slower than slowGiver, there is no time to wait for those. It is asked with the first search, or after giverAfter.
	slowGiver, giverAfter = 700 * time.Millisecond, 3 * time.Second
	// A proxy asks once, and the reader's node up to firstRounds times.
	firstRounds = 3
	// proxyAfter is how long a search waits for its sites, if proxies are likely to be needed.
	proxyAfter = 600 * time.Millisecond
	// proxiesFor is how long into a fetch they are waited for. It leaves a read the time to say that nobody holds the record.
	proxiesFor = fetchFor + 2*time.Second
	// maxTried bounds those regions along one way, and so how far a request spreads.
	maxTried = 13
	// For proxiedFor after a proxy has helped, a fetch begins with the search that leads to them.
	proxiedFor = time.Minute
)

// reach is what a node has last seen of another region.
type reach struct {
	// Peer was heard at heardAt. A search found nobody there at silentAt.
	link.Peer
	heardAt, silentAt time.Duration
}

func (sv *Service) reachOf(region uint32) *reach {
	if sv.reaches[region] == nil {
		if len(sv.reaches) >= ident.MaxRegions {
			clear(sv.reaches)
		}
		sv.reaches[region] = new(reach)
	}
	return sv.reaches[region]
}

// isOutOfReach reports whether a search has lately found a region silent, and nobody there has been heard since.
func (sv *Service) isOutOfReach(region uint32) bool {
	r := sv.reachOf(region)
	return region != sv.Self.ID.Region && r.silentAt > r.heardAt && sv.Now.Mono < r.silentAt+proxiedFor
}

// waysAbroad returns peers in other regions, those that the node itself has last heard first. The news of other contacts may have come by gossip.
func (sv *Service) waysAbroad() (peers []link.Peer) {
	heard := slices.SortedFunc(maps.Values(sv.reaches), func(a, b *reach) int { return cmp.Or(cmp.Compare(b.heardAt, a.heardAt), a.ID.Compare(b.ID)) })
	for _, r := range heard {
		if r.heardAt != 0 && sv.Now.Mono < r.heardAt+proxiedFor {
			peers = append(peers, r.Peer)
		}
	}
	for _, c := range slices.SortedStableFunc(slices.Values(sv.Contacts.Far()), func(a, b member.Contact) int { return cmp.Compare(b.Seen, a.Seen) }) {
		if !c.Down {
			peers = append(peers, c.Peer)
		}
	}
	return peers
}

// proxies is a fetch's use of other nodes.
type proxies struct {
	// tried are the regions in which some node is fetching the record for the same reader. It is empty on the reader's node.
	tried []uint32
	// walks are those of the last search.
	walks []*walk
	// rounds is how often proxies have been asked, and open how many have not replied.
	rounds, open int
	// replied and failed count the other nodes that searches have asked. giver is the last that askGiver has turned to.
	replied, failed int
	giver           link.Peer
}

// silent returns the regions of the sites where nobody has replied.
func (p *proxies) silent() (regions []uint32) {
	for _, w := range p.walks {
		if !w.hasReplies() {
			regions = append(regions, w.target.Region)
		}
	}
	return regions
}

// isWorthAnotherRound reports whether the reader's node should search again, because a loss may have broken the way through its proxies,
// or it has been too busy to ask any.
func (p *proxies) isWorthAnotherRound() bool {
	return len(p.tried) == 0 && p.rounds < firstRounds && len(p.silent()) > 0
}

// missesReplica reports whether even a patient search has not heard from some node in a replica's place.
func (f *fetch) missesReplica() bool { return f.unheard && f.searches > 1 }

// expectsProxies reports whether there is a sign that some regions are out of reach.
func (f *fetch) expectsProxies() bool {
	return len(f.proxies.tried) > 0 || f.service.Now.Mono < f.service.proxiedUntil
}

// askProxies turns to the regions that were last heard from, if the search has left a site unseen.
func (f *fetch) askProxies() {
	sv, p := f.service, &f.proxies
	silent, tried, most, rounds := p.silent(), slices.Clone(p.tried), laterProxies, 1
	if len(tried) == 0 {
		tried, most, rounds = []uint32{sv.Self.ID.Region}, firstProxies, firstRounds
	}
	if p.open > 0 {
		rounds-- // The last is kept for when all have failed.
	}
	if p.rounds >= rounds || len(silent) == 0 && !f.missesReplica() || f.found || f.finished || sv.Link.Starved() || sv.backlogged() || sv.Now.Mono >= f.started+proxiesFor {
		return
	}
	ways := sv.waysAbroad()
	promising := slices.DeleteFunc(slices.Clone(ways), func(p link.Peer) bool {
		return sv.isOutOfReach(p.ID.Region) || slices.Contains(silent, p.ID.Region) && sv.reachOf(p.ID.Region).heardAt < f.searchedAt
	})
	if len(promising) > 0 { // Otherwise it is more likely that this node's datagram rate limit has held it back.
		ways = promising
	}
	var chosen []link.Peer
	for _, c := range ways {
		if len(chosen) < most && len(tried) < maxTried && !slices.Contains(tried, c.ID.Region) {
			chosen, tried = append(chosen, c), append(tried, c.ID.Region)
		}
	}
	p.rounds += min(len(chosen), 1)
	for _, c := range chosen {
		f.askProxy(c, tried)
	}
}

// askGiver turns to the peer that brought the newest total, once most nodes that a search has asked are silent. That
// link is known to work, and so is each on the way to the root, however few others do.
func (f *fetch) askGiver() {
	sv, p := f.service, &f.proxies
	giver, ok := sv.Giver()
	if !ok || giver == p.giver || p.failed < fewReached+2*p.replied && !sv.hasSlowGiver() || f.found || f.finished || sv.Link.Starved() {
		return
	}
	p.giver = giver
	tried := p.tried
	if len(tried) == 0 {
		tried = []uint32{sv.Self.ID.Region}
	}
	f.askProxy(giver, tried)
}

// hasSlowGiver reports whether the newest total came over a slow link. A full link or a busy host looks like one, and would be the slower for more requests.
func (sv *Service) hasSlowGiver() bool {
	giver, ok := sv.Giver()
	return ok && sv.Link.RoundTrip(giver) > slowGiver && !sv.Link.BehindQueue() && !sv.Link.Narrow() && sv.Link.Lateness() < load.Jitter
}

// askProxy has a peer fetch the record, and tells it the regions that have been tried.
func (f *fetch) askProxy(peer link.Peer, tried []uint32) {
	sv, p := f.service, &f.proxies
	body := wire.AppendInt(appendNames(f.key.append(nil), f.names), len(tried))
	for _, region := range tried {
		body = binary.BigEndian.AppendUint32(body, region)
	}
	p.open++
	sv.call(&call{op: opFetch, to: peer, temper: patient, until: f.started + proxiesFor, ackBy: sv.Now.Mono + sv.silence(peer), done: func(r reply) {
		p.open--
		if r.ok() {
			f.replicas, f.found, sv.proxiedUntil = append(f.replicas, peer), true, sv.Now.Mono+proxiedFor
		}
		f.advance()
	}}, body)
}

// serveFetch answers once the node has a record for the asker to read.
func (sv *Service) serveFetch(q request) {
	y, names := readKey(q.Reader), readNames(q.Reader)
	tried := make([]uint32, q.Int(maxTried))
	for i := range tried {
		tried[i] = q.Uint32()
	}
	if q.Err() != nil {
		return
	}
	e, known := sv.Best(y.epoch)
	if !known {
		e, known = sv.Archive.Get(y.epoch)
	}
	if !known || sv.Link.Starved() || sv.backlogged() || sv.retiring {
		q.decline()
		return
	}
	sv.fetchAfter(tried, Query{Total: e.Total, Lane: y.lane, Form: y.form, Version: y.version, Names: names}, func(_ [][]byte, err error) {
		q.send(err == nil, nil)
	})
}
