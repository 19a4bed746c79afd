package member

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
)

// A seed cannot fill the tables of a whole fleet, and its own few contacts could not either. So once a crowd is joining,
// it only refers each node to the nearest of those that came before. Every node is then given out about as often.

const (
	// A crowd is over crowdSize nodes that join through one peer, or over crowdRate of them a second.
	crowdSize, crowdRate = 192, 20
	joinGap              = time.Second / crowdRate
	// referrals is how many peers each gets.
	referrals = 4
	// maxClusters bounds a seed's memory of a crowd to about 10 MB.
	maxClusters = 1 << 16
)

// crowdDepths are numbers of leading bits, of the region's hash and then of the node's, the most first.
var crowdDepths = [...]int{44, 40, 36, 32, 12, 8, 4, 0}

// joiners are the nodes that have lately joined through this one.
type joiners struct {
	// servedAt is when they would all have come, at crowdRate.
	servedAt time.Duration
	// last has the latest to come from each cluster.
	last map[uint64]Contact
}

// add notes a node that joins. It returns the peers to refer that to, if it is one of a crowd.
func (c *joiners) add(joiner Contact) (peers []Contact) {
	if c.last == nil {
		c.last = map[uint64]Contact{}
	}
	c.servedAt = min(max(c.servedAt, joiner.Seen)+joinGap, joiner.Seen+2*crowdSize*joinGap)
	id := uint64(joiner.ID.Region)<<32 | joiner.ID.Node>>32
	for _, depth := range crowdDepths {
		cluster := ident.Mix(id>>(64-depth), uint64(depth), 0)
		earlier, found := c.last[cluster]
		isNew := found && earlier.ID != joiner.ID && !slices.ContainsFunc(peers, func(p Contact) bool { return p.ID == earlier.ID })
		if isNew && (len(peers) < referrals-1 || depth == 0) {
			peers = append(peers, earlier)
		}
		if found || len(c.last) < maxClusters {
			c.last[cluster] = joiner
		}
	}
	if !c.isCrowd(joiner.Seen) {
		return nil
	}
	return peers
}

func (c *joiners) isCrowd(now time.Duration) bool { return c.servedAt > now+crowdSize*joinGap }

// tidy forgets a crowd that has gone.
func (c *joiners) tidy(now time.Duration) {
	if now > c.servedAt {
		c.last = nil
	}
}
