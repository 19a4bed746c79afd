package stop

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/settle"
)

// There is one way out. A stop takes it at once, and a leave when its last epoch has closed. The node gives peers
// every summary, row and record that it holds, says goodbye, and is done. It goes on for longer only while some data has no target.
const (
	// Together handOverFor and goodbyeFor keep an ordinary stop under 2.5 s.
	handOverFor = 1800 * time.Millisecond
	goodbyeFor  = 500 * time.Millisecond
	// rowsFor is how long a stop waits to pass on rows that have other replicas. They go on during the goodbyes.
	rowsFor = 1200 * time.Millisecond
	// queuedTries is how many exchanges each is given beyond that, where replies queue, up to longestTries.
	queuedTries, longestTries = 4, 1500 * time.Millisecond
	// No stage gets that time from busyStop on, or together they would triple a stop.
	// Unless hosts are overloaded none does from promptStop on, which leaves room for the goodbyes within the promised 3 s.
	promptStop, busyStop = 2100 * time.Millisecond, 4500 * time.Millisecond
	// hopeLasts is how long a stop goes on after a sign that its data may yet be taken.
	hopeLasts = time.Second
	// decidesWithin bounds the wait to hear of a replacement. On a starved host each pause begins that again.
	decidesWithin = 2 * time.Second
	// Limit bounds a stop, from its signal. With 10 s epochs no reading can count for longer.
	Limit = 22500 * time.Millisecond
)

// exit is the progress of Stop or Leave.
type exit struct {
	phase   exitPhase
	forGood bool
	// stopping is set from finishing on: the node takes no more readings.
	stopping bool
	// silent is set from lingering on: the engine sends and takes nothing. silentAt is when it began to linger, if it did.
	silent   bool
	silentAt time.Duration
	// unannounced is set if the node leaves, and could not say so.
	unannounced bool
	// asked is set by Stop, at askedAt. It may have to wait.
	asked   bool
	askedAt time.Duration
	// endsBy is zero until the stop is asked for. A leave puts it off while peers take rows, until it is signalled.
	endsBy    time.Duration
	signalled bool
	// last is the last epoch that the node is counted in.
	last int64
	// began is when it began to hand over, and hopeAt the last sign that a peer is taking its records.
	began, hopeAt time.Duration
	// busy is set if replies queued or timers were late while it was finishing, and keptPlace if it then waited for an epoch. finishedAt is when that ended.
	busy, keptPlace bool
	finishedAt      time.Duration
	// overloaded is set once the link has been Congested during the stop.
	overloaded bool
	// servesUntil is how long it keeps its place for readers, in a scale-in on busy hosts.
	servesUntil time.Duration
	// rows is how far those had come at the last step, and rowsPassedAt when the last of them were taken.
	rows         settle.Progress
	rowsPassedAt time.Duration
	// told is nil until the node has said goodbye. The goodbyes are awaited until doneAt.
	told     map[link.Peer]bool
	goodbyes []*link.Transfer
	doneAt   time.Duration
}

type exitPhase uint8

const (
	running exitPhase = iota
	// A node that is leaving works as usual until its last epoch closes.
	leaving
	// A node that is finishing hands over its summaries, and still does all its work in the tree.
	finishing
	handingOver
	// A node that is lingering still hands over, but has left the engine, so that no total waits for it.
	lingering
	sayingGoodbye
	done
)

func (x *exit) limit() time.Duration { return x.endsBy - goodbyeFor }

// handsOverUntil ends an ordinary hand-over. Time in which the node kept its place for a scale-in is not part of it.
func (x *exit) handsOverUntil() time.Duration {
	waited := max(x.finishedAt-scaleInShows-x.began, 0)
	if x.keptPlace {
		return x.began + handOverFor + waited
	}
	return x.extend(x.began+handOverFor, waited)
}

func (x *exit) ask(now time.Duration) {
	if !x.asked {
		x.asked, x.askedAt, x.endsBy = true, now, cmp.Or(x.endsBy, now+Limit)
	}
}

// Signalled starts the time of a Stop that is to follow.
func (m *Machine) Signalled() {
	m.exit.signalled, m.exit.endsBy = true, cmp.Or(m.exit.endsBy, m.now.Mono+Limit)
}

// Stop ends the process cleanly. A Leave stays in force.
func (m *Machine) Stop() {
	m.Signalled()
	m.exit.ask(m.now.Mono)
	m.stopIfDecided()
}

// Leave takes a running node out of the fleet for good, and stops it when its last epoch closes.
func (m *Machine) Leave(last int64) {
	if m.exit.phase == running {
		m.exit.phase, m.exit.forGood = leaving, true
		m.endWith(last)
	}
}

func (m *Machine) endWith(last int64) {
	m.exit.last = last
	m.host.Own.EndWith(last)
}

// stopIfDecided begins the stop that was asked for, unless an empty summary might displace a replacement's readings.
func (m *Machine) stopIfDecided() {
	x := &m.exit
	if x.asked && !x.stopping && (!m.host.Clones.AnyUndecided() || m.now.Mono >= x.askedAt+decidesWithin) {
		m.beginStop()
	}
}

// Unplaced is what no peer has taken from a node that is stopping.
type Unplaced struct {
	// Readings is how many rows and summaries with confirmed readings.
	Readings int
	// Rows are those, of any node, that no peer which stays is known to have saved. They need not have readings.
	Rows []settle.Key
	// HasPeers is set if the node knows any other, and PeerStays if one has said that it is not stopping.
	HasPeers, PeerStays bool
	// Records is how many records of past figures. Other nodes may hold them too.
	Records int
	// ForGood is set if the node has left, so that no process will read what it saves.
	ForGood bool
	// Unannounced is set if it has left without telling the fleet, since it had not joined or its clock was wrong.
	Unannounced bool
}

// Unplaced returns what would go with the process now.
func (m *Machine) Unplaced() Unplaced {
	u := Unplaced{Readings: m.host.Rows.Untaken(), ForGood: m.exit.forGood, Unannounced: m.exit.unannounced}
	if u.Rows, u.HasPeers, u.PeerStays = m.host.Rows.Stranded(), len(m.handOver.candidates) > 0, m.handOver.hasStayingPeer(); u.HasPeers {
		u.Records = m.host.Records.Unplaced()
	}
	for _, l := range m.unplaced() {
		if l.precious && m.exit.rows <= settle.LastCopies && !m.isCounted(l) {
			u.Readings++
		}
	}
	return u
}

func (m *Machine) beginStop() {
	x := &m.exit
	if x.phase == running || x.last > m.host.Own.Open() {
		m.endWith(m.host.Own.Open())
	}
	x.phase, x.stopping, x.began = finishing, true, m.now.Mono
	outranked := m.host.Clones.Concede()
	if outranked {
		m.endWith(m.host.Own.Open())
	}
	succeeded := outranked || m.host.Clones.Count() > 0 && x.last < m.host.Own.First()
	x.unannounced = x.forGood && !succeeded && !m.host.Own.Joined()
	for _, own := range m.host.Own.Freeze() {
		x.unannounced = x.unannounced && own.Leaving == 0
		if own.Counted > 0 {
			m.handOver.keep(own, encodeLeaf(own, m.host.Region))
		}
	}
	m.startHandOver()
	m.host.Clones.Stop(x.limit())
}

// isCounted reports whether a leaf is known to be in the fleet's total. A minority's may yet give way to one without it.
func (m *Machine) isCounted(l *leaf) bool {
	if m.host.Fleet.Counts(l.epoch, l.node.First()) {
		l.counted = true
	}
	return l.counted
}

// hopeEnds returns how long the node waits after a sign that its data may yet be taken.
func (m *Machine) hopeEnds(at time.Duration) time.Duration {
	return max(at, m.exit.finishedAt) + hopeLasts + 2*m.link.Stretch()
}

// NoteProgress takes a datagram as a sign of progress, if its sender may be taking anything. It comes after the node's other parts have had it.
func (m *Machine) NoteProgress(from link.Sender) {
	if !m.exit.stopping || from.ID == m.self {
		return
	}
	closed := m.heardCandidate(from)
	if m.link.IsDelivering(link.KindReply) {
		m.NoteCopying(from)
	}
	if !closed && m.exit.told != nil {
		m.tellGoodbye(from.Peer)
	}
}

// NoteCopying takes a message about records. Any other says nothing of a copy, which may have stalled.
func (m *Machine) NoteCopying(from link.Sender) {
	if to := m.handOver.byPeer[from.Peer]; to != nil && !to.closed && m.host.Records.IsCopying(from.ID) {
		m.exit.hopeAt = m.now.Mono
	}
}

// clonesAwaitedUntil returns how long a stop waits for a clone to get its last call, or zero.
func (m *Machine) clonesAwaitedUntil() time.Duration {
	if m.host.Clones.Told() {
		return 0
	}
	return m.now.MonoAt(m.host.Epochs.Close(m.exit.last))
}

// giveUpAt returns when the hand-over ends, whatever is left of it.
func (m *Machine) giveUpAt() time.Duration {
	x := &m.exit
	at := max(x.handsOverUntil(), m.awaitedUntil(), m.clonesAwaitedUntil())
	if m.host.Records.Unplaced() > 0 {
		copied := m.hopeEnds(max(x.hopeAt, m.link.ResumedAt()))
		switch {
		case !m.handOver.hasStayingPeer():
		case m.host.Records.HasLastCopy():
			copied += lull - hopeLasts
		case m.link.Strained(): // Spare copies would hold a deploy up.
			copied = min(copied, x.extend(x.handsOverUntil(), handOverFor))
		}
		at = max(at, copied)
	}
	return min(at, x.limit())
}

// Step moves the node's own stop along, and returns when it next will. It comes after the engine's step.
func (m *Machine) Step() time.Duration {
	x := &m.exit
	if x.phase == leaving && m.host.Own.Open() > x.last {
		x.ask(m.now.Mono)
	}
	m.stopIfDecided()
	if x.stopping && x.phase < sayingGoodbye {
		next, finished := m.stepStop()
		if !finished {
			return next
		}
		// A stranger that the engine probed now would get no goodbye, and wait for this node as for one that stays.
		if x.phase, x.silent = sayingGoodbye, true; m.now.Mono >= x.doneAt { // Otherwise those of its lingering are still on their way.
			m.sayGoodbye()
		} else {
			m.nameUnheard()
		}
	}
	if x.phase == sayingGoodbye {
		x.goodbyes = slices.DeleteFunc(x.goodbyes, (*link.Transfer).Acked)
		until := x.doneAt
		if m.handOver.isRefusing() {
			until = max(until, x.began+hopeLasts) // A peer that misses a refusal waits far longer for this node.
		}
		if (len(x.goodbyes) > 0 || m.handOver.isRefusing()) && m.now.Mono < until {
			return until
		}
		x.phase = done
	}
	return clock.Never
}

// stepStop hands over, and returns when it next will, or that it has finished.
func (m *Machine) stepStop() (next time.Duration, finished bool) {
	x := &m.exit
	x.overloaded = x.overloaded || m.link.Congested()
	next, placed := m.stepHandOver()
	if x.phase == finishing {
		due := m.stepFinishing(placed)
		if x.phase == finishing {
			return min(next, due), false
		}
	}
	kept := m.host.Records.Retire() || m.isLastToGo()
	r, retires := m.host.Engine, m.host.Engine != nil
	relieved := x.phase == lingering || !retires || r.Retire() || m.isSpare(r)
	for _, l := range m.unplaced() {
		m.isCounted(l) // while the engine still knows
	}
	// On a strained host rows would hold up the summaries that the live answer needs, so they follow those.
	served, serves := placed && relieved && kept, x.handsOverUntil()
	if len(m.unplaced()) == 0 || m.now.Mono >= serves || !m.link.Strained() {
		m.host.Rows.Pass()
	}
	rows := m.host.Rows.Progress()
	if rows == settle.Passed && x.rows != rows {
		x.rowsPassedAt = m.now.Mono
	}
	if x.rows = rows; !x.signalled { // After a signal, a supervisor kills the process whatever it is doing.
		x.endsBy = max(x.endsBy, m.host.Rows.MovedAt()+Limit)
	}
	next = min(next, m.seekTarget(), m.seekSuccessors())
	until := m.giveUpAt()
	if !relieved {
		// A root that goes just before its total is out leaves its children to start again, with no time to.
		serves = x.extend(serves, m.queueing())
		until = max(until, serves)
	}
	if m.now.Mono < x.began+rowsFor {
		next = min(next, x.began+rowsFor)
	}
	if m.now.Mono >= until || served && m.hasPassedRows() && m.now.Mono >= m.clonesAwaitedUntil() {
		return clock.Never, true
	}
	if x.phase == lingering {
		return min(next, until), false
	}
	if m.now.Mono < serves && (!served || !m.link.Strained()) {
		return min(next, serves), false
	}
	x.phase, x.silent, x.silentAt = lingering, true, m.now.Mono
	// After a goodbye nobody counts this node's series shards afresh, so it waits until they are safe.
	if m.host.Records.Unplaced() == 0 {
		m.sayGoodbye()
	}
	return min(next, until), false
}

// hasPassedRows reports whether the stop need no longer wait for settlement's rows.
func (m *Machine) hasPassedRows() bool {
	x := &m.exit
	return x.rows == settle.Passed || x.rows == settle.SpareCopies && m.now.Mono >= x.began+rowsFor || x.rows == settle.NoTarget && m.isLastToGo() && !m.takesItsDataAlong()
}

// isSpare reports whether the node may go before the totals in flight have come. Where others
// are stopping too, even a leaf may be the next in line for a parent, and its silence would take seconds to show.
func (m *Machine) isSpare(r engine.Retirer) bool {
	return !r.Carries() && len(m.unplaced()) == 0 && !m.handOver.othersStop()
}

// sayGoodbye tells the neighbours, the peers that send their parts to this node, and those that it has
// heard during the stop. Its acknowledgement would otherwise pass with them for a sign that it can be a parent.
func (m *Machine) sayGoodbye() {
	m.exit.told, m.exit.goodbyes, m.exit.doneAt = map[link.Peer]bool{}, nil, m.goodbyesEnd()
	var peers []link.Peer
	if r := m.host.Engine; r != nil {
		peers = r.Dependants()
	}
	for _, p := range slices.Concat(peers, m.host.Contacts.NeighbourPeers(), m.handOver.callers()) {
		m.tellGoodbye(p)
	}
	m.nameUnheard()
}

func (m *Machine) tellGoodbye(to link.Peer) {
	x := &m.exit
	if x.told[to] {
		return
	}
	x.told[to] = true
	x.goodbyes = append(x.goodbyes, m.host.Contacts.Goodbye(to, x.forGood, m.goodbyesEnd()))
	m.host.Own.Goodbye(to)
}

// queueing returns how much longer a stage of the stop may take where replies queue.
func (m *Machine) queueing() time.Duration { return min(queuedTries*m.link.Stretch(), longestTries) }

// extend returns the end of a stage on a busy host, as far as the stop has time left.
func (x *exit) extend(end, by time.Duration) time.Duration {
	limit := promptStop
	if x.overloaded || x.keptPlace {
		limit = busyStop
	}
	return max(end, min(end+by, x.askedAt+limit))
}

// goodbyesEnd leaves time for a few tries. On busy hosts a peer that misses the goodbye waits seconds for this node, and may miss its epoch.
// Those seconds run from when the node left the engine, so one that has lingered for long need not add them.
func (m *Machine) goodbyesEnd() time.Duration {
	x := &m.exit
	return min(max(m.now.Mono+goodbyeFor/2, x.extend(cmp.Or(x.silentAt, m.now.Mono), m.queueing())+goodbyeFor), x.endsBy)
}
