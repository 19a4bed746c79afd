// Package member keeps a node's contacts: its nearest neighbours by id, a few
// nodes at every further distance inside its region, and a few in other
// regions. That is O(log N) contacts, and enough to reach any id in O(log N) hops.
//
// Every contact is reachable, so whatever is drawn from the table may carry or keep things for others.
// Contacts only decide who is asked. A wrong table can delay an answer or leave a
// node out, but cannot make a figure wrong.
package member

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/link"
)

const (
	// Neighbours is how many of the nearest live nodes are kept, and as many that are
	// down: the halves of a partitioned region find each other through those.
	Neighbours = 16
	// Live contacts kept at each distance in the region and in each other region, besides one that is down.
	perDistance = 3
	perRegion   = 2
	// leastFar live contacts are kept abroad however few the regions are. They are the only relays
	// of a node that is cut off from its own region, and it cannot learn of others once they fail.
	leastFar = 16
	// A region with under one in tinyShare of the fleet's nodes is spared random traffic.
	tinyShare     = 2000
	strandedAfter = 500 * time.Millisecond
	// A full group gives up its stalest contact for one that is fresher by staleAfter.
	staleAfter = 30 * time.Second
	// A contact may be the only link to a peer, so a table that has filled gives one up only every turnoverGap, and
	// once for each contact found to be down, which suggests more. At most maxTurnover are saved up.
	turnoverGap = time.Minute
	maxTurnover = 16
)

// Contact is a peer and what is known of its health.
type Contact struct {
	link.Peer
	// Seen is the monotonic time of the latest news: that it was up or, if Down, that it was not.
	Seen time.Duration
	Down bool
	// greeted is set once the peer knows that this process holds it, and greetings counts the tries to tell it, the last at greetedAt.
	// A guest's greetedAt is when it last called this node.
	greeted   bool
	greetings uint8
	greetedAt time.Duration
	processes processes
}

// Table is a node's contacts. Slices that it returns are valid until it next changes.
type Table struct {
	self ident.ID
	now  *clock.Time
	rand *rand.Rand
	home []Contact // nearest first
	far  []Contact // by region
	// holders have said that this node is their contact or seed. Links adds them, the seeds, and the peers lately heard or heard of.
	holders, knownSeeds, lately, heardOf latest
	// joinedBy is when the reply to a first swap is overdue, unless it has come.
	joinedBy time.Duration
	// seekSeeds is set until the joiner has acted on SeekSeeds.
	seekSeeds bool
	// seedsBusyUntil is when the rest of the crowd that the node was referred in should have joined.
	seedsBusyUntil time.Duration
	// Size returns how many nodes a region and the fleet are believed to have.
	Size func(region uint32) (nodes, fleet int)
	// heardHome is when a peer in the node's region was last heard. A node that needs relays while it
	// hears none is stranded: it keeps changing its far contacts, until one of them reaches home.
	heardHome, strandedUntil time.Duration
	// heard is when any peer was last heard, and lost when a contact last went down.
	heard, lost time.Duration
	// gained counts contacts that filled a gap rather than replaced another.
	gained int
	// turnedOver is the time up to which the rate limit for replacing contacts is spent.
	turnedOver time.Duration
	// ungreeted is set when a neighbour may not have been greeted, and filling while the table still chooses freely among peers.
	ungreeted, filling bool
	// unreachable is set while this node is a guest, and hasGuests once any node of the fleet is known to have been one.
	unreachable, hasGuests bool
	guests                 guests
	// wide is set once the contacts, a peer or the roster show too many regions, and widened once the roster has.
	wide, widened bool
	// hubs and neighbours are the regions that the table must have. Unless it is wide, all are hubs. Rekept is set until a lookup has followed their change.
	hubs, neighbours []uint32
	rekept           bool
}

// NewTable returns an empty table.
func NewTable(self ident.ID, now *clock.Time, rand *rand.Rand) *Table {
	return &Table{self: self, now: now, rand: rand, turnedOver: now.Mono, joinedBy: now.Mono, filling: true, Size: func(uint32) (int, int) { return 0, 0 }}
}

// Home returns the contacts in the node's region, nearest first.
func (t *Table) Home() []Contact { return t.home }

// Far returns the contacts in other regions, grouped by region.
func (t *Table) Far() []Contact { return t.far }

// Gained counts the contacts that have filled a gap, so that a caller can tell when there are new ones.
func (t *Table) Gained() int { return t.gained }

// Len returns the number of contacts, live or not.
func (t *Table) Len() int { return len(t.home) + len(t.far) }

// LiveCount returns the number of contacts that are not down.
func (t *Table) LiveCount() int { return Live(t.home) + Live(t.far) }

// In returns the contacts in a cluster, live or not. For the whole fleet use Home and Far.
func (t *Table) In(p ident.Prefix) []Contact {
	list := *t.listFor(p.First())
	start := slices.IndexFunc(list, func(c Contact) bool { return p.Has(c.ID) })
	if start < 0 {
		return nil
	}
	end := start + 1
	for end < len(list) && p.Has(list[end].ID) {
		end++
	}
	return list[start:end]
}

// Live counts the contacts that are not down.
func Live(contacts []Contact) int {
	n := 0
	for i := range contacts {
		if !contacts[i].Down {
			n++
		}
	}
	return n
}

// RegionSize estimates the nodes in the region from how densely the neighbours lie.
func (t *Table) RegionSize() int {
	live := 0
	for _, c := range t.home {
		if !c.Down {
			live++
			if live == Neighbours {
				return int(min(Neighbours*math.Exp2(64)/float64(c.ID.Node^t.self.Node), 1<<30))
			}
		}
	}
	return live + 1
}

func (t *Table) listFor(id ident.ID) *[]Contact {
	if id.Region == t.self.Region {
		return &t.home
	}
	return &t.far
}

func (t *Table) find(id ident.ID) (list *[]Contact, at int, found bool) {
	list = t.listFor(id)
	at, found = sort.Find(len(*list), func(i int) int {
		other := (*list)[i].ID
		if id.Region != other.Region {
			return cmp.Compare(id.Region, other.Region)
		}
		return cmp.Compare(id.Node^t.self.Node, other.Node^t.self.Node)
	})
	return list, at, found
}

// Elsewhere returns the address at which a peer was thought to be up, if that is another.
func (t *Table) Elsewhere(p link.Peer) (link.Addr, bool) {
	if c := t.contact(p.ID); c != nil {
		return c.Addr, !c.Down && !c.Addr.Same(p.Addr)
	}
	return link.Addr{}, false
}

// Heard records that a peer is up now.
func (t *Table) Heard(p link.Peer) {
	if p.ID.Region == t.self.Region {
		t.heardHome, t.strandedUntil = t.now.Mono, 0
	}
	t.heard = t.now.Mono
	switch {
	case p.ID == t.self:
	case p.Reachable():
		t.guests.forget(p.ID)
		t.lately.add(p, maxLately)
		t.Learn(Contact{Peer: p, Seen: t.now.Mono})
	default:
		t.heardGuest(p)
	}
}

func (t *Table) stranded() bool { return t.now.Mono < t.strandedUntil }

// Learn records news of a contact, unless the table has later news.
func (t *Table) Learn(c Contact) {
	if guest := t.guests.get(c.ID); c.ID == t.self || !c.Reachable() || guest != nil && guest.Seen >= c.Seen {
		return
	}
	list, at, found := t.find(c.ID)
	if !found {
		t.hearOf(c)
		if t.admit(list, at, c) {
			t.gained++
			if !t.wide && len(t.far) > allRegions && t.regions() > allRegions {
				t.widen()
			}
		}
		return
	}
	known := &(*list)[at]
	if c.Seen < known.Seen || c.Down && c.Addr != known.Addr {
		return
	}
	c.processes, c.greeted = known.processes, known.greeted && c.Addr == known.Addr
	if c.Down == known.Down {
		if c.Seen < t.now.Mono {
			c.greetings, c.greetedAt = known.greetings, known.greetedAt // only hearing the peer itself starts the tries afresh
		}
		*known, t.ungreeted = c, t.ungreeted || !c.greeted && !c.Down
		return
	}
	if c.Down {
		t.lost, t.turnedOver = t.now.Mono, t.spent()-turnoverGap
	}
	*list = slices.Delete(*list, at, at+1)
	t.admit(list, at, c)
}

// Silent records that a known peer does not reply.
func (t *Table) Silent(p link.Peer) {
	switch c := t.contact(p.ID); {
	case c == nil || c.Down:
	case c.Reachable():
		t.Learn(Contact{Peer: p, Seen: t.now.Mono, Down: true})
	default:
		c.Down = c.Addr.Same(p.Addr)
	}
}

// Remove forgets every contact in a cluster.
func (t *Table) Remove(p ident.Prefix) {
	list := t.listFor(p.First())
	*list = slices.DeleteFunc(*list, func(c Contact) bool { return p.Has(c.ID) })
	t.holders.remove(p)
	t.lately.remove(p)
	t.heardOf.remove(p)
}
