package stop

import (
	"encoding/binary"
	"errors"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/link"
)

// maxAdopted bounds the bytes of summaries that a node keeps for others. Each is charged at least minAdopted.
// Spare copies are taken only up to half of that, so that they never crowd out a summary that nobody has.
const maxAdopted, minAdopted = 16 << 20, 4 << 10

// A hand-over message that has no summary says one of these. Numbers are part of the wire format.
const (
	// takesNothing is from a node that is stopping. It is also what a message means that does not say.
	takesNothing = iota
	// knocks is takesNothing, and asks whether the receiver would take a summary.
	knocks
	// refusesOne is followed by the epoch and the node of a summary.
	refusesOne
	// refers is takesNothing, and is followed by a peer that has taken a summary.
	refers
	// namesGone is takesNothing, and is followed by nodes that have stopped.
	namesGone
	// namesUnheard is takesNothing, and is followed by peers that have not answered.
	namesUnheard
)

func handOverNote(says byte) []byte { return append(wire.AppendBytes(nil, ""), says) }

// leaf is one node's encoded summary of itself for an epoch, which this node must get into the total.
type leaf struct {
	epoch int64
	node  ident.Prefix
	// encoded ends with the name of its region.
	encoded []byte
	// precious is set if it has readings, or says that its node has left.
	precious bool
	// labelled is set if it has series.
	labelled bool
	// given is set once the engine has it, and counted once a majority's total is known to.
	given, counted bool
	// toldBoot is the last process of its node that is known to know of it.
	toldBoot uint32
}

// keep takes a node's summary of itself, unless it has that one already.
func (h *handOver) keep(s *summary.Summary, encoded []byte) {
	if h.find(s) == nil {
		h.leaves = append(h.leaves, &leaf{epoch: s.Epoch, node: s.Prefix, encoded: encoded, precious: len(s.Metrics)+s.Leaving > 0, labelled: s.HasSeries()})
	}
}

// find returns the leaf of a summary's node and epoch, or nil.
func (h *handOver) find(s *summary.Summary) *leaf {
	if at := slices.IndexFunc(h.leaves, func(l *leaf) bool { return l.epoch == s.Epoch && l.node == s.Prefix }); at >= 0 {
		return h.leaves[at]
	}
	return nil
}

func (h *handOver) hasAdopted(node ident.ID) bool {
	return slices.ContainsFunc(h.leaves, func(l *leaf) bool { return l.node.First() == node })
}

func (h *handOver) hasRoom(bytes int, spare bool) bool {
	for _, l := range h.leaves {
		bytes += max(len(l.encoded), minAdopted)
	}
	return bytes <= maxAdopted/2 || bytes <= maxAdopted && !spare
}

// Handle takes a summary from a peer that is stopping, or a note about one. Only a node that
// will see to a summary acknowledges it. One that has yet to join says nothing, and so is asked again.
func (m *Machine) Handle(from link.Sender, body []byte) error {
	r := wire.NewReader(body)
	encoded, says := r.Bytes(len(body)), byte(takesNothing)
	if r.Len() > 0 {
		says = r.Byte()
	}
	if r.Err() != nil {
		return r.Err()
	}
	if len(encoded) == 0 && says == refusesOne {
		epoch, node := r.Varint(), ident.ReadID(r)
		if r.Err() == nil {
			m.handOver.refusedBy(from.Peer, epoch, node)
		}
		return r.Err()
	}
	m.closedBy(from)
	if len(encoded) == 0 && says == refers && m.exit.stopping {
		if stayingPeer := link.ReadPeer(r); r.Err() == nil && stayingPeer.ID != m.self {
			m.noteRunning(stayingPeer)
		}
		return r.Err()
	}
	switch {
	case len(encoded) == 0 && says == namesGone:
		return m.handOver.readGone(r)
	case len(encoded) == 0 && says == namesUnheard:
		return m.seekUnheard(r)
	case len(encoded) == 0 && says != knocks:
		return nil
	case m.exit.stopping:
		m.refuse(from.Peer)
		return link.ErrLimit
	case !m.host.Own.Joined():
		return link.ErrEpoch
	case len(encoded) == 0:
		return nil
	}
	return m.takeLeaf(from, encoded, says != 0)
}

func (m *Machine) takeLeaf(from link.Sender, encoded []byte, spare bool) error {
	h := &m.handOver
	s, region, err := DecodeLeaf(encoded)
	switch {
	case err != nil:
		return err
	case region == "" || s.Epoch < m.host.Epochs.FirstInFlight(m.now.Wall) || s.Epoch > m.host.Own.Open()+1:
		err = link.ErrEpoch
	case h.find(s) == nil && !h.hasRoom(len(encoded), spare):
		err = link.ErrLimit
	default:
		h.keep(s, slices.Clone(encoded))
		m.host.Fleet.Ended(s.Head)
		if s.Prefix.First() == from.ID {
			h.find(s).toldBoot = from.Boot
		}
		return nil
	}
	m.link.Send(from.Peer, link.KindHandOver, s.Prefix.First().Append(binary.AppendVarint(handOverNote(refusesOne), s.Epoch)))
	return err
}

// encodeLeaf returns a node's summary, its region's name and the length of that. Decoding ignores the last two.
func encodeLeaf(own *summary.Summary, region string) []byte {
	return append(append(own.Append(nil), region...), byte(len(region)))
}

// DecodeLeaf returns one node's summary, and the name of its region if that follows.
func DecodeLeaf(encoded []byte) (*summary.Summary, string, error) {
	s, err := summary.Decode(encoded)
	if err != nil {
		return nil, "", err
	}
	if s.Prefix.Depth() != ident.LeafDepth {
		return nil, "", errors.New("a summary that is handed over must be one node's")
	}
	end := len(encoded) - 1
	region := string(encoded[max(end-int(encoded[end]), 0):end])
	if len(region) > ident.MaxName || ident.RegionOf(region) != s.Prefix.First().Region {
		region = ""
	}
	return s, region, nil
}

// Begun gives the node the summaries kept for an epoch that has begun.
func (m *Machine) Begun(epoch int64) {
	for _, l := range m.handOver.leaves {
		if l.epoch != epoch || l.given || m.exit.stopping {
			continue
		}
		l.given = true
		if s, region, err := DecodeLeaf(l.encoded); err == nil {
			m.host.Own.Adopt(region, s)
		}
	}
}

// warnOfLeaf tells a process that another of its name has handed this node an epoch that it may yet put itself into.
func (m *Machine) warnOfLeaf(to link.Sender) {
	for _, l := range m.handOver.leaves {
		if l.epoch >= m.host.Own.Open()-1 && l.node.First() == to.ID && l.toldBoot != to.Boot && to.ID != m.self && m.mayStillCount(l) {
			l.toldBoot = to.Boot
			m.host.Clones.Warn(to.Peer, l.epoch, l.precious)
		}
	}
}

// Ended forgets the summaries of an epoch and those before it.
func (m *Machine) Ended(epoch int64) {
	m.handOver.leaves = slices.DeleteFunc(m.handOver.leaves, func(l *leaf) bool { return l.epoch <= epoch })
}

// Restarted is told that the node has forgotten its epochs in flight. Begun then gives it their summaries again.
func (m *Machine) Restarted() {
	for _, l := range m.handOver.leaves {
		l.given = false
	}
}
