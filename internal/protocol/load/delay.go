package load

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
)

const (
	// Jitter is the extra delay that is normal.
	Jitter = 15 * time.Millisecond
	// A delay counts for at most maxDelay, and takes two epochs, or at most peakLasts, to be forgotten, since queues build at each close.
	maxDelay, peakLasts = 1500 * time.Millisecond, 20 * time.Second
	// A node that is called this much later than it asked has been paused.
	paused = 150 * time.Millisecond
	// Replies that are over the overloaded delay later than usual show a queue that more datagrams would only lengthen.
	// That is believed for congestionLasts, or until replies are quick again. Afterwards it stretches waits by at most maxStretch.
	overloaded, congestionLasts, maxStretch = 300 * time.Millisecond, 8 * time.Second, 250 * time.Millisecond
	// A queue that is in use does not keep its length for levelFor, and for levelReplies in a row.
	levelFor, levelReplies = 400 * time.Millisecond, 3
	// The round trips of a slow link differ by up to one part in steadyShare.
	steadyShare = 24
	// fewPeers may be very slow by a fault of their own.
	fewPeers = 3
	// BusyAbove is how late two timers must be to show a busy host. One shows only a pause. Most are on time even then,
	// since a scheduler favours a process that has slept.
	BusyAbove = 50 * time.Millisecond
	// After a timer that is over punctual late, a node counts as late for lateFactor times as long, up to longestLate.
	punctual, lateFactor, longestLate = 30 * time.Millisecond, 8, 2 * time.Second
	// On a saturated host some timer is late in every lagLasts. After mere pauses the backstop must be back in time to work.
	lagLasts = 4 * time.Second
)

// delay measures how late the node's own timers and its peers' replies are. Waits stretch with both.
// Each goes by the median of the last three, since one pause or one slow peer says little.
type delay struct {
	timers, replies [3]time.Duration
	// peers are those whose replies these are. The latest came at repliedAt.
	peers              [3]ident.ID
	repliedAt          time.Duration
	lateness, queueing peak
	// scatter is how much later a datagram was sent than one that it has overtaken.
	scatter peak
	// The last timer that showed a pause ran at resumedAt, late by pausedFor.
	resumedAt, pausedFor time.Duration
	// punctualAt is when the node no longer counts as late, and clearAt when its peers' replies no longer do.
	punctualAt, clearAt time.Duration
	// slowness is that of the last replies that were over the overloaded delay late.
	slowness plateau
	// verySlow are the peers that have taken seconds to reply, with no long gap until verySlowAt.
	verySlow   []ident.ID
	verySlowAt time.Duration
	// strainUntil is when each of the last two timers that showed strain is forgotten, the latest first.
	strainUntil [2]time.Duration
	// laggingUntil is lagLasts after the last timer that was late at all.
	laggingUntil time.Duration
}

// peak is the highest that a delay has lately been.
type peak struct{ height, at, lasts time.Duration }

func (p peak) faded(now time.Duration) time.Duration {
	if p.height == 0 {
		return 0
	}
	return time.Duration(float64(p.height) * max(1-float64(now-p.at)/float64(max(p.lasts, 1)), 0))
}

func (p *peak) note(samples [3]time.Duration, now time.Duration) {
	if height := min(median(samples), maxDelay); height > p.faded(now) {
		p.height, p.at = height, now
	}
}

// plateau is a delay, and the time for which it has been about the same.
type plateau struct {
	height, from, to time.Duration
	samples          int
}

func (p plateau) level() bool { return p.samples >= levelReplies && p.to-p.from >= levelFor }

// Alike reports whether two long delays differ only as those of one slow link do: by a small share, or by what chance explains.
// A node whose own timers are late allows for neither, since its peers' are likely to be late too.
func (m *Meter) Alike(a, b, chance time.Duration) bool {
	if m.Lateness() > punctual {
		return (a - b).Abs() < Jitter
	}
	return (a - b).Abs() <= max(a/steadyShare, chance)
}

func (p *plateau) note(height, now time.Duration, alike bool) {
	if !alike {
		*p = plateau{height: height, from: now}
	}
	p.to, p.samples = now, p.samples+1
}

func median(samples [3]time.Duration) time.Duration {
	slices.Sort(samples[:])
	return samples[1]
}

// NoteTimer takes how late a timer has run.
func (m *Meter) NoteTimer(late time.Duration) {
	d, now := &m.delay, m.now.Mono
	d.timers = [3]time.Duration{late, d.timers[0], d.timers[1]}
	d.lateness.note(d.timers, now)
	m.outlier.worst[0] = max(m.outlier.worst[0], min(late, maxDelay))
	if late > BusyAbove {
		d.strainUntil = [2]time.Duration{now + d.lateness.lasts, d.strainUntil[0]}
	}
	if late > Jitter {
		d.laggingUntil = now + lagLasts
	}
	if late > paused {
		d.resumedAt, d.pausedFor = now, late
	}
	if late > punctual && d.lateness.faded(now) > punctual/2 {
		d.punctualAt = max(d.punctualAt, now+min(lateFactor*late, longestLate))
	}
}

// Unpaused returns a round trip without the node's own pause in it, which Lateness measures.
func (m *Meter) Unpaused(roundTrip time.Duration) time.Duration {
	d, now := &m.delay, m.now.Mono
	overlap := min(d.resumedAt-(now-roundTrip), d.pausedFor)
	return max(roundTrip-max(overlap, 0), 0)
}

// NoteReply takes how much longer than usual a peer's reply took.
func (m *Meter) NoteReply(peer ident.ID, excess time.Duration) {
	d, now := &m.delay, m.now.Mono
	at := slices.Index(d.peers[:len(d.peers)-1], peer)
	if at < 0 {
		at = len(d.peers) - 1
	}
	copy(d.peers[1:], d.peers[:at])
	copy(d.replies[1:], d.replies[:at])
	d.peers[0], d.replies[0], d.repliedAt = peer, max(excess-Jitter, 0), now
	d.queueing.note(d.replies, now)
	d.clearAt = 0
	if median(d.replies) > overloaded {
		d.clearAt = now + congestionLasts
	}
	if excess > overloaded {
		d.slowness.note(excess, now, m.Alike(excess, d.slowness.height, max(Jitter, 2*m.Scatter())))
	}
}

// NoteVerySlow takes a reply of several seconds, and reports whether it may show a queue.
// Such replies come after all others, so those of a few peers would otherwise look like one.
func (m *Meter) NoteVerySlow(peer ident.ID) bool {
	d, now := &m.delay, m.now.Mono
	if now > d.verySlowAt+congestionLasts {
		d.verySlow = nil
	}
	d.verySlowAt = now
	if len(d.verySlow) <= fewPeers && !slices.Contains(d.verySlow, peer) {
		d.verySlow = append(d.verySlow, peer)
	}
	return len(d.verySlow) > fewPeers
}

// NoteOvertaken takes how much earlier a datagram was sent than one that came before it. A queue keeps datagrams in order, so it adds nothing to that.
func (m *Meter) NoteOvertaken(behind time.Duration) {
	if behind > Jitter && behind > m.Scatter() {
		m.delay.scatter.height, m.delay.scatter.at = behind, m.now.Mono
	}
}

// Scatter returns how much longer than another a datagram has lately taken by chance. Sending less would not shorten that.
func (m *Meter) Scatter() time.Duration { return m.delay.scatter.faded(m.now.Mono) }

// Lateness returns how late the node's own timers have lately been.
func (m *Meter) Lateness() time.Duration { return m.delay.lateness.faded(m.now.Mono) }

// Punctual reports whether the node's timers and its peers' replies are on time just now.
func (m *Meter) Punctual() bool { return m.now.Mono >= m.PunctualAt() }

// PunctualAt returns when the node will be Punctual, if nothing else is late.
func (m *Meter) PunctualAt() time.Duration { return max(m.delay.punctualAt, m.delay.clearAt) }

// Congested reports whether replies are so late just now that more datagrams would only lengthen their queue.
func (m *Meter) Congested() bool { return m.now.Mono < m.delay.clearAt }

// Starved reports whether the node's own timers are late just now, or have lately been so several times in a row. A few pauses do not make it so.
// On a saturated host a node that does little is seldom far behind, so once its timers have shown strain, a slight lateness is enough.
func (m *Meter) Starved() bool {
	d, now := &m.delay, m.now.Mono
	return now < d.punctualAt || m.Lateness() > BusyAbove || now < min(d.strainUntil[1], d.laggingUntil) && m.Lateness() > Jitter
}

// Saturated reports whether the node's own timers have lately been later than the burst at a close makes them on a host that keeps up.
func (m *Meter) Saturated() bool { return m.Lateness() > overloaded }

// BehindQueue reports whether replies have lately been far later than usual, and not steadily so, as over a link that has turned slow.
func (m *Meter) BehindQueue() bool {
	d := &m.delay
	return d.queueing.faded(m.now.Mono) > overloaded && !d.slowness.level()
}

// ResumedAt returns when the node last came back from a pause, or zero.
func (m *Meter) ResumedAt() time.Duration { return m.delay.resumedAt }

// Queueing returns how much longer than usual an exchange may take. It is zero on healthy hosts and links.
func (m *Meter) Queueing() time.Duration {
	return max(m.delay.queueing.faded(m.now.Mono), m.Lateness()-Jitter)
}

// Stretch returns what to add to a wait for each exchange in it. It is Queueing, unless that is only the memory of a link that turned slow.
func (m *Meter) Stretch() time.Duration {
	if m.Congested() {
		return m.Queueing()
	}
	return max(min(m.Queueing(), maxStretch), m.Lateness())
}

// StretchSince is what Stretch may be about to become, going by the latest reply alone, if that came after some time.
// A queue that is building holds back the further replies that would confirm it.
func (m *Meter) StretchSince(at time.Duration) time.Duration {
	if m.delay.repliedAt <= at {
		return 0
	}
	return min(m.delay.replies[0], maxStretch)
}

// Strained reports whether the node's timers have lately been far behind, or its peers' replies are now.
func (m *Meter) Strained() bool { return m.now.Mono < max(m.delay.strainUntil[1], m.delay.clearAt) }
