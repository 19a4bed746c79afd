package averaging

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

const (
	// period is how often each link carries a message, and how often a node looks at its estimates.
	period = 200 * time.Millisecond
	// patience is how long a link may be silent. Dropping a live one starts the
	// convergence over, so it takes nine losses in a row: one in 10^9 at 10% loss.
	patience = 10 * period
	// firstPass is how long leaders, extremes and samples spread before anyone relies on them.
	firstPass = 7 * period
	// lonely is how long a node without a link goes on offering before it answers for itself.
	lonely = 3 * patience

	// A node offers links until it has wantedLinks, which with those that it accepts makes about seven.
	wantedLinks = 4
	// mostLinks bounds what one node sends.
	mostLinks = 16
	// maxLinks counts dropped links too.
	maxLinks = 64

	// wholeFleet is the name of a total's only region.
	wholeFleet = "*"
	// headerSize is the most that precedes a message's blocks.
	headerSize = 20
)

type edgeState uint8

const (
	offered edgeState = iota
	open
	dropped // for good, so that the other end falls silent and undoes its side too
)

// edge is one end of a link.
type edge struct {
	peer  link.Peer
	id    uint32
	state edgeState
	heard time.Duration // or when it was offered
	seq   uint64
}

func isOpen(e edge) bool { return e.state == open }

// run is one epoch on one node. It has either a pool or an answer.
type run struct {
	*averager
	epoch int64
	pool  *pool
	edges []edge
	turn  int
	// sampling names the gauge whose readings ride on this node's messages, if any.
	sampling                    string
	started, nextSend, nextLook time.Duration

	answer *total.Total
	// lot is the best that the nodes behind the answer had heard of.
	lot uint64
}

func (r *run) step() time.Duration {
	now := r.host.Now.Mono
	if r.answer == nil && now >= r.nextLook {
		r.nextLook = now + period
		r.tendLinks()
		r.look()
	}
	if r.answer != nil {
		return clock.Never
	}
	if now >= r.nextSend {
		live := r.count(func(e edge) bool { return e.state != dropped })
		r.nextSend = now + period/time.Duration(max(live, 1))
		for range r.edges {
			r.turn = (r.turn + 1) % len(r.edges)
			if r.edges[r.turn].state != dropped {
				r.send(r.turn)
				break
			}
		}
	}
	return min(r.nextSend, r.nextLook)
}

func (r *run) count(match func(edge) bool) (n int) {
	for _, e := range r.edges {
		if match(e) {
			n++
		}
	}
	return n
}

// tendLinks drops silent links and offers new ones.
func (r *run) tendLinks() {
	now := r.host.Now.Mono
	for i := range r.edges {
		if e := &r.edges[i]; e.state != dropped && now-e.heard > patience {
			e.state = dropped
			r.pool.undo(i)
		}
	}
	hopeful := r.count(func(e edge) bool { return e.state == open || e.state == offered && now-e.heard < 2*period })
	for range min(wantedLinks-hopeful, maxLinks-len(r.edges)) {
		peer, ok := r.pick()
		if !ok || slices.ContainsFunc(r.edges, func(e edge) bool { return e.peer == peer && e.state != dropped }) {
			continue
		}
		r.edges = append(r.edges, edge{peer: peer, id: r.host.Rand.Uint32(), heard: now})
		r.send(len(r.edges) - 1)
	}
}

// pick draws a contact, mostly from another region: mass mixes fastest when links ignore distance.
func (r *run) pick() (link.Peer, bool) {
	contacts := r.host.Contacts
	if peer, ok := contacts.Pick(contacts.Far()); ok && r.host.Rand.IntN(6) > 0 {
		return peer, true
	}
	return contacts.Any()
}

// look starts another pass if one is due, and answers if there are grounds.
func (r *run) look() {
	r.pool.look()
	age := r.host.Now.Mono - r.started
	ripe := age >= firstPass && (age >= lonely || r.count(isOpen) > 0)
	gauge, unfinished := r.pool.refine(r.config.Search, ripe && r.pool.leads())
	if r.config.Search.Sampled() {
		r.sampling = gauge
	}
	if !ripe || unfinished || !r.fits() {
		return
	}
	if s := r.pool.result(r.epoch, r.config.Grounds); s != nil {
		heard := []total.Region{{Name: wholeFleet, Counted: s.Counted, Idle: s.Idle}}
		regions := total.Complete(heard, r.host.Roster.Census(r.epoch, heard, nil))
		r.hold(total.New(s, regions), r.pool.blocks[0].version, link.Peer{})
	}
}

func (r *run) fits() bool { return headerSize+r.pool.size() <= link.MaxBody }

func (r *run) appendHeader(msg []byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendVarint(msg, r.epoch), id)
}

// One message in ackEvery asks for an acknowledgement, since a node that gets none is taken to be mute and is throttled.
const ackEvery = 4

// send sends a link's next message.
func (r *run) send(i int) {
	e := &r.edges[i]
	msg := r.appendHeader(make([]byte, 0, link.MaxBody), e.id)
	if e.state == offered {
		r.host.Link.Send(e.peer, kindOffer, msg)
		return
	}
	if !r.fits() {
		return
	}
	e.seq++
	msg = r.pool.pay(binary.AppendUvarint(msg, e.seq), i)
	msg = r.pool.appendSample(msg, r.sampling, link.MaxBody, r.host.Rand)
	if e.seq%ackEvery == 0 {
		r.host.Link.Deliver(e.peer, kindMass, msg, link.Steady, r.host.Now.Mono+r.host.Link.Timeout(e.peer))
		return
	}
	r.host.Link.Send(e.peer, kindMass, msg)
}

// takeMass handles an offer or a message of mass.
func (r *run) takeMass(from link.Peer, kind link.Kind, msg *wire.Reader) error {
	id := msg.Uint32()
	if msg.Err() != nil {
		return msg.Err()
	}
	if r.answer != nil {
		r.tell(from)
		return nil
	}
	i := r.find(from, id)
	if i < 0 {
		if kind == kindOffer {
			r.consider(from, id)
		}
		return nil
	}
	e := &r.edges[i]
	if e.state == dropped {
		return nil
	}
	e.state, e.heard = open, r.host.Now.Mono
	if kind == kindMass {
		r.pool.take(msg, i, msg.Uvarint())
		r.pool.takeSample(msg)
	}
	return msg.Err()
}

func (r *run) find(peer link.Peer, id uint32) int {
	return slices.IndexFunc(r.edges, func(e edge) bool { return e.id == id && e.peer.ID == peer.ID })
}

// consider accepts an offer or, if the node has links enough, refers it to a
// neighbour. Everyone knows the same few nodes in each far region.
func (r *run) consider(from link.Peer, id uint32) {
	if len(r.edges) < maxLinks && r.count(isOpen) < mostLinks {
		r.edges = append(r.edges, edge{peer: from, id: id, state: open, heard: r.host.Now.Mono})
		r.send(len(r.edges) - 1)
	} else if e := r.edges[r.host.Rand.IntN(len(r.edges))]; e.state != dropped && e.peer != from {
		r.host.Link.Send(from, kindRefer, e.peer.Append(r.appendHeader(nil, id)))
	}
}

// takeReferral turns an offer towards another peer.
func (r *run) takeReferral(from link.Peer, msg *wire.Reader) error {
	i, peer := r.find(from, msg.Uint32()), link.ReadPeer(msg)
	if msg.Err() == nil && r.answer == nil && i >= 0 && r.edges[i].state == offered && peer.ID != r.host.Self.ID {
		r.edges[i].peer, r.edges[i].heard = peer, r.host.Now.Mono
		r.send(i)
	}
	return msg.Err()
}

// takeAnswer handles a peer's answer.
func (r *run) takeAnswer(from link.Peer, msg *wire.Reader) error {
	lot := msg.Uint64()
	encoded := msg.Rest()
	if r.answer != nil && slices.Equal(encoded, r.answer.Bytes()) {
		return nil
	}
	t, err := total.Decode(encoded)
	switch {
	case err != nil:
		return err
	case t.Epoch != r.epoch:
		return link.ErrEpoch
	case r.answer == nil && lot < r.pool.blocks[0].version:
		// The answer is of a few nodes that were cut off. It must not stop the rest.
	case r.answer == nil || cmp.Or(cmp.Compare(t.Counted, r.answer.Counted), cmp.Compare(t.Digest, r.answer.Digest)) > 0:
		r.hold(t, lot, from)
	default:
		r.tell(from)
	}
	return nil
}

// hold publishes an answer and passes it on.
func (r *run) hold(t *total.Total, lot uint64, from link.Peer) {
	r.answer, r.lot, r.pool = t, lot, nil
	r.host.Publish(t)
	for _, e := range r.edges {
		if e.state == open && e.peer != from {
			r.tell(e.peer)
		}
	}
}

func (r *run) tell(to link.Peer) {
	msg := binary.BigEndian.AppendUint64(binary.AppendVarint(nil, r.epoch), r.lot)
	r.host.Link.Deliver(to, kindAnswer, append(msg, r.answer.Bytes()...), link.Steady, r.host.Now.Mono+patience/2)
}
