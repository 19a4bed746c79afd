package member

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// A new node's first singleRounds, which take 11 s, each go to one seed. Any other round goes to seedsAtOnce.
	// With short epochs it has one such round for each second of an epoch, or heavy loss would cost it its first answers.
	singleRounds, seedsAtOnce = 9, 3
	// One that another seed has referred asks its own up to ownSeedTries times more.
	ownSeedTries = 3
	// A node whose referrals are silent asks for others, up to maxReferrals times. It then makes do with the seed.
	maxReferrals = 3
	// afarTries is how many distant peers a new node asks to test its address, until one replies.
	afarTries = 3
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
	// A new process then makes contactPasses over all of them, each of passRounds.
	contactPasses, passRounds = 4, 4
	// lonelyAfter is the silence after which a node counts as unconnected again.
	lonelyAfter = 2 * watchfulSwap
	// A connected node asks each seed that has not replied to it seedTries times, or for as long as the fleet needs.
	// That takes 17 s, since a seed may start later than the node, and be its only link.
	seedTries = 10
	// In a fleet of over largeFleet nodes it does so only if the fleet needs that, and begins within seedsWithin.
	largeFleet, seedsWithin = 1024, 2 * time.Minute
	// maxSeeds bounds the seed addresses.
	maxSeeds = 64
)

// These gaps double after every second round.
var (
	// helloGap is the time between the hellos of an unconnected node.
	helloGap = clock.Backoff{First: 200 * time.Millisecond, Longest: time.Second}
	// newcomerGap is for one that has never had a reply, and may be one of a crowd that fills the seeds' sockets. Its first outlasts most round trips.
	newcomerGap = clock.Backoff{First: 250 * time.Millisecond, Longest: 4 * time.Second}
	// seedGap is for one that has peers, and has yet to reach its seeds.
	seedGap = clock.Backoff{First: 2 * helloGap.First, Longest: probeGap}
)

// Joiner finds the network: at the start, and again after a partition.
type Joiner struct {
	*Gossip
	seeds      []link.Addr
	own        []link.Addr // addresses that are this node's
	unresolved []string
	// reached are the seeds that have replied, and who has at each. ownSeeds is how many more lead to this node.
	reached  map[link.Addr]ident.ID
	ownSeeds int
	// NeedSeeds is set while the fleet has never reached most of its seeds.
	NeedSeeds bool
	// IsLast is set if the node has outlasted all the rest of its fleet. Its seeds may never be back.
	IsLast        bool
	seedRounds    int
	nextSeedRound time.Duration
	// seedsAt is when a node of a large fleet may begin to ask them.
	seedsAt time.Duration
	// referrals counts the seeds' replies that have referred the node to others.
	referrals int
	// isRefused is set once a peer has replied that the node cannot work with.
	isRefused bool
	// waited is how many rounds the last of them took. The node's own seed has been asked ownTries times since, and is next at ownAt.
	waited, ownTries int
	ownAt            time.Duration
	// afar is the last distant peer that was asked to test the address, at afarAt. afarLeft is how many more may be.
	afar     link.Addr
	afarAt   time.Duration
	afarLeft int
	// connectedUntil is lonelyAfter past the last datagram from a peer.
	connectedUntil time.Duration
	rounds         int
	next           time.Duration
	lodging        lodging
}

// NewJoiner returns a joiner with no seeds.
func NewJoiner(g *Gossip) *Joiner {
	seedsAt := g.now.Mono + patience + time.Duration(g.self.Node%uint64(seedsWithin))
	return &Joiner{Gossip: g, own: []link.Addr{g.link.Self().Addr}, next: g.now.Mono, connectedUntil: g.now.Mono, reached: map[link.Addr]ident.ID{}, seedsAt: seedsAt, afarLeft: afarTries}
}

// SetSeeds replaces the seeds. Unresolved names those whose addresses are not known yet.
func (j *Joiner) SetSeeds(seeds []link.Addr, unresolved []string) {
	others := slices.DeleteFunc(slices.Clone(seeds), func(a link.Addr) bool { return slices.Contains(j.own, a) })
	j.ownSeeds, others = len(seeds)-len(others), others[:min(len(others), maxSeeds)]
	if slices.ContainsFunc(others, func(a link.Addr) bool { return !slices.Contains(j.seeds, a) }) {
		j.seedRounds, j.nextSeedRound = 0, j.now.Mono
		if !j.connected() {
			j.next = j.now.Mono
		}
	}
	j.seeds, j.unresolved = others, unresolved
	maps.DeleteFunc(j.reached, func(a link.Addr, _ ident.ID) bool { return !slices.Contains(others, a) })
}

// Alone reports whether the node knows of no other, and so is a network by itself.
func (j *Joiner) Alone() bool { return (!j.HasSeeds() || j.IsLast) && j.Len() == 0 }

// HasSeeds reports whether the node was given any seed but itself.
func (j *Joiner) HasSeeds() bool { return len(j.seeds)+len(j.unresolved) > 0 }

// ReachedMostSeeds reports whether over half of the seeds have replied. A seed has reached itself.
func (j *Joiner) ReachedMostSeeds() bool {
	self := min(j.ownSeeds, 1)
	return 2*(len(j.reached)+self) > len(j.seeds)+len(j.unresolved)+self
}

func (j *Joiner) hasReached(seed link.Addr) bool {
	_, has := j.reached[seed]
	return has
}

// SeedAliases returns how many of the seeds' addresses are known to lead to a node that another leads to as well.
func (j *Joiner) SeedAliases() int {
	nodes := slices.Compact(slices.SortedFunc(maps.Values(j.reached), ident.ID.Compare))
	return len(j.reached) - len(nodes) + max(j.ownSeeds-1, 0)
}

// UnreachedSeeds names the seeds that have not replied.
func (j *Joiner) UnreachedSeeds() []string {
	names := slices.Clone(j.unresolved)
	for _, a := range j.seeds {
		if !j.hasReached(a) {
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
		j.seeds, j.own, j.ownSeeds = slices.Delete(j.seeds, at, at+1), append(j.own, a), j.ownSeeds+1
	}
}

// Welcomed takes the reply to a hello from a peer that this node can work with.
func (j *Joiner) Welcomed(w link.Welcome) {
	if w.Asked == j.afar {
		j.afarLeft = 0
	}
	isSeed := slices.Contains(j.seeds, w.Asked)
	if isSeed && w.From.ID != j.self && w.From.Reachable() {
		j.knownSeeds.add(w.From.Peer, maxSeeds)
	}
	if isSeed {
		j.reached[w.Asked] = w.From.ID
	}
	if len(w.Referrals) > 0 {
		j.takeReferrals(w)
		return
	}
	wasConnected := j.connected()
	if !wasConnected && j.LiveCount() == 0 && j.ownSeeds == 0 && w.From.ID != j.self && j.heard == 0 {
		j.join(w.From.Peer)
	}
	if j.Heard(w.From.Peer); isSeed && wasConnected {
		j.Swap(w.From.Peer) // which also tells the seed that it is held
	}
}

// Refused takes the reply to a hello from a peer with another clock or epoch length. Only the other seeds
// can tell which of the two is wrong, so the node no longer backs off.
func (j *Joiner) Refused() {
	if !j.isRefused && !j.connected() {
		j.next = j.now.Mono
	}
	j.isRefused = true
}

// takeReferrals turns to the peers that a seed has named. The seed is no contact, or a whole crowd would swap with it.
func (j *Joiner) takeReferrals(w link.Welcome) {
	peers := j.ReadContacts(wire.NewReader([]byte(w.Referrals)), w.From.ID.Region)
	for _, c := range peers {
		j.Learn(c)
	}
	if len(peers) > 0 && !j.connected() && !j.IsJoining() {
		j.referred, j.referrals, j.waited, j.rounds = true, j.referrals+1, j.rounds, 0
		j.ownAt, j.seedsBusyUntil = j.now.Mono+j.joinGap(j.waited-1), j.now.Mono+crowdLasts
		j.next = j.now.Mono + patience
		j.join(slices.MinFunc(peers, func(a, b Contact) int { return nearer(j.self, a.ID, b.ID) }).Peer)
	}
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
	return min(j.next, j.askSeeds(), j.askOwnSeed(), j.testAfar(), j.Gossip.Step(), j.stepLodging())
}

// askSeeds says hello to the seeds that have not replied, and returns when it next will.
func (j *Joiner) askSeeds() time.Duration {
	if j.seekSeeds {
		j.seekSeeds, j.seedRounds, j.nextSeedRound = false, 0, j.now.Mono
	} else if _, fleet := j.Size(j.self.Region); j.seedRounds == 0 && j.ownSeeds == 0 && (j.referred || fleet > largeFleet) {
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
			if !j.hasReached(a) {
				j.link.HelloAfar(a)
			}
		}
		j.nextSeedRound = j.now.Mono + seedGap.After(j.seedRounds/2)
		j.seedRounds++
	}
	return j.nextSeedRound
}

func (j *Joiner) search() {
	// Now and then a reply is asked for at the source, to learn if only the advertised address is at fault.
	atSource := j.rounds%4 == 3
	j.searchContacts(atSource)
	isNew := j.heard == 0 && j.ownSeeds == 0
	gap, atOnce, say := helloGap.After(j.rounds/2), seedsAtOnce, j.link.Hello
	if isNew && j.referrals < maxReferrals {
		say = j.link.Join
	}
	if isNew && !j.isRefused && j.rounds < min(singleRounds, int(j.link.Epoch()/time.Second)) {
		atOnce = 1
	}
	if isNew && !j.isRefused && (j.Len() == 0 || j.referred) {
		gap = j.joinGap(j.rounds)
	}
	if j.Len() == 0 || j.referred && isNew || j.rounds >= contactRounds {
		for i := range min(len(j.seeds), atOnce) {
			say(j.seeds[(j.ownSeed()+j.rounds*atOnce+i)%len(j.seeds)], atSource)
		}
	}
	j.next = j.now.Mono + gap
	j.rounds++
}

// searchContacts says hello to a few at random. A process that has reached nobody may have a link to only one
// of its saved contacts, so once a few have been silent it tries them all in turn.
func (j *Joiner) searchContacts(atSource bool) {
	if turn := j.rounds - contactRounds; j.heard == 0 && !j.referred && turn >= 0 && turn < contactPasses*passRounds {
		for i, c := range slices.Concat(j.home, j.far) {
			if i%passRounds == turn%passRounds {
				j.link.Hello(c.Addr, false)
			}
		}
	}
	for _, list := range [][]Contact{j.home, j.home, j.far} {
		if len(list) > 0 {
			j.link.Hello(list[j.rand.IntN(len(list))].Addr, atSource)
		}
	}
}

func (j *Joiner) joinGap(tries int) time.Duration {
	gap := min(newcomerGap.After(tries/2), max(j.link.Epoch()*2/5, helloGap.Longest))
	return gap*3/4 + time.Duration(j.rand.Int64N(int64(gap/2)))
}

// ownSeed returns the index of the seed that the node asks first. Neighbours have the same, so that it refers them to each other.
func (j *Joiner) ownSeed() int {
	index, _ := bits.Mul64(j.self.Node, uint64(len(j.seeds)))
	return int(index)
}

// askOwnSeed asks that for referrals too, if another has been quicker, and returns when it next will.
// The nodes that two seeds refer know nothing of each other's neighbours, unless some are referred by both.
func (j *Joiner) askOwnSeed() time.Duration {
	if !j.referred || j.ownTries >= ownSeedTries || len(j.seeds) == 0 || j.hasReached(j.seeds[j.ownSeed()]) {
		return clock.Never
	}
	if j.now.Mono >= j.ownAt {
		j.ownTries++
		j.ownAt = j.now.Mono + j.joinGap(j.waited+j.ownTries)
		j.link.Join(j.seeds[j.ownSeed()], false)
	}
	return j.ownAt
}

// testAfar has a distant peer test the node's address once the table has filled, and returns when it next will.
// The seeds may share a private network with the node. The reply is a second opinion of its clock too.
func (j *Joiner) testAfar() time.Duration {
	if j.afarLeft == 0 || j.hungry() || !j.connected() {
		return clock.Never
	}
	if j.now.Mono >= j.afarAt {
		p, ok := j.PickFar()
		if !ok {
			p, ok = j.Any()
		}
		if j.afar, j.afarAt, j.afarLeft = p.Addr, j.now.Mono+helloGap.Longest+4*j.link.Queueing(), j.afarLeft-1; ok {
			j.link.HelloAfar(p.Addr)
		}
	}
	return j.afarAt
}

func (j *Joiner) probe(fleet int) {
	gap := probeGap
	if live := j.LiveCount(); 2*live < j.Len() && live < remnant {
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
