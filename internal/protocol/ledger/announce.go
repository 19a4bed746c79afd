package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

// A process that owes a start tells so many peers at home and abroad, and tries as many again in place of those that are silent.
const homeWitnesses, farWitnesses = 5, 3

// longestRetraction bounds the time for which a witness passes a retraction on.
const longestRetraction = 30 * time.Second

// witness is a peer that this process has told of its start.
type witness struct {
	link.Peer
	told *link.Transfer
}

// Announce tells witnesses that the process has started, and will first be counted in an epoch. It is called until that has closed.
// It returns the peers that it has told this time.
func (s *Sync) Announce(first int64) (told []link.Peer) {
	before := len(s.witnesses)
	for _, c := range s.contacts.Home() {
		if !c.Down && s.lacksWitness(true, homeWitnesses) {
			s.tellWitness(c.Peer, first)
		}
	}
	for i := 0; i < farWitnesses && member.Live(s.contacts.Far()) > 0 && s.lacksWitness(false, farWitnesses); i++ {
		if peer, ok := s.contacts.PickFar(); ok {
			s.tellWitness(peer, first)
		}
	}
	for _, w := range s.witnesses[before:] {
		told = append(told, w.Peer)
	}
	return told
}

// lacksWitness reports whether to tell another peer at home, or abroad. A strained node makes do with one.
func (s *Sync) lacksWitness(home bool, wanted int) bool {
	if s.link.Strained() {
		wanted = 1
	}
	tried, good := 0, 0
	for _, w := range s.witnesses {
		if (w.ID.Region == s.link.Self().ID.Region) != home {
			continue
		}
		tried++
		if !w.told.Overdue() {
			good++
		}
	}
	return good < wanted && tried < 2*wanted
}

func (s *Sync) tellWitness(peer link.Peer, first int64) {
	if !slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.ID == peer.ID }) {
		told := s.link.Deliver(peer, link.KindCheck, wire.AppendInt(nil, int(first)), link.Steady, s.now.Mono+patience)
		s.witnesses = append(s.witnesses, witness{peer, told})
	}
}

// Retract tells the witnesses that the process stops cleanly, so that its start undoes no stop. It returns the transfers that are worth waiting for.
func (s *Sync) Retract() (awaited []*link.Transfer) {
	body := wire.AppendInt(wire.AppendInt(nil, retracted), len(s.witnesses))
	for _, w := range s.witnesses {
		body = w.Append(body)
	}
	for _, w := range s.witnesses {
		w.told.Cancel()
		t := s.link.Deliver(w.Peer, link.KindCheck, body, link.Steady, s.now.Mono+patience)
		if !w.told.Overdue() {
			awaited = append(awaited, t)
		}
	}
	return awaited
}

// HandleStart takes what Announce, Retract or passRetraction sent.
func (s *Sync) HandleStart(from link.Sender, body []byte) error {
	r := wire.NewReader(body)
	heard := start{id: from.ID, boot: from.Boot, first: int64(r.Int(maxEpoch)), heard: s.closed}
	var others []link.Peer
	if heard.first == retracted {
		for range r.Int(2 * (homeWitnesses + farWitnesses)) {
			others = append(others, link.ReadPeer(r))
		}
		if len(others) == 0 {
			heard.id, heard.boot = ident.ID{Region: r.Uint32(), Node: r.Uint64()}, r.Uint32()
		}
	}
	if r.Err() != nil || heard.first != retracted && (heard.first <= s.closed-StopEpochs || heard.first > s.closed+1+aheadEpochs) {
		return r.Err()
	}
	if s.starts.hear(heard) {
		s.passRetraction(heard, others)
	}
	return nil
}

// passRetraction tells the other witnesses until they look for the process. It is gone in a moment, and one that misses its word would keep its place.
func (s *Sync) passRetraction(of start, others []link.Peer) {
	body := binary.BigEndian.AppendUint32(wire.AppendInt(wire.AppendInt(nil, retracted), 0), of.id.Region)
	body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(body, of.id.Node), of.boot)
	for _, peer := range others {
		if peer.ID != s.link.Self().ID && !s.link.Strained() {
			s.link.Deliver(peer, link.KindCheck, body, link.Steady, s.now.Mono+min(3*s.epochs.Length, longestRetraction))
		}
	}
}
