package otlp

// This file decides what becomes of growth whose own epochs have closed.
//
// A steady sender has an epoch's worth for every later epoch, so such growth has no right place. It is kept, and counts at once
// in an epoch that is flagged. Left to wait its turn, it would make all the series' later figures that much older.
// What is later than lateLive only settles, at its own time, so that the end of a long gap does not look like a burst.

import (
	"time"

	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/growth"
)

// maxSpan is the longest that one report is spread over.
const maxSpan = time.Hour

const (
	// lateLive is how late growth may be and still count in an answer. It covers restarts and retries, which must take nothing from their sum.
	lateLive = growth.MaxAge
	// maxLateParts is into how many times a series' older growth is cut.
	maxLateParts = 6
)

// rhythm is how long a sender is in the habit of being silent. A Collector that batches makes that longer than its reports' spans.
type rhythm struct {
	// last is its latest silence, which is no habit yet.
	last time.Duration
	// longest is the longest of the earlier ones. It is forgotten at expires, unless a like one has come since.
	longest, expires time.Duration
}

func (r *rhythm) note(silence, now time.Duration) {
	if now > r.expires {
		r.longest = 0
	}
	if !growth.Slow(r.longest, r.last) {
		r.longest, r.expires = max(r.longest, r.last), now+growth.MaxAge
	}
	r.last = silence
}

// habit returns the latest silence's like among the earlier ones if that is clearly longer than a usual span, and otherwise the span.
func (r *rhythm) habit(usual time.Duration) time.Duration {
	if r.last > r.longest/2 && growth.Slow(r.longest, usual) {
		return r.longest
	}
	return usual
}

// usual returns the span that the series' reports have had so far. Until two have followed on, the next one's may be usual too.
func (s *series) usual(next time.Duration) time.Duration {
	if s.confirmed && s.interval > 0 || next > maxSpan {
		return s.longest()
	}
	return max(s.longest(), next)
}

// slack is how much older than its interval a series' figures may get. Hosts stall for a second or two, however short the epoch is.
func slack(epoch time.Duration) time.Duration { return max(epoch, 2*time.Second) }

// lag returns how old a series' figures will be at the close, if it takes a report that is dated at.
func (e *export) lag(s *series, at time.Duration) time.Duration {
	return at + e.open.closes - e.now - (s.lane.opened + e.cfg.Epoch)
}

// isOwed reports whether growth since a time has had to wait for the agent.
func (e *export) isOwed(since time.Duration) bool { return since < e.absentUntil }

// isOvertaken reports whether a delta comes after a later report of its sender's, and has no place in its series' queue.
func (e *export) isOvertaken(r reading, how relation) bool {
	p, sender := r.point, r.resource.sender
	if how == follows || sender.until-p.At <= (p.At-p.Start)/2 {
		return false
	}
	return p.At < e.open.opens || how == overlaps && len(sender.series[r.id]) > 0 && !sender.isShared(e.now)
}

// catchUp has the open epoch take a lane's backlog, if a new report would leave it further behind than its sender's habits explain.
func (e *export) catchUp(s *series, r reading, p piece, usual time.Duration) {
	epoch, l := e.cfg.Epoch, s.lane
	allowed := s.sender.rhythm.habit(usual) + slack(epoch)
	if l.isDrained() && l.paid < p.from && e.lag(s, p.to) > allowed {
		l.moveTo(p.from) // Nothing is known of the time between.
	}
	lag := e.lag(s, p.to)
	if e.isOwed(l.opened) {
		l.owedLag = lag
	}
	if lag > allowed || lag > usual+slack(epoch)/2 && lag <= l.owedLag+slack(epoch)/4 {
		l.opened, l.owedLag = p.to-max(usual, e.now-e.open.opens), 0
		r.Flag()
	}
}

// settleOldest takes from a series the waiting growth that is too late for an answer.
func (e entry) settleOldest(s *series) {
	from, until := s.waiting[0].from, s.lane.opened-max(lateLive, 3*e.cfg.Epoch)
	step := ((until-from)/maxLateParts + time.Minute).Truncate(time.Minute)
	for old := (lane{paid: from, splitter: s.lane.splitter}); old.paid < until; {
		old.paid = min(old.paid.Truncate(time.Minute)+step, until)
		s.waiting = old.pay(s.waiting, func(p piece) { e.owe(s.key, s.labels, p.Total, p.from+(min(p.to, old.paid)-p.from)/2) })
	}
}

// owe sets growth aside to settle as of some time. Until it has, the log's memos keep it.
func (e entry) owe(key summary.Key, labels summary.Labels, total growth.Total, at time.Duration) {
	const oldest = 24 * time.Hour
	if total.Value > 0 {
		e.debts++
		d := debt{e.debts, key, labels, []growth.Total{total}, min(max(at, e.now-oldest), e.now)}
		e.owed[d.number], e.memo.debts = d, append(e.memo.debts, d)
	}
}

// mayBeOutOfOrder reports whether a point comes after a gap in its sender's reports, which may yet be filled.
func (e *export) mayBeOutOfOrder(r reading) bool {
	from := r.resource.sender
	return from.feeding && (growth.Slow(from.until-from.previous, from.cadence) || growth.Slow(r.point.At-from.until, from.interval))
}

// lowerBase counts the growth from an older point to a series' base, if no process of the agent can have counted it.
func (e *export) lowerBase(s *series, r reading) {
	p := r.point
	if s.base == nil || p.Start != s.start || p.At >= s.base.to || p.At < e.since || e.table.MayHaveForgotten(p) {
		return
	}
	buckets, ok := s.base.Buckets.Since(p.Buckets)
	if !ok || p.Value > s.base.Value {
		return
	}
	r.Add(r.labels, growth.Total{Value: s.base.Value - p.Value, Buckets: buckets, Sum: s.base.Sum - p.Sum})
	r.Flag()
	e.write.Spill(e.sink)
	s.base = &piece{Total: p.Total, to: p.At}
}
