package roster

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// rumourFanOut is how many peers hear of an order from each node that learns it. Four reach 98% of a fleet.
	rumourFanOut = 4
	// rumourSpares is how many more may hear of it in place of those that are silent. An order often follows an outage.
	rumourSpares = 8
	// offerEvery is the least time between floors sent unasked.
	offerEvery = 500 * time.Millisecond
	// patience is how long a message is retried.
	patience = 3 * time.Second
	// vouchedFor is how long a node passes on an operator's word, which says nothing of later copies.
	vouchedFor = time.Minute
)

// placeGap is the time between a node's requests for the floors of its part of the ring.
var placeGap = clock.Backoff{First: offerEvery, Longest: 32 * time.Second}

// The flags of a floors message.
const (
	wantsReply = 1 << iota
	isSeeded
	isCopied
	// In a wide fleet, wantsPlace asks for a reply in any case, and isPlacing says that the floors are those around the peer's region.
	wantsPlace
	isPlacing
	// hasHubs says that the hubs and the number of regions follow the floors.
	hasHubs
	// isVouched says that an operator has just taken copies of saved state for the whole fleet.
	isVouched
)

// floorSync brings floors to the nodes that no total has.
type floorSync struct {
	caughtUp  bool
	nextOffer time.Duration
	// rumours are those on their way, and spares how many may yet be replaced.
	rumours []*link.Transfer
	spares  int
	// placeAt is when a node that is not placed next asks, and placeTries how often it has.
	placeAt    time.Duration
	placeTries int
	// vouchedAt is when the node learnt that an operator has vouched for its copies, or zero.
	vouchedAt time.Duration
}

// CaughtUp reports whether this process has yet matched or joined a peer's floors.
func (r *Roster) CaughtUp() bool { return r.floorSync.caughtUp }

// Compare sends the floors to a peer whose digest differs. The peer replies with its own if those still differ.
func (r *Roster) Compare(with link.Peer, digest uint32) {
	if digest != r.digest {
		r.offerFloors(with, wantsReply)
	} else if with.ID != r.self || with.Addr != r.host.Link.Self().Addr {
		r.floorSync.caughtUp = true
	}
}

// Verify compares floors with any contact.
func (r *Roster) Verify() { r.verify(false) }

func (r *Roster) verify(abroad bool) {
	if peer, ok := r.anyContact(abroad); ok {
		r.offerFloors(peer, wantsReply)
	}
}

// SetSeeded tells the whole fleet that it has reached its seeds.
func (r *Roster) SetSeeded() {
	if !r.seeded {
		r.seeded = true
		r.derive()
		r.spread()
	}
}

// Vouch is SetSeeded on an operator's word. If the nodes are on copies, that is also the word that their originals have ended.
func (r *Roster) Vouch() {
	r.noteVouched()
	r.SetSeeded()
}

func (r *Roster) noteVouched() {
	if r.Copied() {
		r.floorSync.vouchedAt = r.now()
	}
}

func (r *Roster) offerFloors(to link.Peer, flags int) {
	// While floors are changing every peer's differ, and one exchange does as much good as many.
	if s := &r.floorSync; r.now() >= s.nextOffer {
		s.nextOffer = r.now() + offerEvery + 4*r.host.Link.Queueing()
		r.send(to, link.KindFloors, r.floorsMessage(flags|r.placing(to), nil))
	}
}

// floorsMessage has the regions that were emptied long ago only if they are named.
func (r *Roster) floorsMessage(flags int, named []floor) []byte {
	vouchedAt := r.floorSync.vouchedAt
	flags |= hasHubs*oneIf(r.IsWide()) | isVouched*oneIf(vouchedAt != 0 && r.now() < vouchedAt+vouchedFor)
	lately := r.host.Now.Wall - remembers(r.host.Epochs)
	list := slices.DeleteFunc(r.all(), func(f floor) bool { return f.Expected == 0 && f.changed < lately && f.Name != total.Rest })
	b := wire.AppendInt(nil, flags|isSeeded*oneIf(r.seeded)|isCopied*oneIf(r.Copied()))
	return r.appendHubs(appendFloors(binary.BigEndian.AppendUint32(b, r.digest), append(list, named...), r.host.Now.Wall))
}

func (r *Roster) appendHubs(b []byte) []byte {
	if r.IsWide() {
		b = wire.AppendInt(b, len(r.hubs))
		for _, hub := range r.hubs {
			b = binary.BigEndian.AppendUint32(b, hub)
		}
		b = wire.AppendInt(b, min(r.regions, ident.MaxRegions))
	}
	return b
}

func readHubs(in *wire.Reader) (hubs []uint32) {
	for range orZero(in, total.AllListed) {
		hubs = append(hubs, in.Uint32())
	}
	return hubs
}

// placing returns isPlacing if this node has the floor of a peer's region, and those on both sides of that.
func (r *Roster) placing(to link.Peer) int {
	at := slices.Index(r.ring, to.ID.Region)
	return isPlacing * oneIf(r.isPlaced && (to.ID.Region == r.self.Region || at >= 0 && at < 2*(reach-1)))
}

// stepPlace asks the nearest peers for the floors of this node's part of the ring. Those of a new region come with its first total.
func (r *Roster) stepPlace() time.Duration {
	s := &r.floorSync
	if r.isPlaced || !r.IsWide() {
		return clock.Never
	}
	if r.now() >= s.placeAt {
		s.placeAt = r.now() + placeGap.After(s.placeTries/2) + 4*r.host.Link.Queueing()
		if near := r.host.Contacts.Toward(r.self, 1+s.placeTries%8); len(near) > 0 {
			r.offerFloors(near[len(near)-1].Peer, wantsPlace)
		}
		s.placeTries++
	}
	return s.placeAt
}

func (r *Roster) handleFloors(from link.Peer, body []byte) error {
	in := wire.NewReader(body)
	flags, digest, list := in.Uvarint(), in.Uint32(), readFloors(in)
	hubs, regions := []uint32(nil), 0
	if flags&hasHubs != 0 {
		hubs, regions = readHubs(in), in.Int(ident.MaxRegions)
	}
	if in.Err() != nil {
		return in.Err()
	}
	var outdated []floor
	learned, ordered, knew, wasSeeded := false, false, r.CaughtUp(), r.seeded
	if isWide := len(list) > 0 && list[0].Name == total.Rest; isWide && (list[0].dated > r.fleet.dated || r.hubs == nil) {
		r.hubs, r.regions = hubs, regions
	} else if !isWide && r.IsWide() {
		list = append(list, sumOf(list))
	}
	r.isPlaced = r.isPlaced || flags&isPlacing != 0
	for _, f := range list {
		f.undate(r.host.Now.Wall, future(r.host.Epochs, r.host.Now.Wall))
		ordered = ordered || f.order.compare(r.named(f.Name).order) > 0
		if learned = r.put(f) || learned; f.Expected > 0 && r.named(f.Name).Expected == 0 {
			outdated = append(outdated, r.named(f.Name))
		}
	}
	if flags&isVouched != 0 {
		r.noteVouched()
	}
	r.seeded, r.copied, r.floorSync.caughtUp = r.seeded || flags&isSeeded != 0, r.copied || flags&isCopied != 0, true
	if r.followFloors(); learned {
		r.askTeacher(from)
	}
	if knew && (ordered && !r.IsWide() || r.seeded && !wasSeeded) {
		r.spread()
	}
	if flags&wantsReply != 0 && digest != r.digest || flags&wantsPlace != 0 && r.placing(from) != 0 || len(outdated) > 0 {
		r.reply(from, link.KindFloors, r.floorsMessage(r.placing(from), outdated))
	}
	return nil
}

// spread tells a few peers of what a node learns only once: an order, or that the fleet is seeded. A node that misses a fall
// expects more than the next total, and asks. Counts are never spread so: while they rise, every peer's would be news.
func (r *Roster) spread() {
	r.floorSync.rumours, r.floorSync.spares = nil, rumourSpares
	for i := range rumourFanOut {
		r.tellRumour(i%2 == 0)
	}
}

func (r *Roster) tellRumour(abroad bool) {
	if peer, ok := r.anyContact(abroad); ok {
		r.floorSync.rumours = append(r.floorSync.rumours, r.send(peer, link.KindFloors, r.floorsMessage(0, nil)))
	}
}

// stepRumours tells another peer for each that has not taken a rumour.
func (r *Roster) stepRumours() {
	s := &r.floorSync
	for _, t := range slices.Clone(s.rumours) {
		if t.Overdue() && s.spares > 0 {
			t.Cancel()
			s.spares--
			r.tellRumour(false)
		}
	}
	s.rumours = slices.DeleteFunc(s.rumours, func(t *link.Transfer) bool { return t.Acked() || t.Overdue() })
}

// anyContact returns a live contact at random, from abroad or from home if there is one.
func (r *Roster) anyContact(abroad bool) (link.Peer, bool) {
	lists := [][]member.Contact{r.host.Contacts.Home(), r.host.Contacts.Far()}
	if abroad {
		slices.Reverse(lists)
	}
	peers := append(r.pick(lists[0], 1), r.pick(lists[1], 1)...)
	if len(peers) == 0 {
		return link.Peer{}, false
	}
	return peers[0], true
}

// pick returns up to n live contacts at random.
func (r *Roster) pick(among []member.Contact, n int) (peers []link.Peer) {
	left := member.Live(among)
	for i := 0; i < len(among) && len(peers) < n; i++ {
		if !among[i].Down {
			if r.random.IntN(left) < n-len(peers) {
				peers = append(peers, among[i].Peer)
			}
			left--
		}
	}
	return peers
}

func (r *Roster) send(to link.Peer, kind link.Kind, body []byte) *link.Transfer {
	return r.host.Link.Deliver(to, kind, body, link.Steady, r.now()+patience)
}

// reply answers a message that is being handled. A short reply shares the acknowledgement's datagram, so the
// peer's own retries make it reliable, and a seed keeps no transfer for each node of a starting fleet.
func (r *Roster) reply(to link.Peer, kind link.Kind, body []byte) {
	if len(body) > link.MaxBody/2 || !r.host.Link.Send(to, kind, body) {
		r.send(to, kind, body)
	}
}
