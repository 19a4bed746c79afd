package ledger

import (
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/lot"
	"peerstat/internal/protocol/member"
)

// In a large region only the few nodes at the top of the headline's tree know the whole roll, and so only they can keep its
// names. Each draw makes others the top. The old one sends its account on, from contact to contact, and the new one's neighbours ask for it.
const (
	// largeRegion is the most nodes of a region that are all told its roll.
	largeRegion = 1024
	// maxTopNames bounds such an account.
	maxTopNames = 1 << 14
	// So many of the best nodes send it, one in each epoch after the draw, and are asked for it in turn.
	topSenders = 2
)

func (s *Sync) topPoint(epoch int64) uint64 {
	return lot.Tree{Epoch: epoch}.Point(s.link.Self().ID.Region)
}

// nearTop returns the contacts that are nearest to the top of the own region in an epoch.
func (s *Sync) nearTop(epoch int64) []member.Contact {
	return s.contacts.Nearest(s.link.Self().ID.Prefix(ident.RegionDepth), s.topPoint(epoch), topSenders)
}

// above returns those of them that are nearer than this node.
func (s *Sync) above(epoch int64) []member.Contact {
	point := s.topPoint(epoch)
	return slices.DeleteFunc(s.nearTop(epoch), func(c member.Contact) bool { return c.ID.Node^point > s.link.Self().ID.Node^point })
}

// handOverTop takes a total whose roll the node does not know. If it was at the top until lately, and any node is silent, it sends the account on.
func (s *Sync) handOverTop(r *row, t *total.Total, m muster) {
	a := r.absences
	if r.nodes <= largeRegion || a.names() == 0 || a.names() > maxTopNames || s.topPoint(a.epoch) == s.topPoint(t.Epoch) {
		return
	}
	turn := len(s.above(a.epoch))
	if turn < topSenders && t.Epoch == a.epoch+1+int64(turn) && (a.silent() > 0 || r.unexplained(t.Epoch, m.row) > 0) {
		s.passToTop([]absences{a})
	}
}

// passToTop sends names to a contact that is nearer to the top, and reports whether there is one.
func (s *Sync) passToTop(names []absences) bool {
	above := s.above(s.closed)
	if len(above) > 0 && s.mayPassNames() {
		s.send(above[0].Peer, s.message(note{names: names, forTop: true}))
	}
	return len(above) > 0
}
