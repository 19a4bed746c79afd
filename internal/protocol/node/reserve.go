package node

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
func (n *Node) reserveAt(epoch int64) time.Duration {
	return n.epochs.Close(epoch) + engine.LastCall(n.cfg.Epoch) + n.cfg.Epoch*3/100
}

// needsReserve reports whether a parcel has this node's own readings, and they depend on its region alone.
func (n *Node) needsReserve(p *parcel) bool {
	if !p.precious || p.node.First() != n.self.ID || p.taken() < adopters || n.now.Wall >= n.reserveAt(p.epoch) {
		return false
	}
	for i, to := range n.handOver.heirs {
		if p.offers[i].transfer.Acked() && to.ID.Region != n.self.ID.Region {
			return false
		}
	}
	return !n.isCounted(p.leaf)
}

// offerReserves returns when it next has work, or clock.Never if no offer is worth waiting for.
func (n *Node) offerReserves() time.Duration {
	next := clock.Never
	for _, p := range n.handOver.parcels {
		isTaken := slices.ContainsFunc(p.reserve.transfers, (*link.Transfer).Acked)
		if !isTaken && n.needsReserve(p) {
			next = min(next, n.offerReserve(p))
		}
	}
	return next
}

func (n *Node) offerReserve(p *parcel) time.Duration {
	r, until := &p.reserve, n.exit.handsOverUntil()
	if n.now.Mono >= until {
		return clock.Never
	}
	if last := len(r.to) - 1; last >= 0 && !r.to[last].closed {
		if r.transfers[last].Flowing() {
			r.dueAt = n.now.Mono + n.patienceFor(r.to[last], p.heavy())
		}
		if n.now.Mono < r.dueAt {
			return min(r.dueAt, until)
		}
	}
	at := slices.IndexFunc(n.handOver.heirs, func(to *heir) bool {
		return to.ID.Region != n.self.ID.Region && !to.down && !to.closed && !slices.Contains(r.to, to)
	})
	if at < 0 || len(r.to) == reserveTries {
		return clock.Never
	}
	to, note := n.handOver.heirs[at], wire.AppendBytes(handOverNote(givesReserve), p.encoded)
	r.to, r.transfers = append(r.to, to), append(r.transfers, n.link.Deliver(to.Peer, link.KindHandOver, note, link.Eager, until))
	r.dueAt = n.now.Mono + n.patienceFor(to, p.heavy())
	return min(r.dueAt, until)
}

func (h *handOver) wasOfferedReserve(peer link.Peer) bool {
	return slices.ContainsFunc(h.parcels, func(p *parcel) bool { return slices.Contains(p.reserve.to, h.byPeer[peer]) })
}

// takeReserve keeps the reserve in a note. It is never handed on or saved.
func (n *Node) takeReserve(r *wire.Reader) error {
	h, encoded := &n.handOver, r.Bytes(r.Len())
	if r.Err() != nil {
		return r.Err()
	}
	s, err := decodeLeaf(encoded)
	switch {
	case err != nil:
		return err
	case regionIn(encoded, s.Prefix) == "" || s.Epoch < n.firstInFlight() || s.Epoch > n.calendar.open+1:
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
func (n *Node) stepReserves() time.Duration {
	next := clock.Never
	n.handOver.reserves = slices.DeleteFunc(n.handOver.reserves, func(l *leaf) bool {
		if at := n.reserveAt(l.epoch); n.now.Wall < at {
			next = min(next, n.now.MonoAt(at))
			return l.epoch > n.calendar.open+1 // The clock has gone back.
		}
		if n.isWanted(l) {
			n.useReserve(l)
		}
		return true
	})
	return next
}

// isWanted reports whether the fleet's total may lack a reserve's node and all its adopters, and there is time to revise it everywhere.
// Only the rows tell that, so the node may be in it after all. Its key then keeps the reserve out.
func (n *Node) isWanted(reserve *leaf) bool {
	d, inTime := n.answers.draft(reserve.epoch), n.now.Wall < n.reserveAt(reserve.epoch)+n.cfg.Epoch/10
	if d == nil || !d.early || !inTime || n.lanesOf(reserve.epoch) == nil || n.exit.stopping {
		return false
	}
	row := total.RowIn(d.latest.Regions(), n.regionOf(reserve))
	return row.Expected-row.Counted > adopters && !total.NearlyAll(row.Counted, row.Expected)
}

func (n *Node) useReserve(l *leaf) {
	if s, err := decodeLeaf(l.encoded); err == nil && n.handOver.find(s) == nil {
		s.Stopping, s.Leaving, s.Stoppers = 0, 0, 0
		n.adoptLanes(adoptee{n.regionOf(l), s})
	}
}
