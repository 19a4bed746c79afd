package member

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
)

const (
	// maxHolders is four times what the mean node of a 200,000-node fleet has. Seeds, and the nodes
	// of a tiny region, have more, and remember the latest.
	maxHolders = 512
	// maxLately is how many peers are remembered only for having been heard.
	maxLately = 32
	// SmallFleet is the largest in which a node remembers all that it hears of, since it can afford to try them all.
	SmallFleet = 64
	// New neighbours are greeted after greetDelay, in which some are replaced again. One that does not reply to greetTries is down.
	// Link's retries would cost five times as much for a node that is only remembered by others.
	greetTries = 5
	greetDelay = time.Second
	// Introduce greets up to introduceBurst contacts every introduceGap, and each again after its timeout.
	// A whole table then takes under 3 s, which leaves time for a revision.
	introduceBurst, introduceGap = 4, 100 * time.Millisecond
)

// latest is the peers most lately added, oldest first.
type latest []link.Peer

func (l *latest) add(p link.Peer, limit int) {
	if n := len(*l); n > 0 && (*l)[n-1] == p {
		return
	}
	if at := slices.IndexFunc(*l, func(o link.Peer) bool { return o.ID == p.ID }); at >= 0 || len(*l) >= limit {
		at = max(at, 0)
		*l = slices.Delete(*l, at, at+1)
	}
	*l = lean.Insert(*l, len(*l), p)
}

func (l *latest) remove(in ident.Prefix) {
	*l = slices.DeleteFunc(*l, func(p link.Peer) bool { return in.Has(p.ID) })
}

// Links returns every peer that may be the node's only way to the fleet, once each: its contacts,
// up or down, the nodes that hold it as theirs, its seeds, the peers lately heard, and the rest of a small fleet.
// The caller owns the slice.
func (t *Table) Links() []link.Peer {
	contacts := make([]link.Peer, 0, len(t.home)+len(t.far))
	for _, c := range slices.Concat(t.home, t.far) {
		contacts = append(contacts, c.Peer)
	}
	links := slices.Concat(t.lately, contacts, t.holders, t.knownSeeds, t.heardOf)
	// Of two addresses for one node, the one lately heard stays.
	slices.SortStableFunc(links, func(a, b link.Peer) int { return a.ID.Compare(b.ID) })
	return slices.Clone(slices.CompactFunc(links, func(a, b link.Peer) bool { return a.ID == b.ID })) // Callers keep it for long.
}

func (t *Table) heldBy(p link.Peer) {
	if p.ID != t.self && p.Reachable() {
		t.holders.add(p, maxHolders)
	}
}

// hearOf remembers a peer that may not become a contact, or not stay one.
func (t *Table) hearOf(c Contact) {
	if c.Down {
		return
	}
	_, fleet := t.Size(c.ID.Region)
	if fleet > SmallFleet {
		t.heardOf = nil
		return
	}
	t.heardOf.add(c.Peer, SmallFleet)
}

// Holders returns the nodes that have said that they hold this one, for AppendContacts.
func (t *Table) Holders() (holders []Contact) {
	for _, p := range t.holders {
		holders = append(holders, Contact{Peer: p, Seen: t.now.Mono})
	}
	return holders
}

// RestoreHolders takes what Holders returned to an earlier process. They do not know that it has restarted.
func (t *Table) RestoreHolders(holders []Contact) {
	for _, c := range holders {
		t.heldBy(c.Peer)
	}
}

// A link works from either end only if both know of it. To tell every contact that it is held would be most of the cost of a
// start, so a node tells only its neighbours, which must keep track of it. It tells another once an answer may lack that one.

// stepGreetings tells new neighbours that this node holds them, and returns when it next will.
func (g *Gossip) stepGreetings() time.Duration {
	// Nodes that start together find each other by their swaps, and have no earlier process to be followed.
	if _, fleet := g.Size(g.self.Region); g.referred || fleet == 0 && g.Len() > 2*Neighbours {
		g.isInCrowd = true
	}
	if g.isInCrowd {
		return clock.Never
	}
	if g.now.Mono >= g.greetAt {
		g.greetAt, g.ungreeted = clock.Never, false
		for _, near := range g.Toward(g.self, Neighbours) {
			if c := g.contact(near.ID); !c.greeted {
				g.ungreeted = true
				g.greet(c)
			}
		}
	}
	if g.ungreeted && g.greetAt == clock.Never {
		g.greetAt = g.now.Mono + greetDelay/2 + time.Duration(g.rand.Int64N(int64(greetDelay))) + 4*g.link.Queueing()
	}
	return g.greetAt
}

// Introduce greets every contact that an answer may lack, and that does not know that this node holds it. One that is cut off
// from all else can then find the link. The likeliest go first. It returns those greeted, and when to call again.
func (g *Gossip) Introduce(odds func(ident.ID) float64) (greeted []link.Peer, next time.Duration) {
	if g.now.Mono < g.introduceAt {
		return nil, g.introduceAt
	}
	g.introduceAt, next = g.now.Mono+introduceGap, clock.Never
	type untold struct {
		id   ident.ID
		odds float64
	}
	var due []untold
	for _, list := range [][]Contact{g.home, g.far} {
		for i := range list {
			c := &list[i]
			if c.Down || c.greeted || g.spares(c.ID.Region) {
				continue
			}
			if lack := odds(c.ID); lack > 0 {
				// Each has its first try before any has a second, or those that have crashed would hold up the rest.
				if next = g.introduceAt; c.greetings == 0 || g.now.Mono >= c.greetedAt+g.link.Timeout(c.Peer) {
					due = append(due, untold{c.ID, lack - float64(c.greetings)})
				}
			}
		}
	}
	slices.SortStableFunc(due, func(a, b untold) int { return cmp.Compare(b.odds, a.odds) })
	for _, u := range due {
		if c := g.contact(u.id); c != nil && len(greeted) < introduceBurst && g.greet(c) {
			greeted = append(greeted, c.Peer)
		}
	}
	return greeted, next
}

// greet sends one try, and reports whether it has. Greetings can wait, so a node that is late sends none.
func (g *Gossip) greet(c *Contact) bool {
	switch {
	case c.greetings >= greetTries:
		if g.now.Mono >= c.greetedAt+greetDelay {
			g.Silent(c.Peer)
		}
	case g.link.Punctual() && g.link.Send(c.Peer, link.KindGreet, []byte{greetHolds}):
		c.greetings, c.greetedAt = c.greetings+1, g.now.Mono
		return true
	}
	return false
}

// The flags of a greeting.
const (
	greetHolds = 1 << iota
	greetReply
)

// greeted takes a greeting, and replies to it. The peer may be a new process, so the reply says whether it is held in turn.
func (g *Gossip) greeted(by link.Peer, r *wire.Reader) {
	flags := r.Byte()
	if flags&greetHolds != 0 {
		g.heldBy(by)
	}
	reply := []byte{greetReply}
	if c := g.contact(by.ID); c != nil {
		reply[0] |= greetHolds
		c.greeted = true // if the reply is lost, the peer greets again
		if !c.Reachable() {
			c.greetedAt = g.now.Mono
		}
	}
	if flags&greetReply == 0 {
		g.link.Send(by, link.KindGreet, reply)
	}
}

// exchanged takes a swap or its reply, each of which stands for a greeting.
func (g *Gossip) exchanged(with link.Peer) {
	g.heldBy(with)
	if c := g.contact(with.ID); c != nil {
		c.greeted = true
	}
}

// Seeds returns those that have replied, unless they are busy with a crowd.
func (t *Table) Seeds() []link.Peer {
	if t.now.Mono < t.seedsBusyUntil {
		return nil
	}
	return t.knownSeeds
}

// SeekSeeds has the seeds that never replied asked again, unless they are busy with a crowd. They may have started later than this node.
func (t *Table) SeekSeeds() { t.seekSeeds = t.now.Mono >= t.seedsBusyUntil }
