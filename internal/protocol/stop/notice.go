package stop

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// On busy hosts a goodbye has time for a try or two, and a child that misses it waits for its parent until the epoch is lost.
// So there a node tells its children as soon as it gives up its place, and each takes the goodbye as said once that is due.

// maxNotices bounds the peers whose goodbye a node waits for.
const maxNotices = 64

// notice is a peer's word that it is stopping. It will have left the engine by goneAt.
type notice struct {
	from   link.Sender
	goneAt time.Duration
}

// repliesQueue reports whether hosts are so busy that a silent peer is more likely slow than gone.
func (m *Machine) repliesQueue() bool { return m.link.Queueing() > adopterPatience/3 }

// giveNotice tells each peer that sends its parts to this node, once.
func (m *Machine) giveNotice(r engine.Retirer) {
	x := &m.exit
	if !m.repliesQueue() {
		return
	}
	for _, p := range r.Dependants() {
		if !slices.Contains(x.noticed, p) {
			x.noticed = append(x.noticed, p)
			m.link.Deliver(p, link.KindHandOver, handOverNote(givesNotice), link.Steady, x.limit())
		}
	}
}

// takeNotice takes a peer's word that it is giving up its place.
func (m *Machine) takeNotice(from link.Sender) {
	known := slices.ContainsFunc(m.notices, func(o notice) bool { return o.from.Peer == from.Peer })
	if !known && len(m.notices) < maxNotices {
		m.notices = append(m.notices, notice{from, m.now.MonoAt(min(from.Sent, m.now.Wall)) + handOverFor + longestTries})
	}
}

// dropNotice forgets the notice of a process whose successor is heard.
func (m *Machine) dropNotice(heard link.Sender) {
	m.notices = slices.DeleteFunc(m.notices, func(o notice) bool { return o.from.Peer == heard.Peer && o.from.Boot != heard.Boot })
}

// stepNotices tells the engine of the peers that have gone by now, and returns when it next will.
func (m *Machine) stepNotices() time.Duration {
	next := clock.Never
	m.notices = slices.DeleteFunc(m.notices, func(o notice) bool {
		if m.now.Mono < o.goneAt {
			next = min(next, o.goneAt)
			return false
		}
		if r := m.host.Engine; r != nil {
			r.Retired(o.from)
		}
		return true
	})
	return next
}
