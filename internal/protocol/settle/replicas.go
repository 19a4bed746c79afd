package settle

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// For restartTakes after a replica falls silent, its stand-in gets only the rows of the last recent minutes, and those that lack a second copy.
	restartTakes = 45 * time.Second
	// A peer that is passed over is probed while it would be a replica: at each beat, and later at a tenth of its absence, up to longestProbeGap.
	longestProbeGap = 20 * time.Second
	// A peer that is doubted is passed over unless it takes a probe within doubtFor.
	doubtFor = 10 * time.Second
	// One that is passed over is forgotten once it has been no shard's choice for forgetAfter.
	forgetAfter = 2 * time.Minute
	// A region of up to siteNodes has a replica of its processes' rows in another region. A larger one could swamp a small neighbour.
	siteNodes = 64
)

// absence is what is known of a peer that has not replied, or has declined to be a replica.
type absence struct {
	since, probedAt time.Duration
	// declined is set if it has not been found silent or gone since it did that.
	declined bool
}

// point returns the id to which a shard's replicas are nearest. Up to the region it lies among the shard's own nodes.
func (name Shard) point() ident.ID {
	hash := ident.Mix(name.ID.Node, uint64(name.ID.Region), uint64(name.Level)<<8|uint64(name.MetricShard))
	switch name.Level {
	case Cluster:
		return ident.ID{Region: name.ID.Region, Node: name.ID.Node | hash>>clusterBits}
	case Block:
		return ident.ID{Region: name.ID.Region, Node: name.ID.Node | hash>>blockBits}
	case Region:
		return ident.ID{Region: name.ID.Region, Node: hash}
	}
	return ident.ID{Region: uint32(ident.Mix(hash, 0, 0)), Node: hash}
}

// candidates has room for the lists that choose sorts, which would otherwise be an eighth of all that a node allocates.
var candidates = sync.Pool{New: func() any { return new([]link.Peer) }}

// choose returns a shard's n replicas, beginning with the primary, as far as this node's contacts and some known peers show.
// It also returns when it last passed over a nearer peer. skip, if not nil, names further peers to leave out.
//
// A site's machines fail together, and its sums are kept elsewhere. A sum can grow only while its parts exist, so those leave the site too.
func (s *Service) choose(name Shard, n int, known []link.Peer, skip func(link.Peer) bool) (replicas []link.Peer, passedAt time.Duration) {
	self, point := s.Link.Self(), name.point()
	room := candidates.Get().(*[]link.Peer)
	defer candidates.Put(room)
	peers := slices.AppendSeq(append((*room)[:0], known...), s.Contacts(false))
	defer func() { *room = peers }()
	peers = slices.DeleteFunc(peers, func(p link.Peer) bool { return p.ID == self.ID })
	if s.canKeep() {
		peers = append(peers, self)
	}
	if name.Level == Cluster && s.RegionSize(point.Region) <= siteNodes {
		peers = slices.AppendSeq(peers, s.Contacts(true))
		replicas, passedAt = s.nearest(point, peers, n, min(n, name.copies()-1), skip)
		if len(replicas) > 2 && replicas[1].ID.Region == point.Region && replicas[2].ID.Region != point.Region {
			replicas[1], replicas[2] = replicas[2], replicas[1] // The second has each epoch at once, and the third only whole minutes.
		}
		return replicas, passedAt
	}
	if name.Level <= Region && point.Region == self.ID.Region {
		replicas, passedAt = s.nearest(point, slices.DeleteFunc(append(peers[len(peers):], peers...), func(p link.Peer) bool { return p.ID.Region != point.Region }), n, n, skip)
		if len(replicas) == n {
			return replicas, passedAt
		}
	}
	perRegion := n
	if name.Level > Region {
		perRegion = 1
	}
	return s.nearest(point, slices.AppendSeq(peers, s.Contacts(true)), n, perRegion, skip)
}

// nearest returns the n peers nearest to a point by XOR, with at most perRegion of one region, or else as few as can be.
func (s *Service) nearest(point ident.ID, peers []link.Peer, n, perRegion int, skip func(link.Peer) bool) (replicas []link.Peer, passedAt time.Duration) {
	sorted := 0
	passedAt = math.MinInt64
	for ; perRegion <= n; perRegion++ {
		for i := range peers {
			if len(replicas) == n {
				return replicas, passedAt
			}
			if i == sorted { // As a rule only the first few are needed.
				putNearestFirst(point, peers[i:])
				sorted++
			}
			p, alike := peers[i], 0
			for _, k := range replicas {
				if k.ID == p.ID {
					alike = n
				} else if k.ID.Region == p.ID.Region {
					alike++
				}
			}
			switch a := s.passed[p]; {
			case alike >= perRegion || skip != nil && skip(p):
			case a != nil:
				passedAt = max(passedAt, a.since)
				s.probeIfDue(p, a)
			default:
				replicas = append(replicas, p)
			}
		}
	}
	return replicas, passedAt
}

// putNearestFirst keeps the order of the others.
func putNearestFirst(point ident.ID, peers []link.Peer) {
	best, region, node := 0, uint32(math.MaxUint32), uint64(math.MaxUint64)
	for i := range peers {
		if id := &peers[i].ID; id.Region^point.Region < region || id.Region^point.Region == region && id.Node^point.Node < node {
			best, region, node = i, id.Region^point.Region, id.Node^point.Node
		}
	}
	nearest := peers[best]
	copy(peers[1:], peers[:best])
	peers[0] = nearest
}

// known returns the replicas that a shard has ties to, and those that they have named.
func (sh *shard) known() (peers []link.Peer) {
	for _, t := range sh.ties {
		peers = append(peers, t.Peer)
	}
	for _, t := range sh.ties {
		peers = append(peers, t.named...)
	}
	return peers
}

// elect ties a shard to the replicas that it now seems to have. Each names those that it knows in its reply,
// so ties move ever nearer to the point until they rest on the true replicas.
func (s *Service) elect(sh *shard) {
	if sh.name == AnswersShard && !s.answers.sharing {
		return
	}
	n := sh.name.copies()
	replicas, passedAt := s.choose(sh.name, n, sh.known(), nil)
	first := !s.stopping && (len(replicas) == 0 || replicas[0] == s.Link.Self())
	if first != sh.first {
		sh.first, sh.summed, sh.summedTo = first, nil, 0
	}
	switch {
	case s.stopping && n == 1:
		replicas = nil
	case s.stopping:
		replicas = s.targets(sh, replicas, passedAt > s.Now.Mono-restartTakes)
	case first:
		replicas = replicas[min(len(replicas), 1):]
	default:
		replicas = replicas[:1]
	}
	var used uint8
	sh.ties = slices.DeleteFunc(sh.ties, func(t *tie) bool {
		if t.cut = !slices.Contains(replicas, t.Peer); t.cut {
			s.withdraw(t)
			return true
		}
		used |= t.bit
		return false
	})
	for _, p := range replicas {
		if !slices.ContainsFunc(sh.ties, func(t *tie) bool { return t.Peer == p }) {
			free := ^used & (used + 1)
			used |= free
			t := &tie{Peer: p, bit: free, patientUntil: passedAt + restartTakes}
			sh.ties = append(sh.ties, t)
			sh.reset(t, s.compared(sh.name))
			s.offerFirst(sh, t)
		}
	}
	for _, t := range sh.ties {
		t.nearest, t.due, s.sender.due = t.Peer == replicas[0], true, true
	}
}

// offer has a shard's new rows leave now, and not at the next beat.
func (s *Service) offer(sh *shard) {
	if len(sh.ties) == 0 && !sh.first {
		s.elect(sh)
	}
	for _, t := range sh.ties {
		t.due, s.sender.due = true, true
	}
}

// Heard is told who sent any datagram. A replica that has restarted may have lost its rows, so it is checked at the next beat.
func (s *Service) Heard(from link.Sender) {
	s.awaitOnlyTarget(from.Peer)
	s.copying.hear(from.Peer)
	s.askSuccessor(from)
	if boot, known := s.boots[from.ID]; !known || boot == from.Boot {
		return
	}
	delete(s.boots, from.ID)
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			if t.ID == from.ID {
				sh.reset(t, s.compared(sh.name))
			}
		}
	}
}

// passOver has a peer be no replica until it replies as one.
func (s *Service) passOver(p link.Peer) {
	if s.passed[p] == nil {
		s.passed[p] = &absence{since: s.Now.Mono, probedAt: s.Now.Mono}
	}
	s.passed[p].declined = false
}

// doubt finds out whether a peer that has let a request lapse is there. One probe stands for all its shards.
func (s *Service) doubt(p link.Peer) {
	if s.passed[p] != nil || s.doubted[p] {
		return
	}
	s.doubted[p] = true
	t := s.Link.Deliver(p, link.KindRows, probe, link.Slow, s.Now.Mono+doubtFor)
	s.after(doubtFor, func() {
		if delete(s.doubted, p); t.Misses() > 0 {
			s.passOver(p)
		}
	})
}

func (s *Service) probeIfDue(p link.Peer, a *absence) {
	gap := min(max((s.Now.Mono-a.since)/10, beat/2), longestProbeGap)
	if s.yields() {
		gap = longestProbeGap
	}
	if s.Now.Mono >= a.probedAt+gap {
		a.probedAt = s.Now.Mono
		s.Link.Send(p, link.KindRows, probe)
	}
}

// forgetPeers drops what is known of the peers that no shard needs.
func (s *Service) forgetPeers() {
	clear(s.boots)
	for _, sh := range s.shards {
		for _, t := range sh.ties {
			if t.checked {
				s.boots[t.ID] = t.boot
			}
		}
	}
	maps.DeleteFunc(s.passed, func(_ link.Peer, a *absence) bool { return s.Now.Mono > a.probedAt+forgetAfter })
}
