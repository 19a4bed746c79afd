package stop

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// A node's adopters are as a rule in its own region, and a region is often cut off as a whole. So a node that stops also leaves
// a reserve of its readings with a peer abroad. That adds it only if the region is still short after the last call.
//
// A reserve does not report the stop. The cut may hide the node's restart too, and the fleet would then expect too few.

// reserveTries is how many peers abroad are offered a reserve, one after another.
const reserveTries = 3

// reserveOffers are those of one parcel's reserve. The last is waited for until dueAt.
type reserveOffers struct {
	to        []*heir
	transfers []*link.Transfer
	dueAt     time.Duration
}

// reserveAt returns the wall time at which an epoch's reserves are used or dropped. Adopters that made the last call are in by then.
func (m *Machine) reserveAt(epoch int64) time.Duration {
	return m.host.Epochs.Close(epoch) + engine.LastCall(m.host.Epochs.Length) + m.host.Epochs.Length*3/100
}

// needsReserve reports whether a parcel has this node's own readings, and they depend on its region alone.
func (m *Machine) needsReserve(p *parcel) bool {
	if !p.precious || p.node.First() != m.self || p.taken() < adopters || m.now.Wall >= m.reserveAt(p.epoch) {
		return false
	}
	for i, to := range m.handOver.heirs {
		if p.offers[i].transfer.Acked() && to.ID.Region != m.self.Region {
			return false
		}
	}
	return !m.isCounted(p.leaf)
}

// offerReserves returns when it next has work, or clock.Never if no offer is worth waiting for.
func (m *Machine) offerReserves() time.Duration {
	next := clock.Never
	for _, p := range m.handOver.parcels {
		isTaken := slices.ContainsFunc(p.reserve.transfers, (*link.Transfer).Acked)
		if !isTaken && m.needsReserve(p) {
			next = min(next, m.offerReserve(p))
		}
	}
	return next
}

func (m *Machine) offerReserve(p *parcel) time.Duration {
	r, until := &p.reserve, m.exit.handsOverUntil()
	if m.now.Mono >= until {
		return clock.Never
	}
	if last := len(r.to) - 1; last >= 0 && !r.to[last].closed {
		if r.transfers[last].Flowing() {
			r.dueAt = m.now.Mono + m.patienceFor(r.to[last], p.heavy())
		}
		if m.now.Mono < r.dueAt {
			return min(r.dueAt, until)
		}
	}
	at := slices.IndexFunc(m.handOver.heirs, func(to *heir) bool {
		return to.ID.Region != m.self.Region && !to.down && !to.closed && !slices.Contains(r.to, to)
	})
	if at < 0 || len(r.to) == reserveTries {
		return clock.Never
	}
	to, note := m.handOver.heirs[at], wire.AppendBytes(handOverNote(givesReserve), p.encoded)
	r.to, r.transfers = append(r.to, to), append(r.transfers, m.link.Deliver(to.Peer, link.KindHandOver, note, link.Eager, until))
	r.dueAt = m.now.Mono + m.patienceFor(to, p.heavy())
	return min(r.dueAt, until)
}

func (h *handOver) wasOfferedReserve(peer link.Peer) bool {
	return slices.ContainsFunc(h.parcels, func(p *parcel) bool { return slices.Contains(p.reserve.to, h.byPeer[peer]) })
}

// takeReserve keeps the reserve in a note. It is never handed on or saved.
func (m *Machine) takeReserve(r *wire.Reader) error {
	h, encoded := &m.handOver, r.Bytes(r.Len())
	if r.Err() != nil {
		return r.Err()
	}
	s, err := decodeLeaf(encoded)
	switch {
	case err != nil:
		return err
	case regionIn(encoded, s.Prefix) == "" || s.Epoch < m.host.Epochs.FirstInFlight(m.now.Wall) || s.Epoch > m.host.Own.Open()+1:
		return link.ErrEpoch
	case findLeaf(h.reserves, s) != nil:
	case charged(h.reserves)+len(encoded) > maxAdopted/2:
		return link.ErrLimit
	default:
		h.reserves = append(h.reserves, &leaf{epoch: s.Epoch, node: s.Prefix, encoded: slices.Clone(encoded)})
	}
	return nil
}

// stepReserves uses or drops the reserves that are due, and returns when more will be.
func (m *Machine) stepReserves() time.Duration {
	next := clock.Never
	m.handOver.reserves = slices.DeleteFunc(m.handOver.reserves, func(l *leaf) bool {
		if at := m.reserveAt(l.epoch); m.now.Wall < at {
			next = min(next, m.now.MonoAt(at))
			return l.epoch > m.host.Own.Open()+1 // The clock has gone back.
		}
		if m.isWanted(l) {
			m.useReserve(l)
		}
		return true
	})
	return next
}

// isWanted reports whether the fleet's total may lack a reserve's node and all its adopters, and there is time to revise it everywhere.
// Only the rows tell that, so the node may be in it after all. Its key then keeps the reserve out.
func (m *Machine) isWanted(reserve *leaf) bool {
	if m.now.Wall >= m.reserveAt(reserve.epoch)+m.host.Epochs.Length/10 || m.exit.stopping {
		return false
	}
	row, ok := m.host.Fleet.Row(reserve.epoch, m.regionOf(reserve))
	return ok && row.Expected-row.Counted > adopters && !total.NearlyAll(row.Counted, row.Expected)
}

func (m *Machine) useReserve(l *leaf) {
	if s, err := decodeLeaf(l.encoded); err == nil && m.handOver.find(s) == nil {
		s.Stopping, s.Leaving = 0, 0
		m.host.Own.Adopt(m.regionOf(l), s)
	}
}
