package stop

import (
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/engine"
)

// Saved returns the encoded summaries that the next process should have.
func (m *Machine) Saved() (saved [][]byte) {
	for _, l := range m.worthSaving() {
		saved = append(saved, l.saved())
	}
	return saved
}

// SavesReadings reports whether Saved has any readings.
func (m *Machine) SavesReadings() bool {
	return slices.ContainsFunc(m.worthSaving(), func(l *leaf) bool { return l.precious })
}

func (m *Machine) restore(saved [][]byte) {
	for _, encoded := range saved {
		// One that another release wrote is no reason to give up the rest.
		if s, err := decodeLeaf(encoded); err == nil {
			m.handOver.keep(s, slices.Clone(encoded))
		}
	}
	for _, l := range m.handOver.leaves {
		l.restored = true
	}
}

// worthSaving returns the summaries whose only durable copy may be this node's. Its own stay even once a
// peer has them: peers may stop next, and pass them on until one disk has them all. So do all that are too settled
// to be handed over, adopted ones too, since their total goes if the whole fleet stops.
func (m *Machine) worthSaving() (kept []*leaf) {
	for _, p := range m.handOver.parcels {
		if p.taken() == 0 || p.node.First() == m.self {
			kept = append(kept, p.leaf)
		}
	}
	for _, l := range m.handOver.leaves {
		isWanted := l.restored && m.mayStillCount(l)
		if x := &m.exit; x.stopping {
			mayCount := l.epoch <= x.last && x.began < m.now.MonoAt(engine.LastTotalAt(m.host.Epochs, l.epoch))
			isWanted = mayCount && (l.node.First() == m.self || !m.handOver.isParcel(l))
		}
		if isWanted && !slices.Contains(kept, l) {
			kept = append(kept, l)
		}
	}
	return kept
}

// saved returns a leaf without the sign that its node hears another release. That release may be the one
// that reads it, after a rollback, and those before datagram format 3 refuse a summary with that sign.
func (l *leaf) saved() []byte {
	if head, _ := summary.DecodeHead(l.encoded); !head.Strangers {
		return l.encoded
	}
	s, err := decodeLeaf(l.encoded)
	if err != nil {
		return l.encoded
	}
	s.Strangers = false
	return encodeLeaf(s, regionIn(l.encoded, l.node))
}
