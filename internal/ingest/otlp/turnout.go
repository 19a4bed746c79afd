package otlp

// A report of deltas leaves out the series that did not grow, so a part of it that is lost or late looks like idle series.
// But busy series seldom fall idle all at once, so a report that is short by their growth is doubted.

import (
	"time"

	"peerstat/internal/figures/summary"
)

const (
	// A busy series has grown by busyGrowth in each of its sender's last busyReports, or in all if there have been fewer, but in two at least.
	// Chance does not take so many events to nothing. A sum may be of a few large ones, such as bytes, so it must also be steady:
	// at least steadyShare of the higher of two reports in a row.
	busyGrowth, busyReports, steadyShare = 20, 5, 0.75
	// missedShare is how much of a report's growth may fall idle in the next without a doubt.
	missedShare = 0.05
)

// turnout is how much of a lane's busy traffic has come again in its latest report.
type turnout struct {
	// total is that report's growth, and busy the part that busy series had.
	total, busy float64
	// before is the growth of the report before, and absent the part of it whose busy series have not come since.
	before, absent float64
	// doubtFrom and doubtTo span the earlier reports that fell short.
	doubtFrom, doubtTo time.Duration
}

// doubted returns the span of the reports that lack busy series, if the sender's reports are known up to a time.
func (l *lane) doubted(known time.Duration) (from, to time.Duration) {
	t, span := l.turnout, l.at-l.from
	from, to = t.doubtFrom, t.doubtTo
	extend := func(start, end time.Duration) {
		if to <= l.opened {
			from = start
		}
		to = end
	}
	if min(t.absent, t.before-t.total) > missedShare*t.before { // Their traffic has not moved to other series.
		extend(l.from, l.at)
	}
	if known-l.at > span/2 && t.busy > missedShare*t.total { // The next report had nothing of the metric.
		extend(l.at, l.at+span)
	}
	return from, to
}

// expect begins the turnout of a report that starts at a time.
func (l *lane) expect(from time.Duration) {
	var next turnout
	next.doubtFrom, next.doubtTo = l.doubted(from)
	if from-l.at <= (l.at-l.from)/2 {
		next.before, next.absent = l.turnout.total, l.turnout.busy
	}
	l.turnout = next
}

// attend counts a delta in its lane's latest report. It comes before the series has taken the point's times.
func (s *series) attend(p piece) {
	if s.lane.isLedBy(p.to) {
		s.lane.expect(p.from)
	}
	t, followsOn := &s.lane.turnout, p.from-s.at <= (p.to-p.from)/2
	if followsOn && s.run == busyReports {
		t.absent -= s.value
	}
	switch {
	case p.Value < busyGrowth:
		s.run = 0
	case s.sender.first == 0 || isAbout(s.sender.first, p.to) || followsOn && s.run == 0 && s.value >= busyGrowth: // A restart keeps the value alone.
		s.run = busyReports - 1
	case followsOn && (s.key.Kind == summary.Histogram || min(s.value, p.Value) >= steadyShare*max(s.value, p.Value)):
		s.run = min(s.run+1, busyReports)
	default:
		s.run = 1
	}
	s.value, t.total = p.Value, t.total+p.Value
	if s.run == busyReports {
		t.busy += p.Value
	}
}

// mayLackPart reports whether the open epoch takes time from a report that lacked busy series.
func (s *series) mayLackPart(now, epoch time.Duration) bool {
	from, to := s.lane.doubted(s.known(now))
	return min(to, s.lane.paid)-max(from, s.lane.opened) > epoch/20
}
