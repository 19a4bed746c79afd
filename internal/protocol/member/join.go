package member

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// An unconnected node says hello every firstHello, slowing to slowestHello.
	firstHello   = 200 * time.Millisecond
	slowestHello = time.Second
	// A connected node tries one lost contact every probeGap.
	probeGap = 5 * time.Second
	// The few that are left of a fleet try as often as a remnant of so many would. Seeds that come back on empty disks can find it in no other way.
	remnant = 8
	// seedProbes is how many nodes of the whole fleet try a seed every probeGap. That
	// joins networks that formed apart, and costs a seed the same at any size.
	seedProbes = 4
	// Remembered contacts get contactRounds rounds of hellos before the seeds are
	// troubled, or the seeds would serve every restart in the fleet.
	contactRounds = 4
	// lonelyAfter is the silence after which a node counts as unconnected again.
	lonelyAfter = 2 * watchfulSwap
	// A connected node asks each seed that has not replied to it seedTries times, or for as long as the fleet needs.
	// That takes 17 s, since a seed may start later than the node, and be its only link.
	seedTries = 10
	// In a fleet of over largeFleet nodes it does so only if the fleet needs that, and begins within seedsWithin.
	largeFleet, seedsWithin = 1024, 2 * time.Minute
	// The first singleRounds of hellos to the seeds each go to one.
	singleRounds = 6
	// maxSeeds bounds the seed addresses.
	maxSeeds = 64
)

// Joiner finds the network: at the start, and again after a partition.
type Joiner struct {
	*Gossip
	seeds      []link.Addr
	own        []link.Addr // addresses that are this node's
	isSeed     bool
	unresolved []string
	// reached are the seeds that have replied.
	reached []link.Addr
	// NeedSeeds is set while the fleet has never reached most of its seeds.
	NeedSeeds     bool
	seedRounds    int
	nextSeedRound time.Duration
	// seedsAt is when a node of a large fleet may begin to ask them, and joinedAt when it asked one for its first contacts.
	seedsAt, joinedAt time.Duration
	// connectedUntil is lonelyAfter past the last datagram from a peer.
	connectedUntil time.Duration
	rounds         int
	next           time.Duration
	lodging        lodging
}

// NewJoiner returns a joiner with no seeds.
func NewJoiner(g *Gossip) *Joiner {
	seedsAt := g.now.Mono + patience + time.Duration(g.self.Node%uint64(seedsWithin))
	return &Joiner{Gossip: g, own: []link.Addr{g.link.Self().Addr}, next: g.now.Mono, connectedUntil: g.now.Mono, seedsAt: seedsAt}
}

// SetSeeds replaces the seeds. Unresolved names those whose addresses are not known yet.
func (j *Joiner) SetSeeds(seeds []link.Addr, unresolved []string) {
	others := slices.DeleteFunc(slices.Clone(seeds), func(a link.Addr) bool { return slices.Contains(j.own, a) })
	j.isSeed, others = len(others) < len(seeds), others[:min(len(others), maxSeeds)]
	if slices.ContainsFunc(others, func(a link.Addr) bool { return !slices.Contains(j.seeds, a) }) {
		j.seedRounds, j.nextSeedRound = 0, j.now.Mono
		if !j.connected() {
			j.next = j.now.Mono
		}
	}
	j.seeds, j.unresolved = others, unresolved
	j.reached = slices.DeleteFunc(j.reached, func(a link.Addr) bool { return !slices.Contains(others, a) })
}

// Alone reports whether the node knows of no other, and so is a network by itself.
func (j *Joiner) Alone() bool { return !j.HasSeeds() && j.Len() == 0 }

// HasSeeds reports whether the node was given any seed but itself.
func (j *Joiner) HasSeeds() bool { return len(j.seeds)+len(j.unresolved) > 0 }

// ReachedMostSeeds reports whether over half of the seeds have replied. A seed has reached itself.
func (j *Joiner) ReachedMostSeeds() bool {
	self := 0
	if j.isSeed {
		self = 1
	}
	return 2*(len(j.reached)+self) > len(j.seeds)+len(j.unresolved)+self
}

// UnreachedSeeds names the seeds that have not replied.
func (j *Joiner) UnreachedSeeds() []string {
	names := slices.Clone(j.unresolved)
	for _, a := range j.seeds {
		if !slices.Contains(j.reached, a) {
			names = append(names, a.String())
		}
	}
	return names
}

// Rounds returns how many rounds of hellos have gone unanswered.
func (j *Joiner) Rounds() int { return j.rounds }

func (j *Joiner) connected() bool { return j.now.Mono < j.connectedUntil }

// Heard records a datagram from a peer.
func (j *Joiner) Heard(p link.Peer) {
	lonely := !j.connected()
	j.connectedUntil, j.rounds = j.now.Mono+lonelyAfter, 0
	j.Table.Heard(p)
	if lonely && !j.IsJoining() {
		j.Swap(p) // which also brings the peer's floors and the time
	}
}

// Reconnect starts saying hello again at once.
func (j *Joiner) Reconnect() { j.connectedUntil, j.next, j.rounds = j.now.Mono, j.now.Mono, 0 }

// followMove tells every contact of the node's new address, if it has one.
func (j *Joiner) followMove() {
	to := j.link.Self().Addr
	if to.Same(j.own[0]) {
		return
	}
	if j.unreachable == to.Reachable() {
		j.unreachable, j.hasGuests, j.lodging = !to.Reachable(), true, lodging{}
		j.gained++ // other nodes may be its parents now
	}
	j.own[0], j.ungreeted = to, true
	for _, list := range [][]Contact{j.home, j.far} {
		for i := range list {
			list[i].greeted, list[i].greetings = false, 0
		}
	}
	j.Reconnect()
}

// IsSelf records that a seed address leads to this very process.
func (j *Joiner) IsSelf(a link.Addr) {
	if at := slices.Index(j.seeds, a); at >= 0 && len(j.own) <= maxSeeds {
		j.seeds, j.own, j.isSeed = slices.Delete(j.seeds, at, at+1), append(j.own, a), true
	}
}

// Welcomed takes the reply to a hello from a peer that this node can work with.
func (j *Joiner) Welcomed(w link.Welcome) {
	wasConnected, isContact := j.connected(), j.isContact(w.From.ID)
	if !wasConnected && j.Len() == 0 && !j.isSeed && w.From.ID != j.self {
		j.joinedAt = j.now.Mono
		j.join(w.From.Peer)
	}
	j.Heard(w.From.Peer)
	if !slices.Contains(j.seeds, w.Asked) {
		return
	}
	if !slices.Contains(j.reached, w.Asked) {
		j.reached = append(j.reached, w.Asked)
	}
	if w.From.ID != j.self && w.From.Reachable() {
		j.knownSeeds.add(w.From.Peer, maxSeeds)
	}
	if wasConnected && j.sparesSeeds() && !isContact && j.Len() > 1 {
		j.Remove(w.From.ID.Prefix(ident.LeafDepth))
		j.reached = slices.DeleteFunc(j.reached, func(a link.Addr) bool { return a == w.Asked }) // It is asked again if the fleet is small.
	} else if wasConnected && !j.sparesSeeds() {
		j.Swap(w.From.Peer) // which also tells the seed that it is held
	}
}

// sparesSeeds reports whether a seed's welcome is only a late one, which may be among a crowd's.
func (j *Joiner) sparesSeeds() bool {
	return j.IsJoining() || j.referred && j.now.Mono < j.joinedAt+patience
}

// Step says hello as due, swaps contacts, and returns when it next has work.
// fleet is the number of nodes believed to be connected.
func (j *Joiner) Step(fleet int) time.Duration {
	j.followMove()
	if j.now.Mono >= j.next {
		if j.connected() {
			j.probe(fleet)
		} else {
			j.search()
		}
	}
	return min(j.next, j.askSeeds(), j.Gossip.Step(), j.stepLodging())
}

// askSeeds says hello to the seeds that have not replied, and returns when it next will.
func (j *Joiner) askSeeds() time.Duration {
	if j.seekSeeds {
		j.seekSeeds, j.seedRounds, j.nextSeedRound = false, 0, j.now.Mono
	} else if _, fleet := j.Size(j.self.Region); j.seedRounds == 0 && !j.isSeed && (j.referred || fleet > largeFleet) {
		if !j.NeedSeeds {
			return clock.Never
		} else if j.now.Mono < j.seedsAt {
			return j.seedsAt
		}
	}
	if !j.connected() || j.IsJoining() || len(j.reached) == len(j.seeds) || j.seedRounds >= seedTries && !j.NeedSeeds {
		return clock.Never
	}
	if j.now.Mono >= j.nextSeedRound {
		for _, a := range j.seeds {
			if !slices.Contains(j.reached, a) {
				j.link.HelloToSeed(a)
			}
		}
		j.nextSeedRound = j.now.Mono + min(2*firstHello<<min(j.seedRounds/2, 8), probeGap)
		j.seedRounds++
	}
	return j.nextSeedRound
}

func (j *Joiner) search() {
	// Now and then a reply is asked for at the source, to learn if only the advertised address is at fault.
	atSource := j.rounds%4 == 3
	for _, list := range [][]Contact{j.home, j.home, j.far} {
		if len(list) > 0 {
			j.link.Hello(list[j.rand.IntN(len(list))].Addr, atSource)
		}
	}
	if j.Len() == 0 || j.rounds >= contactRounds {
		atOnce := 3
		if j.rounds < singleRounds && !j.isSeed {
			atOnce = 1
		}
		for i := range min(len(j.seeds), atOnce) {
			j.link.Hello(j.seeds[(int(j.self.Node%maxSeeds)+j.rounds*atOnce+i)%len(j.seeds)], atSource)
		}
	}
	j.next = j.now.Mono + min(firstHello<<min(j.rounds/2, 8), slowestHello)
	j.rounds++
}

func (j *Joiner) probe(fleet int) {
	gap := probeGap
	if live := Live(j.home) + Live(j.far); 2*live < j.Len() && live < remnant {
		gap = probeGap * time.Duration(live+1) / remnant
	}
	j.next = j.now.Mono + gap/2 + time.Duration(j.rand.Int64N(int64(gap)))
	if len(j.seeds) > 0 && j.rand.IntN(max(fleet, j.RegionSize(), j.Len())+1) < seedProbes {
		j.link.Hello(j.seeds[j.rand.IntN(len(j.seeds))], false)
	}
	list := j.home
	if Live(j.home) == len(j.home) || j.rand.IntN(2) == 0 {
		list = j.far
		// A large region needs few of its members to look abroad.
		if j.rand.IntN(j.RegionSize()) >= Neighbours {
			return
		}
	}
	if lost := slices.DeleteFunc(slices.Clone(list), func(c Contact) bool { return !c.Down }); len(lost) > 0 {
		j.link.Hello(lost[j.rand.IntN(len(lost))].Addr, false)
	}
}
