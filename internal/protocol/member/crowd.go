package member

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

// A seed cannot fill the tables of a whole fleet, and its own few contacts could not either. So once a crowd is joining,
// its welcome refers each node to the nearest of those that came before, and the node sends it nothing more.
// Every node is then given out about as often.

const (
	// A crowd is over crowdSize nodes that join through one peer, or over crowdRate of them a second.
	crowdSize, crowdRate = 192, 20
	joinGap              = time.Second / crowdRate
	// So are leastCrowd nodes once crowdBatch hellos have waited together. A seed that is short of CPU never serves enough to tell by their rate.
	leastCrowd, crowdBatch = 32, 16
	// A crowd's last nodes come late, since they have backed off. So it is remembered for up to crowdLasts.
	crowdLasts = 20 * time.Second
	// maxClusters bounds a seed's memory of a crowd to about 10 MB.
	maxClusters = 1 << 16
)

// crowdDepths are numbers of leading bits, of the region's hash and then of the node's, the most first.
var crowdDepths = [...]int{46, 43, 40, 37, 34, 32, 12, 8, 4, 0}

// joiners are the nodes that have lately joined through this one.
type joiners struct {
	// servedAt is when they would all have come, at crowdRate.
	servedAt time.Duration
	// last has the latest to come from each cluster.
	last map[uint64]Contact
	// first are the first to come, up to leastCrowd.
	first []ident.ID
	// batch is how many hellos were taken at batchAt.
	batch   int
	batchAt time.Duration
}

// refer is link.Endpoint's Refer. It returns nothing unless the node is one of a crowd.
func (g *Gossip) refer(joiner link.Sender, isReachable bool) []byte {
	earlier := g.crowd.add(Contact{Peer: joiner.Peer, Seen: g.now.Mono}, isReachable)
	if len(earlier) == 0 || !g.crowd.isCrowd(g.now.Mono) {
		return nil
	}
	// One of the seed's own contacts ties the crowd to the fleet, and to the other seeds' crowds.
	var chosen []Contact
	if at := g.rand.IntN(max(g.Len(), 1)); at < len(g.home) {
		chosen = g.sample(nil, g.home, 1)
	} else {
		chosen = g.sample(nil, g.far, 1)
	}
	chosen = slices.DeleteFunc(chosen, func(c Contact) bool { return c.ID == joiner.ID })
	return g.AppendContacts(nil, g.fitting(append(chosen, earlier...), link.ReferralRoom))
}

// add counts a node that joins, and returns the last to have come from each of its clusters, the nearest first.
func (c *joiners) add(joiner Contact, isReachable bool) (earlier []Contact) {
	if c.last == nil {
		c.last = map[uint64]Contact{}
	}
	c.servedAt = min(max(c.servedAt, joiner.Seen)+joinGap, joiner.Seen+crowdLasts)
	if c.showsBacklog(joiner) {
		c.servedAt = joiner.Seen + crowdLasts
	}
	id := uint64(joiner.ID.Region)<<32 | joiner.ID.Node>>32
	for _, depth := range crowdDepths {
		cluster := ident.Mix(id>>(64-depth), uint64(depth), 0)
		last, found := c.last[cluster]
		if found && last.ID != joiner.ID && !slices.ContainsFunc(earlier, func(p Contact) bool { return p.ID == last.ID }) {
			earlier = append(earlier, last)
		}
		if isReachable && (found || len(c.last) < maxClusters) {
			c.last[cluster] = joiner
		}
	}
	return earlier
}

// showsBacklog counts a hello, and reports whether it has waited with those of a crowd.
func (c *joiners) showsBacklog(joiner Contact) bool {
	if joiner.Seen != c.batchAt {
		c.batch, c.batchAt = 0, joiner.Seen
	}
	if c.batch++; len(c.first) < leastCrowd && !slices.Contains(c.first, joiner.ID) {
		c.first = append(c.first, joiner.ID)
	}
	return c.batch >= crowdBatch && len(c.first) == leastCrowd
}

func (c *joiners) isCrowd(now time.Duration) bool { return c.servedAt > now+crowdSize*joinGap }

// tidy forgets a crowd that has gone.
func (c *joiners) tidy(now time.Duration) {
	if now > c.servedAt {
		c.last, c.first = nil, nil
	}
}
