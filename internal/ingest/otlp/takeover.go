package otlp

// This file finds the epochs in which a series and the one that took its place may both count.
// Each is as old as its own interval, so they can meet in an epoch though they never ran together.

import (
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// serviceMetric is a metric of all the processes of one service.
type serviceMetric struct {
	service string
	summary.Key
}

func (s *series) serviceMetric() serviceMetric { return serviceMetric{s.sender.service, s.key} }

// arrival is the first point of a metric's newest process, or of the gauge's series that last came or came back.
type arrival struct {
	sender           uint64
	start, at, heard time.Duration
}

// mayReplace reports whether the newcomer may have taken a series' place. Only that one's next point shows that they run side by side.
func (a arrival) mayReplace(s *series) bool {
	isGauge, feeding := s.key.Kind == summary.Gauge, s.sender.feeding
	switch {
	case a.sender == s.sender.id:
		return isGauge && feeding && a.at-s.at > max(s.shortest()/2, jitter)
	case isGauge:
		return s.at < a.start || feeding && (s.at < a.at || s.heard < a.heard)
	}
	hasExited := s.interval < s.before-s.before/20 // Its last report came out of turn.
	return feeding && s.lane.taken() > 0 && (s.at <= a.start+jitter || hasExited && s.at < a.at)
}

// arrive notes a series' point, which is about to be taken.
func (e *export) arrive(s *series, r *reading) {
	if isGauge := s.key.Kind == summary.Gauge; s.at == 0 && (isGauge || !s.sender.feeding) || isGauge && s.isBack(r.point) {
		put(e.arrivals, s.serviceMetric(), arrival{s.sender.id, r.point.Start, r.point.At, e.now})
	}
	_, isWatched := e.arrivals[s.serviceMetric()]
	e.unsettled = e.unsettled || isWatched
}

// maxPeers is how many lanes of one service's metric a new one is compared with. Among more, an overlap is within the tolerance.
const maxPeers = 32

// left is how much of its time a lane has for the open epoch and later ones.
func (e entry) left(l *lane) time.Duration {
	if l.epoch == e.open.epoch {
		return max(l.at-l.opened, l.taken(), l.kept)
	}
	return l.at - l.paid
}

// queueBehind takes a lane's next report. If that is its first, it waits for what is left of the lanes of its service that ended before it began.
// It reports whether it still does.
func (e *export) queueBehind(s *series, p piece) bool {
	l, peers, left := s.lane, e.peers[s.serviceMetric()], time.Duration(0)
	if !slices.Contains(peers, l) {
		put(e.peers, s.serviceMetric(), append(peers[max(len(peers)+1-maxPeers, 0):], l))
	}
	for _, old := range peers {
		if l.isEmpty && (old.at <= p.from+jitter || old.at == s.sender.setBackFrom) {
			left = max(left, e.left(old))
		}
	}
	if left > 0 {
		l.opened, l.paid, l.queuedUntil = l.opened-left, l.paid-left, p.from
	}
	return l.opened < l.queuedUntil
}

// isSucceeded reports whether a piece has been held up until a lane of its service has come that began after it. That one may have taken
// its process's place, and has an epoch's worth for every epoch.
func (e *export) isSucceeded(s *series, p piece) bool {
	return (e.hasWaited(p) || growth.Slow(e.now-p.to, e.cfg.Epoch)) && slices.ContainsFunc(e.peers[s.serviceMetric()], func(next *lane) bool {
		return next != s.lane && next.began >= p.to-jitter && next.began > p.from
	})
}

// enlist makes the open epoch the one that a series is filling.
func (e entry) enlist(s *series) {
	if s.lane != nil && s.lane.epoch != e.open.epoch {
		s.lane.enter(e.open.epoch, clock.Epochs{Length: e.cfg.Epoch}, e.splitterOf(s.key))
	}
	if s.epoch != e.open.epoch {
		s.epoch = e.open.epoch
		e.open.fillers[s.serviceMetric()] = append(e.open.fillers[s.serviceMetric()], s)
	}
}

// countedTwice returns the metrics of which the open epoch may hold both a series and its replacement.
func (e entry) countedTwice() (keys []summary.Key) {
	for metric, a := range e.arrivals {
		if slices.ContainsFunc(e.open.fillers[metric], a.mayReplace) {
			keys = append(keys, metric.Key)
		} else if a.heard < e.open.opens {
			delete(e.arrivals, metric)
		}
	}
	return keys
}
