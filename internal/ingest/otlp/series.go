package otlp

import (
	"cmp"
	"slices"
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// series is one process's points of one metric with one set of attributes.
type series struct {
	key     summary.Key
	ref     *summary.Ref
	sender  *sender
	isDelta bool
	// process tells it from the sender's others that have the same attributes.
	process uint8
	// types is that of its last point, or zero if it has had none since a restart.
	types uint64

	// start and at are the last point's times, and heard is when it arrived.
	start, at, heard time.Duration
	// rejected is when a point of it last could not be taken.
	rejected time.Duration
	// interval and before are the last two spans between its points, or zero if they are not known.
	interval, before time.Duration
	// pace is the time between its process's reports of deltas, or zero if that is not known. A span may be shorter.
	pace time.Duration
	// confirmed is set once a point has followed on from another.
	confirmed bool
	// adjoins is set if its last point began at the very end of the one before.
	adjoins bool
	// mislabelled is set from a restart under other choices until its next point. Nothing is recorded under its labels meanwhile.
	mislabelled bool
	// epoch is the last one that it has been asked to fill.
	epoch int64

	// lane paces a counter or a histogram. waiting is its growth that has not been recorded, and given how far it has been.
	lane    *lane
	waiting []piece
	given   time.Duration
	// debt is the number under which the log has what is waiting, or zero.
	debt uint64
	// total is a cumulative series' ID in the table, and origin the start time that it has there.
	total  uint64
	origin time.Duration
	// firstSpan is that of a first total that counted from zero, until its next two have come.
	firstSpan time.Duration
	// base is its first point while older ones may still come, as from a backlog that is sent out of order.
	base *piece

	// value is a gauge's last reading. It is contested until a second point shows
	// that it is from another process than the series beside it, and not from the same with another start time.
	value     float64
	contested bool
	// company is that of its last point.
	company *company
	// run counts the reports in a row in which a series of deltas has been busy. Its value is its last growth.
	run uint8
}

// size is about what the series takes, in bytes.
func (s *series) size() int {
	size := 336 + s.ref.Size() - len(s.key.Name)
	if s.base != nil {
		size += s.base.size()
	}
	for _, p := range s.waiting {
		size += p.size()
	}
	return size
}

// jitter is how far apart a sender may date the end of one point and the start of the next.
const jitter = 50 * time.Millisecond

// relation is how a point follows a series' last one.
type relation uint8

const (
	// overlaps is a point of another process.
	overlaps relation = iota
	// shifts is the next point that is due, but its start time has moved a little.
	shifts
	// restarts begins after the last point.
	restarts
	// follows begins where the last point ended.
	follows
	// continues has the same start time.
	continues
)

func (s *series) relate(p growth.Point) relation {
	gap, span := p.Start-s.at, p.At-p.Start
	switch {
	case p.Start == s.start:
		return continues
	case -min(span/10, jitter) <= gap && gap <= 0, s.isDelta && gap.Abs() <= span/4:
		return follows
	case gap > 0:
		return restarts
	case s.isDelta:
		return overlaps
	case s.confirmed && (p.Start-s.start).Abs() <= growth.Wobble && p.At-s.at >= s.longest()*3/4:
		return shifts
	}
	return overlaps
}

// closest returns the series that a point most likely belongs to, or nil if it overlaps them all.
func closest(all []*series, p growth.Point) (best *series, how relation) {
	for _, s := range all {
		r := s.relate(p)
		if r > how || r == how && best != nil && (p.Start-s.at).Abs() < (p.Start-best.at).Abs() {
			best, how = s, r
		}
	}
	return best, how
}

// runsBeside reports whether two series' last points show two processes at work at once.
func (s *series) runsBeside(other *series) bool {
	overlap := min(s.at, other.at) - max(s.at-s.interval, other.at-other.interval)
	return s != other && s.confirmed && other.confirmed && overlap > min(s.interval, other.interval)/4
}

// longest is the series' interval. A report out of turn, as when a program exits, does not shorten it.
func (s *series) longest() time.Duration { return max(s.interval, s.before) }

// shortest is the time between its process's reports, which an absence from some of them does not lengthen.
func (s *series) shortest() time.Duration {
	return min(s.period(), cmp.Or(s.interval, s.period()), cmp.Or(s.before, s.period()))
}

// period is the time between its points, as far as that is known.
func (s *series) period() time.Duration { return cmp.Or(s.longest(), s.sender.interval) }

// isSteady reports whether its last two intervals were a timer's.
func (s *series) isSteady() bool { return s.before > 0 && (s.interval-s.before).Abs() <= s.interval/50 }

// tolerance is by how much an epoch's share of the sender's time may differ from the epoch's length.
// A sender that reports about once an epoch, and not by a timer, has a wide one: each report is an epoch's. A report that is in doubt is no sign of that.
func (s *series) tolerance(epoch time.Duration) time.Duration {
	isIrregular := s.before > 0 && max(s.before, s.sender.interval) < 5*epoch/2 && !s.isSteady() && !s.sender.hasTimer
	if isIrregular && (s.interval-epoch).Abs() <= epoch/4 && !slices.ContainsFunc(s.waiting, func(p piece) bool { return p.doubted }) {
		return epoch / 4
	}
	return epoch / 20
}

// known returns the time up to which the series' growth is known. A report of deltas leaves out the series that did not grow.
func (s *series) known(now time.Duration) time.Duration {
	switch {
	case !s.isDelta:
		return s.at
	case s.sender.feeding && !s.sender.isShared(now):
		return s.idleUntil()
	}
	return max(s.at, s.lane.at)
}

// covered is how much of the series' time the epoch has taken.
func (s *series) covered(now time.Duration) time.Duration {
	return min(s.lane.paid, s.known(now)) - s.lane.opened
}

// pay records what the open epoch is due of the series' growth.
func (s *series) pay(e entry) {
	l, m, now, epoch := s.lane, e.write.Metric(s.key), e.now, e.cfg.Epoch
	until, known := l.opened+epoch, s.known(now)
	if len(s.waiting) > 0 && s.interval > 0 && s.at-until > max(s.longest(), s.sender.interval)+slack(epoch) {
		m.Flag() // The figures are older than the interval explains.
	}
	switch {
	case known <= until+s.tolerance(epoch):
		until = known
	case l.at <= l.opened: // An idle metric keeps up with its sender.
		l.moveTo(max(known-max(s.period(), epoch), l.opened) + l.taken())
		until = l.opened + epoch
	}
	if min(max(until, l.paid), known) > max(s.given, s.at) && len(s.waiting) == 0 && !s.mislabelled {
		m.Add(s.ref, growth.Total{}) // That tells an idle series from a silent one.
	}
	l.paid, e.write.Sink = max(l.paid, until), e.open.sink
	e.oweBacklog(s, m)
	s.waiting = l.pay(s.waiting, l.paid, func(p piece) {
		if p.doubted {
			m.Flag()
		}
		if !p.doubted || p.Value > 0 {
			m.Add(s.ref, p.Total)
		}
	})
	s.given = min(l.paid, known)
}

// flush makes debts of all the growth that is waiting for later epochs.
func (s *series) flush(e entry) {
	s.pay(e)
	e.write.Metric(s.key).Flag()
	for _, p := range s.waiting {
		e.owe(s.ref, p.delayed(e.open.opens-s.lane.opened))
	}
	s.waiting = nil
}

// lose notes a span whose growth is lost. If growth waits before it, the epochs that reach it are flagged. Otherwise they have been.
func (s *series) lose(hole piece) {
	if s.lane.paid < hole.from {
		s.waiting = append(s.waiting, hole)
	}
}

// isDue reports whether the series' next point should arrive before a close.
func (s *series) isDue(closes, epoch time.Duration) bool {
	return s.heard+s.period()+epoch/20 <= closes
}

// isMissed reports whether the series' silence is a loss.
func (s *series) isMissed() bool { return s.sender.feeding && !s.isReplaced() }

func (s *series) isReplaced() bool { return s.at <= s.sender.replaced }

// isOver reports whether the series has stopped and can be forgotten.
func (s *series) isOver(now, epoch time.Duration) bool {
	const idleAnchor = time.Hour
	silence, period := now-s.heard, max(s.period(), epoch)
	if s.longest() == 0 && !s.isReplaced() { // It may be on a timer of its own, or be another process's.
		period = max(period, s.sender.longestInterval(), defaultInterval)
	}
	// A retry of its own last report is no later one.
	leftOut := !s.sender.isShared(now) && s.sender.until > s.at && s.sender.heard > max(s.heard, s.rejected)+period/2
	switch {
	case len(s.waiting) > 0:
		return false
	case s.isReplaced():
		return growth.Slow(silence, period)
	case s.isDelta && s.sender.anchors[s.key] == s:
		return silence > idleAnchor || now-s.sender.heard > s.sender.patience(epoch)
	case leftOut && s.isDelta: // The last of a lane may be another process's, whose next report will show that.
		return !isAbout(s.at, s.lane.at) || growth.Slow(silence, period)
	case leftOut && s.sender.heard-s.heard > (silentReports-1)*period && silence > silentReports*period+epoch:
		return true
	}
	return silence > s.sender.patience(epoch)
}
