package stop

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/settle"
)

const (
	targets = member.HandOverTargets
	// A peer that has not taken a summary within its timeout and targetPatience is passed over.
	targetPatience = 150 * time.Millisecond
	// A summary of over heavyLeaf bytes goes only to peers that have answered a knock, and to one alone until
	// that has it. Such a peer is known to be up, so it has heavyPatience. Needless copies would crowd out the needed ones.
	heavyLeaf, heavyPatience = 32 << 10, 700 * time.Millisecond
	// A node with over fewParcels knocks first too, or the retries to peers that have gone would use up its datagram rate limit.
	fewParcels = 4
	// Each wave of knocks reaches twice as many candidates as the one a waveGap before it.
	waveGap, maxWaves = 200 * time.Millisecond, 6
	// The candidates that have stopped are called in turn, successorsCalled in each successorGap.
	successorGap, successorsCalled = 2 * time.Second, 16
	// maxCandidates bounds the peers that a stop adds to those that it began with.
	maxCandidates = 1024
)

// handOver is the summaries adopted from nodes that have stopped and, once this one stops, their way to others.
type handOver struct {
	leaves []*leaf
	// parcels are all that the node had when it stopped, the newest first. They outlast their epochs.
	parcels []*parcel
	// candidates are offered each parcel in this order.
	candidates []*candidate
	byPeer     map[link.Peer]*candidate
	// gone are the nodes that were known to have stopped when this one did.
	gone   []ident.ID
	sought []sought
	// The next wave of knocks is due at waveAt, and waves have gone before it.
	waves  int
	waveAt time.Duration
	// successorsAt is when the candidates that have stopped are next called, and called counts those calls.
	successorsAt time.Duration
	called       int
}

// candidate is a peer that a stopping node may give summaries to. One that takes them is a hand-over target.
type candidate struct {
	link.Peer
	// company is set if the peer was running lately. missed is set if it is also not known to have stopped, so that its silence may mean that it is out of reach.
	company, missed bool
	// closed is set once its process, boot, has said that it takes nothing.
	closed bool
	boot   uint32
	// stays is set once it has taken a summary, or said that it would.
	stays bool
	// joined is set if the process last heard is joinedBoot, which is known to have joined. That answers a knock at once.
	joined     bool
	joinedBoot uint32
	// referred is set once it has been told of a peer that stays, and informed once of those that have gone.
	referred, informed bool
	// sought is set if this node was calling it for another that has stopped.
	sought  bool
	heardAt time.Duration
	// refusal tells it that this node takes nothing.
	knock, refusal *link.Transfer
}

// parcel is a leaf on its way to candidates.
type parcel struct {
	*leaf
	// offers has a place for each candidate.
	offers []offer
	// message is the leaf as it is sent, and spare the same once a candidate has it.
	message, spare []byte
}

type offer struct {
	made, refused bool
	// transfer is nil while the parcel waits for the reply to a knock, or for its turn.
	transfer *link.Transfer
	// since is when it was made, or last got further.
	since time.Duration
}

type offerState uint8

const (
	offerUnmade offerState = iota
	offerUnderWay
	// An offer is ready once the candidate has answered the knock.
	offerReady
	offerSilent
	offerRefused
	offerTaken
)

func (p *parcel) heavy() bool { return len(p.encoded) > heavyLeaf }

func (p *parcel) taken() (candidates int) {
	for _, o := range p.offers {
		if o.transfer.Acked() {
			candidates++
		}
	}
	return candidates
}

// startHandOver makes a parcel of each leaf that can still count.
func (m *Machine) startHandOver() {
	h := &m.handOver
	m.link.Stopping()
	h.byPeer = map[link.Peer]*candidate{}
	for _, p := range slices.Concat(m.host.Contacts.Successors(), m.host.Contacts.Links()) {
		if h.byPeer[p] == nil {
			h.add(&candidate{Peer: p})
		}
	}
	m.takeRoll()
	m.inheritSought()
	for _, l := range h.leaves {
		if m.mayStillCount(l) && !m.settled(l) {
			h.parcels = append(h.parcels, &parcel{leaf: l, offers: make([]offer, len(h.candidates))})
		}
	}
	slices.SortStableFunc(h.parcels, func(a, b *parcel) int { return cmp.Compare(b.epoch, a.epoch) })
}

func (h *handOver) add(to *candidate) *candidate {
	h.candidates, h.byPeer[to.Peer] = append(h.candidates, to), to
	for _, p := range h.parcels {
		p.offers = append(p.offers, offer{})
	}
	return to
}

// settled reports whether a leaf is in the fleet's total for good. Until the next close a total may be counted
// afresh, or go with the nodes that hold it, so even a leaf that it counts is handed over.
func (m *Machine) settled(l *leaf) bool {
	return m.now.Wall >= m.host.Epochs.Close(l.epoch+1) && m.isCounted(l)
}

func (m *Machine) expired(l *leaf) bool {
	return m.now.Wall >= engine.LastTotalAt(m.host.Epochs, l.epoch)
}

// mayStillCount is also false for a leaf that lies ahead, as after the clock has gone back.
func (m *Machine) mayStillCount(l *leaf) bool { return l.epoch <= m.host.Own.Open()+1 && !m.expired(l) }

// closedBy takes a process's word that it is stopping too.
func (m *Machine) closedBy(from link.Sender) {
	if to := m.handOver.byPeer[from.Peer]; to != nil {
		m.host.Records.Gone(to.Peer)
		m.host.Rows.Gone(to.Peer)
		to.closed, to.boot = true, from.Boot
		to.knock.Cancel()
		to.knock = nil
	}
}

// refuse tells a peer that this node is stopping too, until it has heard. It would otherwise wait for this node as for one that is cut off.
func (m *Machine) refuse(peer link.Peer) {
	switch to := m.handOver.byPeer[peer]; {
	case to == nil || to.refusal != nil:
		m.link.Send(peer, link.KindHandOver, handOverNote(takesNothing))
	default:
		to.refusal = m.link.Deliver(peer, link.KindHandOver, handOverNote(takesNothing), link.Eager, m.now.Mono+hopeLasts)
	}
}

// isRefusing reports whether a peer may have yet to hear that.
func (h *handOver) isRefusing() bool {
	return slices.ContainsFunc(h.candidates, func(to *candidate) bool { return to.refusal != nil && !to.refusal.Acked() })
}

func (h *handOver) refusedBy(from link.Peer, epoch int64, node ident.ID) {
	at := slices.IndexFunc(h.candidates, func(to *candidate) bool { return to.Peer == from })
	for _, p := range h.parcels {
		if at >= 0 && p.epoch == epoch && p.node.First() == node {
			p.offers[at].refused = true
		}
	}
}

// noteRunning takes a sign that a peer is running, and returns it as a candidate, or nil if there are too many.
func (m *Machine) noteRunning(peer link.Peer) *candidate {
	h := &m.handOver
	to := h.byPeer[peer]
	if to == nil && len(h.candidates) >= maxCandidates {
		return nil
	}
	if to == nil {
		to = h.add(&candidate{Peer: peer})
	}
	to.heardAt = m.now.Mono
	m.link.Favour(peer, m.exit.limit())
	return to
}

// heardCandidate takes a datagram from a peer, and reports whether that is known to be stopping. Its successor may take what it would not.
func (m *Machine) heardCandidate(from link.Sender) (closed bool) {
	to := m.noteRunning(from.Peer)
	if to == nil {
		return false
	}
	to.closed, to.joined = to.closed && to.boot == from.Boot, to.joinedBoot == from.Boot
	return to.closed
}

// NoteJoined takes a message for the engine.
func (m *Machine) NoteJoined(from link.Sender) {
	if !m.exit.stopping || from.ID == m.self {
		return
	}
	if to := m.noteRunning(from.Peer); to != nil {
		to.joined, to.joinedBoot = true, from.Boot
	}
}

// callers returns the peers that have been heard during the stop, and are not stopping themselves.
func (h *handOver) callers() (peers []link.Peer) {
	for _, to := range h.candidates {
		if to.heardAt != 0 && !to.closed {
			peers = append(peers, to.Peer)
		}
	}
	return peers
}

// stepHandOver offers each parcel to further candidates until enough have it. It returns when it next will, and whether it is done.
func (m *Machine) stepHandOver() (next time.Duration, finished bool) {
	next, finished = clock.Never, true
	for _, p := range m.handOver.parcels {
		due, open := m.stepParcel(p)
		next, finished = min(next, due), finished && !open
	}
	m.referToStayingPeer()
	return min(next, m.shareGone()), finished
}

// stepParcel returns when it next has work, and whether the parcel still waits for any candidate.
func (m *Machine) stepParcel(p *parcel) (next time.Duration, open bool) {
	taken := p.taken()
	if taken >= targets || m.expired(p.leaf) {
		for i := range p.offers {
			m.noteTaken(p, i)
			p.offers[i].transfer.Cancel()
		}
		return clock.Never, false
	}
	// Two candidates replace each that fails, so the search widens quickly when most of the fleet is stopping.
	// On busy hosts a silent one is more likely slow, and each needless copy is carried up the tree.
	wanted, perRefused, perSilent := targets, 2, 2
	if m.repliesQueue() {
		perRefused, perSilent = 2-min(taken, 1), 1-min(taken, 1)
	}
	turns := targets - taken
	switch {
	case !p.heavy():
		turns = len(p.offers)
	case taken == 0:
		turns = 1
	}
	var ready []int
	next = m.now.MonoAt(engine.LastTotalAt(m.host.Epochs, p.epoch))
	for i := 0; i < min(wanted, len(p.offers)); i++ {
		state := m.offerState(p, i)
		if state == offerUnmade {
			m.makeOffer(p, i)
			state = m.offerState(p, i)
		}
		switch state {
		case offerRefused:
			wanted += perRefused
		case offerSilent:
			wanted, open = wanted+perSilent, true
		case offerReady:
			ready, open = append(ready, i), true
		case offerUnderWay:
			next, open = min(next, m.passOverAt(p, i)), true
			if p.offers[i].transfer != nil {
				turns--
			}
		}
	}
	for _, i := range ready[:min(len(ready), max(turns, 0))] {
		m.sendParcel(p, i)
		next = min(next, m.passOverAt(p, i))
	}
	for i := range p.offers {
		m.noteTaken(p, i)
	}
	return next, open
}

// offerState brings a parcel's offer to a candidate up to date.
func (m *Machine) offerState(p *parcel, i int) offerState {
	o, to := &p.offers[i], m.handOver.candidates[i]
	switch {
	case o.transfer.Acked():
		return offerTaken
	case o.refused || to.closed:
		o.transfer.Cancel()
		*o = offer{refused: o.refused}
		return offerRefused
	case !o.made || o.transfer == nil && to.knock == nil:
		return offerUnmade
	case o.transfer == nil && to.knock.Acked():
		return offerReady
	case o.transfer.Flowing():
		o.since = m.now.Mono
	case m.now.Mono >= m.passOverAt(p, i):
		return offerSilent
	}
	return offerUnderWay
}

// passOverAt returns when another candidate is tried beside this one.
func (m *Machine) passOverAt(p *parcel, i int) time.Duration {
	o := p.offers[i]
	return o.since + m.patienceFor(m.handOver.candidates[i], p.heavy() && o.transfer != nil)
}

// patienceFor returns how long a candidate has to take a message.
func (m *Machine) patienceFor(to *candidate, heavy bool) time.Duration {
	patience := targetPatience
	if heavy {
		patience = heavyPatience
	}
	return m.link.Timeout(to.Peer) + patience + 2*m.link.Stretch()
}

func (m *Machine) makeOffer(p *parcel, i int) {
	p.offers[i] = offer{made: true, since: m.now.Mono}
	if !p.heavy() && len(m.handOver.parcels) <= fewParcels {
		m.sendParcel(p, i)
	} else {
		m.knock(m.handOver.candidates[i])
	}
}

func (m *Machine) sendParcel(p *parcel, i int) {
	message, spare := &p.message, p.taken() > 0
	if spare {
		message = &p.spare
	}
	if *message == nil {
		*message = wire.AppendBool(wire.AppendBytes(nil, p.encoded), spare)
	}
	p.offers[i].since = m.now.Mono
	p.offers[i].transfer = m.link.Deliver(m.handOver.candidates[i].Peer, link.KindHandOver, *message, link.Eager, m.exit.limit())
}

// noteTaken learns from an offer that a candidate stays. It may then take the records that no other would.
func (m *Machine) noteTaken(p *parcel, i int) {
	if p.offers[i].transfer.Acked() {
		m.noteStays(m.handOver.candidates[i])
	}
}

func (m *Machine) noteStays(to *candidate) {
	if !to.stays {
		to.stays, m.exit.hopeAt = true, m.now.Mono
		m.host.Records.Stays(to.Peer)
		if !to.closed {
			m.host.Rows.Stays(to.Peer)
		}
	}
}

// unplaced returns the summaries that no peer has taken from a node that is stopping.
func (m *Machine) unplaced() (leaves []*leaf) {
	for _, p := range m.handOver.parcels {
		if p.taken() == 0 {
			leaves = append(leaves, p.leaf)
		}
	}
	return leaves
}

// repliesQueue reports whether hosts are so busy that a silent peer is more likely slow than gone.
func (m *Machine) repliesQueue() bool { return m.link.Queueing() > targetPatience/3 }

// knock asks a peer whether it would take anything. One that has yet to join is asked until it has.
func (m *Machine) knock(to *candidate) {
	if to.knock == nil {
		to.knock = m.link.Deliver(to.Peer, link.KindHandOver, handOverNote(knocks), link.Eager, m.exit.limit())
	}
}

// seekTarget knocks at ever more candidates while rows have no target, unless a parcel is asking them all anyway. It returns when it next has work.
func (m *Machine) seekTarget() time.Duration {
	h := &m.handOver
	if m.exit.rows != settle.NoTarget || slices.ContainsFunc(m.unplaced(), m.mayStillCount) {
		return clock.Never
	}
	isDue := m.now.Mono >= h.waveAt
	if isDue {
		h.waves, h.waveAt = min(h.waves+1, maxWaves), m.now.Mono+waveGap+2*m.link.Stretch()
	}
	for i, to := range h.candidates {
		if to.closed || i >= targets<<h.waves && to.heardAt == 0 {
			continue
		}
		if m.knock(to); to.knock.Acked() && (isDue || !to.stays) {
			m.noteStays(to)
			m.host.Rows.Stays(to.Peer) // It may have been slow, or be a successor.
		}
	}
	return h.waveAt
}

// seekSuccessors calls the candidates that have stopped while rows have no target, since their next processes may not know of this node.
// Any peer that is heard is given the rows, even before it has joined. It returns when it next has work.
func (m *Machine) seekSuccessors() time.Duration {
	h := &m.handOver
	if m.exit.rows != settle.NoTarget || !m.exit.silent {
		return clock.Never
	}
	for _, to := range h.candidates {
		if !to.closed && to.heardAt == m.now.Mono {
			m.host.Rows.Joining(to.Peer)
		}
	}
	if m.now.Mono >= h.successorsAt {
		h.successorsAt = m.now.Mono + successorGap
		_, stopping, _ := h.sortCandidates()
		for range min(len(stopping), successorsCalled) {
			h.called++
			m.link.Deliver(stopping[h.called%len(stopping)].Peer, link.KindCheck, nil, link.Slow, h.successorsAt)
		}
	}
	return h.successorsAt
}
