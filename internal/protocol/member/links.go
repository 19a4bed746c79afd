package member

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/load"
)

const (
	// maxHolders is four times what the mean node of a 200,000-node fleet has. Seeds, and the nodes
	// of a tiny region, have more, and remember the latest.
	maxHolders = 512
	// maxLately is how many peers are remembered only for having been heard.
	maxLately = 32
	// SmallFleet is the largest in which a node remembers all that it hears of, since it can afford to try them all.
	SmallFleet = 64
	// New contacts are greeted after greetDelay, in which a filling table replaces many of them again.
	// One that does not reply to greetTries, as far apart, is down.
	// Link's retries would cost five times as much for a node that is only remembered by others.
	greetTries = 5
	greetDelay = time.Second
	// greetingLasts is the minute between saves, and as long again for a restart.
	greetingLasts = 2 * time.Minute
	// A burst of greetings doubles while most of the last was answered, and falls back otherwise:
	// replies that are late for a congested network must not bring more greetings.
	leastBurst, firstBurst, mostBurst = 2, 8, 64
)

// burst is the greetings last sent together.
type burst struct{ limit, sent, answered int }

func (b burst) next() burst {
	if 2*b.answered < b.sent {
		return burst{limit: max(b.limit/4, leastBurst)}
	}
	return burst{limit: min(max(b.limit, 2*b.answered), mostBurst)}
}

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
	*l = append(*l, p)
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
// The node itself comes last, if all its contacts know that it holds them.
func (g *Gossip) Holders() (holders []Contact) {
	for _, p := range g.holders {
		holders = append(holders, Contact{Peer: p, Seen: g.now.Mono})
	}
	if !g.ungreeted && g.link.Self().Reachable() {
		holders = append(holders, Contact{Peer: g.link.Self(), Seen: g.now.Mono})
	}
	return holders
}

// RestoreHolders takes what Holders returned to an earlier process, some time ago. Its holders do not know that it has restarted.
// Nor need its contacts abroad, if it is soon back at the same address and has neighbours to tell it of a predecessor.
func (t *Table) RestoreHolders(holders []Contact, self link.Peer, age time.Duration) {
	for _, c := range holders {
		t.heldBy(c.Peer)
	}
	if len(holders) > 0 && holders[len(holders)-1].Peer == self && age < greetingLasts && Live(t.home) >= Neighbours {
		for i := range t.far {
			t.far[i].greeted = true
		}
	}
}

// stepGreetings tells new contacts that this node holds them, and returns when it next will.
func (g *Gossip) stepGreetings() time.Duration {
	if g.now.Mono >= g.greetAt {
		g.greetAt, g.ungreeted = clock.Never, false
		g.greet(greetTries)
		for _, c := range slices.Concat(g.home, g.far) {
			if c.greetings > greetTries && !c.greeted {
				g.Silent(c.Peer)
			}
		}
	}
	if g.ungreeted && g.greetAt == clock.Never {
		g.greetAt = g.now.Mono + greetDelay + 4*g.link.Queueing()
	}
	return g.greetAt
}

// greet greets the contacts that have not replied, and have been greeted at most so often.
func (g *Gossip) greet(tried uint8) {
	g.burst = g.burst.next()
	// A filling table still chooses among the nodes abroad. Those are many, so they also wait at the first sign of a queue.
	abroad := !g.hungry() && g.link.StretchSince(g.now.Mono-greetDelay) < load.BusyAbove
	for _, list := range [][]Contact{g.home, g.far} {
		for i := range list {
			c := &list[i]
			if c.Down || c.greeted || g.spares(c.ID.Region) {
				continue
			}
			g.ungreeted = true
			if g.burst.sent < g.burst.limit && c.greetings <= tried && (c.ID.Region == g.self.Region || abroad) {
				g.greetOne(c)
			}
		}
	}
}

// GreetNow greets a contact out of turn, unless it has been. Its reply says whether it has heard an earlier process of this node.
func (g *Gossip) GreetNow(p link.Peer) {
	if list, at, found := g.find(p.ID); found && (*list)[at].greetings == 0 {
		g.greetOne(&(*list)[at])
	}
}

// greetOne sends one try. Greetings can wait, so a node that is late leaves its reserve to other messages.
func (g *Gossip) greetOne(c *Contact) {
	if c.greetings >= greetTries {
		c.greetings++
	} else if g.link.Punctual() && g.link.Send(c.Peer, link.KindGreet, []byte{greetHolds}) {
		c.greetings++
		g.burst.sent++
	}
}

// The flags of a greeting.
const (
	greetHolds = 1 << iota
	greetReply
	greetRestarted
)

// greeted takes a greeting, and replies to it. The peer may be a new process, so the reply says whether it is held in turn.
func (g *Gossip) greeted(by link.Peer, r *wire.Reader) {
	flags := r.Byte()
	if flags&greetRestarted != 0 {
		g.readPredecessor(r)
	}
	if flags&greetHolds != 0 {
		g.heldBy(by)
	}
	reply := []byte{greetReply}
	if c := g.contact(by.ID); c != nil {
		reply[0] |= greetHolds
		if previous := c.processes.previous; previous.heard {
			reply[0] |= greetRestarted
			reply = wire.AppendInt(reply, g.age(previous.at))
		}
		if flags&greetReply != 0 && by.Reachable() {
			g.burst.answered++
		}
		c.greeted = true // if the reply is lost, the peer greets again
	}
	if flags&greetReply == 0 {
		g.link.Send(by, link.KindGreet, reply)
	}
}

// Seeds returns those that have replied.
func (t *Table) Seeds() []link.Peer { return t.knownSeeds }

// SeekSeeds has the seeds that never replied asked again. They may have started later than this node.
func (t *Table) SeekSeeds() { t.seekSeeds = true }
